"""Keeping the path of a `TemporaryDirectory` across runs, so that the cells that use it can be restored.

A run that restores the creating cell takes the directory for itself, empty, and removes it at exit.
A run holds a lock on its directories, so one that a killed run left can be taken over. That is safe only on a
local disk: NFS keeps the lock of a directory on the client, and Lustre may have no locks at all.
The directory of a plain `mkdtemp` is never removed. If an earlier run left files there, it is renamed.
Saved values name `restore_directory` by its module, so this file cannot move.
"""

import atexit
import contextlib
import os
import shutil
import stat
import tempfile
import weakref
from collections.abc import Iterable
from pathlib import Path
from typing import Any

from recell.cluster.embedded import get_home_directory
from recell.formats.digest import hash_parts
from recell.formats.trace import EffectKind, View
from recell.formats.volatility import VolatileReason
from recell.notebook.name_locks import lock_name, may_have_other_holder, unlock_name
from recell.notebook.records import CellRecord, ExclusiveDirectory
from recell.notebook.state import State
from recell.tracing.locations.paths import PathMapper
from recell.tracing.recording.access_log import Write
from recell.tracing.scope import suspend_tracing

_MARKER_DIRECTORY = get_home_directory() / "temporary"
_MAX_EXCLUSIVE_COUNT = 128

# The directories that this process has locked, and those of them that no cell's record lists yet.
_adopted_paths: set[str] = set()
_new_paths: list[str] = []
_claimed_paths: set[str] = set()
_marked_paths: set[str] = set()
# What `mkdtemp` has made for the running cell, by base name. The subjects are not known yet.
created_directories: dict[str, ExclusiveDirectory] = {}


def claim_directories(record: CellRecord, view: View) -> str | None:
    """Make the directories of `record` empty ones of this process. Return one that is not available."""
    unavailable = [
        path
        for path in record.temporary_directories
        if os.path.dirname(os.path.normpath(path)) != tempfile.gettempdir()
        or not _claim_directory(path, True)
    ]
    for item in record.exclusive_directories:
        path = PathMapper(view).to_path(item.subject)
        if not (
            path and (_claim_directory(path, item.is_held) if item.is_removed else _renew_directory(path))
        ):
            unavailable.append(item.name)
    return next(iter(unavailable), None)


def list_directory_paths(record: CellRecord, view: View) -> set[str]:
    """Return the absolute paths of the directories that `claim_directories` claims."""
    paths = (PathMapper(view).to_path(item.subject) for item in record.exclusive_directories)
    return {*record.temporary_directories, *filter(None, paths)}


def record_exclusive_directories(record: CellRecord, writes: Iterable[Write], view: View) -> None:
    """Lock the other directories that `mkdtemp` made for the cell of `record`, and add them to it."""
    created = dict(created_directories)
    created_directories.clear()
    for path in record.temporary_directories:
        created.pop(os.path.basename(path), None)
    for write in writes if created else ():
        item = created.get(os.path.basename(write.path))
        if item is None or write.kind is not EffectKind.MAKE_DIRECTORY:
            continue
        if len(record.exclusive_directories) == _MAX_EXCLUSIVE_COUNT:
            record.volatile_reasons.append(
                VolatileReason(f"kept more than {_MAX_EXCLUSIVE_COUNT} temporary directories")
            )
            return
        item.subject = write.path
        record.exclusive_directories.append(item)
        _adopt_directory(PathMapper(view).require_path(write.path), is_marked=item.is_removed)


def _create_directory(path: str) -> bool:
    with contextlib.suppress(OSError):
        os.mkdir(path, 0o700)
        return True
    return False


def _renew_directory(path: str) -> bool:
    """Make `path` a new directory of this process. An earlier run's files stay beside it."""
    if not _acquire_directory(path, is_marked=False):
        return False
    try:
        if os.listdir(path):
            _rename_directory(path)
            os.mkdir(path, 0o700)
    except OSError:
        return False
    return True


def _claim_directory(path: str, is_held: bool) -> bool:
    """Make `path` an empty directory until exit or, if it `is_held`, until no variable holds it."""
    if not _acquire_directory(path, is_marked=True):
        return False
    if is_held:
        _claimed_paths.add(path)
    atexit.register(shutil.rmtree, path, ignore_errors=True)
    for entry in os.scandir(path):  # Left by a run that was killed.
        (shutil.rmtree if entry.is_dir(follow_symlinks=False) else os.unlink)(entry.path)
    return True


