"""Knows which workers cache which contents, and chooses the worker at which a task's inputs are local.

A task's queue follows from its fingerprint, which an edit changes, so any queue may receive the consumer of
any content. Workers therefore announce their caches to every queue. That costs a client no round trip, and a
new primary knows the caches as soon as the workers have registered. The knowledge is only a hint: a worker
that has lost a content reads it from the store (journal/worker-caches.md).
"""

import itertools
import random
from collections import Counter, OrderedDict
from collections.abc import Container, Iterable, Sequence

import msgspec

from recell.execution.holders import NO_HOLDER
from recell.execution.messages import Call
from recell.execution.protocol import MIN_CACHED_SIZE, TaskId
from recell.execution.queue.records import WorkerRecord
from recell.execution.queue.workers import WorkerRegistry
from recell.formats.arguments import list_stored_contents
from recell.formats.content import Content, get_size

MAX_CONTENT_COUNT = 1_000_000
# A content that more workers hold is cheap to send to one more, because the earlier readers serve it.
MAX_HOLDER_COUNT = 4
# A proxy grants no lease for so few calls and bytes if the holder of neighbouring calls has many. That
# worker downloads their inputs once, and holds them for later maps.
MAX_STRAY_CALL_COUNT = 3
MAX_STRAY_INPUT_SIZE = 2**20
# A holder with this many calls takes one stray call for each CALLS_PER_STRAY_CALL of its own.
MIN_RECEIVER_CALL_COUNT = 16
CALLS_PER_STRAY_CALL = 4


class Route(msgspec.Struct):
    """Tasks whose large inputs have `input_size` bytes in all, of which one worker caches `held_size`."""

    task_ids: list[TaskId] = []
    input_size: int = 0
    held_size: int = 0


