"""SIGTERM to all of a worker's processes, which task processes survive but their subprocesses do not."""

import mmap
import os
import signal
import time

from recell.tracing.hooks.faults import fault_reasons

# Seconds by which the fork server may handle the signal later than a task process.
SERVER_SIGNAL_TIMEOUT = 0.5
_POLL_INTERVAL = 0.01

_signal_count = 0
# Shared with task processes. It is nonzero once the fork server has received SIGTERM.
_server_flag = mmap.mmap(-1, 1)


def install_termination_handler() -> None:
    """Call in the fork server. Unlike SIG_IGN, a handler is not inherited by the programs of tasks."""
    server_id = os.getpid()

    def count_signal(*_: object) -> None:
        global _signal_count
        _signal_count += 1
        if os.getpid() == server_id:
            _server_flag[0] = 1

    signal.signal(signal.SIGTERM, count_signal)
    signal.siginterrupt(signal.SIGTERM, False)


def _wait_for_server_signal() -> bool:
    """Return False if SIGTERM reached only the task's process group, as that of a shell's `kill 0` does."""
    deadline = time.monotonic() + SERVER_SIGNAL_TIMEOUT
    while not _server_flag[0] and time.monotonic() < deadline:
        time.sleep(_POLL_INTERVAL)
    return bool(_server_flag[0])


class TerminationCheck:
    """Is created when an attempt begins."""

    def __init__(self) -> None:
        self._signal_count, self._fault_count = _signal_count, len(fault_reasons)

    def exit_if_affected(self, has_failed: bool) -> None:
        """End the process if SIGTERM may explain the outcome, so that the task repeats as after a crash."""
        has_fault = has_failed or len(fault_reasons) > self._fault_count
        if _signal_count > self._signal_count and has_fault and _wait_for_server_signal():
            signal.signal(signal.SIGTERM, signal.SIG_DFL)
            signal.raise_signal(signal.SIGTERM)
