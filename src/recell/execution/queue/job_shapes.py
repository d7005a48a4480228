"""The workers that `recell workers` would start, and what a queue concludes from the sizes of workers."""

import math
from collections.abc import Hashable

from recell.execution.protocol import JobReport
from recell.execution.queue.records import Lane, WorkerRecord
from recell.formats.resources import Resources

# A task that was killed for its memory is retried with at least this multiple of what it had used by then.
MEMORY_HEADROOM = 1.25


class JobShapes:
    """Each shape is the record of a worker that has just started."""

    def __init__(self) -> None:
        self._shapes: dict[Hashable, tuple[float, list[WorkerRecord]]] = {}
        self._time = 0.0

    def record_report(self, peer: Hashable, report: JobReport) -> None:
        shapes = [
            WorkerRecord(peer, info, frozenset(info.environment.items()), remaining_time=info.remaining_time)
            for info in report.shapes
        ]
        self._shapes[peer] = self._time + report.lifetime, shapes

    def advance_time(self, elapsed: float) -> None:
        self._time += elapsed
        self._shapes = {peer: item for peer, item in self._shapes.items() if item[0] > self._time}

    def list_shapes(self, lane: Lane) -> list[WorkerRecord]:
        """Return those that have the user and the environment of `lane`."""
        shapes = (shape for _, shapes in self._shapes.values() for shape in shapes)
        return [shape for shape in shapes if shape.accepts_submitter(lane) and shape.has_environment(lane)]


def explain_lack_of_resources(lane: Lane, candidates: list[WorkerRecord]) -> str:
    """`candidates` differ from a suitable worker only in their resources."""
    resources = lane.group.resources or Resources()
    sizes = {
        Resources(
            resources.cpus and item.info.slot_count * item.info.cpus_per_slot,
            resources.memory and item.info.memory,
            # Whole minutes keep the message constant between reports, so that it is shown once.
            resources.walltime and min(item.remaining_time, resources.walltime) // 60 * 60,
            tuple((name, item.info.resources.get(name, 0)) for name, _ in resources.named),
        ): None
        for item in candidates
    }
    descriptions = [size.describe() or "less than a minute left" for size in sorted(sizes, reverse=True)[:3]]
    return (
        f"No worker can run {lane.group.name}, which needs {resources.describe()}. "
        f"The largest workers have {'; '.join(descriptions)}"
    )


def choose_retry_memory(lane: Lane, used_memory: int, candidates: list[WorkerRecord]) -> int:
    """Return the bytes to reserve for a task that ran out of memory, or 0 if no candidate has more.

    Powers of two keep the retries of a map in few groups.
    """
    reserved_memory = lane.group.resources.memory if lane.group.resources else 0
    max_memory = max((item.info.memory for item in candidates if item.has_resources(lane)), default=0)
    if max_memory <= max(reserved_memory, used_memory):
        return 0
    exponent = math.ceil(math.log2(max(2 * reserved_memory, MEMORY_HEADROOM * used_memory)))
    return min(1 << exponent, max_memory)
