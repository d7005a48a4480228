"""The values of a state that exist in this process, loaded on first use."""

import re
import threading
from collections.abc import Iterable
from typing import Any, Protocol

from recell.fingerprint.context import copy_loaded_arrays
from recell.formats.content import ContentStore
from recell.formats.errors import SerializationError
from recell.notebook.deferred_imports import DeferredImports
from recell.notebook.external_variables import install_external_values
from recell.notebook.group_values import deserialize_group
from recell.notebook.lazy_arrays import is_filled
from recell.notebook.live_classes import LiveClasses, find_class_variables
from recell.notebook.namespace import Namespace
from recell.notebook.records import Variable, get_owner_module
from recell.notebook.shared_indexes import SharedIndexes
from recell.notebook.state import Binding, Origin, State
from recell.notebook.value_description import hash_live_values
from recell.tracing.scope import suspend_tracing

# A smaller value is hashed again when loaded, so that an unstable encoding is not taken for a mutation.
MAX_REHASHED_SIZE = 2**20

_INTERPRETER_NAMES = re.compile(
    r"__(annotations|builtins?|doc|file|loader|name|package|session|spec|vsc_ipynb_file|warningregistry)__"
    r"|__pd_eval_local_.*|_i+|_i?\d+|_[iod]h"
)
_MISSING = object()


def is_tracked_name(name: object) -> bool:
    """Return whether `name` can be a notebook variable. Python, IPython and pandas own the others."""
    return isinstance(name, str) and not (name.startswith("_") and _INTERPRETER_NAMES.fullmatch(name))


class ValueRestorer(Protocol):
    """Does what the store alone cannot."""

    def prepare_modules(self, module_names: set[str]) -> None:
        """Bring the libraries of `module_names` to their present state, before code uses them."""

    def rebuild_group(self, binding: Binding, cause: str) -> dict[str, Any]:
        """Return the values of a group that cannot be loaded."""

    def fill_cache(self, cache: Any, origin: Origin, expected_digest: bytes) -> None:
        """Read the data that the cell `origin` left in an array cache of xarray."""


