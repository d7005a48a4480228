"""Continuing `recell run` in a new process, which is the only way to undo a change to a library."""

import os
import sys
import tempfile
import time

import msgspec

from recell.notebook.replay.completed_work import CompletedWork
from recell.notebook.report import RunReport

_DESCRIPTOR_VARIABLE = "_RECELL_RESTART_DESCRIPTOR"


class RunProgress(msgspec.Struct):
    """What one process of a run passes to the next.

    `required_executions` and `completed_work` are the Engine's. The cells up to `shown_count` were printed.
    `restart_counts` says, by index, how often the run went back to a cell.
    """

    report: RunReport
    required_executions: dict[bytes, str] = {}
    completed_work: CompletedWork = msgspec.field(default_factory=CompletedWork)
    restart_counts: dict[int, int] = {}
    shown_count: int = 0
    continued_checkpoint: str | None = None
    start_time: float = msgspec.field(default_factory=time.monotonic)


class ProcessRestarter:
    """Remembers how this process started. `progress` is what its predecessor left, if it has one."""

    def __init__(self) -> None:
        self.progress: RunProgress | None = None
        if descriptor := os.environ.pop(_DESCRIPTOR_VARIABLE, ""):
            with open(int(descriptor), "rb") as file:
                self.progress = msgspec.msgpack.decode(file.read(), type=RunProgress)
        self._directory, self._environment = os.getcwd(), dict(os.environ)

    def replace_process(self, progress: RunProgress) -> None:
        """Run the same command again in place of this process. It does not return."""
        from recell.tracing.unfiltered_thread import call_unfiltered

        with tempfile.TemporaryFile() as file:
            file.write(msgspec.msgpack.encode(progress))
            file.seek(0)
            os.set_inheritable(file.fileno(), True)
            os.chdir(self._directory)
            environment = self._environment | {_DESCRIPTOR_VARIABLE: str(file.fileno())}
            # A program inherits the seccomp filter of the calling thread, and could not install its own.
            call_unfiltered(os.execve, sys.executable, [sys.executable, *sys.orig_argv[1:]], environment)
