"""Holds a task's unstaged changes until its worker has recorded the attempt and confirmed its claim."""

import contextlib
import errno
import os
import signal
from typing import NamedTuple


class UpdateGate(NamedTuple):
    """`descriptor` is a socket on which the worker answers each byte with one byte."""

    descriptor: int
    process_group: int

    def wait_for_permission(self) -> None:
        """Kill `process_group` and raise PermissionError if the worker closes the socket instead."""
        with contextlib.suppress(ConnectionError):
            os.write(self.descriptor, b"\0")
            if os.read(self.descriptor, 1):
                return
        with contextlib.suppress(ProcessLookupError):
            os.killpg(self.process_group, signal.SIGKILL)
        raise PermissionError(errno.EACCES, "the worker has revoked this attempt")


# The gate of this process, if it runs tasks.
process_gates: list[UpdateGate] = []
