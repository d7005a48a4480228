"""Holds a task's first open for update until its worker has recorded the attempt."""

import contextlib
import os
import signal
from typing import NamedTuple


class UpdateGate(NamedTuple):
    """`descriptor` is a socket on which the worker answers each byte with one byte."""

    descriptor: int
    process_group: int

    def wait_for_permission(self) -> None:
        """Kill `process_group` if the worker closes the socket instead of answering."""
        with contextlib.suppress(ConnectionError):
            os.write(self.descriptor, b"\0")
            if os.read(self.descriptor, 1):
                return
        with contextlib.suppress(ProcessLookupError):
            os.killpg(self.process_group, signal.SIGKILL)
