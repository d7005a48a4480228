"""Keeps the files that a cell removes while it handles the refusal of a replay.

A fresh run never raises ReplayError. The error may have skipped the statements that copied a file, and a
`finally` block would then delete the only copy. These hooks name the kept files in the error. The supervisor
renames those that native code removes (`set_removal_protection`).
"""

import contextlib
import os
import stat
import sys
from typing import Any

from recell.notebook.replay.errors import ReplayError
from recell.notebook.restored_datasets import unlink_listeners
from recell.tracing.hooks.audit_events import set_audit_handler
from recell.tracing.hooks.patching import Function, wrap_permanently
from recell.tracing.scope import is_recording, state


def install_cleanup_hooks() -> None:
    set_audit_handler("os.remove", _keep_removed_file)
    wrap_permanently("shutil", "rmtree", _remove_tree)
    unlink_listeners.append(_reject_program)


def _keep_removed_file(path: Any, descriptor: int) -> None:
    """Leave an empty file for the removal that follows. A wrapper of `os.remove` would bind as a method."""
    dir_fd = None if descriptor < 0 else descriptor
    if _rename_entry(path, dir_fd, stat.S_IFREG):
        os.close(os.open(path, os.O_WRONLY | os.O_CREAT | os.O_EXCL, 0o600, dir_fd=dir_fd))


def _remove_tree(original: Function, /, path: Any, *arguments: Any, **keywords: Any) -> None:
    if not _rename_entry(path, keywords.get("dir_fd"), stat.S_IFDIR):
        original(path, *arguments, **keywords)


def _rename_entry(path: Any, dir_fd: int | None, file_type: int) -> bool:
    """Return whether `path` got a new name. Its old name must become free, because it may be a lock file."""
    if is_recording() and (error := _find_handled_refusal()):
        with contextlib.suppress(OSError):  # The removal raises it again.
            status = os.lstat(path := os.fsdecode(path).rstrip("/"), dir_fd=dir_fd)
            if stat.S_IFMT(status.st_mode) == file_type and (status.st_size or file_type == stat.S_IFDIR):
                destination = f"{path}-{os.urandom(4).hex()}"
                os.rename(path, destination, src_dir_fd=dir_fd, dst_dir_fd=dir_fd)
                error.add_note(f"{path} was renamed to {destination} instead of being removed")
                return True
    return False


def _reject_program(paths: set[str] | None) -> None:
    """`paths` is None before a program starts, which may remove any file."""
    if paths is None and (error := _find_handled_refusal()):
        error.add_note("A program was not started while this error was handled, because it may remove files")
        raise error


def _find_handled_refusal() -> ReplayError | None:
    error = None if state.staging_directory else sys.exception()
    visited_ids = set()
    while error is not None and id(error) not in visited_ids:
        if isinstance(error, ReplayError):
            return error
        visited_ids.add(id(error))
        error = error.__context__
    return None
