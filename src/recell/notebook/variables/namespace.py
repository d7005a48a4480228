"""The notebook's globals: one dictionary that switches between observed access and native speed.

CPython runs global lookups up to 12 times slower on a dict subclass, and every notebook function
holds this one dictionary as `__globals__`. So the dictionary changes its type in place: it is a
subclass that reports each access until a loop exhausts an access budget, and an exact dict from
then on. The two types have the same memory layout. See journal/namespace-tracking.md.

Native code can look a name up without calling a method of the subclass, as an SQL engine does for a table
name. It still calls `__eq__` on any key with the same hash. So while such code may run, each variable that
has not been read yet is replaced by a trap: a key with the name's hash, whose comparison reports the read and
puts the variable back. CPython repeats a lookup if a comparison has changed the dictionary.
"""

import collections
import contextlib
import ctypes
import functools
import operator
import sys
import threading
from collections.abc import Callable, Iterable, Iterator
from typing import Any, Protocol

from recell.formats.module_names import get_package
from recell.libraries.packages import ENGINE_PACKAGES
from recell.notebook.variables.namespace_holders import NamespaceHolders
from recell.notebook.variables.write_log import WriteLog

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

    def resume_observing(self, budget: int = ...) -> None:
        """Is called when code obtains the dictionary, and may then make `budget` accesses to any name."""


class Namespace:
    """Owns `globals`, and gives the engine access to it that `listener` does not see."""

    def __init__(self, listener: NamespaceListener) -> None:
        self.listener = listener
        self.globals: dict[str, Any] = {}
        self.write_log = WriteLog(self.globals)
        self.holders = NamespaceHolders(self.globals)
        # By name and thread, the value that an observed lookup gives while a replay replaces that name.
        self.thread_values: dict[str, dict[threading.Thread, Any]] = {}
        self.thread_reads: set[str] = set()  # The names of those lookups.
        # Threads use these globals, so the replay in `replay_thread_id` binds them in `private_values`.
        self.private_names: set[str] = set()
        self.private_values: dict[str, Any] = {}
        self.replay_thread_id = 0
        self._traps: dict[str, _Trap] = {}
        self._has_had_traps = False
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

    def expose_globals(self, module_name: object) -> dict[str, Any]:
        """Return `globals` for code of `module_name`, which may keep it unless that is part of the shell."""
        package = get_package(str(module_name))
        if package != "__main__" and (package in ENGINE_PACKAGES or package in sys.stdlib_module_names):
            self.listener.resume_observing()
        else:
            self.holders.record_exposure()
            self.listener.resume_observing(sys.maxsize)
        return self.globals

    @contextlib.contextmanager
    def separate_threads(
        self, thread_values: dict[str, dict[threading.Thread, Any]], private_names: set[str]
    ) -> Iterator[None]:
        """Set these attributes for a replay in the calling thread."""
        outer_fields = self.thread_values, self.private_names, self.private_values
        self.thread_values = thread_values | self.thread_values
        self.private_names, self.private_values = private_names, {}
        self.replay_thread_id = threading.get_ident()
        self.set_observed(True)
        try:
            yield
        finally:
            self.thread_values, self.private_names, self.private_values = outer_fields

    def is_private(self, name: str) -> bool:
        return name in self.private_names and threading.get_ident() == self.replay_thread_id

    def set_observed(self, is_observed: bool) -> None:
        self._type_pointer.value = id(self._observed_type if is_observed else dict)

    def __contains__(self, name: str) -> bool:
        return self.get(name, _MISSING) is not _MISSING

    def get(self, name: str, default: Any = None) -> Any:
        trap = self._traps.get(name)
        return dict.get(self.globals if trap is None else trap.item, name, default)

    def update(self, values: dict[str, Any]) -> None:
        for name, value in values.items():
            if (trap := self._traps.get(name)) is None:
                self.write_log.set_item(name, value)
            else:
                trap.item[name] = value

    def discard(self, name: str) -> None:
        if (trap := self._traps.get(name)) is None:
            self.write_log.discard_item(name)
        else:
            trap.item.pop(name, None)

    def get_written_names(self) -> set[str] | None:
        """Return the names that were written since `write_log.reset`, or None if any may have been."""
        return None if self._traps else self.write_log.get_names()

    def copy_values(self) -> dict[str, Any]:
        values = dict(dict.items(self.globals)) if not self._traps else {}
        for key, value in list(dict.items(self.globals)) if self._traps else ():
            values.update(key.item if type(key) is _Trap else {key: value})
        return values

    def set_traps(self, names: Iterable[str]) -> None:
        """Report the next lookup of each of `names` as a read, also if native code makes it."""
        for name in names:
            if name not in self._traps:
                trap = _Trap(f"<unread variable {name}>")
                trap.name, trap.on_lookup = name, self._handle_lookup
                trap.item = {name: dict.pop(self.globals, name)} if name in self else {}
                self._traps[name], self._has_had_traps = trap, True
                dict.__setitem__(self.globals, trap, None)

    def remove_traps(self) -> list[str]:
        """Put all variables back, and return the names that still had a trap."""
        names = list(filter(self._remove_trap, list(self._traps)))
        if self._has_had_traps:
            # CPython specializes global lookups only if the table has never had a key other than a `str`.
            # No bytecode runs between the two calls, so no other thread sees the empty dictionary.
            refill = functools.partial(dict.update, self.globals, self.copy_values())
            list(map(operator.call, [functools.partial(dict.clear, self.globals), refill]))
            self._has_had_traps = False
        return names

    def _remove_trap(self, name: str) -> bool:
        if (trap := self._traps.pop(name, None)) is not None:
            dict.__delitem__(self.globals, trap)
            dict.update(self.globals, trap.item)
        return trap is not None

    def _handle_lookup(self, name: str) -> None:
        if self._remove_trap(name):
            self.listener.handle_read(name)


