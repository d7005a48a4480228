"""Passing the signals that the command receives on to its cell process."""

import contextlib
import os
import signal
import threading
from collections import Counter
from collections.abc import Callable
from types import FrameType

TERMINATING_SIGNALS = frozenset({signal.SIGINT, signal.SIGTERM, signal.SIGHUP})
FORWARDED_SIGNALS = TERMINATING_SIGNALS | {signal.SIGQUIT, signal.SIGUSR1, signal.SIGUSR2}
# The seconds for which a cell process may report that it received the same signal.
SIGNAL_REPORT_TIMEOUT = 0.05
# The seconds for which a reader of the output can delay the exit after SIGTERM or SIGHUP.
OUTPUT_TIMEOUT = 5


class SignalForwarder:
    """Handles FORWARDED_SIGNALS, except those that the command inherited as ignored, as under `nohup`.

    Ctrl-C and `timeout` signal the whole process group, and `kill` only the controller. A second signal would
    abort the cleanup after the first, so it is forwarded unless the cell process reports it in time.
    If native code delayed that report, Python merges the two signals.

    `discard_output` is called if the controller is still running OUTPUT_TIMEOUT after a terminated process.
    """

    def __init__(self, process_id: int, discard_output: Callable[[], None]) -> None:
        self.process_id: int | None = process_id
        self.received_signals: set[int] = set()
        self.reported_counts = Counter[int]()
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
        else:
            arguments = [number, self.reported_counts[number]]
            threading.Timer(SIGNAL_REPORT_TIMEOUT, self._forward_signal, arguments).start()

    def _forward_signal(self, number: int, earlier_count: int) -> None:
        if self.reported_counts[number] == earlier_count and (process_id := self.process_id) is not None:
            with contextlib.suppress(ProcessLookupError):
                os.kill(process_id, number)
