"""The inputs of a checkpoint in the pickles of releases 0.3.0 and 0.4.0, which name these classes."""

from dataclasses import dataclass

from recell.client.recorded_files import RecordedFiles, Version


@dataclass(frozen=True)
class UnreadFiles:
    commit_time: float = 0.0


@dataclass(frozen=True)
class PickledInputs:
    """`files` has (path, expected state)."""

    files: tuple[tuple[str, bytes], ...]
    unread_files: UnreadFiles = UnreadFiles()

    def convert_files(self) -> RecordedFiles:
        versions = {path: Version(state) for path, state in self.files}
        return RecordedFiles(versions, self.unread_files.commit_time)
