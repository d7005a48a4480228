"""The notebook's globals: one dictionary that switches between observed access and native speed.

CPython runs global lookups up to 12 times slower on a dict subclass, and every notebook function
holds this one dictionary as `__globals__`. So the dictionary changes its type in place: it is a
subclass that reports each access until a loop exhausts an access budget, and an exact dict from
then on. The two types have the same memory layout. See journal/namespace-tracking.md.
"""

import collections
import ctypes
import sys
from collections.abc import Iterator
from typing import Any, Protocol

_TYPE_POINTER_OFFSET = object.__basicsize__ - ctypes.sizeof(ctypes.c_void_p)
_MISSING = object()
# These modules copy the namespace only to look up a few names, as `DataFrame.query` does.
_LAZY_COPY_CALLERS = frozenset({"pandas.core.computation.scope"})


class NamespaceListener(Protocol):
    """Is called before each observed access, and may insert the value that it concerns."""

    def handle_read(self, name: str) -> None: ...

    def handle_write(self, name: str) -> None: ...

    def handle_probe(self, name: str) -> bool:
        """Return whether `name` is bound, even if its value is not loaded."""

    def handle_listing(self) -> list[str]:
        """Return every bound name, loaded or not."""

    def resume_observing(self) -> None:
        """Is called when code obtains the dictionary, and may then access any name."""


class Namespace:
    """Owns `globals`, and gives the engine access to it that `listener` does not see."""

    def __init__(self, listener: NamespaceListener) -> None:
        self.listener = listener
        self.globals: dict[str, Any] = {}
        self._observed_type = _create_observed_type(self)
        self._type_pointer = ctypes.c_void_p.from_address(id(self.globals) + _TYPE_POINTER_OFFSET)
        # An instance of a heap type owns a reference to that type.
        ctypes.pythonapi.Py_IncRef(ctypes.py_object(self._observed_type))
        self.set_observed(True)

    def set_listener(self, listener: NamespaceListener) -> NamespaceListener:
        """Report accesses to `listener` from now on, and return the previous listener."""
        previous, self.listener = self.listener, listener
        self.set_observed(True)
        return previous

    def set_observed(self, is_observed: bool) -> None:
        self._type_pointer.value = id(self._observed_type if is_observed else dict)

    def __contains__(self, name: str) -> bool:
        return dict.__contains__(self.globals, name)

    def get(self, name: str, default: Any = None) -> Any:
        return dict.get(self.globals, name, default)

    def update(self, values: dict[str, Any]) -> None:
        dict.update(self.globals, values)

    def discard(self, name: str) -> None:
        dict.pop(self.globals, name, None)

    def copy_values(self) -> dict[str, Any]:
        return dict(dict.items(self.globals))


def _create_observed_type(namespace: Namespace) -> type:
    get_item = dict.__getitem__

    class ObservedGlobals(dict[str, Any]):
        __slots__ = ()

        def __getitem__(self, name: str) -> Any:
            namespace.listener.handle_read(name)
            return get_item(self, name)

        def __setitem__(self, name: str, value: Any) -> None:
            namespace.listener.handle_write(name)
            dict.__setitem__(self, name, value)

        def __delitem__(self, name: str) -> None:
            if not namespace.listener.handle_probe(name):
                raise KeyError(name)
            namespace.listener.handle_write(name)
            dict.pop(self, name, None)

        def __contains__(self, name: Any) -> bool:
            return namespace.listener.handle_probe(name)

        def __iter__(self) -> Iterator[str]:
            return iter(namespace.listener.handle_listing())

        def __reversed__(self) -> Iterator[str]:
            return reversed(namespace.listener.handle_listing())

        def __len__(self) -> int:
            return len(namespace.listener.handle_listing())

        def __bool__(self) -> bool:
            return True

        def __repr__(self) -> str:
            return repr(self.copy())

        def __or__(self, other: Any) -> Any:
            return self.copy() | other

        def get(self, name: str, default: Any = None) -> Any:
            namespace.listener.handle_read(name)
            return dict.get(self, name, default)

        def setdefault(self, name: str, default: Any = None) -> Any:
            if name not in self:
                self[name] = default
            return self[name]

        def pop(self, name: str, default: Any = _MISSING) -> Any:
            value = self.get(name, default)
            if name in self:
                del self[name]
            elif value is _MISSING:
                raise KeyError(name)
            return value

        def update(self, *arguments: Any, **keywords: Any) -> None:
            values = dict(*arguments, **keywords)
            for name in values:
                namespace.listener.handle_write(name)
            dict.update(self, values)

        def clear(self) -> None:
            for name in namespace.listener.handle_listing():
                namespace.listener.handle_write(name)
            dict.clear(self)

        def copy(self) -> Any:
            if sys._getframe(1).f_globals.get("__name__") in _LAZY_COPY_CALLERS:
                return collections.ChainMap({}, self)
            names = namespace.listener.handle_listing()
            for name in names:
                namespace.listener.handle_read(name)
            return {name: get_item(self, name) for name in names}

        def keys(self) -> Any:
            return dict.fromkeys(namespace.listener.handle_listing()).keys()

        def values(self) -> Any:
            return self.copy().values()

        def items(self) -> Any:
            return self.copy().items()

    return ObservedGlobals
