"""What a cell depends on through imported modules: their source, their data and their caches."""

import contextlib
import itertools
import os
import pathlib
import pickletools
import sys
from collections.abc import Callable, Iterable, Iterator
from importlib.machinery import EXTENSION_SUFFIXES
from types import FunctionType, ModuleType
from typing import Any

from recell.fingerprint.function_caches import CACHED_FUNCTION_TYPE
from recell.fingerprint.modules import is_local_module, replace_modules
from recell.formats.digest import hash_parts
from recell.formats.module_names import get_package
from recell.formats.trace import Observation
from recell.formats.volatility import VolatileReason
from recell.notebook.libraries.local_modules import forget_source, install_source_loader
from recell.notebook.libraries.module_reads import ModuleLoad
from recell.notebook.records import get_owner_module
from recell.notebook.state import State
from recell.notebook.variables.external_variables import (
    collect_external_values,
    find_cached_functions,
    install_external_values,
)
from recell.notebook.variables.packed_values import pack_values, unpack_values
from recell.notebook.variables.value_description import describe_value, hash_with_resources
from recell.tracing.hooks.patching import wrap_function
from recell.tracing.library_state.exemptions import BOOKKEEPING_NAMES
from recell.tracing.library_state.watch import LibraryWatch
from recell.tracing.locations.module_paths import add_module_paths
from recell.tracing.scope import is_recording
from recell.tracing.scope import state as tracing_state


def get_import_setting(module_name: str) -> str:
    """Return the setting that identifies the data that importing a local module produced."""
    return f"data of module {module_name}"


def get_source_setting(module_name: str) -> str:
    """Return the setting that identifies the source from which a local module was loaded."""
    return f"module {module_name}"


def get_input_setting(module_name: str) -> str:
    """Return the setting that identifies what a local module with an unserializable global read at import."""
    return f"input of module {module_name}"


