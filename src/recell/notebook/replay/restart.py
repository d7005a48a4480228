"""Continuing `recell run` in a new cell process, which is the only way to undo a change to a library."""

import msgspec

from recell.notebook.replay.completed_work import CompletedWork


class RunProgress(msgspec.Struct):
    """What one cell process of a run passes to the next, through the controller.

    `required_executions` and `completed_work` are the CellSequence's. The cells up to `shown_count` were
    reported. `restart_counts` says, by index, how often the run rolled back to a cell.
    """

    required_executions: dict[bytes, str] = {}
    completed_work: CompletedWork = msgspec.field(default_factory=CompletedWork)
    restart_counts: dict[int, int] = {}
    shown_count: int = 0
    continued_checkpoint: str | None = None
    assumed_checkpoint: str | None = None
    input_backup_directory: str = ""

    @classmethod
    def decode(cls, data: bytes) -> "RunProgress":
        """`data` is empty for the first process."""
        return msgspec.msgpack.decode(data, type=cls) if data else cls()

    def encode(self) -> bytes:
        return msgspec.msgpack.encode(self)
