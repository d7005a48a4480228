"""Keeps failed calls in files that only the user can read, for `recell debug` (journal/profiles.md).

A call has its function's globals, so it must not enter the store.
"""

import contextlib
import os
import time
from collections import deque
from collections.abc import Iterator, Sequence
from pathlib import Path

import msgspec

from recell.client.batch import Batch
from recell.client.capture import CapturedArgument, PendingComposite, Unhashed
from recell.client.redacted_groups import RedactedGroup, redact_group
from recell.client.refs import Ref
from recell.client.results import Segment
from recell.cluster.embedded import get_home_directory
from recell.execution.messages import CallSource, Failure
from recell.formats.arguments import Argument
from recell.formats.digest import Digest, compute_short_id

# The nested tasks of a repeated call are another run in profiles. Their failures join those of its run.
DEBUG_RUN_SUFFIX = "-debug"
MAX_CALL_COUNT = 100
RETENTION = 7 * 86_400
MAX_PRODUCER_COUNT = 100_000
MAX_SEARCHED_ANCESTOR_COUNT = 64


class FailedCall(msgspec.Struct):
    """The last of `calls` failed. The others, which precede their users, produce its transient inputs.

    Each is an index into `groups` and its `Call.arguments`.
    """

    source: CallSource
    description: str
    message: str
    worker: str
    groups: list[RedactedGroup]
    calls: list[tuple[int, Sequence[Argument]]]


def save_failed_call(batch: Batch, index: int, failure: Failure) -> bool:
    """Return False if the home directory is not writable. Also remove the expired calls of every name."""
    assert batch.source
    calls = _list_transient_producers(batch, index)
    positions = {item: position for position, item in enumerate(dict.fromkeys(item for item, _ in calls))}
    call = FailedCall(
        batch.source,
        f"{batch.name}({', '.join(failure.argument_reprs)})",
        failure.message,
        failure.origin.worker,
        [redact_group(item.get_group(), item.definition.quoted_variables) for item in positions],
        [(positions[item], next(item.get_arguments([call_index]))) for item, call_index in calls],
    )
    directory, prefix = get_home_directory() / "failures", compute_short_id(batch.source.name)
    with contextlib.suppress(OSError):
        directory.mkdir(mode=0o700, parents=True, exist_ok=True)
        path = directory / f"{prefix}-{time.time_ns()}.call"
        with open(os.open(path, os.O_WRONLY | os.O_CREAT | os.O_EXCL, 0o600), "wb") as file:
            file.write(msgspec.msgpack.encode(call))
        paths = sorted(directory.glob("*-*.call"))
        excess_paths = [item for item in paths if item.name.startswith(prefix)][:-MAX_CALL_COUNT]
        for item in paths:
            if item in excess_paths or _get_failure_time(item) < time.time() - RETENTION:
                item.unlink(missing_ok=True)
        return True
    return False


def load_failed_calls(name: str) -> list[tuple[float, FailedCall]]:
    """Return the time and the call of each failure in the last run of `name` that had any.

    Those of the cell that failed last come first.
    """
    calls = []
    for path in sorted((get_home_directory() / "failures").glob(f"{compute_short_id(name)}-*.call")):
        with contextlib.suppress(OSError, msgspec.DecodeError):  # Its run may be writing or removing it.
            calls.append(
                (_get_failure_time(path), msgspec.msgpack.decode(path.read_bytes(), type=FailedCall))
            )
    last_times = {call.source: failure_time for failure_time, call in calls}
    run_ids = [call.source.run_id.removesuffix(DEBUG_RUN_SUFFIX) for _, call in calls]
    calls = [item for item, run_id in zip(calls, run_ids, strict=True) if run_id == run_ids[-1]]
    return sorted(calls, key=lambda item: -last_times[item[1].source])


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


def _list_transient_producers(batch: Batch, index: int) -> list[tuple[Batch, int]]:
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


def _get_failure_time(path: Path) -> float:
    digits = path.stem.rpartition("-")[2]
    return int(digits) / 1e9 if digits.isdecimal() else time.time()
