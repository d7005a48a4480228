"""The transport by seccomp user notification, the faster of the two."""

import contextlib
import fcntl
import os
import struct
from collections.abc import Callable

from recell.tracing.seccomp.kernel import read_process_fields
from recell.tracing.seccomp.transport import Notification, Transport

_IOCTL_RECEIVE, _IOCTL_SEND, _IOCTL_ADDFD, _IOCTL_SET_FLAGS = 0xC0502100, 0xC0182101, 0x40182103, 0x40082104
_SYNC_WAKE_UP = 1
_CONTINUE = 1
_ADDFD_SETFD, _ADDFD_SEND = 1, 2

_NOTIFICATION = struct.Struct("<QI4xiI8x6q")  # id, thread id, number, architecture, arguments
_RESPONSE = struct.Struct("<QqiI")  # id, value, negative errno, flags
_ADDFD = struct.Struct("<QIIII")  # id, flags, source descriptor, new descriptor, its flags


class Listener:
    """Implements `Transport` for the processes under one filter, whose listener is `descriptor`.

    `ptrace` watches the programs' signals and exits. That keeps debuggers from attaching to them.
    """

    def __init__(self, descriptor: int, ptrace: Transport) -> None:
        self.descriptor = descriptor
        self._ptrace = ptrace
        self._answered_id: int | None = None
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
        self._ptrace.watch_exit(process_id, callback)

    def collect_exits(self) -> None:
        self._ptrace.collect_exits()

    def _add_descriptor(self, notification_id: int, descriptor: int, flags: int, target: int | None) -> int:
        options = _ADDFD_SEND if target is None else _ADDFD_SETFD
        request = _ADDFD.pack(notification_id, options, descriptor, target or 0, flags & os.O_CLOEXEC)
        try:
            return int(fcntl.ioctl(self.descriptor, _IOCTL_ADDFD, bytearray(request)))
        finally:
            os.close(descriptor)
