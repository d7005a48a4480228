"""Returns the entries that a failed cell created, replaced, moved or removed to their previous state.

No bytes are lost, at whichever step the process is killed. A moved file is moved back, and any other file
that the cell wrote is first put in a backup directory.
"""

import contextlib
import os
import shutil
import stat
from io import BytesIO

import msgspec

from recell.formats.cached_property import cached_property
from recell.formats.file_locks import copy_file
from recell.tracing.files.signatures import read_entry_version
from recell.tracing.locations.paths import is_covered, iterate_ancestors
from recell.tracing.recording.access_log import PreviousEntry


class EntryChange(msgspec.Struct, array_like=True):
    """A path had the entry `previous`, and was left with `version`."""

    previous: PreviousEntry
    version: bytes


class FileRollback:
    """The plan that undoes `changes`. `paths` are those that it restores, and nobody else has changed."""

    def __init__(self, changes: dict[str, EntryChange], backup_directory: str) -> None:
        # These links are removed first. Until then, a path below one leads to another file.
        links = {
            path
            for path, item in changes.items()
            if stat.S_ISDIR(item.previous.mode)
            if os.path.islink(path) and read_entry_version(path) == item.version
        }
        hidden_paths = {path for path in changes if links and is_covered(os.path.dirname(path), links)}
        replaced_trees = _find_replaced_trees(changes) - links | _find_attributed_directories(changes)
        self._changes = {
            path: item
            for path, item in changes.items()
            if not is_covered(path, replaced_trees)
            and (path in hidden_paths or read_entry_version(path) == item.version)
        }
        self._backup_directory = backup_directory
        self._present = {
            path: PreviousEntry() if path in hidden_paths else _read_entry(path) for path in self._changes
        }
        self._moved_files = self._find_moved_files()
        self.paths = set(filter(self._can_restore, self._changes))
        self.paths -= {location for path, location in self._moved_files.items() if path not in self.paths}
        # An output may be all that remains of a file that cannot be restored, as after a compression.
        lost_paths = [path for path in changes.keys() - self.paths if changes[path].previous.mode]
        if replaced_trees or not all(map(os.path.lexists, lost_paths)):
            self.paths = {path for path in self.paths if changes[path].previous.mode}

    def restore_entries(self) -> None:
        """Carry out the plan. Raises OSError."""
        paths = sorted(path for path in self.paths if self._moved_files.get(path) != path)
        moves = {path: self._moved_files[path] for path in paths if self._can_move_back(path)}
        for path in paths:
            previous = self._changes[path].previous
            if stat.S_ISDIR(previous.mode) and not stat.S_ISDIR(self._present[path].mode):
                self._remove_file(path)
                os.makedirs(path)
                os.chmod(path, stat.S_IMODE(previous.mode) | stat.S_IRWXU)
        for path, location in moves.items():
            self._remove_file(path)
            os.rename(location, path)
        # Hard links share their content, so the earliest capture is written last.
        for path in sorted(paths, key=lambda item: -self._changes[item].previous.capture_time):
            previous = self._changes[path].previous
            if previous.has_content() and path not in moves:
                self._restore_content(path, previous)
            if previous.copy_path:
                os.unlink(previous.copy_path)
        for path in paths:
            is_file = not stat.S_ISDIR(self._present[path].mode)
            if is_file and not self._changes[path].previous.mode:
                self._remove_file(path)

    def remove_unrestored_files(self, paths: set[str]) -> None:
        """Move those `paths` that `restore_entries` had to leave to the backup directory."""
        for path in sorted(paths.intersection(self._changes) - self.paths):
            change = self._changes[path]
            if stat.S_ISREG(change.previous.mode) and read_entry_version(path) == change.version:
                self._remove_file(path)

    def remove_directories(self) -> None:
        """Remove the directories that were created, unless they still have entries."""
        for path in sorted(self.paths, reverse=True):
            if not self._changes[path].previous.mode and stat.S_ISDIR(self._present[path].mode):
                with contextlib.suppress(OSError):
                    os.rmdir(path)

    def _find_moved_files(self) -> dict[str, str]:
        """Return the present location of each previous file that still exists unmodified."""
        locations = {
            entry.get_identity(): path for path, entry in self._present.items() if stat.S_ISREG(entry.mode)
        }
        identities = {path: item.previous.get_identity() for path, item in self._changes.items()}
        return {path: locations[item] for path, item in identities.items() if item in locations}

    def _can_move_back(self, path: str) -> bool:
        """A file of a rotation or an exchange is restored from its content instead."""
        return path in self._moved_files and not (
            path in self._moved_locations or self._moved_files[path] in self._moved_files
        )

    @cached_property
    def _moved_locations(self) -> set[str]:
        return set(self._moved_files.values())

    def _can_restore(self, path: str) -> bool:
        previous = self._changes[path].previous
        if not previous.mode or stat.S_ISDIR(previous.mode) or self._moved_files.get(path) == path:
            return True
        has_source = previous.has_content() or self._can_move_back(path)
        return has_source and not stat.S_ISDIR(self._present[path].mode)

    def _restore_content(self, path: str, previous: PreviousEntry) -> None:
        present = _read_entry(path)
        # A file that was rewritten in place keeps its owner and its other hard links.
        is_same_file = stat.S_ISREG(previous.mode) and (present.mode, present.inode) == (
            previous.mode,
            previous.inode,
        )
        if is_same_file:
            copy_file(path, self._prepare_backup(path))
        else:
            self._remove_file(path)
            os.makedirs(os.path.dirname(path), exist_ok=True)
        if stat.S_ISLNK(previous.mode):
            os.symlink(os.fsdecode(previous.content or b""), path)
            return
        with (
            open(previous.copy_path, "rb")
            if previous.content is None
            else BytesIO(previous.content) as source,
            open(path, "wb", opener=lambda name, flags: os.open(name, flags, 0o600)) as file,
        ):
            shutil.copyfileobj(source, file)
        with contextlib.suppress(PermissionError):  # Only the owner may set these.
            os.chmod(path, stat.S_IMODE(previous.mode))
            os.utime(path, ns=(previous.modification_time, previous.modification_time))

    def _remove_file(self, path: str) -> None:
        if os.path.lexists(path):
            shutil.move(path, self._prepare_backup(path), copy_function=copy_file)

    def _prepare_backup(self, path: str) -> str:
        os.makedirs(self._backup_directory, 0o700, exist_ok=True)
        os.makedirs(self._backup_directory + os.path.dirname(path), exist_ok=True)
        return self._backup_directory + path


def _find_replaced_trees(changes: dict[str, EntryChange]) -> set[str]:
    """Return the parents of `changes` that became links, and the files and links that became directories."""
    parents = {parent for path in changes for parent in iterate_ancestors(path)}
    return set(filter(os.path.islink, parents)).union(
        path
        for path in parents.intersection(changes)
        if (mode := changes[path].previous.mode) and not stat.S_ISDIR(mode) and os.path.isdir(path)
    )


def _find_attributed_directories(changes: dict[str, EntryChange]) -> set[str]:
    """Return both paths of each renamed directory with an extended attribute that a new one would lack."""
    sources = {
        item.previous.inode: path for path, item in changes.items() if stat.S_ISDIR(item.previous.mode)
    }
    paths = set()
    for path in filter(os.path.isdir, changes if sources else ()):
        if (source := sources.get(_read_entry(path).inode, path)) != path:
            with contextlib.suppress(OSError):
                if set(os.listxattr(path)).difference(os.listxattr(os.path.dirname(path))):
                    paths |= {source, path}
    return paths


def _read_entry(path: str) -> PreviousEntry:
    with contextlib.suppress(OSError):
        return PreviousEntry.from_status(os.lstat(path))
    return PreviousEntry()
