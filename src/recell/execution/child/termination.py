"""SIGTERM to all of a worker's processes, which task processes survive but their subprocesses do not."""

import signal

from recell.tracing.hooks.faults import fault_reasons

_signal_count = 0


def count_signal(*_: object) -> None:
    """Handle SIGTERM. Unlike SIG_IGN, a handler is not inherited by the programs that tasks execute."""
    global _signal_count
    _signal_count += 1


class TerminationCheck:
    """Is created when an attempt begins."""

    def __init__(self) -> None:
        self._signal_count, self._fault_count = _signal_count, len(fault_reasons)

    def exit_if_affected(self, has_failed: bool) -> None:
        """End the process if SIGTERM may explain the outcome, so that the task repeats as after a crash."""
        if _signal_count > self._signal_count and (has_failed or len(fault_reasons) > self._fault_count):
            signal.signal(signal.SIGTERM, signal.SIG_DFL)
            signal.raise_signal(signal.SIGTERM)
