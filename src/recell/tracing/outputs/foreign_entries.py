"""Notices another process's entry where the work's own calls should have decided what is there.

A path that the work has removed, a link that it has made, and everything in a tree that it has cleared are no
inputs. If a concurrent run changes one of them, no observation shows what the work then met. Regular files
that a cell wrote are left to close_watch.py.
"""

import os
import stat
from collections.abc import Callable

from recell.tracing.files.states import get_status, read_link
from recell.tracing.locations.paths import is_utf8


class ForeignEntries:
    """Is told of each change before it happens, by physical path. `locate` is that of the overlay.

    `paths` are the entries that the work met and did not make. Its tasks may have made them.
    `unchanged_paths` are those that it has not written since.
    """

    def __init__(self, locate: Callable[[str], str]) -> None:
        self.paths: set[str] = set()
        self.unchanged_paths: set[str] = set()
        self.is_ignored: Callable[[str], bool] = lambda path: False
        self._locate = locate
        # The entry that each removal concerned. It is still there if the call fails.
        self._removed_entries: dict[str, tuple[int, int] | None] = {}
        self._link_targets: dict[str, bytes] = {}
        self._link_sources: dict[str, str] = {}

    def add_entry(self, path: str) -> None:
        self.unchanged_paths.discard(path)
        self._removed_entries.pop(path, None)
        self._link_targets.pop(path, None)

    def add_link(self, path: str, target: bytes, source: str = "") -> None:
        """A link that is moved from `source` stays there if the call fails, as between file systems."""
        self._link_sources[path] = source
        self._link_targets[path] = target

    def add_removal(self, path: str, status: os.stat_result | None) -> None:
        """`status` is that of the entry at `path`."""
        if path in self._link_targets:
            self.check_entry(path, is_output=True)
            del self._link_targets[path]
        self._removed_entries[path] = _identify_entry(status) if status else None

    def check_entry(self, path: str, is_output: bool) -> None:
        """The work meets `path`, which `is_output` or else is in a tree that the work has cleared."""
        if path in self._link_targets:
            locations = map(self._locate, filter(None, [path, self._link_sources[path]]))
            if self._link_targets[path] not in map(read_link, locations):
                self.add_path(path)
        elif (path in self._removed_entries or not is_output) and (
            status := get_status(self._locate(path), follow_symlinks=False)
        ):
            is_special = stat.S_IFMT(status.st_mode) not in (stat.S_IFREG, stat.S_IFDIR, stat.S_IFLNK)
            if not is_special and _identify_entry(status) != self._removed_entries.get(path):
                self.add_path(path)

    def add_path(self, path: str) -> None:
        if is_utf8(path) and not self.is_ignored(path):
            self.paths.add(path)
            self.unchanged_paths.add(path)


def describe_foreign_entry(path: str) -> str:
    return f"met {path}, which another process changed while it ran"


def _identify_entry(status: os.stat_result) -> tuple[int, int]:
    """A new file often gets the inode number of the one that was just removed."""
    return status.st_ino, 0 if stat.S_ISDIR(status.st_mode) else status.st_mtime_ns
