"""Copies of the inputs that the running cell has replaced, for a replay that it needs afterwards."""

import os
import shutil

from recell.cluster.embedded import get_home_directory
from recell.tracing.files.states import hash_file_content
from recell.tracing.locations.paths import is_covered, is_utf8
from recell.tracing.recording.access_log import Note, NoteKind
from recell.tracing.scope import send_instruction, state, suspend_tracing


class InputCopies:
    """Paths are physical. The supervisor makes a copy only when the cell is about to replace its file."""

    def __init__(self) -> None:
        self._directory = ""
        self._locations: dict[str, str] = {}

    def request_copy(self, path: str) -> None:
        if not self._directory:
            self._directory = str(get_home_directory() / "backups" / f"inputs-{os.urandom(4).hex()}")
        if is_utf8(path) and not state.sandbox:
            self._locations[path] = f"{self._directory}/{len(self._locations)}"
            send_instruction(Note(NoteKind.COPY_BEFORE_CHANGE, path, self._locations[path]))

    def cancel_copies(self, tree: str) -> None:
        """Make no further copy of a file in `tree`."""
        for path in [tree] if tree in self._locations else self._locations:
            if is_covered(path, {tree}):
                send_instruction(Note(NoteKind.COPY_BEFORE_CHANGE, path))

    def find_copy(self, path: str, digest: bytes) -> str | None:
        """Return the location of a copy of `path`, which may have links, if its content has `digest`."""
        with suspend_tracing():
            location = self._locations.get(os.path.realpath(path))
            return location if location and hash_file_content(location) == digest else None

    def release_copies(self, should_keep: bool) -> dict[str, str]:
        """End the cell's requests. Delete the copies, or return their locations by path if `should_keep`."""
        directory, locations = self._directory, self._locations
        self._directory, self._locations = "", {}
        with suspend_tracing():
            if should_keep:
                return {path: location for path, location in locations.items() if os.path.exists(location)}
            if directory:
                shutil.rmtree(directory, ignore_errors=True)
        return {}


input_copies = InputCopies()
