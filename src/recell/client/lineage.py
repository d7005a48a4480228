"""Recomputes lost results from the batches that live Refs keep alive."""

import asyncio
import collections
import contextlib
import weakref
from collections.abc import Callable
from typing import NamedTuple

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
        for batch, indices in producers.items():
            if new_indices := sorted(index for index in indices if (batch, index) not in self._recoveries):
                recovery = asyncio.create_task(self._recompute_tasks(batch, new_indices))
                self._recoveries.update({(batch, index): recovery for index in new_indices})
        await asyncio.gather(
            *{self._recoveries[batch, index] for batch, indices in producers.items() for index in indices}
        )

    async def _recompute_tasks(self, batch: Batch, indices: list[int]) -> None:
        try:
            expected = [batch.results[index] or b"" for index in indices]
            tasks = [(batch.fingerprints[index], batch.variants[index]) for index in indices]
            await flag_tasks(self._store.client, dict(zip(tasks, expected, strict=True)))
            rerun = await self._rerun_tasks(batch, indices)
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

    async def _rerun_tasks(self, batch: Batch, indices: list[int]) -> Batch:
        arguments = [[column[index] for index in indices] for column in batch.arguments]
        rerun = Batch(
            batch.definition, len(indices), list(arguments), batch.keywords, batch.trees, SHARED_NAMESPACE
        )
        finished = asyncio.Event()
        rerun.listeners.append(lambda _: None if rerun.pending_count else finished.set())
        self._start_batch(rerun)
        await finished.wait()
        return rerun