class LiveVariables:
    """Keeps `namespace` equal to the loaded part of `state`.

    `shell_values` are the bindings that IPython adds to the namespace.
    """

    def __init__(
        self,
        namespace: Namespace,
        shell_values: dict[str, Any],
        store: ContentStore,
        imports: DeferredImports,
        restorer: ValueRestorer,
    ) -> None:
        self.namespace = namespace
        self.imports = imports
        self.indexes = SharedIndexes()
        self.classes = LiveClasses(namespace.globals)
        self.state = State()
        self._shell_values = shell_values
        self._store = store
        self._restorer = restorer
        self._values: dict[Binding, dict[str, Any]] = {}
        self._digests: dict[Binding, dict[str, bytes]] = {}
        self._lock = threading.RLock()

    def activate_state(self, state: State, values: dict[Binding, dict[str, Any]] | None = None) -> None:
        """Switch to `state`. Loaded groups that it shares are kept, and `values` adds further ones."""
        with self._lock:
            candidates = self._values | (values or {})
            self._values = {}
            for binding, members in candidates.items():
                names = state.list_members(binding)
                if names and all(name in members for name in names):
                    self._values[binding] = {name: members[name] for name in names}
            self._digests = {key: value for key, value in self._digests.items() if key in self._values}
            self.indexes.retain_variables(self._values)
            self.state = state
            loaded = self.get_loaded_values()
            self.classes.reset_classes(self._list_variables(self._values))
            for name in self.collect_namespace_values().keys() - loaded.keys():
                self.namespace.discard(name)
            self.namespace.update(
                {name: value for name, value in loaded.items() if not get_owner_module(name)}
            )

    def discard_values(self, bindings: Iterable[Binding]) -> None:
        """Drop the objects of `bindings`, which a cell may have mutated."""
        for binding in bindings:
            self._values.pop(binding, None)

    def release_value(self, name: str) -> None:
        """Drop the earlier value of `name`, which a cell is replacing unread, so that it can be finalized."""
        if (binding := self.state.bindings.get(name)) and name in (members := self._values.get(binding, {})):
            if issubclass(type(members[name]), type):
                return
            del members[name]
            self.indexes.add_variable(binding, name, [])

    def is_loaded(self, binding: Binding) -> bool:
        return binding in self._values

    def get_loaded_values(self) -> dict[str, Any]:
        """Return the loaded variables of `state`, whatever a running cell has rebound since."""
        return {name: value for members in list(self._values.values()) for name, value in members.items()}

    def get_live_digest(self, name: str) -> bytes:
        """Return the digest that the loaded variable `name` has while it is unmodified."""
        binding = self.state.bindings[name]
        return self._digests.get(binding, {}).get(name) or binding.group.variables[name].digest

    def collect_namespace_values(self) -> dict[str, Any]:
        """Return the notebook variables that are in the namespace now."""
        return {
            name: value
            for name, value in self.namespace.copy_values().items()
            if is_tracked_name(name) and self._shell_values.get(name, _MISSING) is not value
        }

    def load_variables(self, names: Iterable[str], overwritten_names: Iterable[str] = ()) -> None:
        """Load the groups of `names` into the namespace, except the members in `overwritten_names`."""
        bindings = dict.fromkeys(self.state.bindings[name] for name in names if name in self.state.bindings)
        for binding in (pending := list(bindings)):
            for name in find_class_variables(self.state, self._list_variables([binding])):
                if self.state.bindings[name] not in bindings:
                    bindings[self.state.bindings[name]] = None
                    pending.append(self.state.bindings[name])
        modules = {
            name
            for item in bindings
            for variable in item.group.variables.values()
            for name in variable.modules
        }
        if all(map(self.is_loaded, bindings)):
            self._restorer.prepare_modules(modules)
        else:
            self._load_groups(list(bindings), modules, overwritten_names)
        self.classes.watch_classes(self._list_variables(bindings))
        if cached_arrays := self.state.cached_arrays:
            members = [name for binding in bindings for name in self.state.list_members(binding)]
            for _, (cache, token, _) in self.indexes.iterate_indexes(self.state, members):
                if token in cached_arrays and not is_filled(cache):
                    self._restorer.fill_cache(cache, *cached_arrays[token])

    def reload_for_resizing(self, names: Iterable[str]) -> set[str]:
        """Load the groups of `names` again, with arrays that own their memory.

        Return the variables that are arrays. Only the namespace references them, so the cell must save them.
        """
        bindings = {self.state.bindings[name] for name in names}
        members = [name for binding in bindings for name in self.state.list_members(binding)]
        self.state.wait_until_saved(members)
        self.discard_values(bindings)
        for name in members:
            self.namespace.discard(name)
        with copy_loaded_arrays():
            self.load_variables(members)
        released_names: set[str] = set()
        for binding in bindings:
            if all(item.type_name == "numpy.ndarray" for item in self._list_variables([binding])):
                released_names.update(self._values[binding])
                self._values[binding].clear()
        return released_names

    def _list_variables(self, bindings: Iterable[Binding]) -> list[Variable]:
        return [item.group.variables[name] for item in bindings for name in self.state.list_members(item)]

    def _load_groups(
        self, bindings: list[Binding], modules: set[str], overwritten_names: Iterable[str]
    ) -> None:
        with self._lock, suspend_tracing():
            self.imports.complete_imports(modules)
            self._restorer.prepare_modules(modules)
            # Rebuilding comes first: it also provides the classes of the rebuilt objects.
            for binding in bindings:
                if not self.is_loaded(binding) and (cause := self._find_serialization_error(binding)):
                    self.install_values(
                        binding, self._restorer.rebuild_group(binding, cause), overwritten_names
                    )
            stored = [binding for binding in bindings if not self.is_loaded(binding)]
            payloads = self._store.get([binding.group.content for binding in stored])
            for binding, frames in zip(stored, payloads, strict=True):
                try:
                    values = deserialize_group(binding.group, frames, self.namespace.globals)
                except SerializationError as error:
                    values = self._restorer.rebuild_group(
                        binding, f"{', '.join(binding.group.variables)} ({error})"
                    )
                self.install_values(binding, values, overwritten_names)

    def install_values(
        self, binding: Binding, values: dict[str, Any], overwritten_names: Iterable[str] = ()
    ) -> None:
        """Make `values` the objects of `binding`, unless it has some."""
        if self.is_loaded(binding):
            return
        values = install_external_values({name: values[name] for name in self.state.list_members(binding)})
        self._values[binding] = values
        self.indexes.attach_loaded_values(binding, values, self.namespace.globals)
        if all(
            item.size <= MAX_REHASHED_SIZE and not item.error for item in binding.group.variables.values()
        ):
            self._digests[binding] = hash_live_values(values, self.namespace.globals)
        skipped = {*overwritten_names, *self.collect_namespace_values()}
        self.namespace.update(
            {
                name: value
                for name, value in values.items()
                if name not in skipped and not get_owner_module(name)
            }
        )

    def _find_serialization_error(self, binding: Binding) -> str:
        for name in self.state.list_members(binding):
            if error := binding.group.variables[name].error:
                return f"{name} ({error})"
        return ""
