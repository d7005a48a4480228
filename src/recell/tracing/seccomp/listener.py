"""The transport by seccomp user notification, the faster of the two."""

import contextlib
import fcntl
import functools
import os
import select
import struct
import weakref
from collections.abc import Callable

from recell.formats.system_calls import invoke_syscall
from recell.tracing.seccomp.kernel import read_process_fields
from recell.tracing.seccomp.transport import Notification, Transport

_IOCTL_RECEIVE, _IOCTL_SEND, _IOCTL_ADDFD, _IOCTL_SET_FLAGS = 0xC0502100, 0xC0182101, 0x40182103, 0x40082104
_SYNC_WAKE_UP = 1
_CONTINUE = 1
_PIDFD_OPEN, _PIDFD_GET_INFO, _PIDFD_INFO_EXIT = 434, 0xC040FF0B, 8
_EXIT_CODE_FIELD = 49  # In /proc/ID/stat, after the program's name.
_ADDFD_SETFD, _ADDFD_SEND = 1, 2

_NOTIFICATION = struct.Struct("<QI4xiI8x6q")  # id, thread id, number, architecture, arguments
_RESPONSE = struct.Struct("<QqiI")  # id, value, negative errno, flags
_PIDFD_INFO = struct.Struct("<Q52xi")  # mask of valid fields, wait status
_ADDFD = struct.Struct("<QIIII")  # id, flags, source descriptor, new descriptor, its flags


class _ExitWatch:
    """A pidfd. From Linux 6.15 on, it has the wait status of a process that another one has reaped."""

    def __init__(self, process_id: int, callback: Callable[[int], None]) -> None:
        self._descriptor, self._callback = invoke_syscall(_PIDFD_OPEN, process_id, 0), callback
        weakref.finalize(self, os.close, self._descriptor)
        self._process_id, self._poller = process_id, select.poll()
        self._poller.register(self._descriptor, select.POLLIN)

    def report_exit(self) -> bool:
        """Pass the status to the callback and return True, if the process has exited."""
        if not self._poller.poll(0):
            return False
        zombie_status = self._read_zombie_status()  # It is another process's if this one has been reaped.
        try:
            reply = fcntl.ioctl(self._descriptor, _PIDFD_GET_INFO, _PIDFD_INFO.pack(_PIDFD_INFO_EXIT, 0))
        except ProcessLookupError:  # It is being reaped, or the kernel keeps no status.
            return False
        mask, status = _PIDFD_INFO.unpack(reply)
        if (status := status if mask & _PIDFD_INFO_EXIT else zombie_status) is not None:
            self._callback(status)
        return status is not None

    def _read_zombie_status(self) -> int | None:
        """An orphan stays unreaped in a container without an init process."""
        try:
            with open(f"/proc/{self._process_id}/stat", "rb", buffering=0) as file:
                return int(file.readall().rpartition(b")")[2].split()[_EXIT_CODE_FIELD])
        except (FileNotFoundError, ProcessLookupError):
            return None


@functools.cache
def _has_pidfd_statuses() -> bool:
    """Test it on a child, because Linux 6.13 has the ioctl without statuses, and a container may deny it."""
    if not (process_id := os.fork()):
        os._exit(0)
    try:
        try:
            watch = _ExitWatch(process_id, lambda status: None)
        finally:
            os.waitpid(process_id, 0)
        return watch.report_exit()
    except OSError:
        return False


class Listener:
    """Implements `Transport` for the processes under one filter, whose listener is `descriptor`.

    Where a pidfd has no wait status, `ptrace` watches the programs. That keeps debuggers from attaching,
    and lets ignored signals interrupt the programs' calls (journal/interrupted-work.md).
    """

    def __init__(self, descriptor: int, ptrace: Transport) -> None:
        self.descriptor = descriptor
        self._ptrace = ptrace
        self._answered_id: int | None = None
        self._exit_watches: dict[int, _ExitWatch] = {}
        # Linux 6.6 and later switch directly between the two processes, on one core.
        with contextlib.suppress(OSError):
            fcntl.ioctl(descriptor, _IOCTL_SET_FLAGS, _SYNC_WAKE_UP)

    def receive_notification(self) -> Notification:
        buffer = bytearray(_NOTIFICATION.size)
        fcntl.ioctl(self.descriptor, _IOCTL_RECEIVE, buffer)
        return _NOTIFICATION.unpack(buffer)

    def send_response(self, notification_id: int, result: int | None) -> None:
        if notification_id == self._answered_id:
            return
        if result is None:
            response = _RESPONSE.pack(notification_id, 0, 0, _CONTINUE)
        else:
            response = _RESPONSE.pack(notification_id, max(result, 0), min(result, 0), 0)
        fcntl.ioctl(self.descriptor, _IOCTL_SEND, response)

    def transfer_descriptor(self, notification_id: int, descriptor: int, flags: int) -> int:
        """This also completes the call, which saves an exchange."""
        number = self._add_descriptor(notification_id, descriptor, flags, None)
        self._answered_id = notification_id
        return number

    def seek_directory(self, notification_id: int, thread_id: int, descriptor: int, offset: int) -> None:
        """Replace `descriptor` by one at `offset`. Docker denies the pidfd_getfd that would share it."""
        fields = read_process_fields(thread_id, f"fdinfo/{descriptor}")
        if "lock" in fields:
            raise OSError(f"replacing directory descriptor {descriptor} would release its lock")
        replacement = os.open(f"/proc/{thread_id}/fd/{descriptor}", os.O_RDONLY | os.O_DIRECTORY)
        try:
            os.lseek(replacement, offset, os.SEEK_SET)
        except OSError:
            os.close(replacement)
            raise
        self._add_descriptor(notification_id, replacement, int(fields["flags"], 8), descriptor)

    def watch_exit(self, process_id: int, callback: Callable[[int], None]) -> None:
        if not _has_pidfd_statuses():
            self._ptrace.watch_exit(process_id, callback)
            return
        self.collect_exits()  # An earlier program may have had the id.
        self._exit_watches[process_id] = _ExitWatch(process_id, callback)

    def collect_exits(self) -> None:
        self._ptrace.collect_exits()
        watches = self._exit_watches.items()
        self._exit_watches = {process_id: watch for process_id, watch in watches if not watch.report_exit()}

    def _add_descriptor(self, notification_id: int, descriptor: int, flags: int, target: int | None) -> int:
        options = _ADDFD_SEND if target is None else _ADDFD_SETFD
        request = _ADDFD.pack(notification_id, options, descriptor, target or 0, flags & os.O_CLOEXEC)
        try:
            return int(fcntl.ioctl(self.descriptor, _IOCTL_ADDFD, bytearray(request)))
        finally:
            os.close(descriptor)
