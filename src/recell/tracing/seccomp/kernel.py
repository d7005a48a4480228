"""ctypes bindings for seccomp filters, their notifications and the memory of a notifying thread."""

import contextlib
import ctypes
import errno
import fcntl
import functools
import os
import re
import struct
import sys

from recell.formats.system_calls import MACHINE, check_result, invoke_syscall, libc
from recell.formats.untraced_files import UNTRACED_DESCRIPTOR
from recell.tracing.seccomp import syscalls

MIN_KERNEL_VERSION = (5, 9)
MAX_STRING_SIZE = 128 * 1024

_PR_SET_NO_NEW_PRIVS = 38
_PR_SET_PTRACER = 0x59616D61
_SET_MODE_FILTER = 1
_FLAG_SPEC_ALLOW = 1 << 2
_FLAG_NEW_LISTENER = 1 << 3
_FLAG_WAIT_KILLABLE_RECV = 1 << 5
_RETURN_ALLOW, _RETURN_NOTIFY, _RETURN_ERRNO = 0x7FFF0000, 0x7FC00000, 0x00050000
_LOAD, _JUMP_EQUAL, _JUMP_SET, _RETURN = 0x20, 0x15, 0x45, 0x06
_IOCTL_RECEIVE, _IOCTL_SEND, _IOCTL_ADDFD, _IOCTL_SET_FLAGS = 0xC0502100, 0xC0182101, 0x40182103, 0x40082104
_SYNC_WAKE_UP = 1
_CONTINUE = 1

_NOTIFICATION = struct.Struct("<QI4xiI8x6q")  # id, thread id, number, architecture, arguments
_RESPONSE = struct.Struct("<QqiI")  # id, value, negative errno, flags
_ADDFD = struct.Struct("<QIIII")  # id, flags, source descriptor, new descriptor, its flags


def check_support() -> None:
    """Raise OSError unless this platform has the seccomp features in use."""
    release = os.uname().release
    if sys.platform != "linux" or MACHINE not in syscalls.AUDIT_ARCHITECTURES:
        raise OSError(f"seccomp tracing does not support {sys.platform} on {MACHINE}")
    if tuple(map(int, re.findall(r"\d+", release)[:2])) < MIN_KERNEL_VERSION:
        raise OSError(f"seccomp tracing needs Linux 5.9 or later, not {release}")


def allow_memory_access(process_id: int) -> None:
    """Declare `process_id` as this process's tracer to Yama. Without Yama the call has no effect."""
    _set_process_option(_PR_SET_PTRACER, process_id)


