"""How intercepted system calls reach the supervisor. One filter and one handler serve both transports."""

import enum
from collections.abc import Callable
from typing import Protocol

# The call's id, thread id, system call number, architecture and six arguments.
Notification = tuple[int, ...]


class TransportKind(enum.StrEnum):
    NOTIFICATION = "seccomp notification"
    PTRACE = "ptrace"


class Transport(Protocol):
    """Operations on a blocked call. Each raises OSError if the caller has been killed."""

    def send_response(self, notification_id: int, result: int | None) -> None:
        """Return `result`, a negative errno on failure, or let the kernel run the call if it is None."""

    def transfer_descriptor(self, notification_id: int, descriptor: int, flags: int) -> int:
        """Move `descriptor`, opened with `flags`, into the calling process, and return its number there."""

    def watch_exit(self, process_id: int, callback: Callable[[int], None]) -> None:
        """Pass `callback` the exit status of `process_id`, and under ptrace its signals, or raise."""

    def collect_exits(self) -> None:
        """Call the callbacks of all watched processes that have exited."""

    def seek_directory(self, notification_id: int, thread_id: int, descriptor: int, offset: int) -> None:
        """Set the `offset` of the caller's directory `descriptor`."""
