"""The objects of this process that can still load stored contents, such as Refs and loaded checkpoints."""

import weakref
from collections.abc import Iterable
from typing import Protocol

from recell.formats.content import Content
from recell.formats.entry import Entry


class ReferenceHolder(Protocol):
    def list_references(self) -> Iterable[Content | Entry]:
        """Return the contents, and the entries of the cells, that this object may load."""


_holders: weakref.WeakValueDictionary[int, ReferenceHolder] = weakref.WeakValueDictionary()


def add_holder(holder: ReferenceHolder) -> None:
    _holders[id(holder)] = holder


def list_live_references() -> tuple[list[Content], list[Entry]]:
    """Return the contents and the cells of every live holder. Any thread may call it."""
    holders = [holder for reference in _holders.valuerefs() if (holder := reference()) is not None]
    references = dict.fromkeys(item for holder in holders for item in holder.list_references())
    return (
        [item for item in references if isinstance(item, bytes)],
        [item for item in references if isinstance(item, Entry)],
    )