class ModuleState:
    """Follows the local modules of this process.

    `initial_digests` has the digest that each external variable had after its module's import, and
    `initial_resources` each value that could not be serialized then, after its `hash_with_resources`.
    `loaded_names`, `reloaded_names` and `loads` list the modules that executed since they were last cleared.
    `load_holders(name)` loads the variables that reference a module, before another one takes its name.
    `edited_names` were reloaded from another source, so other modules and variables may hold their old code.
    """

    def __init__(
        self,
        namespace: dict[str, Any],
        directory: str,
        describe_search_path: Callable[[], str],
        load_holders: Callable[[str], None],
        hash_assigned_variables: Callable[[], list[bytes]],
    ) -> None:
        self._hash_assigned_variables = hash_assigned_variables
        self._describe_search_path, self._load_holders = describe_search_path, load_holders
        self._modules: dict[str, ModuleType | None] = {}
        self.loads: list[ModuleLoad] = []
        self.initial_digests: dict[str, bytes] = {}
        self.initial_resources: dict[str, tuple[bytes, object]] = {}
        self.import_digests: dict[str, bytes] = {}
        self.loaded_names: list[str] = []
        self.reloaded_names: list[str] = []
        self.edited_names: set[str] = set()
        self._sources: dict[str, bytes] = {}
        self._namespace = namespace
        self._directory = directory
        self._unrecorded_names: list[str] = []
        self._watch = LibraryWatch()
        self._definitions: dict[str, dict[str, object]] = {}
        self._initial_data: dict[str, bytes] = {}
        self._cache_usage: dict[Any, tuple[int, int]] = {}
        self._cached_inputs: dict[Any, tuple[set[Observation], set[VolatileReason]]] = {}
        install_source_loader(self._handle_load, self._handle_import)
        wrap_function("importlib", "import_module", self._import_by_name)
        wrap_function("pydoc", "safeimport", self._import_by_name)

    def import_reachable_modules(self) -> None:
        """Hash the new modules. That performs the imports in their functions, which may read files."""
        for name in set(self.loaded_names):
            describe_value(sys.modules.get(name), self._namespace)

    def record_initial_data(self) -> None:
        """Hash the data of the modules that were imported since the last call."""
        while self._unrecorded_names:
            self._record_module(self._unrecorded_names.pop())

    def list_changed_modules(self, module_names: Iterable[str], settings: dict[str, bytes]) -> list[str]:
        """Return those of `module_names` whose import gave other data here than `settings` identify."""
        return [
            name
            for name in sorted(self.import_digests.keys() & set(module_names))
            if settings.get(get_import_setting(name)) not in (None, self.import_digests[name])
        ]

    def record_data_again(self, module_names: Iterable[str]) -> None:
        self._unrecorded_names += module_names
        self.record_initial_data()

    def list_unknown_modules(self, state: State) -> set[str]:
        """Return the local modules that this process has imported, and no cell of `state` has."""
        return (self._sources.keys() & sys.modules.keys()) - {item.module for item in state.imports}

    def unload_modules(self, module_names: Iterable[str]) -> None:
        """Let the next import execute `module_names` again. No variable may reference them."""
        for name in module_names:
            module = sys.modules.pop(name, None)
            parent_name, _, attribute = name.rpartition(".")
            attributes = getattr(sys.modules.get(parent_name), "__dict__", {})
            if module is not None and attributes.get(attribute) is module:
                del attributes[attribute]
            self.import_digests.pop(name, None)
            self._definitions.pop(name, None)
            self._sources.pop(name, None)
            self._modules.pop(name, None)
            self.edited_names.discard(name)
            forget_source(getattr(module, "__dict__", {}).get("__file__", ""))
            for variable_name in [item for item in self.initial_digests if get_owner_module(item) == name]:
                del self.initial_digests[variable_name]
                self._initial_data.pop(variable_name, None)
                self.initial_resources.pop(variable_name, None)

    def _record_module(self, module_name: str) -> None:
        self._watch.add_packages([get_package(module_name)])
        self._definitions[module_name] = _list_definitions(module_name)
        add_module_paths(
            self._sources.get(module_name, b""), getattr(sys.modules.get(module_name), "__dict__", {})
        )
        portable_digests = []
        for name, value in collect_external_values([module_name]).items():
            description = describe_value(value, self._namespace)
            self.initial_digests[name] = digest = description.variable.digest
            if description.variable.error:
                self.initial_resources[name] = hash_with_resources(value, self._namespace), value
            else:
                self._initial_data[name] = pack_values({name: value}, self._namespace)
                pickle = bytes(description.pickle)
                portable_digests.append(_hash_relocated_pickle(pickle, self._directory) or digest)
        self.import_digests[module_name] = hash_parts(*portable_digests)

    @contextlib.contextmanager
    def use_initial_data(self, module_names: Iterable[str]) -> Iterator[None]:
        """Temporarily bind the data of local modules to copies of what it was after their import."""
        present = collect_external_values(module_names)
        try:
            self._install_initial_data(present)
            yield
        finally:
            self.record_initial_data()
            self._install_initial_data(collect_external_values(module_names).keys() - present.keys())
            install_external_values(present, may_mutate=False)

    def _install_initial_data(self, names: Iterable[str]) -> None:
        for packed in filter(None, map(self._initial_data.get, names)):
            install_external_values(unpack_values(packed, self._namespace), may_mutate=False)

    def take_patches(self, module_names: Iterable[str]) -> dict[str, dict[str, object]]:
        """Return, by module, the attributes, except data, rebound or deleted since the last call."""
        patches = {}
        for name in sorted(self._definitions.keys() & set(module_names)):
            old, new = self._definitions[name], _list_definitions(name)
            self._definitions[name] = new
            rebound = {path: value for path, value in new.items() if old.get(path) is not value}
            if patch := dict.fromkeys(sorted(old.keys() - new.keys())) | rebound:
                patches[name] = patch
        return patches

    def is_opaque(self, package: str) -> bool:
        """Return whether the local `package` has state that cannot be read, as in native code."""
        return self._watch.is_opaque(package) or (is_local_module(package) and _has_extension(package))

    def inherit_cached_inputs(
        self,
        module_names: Iterable[str],
        values: Iterable[object],
        observations: Iterable[Observation],
        volatile_reasons: Iterable[VolatileReason],
    ) -> tuple[set[Observation], set[VolatileReason]]:
        """Return a cell's observations and volatile reasons, with those hidden by `functools` caches.

        A cell that hits such a cache, among `values` or in `module_names`, opens no file. It inherits
        the inputs of the cells that filled the cache.
        """
        own_observations, own_reasons = set(observations), set(volatile_reasons)
        all_observations, all_reasons = set(own_observations), set(own_reasons)
        for function in _find_cached_functions(module_names, values):
            hit_count, miss_count = function.cache_info()[:2]
            previous_hit_count, previous_miss_count = self._cache_usage.get(function, (0, 0))
            self._cache_usage[function] = hit_count, miss_count
            cached_observations, cached_reasons = self._cached_inputs.setdefault(function, (set(), set()))
            if hit_count != previous_hit_count:
                all_observations |= cached_observations
                all_reasons |= cached_reasons
            if miss_count != previous_miss_count:
                cached_observations |= own_observations
                cached_reasons |= own_reasons
        return all_observations, all_reasons

    def add_repeated_inputs(self, observations: list[Observation]) -> None:
        """Attribute the inputs of a restored cell to the caches that its replay or its imports filled."""
        for function in _find_cached_functions(self.import_digests, ()):
            if function.cache_info().misses != self._cache_usage.get(function, (0, 0))[1]:
                self._cached_inputs.setdefault(function, (set(), set()))[0].update(observations)

    def has_resources(self, module_name: str) -> bool:
        """Return whether the import of the local module left a global that cannot be serialized."""
        return module_name in map(get_owner_module, self.initial_resources)

    def record_dynamic_import(self, name: str) -> None:
        """Count the use of an imported module that no code names."""
        if is_recording() and name in sys.modules and is_local_module(name):
            self.loaded_names.append(name)

    def _import_by_name(self, original: Any, *arguments: Any, **keywords: Any) -> Any:
        module = original(*arguments, **keywords)
        self.record_dynamic_import(getattr(module, "__name__", "sys"))
        return module

    def _handle_import(self, name: str, path: str) -> None:
        """A variable is saved with the name of its module, so a cell that reassigns the name is a reload."""
        previous_module, module = self._modules.get(name), sys.modules.get(name)
        is_own_module = any(load.name == name for load in self.loads)
        # An import that failed has left no definitions.
        if previous_module not in (None, module) and self._definitions.get(name) and not is_own_module:
            self.reloaded_names.append(name)
            displaced = replace_modules({name: previous_module})
            try:
                self._load_holders(name)
            finally:
                replace_modules(displaced)
        self._modules[name] = module
        self.loads.append(
            ModuleLoad(name, path, self._describe_search_path(), self._hash_assigned_variables())
        )

    def _handle_load(self, name: str, source: bytes, is_reload: bool) -> None:
        if b"__file__" in source:
            # The tracer does not see the imports that are repeated between cells.
            tracing_state.has_module_location = True
        # An import that failed has left no definitions.
        if self._sources.get(name, source) != source and self._definitions.get(name):
            self.edited_names.add(name)
        self._sources[name] = source
        self._unrecorded_names.append(name)
        (self.reloaded_names if is_reload else self.loaded_names).append(name)


