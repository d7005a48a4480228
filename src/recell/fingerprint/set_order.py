"""Restoring the iteration order of a set, which depends on the history of its hash table."""

import itertools
from collections.abc import Iterator
from typing import Any


class OrderedSet(set[Any]):
    """A set that yields its restored items in their saved order, and then those added since."""

    def __init__(self, items: Any = ()) -> None:
        self._order = dict.fromkeys(items)
        super().__init__(self._order)

    def __iter__(self) -> Iterator[Any]:
        added_items = itertools.filterfalse(self._order.__contains__, super().__iter__())
        return itertools.chain(filter(self.__contains__, self._order), added_items)

    def __repr__(self) -> str:
        return f"{{{', '.join(map(repr, self))}}}" if self else "set()"

    def __reduce__(self) -> tuple[Any, ...]:
        return set, (list(self),)

    def pop(self) -> Any:
        for item in self:
            self.remove(item)
            self._order.pop(item, None)
            return item
        raise KeyError("pop from an empty set")


def restore_set(*items: Any) -> set[Any]:
    """Return a set that iterates as `items`. It is an exact `set` if one of a few constructions does."""
    for source in (items, dict.fromkeys(items), items[::-1]):
        if tuple(candidate := set(source)) == items:
            return candidate
    return OrderedSet(items)
