"""Keeps a task whose run has ended from writing into another directory's run through an open descriptor.

Its worker marks those files with an extended attribute. Work that truncates a marked file first gives the
path a new inode. Without such work, the task's writes take effect (journal/abandoned-writers.md).
"""

import contextlib
import fcntl
import os
import shutil
import stat
import tempfile

ORPHAN_ATTRIBUTE = "user.recell.orphaned"


def detach_orphaned_writer(path: str) -> None:
    """`path` is about to be truncated. If it is marked, replace it, unless it is locked or hard-linked."""
    with contextlib.suppress(OSError):
        os.getxattr(path, ORPHAN_ATTRIBUTE)
        path = os.path.realpath(path)
        with open(path, "ab") as file:
            status = os.fstat(file.fileno())
            if status.st_nlink == 1 and stat.S_ISREG(status.st_mode):
                for lock_file in (fcntl.flock, fcntl.lockf):
                    lock_file(file, fcntl.LOCK_EX | fcntl.LOCK_NB)
                    lock_file(file, fcntl.LOCK_UN)
                _replace_inode(path, status)


def _replace_inode(path: str, status: os.stat_result) -> None:
    with tempfile.TemporaryDirectory(prefix=".recell-", dir=os.path.dirname(path)) as directory:
        replacement = os.path.join(directory, "empty")
        os.mknod(replacement)
        os.chown(replacement, status.st_uid, status.st_gid)
        shutil.copystat(path, replacement)
        os.removexattr(replacement, ORPHAN_ATTRIBUTE)
        os.rename(replacement, path)
