"""Observing when a library reads the private object that holds its options."""

import contextvars
import sys
from collections.abc import Callable, Sequence
from typing import Any


def watch_reads(path: Sequence[str], on_read: Callable[[], None]) -> bool:
    """Wrap the dictionary or context variable at `path`: a module name, then attributes or keys.

    Return False, and change nothing, if this version of the library has no such object.
    """
    if not path:
        return False
    owner = getattr(sys.modules.get(path[0]), "__dict__", {})
    for key in path[1:-1]:
        owner = owner.get(key, {})
    storage = owner.get(path[-1])

    class WatchedCopy(dict[str, Any]):
        """Replaces a nested dictionary, which only its parent references."""

        def __getitem__(self, key: str) -> Any:
            on_read()
            return super().__getitem__(key)

    class WatchedProxy:
        """Stands in one module for an object that other modules use directly."""

        def __getattr__(self, name: str) -> Any:
            on_read()
            return getattr(storage, name)

        def __getitem__(self, key: str) -> Any:
            return self.__getattr__("__getitem__")(key)

    if not isinstance(storage, dict | contextvars.ContextVar):
        return False
    owner[path[-1]] = WatchedCopy(storage) if isinstance(storage, dict) and len(path) > 2 else WatchedProxy()
    return True
