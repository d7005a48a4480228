"""Recognizes the system calls that need no recorder, because they only name an untracked path."""

import functools
import re

from recell.tracing.policy import PathPolicy
from recell.tracing.seccomp.call import memory
from recell.tracing.seccomp.protocol import NOTE_PREFIX
from recell.tracing.seccomp.syscalls import AUDIT_ARCHITECTURES, MACHINE, SYSCALLS

_PATH_CACHE_LENGTH = 1024
_REDUNDANT_COMPONENT = re.compile(r"/\.{0,2}(/|$)")
# The index of the path's address in a notification, by system call number and architecture.
_PATH_INDEXES: dict[tuple[int | None, ...], int] = {
    (number, AUDIT_ARCHITECTURES.get(MACHINE)): 4 + syscall.is_at
    for number, syscall in SYSCALLS.items()
    if syscall.operation in ("open", "probe")
}


class UntrackedCalls:
    def __init__(self, policy: PathPolicy) -> None:
        self._is_untracked_path = functools.lru_cache(_PATH_CACHE_LENGTH)(
            functools.partial(_is_untracked_path, policy)
        )

    def __contains__(self, notification: tuple[int, ...]) -> bool:
        """Return whether the call opens or probes a normalized absolute path that the policy ignores."""
        try:
            address = notification[_PATH_INDEXES[notification[2:4]]]
            return self._is_untracked_path(memory.read_string(notification[1], address))
        except (KeyError, OSError):
            return False


def _is_untracked_path(policy: PathPolicy, path: str) -> bool:
    is_normalized = path[:1] == "/" and not _REDUNDANT_COMPONENT.search(path)
    return is_normalized and not path.startswith(NOTE_PREFIX) and not policy.is_tracked(path)
