"""The coordinator's record of the last GC cycle and fsck, from which any store node resumes them."""

import msgspec

from recell.cluster.coordinator import Coordinator
from recell.cluster.gc.messages import GcRequest, Problem, Purpose, TraversalPlan
from recell.formats.errors import ClusterUnavailableError


class Generation(msgspec.Struct):
    """What decides whether the next cycle may reuse the marks."""

    start_time: float = 0.0
    root_revision: int = 0
    root_count: int = 0
    """The number of runs, pins and imports at `root_revision`."""
    has_removed_roots: bool = False
    uncompacted_bytes: int = 0
    full_examined_count: int = 0
    routine_examined_count: int = 0
    """The objects that the cycles after the full one have examined. Each may have added a stored mark."""


class Progress(msgspec.Struct):
    """`stage` indexes the traversal's phases. It is None until the marks of the roots are durable."""

    plan: TraversalPlan
    request: GcRequest | None = None
    first_epoch: int = 0
    """The epoch that the command began. A cycle that repeats it after a failover has a later one."""
    generation: Generation = msgspec.field(default_factory=Generation)
    stage: int | None = None
    finished_indexes: list[int] = []
    counts: dict[str, int] = {}
    problems: list[Problem] = []
    is_repeated: bool = False
    is_finished: bool = False
    has_failed: bool = False

    def can_answer(self, request: GcRequest | None, after_epoch: int) -> bool:
        return self.request == request and self.first_epoch > after_epoch and not self.has_failed


class ProgressRecord:
    """Saving fails once another node has saved, so one node directs a traversal at a time."""

    def __init__(self, coordinator: Coordinator, purpose: Purpose) -> None:
        self.revision = 0
        self._coordinator = coordinator
        self._key = f"gc/progress/{purpose.name.lower()}"

    async def load_progress(self) -> Progress | None:
        snapshot = await self._coordinator.read(self._key)
        self.revision, value = snapshot.get_revision(self._key), snapshot.get_value(self._key)
        return None if value is None else msgspec.msgpack.decode(value, type=Progress)

    async def save_progress(self, progress: Progress) -> None:
        writes = {self._key: msgspec.msgpack.encode(progress)}
        snapshot = await self._coordinator.transact({self._key: self.revision}, writes)
        if snapshot is None:
            raise ClusterUnavailableError("another store node has taken over the traversal")
        self.revision = snapshot.revision
