"""What identifies the files that live values have open."""

import contextlib
import contextvars
import os
import weakref
from collections.abc import Callable, Iterable, Iterator
from typing import Any

from recell.fingerprint.encoder import Encoder
from recell.fingerprint.files import get_logical_path, reduce_file
from recell.fingerprint.input_binding import FileCheck
from recell.fingerprint.registry import Reduction
from recell.formats.errors import InputChangedError
from recell.formats.untraced_files import stat_untraced

# With the logical path of a file, the entry of `global_names` that marks the variables that have it open.
OPEN_FILE_PREFIX = "open file "
# The same for the files of xarray datasets, whose reads are traced.
DATASET_FILE_PREFIX = "dataset file "
# The default size of xarray's file cache. A value's further files are not marked.
MAX_MARKED_FILE_COUNT = 128

# For each of xarray's read-only file managers, whether the file that it last opened has been replaced.
replacement_checks: weakref.WeakKeyDictionary[Any, Callable[[], bool]] = weakref.WeakKeyDictionary()
# The same by cache key, for the files that were opened before the hook that fills `replacement_checks`.
early_replacement_checks: dict[Any, Callable[[], bool]] = {}
# The file managers that the notebook has closed and not read since. Eviction from the cache does not count.
closed_managers: weakref.WeakSet[Any] = weakref.WeakSet()
# By absolute path, the `read_file_version` of each file of an earlier dataset when the cell closed it.
closed_versions: dict[str, tuple[int, int] | None] = {}
# The read-only file managers that a kernel has restored, and whose files may not be open.
unopened_managers: weakref.WeakSet[Any] = weakref.WeakSet()
# For the h5py files from `load_checkpoint`, by HDF5's file number, which is never used again.
h5py_checks: dict[object, FileCheck] = {}
# While a group is loaded, the paths of its closed chunked datasets.
loaded_closed_paths = contextvars.ContextVar[set[str]]("loaded_closed_paths")


def create_closed_manager(manager_class: type[Any]) -> Any:
    """Return an uninitialized member of `closed_managers`. Saved variables refer to this function by name."""
    closed_managers.add(manager := object.__new__(manager_class))
    return manager


def read_file_version(path: str) -> tuple[int, int] | None:
    """Return the inode number and the change time of the absolute `path`, if it exists."""
    with contextlib.suppress(OSError):
        status = stat_untraced(path)
        return status.st_ino, status.st_ctime_ns
    return None


@contextlib.contextmanager
def require_same_file(path: str) -> Iterator[None]:
    """Raise InputChangedError at the end, in place of any other error, if `path` was written meanwhile."""
    version = read_file_version(path)
    try:
        yield
    finally:
        if read_file_version(path) != version:
            raise InputChangedError(path)


def record_closed_files(paths: Iterable[object]) -> None:
    for path in paths:
        if isinstance(path, str) and os.path.isabs(path):
            closed_versions.setdefault(path, read_file_version(path))


def reduce_held_file(path: str, encoder: Encoder) -> Reduction:
    """As `reduce_file`, for a value that reads `path` through a descriptor or a mapping of its own."""
    if encoder.context.namespace is not None:
        encoder.findings.global_names.add(OPEN_FILE_PREFIX + get_logical_path(path))
    return reduce_file(path, encoder)


def mark_dataset_file(path: str, encoder: Encoder) -> None:
    if encoder.context.namespace is not None and len(encoder.findings.global_names) < MAX_MARKED_FILE_COUNT:
        encoder.findings.global_names.add(DATASET_FILE_PREFIX + get_logical_path(path))


def holds_replaced_file(manager: Any) -> bool:
    """Return whether `manager` has a file open to which its path no longer leads."""
    is_replaced = replacement_checks.get(manager) or early_replacement_checks.get(manager._key)
    return is_replaced is not None and manager._key in manager._cache and is_replaced()


def has_replaced_files() -> bool:
    """Return whether `holds_replaced_file` is true for any manager."""
    managers = (reference() for reference in replacement_checks.keyrefs())
    return any(manager is not None and holds_replaced_file(manager) for manager in managers)
