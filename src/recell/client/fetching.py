"""Fetches and deserializes results, recomputing those that the store has lost."""

from collections.abc import Iterable
from typing import Any

from recell.client.session import find_session
from recell.cluster.process_store import get_process_store
from recell.formats.content import Content, get_roots
from recell.formats.digest import Buffer
from recell.formats.errors import ClusterError, ContentMissingError
from recell.tracing.scope import mark_volatile


def fetch_values(blocks: Iterable[list[Content]]) -> list[Any]:
    """Return the values of the contents in `blocks`, then print the output of finished tasks."""
    from recell.fingerprint.values import deserialize, deserialize_inline

    values: list[Any] = []
    try:
        for contents in blocks:
            if get_roots(contents):
                values += map(deserialize, _fetch_frames(contents))
            else:
                values += deserialize_inline(contents)
    except ClusterError:
        mark_volatile("could not fetch a result")
        raise
    finally:
        if session := find_session():
            session.print_task_output()
    return values


def _fetch_frames(contents: list[Content]) -> list[list[Buffer]]:
    store = get_process_store()
    try:
        return store.get(contents)
    except ContentMissingError as error:
        if (session := find_session()) is None:
            raise
        session.store.run(session.evaluator.lineage.recover_results(error))
    return store.get(contents)
