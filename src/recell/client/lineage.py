"""Recomputes lost results from the batches that live Refs keep alive."""

import asyncio
import collections
import contextlib
import functools
import time
import weakref
from collections.abc import Callable
from typing import Any, NamedTuple

from msgspec.structs import replace

from recell.client.batch import Batch
from recell.client.failures import ResultDivergedError
from recell.client.lost_results import discard_tasks, flag_incomplete_tasks, flag_tasks, load_task_results
from recell.client.results import ResultColumn
from recell.cluster.blocking_store import BlockingStore
from recell.cluster.reachability import find_missing_contents
from recell.formats.content import Content, get_digest, is_stored, make_stored_content
from recell.formats.digest import Buffer, Digest
from recell.formats.entry import SHARED_NAMESPACE
from recell.formats.errors import ContentMissingError

MAX_RECENT_CALL_COUNT = 10_000


class _CallColumns(NamedTuple):
    """The columns of a Batch that identify its entries. They do not keep its arguments alive."""

    fingerprints: list[Digest]
    variants: list[bytes]
    results: list[Content | None]
    subtrees: set[Content]


def _get_call_columns(batch: Batch) -> _CallColumns:
    return _CallColumns(batch.fingerprints, batch.variants, batch.results, batch.subtrees)


class Lineage:
    def __init__(self, store: BlockingStore, start_batch: Callable[[Batch], None]) -> None:
        self._store = store
        self._start_batch = start_batch
        self._columns: weakref.WeakSet[ResultColumn] = weakref.WeakSet()
        self._recoveries: dict[tuple[Batch, int], asyncio.Task[None]] = {}
        # By column, the digests of the parts of a result, and when its task last finished executing again.
        self._part_digests = weakref.WeakKeyDictionary[ResultColumn, set[Digest]]()
        self._repetition_times = weakref.WeakKeyDictionary[ResultColumn, float]()
        self._recent_calls: collections.deque[_CallColumns] = collections.deque()
        self._recent_call_count = 0

    def add_column(self, column: ResultColumn) -> None:
        self._columns.add(column)
        if isinstance(column, Batch) and 0 < len(column.results) <= MAX_RECENT_CALL_COUNT:
            self._recent_calls.append(_get_call_columns(column))
            self._recent_call_count += len(column.results)
            while self._recent_call_count > MAX_RECENT_CALL_COUNT:
                self._recent_call_count -= len(self._recent_calls.popleft().results)

    async def flag_incomplete_calls(self) -> None:
        """Make the next run execute the live and recent calls whose results link a lost Ref or File."""
        live_calls = [_get_call_columns(item) for item in list(self._columns) if isinstance(item, Batch)]
        calls = [*self._recent_calls, *live_calls]
        tasks = {
            (fingerprint, variant): result
            for item in calls
            for fingerprint, variant, result in zip(
                item.fingerprints, item.variants, item.results, strict=True
            )
            if fingerprint and result and is_stored(result)
        }
        with contextlib.suppress(ContentMissingError):
            trees = [tree for item in calls for tree in item.subtrees]
            tasks.update(await load_task_results(self._store.contents, trees))
        await flag_incomplete_tasks(self._store.client, tasks)

    async def fetch_contents(self, contents: list[Content]) -> list[list[Buffer]]:
        """Return the frames of `contents`, recomputing those that are lost."""
        try:
            return await self._store.contents.get(contents)
        except ContentMissingError as error:
            await self.recover_results(error)
        return await self._store.contents.get(contents)

    async def recover_inputs(self, error: ContentMissingError, submission_time: float) -> None:
        """As `recover_results`, for a task enqueued at `submission_time` that may use transient values.

        Equal values each have their own uses, so every producer of one executes again.
        """
        lost, transient = set(error.digests), set[Digest]()
        producers: dict[Batch, set[int]] = {}
        columns = []
        for column in list(self._columns):
            batch, index = column.parent or (None, 0)
            if isinstance(batch, Batch) and batch.uses_transient_values and all(column.results):
                if column not in self._part_digests:
                    inline_parts = (item for item in column.results if item and not is_stored(item))
                    self._part_digests[column] = set(map(get_digest, inline_parts))
                if digests := lost & self._part_digests[column]:
                    transient |= digests
                    if self._repetition_times.get(column, 0) < submission_time:
                        producers.setdefault(batch, set()).add(index)
                        columns.append(column)

        def record_repetition(column: ResultColumn, recovery: asyncio.Task[None]) -> None:
            if not recovery.cancelled() and not recovery.exception():
                self._repetition_times[column] = time.time()

        recoveries = self._start_recoveries(producers, is_transient=True)
        for column in columns:
            recoveries[column.parent].add_done_callback(functools.partial(record_repetition, column))
        await asyncio.gather(*set(recoveries.values()))
        if lost - transient:
            await self.recover_results(ContentMissingError(str(error), tuple(lost - transient)))

    async def recover_results(self, error: ContentMissingError, requires_all: bool = True) -> None:
        """Rerun the producers of `error.digests`. With `requires_all`, raises `error` if one has none."""
        lost = set(error.digests)
        if (client := self._store.client).uses_import:
            # A worker also reports an input as missing while its attached bundle is unreadable.
            contents = [make_stored_content(digest, 0) for digest in lost]
            lost = set(map(get_digest, await find_missing_contents(client, contents)))
        producers: dict[Batch, set[int]] = {}
        for column in list(self._columns):
            for index, result in enumerate(column.results):
                if result and is_stored(result) and (digest := get_digest(result)) in lost:
                    batch, index = column.parent or (column, index)
                    if isinstance(batch, Batch) and index not in batch.volatile_reasons:
                        producers.setdefault(batch, set()).add(index)
                        lost.remove(digest)
        if lost and requires_all:
            await self.flag_incomplete_calls()
            raise error
        await asyncio.gather(*set(self._start_recoveries(producers, is_transient=False).values()))

    def _start_recoveries(
        self, producers: dict[Batch, set[int]], is_transient: bool
    ) -> dict[Any, asyncio.Task[None]]:
        """Return the recovery of each of `producers`, by batch and index."""
        for batch, indices in producers.items():
            if new_indices := sorted(index for index in indices if (batch, index) not in self._recoveries):
                recovery = asyncio.create_task(self._recompute_tasks(batch, new_indices, is_transient))
                self._recoveries.update({(batch, index): recovery for index in new_indices})
        calls = [(batch, index) for batch, indices in producers.items() for index in indices]
        return {call: self._recoveries[call] for call in calls}

    async def _recompute_tasks(self, batch: Batch, indices: list[int], is_transient: bool) -> None:
        """If `is_transient`, the results are intact, and only the values that they stand for are lost."""
        try:
            expected = [batch.results[index] or b"" for index in indices]
            tasks = [(batch.fingerprints[index], batch.variants[index]) for index in indices]
            if not is_transient:
                await flag_tasks(self._store.client, dict(zip(tasks, expected, strict=True)))
            rerun = await self._rerun_tasks(batch, indices, is_transient)
        finally:
            for index in indices:
                del self._recoveries[batch, index]
        batch.executed_count += rerun.executed_count
        changed = {
            task: old for task, old, new in zip(tasks, expected, rerun.results, strict=True) if old != new
        }
        digests = tuple(map(get_digest, changed.values()))
        for error in rerun.errors.values():
            raise ContentMissingError(f"A lost result of {batch.name} cannot be recomputed: {error}", digests)
        if changed:
            await discard_tasks(self._store.client, changed, [batch.namespace])
            raise ResultDivergedError(
                f"{len(changed)} lost result(s) of {batch.name} were recomputed with different values, which "
                "replace the saved ones. Run again to recompute what depends on them",
                digests,
            )

    async def _rerun_tasks(self, batch: Batch, indices: list[int], is_transient: bool) -> Batch:
        arguments = [[column[index] for index in indices] for column in batch.arguments]
        definition = batch.definition
        if is_transient:
            definition = replace(definition, group=replace(definition.group, cache=False))
        rerun = Batch(
            definition, len(indices), list(arguments), batch.keywords, batch.trees, SHARED_NAMESPACE
        )
        rerun.uses_transient_values, rerun.is_repetition = batch.uses_transient_values, is_transient
        rerun.source = batch.source
        rerun.block_keys = [batch.block_keys[index] for index in indices if batch.block_keys]
        finished = asyncio.Event()
        rerun.listeners.append(lambda _: None if rerun.pending_count else finished.set())
        self._start_batch(rerun)
        await finished.wait()
        return rerun
