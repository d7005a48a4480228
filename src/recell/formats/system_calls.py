"""Linux system calls that `os` does not always expose.

CPython includes a system call only if the C library that it was built against declares it. conda-forge
builds against glibc 2.17, so its Python has no `os.memfd_create` or `os.RWF_NOWAIT` even on a current
kernel. This module makes those calls by number.
"""

import ctypes
import os
import sys

MACHINE = os.uname().machine
HAS_SYSCALL_NUMBERS = sys.platform == "linux" and MACHINE in ("x86_64", "aarch64")

libc = ctypes.CDLL(None, use_errno=True)
libc.syscall.restype = ctypes.c_long


def select_by_machine(x86_64: int, aarch64: int = -1) -> int:
    return aarch64 if MACHINE == "aarch64" else x86_64


_MEMFD_CREATE = select_by_machine(319, 279)
_PREADV2 = select_by_machine(327, 286)
_MFD_CLOEXEC = 1
_RWF_NOWAIT = 8


def invoke_syscall(number: int, *arguments: object) -> int:
    """Make a system call with integer or buffer `arguments`. Raises OSError if it fails."""
    values = [ctypes.c_long(value) if isinstance(value, int) else value for value in (number, *arguments)]
    return check_result(libc.syscall(*values))


def check_result(result: int) -> int:
    """Return the `result` of a `libc` function, or raise OSError for its errno if it is negative."""
    if result < 0:
        raise OSError(ctypes.get_errno(), os.strerror(ctypes.get_errno()))
    return result


def create_anonymous_file(name: str) -> int:
    """Return a descriptor of a new file that has no path. On Linux it is in memory, labelled `name`."""
    if HAS_SYSCALL_NUMBERS:
        return invoke_syscall(_MEMFD_CREATE, name.encode(), _MFD_CLOEXEC)
    import tempfile

    with tempfile.TemporaryFile(prefix=name) as file:
        return os.dup(file.fileno())


def read_page_cache(descriptor: int, buffer: memoryview, offset: int) -> int:
    """Read into `buffer` without waiting for the disk, and return the size read. May raise OSError."""
    if hasattr(os, "RWF_NOWAIT"):
        return os.preadv(descriptor, [buffer], offset, _RWF_NOWAIT)
    if not HAS_SYSCALL_NUMBERS or not buffer:
        return 0
    vector = (ctypes.c_size_t * 2)(ctypes.addressof(ctypes.c_char.from_buffer(buffer)), len(buffer))
    return invoke_syscall(_PREADV2, descriptor, vector, 1, offset, 0, _RWF_NOWAIT)
