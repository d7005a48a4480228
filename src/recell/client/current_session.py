"""Access to this process's session, for the modules that the session itself depends on."""

from collections.abc import Callable
from typing import TYPE_CHECKING

if TYPE_CHECKING:
    from recell.client.session import Session


class CurrentSession:
    """session.py sets `session`. `get_or_start` is its `get_session`, which the package binds lazily."""

    session: "Session | None" = None
    get_or_start: Callable[[], "Session"]


current = CurrentSession()


def find_session() -> "Session | None":
    return current.session
