"""Directs one traversal across the store nodes, with a cluster-wide barrier after each phase."""

import asyncio
import contextlib
from collections import Counter, defaultdict
from collections.abc import Iterator, Mapping, Sequence

from recell.cluster.concurrency import run_concurrently
from recell.cluster.gc import messages
from recell.cluster.gc.mark_log import Outbox
from recell.cluster.gc.marks import Mark, MarkValue
from recell.cluster.gc.messages import MAX_LISTED_PROBLEMS, PartitionResult, Phase, PhaseResult
from recell.cluster.gc.progress import Progress, ProgressRecord
from recell.cluster.gc.traversal import SENT_MARKS
from recell.cluster.placement import NodeId, Placement
from recell.cluster.store_service import StoreService
from recell.formats.errors import ClusterUnavailableError

END_TIMEOUT = 1.0

_TRACE_PHASES = (Phase.TRACE_ROOTS, Phase.TRACE)
# Every replica runs these, and not only the primary.
_REPLICA_PHASES = (Phase.VERIFY, Phase.COMPACT, Phase.COMPACT_UNLESS_BUSY)


def check_records_complete(placement: Placement, indexes: Sequence[int]) -> None:
    if degraded_count := sum(not placement.partitions[index].has_all_records for index in indexes):
        raise ClusterUnavailableError(
            f"{degraded_count} of {len(placement.partitions)} partitions lack a complete replica of the index"
        )


class DriverActivity:
    """Tells waiting clients whether one node's drivers are running phases, which counts as progress."""

    def __init__(self) -> None:
        self._driver_count = 0

    @property
    def is_running(self) -> bool:
        return self._driver_count > 0

    @contextlib.contextmanager
    def track_driver(self) -> Iterator[None]:
        self._driver_count += 1
        try:
            yield
        finally:
            self._driver_count -= 1


class TraversalDriver:
    """Any failure propagates. With a `record`, a new driver continues from the saved `progress`."""

    def __init__(
        self,
        store: StoreService,
        activity: DriverActivity,
        progress: Progress,
        record: ProgressRecord | None = None,
    ) -> None:
        self.progress = progress
        self._store = store
        self._activity = activity
        self._record = record
        self._step = (record.revision if record else 0, 0)
        self._has_untraced_marks = True

    async def send_roots(self, roots: Mapping[MarkValue, Sequence[Mark]]) -> None:
        plan, outbox = self.progress.plan, Outbox(self._store)
        if not plan.is_durable:
            await run_concurrently(
                self._store.client.connections.call(address, messages.BEGIN_TRAVERSAL, plan)
                for address in self._list_addresses()
            )
        for value, root_marks in roots.items():
            outbox.add_marks(value, root_marks)
        await outbox.flush(plan)
        self.progress.stage = 0
        await self.save_progress()

    async def run_stages(self, phases: Sequence[Phase]) -> None:
        """Run `phases` from the index `progress.stage` on. A trace repeats until a round sends no marks."""
        progress = self.progress
        assert progress.stage is not None
        with self._activity.track_driver():
            for phase in phases[progress.stage :]:
                if phase in _TRACE_PHASES and self._record and not self._step[1]:
                    await self._cancel_former_steps(phase)
                if phase not in _TRACE_PHASES:
                    await self.run_phase(phase)
                while phase in _TRACE_PHASES and self._has_untraced_marks:
                    self._has_untraced_marks, progress.finished_indexes = False, []
                    await self.run_phase(phase)
                progress.stage += 1
                progress.finished_indexes = []
                await self.save_progress()

    async def run_phase(self, phase: Phase) -> None:
        """Return when `phase` is finished in every partition."""
        self._step = (self._step[0], self._step[1] + 1)
        results: dict[tuple[int, NodeId], PartitionResult] = {}
        placement = self._store.placement
        while remaining := sorted(set(range(len(placement.partitions))) - {*self.progress.finished_indexes}):
            errors = await self._poll_nodes(phase, remaining, results)
            # A failed node may have sent marks that it never reported.
            self._has_untraced_marks |= any(
                item.epoch > placement.version for item in self._store.placement.partitions
            )
            if len(self.progress.finished_indexes) < len(placement.partitions):
                with contextlib.suppress(*([ClusterUnavailableError] if errors else [])):
                    await self.save_progress()
            if errors:
                raise errors[0]

    async def save_progress(self) -> None:
        if self._record:
            await self._record.save_progress(self.progress)

    async def end_traversal(self) -> None:
        calls = [
            self._store.client.connections.call(
                address, messages.END_TRAVERSAL, self.progress.plan, END_TIMEOUT
            )
            for address in self._list_addresses()
        ]
        await asyncio.gather(*calls, return_exceptions=True)

    async def _cancel_former_steps(self, phase: Phase) -> None:
        """They could send marks during this driver's first round, and report that to a former driver."""
        if errors := await self._poll_nodes(phase, [], {}):
            raise errors[0]

    def _list_addresses(self) -> list[str]:
        return [member.address for member in self._store.placement.members.values() if member.is_up]

    async def _poll_nodes(
        self, phase: Phase, indexes: list[int], results: dict[tuple[int, NodeId], PartitionResult]
    ) -> list[BaseException]:
        """Add to `results`, move the finished partitions into `progress`, and return the nodes' errors."""
        placement = self._store.placement
        ready_indexes = [index for index in indexes if placement.partitions[index].has_all_records]
        if not ready_indexes:
            check_records_complete(placement, indexes)
        nodes_by_index = {
            index: placement.partitions[index].replicas[: None if phase in _REPLICA_PHASES else 1]
            for index in ready_indexes
        }
        # Nodes that have finished are polled too, which keeps their traversals from expiring.
        assignments: dict[NodeId, list[int]] = defaultdict(list)
        for partition in placement.partitions:
            if partition.primary:
                assignments[partition.primary] = []
        for index, node_ids in nodes_by_index.items():
            for node_id in node_ids:
                if (index, node_id) not in results:
                    assignments[node_id].append(index)
        calls = [
            self._store.client.connections.call(
                placement.members[node_id].address,
                messages.RUN_PHASE,
                messages.PhaseRequest(self.progress.plan, self._step, phase, placement.version, node_indexes),
            )
            for node_id, node_indexes in assignments.items()
        ]
        responses = await asyncio.gather(*calls, return_exceptions=True)
        for node_id, response in zip(assignments, responses, strict=True):
            if isinstance(response, PhaseResult):
                self._has_untraced_marks |= bool(response.counts.pop(SENT_MARKS, 0))
                self._add_result(PartitionResult(response.counts))
                results.update({(index, node_id): item for index, item in response.finished.items()})
        for index, node_ids in nodes_by_index.items():
            if all((index, node_id) in results for node_id in node_ids):
                self.progress.finished_indexes.append(index)
                for node_id in node_ids:
                    self._add_result(results[index, node_id])
        return [response for response in responses if isinstance(response, BaseException)]

    def _add_result(self, result: PartitionResult) -> None:
        progress = self.progress
        for name, count in result.counts.items():
            progress.counts[name] = progress.counts.get(name, 0) + count
        listed_counts = (
            Counter(problem.kind for problem in progress.problems) if result.problems else Counter()
        )
        for problem in result.problems:
            listed_counts[problem.kind] += 1
            if listed_counts[problem.kind] <= MAX_LISTED_PROBLEMS:
                progress.problems.append(problem)
