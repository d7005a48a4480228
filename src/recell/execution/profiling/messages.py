"""The RPC methods that read profiles and the output of running tasks."""

import msgspec

from recell.execution.profiling.calls import CallDescription
from recell.rpc.method import Method

MAX_RUN_COUNT = 100


class ProfiledRun(msgspec.Struct, array_like=True):
    """The totals of a run of `name` by `user`. Times are Unix seconds."""

    name: str
    run_id: str
    user: str
    start_time: float
    end_time: float
    task_count: int
    core_time: float


class OutputRequest(msgspec.Struct, array_like=True):
    """Asks for what the tasks of the run `name` have printed since the last request of `reader_id`.

    A worker omits what exceeds `max_size` bytes.
    """

    name: str
    reader_id: bytes
    max_size: int = 0


class TaskText(msgspec.Struct, array_like=True):
    """What the call `call_id` of cell `cell_index` wrote to descriptor 1 or 2, after `omitted_size` bytes.

    If it `is_final`, the attempt has ended.
    """

    call_id: int
    call: CallDescription
    cell_index: int
    worker: str
    descriptor: int
    data: bytes
    omitted_size: int
    is_final: bool


class OutputResponse(msgspec.Struct, array_like=True):
    """`omitted_size` counts the bytes of finished tasks that did not fit."""

    texts: list[TaskText] = []
    running_count: int = 0
    omitted_size: int = 0


LIST_PROFILED_RUNS = Method("profiles.list_runs", str, list[ProfiledRun])
"""Returns the latest runs of the given name, or of any name for "", with this queue's part of the totals."""
GET_PROFILE = Method("profiles.get", tuple[str, str], list[bytes])
"""Takes a name and a run id. Returns this queue's encoded CellProfiles."""
LIST_ACTIVE_NAMES = Method("profiles.list_active_names", None, list[str])
"""Returns the names of the connected clients that have submitted tasks."""
READ_OUTPUT = Method("queue.read_output", OutputRequest, OutputResponse)
READ_OWN_OUTPUT = Method("worker.read_output", OutputRequest, OutputResponse)
