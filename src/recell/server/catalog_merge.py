"""Adds the records of a backup to a coordinator. Several processes may do so at once, in any order."""

import itertools
import math
import operator
import os
from collections import Counter
from collections.abc import Callable, Mapping

from msgspec.msgpack import decode, encode
from msgspec.structs import replace

from recell.cluster.catalog_messages import NotebookRef, Pin, Run, order_run_after
from recell.cluster.catalog_tables import (
    AUDIT_EVENTS,
    IMPORTS,
    MERGE_KEY,
    NOTEBOOKS,
    PINS,
    PRUNE_EVENTS,
    RUNS,
)
from recell.cluster.coordinator import MAX_OPERATIONS, Coordinator
from recell.cluster.limits import CORE_TIME_PREFIX, LIMITS_KEY, decode_amounts, decode_limits_record
from recell.server.coordinator_guard import REVOCATION_PREFIX

_INDEPENDENT_PREFIXES = (REVOCATION_PREFIX, AUDIT_EVENTS.prefix, IMPORTS.prefix, LIMITS_KEY, CORE_TIME_PREFIX)
CATALOG_PREFIXES = (*_INDEPENDENT_PREFIXES, PINS.prefix, NOTEBOOKS.prefix, RUNS.prefix)

_get_sort_key = operator.attrgetter("logical_time", "run_id")


