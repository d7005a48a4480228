"""Finds the calls that produce a call's inputs."""

from collections import deque
from collections.abc import Iterator, Sequence

from recell.client.batch import Batch
from recell.client.capture import CapturedArgument, PendingComposite, Unhashed
from recell.client.refs import Ref
from recell.client.results import Segment
from recell.formats.digest import Digest

MAX_PRODUCER_COUNT = 100_000
MAX_SEARCHED_ANCESTOR_COUNT = 64


def list_ancestors(batch: Batch, index: int) -> list[tuple[int, Digest, bytes]]:
    """Return the distance, fingerprint and variant of the nearest calls that a call's inputs come from."""
    distances, pending = {(batch, index): 0}, deque([(batch, index)])
    while pending and len(distances) <= MAX_SEARCHED_ANCESTOR_COUNT:
        for producer in _iterate_producers(*(call := pending.popleft())):
            if producer not in distances and len(distances) <= MAX_SEARCHED_ANCESTOR_COUNT:
                distances[producer] = distances[call] + 1
                pending.append(producer)
    return [
        (distance, item.fingerprints[position], item.variants[position])
        for (item, position), distance in distances.items()
        if item.variants[position]
    ]


def list_transient_producers(batch: Batch, index: int) -> list[tuple[Batch, int]]:
    """Return the call, after the calls that have kept one of its inputs, or theirs, only on a worker."""
    calls, pending = {(batch, index)}, [(batch, index)]
    while pending and len(calls) < MAX_PRODUCER_COUNT:
        for producer in _iterate_producers(*pending.pop()):
            if producer[1] in producer[0].transient_indices and producer not in calls:
                calls.add(producer)
                pending.append(producer)
    return sorted(calls, key=lambda call: (call[0].sequence_number, call[1]))


def _iterate_producers(batch: Batch, index: int) -> Iterator[tuple[Batch, int]]:
    for argument in (*(column[index] for column in batch.arguments), *batch.keywords.values()):
        for column, indices in _list_segments(argument):
            for position in indices:
                producer, producer_index = column.parent or (column, position)
                if isinstance(producer, Batch):
                    yield producer, producer_index


def _list_segments(argument: CapturedArgument) -> Sequence[Segment]:
    if isinstance(argument, Unhashed):
        return _list_segments(argument.value)
    if isinstance(argument, Ref):
        return [(argument.column, range(argument.index, argument.index + 1))]
    return argument.inputs.segments if isinstance(argument, PendingComposite) else ()