def install_filter() -> int:
    """Filter the calling thread and its future descendants, and return the listener's descriptor."""
    program = build_program()
    buffer = ctypes.create_string_buffer(program)
    header = struct.pack("HP", len(program) // 8, ctypes.addressof(buffer))
    check_result(_set_process_option(_PR_SET_NO_NEW_PRIVS, 1))
    flags = _FLAG_NEW_LISTENER | _FLAG_SPEC_ALLOW
    try:
        return invoke_syscall(syscalls.SECCOMP, _SET_MODE_FILTER, flags | _FLAG_WAIT_KILLABLE_RECV, header)
    except OSError as error:
        if error.errno != errno.EINVAL:
            raise
    return invoke_syscall(syscalls.SECCOMP, _SET_MODE_FILTER, flags, header)


@functools.cache
def build_program() -> bytes:
    """Return the BPF program. A stat of a descriptor is allowed, because its open was observed."""
    allow, notify = (_RETURN, 0, 0, _RETURN_ALLOW), (_RETURN, 0, 0, _RETURN_NOTIFY)
    architecture = syscalls.AUDIT_ARCHITECTURES[MACHINE]
    program = [(_LOAD, 0, 0, 4), (_JUMP_EQUAL, 1, 0, architecture), notify, (_LOAD, 0, 0, 0)]
    for number in syscalls.DISABLED_NUMBERS:
        program += [(_JUMP_EQUAL, 0, 1, number), (_RETURN, 0, 0, _RETURN_ERRNO | errno.ENOSYS)]
    for number, syscall in syscalls.SYSCALLS.items():
        body = [notify]
        if syscall.operation == "probe" and syscall.flags_index is not None:
            flags_offset = 16 + 8 * (2 + syscall.flags_index)
            body = [(_LOAD, 0, 0, flags_offset), (_JUMP_SET, 0, 1, syscalls.AT_EMPTY_PATH), allow, notify]
        if syscall.operation == "connect":  # `send` is `sendto` with an address length of 0.
            body = [(_LOAD, 0, 0, 16 + 8 * (2 + syscall.buffer_index)), (_JUMP_EQUAL, 0, 1, 0), allow, notify]
        if syscall.is_at and syscall.operation in ("open", "probe"):
            body = [(_LOAD, 0, 0, 16), (_JUMP_EQUAL, 0, 1, UNTRACED_DESCRIPTOR), allow, *body]
        program += [(_JUMP_EQUAL, 0, len(body), number), *body]
    return b"".join(struct.pack("<HBBI", *instruction) for instruction in [*program, allow])


class Listener:
    """Receives and answers notifications. FileNotFoundError means that the caller was interrupted."""

    def __init__(self, descriptor: int) -> None:
        self.descriptor = descriptor
        # Linux 6.6 and later switch directly between the two processes, on one core.
        with contextlib.suppress(OSError):
            fcntl.ioctl(descriptor, _IOCTL_SET_FLAGS, _SYNC_WAKE_UP)

    def receive_notification(self) -> tuple[int, ...]:
        """Return the notification id, thread id, system call number, architecture and six arguments."""
        buffer = bytearray(_NOTIFICATION.size)
        fcntl.ioctl(self.descriptor, _IOCTL_RECEIVE, buffer)
        return _NOTIFICATION.unpack(buffer)

    def send_response(self, notification_id: int, result: int | None) -> None:
        """Return `result`, a negative errno on failure, or let the kernel run the call if it is None."""
        if result is None:
            response = _RESPONSE.pack(notification_id, 0, 0, _CONTINUE)
        else:
            response = _RESPONSE.pack(notification_id, max(result, 0), min(result, 0), 0)
        fcntl.ioctl(self.descriptor, _IOCTL_SEND, response)

    def transfer_descriptor(self, notification_id: int, descriptor: int, flags: int) -> int:
        """Move `descriptor` into the notifying process, and return its number there."""
        try:
            request = bytearray(_ADDFD.pack(notification_id, 0, descriptor, 0, flags & os.O_CLOEXEC))
            return int(fcntl.ioctl(self.descriptor, _IOCTL_ADDFD, request))
        finally:
            os.close(descriptor)


class ProcessMemory:
    """Reads and writes the memory of other processes. Not thread-safe."""

    def __init__(self) -> None:
        self._buffer = ctypes.create_string_buffer(MAX_STRING_SIZE)
        self._view = memoryview(self._buffer).cast("B")
        self._local = (ctypes.c_ulong * 2)(ctypes.addressof(self._buffer), 0)
        self._remote = (ctypes.c_ulong * 2)()
        self._vectors = (self._local, ctypes.c_ulong(1), self._remote, ctypes.c_ulong(1), ctypes.c_ulong(0))

    def read_bytes(self, thread_id: int, address: int, size: int) -> bytes:
        """Return `size` bytes, or fewer if an unmapped page follows."""
        self._remote[0] = address
        self._remote[1] = self._local[1] = min(size, MAX_STRING_SIZE)
        return self._view[: check_result(libc.process_vm_readv(thread_id, *self._vectors))].tobytes()

    def read_string(self, thread_id: int, address: int) -> str:
        text, terminator, _ = self.read_bytes(thread_id, address, 256).partition(b"\0")
        if not terminator:
            text = self.read_bytes(thread_id, address, MAX_STRING_SIZE).partition(b"\0")[0]
        return text.decode("utf-8", "surrogateescape")

    def write_bytes(self, thread_id: int, address: int, data: bytes) -> None:
        self._view[: len(data)] = data
        self._remote[0] = address
        self._remote[1] = self._local[1] = len(data)
        check_result(libc.process_vm_writev(thread_id, *self._vectors))


def _set_process_option(option: int, value: int) -> int:
    return int(libc.prctl(option, *map(ctypes.c_ulong, (value, 0, 0, 0))))
