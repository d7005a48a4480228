"""Fetches and deserializes results, recomputing those that the store has lost."""

import asyncio
import collections
from collections.abc import Iterable, Iterator
from concurrent.futures import Future
from typing import Any

from recell.client.session import Session, find_session
from recell.cluster.process_store import get_process_store
from recell.formats.batches import split_by_size
from recell.formats.content import Content, get_roots, get_size
from recell.formats.digest import Buffer
from recell.formats.errors import ClusterError, ContentMissingError
from recell.tracing.scope import mark_volatile

# Small batches reuse their receive buffers instead of faulting in new pages (journal/client-speed.md).
PREFETCH_BATCH_SIZE = 2 * 1024 * 1024
PREFETCH_DEPTH = 4


def fetch_values(blocks: Iterable[list[Content]]) -> list[Any]:
    """Return the values of the contents in `blocks`, then print the output of finished tasks."""
    from recell.fingerprint.values import deserialize, deserialize_inline

    values: list[Any] = []
    try:
        for contents in blocks:
            if not get_roots(contents):
                values += deserialize_inline(contents)
            elif session := find_session():
                values += map(deserialize, _stream_frames(session, contents))
            else:
                values += map(deserialize, get_process_store().get(contents))
    except ClusterError:
        mark_volatile("could not fetch a result")
        raise
    finally:
        if session := find_session():
            session.print_task_output()
    return values


def _stream_frames(session: Session, contents: list[Content]) -> Iterator[list[Buffer]]:
    store, fetched_count = session.store, 0
    batches = split_by_size(contents, get_size, PREFETCH_BATCH_SIZE)
    futures: collections.deque[Future[list[list[Buffer]]]] = collections.deque()
    try:
        while fetched_count < len(contents):
            while len(futures) < PREFETCH_DEPTH and (batch := next(batches, None)):
                futures.append(asyncio.run_coroutine_threadsafe(store.contents.get(batch), store.loop))
            payloads = futures.popleft().result()
            fetched_count += len(payloads)
            yield from payloads
    except ContentMissingError:
        pass
    finally:
        for future in futures:
            future.cancel()
    if remaining := contents[fetched_count:]:
        # One request for the rest finds every lost result, so that their producers rerun in parallel.
        yield from store.run(session.evaluator.lineage.fetch_contents(remaining))
