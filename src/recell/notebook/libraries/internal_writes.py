"""Finding a cell's writes to the parts of audited libraries that the watch leaves out.

The watch skips functions and the rows of large tables, because comparing them after each cell would cost more
than most cells. It skips caches, because the libraries change those in every call. User code can still write
to all of them, but it first has to reach them, and each way of doing so is observed here:

- The interpreter reports an access to a function's defaults or code.
- Any other part is an attribute. It is copied before code runs that may access an attribute of its name. That
  is the cell's own code, and every function of the notebook or of a local module that this process has.
- A call may return a cached instance, so cache entries are compared in the attributes that the code assigns.
- A variable that holds such a part is not saved (see `list_held_objects`), and the part stays observed.
- A function may return a cached object with native state, so naming such a function counts as a change.
  So does reading a variable that holds it.

Each difference is a seen change, although that of a cache may be the library's own work. Running while a
standard stream is replaced is a suspected change (see replay/lineage.py).
"""

import contextlib
import gc
import itertools
import operator
import posix
import sys
from collections.abc import Callable, Iterable, Iterator
from functools import partial
from types import CodeType, FunctionType, ModuleType
from typing import Any, NamedTuple

from recell.fingerprint.addresses import iterate_ids, take_unvisited
from recell.fingerprint.attribute_names import AttributeNames, find_attribute_names
from recell.fingerprint.function_caches import CACHED_FUNCTION_TYPE, is_mutable, list_cache_entries
from recell.fingerprint.modules import is_user_module
from recell.fingerprint.shell_streams import STREAM_NAMES, get_shell_stream, shell_streams
from recell.formats.module_names import get_package
from recell.libraries.import_hooks import call_after_import
from recell.libraries.option_stores import OPTION_STORES
from recell.libraries.packages import ENGINE_PACKAGES
from recell.notebook.libraries.library_functions import (
    has_native_state,
    list_caller_names,
    list_dispatchers,
    list_held_function_names,
)
from recell.notebook.records import Variable
from recell.notebook.variables.value_description import is_namespace
from recell.tracing.library_state.containers import get_attribute_dict
from recell.tracing.library_state.nodes import ATOM_TYPES
from recell.tracing.library_state.owners import find_defining_package, get_class_package
from recell.tracing.library_state.watch import LibraryWatch
from recell.tracing.scope import suspend_tracing

FUNCTION_EVENTS = ("object.__getattr__", "object.__setattr__", "object.__delattr__")
FUNCTION_FIELDS = ("__code__", "__defaults__", "__kwdefaults__")


class _Snapshot(NamedTuple):
    """The `items` that `read_items` returned for a part of `package`. A change to it may be `is_certain`."""

    package: str
    read_items: Callable[[], list[Any]]
    items: list[Any]
    is_certain: bool

    def has_changed(self) -> bool:
        if len(items := self.read_items()) != len(self.items):
            return True
        pairs = itertools.compress(
            zip(self.items, items, strict=True), map(operator.is_not, self.items, items)
        )
        return not all(
            type(old) is type(new) and type(old) in ATOM_TYPES and old == new for old, new in pairs
        )


