"""Reads all runs from the coordinator at the cost of the notebooks that changed since the last such read."""

import asyncio
import itertools
from collections.abc import Collection, Iterable, Mapping, Sequence
from typing import NamedTuple

import msgspec
import zstandard

from recell.cluster.catalog_tables import MERGE_KEY, NOTEBOOKS, RUNS
from recell.cluster.concurrency import run_concurrently
from recell.cluster.coordinator import Coordinator, Record, Snapshot
from recell.formats.batches import split_by_length

# If other notebooks keep changing for this many reads, one more reads all runs.
MAX_PARTIAL_READS = 8
CONCURRENT_READ_COUNT = 4
NOTEBOOKS_PER_STEP = 32

_decode_records = msgspec.msgpack.Decoder(dict[str, Record]).decode


class _History(NamedTuple):
    """The runs that a notebook had while its ref was `ref`. They compress well, being much alike."""

    ref: Record | None
    compressed_runs: bytes


def _check_run_writes(writes: Collection[str]) -> None:
    """Any node's cache would miss such a change, and GC would take its roots from outdated runs."""
    for key in writes:
        if key.startswith(RUNS.prefix) and MERGE_KEY not in writes:
            ref_key = NOTEBOOKS.prefix + _get_notebook_part(key)
            if ref_key not in writes:
                raise ValueError(f"A transaction that writes {key} must also write {ref_key} or {MERGE_KEY}")


def _get_notebook_part(run_key: str) -> str:
    return run_key[len(RUNS.prefix) : run_key.index("/", len(RUNS.prefix)) + 1]


class CatalogCache(Coordinator):
    """Returns the snapshots of `coordinator`. Each change of a run also writes its ref or MERGE_KEY.

    The cache is discarded if a record under `identity_prefix` changes.
    """

    def __init__(self, coordinator: Coordinator, identity_prefix: str) -> None:
        self._coordinator = coordinator
        self._identity_prefixes = (identity_prefix, MERGE_KEY)
        self._identity: dict[str, Record] | None = None
        # By the part of the keys that names the notebook.
        self._histories: dict[str, _History] = {}
        self._lock = asyncio.Lock()

    def close(self) -> None:
        """The caller closes the wrapped coordinator."""

    async def _execute_transaction(
        self, conditions: Mapping[str, int], writes: Mapping[str, bytes | None], read_prefixes: Sequence[str]
    ) -> Snapshot | None:
        _check_run_writes(writes)
        if conditions or writes or RUNS.prefix not in read_prefixes:
            return await self._coordinator.transact(conditions, writes, read_prefixes)
        other_prefixes = tuple(prefix for prefix in read_prefixes if prefix != RUNS.prefix)
        prefixes = list(dict.fromkeys([*other_prefixes, *self._identity_prefixes, NOTEBOOKS.prefix]))
        async with self._lock:
            cached_snapshot = await self._update_histories(prefixes)
            snapshot = cached_snapshot or await self._replace_histories(prefixes)
            selected = tuple(read_prefixes)
            records = {key: item for key, item in snapshot.records.items() if key.startswith(selected)}
            for count, history in enumerate(self._histories.values() if cached_snapshot else (), 1):
                records |= _decode_records(zstandard.decompress(history.compressed_runs))
                if count % NOTEBOOKS_PER_STEP == 0:
                    await asyncio.sleep(0)
        return Snapshot(snapshot.revision, dict(sorted(records.items())))

    async def _update_histories(self, prefixes: Sequence[str]) -> Snapshot | None:
        """Return a snapshot of `prefixes`, at whose revision every cached history is current, or None."""

        async def read_history(name: str) -> None:
            # One transaction for many notebooks could outlast the timeout that detects a failed member.
            snapshot = await self._coordinator.read(NOTEBOOKS.prefix + name, RUNS.prefix + name)
            await self._store_histories(snapshot, [name])

        for _ in range(MAX_PARTIAL_READS if self._identity is not None else 0):
            snapshot = await self._coordinator.read(*prefixes)
            if self._select_identity(snapshot) != self._identity:
                break
            refs = snapshot.select_prefix(NOTEBOOKS.prefix)
            cached_refs = {name: history.ref for name, history in self._histories.items()}
            changed = [name for name in refs | cached_refs if refs.get(name) != cached_refs.get(name)]
            if not changed:
                return snapshot
            for names in split_by_length(changed, CONCURRENT_READ_COUNT):
                await run_concurrently(map(read_history, names))
        return None

    async def _replace_histories(self, prefixes: Sequence[str]) -> Snapshot:
        snapshot = await self._coordinator.read(*prefixes, RUNS.prefix)
        self._identity, self._histories = None, {}
        await self._store_histories(snapshot, snapshot.select_prefix(NOTEBOOKS.prefix))
        self._identity = self._select_identity(snapshot)
        return snapshot

    def _select_identity(self, snapshot: Snapshot) -> dict[str, Record]:
        return {
            key: item for key, item in snapshot.records.items() if key.startswith(self._identity_prefixes)
        }

    async def _store_histories(self, snapshot: Snapshot, names: Iterable[str]) -> None:
        """`snapshot` has all runs of `names`, and of each notebook of which it has any."""
        runs_by_name: dict[str, dict[str, Record]] = {name: {} for name in names}
        run_keys = (key for key in snapshot.records if key.startswith(RUNS.prefix))
        for name, keys in itertools.groupby(run_keys, _get_notebook_part):
            runs_by_name[name] = {key: snapshot.records[key] for key in keys}
        for count, (name, runs) in enumerate(runs_by_name.items(), 1):
            if (ref := snapshot.records.get(NOTEBOOKS.prefix + name)) or runs:
                self._histories[name] = _History(ref, zstandard.compress(msgspec.msgpack.encode(runs), 1))
            else:
                self._histories.pop(name, None)
            if count % NOTEBOOKS_PER_STEP == 0:
                await asyncio.sleep(0)
