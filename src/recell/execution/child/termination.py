"""SIGTERM to all of a worker's processes, which task processes survive but their subprocesses do not."""

import mmap
import os
import resource
import signal
import time

from recell.formats.volatility import VolatileKind, VolatileReason
from recell.tracing.hooks.faults import describe_handled_signal, fault_reasons

# Seconds by which the fork server may handle the signal later than a task process.
SERVER_SIGNAL_TIMEOUT = 0.5
_POLL_INTERVAL = 0.01
_TERMINATIONS = {
    VolatileReason("SIGTERM", VolatileKind.KILLED_PROGRAM),
    describe_handled_signal(signal.SIGTERM),
}

_signal_count = 0
# Shared with task processes. The fork server's `_signal_count`.
_server_count = memoryview(mmap.mmap(-1, 8)).cast("Q")


def install_termination_handler() -> None:
    """Call in the fork server. Unlike SIG_IGN, a handler is not inherited by the programs of tasks."""
    server_id = os.getpid()

    def count_signal(*_: object) -> None:
        global _signal_count
        _signal_count += 1
        if os.getpid() == server_id:
            _server_count[0] = _signal_count

    signal.signal(signal.SIGTERM, count_signal)
    signal.siginterrupt(signal.SIGTERM, False)


def _wait_for_server_signal() -> bool:
    """Return False if SIGTERM reached only the task's process group, as that of a shell's `kill 0` does."""
    deadline = time.monotonic() + SERVER_SIGNAL_TIMEOUT
    while not _server_count[0] and time.monotonic() < deadline:
        time.sleep(_POLL_INTERVAL)
    return bool(_server_count[0])


def _measure_children() -> int:
    """Return a number that grows with each child process that is reaped."""
    return resource.getrusage(resource.RUSAGE_CHILDREN).ru_minflt


class TerminationCheck:
    """Is created when an attempt begins."""

    def __init__(self) -> None:
        self._signal_count, self._server_count = _signal_count, _server_count[0]
        self._fault_count, self._child_usage = len(fault_reasons), _measure_children()

    def exit_if_affected(self, has_failed: bool) -> None:
        """End the process if SIGTERM may explain the outcome, so that the task repeats as after a crash.

        The exit status of a program proves nothing: one that handles the signal stops early, and succeeds.
        """
        faults = fault_reasons[self._fault_count :]
        if _signal_count > self._signal_count:
            is_affected = has_failed or bool(faults) or _measure_children() != self._child_usage
        else:  # The task or native code may have replaced the handler.
            is_affected = _server_count[0] > max(
                self._server_count, _signal_count
            ) or not _TERMINATIONS.isdisjoint(faults)
        if is_affected and _wait_for_server_signal():
            signal.signal(signal.SIGTERM, signal.SIG_DFL)
            signal.raise_signal(signal.SIGTERM)
