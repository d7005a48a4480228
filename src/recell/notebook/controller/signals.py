"""Passing the signals that the command receives on to its cell process."""

import contextlib
import os
import signal
import threading
from collections.abc import Callable
from types import FrameType

TERMINATING_SIGNALS = frozenset({signal.SIGINT, signal.SIGTERM, signal.SIGHUP})
FORWARDED_SIGNALS = TERMINATING_SIGNALS | {signal.SIGQUIT, signal.SIGUSR1, signal.SIGUSR2}
# The seconds for which a cell process may report that it received the same SIGINT.
INTERRUPT_REPORT_TIMEOUT = 0.05
# The seconds for which a reader of the output can delay the exit after SIGTERM or SIGHUP.
OUTPUT_TIMEOUT = 5


class SignalForwarder:
    """Handles FORWARDED_SIGNALS, except those that the command inherited as ignored, as under `nohup`.

    Ctrl-C signals the whole process group, and `kill` only the controller. A second SIGINT would abort the
    cleanup after the first, so SIGINT is forwarded only if the cell process has not reported it in time.
    If native code delayed that report, Python merges the two signals.

    `discard_output` is called if the controller is still running OUTPUT_TIMEOUT after a terminated process.
    """

    def __init__(self, process_id: int, discard_output: Callable[[], None]) -> None:
        self.process_id: int | None = process_id
        self.received_signals: set[int] = set()
        self.reported_interrupt_count = 0
        signal.signal(signal.SIGCHLD, signal.SIG_DFL)  # If it is ignored, a child has no exit status.
        signal.signal(signal.SIGALRM, lambda number, frame: discard_output())
        for number in FORWARDED_SIGNALS:
            if signal.getsignal(number) is not signal.SIG_IGN:
                signal.signal(number, self._handle_signal)

    def handle_exit(self) -> None:
        self.process_id = None
        if self.received_signals & {signal.SIGTERM, signal.SIGHUP}:
            signal.alarm(OUTPUT_TIMEOUT)

    def _handle_signal(self, number: int, frame: FrameType | None) -> None:
        self.received_signals.add(number)
        if self.process_id is None:
            self.handle_exit()
        elif number == signal.SIGINT:
            count = self.reported_interrupt_count
            threading.Timer(INTERRUPT_REPORT_TIMEOUT, self._forward_interrupt, [count]).start()
        else:
            self._send_signal(number)

    def _forward_interrupt(self, earlier_count: int) -> None:
        if self.reported_interrupt_count == earlier_count:
            self._send_signal(signal.SIGINT)

    def _send_signal(self, number: int) -> None:
        if (process_id := self.process_id) is not None:
            with contextlib.suppress(ProcessLookupError):
                os.kill(process_id, number)
