"""Decides whether a process that read files can run another task.

A later task could use cached file data with no observable access, and would then go stale. User code cannot
keep such data, because each task gets fresh globals. Libraries can, so a process is reused only if its task
used nothing but the libraries listed here (journal/task-processes.md).
"""

import contextlib
import os
import stat
import sys
from collections.abc import Set
from typing import Any

from recell.formats.module_names import get_package
from recell.formats.trace import ObservationKind
from recell.tracing.library_state.library_caches import NON_CACHING_LIBRARIES
from recell.tracing.recording.access_log import AccessLog, NoteKind

# Packages that keep no data from a user's file once its handle is closed. Loading unit
# definitions counts as a change of state (library_changes.py).
NON_CACHING_PACKAGES = NON_CACHING_LIBRARIES | frozenset(
    """
    __future__ _collections _functools _hashlib _io _operator _struct _thread abc array base64 bisect builtins
    bz2 calendar cmath collections contextlib copy copyreg csv dataclasses datetime decimal enum fnmatch
    fractions functools genericpath glob gzip hashlib heapq io itertools json lzma math numbers operator os
    pathlib pickle posix posixpath random re shutil statistics string struct subprocess tarfile tempfile
    textwrap time tomllib types typing uuid warnings zipfile zlib importlib mmap
    configparser gc logging pprint
    _yaml dateutil esmpy fsspec lz4 metpy msgpack packaging pint sparse tqdm xclim xesmf yaml zstandard
    """.split()  # noqa: SIM905
)
# pandas, Zarr and Dask open paths through fsspec, which caches its archive and reference file systems.
_NON_CACHING_FSSPEC_PROTOCOLS = frozenset({"file", "local"})
_MODULE_SUFFIXES = (".py", ".pyc", ".so")


class OpenFiles:
    """The files that this process has open at construction."""

    def __init__(self) -> None:
        # Since Linux 6.2, the size of this directory is the number of open descriptors.
        self._directory = os.open("/dev/fd", os.O_RDONLY)
        size = os.fstat(self._directory).st_size
        self._count = size if size == len(os.listdir("/dev/fd")) - 1 else 0
        self._descriptors = _list_open_files()

    def has_new_files(self) -> bool:
        if self._count and self._count == os.fstat(self._directory).st_size:
            return False
        return not _list_open_files() <= self._descriptors


def _list_open_files() -> set[int]:
    """Return the descriptors of this process that refer to named regular files."""
    descriptors = set()
    for descriptor in map(int, os.listdir("/dev/fd")):
        with contextlib.suppress(OSError):
            status = os.fstat(descriptor)
            if stat.S_ISREG(status.st_mode) and status.st_nlink and not _is_internal_file(descriptor):
                descriptors.add(descriptor)
    return descriptors


def _is_internal_file(descriptor: int) -> bool:
    """Return whether `descriptor` is the shared memory of MPICH."""
    path = os.readlink(f"/dev/fd/{descriptor}") if sys.platform == "linux" else ""
    return path.startswith("/dev/shm/mpich_shm_")


def _has_caching_instance(cls: Any) -> bool:
    """Return whether fsspec keeps an instance of `cls` or a subclass, other than the local file system."""
    is_local = cls.__module__ == "fsspec.implementations.local"
    return bool(cls._cache and not is_local) or any(map(_has_caching_instance, cls.__subclasses__()))


def release_files(log: AccessLog, modules: Set[str], initial_files: OpenFiles) -> bool:
    """Close the cached handles of a task that used `modules`. Return whether no file data can remain."""
    if not NON_CACHING_PACKAGES.issuperset(get_package(name) for name in modules if name in sys.modules):
        return False
    if (fsspec := sys.modules.get("fsspec")) and (
        not _NON_CACHING_FSSPEC_PROTOCOLS.issuperset(fsspec.registry)
        or _has_caching_instance(fsspec.AbstractFileSystem)
    ):
        return False
    if log.connections or any(note.kind in (NoteKind.URL, NoteKind.URL_LISTING) for note in log.notes):
        return False
    if any(
        item.kind == ObservationKind.FILE and item.subject.endswith(_MODULE_SUFFIXES) for item in log.inputs
    ):
        return False
    if file_manager := sys.modules.get("xarray.backends.file_manager"):
        # Closing a file that the task left open for writing would change an output that is being saved.
        modes = {key[2] for key in list(file_manager.FILE_CACHE)}
        if modes - {"r"} and (log.writes or log.opened_for_update):
            return False
        while file_manager.FILE_CACHE:
            file_manager.FILE_CACHE.popitem()[1].close()
    return not initial_files.has_new_files()