def has_module_path(pickles: Iterable[bytes], directory: str) -> bool:
    """Return whether `pickles` have a path in `directory` that a module may have derived from `__file__`."""
    return tracing_state.has_module_location and any(
        _hash_relocated_pickle(pickle, directory) for pickle in pickles
    )


def iterate_nearby_paths(pickles: Iterable[bytes], directory: str) -> Iterator[str]:
    """Yield the strings and `Path` objects in `pickles` that have the top-level directory of `directory`."""
    top_name = directory.split("/")[1]
    for pickle in pickles:
        operations = _list_operations(pickle) if top_name.encode(errors="surrogatepass") in pickle else []
        for is_text, group in itertools.groupby(operations, lambda item: isinstance(item, str)):
            texts = list(map(str, group)) if is_text else []
            if "/" in texts:
                texts.append("/" + "/".join(texts[texts.index("/") + 1 :]))
            for text in texts:
                if f"{text}/".startswith(f"/{top_name}/") and "\0" not in text:
                    yield os.path.normpath(text)


def _hash_relocated_pickle(pickle: bytes, directory: str) -> bytes:
    """Return a digest of `pickle` that is the same in a copy of the notebook's `directory`.

    Return b"" if `pickle` has no path in `directory`. A `Path` may be pickled as a tuple of its parts.
    """
    parts = pathlib.PurePath(directory).parts
    if not all(part.encode(errors="surrogatepass") in pickle for part in parts):
        return b""
    text = ascii(_list_operations(pickle))
    relocated_text = text.replace(ascii(directory)[1:-1], "\0").replace(ascii(list(parts))[1:-1], "\1")
    return hash_parts(relocated_text.encode()) if relocated_text != text else b""


def _list_operations(pickle: bytes) -> list[object]:
    """Return the operations of `pickle` in a form that does not depend on the length or number of strings.

    A reference to a memoized string becomes that string, and other references count only other objects.
    """
    operations: list[object] = []
    memo: list[object] = []
    object_count = 0
    for opcode, argument, _ in pickletools.genops(pickle):
        if opcode.name == "MEMOIZE":
            is_string = isinstance(operations[-1], str)
            object_count += not is_string
            memo.append(operations[-1] if is_string else ("GET", object_count))
        elif opcode.name.endswith("BINGET") and isinstance(argument, int):
            operations.append(memo[argument])
        elif opcode.name != "FRAME":
            operations.append(argument if isinstance(argument, str | bytes) else (opcode.name, argument))
    return operations


def _list_definitions(module_name: str) -> dict[str, object]:
    """Return the attributes of a module and its classes, with None for those that are external variables."""
    attributes = dict(getattr(sys.modules.get(module_name), "__dict__", {}))
    for name, value in list(attributes.items()):
        if issubclass(type(value), type) and value.__module__ == module_name:
            attributes |= {f"{name}.{key}": item for key, item in vars(value).items()}
    data = collect_external_values([module_name])
    return {
        path: None if f"{module_name}:{path}" in data else value
        for path, value in attributes.items()
        if path.rpartition(".")[2] not in BOOKKEEPING_NAMES and f"{module_name}.{path}" not in sys.modules
    }


def _has_extension(package: str) -> bool:
    modules = [
        module
        for name, module in list(sys.modules.items())
        if name.startswith(package) and get_package(name) == package
    ]
    return any(str(getattr(module, "__file__", "")).endswith(tuple(EXTENSION_SUFFIXES)) for module in modules)


def _find_cached_functions(module_names: Iterable[str], values: Iterable[object]) -> set[Any]:
    scopes = {name: getattr(sys.modules.get(name), "__dict__", {}) for name in module_names}
    functions = {item for name, scope in scopes.items() for item in find_cached_functions(scope, name)}
    for value in values:
        if type(value) in (FunctionType, CACHED_FUNCTION_TYPE) or issubclass(type(value), type):
            functions.update(find_cached_functions({"": value}, value.__module__))
    return functions
