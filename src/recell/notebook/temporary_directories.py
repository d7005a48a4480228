"""Keeping the path of a `TemporaryDirectory` across runs, so that the cells that use it can be restored.

A run that restores the creating cell takes the directory for itself, empty, and removes it at exit.
A run holds a lock on its directories, so one that a killed run left can be taken over. That is safe only on a
local disk: NFS keeps the lock of a directory on the client, and Lustre may have no locks at all.
Saved values name `restore_directory` by its module, so this file cannot move.
"""

import atexit
import contextlib
import fcntl
import os
import shutil
import stat
import tempfile
import weakref
from typing import Any

from recell.notebook.state import State
from recell.tracing.files.mounts import find_device_mount
from recell.tracing.scope import suspend_tracing

# A record may name any path. The sticky bit, useless on a private directory, marks those that may be emptied.
_MARKED_MODE = 0o1700
_MODE_MASK = 0o1777

# The directories that this process has locked, and those of them that no cell's record lists yet.
_locked_paths: set[str] = set()
_new_paths: list[str] = []
_claimed_paths: set[str] = set()


def claim_directory(path: str) -> bool:
    """Make `path` an empty directory of this process. Return False if another process or user has it."""
    if os.path.dirname(os.path.normpath(path)) != tempfile.gettempdir():
        return False
    is_new = False
    with contextlib.suppress(OSError):
        os.mkdir(path, 0o700)
        is_new = True
    if not _lock_directory(path, is_new):
        return False
    _claimed_paths.add(path)
    atexit.register(shutil.rmtree, path, ignore_errors=True)
    for entry in os.scandir(path):  # Left by a run that was killed.
        (shutil.rmtree if entry.is_dir(follow_symlinks=False) else os.unlink)(entry.path)
    return True


def remove_unused_directories(state: State) -> None:
    """Do what the finalizers would have done for the restored objects that no variable holds any longer."""
    variables = list(filter(None, map(state.get_variable, state.bindings))) if _claimed_paths else []
    for path in list(_claimed_paths):
        is_held = any(item.error or path in item.global_names for item in variables)
        if not is_held and path not in state.callback_names:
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
        if os.path.dirname(path) != tempfile.gettempdir() or not getattr(directory, "_delete", True):
            raise TypeError("it was created with the argument dir or delete")
        if path not in _locked_paths and _lock_directory(path, is_new=True):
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


def _lock_directory(path: str, is_new: bool) -> bool:
    """Lock `path` until this process exits, if it is a directory of this user that `is_new` or abandoned."""
    try:
        with suspend_tracing():
            descriptor = os.open(path, os.O_DIRECTORY | os.O_NOFOLLOW)
    except OSError:
        return False
    with contextlib.suppress(OSError), suspend_tracing():
        status = os.fstat(descriptor)
        is_local = find_device_mount(status.st_dev).is_local
        is_marked = status.st_mode & _MODE_MASK == _MARKED_MODE
        if status.st_uid == os.geteuid() and (is_new or (is_marked and is_local)):
            if is_local:
                fcntl.flock(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
            os.fchmod(descriptor, status.st_mode | stat.S_ISVTX)
            _locked_paths.add(path)
            return True
    os.close(descriptor)
    return False
