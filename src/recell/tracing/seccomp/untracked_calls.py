"""Recognizes the system calls that need no recorder, because they only name an untracked path."""

import functools
import os
import re

from recell.formats.system_calls import MACHINE
from recell.tracing.recording.policy import PathPolicy
from recell.tracing.seccomp.call import WORKING_DIRECTORY_PREFIX, memory
from recell.tracing.seccomp.protocol import NOTE_PREFIX
from recell.tracing.seccomp.syscalls import AUDIT_ARCHITECTURES, SYSCALLS

_PATH_CACHE_LENGTH = 1024
_MAX_PATH_SIZE = 256
_REDUNDANT_COMPONENT = re.compile(r"/\.{0,2}(/|$)")
# The index of the path's address in a notification, by system call number and architecture.
_PATH_INDEXES: dict[tuple[int | None, ...], int] = {
    (number, AUDIT_ARCHITECTURES.get(MACHINE)): 4 + syscall.is_at
    for number, syscall in SYSCALLS.items()
    if syscall.operation in ("open", "probe")
}
_OPEN_NUMBERS = frozenset(number for number, syscall in SYSCALLS.items() if syscall.operation == "open")


class UntrackedCalls:
    """`memory_descriptor` is /proc/`process_id`/mem. Reading it is cheaper than a call through ctypes."""

    def __init__(self, policy: PathPolicy, process_id: int, memory_descriptor: int) -> None:
        self._process_id = process_id
        self._memory_descriptor = memory_descriptor
        self._is_untracked_path = functools.lru_cache(_PATH_CACHE_LENGTH)(
            functools.partial(_is_untracked_path, policy)
        )

    def __contains__(self, notification: tuple[int, ...]) -> bool:
        """Return whether the call opens or probes a normalized absolute path that the policy ignores."""
        try:
            address = notification[_PATH_INDEXES[notification[2:4]]]
            if notification[1] == self._process_id:
                data = os.pread(self._memory_descriptor, _MAX_PATH_SIZE, address)  # Empty after an exec.
            else:
                data = memory.read_bytes(notification[1], address, _MAX_PATH_SIZE)
        except (KeyError, OSError):
            return False
        path, terminator, _ = data.partition(b"\0")
        return self._is_untracked_path(path, notification[2] in _OPEN_NUMBERS) if terminator else False


def _is_untracked_path(policy: PathPolicy, encoded_path: bytes, is_open: bool) -> bool:
    path = encoded_path.decode("utf-8", "surrogateescape")
    is_normalized = path[:1] == "/" and not _REDUNDANT_COMPONENT.search(path)
    return (
        is_normalized
        and not path.startswith((NOTE_PREFIX, WORKING_DIRECTORY_PREFIX))
        and not (policy.is_tracked(path) or policy.is_library_file(path))
        and not (is_open and policy.is_package_data(path))
    )
