"""Creating, listing and removing directory trees with many requests in flight.

A Zarr store has more directories than files, and on a shared file system each operation on one is a round
trip. A thread takes a whole branch, so that the names on its path are still in the kernel's cache when it
needs them.
"""

import contextlib
import errno
import os
import posix
import stat
from collections.abc import Callable, Collection, Iterable, Mapping, Sequence
from typing import TypeVar

from recell.tracing.files.mounts import get_mount_table
from recell.tracing.files.states import TEMPORARY_PREFIX, get_status
from recell.tracing.files.threads import MAX_IO_THREADS, map_file_operation
from recell.tracing.locations.paths import is_covered, iterate_ancestors
from recell.tracing.outputs.errors import OutputConflictError
from recell.tracing.outputs.hidden_entries import remove_directory

T = TypeVar("T")
R = TypeVar("R")


def map_requests(function: Callable[[T], R], items: Sequence[T]) -> list[R]:
    """As `map_file_operation`, for calls that gain from threads only on a shared mount."""
    return (
        map_file_operation(function, items)
        if get_mount_table().has_shared_mounts
        else list(map(function, items))
    )


def list_kept_paths(paths: Collection[str]) -> set[str]:
    """Return `paths` and their parents."""
    directories = {path.rpartition("/")[0] for path in paths}
    return {*paths, *(parent for directory in directories for parent in iterate_ancestors(directory + "/"))}


def list_removals(roots: Collection[str], kept_paths: Collection[str]) -> dict[str, int]:
    """Return the file type (`stat.S_IFMT`) of each entry of the trees `roots` that is not in `kept_paths`."""
    root_set = set(roots)
    roots = [root for root in root_set if not is_covered(root.rpartition("/")[0], root_set)]
    statuses = map_requests(lambda path: get_status(path, follow_symlinks=False), roots)
    types = {
        path: stat.S_IFMT(status.st_mode) for path, status in zip(roots, statuses, strict=True) if status
    }

    def list_branch(directory: str) -> list[str]:
        """Return the subdirectories that are left for threads that would otherwise be idle."""
        pending = [directory]
        while pending and (len(pending) == 1 or len(directories) >= MAX_IO_THREADS):
            with (
                contextlib.suppress(FileNotFoundError, NotADirectoryError),
                posix.scandir(pending.pop()) as entries,
            ):
                for entry in entries:
                    if not entry.name.startswith(TEMPORARY_PREFIX):
                        types[entry.path] = _get_file_type(entry)
                        pending += [entry.path] if types[entry.path] == stat.S_IFDIR else []
        return pending

    directories = [path for path, file_type in types.items() if file_type == stat.S_IFDIR]
    while directories:
        directories = [path for paths in map_requests(list_branch, directories) for path in paths]
    return {path: file_type for path, file_type in types.items() if path not in kept_paths}


def remove_paths(types: Mapping[str, int]) -> None:
    """Remove what `list_removals` returned."""
    children: dict[str, set[str]] = {}
    for path in types:
        children.setdefault(path.rpartition("/")[0], set()).add(path)

    def remove_branch(path: str) -> None:
        """Remove `path`, and each parent whose last entry that was."""
        while path in types and not children.get(path):
            with contextlib.suppress(FileNotFoundError):
                remove_directory(path) if types[path] == stat.S_IFDIR else posix.unlink(path)
            parent = path.rpartition("/")[0]
            children[parent].discard(path)
            path = parent

    map_requests(remove_branch, [path for path in types if path not in children])


def create_directories(paths: Iterable[str], modes: Mapping[str, int]) -> set[str]:
    """Make each of `paths` a directory, and return those that were created, their parents included.

    Raises OutputConflictError if an entry of another type is in the way.
    """
    created: set[str] = set()
    existing = {""}

    def create_directory(path: str) -> None:
        if path in existing:
            return
        # The work itself created a parent that has a mode, so that one is probably missing.
        if (parent := path.rpartition("/")[0]) in modes:
            create_directory(parent)
        try:
            posix.mkdir(path, modes.get(path, 0o777))
            created.add(path)
        except FileNotFoundError:
            if parent in existing:
                raise
            create_directory(parent)
            create_directory(path)
        except OSError as error:
            if not os.path.isdir(path):
                if error.errno in (errno.EEXIST, errno.ENOTDIR):
                    raise OutputConflictError(path) from error
                raise
        existing.add(path)

    paths = set(paths)
    leaves = paths - {parent for path in paths for parent in iterate_ancestors(path)}
    map_requests(create_directory, sorted(leaves))
    return created


def _get_file_type(entry: os.DirEntry[str]) -> int:
    if entry.is_symlink():
        return stat.S_IFLNK
    return stat.S_IFDIR if entry.is_dir() else stat.S_IFREG if entry.is_file() else stat.S_IFIFO
