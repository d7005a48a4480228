"""Opens lock files, also on file systems that have no locks.

Lustre mounted with `noflock` fails every lock call with ENOSYS, and NFS without a lock manager with ENOLCK.
A file on the local disk then stands in for the lock file, which still excludes this machine's processes.
Only regular files are locked, because NFS does not send the lock of a directory to its server.
"""

import errno
import os
import stat
from pathlib import Path

from recell.formats.digest import hash_parts
from recell.formats.errors import InvalidInputError

LOCAL_SCRATCH_DIRECTORY = Path("/var/tmp")

_UNSUPPORTED_ERRORS = (errno.ENOSYS, errno.ENOLCK, errno.EOPNOTSUPP)


def get_local_directory() -> Path:
    """Return a directory on the local disk that is private to this user."""
    directory = LOCAL_SCRATCH_DIRECTORY / f"recell-{os.getuid()}"
    directory.mkdir(mode=0o700, exist_ok=True)
    status = directory.lstat()
    if status.st_uid != os.getuid() or not stat.S_ISDIR(status.st_mode) or status.st_mode & 0o077:
        raise InvalidInputError(
            f"{directory} is not private to this user; set RECELL_HOME to a local directory"
        )
    return directory


def open_lock_file(path: Path, flags: int = os.O_RDWR | os.O_CREAT) -> int:
    """Return a descriptor on which to take the locks of `path`. Use it for nothing else."""
    descriptor = os.open(path, flags, 0o600)
    try:
        os.lockf(descriptor, os.F_TEST, 0)
    except OSError as error:
        if error.errno in _UNSUPPORTED_ERRORS:
            os.close(descriptor)
            name = hash_parts(os.fsencode(path.resolve())).hex()[:32]
            return os.open(get_local_directory() / f"{name}.lock", os.O_RDWR | os.O_CREAT, 0o600)
    return descriptor


def is_machine_local(descriptor: int, path: Path) -> bool:
    """Return whether `open_lock_file` substituted a local file for `path`."""
    return not os.path.samestat(os.fstat(descriptor), path.stat())
