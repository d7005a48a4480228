"""Keeps a task whose run has ended from writing into another directory's run through an open descriptor.

Its worker lists those files when a run asks, and marks them with an extended attribute for cells that are
already running. Work that truncates such a file first gives the path a new inode. Any other change of a
listed file fails. Without such work, the task's writes take effect (journal/abandoned-writers.md).
"""

import contextlib
import errno
import fcntl
import os
import shutil
import stat
import tempfile
from collections.abc import Sequence

from recell.formats.digest import hash_parts
from recell.formats.trace import AbandonedFile
from recell.tracing.files.states import get_status
from recell.tracing.outputs.handoff import remove_entries

ORPHAN_ATTRIBUTE = "user.recell.orphaned"


class AbandonedFileError(OSError):
    def __init__(self, path: str, file: AbandonedFile) -> None:
        super().__init__(
            errno.EBUSY,
            f"Cannot change {path}, because the task {file.writer} of an interrupted run in another "
            "directory has it open for writing. Wait for that process or kill it, and run again",
        )


def hash_path(path: str) -> bytes:
    return hash_parts(os.fsencode(os.path.realpath(path)))


def check_abandoned_files(path: str, flags: int, files: Sequence[AbandonedFile]) -> None:
    """Raise AbandonedFileError if a writer of `files` could damage what an open with `flags` writes.

    Two appends do not overwrite each other. SQLite opens with O_RDWR and O_CREAT alone, and takes locks.
    """
    is_database = flags & (os.O_ACCMODE | os.O_CREAT | os.O_TRUNC | os.O_APPEND) == os.O_RDWR | os.O_CREAT
    if files and not is_database and (status := get_status(path)):
        for file in files:
            if (
                file.inode == status.st_ino
                and (status.st_nlink > 1 or file.path_digest == hash_path(path))
                and not (file.is_appending and flags & (os.O_APPEND | os.O_TRUNC) == os.O_APPEND)
            ):
                raise AbandonedFileError(path, file)


def detach_orphaned_writer(path: str, files: Sequence[AbandonedFile]) -> None:
    """Before a truncation, replace `path` if it is marked or in `files`, and not locked or hard-linked."""
    with contextlib.suppress(OSError):
        try:
            check_abandoned_files(path, os.O_TRUNC, files)
            os.getxattr(path, ORPHAN_ATTRIBUTE)
        except AbandonedFileError:
            pass
        replace_unlocked_inode(os.path.realpath(path))


def replace_unlocked_inode(path: str, link_path: str = "") -> bool:
    """Give `path` an empty inode unless it is locked or hard-linked. The old one moves to any `link_path`."""
    with open(path, "ab") as file:
        status = os.fstat(file.fileno())
        if status.st_nlink > 1 or not stat.S_ISREG(status.st_mode) or _is_locked(file.fileno()):
            return False
        _replace_inode(path, status, link_path)
        return True


def _is_locked(descriptor: int) -> bool:
    try:
        for lock_file in (fcntl.flock, fcntl.lockf):
            lock_file(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
            lock_file(descriptor, fcntl.LOCK_UN)
    except (BlockingIOError, PermissionError):
        return True
    return False


def _replace_inode(path: str, status: os.stat_result, link_path: str) -> None:
    with tempfile.TemporaryDirectory(prefix=".recell-", dir=os.path.dirname(path)) as directory:
        replacement = os.path.join(directory, "empty")
        os.mknod(replacement)
        os.chown(replacement, status.st_uid, status.st_gid)
        shutil.copystat(path, replacement)
        with contextlib.suppress(OSError):
            os.removexattr(replacement, ORPHAN_ATTRIBUTE)
        if link_path:
            os.link(path, link_path)
        try:
            os.rename(replacement, path)
        except OSError:
            remove_entries(filter(None, [link_path]))
            raise
