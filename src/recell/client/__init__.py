"""Sessions, the task API and graph evaluation."""

from typing import TYPE_CHECKING

from recell.client.current_session import current
from recell.cluster.process_store import set_process_store_factory

if TYPE_CHECKING:
    from recell.client.session import Session


def _get_session() -> "Session":
    """A Ref or File connects on first use, also if nothing has imported the session's module yet."""
    from recell.client.session import get_session

    return get_session()


current.get_or_start = _get_session
set_process_store_factory(lambda: _get_session().store, is_default=True)