class InternalWrites:
    """There is one per process. `end_cell` sets `changed_packages` and `suspected_packages`."""

    def __init__(self, watch: LibraryWatch) -> None:
        self._watch = watch
        self.changed_packages: set[str] = set()
        self.suspected_packages: set[str] = set()
        shell_streams.update({name: get_shell_stream(name) for name in STREAM_NAMES})
        self._reported_packages: set[str] = set()
        self._descriptors: dict[int, tuple[str, tuple[int, int]]] = {}
        self._replaced_streams: list[object] = []
        # The names that any cell may access, and those that the running one may.
        self._persistent_names, self._names = AttributeNames(), AttributeNames()
        self._initial_modules: dict[str, Any] | None = None
        self._snapshots: dict[object, _Snapshot] = {}
        # The keys in `_snapshots` of lists that are known caches, such as that of Pillow's plugins.
        self._cached_list_keys: set[object] = set()
        # By package, the instances among the default values of options. Settings copy only containers.
        self._default_options: dict[str, list[object]] = {}
        for package in OPTION_STORES:
            call_after_import(package, partial(self._collect_default_options, package))

    def begin_cell(self) -> None:
        self._names, self._initial_modules, self._snapshots = AttributeNames(), None, {}
        self._reported_packages, self._descriptors = set(), {}
        self._names.add_names(self._persistent_names)
        self._add_snapshot("streams", "sys", _list_streams, is_certain=True)
        self.take_snapshots()

    def report_change(self, package: str) -> None:
        """Record that the running cell changed `package` where no snapshot can see it."""
        self._reported_packages.add(package)

    def add_function(self, function: FunctionType) -> None:
        """Is called before user code accesses one of the FUNCTION_FIELDS of `function`."""
        if not is_user_module(package := find_defining_package(function)):
            self._add_snapshot(function, package, partial(_read_function, function), is_certain=True)

    def add_descriptor(self, package: str, descriptor: int) -> None:
        """Is called before `package` sets whether `descriptor` blocks. That lasts while it stays open."""
        if identity := _identify_descriptor(descriptor):
            self._descriptors.setdefault(descriptor, (package, identity))

    def add_code(self, code: CodeType, is_persistent: bool) -> None:
        """Is called before `code` runs. Its functions count in later cells too, as it does if persistent."""
        functions = [constant for constant in code.co_consts if type(constant) is CodeType]
        for item in [code] if is_persistent else functions:
            self._persistent_names.add_names(find_attribute_names(item))
        self._names.add_names(find_attribute_names(code))
        self.take_snapshots()

    def retain_names(self) -> None:
        """Keep observing the parts that the running cell could reach, because a variable holds one."""
        self._persistent_names.add_names(self._names)

    def take_snapshots(self) -> None:
        """Copy the parts that the running cell can reach and that have no copy yet, as after an import."""
        names, watch = self._names, self._watch
        if "modules" in names.accessed and self._initial_modules is None:
            self._initial_modules = sys.modules.copy()
        for name in list(watch.parts) if names.is_reflective() else names.accessed & watch.parts.keys():
            for key, (package, part) in list(watch.parts[name].items()):
                is_reached = name in names.accessed or key in watch.nodes or name[0] != "_"
                if is_reached and key not in self._snapshots and not watch.is_tracked_elsewhere(part):
                    self._add_part(key, package, part, is_named=name in names.accessed)
        if "register" in names.accessed:
            for package, function in list_dispatchers(len(sys.modules)):
                reader = partial(_read_registry, function)
                self._add_snapshot((function, "registry"), package, reader, is_certain=True)
        for package, values in list(self._default_options.items()):
            self._add_snapshot(package, package, partial(_read_deeply, values))
        for name in names.accessed:
            for package, owners in watch.find_cache_owners(name).items():
                reader = partial(self._read_attributes, owners.copy(), name)
                self._add_snapshot((package, name, len(owners)), package, reader)
        for key, (package, cache) in list(watch.caches.items()) if names.stored else ():
            reader = partial(_read_entry_attributes, cache, names.stored.copy())
            self._add_snapshot((key, len(names.stored)), package, reader)

    def list_held_objects(self, is_cheap: bool) -> dict[int, object]:
        """Return, by id, the objects in replaced streams and in the parts that a cheap cell could reach."""
        objects = _read_deeply(self._replaced_streams)
        for snapshot in self._snapshots.values() if is_cheap else ():
            objects += () if snapshot.is_certain else snapshot.read_items()
        held = dict(zip(iterate_ids(objects), objects, strict=True))
        return {key: held[key] for key in held.keys() - self._watch.nodes.keys()}

    @contextlib.contextmanager
    def exclude_import(self) -> Iterator[None]:
        """Ignore what importing a library in this context changes in `sys.modules` and in cached lists."""
        initial, snapshots = self._initial_modules, self._snapshots
        previous = {} if initial is None else sys.modules.copy()
        # Nested imports find no keys, so only the outermost one compares the lists.
        keys, self._cached_list_keys = self._cached_list_keys, set()
        unchanged_keys = [key for key in keys & snapshots.keys() if not snapshots[key].has_changed()]
        try:
            yield
        finally:
            self._cached_list_keys |= keys
            for key in unchanged_keys:
                snapshots[key] = snapshots[key]._replace(items=snapshots[key].read_items())
            if initial is not None:
                items = sys.modules.copy().items()
                initial.update(item for item in items if previous.get(item[0], previous) is not item[1])

    def end_cell(self, read_values: list[tuple[Variable | None, Any]]) -> None:
        """Is called before the cell's variables are saved, which changes caches too."""
        original_ids = set(map(id, [*shell_streams.values(), sys.__stdin__, sys.__stdout__, sys.__stderr__]))
        self._replaced_streams = [
            stream
            for stream in _list_streams()
            if id(stream) not in original_ids and _holds_data[type(stream)]
        ]
        for stream in self._replaced_streams:
            _remove_shell_attributes(stream)
        self.changed_packages = {item.package for item in self._snapshots.values() if item.has_changed()}
        self.changed_packages |= self._reported_packages | self._find_exposed_caches(read_values)
        self.changed_packages.update(
            package
            for descriptor, (package, identity) in list(self._descriptors.items())
            if _identify_descriptor(descriptor) == identity
        )
        if self._has_assigned_modules():
            self.changed_packages.add("sys")
        # Any code may have read or written a replaced stream.
        self.suspected_packages = {"sys"} if self._replaced_streams else set()

    def list_changed_packages(self, is_cheap: bool) -> set[str]:
        """Only the suspicions about a cheap cell count, so an expensive one has changed a replaced stream."""
        return self.changed_packages | ({"sys"} if self._replaced_streams and not is_cheap else set())

    def _collect_default_options(self, package: str, module: object) -> None:
        values = filter(is_mutable, OPTION_STORES[package].read_live_options().values())
        self._default_options[package] = [value for value in values if type(value) not in (dict, list, set)]

    def _find_exposed_caches(self, read_values: list[tuple[Variable | None, Any]]) -> set[str]:
        """Return the packages with a cache of native objects that a named or read function calls."""
        caches = [item for item in list(self._watch.caches.values()) if type(item[1]) is CACHED_FUNCTION_TYPE]

        def may_hold_caller(variable: Variable | None) -> bool:
            """A saved variable lists the modules of its functions, which spares a search of large data."""
            if variable is None or variable.error:
                return True
            packages = set(map(get_package, variable.modules))
            return any(package in packages and _has_native_entries(cache) for package, cache in caches)

        values = [value for variable, value in read_values if may_hold_caller(variable)]
        names = self._names.accessed | self._names.global_names | list_held_function_names(values)
        return {
            package
            for package, cache in caches
            if not names.isdisjoint(list_caller_names(cache)) and _has_native_entries(cache)
        }

    def _add_part(self, key: int, package: str, part: Any, is_named: bool) -> None:
        if key not in self._watch.nodes and type(part) is list:
            self._cached_list_keys |= {key, (key, "rows")}
        if key in self._watch.nodes or type(part) is list:
            # The watch judges the keys of a dictionary, to which its library may add lazily.
            part = part.copy() if type(part) is dict else part
            self._add_snapshot((key, "rows"), package, partial(_read_rows, part), is_certain=is_named)
        if is_named:
            self._add_snapshot(key, package, partial(_read_deeply, [part]))

    def _add_snapshot(
        self, key: object, package: str, read_items: Callable[[], list[Any]], is_certain: bool = False
    ) -> None:
        if key not in self._snapshots:
            self._snapshots[key] = _Snapshot(package, read_items, read_items(), is_certain)
        elif is_certain:
            self._snapshots[key] = self._snapshots[key]._replace(is_certain=True)

    def _read_attributes(self, owners: list[object], name: str) -> list[Any]:
        values = (get_attribute_dict(owner).get(name) for owner in owners)
        return _read_deeply(itertools.filterfalse(self._watch.is_tracked_elsewhere, values))

    def _has_assigned_modules(self) -> bool:
        """Return whether `sys.modules` has changed otherwise than by imports."""
        if (initial := self._initial_modules) is None:
            return False
        present = sys.modules.copy()
        if any(name not in present or present[name] is not module for name, module in initial.items()):
            return True
        return not all(_is_imported(name, present) for name in present.keys() - initial.keys())