class CacheDirectory:
    """The entries of a lost worker stay until they are replaced, so that losing workers costs nothing."""

    def __init__(self, generator: random.Random) -> None:
        self._generator = generator
        self._holders: OrderedDict[Content, tuple[WorkerRecord, ...]] = OrderedDict()

    def add_contents(self, worker: WorkerRecord, contents: Iterable[Content]) -> None:
        for content in contents:
            others = self._list_other_holders(content, worker)
            self._holders[content] = (worker, *others)[:MAX_HOLDER_COUNT]
            self._holders.move_to_end(content)
        while len(self._holders) > MAX_CONTENT_COUNT:
            self._holders.popitem(last=False)

    def remove_contents(self, worker: WorkerRecord, contents: Iterable[Content]) -> None:
        for content in contents:
            if others := self._list_other_holders(content, worker):
                self._holders[content] = tuple(others)
            else:
                self._holders.pop(content, None)

    def find_holders(self, contents: Sequence[Content]) -> list[int]:
        """Number the `_assign_holders` of `contents` consecutively, in the order of their first content."""
        numbers: dict[WorkerRecord, int] = {}
        return [
            numbers.setdefault(holder, len(numbers)) if holder else NO_HOLDER
            for holder in self._assign_holders(contents)
        ]

    def route_calls(
        self, calls: dict[TaskId, Call], workers: WorkerRegistry, minimizes_holders: bool = False
    ) -> dict[WorkerRecord | None, Route]:
        """Group the `calls` that have large inputs by the worker that holds most of their bytes, if any.

        A worker fetches an input once for all its tasks, so the calls that share an input share its size.
        A call with no such input goes by its affinity, if it has one.
        If it `minimizes_holders`, the calls with a single input of their own go by `_assign_holders`.
        """
        inputs = {
            task_id: large_contents
            for task_id, call in calls.items()
            if (contents := list_stored_contents(call.arguments))
            and (large_contents := [item for item in contents if get_size(item) >= MIN_CACHED_SIZE])
        }
        use_counts = Counter(itertools.chain.from_iterable(inputs.values()))
        routes: dict[WorkerRecord | None, Route] = {}
        sole_inputs = [
            contents[0]
            for contents in (inputs.values() if minimizes_holders else ())
            if len(contents) == use_counts[contents[0]] == 1
        ]
        assigned_holders = dict(zip(sole_inputs, self._assign_holders(sole_inputs), strict=True))
        for task_id, contents in inputs.items():
            if holder := assigned_holders.get(contents[0]):
                input_size = held_size = get_size(contents[0])
            elif len(contents) == len(holders := self._holders.get(contents[0], ())) == 1 and (
                not holders[0].is_lost
            ):
                holder = holders[0]
                input_size = held_size = get_size(contents[0]) // use_counts[contents[0]]
            else:
                sizes = {content: get_size(content) // use_counts[content] for content in contents}
                is_shared = any(use_counts[content] > 1 for content in contents)
                holder, held_size = self._choose_holder(sizes, workers, () if is_shared else routes)
                input_size = sum(sizes.values())
            route = routes.get(holder) or routes.setdefault(holder, Route())
            route.held_size += held_size
            route.task_ids.append(task_id)
            route.input_size += input_size
        for task_id, call in calls.items():
            if (
                call.affinity
                and task_id not in inputs
                and (holder := workers.choose_worker(call.affinity[0]))
            ):
                route = routes.setdefault(holder, Route())
                route.task_ids.append(task_id)
                route.input_size += call.affinity[1]
                route.held_size += call.affinity[1]
        return routes

    def _assign_holders(self, contents: Sequence[Content]) -> list[WorkerRecord | None]:
        """Return a worker for each of `contents`, which are in the order of a map, and few workers in all."""
        holder_lists = [self._holders.get(content, ()) for content in contents]
        counts = Counter(itertools.chain.from_iterable(holder_lists))
        for holder in [holder for holder in counts if holder.is_lost]:
            del counts[holder]
        best_holders = {
            holders: max(filter(counts.get, reversed(holders)), key=counts.__getitem__, default=None)
            for holders in dict.fromkeys(holder_lists)
        }
        assigned = list(map(best_holders.__getitem__, holder_lists))
        _reassign_stray_calls(assigned, contents)
        return assigned

    def _choose_holder(
        self, sizes: dict[Content, int], workers: WorkerRegistry, chosen: Container[WorkerRecord | None]
    ) -> tuple[WorkerRecord | None, int]:
        """Among equal holders, prefer an idle one, and then one of `chosen`, which needs no further lease."""
        held_sizes: dict[WorkerRecord, int] = {}
        for content, size in sizes.items():
            for holder in self._holders.get(content, ()):
                if not holder.is_lost:
                    held_sizes[holder] = held_sizes.get(holder, 0) + size
        if len(held_sizes) <= 1:
            return held_sizes.popitem() if held_sizes else (None, 0)
        draw = self._generator.random
        return max(
            held_sizes.items(),
            key=lambda item: (item[1], workers.may_be_idle(item[0]), item[0] in chosen, draw()),
        )

    def _list_other_holders(self, content: Content, worker: WorkerRecord | None) -> list[WorkerRecord]:
        return [item for item in self._holders.get(content, ()) if item is not worker and not item.is_lost]


def _reassign_stray_calls(holders: list[WorkerRecord | None], contents: Sequence[Content]) -> None:
    """Replace each of `holders` that has few of `contents` by the preceding one that has many."""
    counts = Counter(filter(None, holders))
    capacities = {
        holder: count // CALLS_PER_STRAY_CALL
        for holder, count in counts.items()
        if count >= MIN_RECEIVER_CALL_COUNT
    }
    if (receiver := next(iter(capacities), None)) is None:
        return
    for index, holder in enumerate(holders):
        if holder in capacities:
            receiver = holder
        elif (
            holder
            and counts[holder] <= MAX_STRAY_CALL_COUNT
            and capacities[receiver]
            and get_size(contents[index]) <= MAX_STRAY_INPUT_SIZE
        ):
            capacities[receiver] -= 1
            holders[index] = receiver