def remove_unused_directories(state: State) -> None:
    """Do what the finalizers would have done for the restored objects that no variable holds any longer."""
    variables = list(filter(None, map(state.get_variable, state.bindings))) if _claimed_paths else []
    keys = [*(key for item in variables for key in item.global_names), *state.callback_names]
    names = set(map(os.path.basename, keys)) if _claimed_paths else set()
    for path in list(_claimed_paths):
        if os.path.basename(path) not in names and not any(item.error for item in variables):
            _claimed_paths.remove(path)
            shutil.rmtree(path, ignore_errors=True)


def take_new_directories() -> list[str]:
    """Return the directories that were first serialized since the last call."""
    paths, _new_paths[:] = sorted(_new_paths), []
    return paths


def register_directory_reducer() -> None:
    from recell.fingerprint.registry import Reduction, register_reducer

    @register_reducer(tempfile.TemporaryDirectory)
    def reduce_directory(directory: Any, encoder: Any) -> Reduction:
        path = directory.name
        if not getattr(directory, "_delete", True):
            raise TypeError("it was created with the argument delete")
        if os.path.dirname(path) != tempfile.gettempdir():
            if item := created_directories.get(os.path.basename(path)):
                item.is_held = True
        elif path not in _adopted_paths and _adopt_directory(path, is_marked=True):
            _new_paths.append(path)
        encoder.findings.global_names.add(path)  # Marks the variables that hold it.
        return Reduction(restore_directory, (path, directory._ignore_cleanup_errors))


def restore_directory(path: str, ignores_cleanup_errors: bool) -> object:
    """Return a TemporaryDirectory that only `cleanup` removes, since recell discards copies of values."""
    directory = object.__new__(tempfile.TemporaryDirectory)
    finalizer = weakref.finalize(directory, int)
    finalizer.detach()
    vars(directory).update(
        name=path, _ignore_cleanup_errors=ignores_cleanup_errors, _delete=True, _finalizer=finalizer
    )
    return directory


def is_removed_at_exit(path: str) -> bool:
    """Return whether the physical `path` belongs to a TemporaryDirectory of this process."""
    return path in _marked_paths


def preserve_directories() -> list[str]:
    """Rename the directories that have entries and would be removed. Return their new paths."""
    paths = []
    for path in sorted(_marked_paths):
        with contextlib.suppress(OSError):
            if os.listdir(path):
                paths.append(_rename_directory(path))
    return paths


def _rename_directory(path: str) -> str:
    """Give `path` a random suffix, and return the new path."""
    os.rename(path, destination := f"{path}-{os.urandom(4).hex()}")
    return destination


def _adopt_directory(path: str, is_marked: bool) -> bool:
    """Lock `path`, which the running cell has created, and mark it if it `is_marked`."""
    with contextlib.suppress(OSError), suspend_tracing():
        if _is_own_directory(path):
            lock_name(path)
            _adopted_paths.add(path)
            if is_marked:
                _mark_directory(path)
            return True
    return False


def _acquire_directory(path: str, is_marked: bool) -> bool:
    """Lock `path`, and create it unless it is abandoned. If it `is_marked`, it needs or gets the marker."""
    with contextlib.suppress(OSError), suspend_tracing():
        lock_name(path)  # First, so that no other run finds the new directory unlocked.
        if _create_directory(path) or (path not in _adopted_paths and _is_abandoned(path, is_marked)):
            return _adopt_directory(path, is_marked)
        if path not in _adopted_paths:
            unlock_name(path)
    return False


def _is_own_directory(path: str) -> bool:
    status = os.lstat(path)
    return stat.S_ISDIR(status.st_mode) and status.st_uid == os.geteuid()


def _is_abandoned(path: str, is_marked: bool) -> bool:
    is_claimable = _is_own_directory(path) and (not is_marked or _get_marker_path(path).exists())
    return is_claimable and not may_have_other_holder(path)


def _get_marker_path(path: str) -> Path:
    """A record may name any path, so only a directory that has a marker file may be emptied."""
    key = hash_parts(os.fsencode(os.path.realpath(path)), str(os.lstat(path).st_ino).encode())
    return _MARKER_DIRECTORY / key.hex()


def _mark_directory(path: str) -> None:
    _marked_paths.add(os.path.realpath(path))
    with contextlib.suppress(OSError):  # Without a marker, the cell executes after a killed run.
        _MARKER_DIRECTORY.parent.mkdir(0o700, parents=True, exist_ok=True)
        _MARKER_DIRECTORY.mkdir(0o700, exist_ok=True)
        (marker_path := _get_marker_path(path)).touch()
        atexit.register(marker_path.unlink, missing_ok=True)
