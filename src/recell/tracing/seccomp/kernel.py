"""ctypes bindings for seccomp filters, and access to the memory and status of a traced thread."""

import contextlib
import ctypes
import errno
import os
import re
import struct
import sys
from collections.abc import Iterator

from recell.formats.isolated_threads import discard_idle_thread
from recell.formats.system_calls import MACHINE, check_result, invoke_syscall, libc
from recell.formats.untraced_files import UNTRACED_DESCRIPTOR
from recell.tracing.seccomp import syscalls
from recell.tracing.seccomp.transport import TransportKind

MIN_KERNEL_VERSION = (4, 8)
MAX_STRING_SIZE = 128 * 1024
# The data of the filter's verdict on a call of another architecture.
FOREIGN_CALL = 1

_PR_SET_NO_NEW_PRIVS = 38
_PR_SET_PTRACER = 0x59616D61
_DENIAL_ERRORS = (errno.EPERM, errno.ENOSYS)
_SET_MODE_FILTER = 1
_FLAG_SPEC_ALLOW = 1 << 2
_FLAG_NEW_LISTENER = 1 << 3
_FLAG_WAIT_KILLABLE_RECV = 1 << 5
_NOTIFICATION_FLAGS = _FLAG_NEW_LISTENER | _FLAG_WAIT_KILLABLE_RECV
_RETURN_ALLOW, _RETURN_ERRNO = 0x7FFF0000, 0x00050000
_INTERCEPTIONS = {TransportKind.NOTIFICATION: 0x7FC00000, TransportKind.PTRACE: 0x7FF00000}
_LOAD, _JUMP_EQUAL, _JUMP_SET, _RETURN = 0x20, 0x15, 0x45, 0x06


def check_support() -> None:
    """Raise OSError unless this platform has the seccomp features in use."""
    release = os.uname().release
    if sys.platform != "linux" or MACHINE not in syscalls.AUDIT_ARCHITECTURES:
        raise OSError(f"tracing does not support {sys.platform} on {MACHINE}")
    if tuple(map(int, re.findall(r"\d+", release)[:2])) < MIN_KERNEL_VERSION:
        raise OSError(f"tracing needs Linux 4.8 or later, not {release}")


def allow_memory_access(process_id: int) -> None:
    """Declare `process_id` as this process's tracer to Yama. Without Yama the call has no effect."""
    _set_process_option(_PR_SET_PTRACER, process_id)


def supports_notification() -> bool:
    """Return whether the kernel has notifications that no signal cancels once they are received."""
    return _supports_flags(_NOTIFICATION_FLAGS)


