"""Walks a session's task graph on the I/O thread. The public methods are for other threads."""

import asyncio
import collections
import functools
import itertools
from collections.abc import Callable, Sequence
from concurrent.futures import CancelledError

from recell.client.background import ResultProducers
from recell.client.batch import Batch
from recell.client.definitions import DefinitionCache
from recell.client.dependencies import DependencyTracker
from recell.client.file_view import FileView
from recell.client.lineage import Lineage
from recell.client.random_notices import RandomNotices
from recell.client.refs import Ref, RefList, is_finished
from recell.client.resolver import Resolver
from recell.client.results import ResultColumn, Segment
from recell.client.task_output import TaskOutput
from recell.execution.submission import compute_round_size
from recell.fingerprint.values import deserialize
from recell.formats.content import Content
from recell.formats.digest import Buffer
from recell.tracing import scope

# A map's first lookup is short and runs alone, so that workers start while the rest is fingerprinted.
FIRST_LOOKUP_DIVISOR = 4
READY_PART_LENGTH = 1024
MAX_CONCURRENT_LOOKUPS = 4
DELAY_PER_PENDING_BATCH = 0.0006
MAX_CALL_DELAY = 0.005


class Evaluator:
    def __init__(
        self,
        file_view: FileView,
        definitions: DefinitionCache,
        task_output: TaskOutput,
        random_notices: RandomNotices,
    ) -> None:
        self._store = file_view.store
        self._loop = file_view.store.loop
        self._background = ResultProducers()
        self.lineage = Lineage(file_view.store, self._start_batch)
        self.resolver = Resolver(
            file_view, definitions, task_output, random_notices, self.lineage, self._background
        )
        self.pending_batches: set[Batch] = set()
        self._sequence_numbers = itertools.count()
        self._ready: collections.deque[tuple[Batch, list[int]]] = collections.deque()
        self._lookup_count = 0
        self._new_calls: collections.deque[Batch] = collections.deque()
        self._is_start_scheduled = False
        self._ready_splits: list[tuple[Ref, ResultColumn]] = []

    def add_batch(self, batch: Batch) -> None:
        if scope.state.is_forked_from_work:  # Only the parent's tasks are recorded for its cell or task.
            scope.mark_volatile("submitted tasks from a forked process")
        batch.sequence_number = next(self._sequence_numbers)
        if batch.pending_count:
            self.pending_batches.add(batch)
            if len(batch.results) > 1:
                self._loop.call_soon_threadsafe(self._start_batch, batch)
            else:
                self._add_call(batch)

    def add_callback(self, column: ResultColumn, index: int, callback: Callable[[], object]) -> None:
        def schedule_callback() -> None:
            self._loop.call_soon(callback)

        def register_callback() -> None:
            if is_finished(Ref(column, index)):
                schedule_callback()
            else:
                column.index_listeners.setdefault(index, []).append(schedule_callback)

        self._loop.call_soon_threadsafe(register_callback)

    def split_result(self, column: ResultColumn, index: int, count: int) -> ResultColumn:
        parts = ResultColumn(column.name, [None] * count, parent=(column, index))
        self.add_callback(column, index, functools.partial(self._queue_split, parts, Ref(column, index)))
        return parts

    def recover_contents(self, contents: list[Content]) -> list[list[Buffer]]:
        """Fetch `contents`, and recompute those that the store has lost."""
        return self._store.run(self.lineage.fetch_contents(contents))

    def flag_incomplete_calls(self) -> None:
        self._store.run(self.lineage.flag_incomplete_calls())

    def cancel_segments(self, segments: Sequence[Segment]) -> None:
        async def cancel_tasks() -> None:
            for column, indices in segments:
                column.set_error(indices, CancelledError(f"The {column.name} task was cancelled"))

        self._store.run(cancel_tasks())

    def _add_call(self, batch: Batch) -> None:
        """Start single calls after a delay that grows with the backlog, so that a loop shares requests."""
        self._new_calls.append(batch)
        if not self._is_start_scheduled:
            self._is_start_scheduled = True
            delay = min(DELAY_PER_PENDING_BATCH * (len(self.pending_batches) - 1), MAX_CALL_DELAY)
            self._loop.call_soon_threadsafe(self._loop.call_later, delay, self._start_calls)

    def _start_calls(self) -> None:
        self._is_start_scheduled = False
        for _ in range(len(self._new_calls)):
            self._start_batch(self._new_calls.popleft())

    def _start_batch(self, batch: Batch) -> None:
        def release_batch(indices: list[int]) -> None:
            if not batch.pending_count:
                self.pending_batches.discard(batch)
                self.resolver.cancel_submissions(batch)

        self.lineage.add_column(batch)
        batch.listeners.append(release_batch)
        release_batch([])  # It may have been cancelled before it started.
        DependencyTracker(batch, self._queue_lookup, self._queue_failure).start()
        if len(batch.results) > 1:
            self.resolver.schedule_upload(batch)

    def _queue_failure(self, batch: Batch, indices: Sequence[int], error: BaseException) -> None:
        # A direct call would recurse once per task of a dependency chain.
        self._loop.call_soon(batch.set_error, indices, error)

    def _queue_lookup(self, batch: Batch, indices: Sequence[int]) -> None:
        ready = self._ready
        for start in range(0, len(indices), READY_PART_LENGTH):
            if not ready or ready[-1][0] is not batch or len(ready[-1][1]) >= READY_PART_LENGTH:
                ready.append((batch, []))
            ready[-1][1].extend(indices[start : start + READY_PART_LENGTH])
        self._start_lookups()

    def _start_lookups(self) -> None:
        if self._ready and self._lookup_count < MAX_CONCURRENT_LOOKUPS:
            self._lookup_count += 1
            self._background.start_producer(self._run_lookups(), ())

    async def _run_lookups(self) -> None:
        full_length = compute_round_size(len(self._store.client.routes.addresses))
        length = full_length // FIRST_LOOKUP_DIVISOR if self._lookup_count == 1 else full_length
        while self._ready:
            parts = self._take_ready(length)
            await asyncio.wait([self._background.start_producer(self.resolver.resolve_tasks(parts), parts)])
            length = full_length
            self._start_lookups()
        self._lookup_count -= 1

    def _take_ready(self, task_count: int) -> list[tuple[Batch, list[int]]]:
        parts: dict[Batch, list[int]] = {}
        while self._ready and task_count > 0:
            batch, indices = self._ready.popleft()
            parts.setdefault(batch, []).extend(indices)
            task_count -= len(indices)
        return list(parts.items())

    def _queue_split(self, column: ResultColumn, ref: Ref) -> None:
        if error := ref.column.errors.get(ref.index):
            column.set_error(range(len(column.results)), error)
            return
        if not self._ready_splits:
            self._loop.call_soon(self._start_splits)
        self._ready_splits.append((ref, column))

    def _start_splits(self) -> None:
        splits, self._ready_splits = self._ready_splits, []
        affected = [(column, range(len(column.results))) for _, column in splits]
        self._background.start_producer(self._resolve_splits(splits), affected)

    async def _resolve_splits(self, splits: list[tuple[Ref, ResultColumn]]) -> None:
        contents = RefList(ref for ref, _ in splits).get_contents()
        payloads = await self.lineage.fetch_contents(contents)
        for (_, column), frames in zip(splits, payloads, strict=True):
            self.lineage.add_column(column)
            column.set_results(range(len(column.results)), RefList(deserialize(frames)).get_contents())