def _is_imported(name: str, modules: dict[str, Any]) -> bool:
    is_module = issubclass(type(module := modules.get(name)), ModuleType)
    spec = get_attribute_dict(module).get("__spec__") if is_module else None
    # Only the import system sets `_initializing`.
    return spec is not None and spec.name == name and hasattr(spec, "_initializing")


def _identify_descriptor(descriptor: int) -> tuple[int, int] | None:
    try:
        with suspend_tracing():
            status = posix.fstat(descriptor)
    except OSError:
        return None
    return status.st_dev, status.st_ino


def _list_streams() -> list[Any]:
    return [getattr(sys, name) for name in STREAM_NAMES]


def _remove_shell_attributes(stream: Any) -> None:
    """IPython leaves these on a standard stream after a cell, but not after a replay."""
    with contextlib.suppress(AttributeError):
        (attributes := get_attribute_dict(stream)).pop("softspace", None)
        if attributes.get("write") == type(stream).write.__get__(stream):
            del attributes["write"]


def _read_function(function: FunctionType) -> list[Any]:
    keyword_defaults = function.__kwdefaults__ or {}
    return _read_rows([function.__code__, *(function.__defaults__ or ()), *keyword_defaults.values()])


def _read_registry(dispatcher: Any) -> list[Any]:
    return _list_items(dict(dispatcher.registry))


