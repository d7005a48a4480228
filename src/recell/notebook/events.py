"""What the process that executes cells reports. Each event is data, so another process can consume it.

Any thread may emit one. An `index` counts code cells from 1, or in a kernel is the execution count.
"""

import signal
from collections.abc import Callable
from typing import Literal, TypeAlias

import msgspec

from recell.notebook.records import Message
from recell.notebook.report import CellReport, format_duration


class _Event(msgspec.Struct, tag=True, tag_field="event"):
    pass


class Notice(_Event):
    """A sentence for the user. Consumers show equal ones once."""

    text: str


class CellReplayed(_Event):
    """The restored cell at `index` executed silently for `duration` seconds."""

    index: int
    reason: str
    duration: float

    def describe(self) -> str:
        return f"replayed in {format_duration(self.duration)}: {self.reason}"


class RunStarted(_Event):
    """The cluster has accepted a run of the notebook `name`."""

    name: str


class LookupStarted(_Event):
    index: int


class ExecutionStarted(_Event):
    index: int
    reason: str


class ProgressUpdated(_Event):
    index: int
    text: str


class OutputProduced(_Event):
    """One output of the executing cell, as soon as it exists."""

    message: Message


class OutputsRecorded(_Event):
    """All outputs of the cell at `index`, for the notebook. Unless `are_new`, the user has seen them."""

    index: int
    messages: list[Message]
    are_new: bool = False


class CellFinished(_Event):
    """A cell that `is_empty` has no code. A `skipped` one stopped because an earlier one must execute."""

    report: CellReport
    is_empty: bool = False


class RunEnded(_Event):
    """`checkpoint` is the committed digest, if any. It `is_pending` while it reads from an attached bundle.

    A run in which a cell failed is `completed` too. `error` describes the outcomes `error` and `bad_input`.
    `preloadable_modules` are for a server of the notebook's later runs, unless this run had one.
    """

    outcome: Literal["completed", "interrupted", "error", "bad_input"]
    error: str = ""
    checkpoint: str = ""
    is_pending: bool = False
    copy_count: int = 0
    import_s: float = 0.0
    preloadable_modules: tuple[str, ...] = ()


class LineWritten(_Event):
    """The controller's own status line, such as its summary of the run."""

    text: str


class RestartRequested(_Event):
    """The run must continue in a new process, which needs the encoded RunProgress `progress`."""

    progress: bytes


class SpoolRead(_Event):
    """The process has reported the first `offset` bytes of the spool with the index `spool_index`."""

    spool_index: int
    offset: int


class SignalHandled(_Event):
    """The process has called its Python handler for `signal_number`."""

    signal_number: int


class ProcessExited(_Event):
    """The parent of a cell process sends it. A negative `status` is a signal; `peak_size` is in bytes."""

    status: int
    peak_size: int

    def describe(self) -> str:
        if self.status >= 0:
            return f"exited with status {self.status}"
        cause = f"was killed by signal {-self.status} ({signal.strsignal(-self.status)})"
        if self.status == -signal.SIGKILL:
            cause += f", probably for lack of memory: it had used up to {self.peak_size / 1e6:,.0f} MB"
        return cause


Event: TypeAlias = (
    Notice
    | CellReplayed
    | RunStarted
    | LookupStarted
    | ExecutionStarted
    | ProgressUpdated
    | OutputProduced
    | OutputsRecorded
    | CellFinished
    | RunEnded
    | LineWritten
    | RestartRequested
    | SpoolRead
    | SignalHandled
    | ProcessExited
)
EventSink: TypeAlias = Callable[[Event], None]
