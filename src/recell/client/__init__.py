"""Sessions, the task API and graph evaluation."""

import contextlib
from collections.abc import Sequence
from typing import TYPE_CHECKING

from recell.client.result_source import current
from recell.cluster.process_store import set_process_store_factory
from recell.formats.content import Content, missing_content_finders

if TYPE_CHECKING:
    from recell.client.session import Session


def _get_session() -> "Session":
    """A Ref or File connects on first use, also if nothing has imported the session's module yet."""
    from recell.client.session import get_session

    return get_session()


def _find_missing_contents(contents: Sequence[Content]) -> list[Content]:
    """The I/O thread cannot wait for the store."""
    if current.source is None:
        return []
    import asyncio

    store = current.source.store
    with contextlib.suppress(RuntimeError):
        if asyncio.get_running_loop() is store.loop:
            return []
    return store.find_missing(contents)


missing_content_finders.append(_find_missing_contents)
current.get_or_start = lambda: _get_session().submitter
set_process_store_factory(lambda: _get_session().store, is_default=True)