class _Trap(str):
    """A key that collides with `name`. `item` has the variable, if it is loaded."""

    name: str
    item: dict[str, Any]
    on_lookup: Callable[[str], None]

    def __hash__(self) -> int:
        return hash(self.name)

    def __eq__(self, other: object) -> bool:
        if type(other) is str and other == self.name:
            self.on_lookup(self.name)
        return other is self


def _create_observed_type(namespace: Namespace) -> type:
    get_item, traps, write_log = dict.__getitem__, namespace._traps, namespace.write_log

    class ObservedGlobals(dict[str, Any]):
        __slots__ = ()

        def __getitem__(self, name: str) -> Any:
            if name in (values := namespace.thread_values) and threading.current_thread() in values[name]:
                namespace.thread_reads.add(name)
                return values[name][threading.current_thread()]
            if namespace.private_names and namespace.is_private(name):
                return namespace.private_values[name]
            namespace.listener.handle_read(name)
            return get_item(self if (trap := traps.get(name)) is None else trap.item, name)

        def __setitem__(self, name: str, value: Any) -> None:
            if namespace.private_names and namespace.is_private(name):
                namespace.private_values[name] = value
                return
            namespace.listener.handle_write(name)
            write_log.set_item(name, value)

        def __delitem__(self, name: str) -> None:
            if namespace.is_private(name):
                del namespace.private_values[name]
                return
            if not namespace.listener.handle_probe(name):
                raise KeyError(name)
            namespace.listener.handle_write(name)
            write_log.discard_item(name)

        def __contains__(self, name: Any) -> bool:
            if namespace.is_private(name):
                return name in namespace.private_values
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
            if namespace.is_private(name):
                return namespace.private_values.get(name, default)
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
            for name, value in values.items():
                write_log.set_item(name, value)

        def clear(self) -> None:
            namespace.remove_traps()
            for name in namespace.listener.handle_listing():
                namespace.listener.handle_write(name)
            dict.clear(self)

        def copy(self) -> Any:
            if sys._getframe(1).f_globals.get("__name__") in _LAZY_COPY_CALLERS:
                return collections.ChainMap({}, self)
            names = namespace.listener.handle_listing()
            for name in names:
                namespace.listener.handle_read(name)
            values = {name: get_item(self, name) for name in names}
            return values | {
                name: self[name] for name in filter(namespace.is_private, list(namespace.private_values))
            }

        def keys(self) -> Any:
            return dict.fromkeys(namespace.listener.handle_listing()).keys()

        def values(self) -> Any:
            return self.copy().values()

        def items(self) -> Any:
            return self.copy().items()

    return ObservedGlobals
