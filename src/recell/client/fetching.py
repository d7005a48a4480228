"""Fetches and deserializes results, recomputing those that the store has lost."""

import asyncio
import collections
import contextlib
import ctypes
import itertools
from collections.abc import Iterable, Iterator
from typing import Any

from recell.client.pickled_refs import confirm_unpickled_values
from recell.client.result_source import ResultSource, current
from recell.cluster.blocking_store import EventLoopStore
from recell.cluster.process_store import get_process_store
from recell.execution.task_context import get_task_context
from recell.formats.batches import split_by_size
from recell.formats.content import Content, get_roots, get_size
from recell.formats.digest import Buffer
from recell.formats.errors import ClusterError, ContentMissingError
from recell.formats.merkle import CHUNK_SIZE
from recell.tracing.scope import mark_volatile

# Each batch hands the GIL between threads several times (journal/client-speed.md).
PREFETCH_BATCH_SIZE = 8 * 1024 * 1024
PREFETCH_DEPTH = 3
MIN_RESERVATION_SIZE = 256 * 1024
RECOVERY_BATCH_LENGTH = 1024


def fetch_values(blocks: Iterable[list[Content]]) -> list[Any]:
    """Return the values of the contents in `blocks`, then print the output of finished tasks.

    An empty block means that the next one is not ready yet.
    """
    from recell.fingerprint.values import deserialize, deserialize_inline

    values: list[Any] = []
    blocks = iter(blocks)
    try:
        confirm_unpickled_values()
        for contents in blocks:
            if not get_roots(contents):
                values += deserialize_inline(contents)
            elif source := current.source:
                values += map(deserialize, _stream_frames(source, itertools.chain([contents], blocks)))
            else:
                values += map(deserialize, get_process_store().get(contents))
    except ClusterError:
        mark_volatile("could not fetch a result")
        raise
    finally:
        if source := current.source:
            source.print_task_output()
    return values


def load_value(frames: list[Buffer]) -> Any:
    """As `fetch_values`, for one result whose `frames` are already here."""
    from recell.fingerprint.values import deserialize

    confirm_unpickled_values()
    if source := current.source:
        source.print_task_output()
    return deserialize(frames)


class _Download:
    """One batch on its way from the store.

    Faulting in the memory of its values costs more than receiving and verifying them, and holds the GIL.
    So the consumer reserves that much of its heap, another thread writes to it, and the consumer frees it
    just before it allocates the values.
    """

    def __init__(self, store: EventLoopStore, contents: list[Content]) -> None:
        self.contents = contents
        size = sum(filter(CHUNK_SIZE.__ge__, map(get_size, contents)))
        self._reservation = bytes(size) if size >= MIN_RESERVATION_SIZE else b""
        self._future = asyncio.run_coroutine_threadsafe(self._fetch_frames(store), store.loop)

    def wait_for_frames(self) -> Iterator[list[Buffer]]:
        frames = self._future.result()
        self._reservation = b""
        return frames

    def cancel(self) -> None:
        self._future.cancel()

    async def _fetch_frames(self, store: EventLoopStore) -> Iterator[list[Buffer]]:
        fetch = store.contents.fetch_batch(self.contents)
        if not self._reservation:
            return await fetch
        return (await asyncio.gather(fetch, asyncio.to_thread(self._fault_in_reservation)))[0]

    def _fault_in_reservation(self) -> None:
        """Write zeros over zeros, without the GIL."""
        reservation = self._reservation
        ctypes.memset(reservation, 0, len(reservation))  # type: ignore[arg-type]


def _stream_frames(source: ResultSource, blocks: Iterable[list[Content]]) -> Iterator[list[Buffer]]:
    batches = _split_blocks(blocks)
    downloads: collections.deque[_Download] = collections.deque()
    try:
        for batch in batches:
            if batch:
                downloads.append(_Download(source.store, batch))
            while len(downloads) >= (PREFETCH_DEPTH if batch else 1):
                try:
                    frames = downloads[0].wait_for_frames()
                except ContentMissingError:
                    started = [download.contents for download in downloads]
                    yield from _recover_frames(source, itertools.chain(started, batches))
                    return
                downloads.popleft()
                yield from frames
    finally:
        for download in downloads:
            download.cancel()


def _split_blocks(blocks: Iterable[list[Content]]) -> Iterator[list[Content]]:
    """Yield batches of PREFETCH_BATCH_SIZE bytes, and an empty one whenever the next is not ready."""
    for block in blocks:
        yield from split_by_size(block, get_size, PREFETCH_BATCH_SIZE) if block else [block]
    yield []


def _recover_frames(source: ResultSource, batches: Iterable[list[Content]]) -> Iterator[list[Buffer]]:
    """A long request finds many lost results, so that their producers rerun in parallel."""
    remaining = itertools.chain.from_iterable(batches)
    while contents := list(itertools.islice(remaining, RECOVERY_BATCH_LENGTH)):
        with context.release_slot() if (context := get_task_context()) else contextlib.nullcontext():
            frame_lists = source.evaluator.recover_contents(contents)
        yield from frame_lists
