"""Output files and connections that outlive the work that opened them. Using them needs no traced call."""

import contextlib
import fcntl
import gc
import os
import posix
import signal
import socket
import stat
from collections.abc import Iterator

from recell.formats.trace import EffectKind
from recell.formats.untraced_files import UNTRACED_DESCRIPTOR, stat_untraced
from recell.formats.volatility import VolatileKind
from recell.tracing.files.mounts import find_device_mount
from recell.tracing.outputs.log_files import logged_sizes, register_log_file, take_logged_texts
from recell.tracing.recording.access_log import AccessLog

_TCP_BYTES_ACKNOWLEDGED = slice(120, 128)  # tcpi_bytes_acked in struct tcp_info
# For more files than this, examining every descriptor of the process is faster.
_MAX_LEASE_COUNT = 8


class OpenHandles:
    """Adds to the log of each observation the handles that it left open or used."""

    def __init__(self) -> None:
        # Each descriptor's path or peer, its inode, and its activity when it was last examined.
        self.handles: dict[int, tuple[str | tuple[str, int], int, object]] = {}

    def update_log(self, log: AccessLog) -> None:
        self._report_activity(log)
        log.logged_texts = take_logged_texts()
        paths = {write.source: write.path for write in log.writes if write.kind == EffectKind.WRITE}
        paths.update((path, path) for path in log.opened_for_update)
        if log.staged_paths and not log.opened_for_update and len(paths) <= _MAX_LEASE_COUNT:
            paths = {location: path for location, path in paths.items() if _may_be_open(location)}
        if paths and _find_open_files(paths):
            # A file that only a reference cycle keeps open is complete once that is collected.
            gc.collect()
            for descriptor, path in _find_open_files(paths).items():
                log.mark_volatile(path, VolatileKind.OPEN_FILE)
                register_log_file(path)
                self._add_handle(descriptor, path)
        for descriptor, status in _list_descriptors() if log.connections else ():
            if stat.S_ISSOCK(status.st_mode):
                with contextlib.suppress(OSError), _borrow_socket(descriptor) as connection:
                    peer = connection.getpeername()[:2]
                    if peer in log.connections:
                        self._add_handle(descriptor, peer)

    def _report_activity(self, log: AccessLog) -> None:
        handles, self.handles = self.handles, {}
        for descriptor, (target, inode, activity) in handles.items():
            with contextlib.suppress(OSError):
                if os.fstat(descriptor).st_ino == inode:
                    self._add_handle(descriptor, target)
            if _get_activity(descriptor, target) != activity:
                if isinstance(target, str):
                    log.modified_in_place.append(target)
                    if target not in log.opened_for_update:  # SQLite examines it by its absolute path.
                        log.literal_paths.discard(target)
                else:
                    log.connections.add(target)

    def _add_handle(self, descriptor: int, target: str | tuple[str, int]) -> None:
        self.handles[descriptor] = (target, os.fstat(descriptor).st_ino, _get_activity(descriptor, target))


def _get_activity(descriptor: int, target: str | tuple[str, int]) -> object:
    """Return a value that changes when data is written. Without TCP_INFO, a socket's always does."""
    try:
        if isinstance(target, str):
            status = os.stat(target)
            if target in logged_sizes:
                return status.st_size - logged_sizes[target]
            return status.st_size, status.st_mtime_ns
        if not hasattr(socket, "TCP_INFO"):
            return object()
        with _borrow_socket(descriptor) as connection:
            return connection.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, 256)[_TCP_BYTES_ACKNOWLEDGED]
    except OSError:
        return None


@contextlib.contextmanager
def _borrow_socket(descriptor: int) -> Iterator[socket.socket]:
    is_blocking = os.get_blocking(descriptor)
    connection = socket.socket(fileno=descriptor)
    try:
        yield connection
    finally:
        # The constructor applies the default timeout, which makes the descriptor non-blocking.
        os.set_blocking(connection.detach(), is_blocking)


def list_read_descriptors() -> dict[int, os.stat_result]:
    """Return the status of each regular file that this process has open only for reading, by descriptor."""
    statuses = {}
    for descriptor, status in _list_descriptors():
        with contextlib.suppress(OSError):
            if stat.S_ISREG(status.st_mode) and not fcntl.fcntl(descriptor, fcntl.F_GETFL) & os.O_ACCMODE:
                statuses[descriptor] = status
    return statuses


def _list_descriptors() -> list[tuple[int, os.stat_result]]:
    descriptors = []
    for name in os.listdir("/dev/fd"):
        with contextlib.suppress(OSError):
            descriptors.append((int(name), os.fstat(int(name))))
    return descriptors


def _may_be_open(location: str) -> bool:
    """Linux grants a read lease only on a file that no process has open for writing."""
    with contextlib.suppress(AttributeError, OSError):
        if find_device_mount(stat_untraced(location).st_dev).is_local:
            descriptor = posix.open(location, os.O_RDONLY | os.O_NONBLOCK, dir_fd=UNTRACED_DESCRIPTOR)
            try:
                fcntl.fcntl(descriptor, fcntl.F_SETSIG, signal.SIGURG)  # The default, SIGIO, is fatal.
                fcntl.fcntl(descriptor, fcntl.F_SETLEASE, fcntl.F_RDLCK)
                return False
            finally:
                os.close(descriptor)
    return True


def _find_open_files(paths_by_location: dict[str, str]) -> dict[int, str]:
    """Return the descriptors that are open for writing on the given files, with their paths."""
    descriptors = {}
    for descriptor, status in _list_descriptors():
        with contextlib.suppress(OSError):
            if stat.S_ISREG(status.st_mode) and fcntl.fcntl(descriptor, fcntl.F_GETFL) & os.O_ACCMODE:
                descriptors[status.st_dev, status.st_ino] = descriptor
    open_files = {}
    for location, path in paths_by_location.items() if descriptors else ():
        with contextlib.suppress(OSError, KeyError):
            status = os.stat(location)
            open_files[descriptors[status.st_dev, status.st_ino]] = path
    return open_files
