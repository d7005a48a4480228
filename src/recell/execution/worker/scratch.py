"""A worker's temporary files, which must not accumulate or expose its key when it is killed."""

import contextlib
import fcntl
import glob
import os
import shutil
import socket
import tempfile

from recell.cluster.config import ClusterConfig, save_config
from recell.formats.digest import compute_short_id

_LOCK_NAME = "lock"


def create_scratch_directory() -> str:
    """Return a new directory that is locked until this process exits, and remove those of dead workers."""
    # Locks on a shared file system may be local to each host.
    prefix = f"recell-scratch-{compute_short_id(socket.gethostname())}-"
    for path in glob.glob(glob.escape(os.path.join(tempfile.gettempdir(), prefix)) + "*"):
        with contextlib.suppress(OSError):
            _remove_unless_locked(path)
    directory = tempfile.mkdtemp(prefix=prefix)
    descriptor, path = tempfile.mkstemp(dir=directory)
    with contextlib.suppress(OSError):  # Without lock support, no other worker removes the directory.
        fcntl.flock(descriptor, fcntl.LOCK_EX)
        os.rename(path, os.path.join(directory, _LOCK_NAME))
    return directory


def create_cluster_file(config: ClusterConfig, scratch_directory: str) -> str:
    """Return the path of a cluster file for tasks. On Linux the file disappears with this process."""
    path = os.path.join(scratch_directory, "cluster.toml")
    save_config(config, path)
    descriptor_path = f"/proc/{os.getpid()}/fd/{os.open(path, os.O_RDONLY)}"
    if not os.path.exists(descriptor_path):
        return path
    os.unlink(path)
    return descriptor_path


def _remove_unless_locked(directory: str) -> None:
    if os.lstat(directory).st_uid == os.getuid():
        with open(os.path.join(directory, _LOCK_NAME), "r+b") as lock_file:
            fcntl.flock(lock_file, fcntl.LOCK_EX | fcntl.LOCK_NB)
            shutil.rmtree(directory)
