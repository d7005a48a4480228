"""The client's record of one group's calls on their way through the task queues."""

from collections.abc import Callable, Sequence

import msgspec

from recell.execution.messages import Call, Outcomes, TaskGroup
from recell.execution.protocol import EncodedGroup
from recell.formats.digest import hash_parts
from recell.formats.errors import RecellError
from recell.rpc.connection import Connection

GROUP_ID_SIZE = 16


class RoutedBatch(msgspec.Struct, eq=False):
    """The unanswered calls, by index, that go to the queue at `address`. `connection` is set once sent."""

    id: int
    submission: "Submission"
    address: str
    indexes: set[int]
    connection: Connection | None = None
    running_count: int = 0


class Submission(msgspec.Struct, eq=False):
    """The handle that `QueueClient.submit` returns. `pending_count` calls have no outcome yet.

    Calls before `next_index` have entered the window. `failure_time` and `blockage_time` are when the
    present outage, and the present lack of a suitable worker, began.
    """

    group: EncodedGroup
    calls: Sequence[Call]
    on_outcomes: Callable[[Outcomes], object]
    on_error: Callable[[RecellError], object]
    on_notice: Callable[[str], object] | None
    on_cancel: "Callable[[Submission], None]"
    pending_count: int
    next_index: int = 0
    batches: dict[int, RoutedBatch] = {}
    failure_time: float | None = None
    blockage_time: float | None = None
    notices: set[str] = set()

    @property
    def running_count(self) -> int:
        """The number of calls that a worker has claimed. Any thread may read it."""
        return sum(batch.running_count for batch in list(self.batches.values()))

    def cancel(self) -> None:
        """Deliver nothing more, and stop the tasks for which no other call waits."""
        self.on_cancel(self)


def encode_group(group: TaskGroup) -> EncodedGroup:
    data = msgspec.msgpack.encode(group)
    group_id = hash_parts(data)[:GROUP_ID_SIZE]
    return EncodedGroup(group_id, group.name, group.environment, group.retries, group.cache, data)