def install_filter(kind: TransportKind) -> int:
    """Filter the calling thread and its future descendants. Return the listener's descriptor, if any."""
    discard_idle_thread()
    program = build_program(kind)
    buffer = ctypes.create_string_buffer(program)
    header = struct.pack("HP", len(program) // 8, ctypes.addressof(buffer))
    check_result(_set_process_option(_PR_SET_NO_NEW_PRIVS, 1))
    flags = _NOTIFICATION_FLAGS if kind == TransportKind.NOTIFICATION else 0
    if _supports_flags(_FLAG_SPEC_ALLOW):
        flags |= _FLAG_SPEC_ALLOW
    return invoke_syscall(syscalls.SECCOMP, _SET_MODE_FILTER, flags, header)


def build_program(kind: TransportKind) -> bytes:
    """Return the BPF program. A stat of a descriptor is allowed, because its open was observed."""
    allow, notify = (_RETURN, 0, 0, _RETURN_ALLOW), (_RETURN, 0, 0, _INTERCEPTIONS[kind])
    notify_foreign = (_RETURN, 0, 0, _INTERCEPTIONS[kind] | FOREIGN_CALL)
    architecture = syscalls.AUDIT_ARCHITECTURES[MACHINE]
    program = [(_LOAD, 0, 0, 4), (_JUMP_EQUAL, 1, 0, architecture), notify_foreign, (_LOAD, 0, 0, 0)]
    # A later filter's notifications would take precedence over ptrace, and so hide calls.
    refuse = (_RETURN, 0, 0, _RETURN_ERRNO | errno.EBUSY)
    body = [(_LOAD, 0, 0, 24), (_JUMP_SET, 0, 1, _FLAG_NEW_LISTENER), refuse, allow]
    program += [(_JUMP_EQUAL, 0, len(body), syscalls.SECCOMP), *body]
    for number in syscalls.DISABLED_NUMBERS:
        program += [(_JUMP_EQUAL, 0, 1, number), (_RETURN, 0, 0, _RETURN_ERRNO | errno.ENOSYS)]
    for number, syscall in syscalls.SYSCALLS.items():
        body = [notify]
        if syscall.operation == "probe" and syscall.flags_index is not None:
            flags_offset = 16 + 8 * (2 + syscall.flags_index)
            body = [(_LOAD, 0, 0, flags_offset), (_JUMP_SET, 0, 1, syscalls.AT_EMPTY_PATH), allow, notify]
        if syscall.operation == "lock" and syscall.flags_index is not None:
            tests = [
                item for command in syscalls.LOCK_COMMANDS for item in ((_JUMP_EQUAL, 0, 1, command), notify)
            ]
            body = [(_LOAD, 0, 0, 24), *tests, allow]
        if syscall.operation == "connect":  # `send` is `sendto` with an address length of 0.
            body = [(_LOAD, 0, 0, 16 + 8 * (2 + syscall.buffer_index)), (_JUMP_EQUAL, 0, 1, 0), allow, notify]
        if syscall.operation == "message" and syscall.flags_index is not None:
            load_flags = (_LOAD, 0, 0, 16 + 8 * (1 + syscall.flags_index))
            body = [load_flags, (_JUMP_EQUAL, 0, 1, syscalls.UNTRACED_MESSAGE_FLAGS), allow, notify]
        if syscall.is_at and syscall.operation in ("open", "probe"):
            body = [(_LOAD, 0, 0, 16), (_JUMP_EQUAL, 0, 1, UNTRACED_DESCRIPTOR), allow, *body]
        program += [(_JUMP_EQUAL, 0, len(body), number), *body]
    return b"".join(struct.pack("<HBBI", *instruction) for instruction in [*program, allow])


def read_process_fields(thread_id: int, name: str) -> dict[str, str]:
    """Parse /proc/`thread_id`/`name`, whose lines have the form "key: value"."""
    with open(f"/proc/{thread_id}/{name}", "rb", buffering=0) as stream:
        return dict(line.partition(":")[::2] for line in stream.readall().decode("latin-1").split("\n"))


class ProcessMemory:
    """Reads and writes the memory of other processes. Not thread-safe.

    Some container profiles deny `process_vm_readv` and `process_vm_writev`. The memory file in /proc
    needs the same permission from the kernel, and takes three system calls instead of one.
    """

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
        read_size = libc.process_vm_readv(thread_id, *self._vectors)
        if read_size < 0 and ctypes.get_errno() in _DENIAL_ERRORS:
            with _open_memory(thread_id, os.O_RDONLY) as descriptor:
                return os.pread(descriptor, self._local[1], address)
        return self._view[: check_result(read_size)].tobytes()

    def read_string(self, thread_id: int, address: int) -> str:
        text, terminator, _ = self.read_bytes(thread_id, address, 256).partition(b"\0")
        if not terminator:
            text = self.read_bytes(thread_id, address, MAX_STRING_SIZE).partition(b"\0")[0]
        return text.decode("utf-8", "surrogateescape")

    def write_bytes(self, thread_id: int, address: int, data: bytes) -> None:
        self._view[: len(data)] = data
        self._remote[0] = address
        self._remote[1] = self._local[1] = len(data)
        written_size = libc.process_vm_writev(thread_id, *self._vectors)
        if written_size < 0 and ctypes.get_errno() in _DENIAL_ERRORS:
            with _open_memory(thread_id, os.O_WRONLY) as descriptor:
                written_size = os.pwrite(descriptor, data, address)
        check_result(written_size)


@contextlib.contextmanager
def _open_memory(thread_id: int, flags: int) -> Iterator[int]:
    descriptor = os.open(f"/proc/{thread_id}/mem", flags)
    try:
        yield descriptor
    except OSError as error:
        if error.errno != errno.EIO:  # The file's error for an unmapped address.
            raise
        raise OSError(errno.EFAULT, os.strerror(errno.EFAULT)) from error
    finally:
        os.close(descriptor)


def _supports_flags(flags: int) -> bool:
    """The kernel validates the flags before it reads the program, so a null program installs nothing."""
    try:
        invoke_syscall(syscalls.SECCOMP, _SET_MODE_FILTER, flags, 0)
    except OSError as error:
        return error.errno == errno.EFAULT
    return False


def _set_process_option(option: int, value: int) -> int:
    return int(libc.prctl(option, *map(ctypes.c_ulong, (value, 0, 0, 0))))
