"""Lock files. The kernel releases them when their holder dies, so they are never stale."""

import contextlib
import fcntl
import os
import sys
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import NamedTuple

from recell.formats.errors import InvalidInputError
from recell.storage.lock_files import is_machine_local, open_lock_file

# Byte 0 of a pid file is locked for exclusion. Byte 1 is locked once the file holds the owner's pid.
_OWNER_BYTE, _PUBLISHED_BYTE = 0, 1
_SCOPE_PREFIX = b"scope="


class ProcessState(NamedTuple):
    pid: int
    is_listening: bool
    is_local: bool
    """Whether `pid` names that process here, and not on another machine or in another container."""


@contextlib.contextmanager
def hold_lock(path: Path) -> Iterator[None]:
    """Wait for an exclusive lock on `path`, against other processes and threads."""
    descriptor = _open_lock_file(path)
    try:
        fcntl.flock(descriptor, fcntl.LOCK_EX)
        yield
    finally:
        fcntl.flock(descriptor, fcntl.LOCK_UN)  # A forked child may still have the descriptor.
        os.close(descriptor)


def try_lock_until_exit(path: Path, condition: Callable[[], bool]) -> bool:
    """Take the lock of `hold_lock` if it is free, and keep it for good if `condition()` holds under it."""
    descriptor = open_lock_file(path, os.O_RDWR)
    with contextlib.suppress(BlockingIOError):
        fcntl.flock(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
        if condition():
            return True
    os.close(descriptor)
    return False


class PidFile:
    """Marks this process as the only instance of a node. The mark survives `exec` but not `fork`."""

    def __init__(self, path: Path) -> None:
        lock = _open_lock_file(path)
        try:
            fcntl.lockf(lock, fcntl.LOCK_EX | fcntl.LOCK_NB, 1, _OWNER_BYTE)
        except (BlockingIOError, PermissionError):
            raise InvalidInputError(f"node {path.stem} is already running (see {path})") from None
        os.set_inheritable(lock, True)
        self._descriptor = os.open(path, os.O_WRONLY) if is_machine_local(lock, path) else lock
        os.ftruncate(self._descriptor, 0)
        os.write(self._descriptor, b"%d\n%s%s\n" % (os.getpid(), _SCOPE_PREFIX, _get_pid_scope()))
        fcntl.lockf(lock, fcntl.LOCK_EX, 1, _PUBLISHED_BYTE)

    def mark_listening(self) -> None:
        os.write(self._descriptor, b"listening\n")


def read_pid_file(path: Path) -> ProcessState | None:
    """Return the state of the process that holds `path`, or None. The holder itself must not call this."""
    try:
        with open(open_lock_file(path, os.O_RDONLY), "rb") as lock:
            try:
                fcntl.lockf(lock, fcntl.LOCK_SH | fcntl.LOCK_NB, 1, _PUBLISHED_BYTE)
            except (BlockingIOError, PermissionError):
                if fields := path.read_bytes().split():
                    scopes = {field for field in fields if field.startswith(_SCOPE_PREFIX)}
                    is_local = scopes <= {_SCOPE_PREFIX + _get_pid_scope()}
                    return ProcessState(int(fields[0]), b"listening" in fields, is_local)
    except FileNotFoundError:
        pass
    return None


def _get_pid_scope() -> bytes:
    """Return a name that is equal for two processes if pids mean the same to both."""
    if sys.platform != "linux":
        return sys.platform.encode()  # The host name of a laptop changes with its network.
    boot_id = Path("/proc/sys/kernel/random/boot_id").read_bytes().strip()
    return boot_id + b"/" + os.readlink(b"/proc/self/ns/pid")


def _open_lock_file(path: Path) -> int:
    try:
        path.parent.parent.mkdir(mode=0o700, parents=True, exist_ok=True)
        path.parent.mkdir(mode=0o700, exist_ok=True)
        return open_lock_file(path)
    except OSError as error:
        raise InvalidInputError(f"cannot create {error.filename}: {error.strerror}") from None
