"""The task groups that a worker ran recently, with their measured cost."""

from collections import OrderedDict

import msgspec

from recell.execution.messages import TaskGroup
from recell.execution.protocol import GET_GROUP, GroupId, Lease
from recell.rpc.connection import Connection

MAX_GROUP_COUNT = 128

_GROUP_DECODER = msgspec.msgpack.Decoder(TaskGroup)


class KnownGroup(msgspec.Struct):
    """`task_cost` is the mean time for which a task occupies a slot.

    A group `reads_transients` once one of its tasks has asked this worker for a transient value.
    """

    id: GroupId
    data: bytes
    definition: TaskGroup
    task_cost: float | None = None
    reads_transients: bool = False


class GroupCache:
    def __init__(self) -> None:
        self._groups: OrderedDict[GroupId, KnownGroup] = OrderedDict()

    async def get_group(self, lease: Lease, queue: Connection) -> KnownGroup:
        if lease.group_id not in self._groups:
            data = lease.group_data or await queue.call(GET_GROUP, lease.group_id)
            self._groups[lease.group_id] = KnownGroup(lease.group_id, data, _GROUP_DECODER.decode(data))
            if len(self._groups) > MAX_GROUP_COUNT:
                self._groups.popitem(last=False)
        self._groups.move_to_end(lease.group_id)
        return self._groups[lease.group_id]

    def record_cost(self, group: KnownGroup, task_cost: float) -> None:
        """The geometric mean forgets a slow first task within a few leases."""
        group.task_cost = max(1e-6, ((group.task_cost or task_cost) * task_cost) ** 0.5)