async def merge_records(
    coordinator: Coordinator, records: Mapping[str, bytes], extends_histories: bool
) -> int:
    """Add the missing `records`, and return the number of notebooks added.

    Existing notebooks receive their missing or later runs, existing pins their missing checkpoints, and the
    limits and core times their later values, only if `extends_histories` is set.
    """
    snapshot = await coordinator.read(*(records if len(records) < MAX_OPERATIONS // 2 else CATALOG_PREFIXES))
    runs_by_ref: dict[str, list[Run]] = {}
    for key, value in records.items():
        if key.startswith(RUNS.prefix):
            run = replace(decode(value, type=Run), is_restored=True)
            runs_by_ref.setdefault(NOTEBOOKS.make_key(run.name), []).append(run)
        elif key.startswith(PINS.prefix):
            if extends_histories or key not in snapshot.records:
                await _merge_value(coordinator, key, value, _merge_pins)
        elif key == LIMITS_KEY and extends_histories:
            await _merge_value(coordinator, key, value, _select_later_limits)
        elif key.startswith(CORE_TIME_PREFIX) and extends_histories:
            await _merge_value(coordinator, key, value, _merge_core_times)
        elif key.startswith(_INDEPENDENT_PREFIXES) and key not in snapshot.records:
            await coordinator.transact({key: 0}, {key: value})
    for key, runs in runs_by_ref.items():
        if extends_histories or key not in snapshot.records:
            owner = decode(records[key], type=NotebookRef).owner if key in records else runs[-1].user
            # Releases 0.1.0 and 0.2.0 did not adjust the times.
            runs = list(itertools.accumulate(runs, order_run_after))
            await _merge_history(
                coordinator, owner, runs if extends_histories else list(map(_renew_run, runs))
            )
    return len(runs_by_ref.keys() - snapshot.records.keys())


async def repeat_prunes(coordinator: Coordinator) -> None:
    """Drop the runs that a merge has added although an audit event lists them as dropped.

    Each process calls this after its last merge, so the last of them sees every event and every run.
    """
    # By name and client. A prune drops the oldest runs, and so the client's earlier commits too.
    last_numbers: dict[str, dict[str, int]] = {}
    for event in PRUNE_EVENTS.get_records(await coordinator.read(PRUNE_EVENTS.prefix)).values():
        for client_id, number in (item for item in event.dropped_commits if item[0]):
            numbers = last_numbers.setdefault(event.name, {})
            numbers[client_id] = max(number, numbers.get(client_id, number))
    for name, numbers in last_numbers.items():
        ref_key = NOTEBOOKS.make_key(name)
        while True:
            snapshot = await coordinator.read(MERGE_KEY, ref_key, RUNS.make_key(name))
            runs = RUNS.get_records(snapshot)
            dropped_keys = [
                key for key, run in runs.items() if run.commit_number <= numbers.get(run.client_id, -1)
            ]
            if not dropped_keys:
                break
            writes: dict[str, bytes | None] = dict.fromkeys(dropped_keys[: MAX_OPERATIONS // 2])
            if ref := NOTEBOOKS.get_record(snapshot, ref_key):
                remaining = [run for key, run in runs.items() if key not in writes]
                writes[ref_key] = encode(NotebookRef(ref.owner, remaining[-1])) if remaining else None
            conditions = {key: snapshot.get_revision(key) for key in (MERGE_KEY, ref_key)}
            await coordinator.transact(conditions, {MERGE_KEY: b"", **writes})


def _renew_run(run: Run) -> Run:
    """Return a later commit of a deleted `run`, which the audit event of its deletion does not list."""
    return replace(
        run, client_id=os.urandom(8).hex(), adjusted_time=math.nextafter(run.logical_time, math.inf)
    )


async def _merge_value(
    coordinator: Coordinator, key: str, value: bytes, merge: Callable[[bytes, bytes], bytes]
) -> None:
    """`merge` receives `value` and the current value of `key`, or `value` twice if `key` is absent."""
    while True:
        snapshot = await coordinator.read(key)
        merged = merge(value, snapshot.get_value(key) or value)
        if merged == snapshot.get_value(key) or await coordinator.transact(
            {key: snapshot.get_revision(key)}, {key: merged}
        ):
            return


def _merge_pins(*values: bytes) -> bytes:
    """Keep the checkpoints of every version of a pin, because `created_at` comes from several clocks."""
    older, newer = sorted((decode(value, type=Pin) for value in values), key=lambda pin: pin.created_at)
    checkpoints = dict.fromkeys([*newer.other_checkpoints, older.run.checkpoint, *older.other_checkpoints])
    return encode(
        replace(newer, run=replace(newer.run, is_restored=True), other_checkpoints=tuple(checkpoints))
    )


def _select_later_limits(*values: bytes) -> bytes:
    """Records of releases up to 0.3.0 have no version. Of those, the longer retention deletes less."""
    get_order = operator.attrgetter("version", "min_retention")
    return max(reversed(values), key=lambda value: get_order(decode_limits_record(value)))


def _merge_core_times(first: bytes, second: bytes) -> bytes:
    """A user's total only grows."""
    return encode(Counter(decode_amounts(second)) | Counter(decode_amounts(first)))


async def _merge_history(coordinator: Coordinator, owner: str, runs: list[Run]) -> None:
    """A history is ordered by its runs' last writes, so the runs after an added one are written again."""
    name = runs[0].name
    ref_key = NOTEBOOKS.make_key(name)
    while True:
        snapshot = await coordinator.read(MERGE_KEY, ref_key, RUNS.make_key(name))
        current = list(RUNS.get_records(snapshot).values())
        merged = _merge_runs(current, runs)
        if merged == current:
            # The ref is written last, so that an interrupted restore can be repeated.
            ref = NOTEBOOKS.get_record(snapshot, ref_key)
            new_ref = NotebookRef(ref.owner if ref and merged[-1] not in runs else owner, merged[-1])
            conditions = {ref_key: snapshot.get_revision(ref_key)}
            if ref == new_ref or await coordinator.transact(conditions, {ref_key: encode(new_ref)}):
                return
            continue
        revision, remaining = snapshot.get_revision(MERGE_KEY), iter(current)
        # Skip the longest prefix of `merged` that is a subsequence of `current`. Each write extends it.
        start = next(index for index, run in enumerate(merged) if run not in remaining)
        for run in merged[start:]:
            key = RUNS.make_key(name, run.run_id)
            conditions = {MERGE_KEY: revision, key: snapshot.get_revision(key)}
            if not (result := await coordinator.transact(conditions, {MERGE_KEY: b"", key: encode(run)})):
                break
            revision = result.revision


def _merge_runs(current: list[Run], runs: list[Run]) -> list[Run]:
    """Return the last commit of each run, oldest first. A record in `current` wins a tie."""
    latest = {run.run_id: run for run in sorted([*runs, *current], key=_get_sort_key)}
    return sorted(latest.values(), key=_get_sort_key)