def _read_rows(table: object) -> list[Any]:
    """Return the rows of `table`, each followed by its own items."""
    return [item for row in _list_items(table) for item in (row, *_list_items(row))]


def _read_deeply(roots: Iterable[object]) -> list[Any]:
    """Return `roots`, the data that they reference, level by level, and the bytes of the arrays among it."""
    level: list[Any] = list(roots)
    items, array_type = level.copy(), getattr(sys.modules.get("numpy"), "ndarray", None)
    visited_ids: set[int] = set()  # `items` keeps their objects alive.
    while level:
        holders = list(itertools.compress(level, map(_holds_data.__getitem__, map(type, level))))
        parents = list(itertools.filterfalse(is_namespace, take_unvisited(holders, visited_ids)))
        for parent in parents:
            if type(parent).__dictoffset__:
                # The first access to `__dict__` makes it the referent in place of the attributes.
                with contextlib.suppress(AttributeError):
                    get_attribute_dict(parent)
        level = gc.get_referents(*(item for item in parents if type(item) is not CACHED_FUNCTION_TYPE))
        for parent in parents:
            if type(parent) is CACHED_FUNCTION_TYPE:
                level += _list_mutable_entries(parent)
            elif type(parent) is array_type and parent.flags.writeable:
                items.append(parent.tobytes())
        items += level
    return items


class _DataTypes(dict[type, bool]):
    """Whether to search the instances of each type. Definitions and the shell lead to the whole heap."""

    def __missing__(self, cls: type) -> bool:
        is_leaf = cls in ATOM_TYPES or issubclass(cls, type | ModuleType | FunctionType)
        package = get_class_package(cls)
        return self.setdefault(cls, not is_leaf and (package == "__main__" or package not in ENGINE_PACKAGES))


_holds_data = _DataTypes()


def _list_mutable_entries(cache: Any) -> list[Any]:
    is_function = type(cache) is CACHED_FUNCTION_TYPE
    entries = [entry[2] for entry in list_cache_entries(cache)] if is_function else list(dict.values(cache))
    return [entry for entry in entries if type(entry).__dictoffset__ or is_mutable(entry)]


def _has_native_entries(cache: Any) -> bool:
    return any(map(has_native_state, _list_mutable_entries(cache)))


def _read_entry_attributes(cache: Any, names: set[str]) -> list[Any]:
    """Return the attributes `names` of the instances in `cache`."""
    values = []
    for entry in _list_mutable_entries(cache):
        with contextlib.suppress(AttributeError):
            attributes = get_attribute_dict(entry) if _holds_data[type(entry)] else {}
            values += [attributes[name] for name in names if name in attributes]
    return values


def _list_items(value: Any) -> list[Any]:
    if type(value) is dict:
        return [*value, *value.values()]
    return list(value) if type(value) in (list, tuple, set) else []
