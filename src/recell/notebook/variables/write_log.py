"""Which names of the namespace were rebound, without comparing all of its entries after every cell.

The namespace's hooks miss some writes, such as those of a `global` statement or of native code. But CPython
gives a dictionary a new version tag at every change. If each new tag is explained by a write that went
through this log, there was no other write. Otherwise the log reports that any name may have changed.
"""

import functools
import itertools
import operator
from collections.abc import Callable, Iterable
from typing import Any

from recell.fingerprint.addresses import create_version_getter

_MISSING = object()


class WriteLog:
    """Logs the writes to `values`, a dictionary whose own methods must not be called."""

    def __init__(self, values: dict[str, Any]) -> None:
        self._values = values
        self._get_version = create_version_getter(values)
        self._version: int | None = None
        self._names: set[str] = set()
        # These numbers have the order of the dictionary's keys, while the log is complete.
        self._ranks: dict[str, int] = {}
        self._counter = itertools.count()

    def set_item(self, name: str, value: object) -> None:
        self._apply_write(name, functools.partial(dict.__setitem__, self._values, name, value))

    def discard_item(self, name: str) -> None:
        self._apply_write(name, functools.partial(dict.pop, self._values, name, None))

    def get_names(self) -> set[str] | None:
        """Return the names that were written since `reset`, or None if any may have been."""
        return set(self._names) if self._get_version() == self._version else None

    def sort_names(self, names: Iterable[str]) -> list[str]:
        """Return the bound `names` in the dictionary's order. `get_names` must not be None."""
        return sorted(names, key=lambda name: self._ranks.get(name, 0))

    def reset(self) -> None:
        self._names = set()
        if (version := self._get_version()) != self._version:
            self._version = version
            self._ranks = dict(
                zip(filter(_is_name, list(dict.keys(self._values))), self._counter, strict=False)
            )

    def invalidate(self) -> None:
        """Count every name as written."""
        self._version = None

    def _apply_write(self, name: str, write: Callable[[], Any]) -> None:
        # Holding the earlier value postpones its finalizer, which may write too.
        earlier_value = dict.get(self._values, name, _MISSING)
        self._names.add(name)
        # No bytecode runs between these calls, so no other thread does.
        version, _, new_version = map(operator.call, (self._get_version, write, self._get_version))
        self._version = new_version if version == self._version else None
        if earlier_value is _MISSING:
            self._ranks[name] = next(self._counter)


def _is_name(key: object) -> bool:
    return type(key) is str
