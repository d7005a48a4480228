"""Continuing `recell run` in a new process, which is the only way to undo a change to a library."""

import os
import sys
import time

import msgspec

from recell.formats.system_calls import create_anonymous_file
from recell.notebook.replay.completed_work import CompletedWork
from recell.notebook.report import RunReport
from recell.tracing.outputs.accounts import capture_account

_DESCRIPTOR_VARIABLE = "_RECELL_RESTART_DESCRIPTOR"
# A cell's threads may run until the `exec`, so only another program can restore what the command inherited.
_RESTORING_PROGRAM = """\
import os, sys
for target in range(3):
    os.dup2(int(sys.argv[1 + target]), target)
    os.close(int(sys.argv[1 + target]))
os.umask(int(sys.argv[4]))
os.chdir(sys.argv[5])
os.execv(sys.argv[6], sys.argv[6:])
"""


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
        self.standard_descriptors = [os.dup(descriptor) for descriptor in range(3)]
        self._umask = capture_account().umask

    def replace_process(self, progress: RunProgress) -> None:
        """Run the same command again in place of this process. It does not return."""
        from recell.tracing.unfiltered_thread import call_unfiltered

        with open(create_anonymous_file("recell-progress"), "r+b") as file:
            file.write(msgspec.msgpack.encode(progress))
            file.seek(0)
            for descriptor in (file.fileno(), *self.standard_descriptors):
                os.set_inheritable(descriptor, True)
            inherited = map(str, (*self.standard_descriptors, self._umask, self._directory))
            command = [sys.executable, "-I", "-S", "-c", _RESTORING_PROGRAM, *inherited, sys.executable]
            environment = self._environment | {_DESCRIPTOR_VARIABLE: str(file.fileno())}
            # A program inherits the seccomp filter of the calling thread, and could not install its own.
            call_unfiltered(os.execve, sys.executable, [*command, *sys.orig_argv[1:]], environment)
