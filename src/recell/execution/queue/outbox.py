"""The instructions that a task queue accumulates for its service to carry out."""

import copy
from collections.abc import Hashable

import msgspec

from recell.execution.messages import Outcomes
from recell.execution.protocol import BatchUpdate, Fault, TaskId
from recell.execution.queue.records import Batch, Lookup


class Outbox(msgspec.Struct):
    """Each lookup is answered with `TaskQueue.finish_lookup` or `TaskQueue.fail_lookup`."""

    lookup: Lookup = msgspec.field(default_factory=Lookup)
    proxied_lookup: Lookup = msgspec.field(default_factory=Lookup)
    updates: dict[Batch, BatchUpdate] = {}
    wakes: list[Hashable] = []
    preemptions: list[Hashable] = []
    extra_slot_requests: list[Hashable] = []
    revocations: dict[Hashable, list[TaskId]] = {}
    faults: list[tuple[Hashable, Fault]] = []
    expired_workers: list[Hashable] = []

    def take_instructions(self) -> "Outbox":
        """Move everything to a new outbox."""
        taken, empty = copy.copy(self), Outbox()
        for name in self.__struct_fields__:
            setattr(self, name, getattr(empty, name))
        return taken

    def get_update(self, batch: Batch) -> BatchUpdate:
        """Return the pending update of `batch`, creating it if necessary."""
        update = self.updates.get(batch)
        if update is None:
            update = self.updates[batch] = BatchUpdate(batch.id, Outcomes())
        return update
