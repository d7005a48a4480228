"""Simulates older kernels and containers on x86-64, with a seccomp filter that all descendants inherit.

Usage: python tests/support/kernel_restrictions.py RESTRICTION COMMAND...
"""

import ctypes
import errno
import os
import struct
import sys

LOAD, JUMP_EQUAL, JUMP_AT_LEAST, JUMP_SET, RETURN = 0x20, 0x15, 0x35, 0x45, 0x06
IOCTL, PIDFD_GET_INFO = 16, 0xC040FF0B
PTRACE, UNSHARE, PROCESS_VM_READV, PROCESS_VM_WRITEV, KCMP, SECCOMP = 101, 272, 310, 311, 312, 317
PIDFD_SEND_SIGNAL, PIDFD_GETFD, PROCESS_MRELEASE = 424, 438, 448
FLAG_NEW_LISTENER, FLAG_WAIT_KILLABLE_RECV = 1 << 3, 1 << 5
PR_CAPBSET_DROP, PR_SET_NO_NEW_PRIVS, CAP_SYS_PTRACE = 24, 38, 19


def reject_calls(error_number, *numbers, comparison=JUMP_EQUAL):
    failure = (RETURN, 0, 0, 0x50000 | error_number)
    return [item for number in numbers for item in ((LOAD, 0, 0, 0), (comparison, 0, 1, number), failure)]


def reject_seccomp_flags(flags):
    condition = [(LOAD, 0, 0, 0), (JUMP_EQUAL, 0, 3, SECCOMP), (LOAD, 0, 0, 24), (JUMP_SET, 0, 1, flags)]
    return [*condition, (RETURN, 0, 0, 0x50000 | errno.EINVAL)]


def reject_ioctl(request):
    condition = [(LOAD, 0, 0, 0), (JUMP_EQUAL, 0, 3, IOCTL), (LOAD, 0, 0, 24), (JUMP_EQUAL, 0, 1, request)]
    return [*condition, (RETURN, 0, 0, 0x50000 | errno.ENOTTY)]


RESTRICTIONS = {
    "none": [],
    "linux-4.18": reject_seccomp_flags(FLAG_NEW_LISTENER | FLAG_WAIT_KILLABLE_RECV)
    + reject_calls(errno.ENOSYS, PIDFD_SEND_SIGNAL, comparison=JUMP_AT_LEAST),
    "linux-5.14": reject_seccomp_flags(FLAG_WAIT_KILLABLE_RECV)
    + reject_calls(errno.ENOSYS, PROCESS_MRELEASE, comparison=JUMP_AT_LEAST),
    "linux-6.1": reject_ioctl(PIDFD_GET_INFO),
    "docker": reject_calls(errno.EPERM, PIDFD_GETFD, PROCESS_VM_READV, PROCESS_VM_WRITEV, KCMP, UNSHARE),
    # A container manager that emulates system calls holds the one listener that a process can have.
    "other-listener": [],
    "no-interception": reject_calls(errno.EPERM, SECCOMP, PTRACE),
}


def get_command_prefix(restriction):
    return [sys.executable, "-P", __file__, restriction]


def apply_restriction(restriction):
    instructions = [*RESTRICTIONS[restriction], (RETURN, 0, 0, 0x7FFF0000)]
    program = ctypes.create_string_buffer(b"".join(struct.pack("<HBBI", *item) for item in instructions))
    header = struct.pack("HP", len(instructions), ctypes.addressof(program))
    libc = ctypes.CDLL(None, use_errno=True)
    if restriction == "docker":  # It fails for an unprivileged user, who has no capability to lose.
        libc.prctl(*map(ctypes.c_ulong, (PR_CAPBSET_DROP, CAP_SYS_PTRACE, 0, 0, 0)))
    libc.prctl(*map(ctypes.c_ulong, (PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0)))
    flags = FLAG_NEW_LISTENER if restriction == "other-listener" else 0
    if (result := libc.syscall(*map(ctypes.c_long, (SECCOMP, 1, flags)), header)) < 0:
        raise OSError(ctypes.get_errno(), f"cannot install the filter of restriction={restriction!r}")
    if flags:  # The listener must stay open while the command runs.
        os.set_inheritable(result, True)


if __name__ == "__main__":
    apply_restriction(sys.argv[1])
    os.execvp(sys.argv[2], sys.argv[2:])
