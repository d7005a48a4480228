"""The recorded inputs of a checkpoint in a form that a pickle carries to a process without a session."""

import os
import stat
from dataclasses import dataclass

from recell.tracing.files.digests import FileDigests
from recell.tracing.files.states import ABSENT, get_probe_state, get_status, hash_listing, list_directory
from recell.tracing.locations.paths import iterate_ancestors, split_listing_subject
from recell.tracing.scope import suspend_tracing

_NANOSECONDS = 1_000_000_000
_digests = FileDigests()


@dataclass(frozen=True)
class UnreadFiles:
    """The files that a lazy value names, but that its run never read.

    `states` has (path, probe state or b""). `commit_time` is 0 for an import, whose times say nothing.
    `function_texts` are the strings that the value holds, or None if it has no user function.
    """

    states: tuple[tuple[str, bytes], ...] = ()
    commit_time: float = 0.0
    function_texts: frozenset[str] | None = None

    def list_changed_files(self) -> list[str]:
        return [path for path, state in self.states if self._has_changed(path, state)]

    def _has_changed(self, path: str, state: bytes) -> bool:
        if state and get_probe_state(get_status(path)) != state:
            return True
        return bool(self.commit_time) and not is_unchanged_file(path, self.commit_time)


@dataclass(frozen=True)
class PickledInputs:
    """`files` has (path, expected state), and `listings` has (directory, subject, expected state).

    If `is_import`, absent files are not reported, as in `LoadedInputs.list_changed_files`.
    """

    files: tuple[tuple[str, bytes], ...]
    listings: tuple[tuple[str, str, bytes], ...]
    is_import: bool
    unread_files: UnreadFiles = UnreadFiles()

    @property
    def function_texts(self) -> frozenset[str] | None:
        return self.unread_files.function_texts

    def select_changed_files(self, paths: list[str]) -> list[str]:
        """Return those of `paths` that may have changed since the commit."""
        states = tuple((path, b"") for path in paths)
        return UnreadFiles(states, self.unread_files.commit_time).list_changed_files()

    def list_files(self) -> list[str]:
        return [path for path, _ in (*self.files, *self.unread_files.states)]

    def list_changed_files(self) -> list[str]:
        with suspend_tracing():
            versions = _digests.get_versions([path for path, _ in self.files])
            paths = [
                path
                for (path, state), version in zip(self.files, versions, strict=True)
                if (version.digest if version else ABSENT) != state
            ] + self.unread_files.list_changed_files()
            return [path for path in paths if not self.is_import or os.path.exists(path)] + [
                f"{path}/" for path, subject, state in self.listings if hash_directory(path, subject) != state
            ]

    def create_pickled_inputs(self) -> "PickledInputs":
        return self


def predates_commit(path: str, commit_time: float) -> bool:
    """An absent path does, because its removal would have changed the directory above it."""
    with suspend_tracing():
        status = get_status(path)
    if status is None:
        return bool(commit_time)
    return _is_earlier(status.st_ctime_ns, commit_time)


def is_unchanged_file(path: str, commit_time: float) -> bool:
    """Return whether `path` names the file that it named at `commit_time`, with the same content.

    `mv` and `cp -p` can keep an mtime but no ctime. Renaming a directory sets its ctime but not its mtime,
    and a replaced symbolic link has a new ctime. Both also modify the parent directory.
    """
    with suspend_tracing():
        if not predates_commit(path, commit_time):
            return False
        for entry in {
            item for alias in (path, os.path.realpath(path)) for item in (alias, *iterate_ancestors(alias))
        }:
            try:
                status, parent_status = os.lstat(entry), os.stat(os.path.dirname(entry))
            except OSError:
                continue
            if (
                (stat.S_ISLNK(status.st_mode) or status.st_ctime_ns != status.st_mtime_ns)
                and not _is_earlier(status.st_ctime_ns, commit_time)
                and not _is_earlier(parent_status.st_mtime_ns, commit_time)
            ):
                return False
    return True


def _is_earlier(file_time_ns: int, commit_time: float) -> bool:
    is_rounded = file_time_ns % _NANOSECONDS == 0
    return file_time_ns / _NANOSECONDS + is_rounded < commit_time


def hash_directory(path: str, subject: str) -> bytes:
    """Return the state of the entries of `path` that the listing `subject` selects."""
    _, pattern, excluded_names = split_listing_subject(subject)
    return hash_listing(list_directory(path), pattern, excluded_names)
