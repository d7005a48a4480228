"""The values of a state that exist in this process, loaded on first use."""

import contextlib
import functools
import itertools
import operator
import re
import sys
import threading
import weakref
from collections.abc import Iterable
from typing import Any, Protocol

from recell.fingerprint.context import copy_loaded_arrays
from recell.formats.content import ContentStore, get_size
from recell.formats.errors import SerializationError
from recell.formats.stopwatch import preparation_time
from recell.notebook.interrupts import defer_first_interrupt
from recell.notebook.libraries.deferred_imports import DeferredImports
from recell.notebook.records import Group, Variable, get_owner_module
from recell.notebook.replay.errors import record_engine_errors
from recell.notebook.restored_datasets import (
    close_reopened_files,
    install_dataset_hooks,
    open_loaded_datasets,
)
from recell.notebook.state import Binding, Origin, State
from recell.notebook.variables.continued_values import bind_group
from recell.notebook.variables.external_variables import install_external_values
from recell.notebook.variables.group_values import deserialize_group
from recell.notebook.variables.lazy_arrays import is_array_cache, is_filled
from recell.notebook.variables.live_classes import LiveClasses, find_class_variables
from recell.notebook.variables.namespace import Namespace
from recell.notebook.variables.shared_indexes import SharedIndexes
from recell.notebook.variables.value_description import hash_live_values
from recell.tracing.scope import suspend_tracing

# A smaller value is hashed again when loaded, so that an unstable encoding is not taken for a mutation.
MAX_REHASHED_SIZE = 2**20

# The arrays of a smaller group are copied out of the fetched buffer, so that they own their memory.
MAX_COPIED_SIZE = 64 * 2**20
_INTERPRETER_NAMES = re.compile(
    r"__(annotations|builtins?|doc|file|loader|name|package|session|spec|vsc_ipynb_file|warningregistry)__"
    r"|__pd_eval_local_.*|_i+|_i?\d+|_[iod]h"
)
_MISSING = object()

GroupValues = dict[Binding, dict[str, Any]]


def is_saved_ref_list(group: Group) -> bool:
    """Such a value is immutable and shares nothing, so reading it needs no pass over its items."""
    variables = list(group.variables.values())
    return len(variables) == 1 and variables[0].type_name == "recell.RefList" and not variables[0].error


@functools.cache
def is_tracked_name(name: object) -> bool:
    """Return whether `name` can be a notebook variable. Python, IPython and pandas own the others."""
    return isinstance(name, str) and not (name.startswith("_") and _INTERPRETER_NAMES.fullmatch(name))


def _is_buffer_view(value: Any) -> bool:
    return (
        type(value) is getattr(sys.modules.get("numpy"), "ndarray", None)
        and value.flags.forc
        and not value.flags.owndata
    )


def list_rebound_names(earlier: dict[str, Any], later: dict[str, Any]) -> list[str]:
    """Return the names that `later` binds to other objects than `earlier` does, with no loop in Python."""
    earlier_values = map(earlier.get, later, itertools.repeat(_MISSING))
    return list(itertools.compress(later, map(operator.is_not, earlier_values, later.values())))


class ValueRestorer(Protocol):
    """Does what its `store` alone cannot."""

    store: ContentStore

    def prepare_use(self, state: State, bindings: list[Binding], module_names: set[str]) -> None:
        """Replay the cells that code needs before it uses `bindings` and `module_names` in `state`."""

    def take_replayed_values(self, binding: Binding) -> dict[str, Any] | None:
        """Return the objects of `binding`, if a replay made them."""

    def rebuild_group(self, state: State, binding: Binding) -> dict[str, Any]:
        """Return the objects of a group that cannot be loaded."""

    def fill_cache(self, cache: Any, origin: Origin, expected_digest: bytes) -> None:
        """Read the data that the cell `origin` left in an array cache of xarray."""


class LiveVariables:
    """Keeps `namespace` equal to the loaded part of `state`.

    `shell_values` are the bindings that IPython adds to the namespace. `is_accessed` is set by whoever lets
    code use the namespace. The variables of a replay are copies, and have `is_replay` set.
    """

    def __init__(
        self,
        namespace: Namespace,
        shell_values: dict[str, Any],
        imports: DeferredImports,
        restorer: ValueRestorer,
    ) -> None:
        install_dataset_hooks()
        self.namespace = namespace
        self.imports = imports
        self.indexes = SharedIndexes()
        self.classes = LiveClasses(namespace.globals)
        self.state = State()
        self.is_replay = self.is_accessed = False
        # Running threads use these globals, and may rebind them at any time.
        self.thread_names: set[str] = set()
        self._shell_values = shell_values
        self._restorer = restorer
        self._values: dict[Binding, dict[str, Any]] = {}
        self._digests: dict[Binding, dict[str, bytes]] = {}
        # The id of each array that only the namespace references.
        self._lent_ids: dict[str, int] = {}
        # By id, the loaded arrays that use the fetched buffer of their group, in which they are alone.
        self._uncopied_arrays = weakref.WeakValueDictionary[int, Any]()
        self._incomplete_groups: set[Binding] = set()
        # With the namespace's written names, these are all whose loaded and present objects may differ.
        self._unsettled_names: set[str] = set()
        self._callable_groups: set[Binding] = set()
        self._lock = threading.RLock()

    def activate_state(self, state: State, values: dict[Binding, dict[str, Any]] | None = None) -> None:
        """Switch to `state`. Loaded groups that it shares are kept, and `values` adds further ones."""
        if state is self.state and not (values or self.is_accessed):
            return
        with self._lock, defer_first_interrupt():
            self.is_accessed = False
            self.reclaim_arrays()
            self._values |= values or {}
            for binding in self._list_affected_groups(state, values or {}):
                names, members = state.list_members(binding), self._values[binding]
                self._unsettled_names.update(binding.group.variables)
                if names and all(name in members for name in names):
                    self._set_members(binding, {name: members[name] for name in names})
                    self.indexes.discard_variables(binding, binding.group.variables.keys() - names)
                else:
                    self.discard_values([binding])
            kept_names = self._find_kept_names(state)
            self.state = state
            self.indexes.release_stand_ins()
            self.classes.reset_classes(lambda: self._list_variables(self._values))
            written_names = self.namespace.get_written_names()
            self.namespace.write_log.reset()
            loaded, present = self._pair_values(written_names)
            self._unsettled_names = kept_names
            for name in kept_names:
                loaded.pop(name, None)
                present.pop(name, None)
            for name in present.keys() - loaded.keys():
                self.namespace.discard(name)
            rebound = itertools.filterfalse(get_owner_module, list_rebound_names(present, loaded))
            self.namespace.update({name: loaded[name] for name in rebound})

    def _find_kept_names(self, state: State) -> set[str]:
        """Return the `thread_names` whose present values are at least as recent as those of `state`."""
        if self.is_replay:
            return set(self.thread_names)
        if not self.thread_names or state.list_origins_since(self.state) is None:
            self.thread_names.clear()  # The values of another branch apply until a cell is captured again.
            return set()
        bindings = state.bindings
        return {name for name in self.thread_names if name not in bindings or self.is_loaded(bindings[name])}

    def _list_affected_groups(self, state: State, new_groups: Iterable[Binding]) -> list[Binding]:
        """Return the loaded groups that may have other members in `state`. It is rarely all of them."""
        incomplete_groups, self._incomplete_groups = self._incomplete_groups, set()
        if (origins := state.list_origins_since(self.state)) is None:
            return list(self._values)
        names = (name for origin in origins for name in origin.record.list_written_names())
        replaced_groups = filter(None, map(self.state.bindings.get, names))
        return list(filter(self.is_loaded, incomplete_groups.union(new_groups, replaced_groups)))

    def discard_values(self, bindings: Iterable[Binding]) -> None:
        """Drop the objects of `bindings`, which a cell may have mutated."""
        self.reclaim_arrays()
        for binding in bindings:
            self._values.pop(binding, None)
            self._digests.pop(binding, None)
            self._callable_groups.discard(binding)
            self._unsettled_names.update(binding.group.variables)
            self.indexes.discard_variables(binding, binding.group.variables)

    def release_value(self, name: str) -> None:
        """Drop the earlier value of `name`, which a cell is replacing unread, so that it can be finalized."""
        if (binding := self.state.bindings.get(name)) and name in (members := self._values.get(binding, {})):
            if issubclass(type(members[name]), type):
                return
            del members[name]
            self._unsettled_names.add(name)
            self._incomplete_groups.add(binding)
            self.indexes.add_variable(binding, name, [])

    def lend_arrays(self, names: Iterable[str]) -> None:
        """Drop this object's references to the arrays among `names`, which a cell is about to use.

        numpy behaves differently for an array that has another reference: it refuses to resize it.
        """
        for name in names:
            members = self._values.get(self.state.bindings[name], {}) if name in self.state.bindings else {}
            if type(members.get(name)).__name__ == "ndarray" and self.namespace.get(name) is members[name]:
                self._lent_ids[name] = id(members.pop(name))
                self._unsettled_names.add(name)
                self._incomplete_groups.add(self.state.bindings[name])

    def copy_lent_arrays(self) -> None:
        """Give each lent array memory of its own, which `resize` needs, unless it has another holder."""
        for name, key in list(self._lent_ids.items()):
            array = self._uncopied_arrays.get(key)
            # The namespace, `array` and the argument reference it. Python 3.14 may not count a local one.
            is_bound = array is not None and self.namespace.get(name) is array
            if array is not None and is_bound and sys.getrefcount(self.namespace.get(name)) == 3:
                copy = array.copy("A")
                copy.flags.writeable = array.flags.writeable
                self.namespace.update({name: copy})
                self._lent_ids[name] = id(copy)

    def reclaim_arrays(self, names: Iterable[str] | None = None) -> None:
        """Undo `lend_arrays` for `names`, by default for all, unless they were rebound unobserved."""
        for name in list(self._lent_ids) if names is None else names:
            if self._lent_ids.pop(name, None) == id(value := self.namespace.get(name)):
                self._values[self.state.bindings[name]][name] = value

    def get_groups(self) -> GroupValues:
        """Return the loaded groups. The caller must not modify the result."""
        self.reclaim_arrays(
            name for name in list(self._lent_ids) if self.state.is_unsaved(self.state.bindings[name])
        )
        return self._values

    def is_loaded(self, binding: Binding) -> bool:
        return binding in self._values

    def get_loaded_values(self) -> dict[str, Any]:
        """Return the loaded variables of `state`, whatever a running cell has rebound since."""
        self.reclaim_arrays()
        return functools.reduce(operator.ior, list(self._values.values()), {})

    def get_live_digest(self, name: str) -> bytes:
        """Return the digest that the loaded variable `name` has while it is unmodified."""
        binding = self.state.bindings[name]
        return self._digests.get(binding, {}).get(name) or binding.group.variables[name].digest

    def collect_namespace_values(self) -> dict[str, Any]:
        """Return the notebook variables that are in the namespace now."""
        return self._keep_variables(self.namespace.copy_values())

    def _keep_variables(self, values: dict[str, Any]) -> dict[str, Any]:
        for name in values.keys() & self._shell_values.keys():
            if values[name] is self._shell_values.get(name, _MISSING):
                del values[name]
        for name in list(itertools.filterfalse(is_tracked_name, values)):
            del values[name]
        return values

    def compare_values(self, names: Iterable[str]) -> tuple[dict[str, Any], dict[str, Any]]:
        """Return `get_loaded_values()` and `collect_namespace_values()`, or at least their relevant parts.

        Those are the groups of `names`, and each variable in which the two differ.
        """
        if (selected_names := self.namespace.get_written_names()) is not None:
            for name in names:
                binding = self.state.bindings.get(name)
                selected_names.update(binding.group.variables if binding else [name])
        return self._pair_values(selected_names)

    def _pair_values(self, names: set[str] | None) -> tuple[dict[str, Any], dict[str, Any]]:
        if names is None:
            return self.get_loaded_values(), self.collect_namespace_values()
        self.reclaim_arrays()
        names, bindings, namespace = names | self._unsettled_names, self.state.bindings, self.namespace
        groups = {name: self._values.get(bindings[name], {}) for name in names if name in bindings}
        bound_names = namespace.write_log.sort_names(filter(namespace.__contains__, names))
        return (
            {name: members[name] for name, members in groups.items() if name in members},
            self._keep_variables({name: namespace.get(name) for name in bound_names}),
        )

    def list_callables(self) -> list[Any]:
        """Return the loaded values that are callable."""
        groups = (self._values[binding].values() for binding in self._callable_groups)
        return list(filter(callable, itertools.chain.from_iterable(groups)))

    def _set_members(self, binding: Binding, members: dict[str, Any]) -> None:
        self._values[binding] = members
        self._unsettled_names.update(members)
        if any(map(callable, members.values())):
            self._callable_groups.add(binding)

    def has_rebound_names(self) -> bool:
        """Return whether code has bound or deleted a notebook variable, even unobserved."""
        loaded, present = self.compare_values(())
        external_count = len(loaded.keys() & self.state.external_names)
        return len(loaded) - external_count != len(present) or bool(list_rebound_names(loaded, present))

    def load_variables(self, names: Iterable[str], overwritten_names: Iterable[str] = ()) -> None:
        """Load the groups of `names` into the namespace, except the members in `overwritten_names`."""
        bound_names = self.state.sort_for_loading(filter(self.state.bindings.__contains__, names))
        bindings = dict.fromkeys(self.state.bindings[name] for name in bound_names)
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
        if missing := [binding for binding in bindings if not self.is_loaded(binding)]:
            self._load_groups(missing, modules, overwritten_names)
        else:
            self._restorer.prepare_use(self.state, [], modules)
        self.classes.watch_classes(self._list_variables(bindings))
        members = [name for binding in bindings for name in self.state.list_members(binding)]
        self.indexes.complete_block_references(self.state, members)
        if cached_arrays := self.state.cached_arrays:
            with suspend_tracing(), close_reopened_files():
                for _, (cache, token, *_) in self.indexes.iterate_indexes(self.state, members):
                    if token in cached_arrays and is_array_cache(cache) and not is_filled(cache):
                        self._restorer.fill_cache(cache, *cached_arrays[token])

    def load_stored_group(self, binding: Binding, overwritten_names: Iterable[str]) -> None:
        """As `load_variables`, for a group without notebook code. Do nothing if it cannot be deserialized."""
        modules = {name for variable in binding.group.variables.values() for name in variable.modules}
        self._load_groups([binding], modules, overwritten_names, can_rebuild=False)

    def _list_variables(self, bindings: Iterable[Binding]) -> list[Variable]:
        return [item.group.variables[name] for item in bindings for name in self.state.list_members(item)]

    def _load_groups(
        self,
        bindings: list[Binding],
        modules: set[str],
        overwritten_names: Iterable[str],
        can_rebuild: bool = True,
    ) -> None:
        with self._lock, suspend_tracing(), preparation_time, record_engine_errors():
            self._restorer.prepare_use(self.state, bindings, modules)
            # Replayed groups come first, so that the loaded ones get the same classes.
            for binding in bindings:
                values = self._restorer.take_replayed_values(binding)
                if values is None and self.state.is_unsaved(binding) and not self.is_loaded(binding):
                    values = self._restorer.rebuild_group(self.state, binding)
                if values is not None:
                    self.install_values(binding, values, overwritten_names)
            stored = [binding for binding in bindings if not self.is_loaded(binding)]
            payloads = self._restorer.store.get([binding.group.content for binding in stored])
            for binding, frames in zip(stored, payloads, strict=True):
                is_small = get_size(binding.group.content) <= MAX_COPIED_SIZE
                try:
                    # Unpickling imports modules, which an interrupt would leave partly initialized.
                    with (
                        open_loaded_datasets(binding.group),
                        bind_group(binding.origin, self._restorer.store),
                        defer_first_interrupt(),
                        copy_loaded_arrays() if is_small else contextlib.nullcontext(),
                    ):
                        values = deserialize_group(binding.group, frames, self.namespace.globals)
                except SerializationError:
                    if not can_rebuild:
                        continue
                    values = self._restorer.rebuild_group(self.state, binding)
                else:
                    if not is_small and len(values) == 1:
                        self._uncopied_arrays.update(
                            {id(item): item for item in values.values() if _is_buffer_view(item)}
                        )
                self.install_values(binding, values, overwritten_names)

    def install_values(
        self, binding: Binding, values: dict[str, Any], overwritten_names: Iterable[str] = ()
    ) -> None:
        """Make `values` the objects of `binding`, unless it has some."""
        if self.is_loaded(binding):
            return
        with defer_first_interrupt():
            try:
                self._bind_members(binding, values, overwritten_names)
            except BaseException:  # A loaded variable that the namespace lacks would count as deleted.
                self.discard_values([binding])
                raise

    def _bind_members(
        self, binding: Binding, values: dict[str, Any], overwritten_names: Iterable[str]
    ) -> None:
        members = {name: values[name] for name in self.state.list_members(binding)}
        values = install_external_values(members, may_mutate=not self.is_replay)
        self._set_members(binding, values)
        self.indexes.attach_loaded_values(binding, values, self.namespace.globals)
        if not is_saved_ref_list(binding.group) and all(
            item.size <= MAX_REHASHED_SIZE and not item.error for item in binding.group.variables.values()
        ):
            self._digests[binding] = hash_live_values(values, self.namespace.globals)
        bound = {name: self.namespace.get(name) for name in values if name in self.namespace}
        skipped = {*overwritten_names, *self._keep_variables(bound)}
        if self.is_replay:
            skipped |= self.thread_names
        self.namespace.update(
            {
                name: value
                for name, value in values.items()
                if name not in skipped and not get_owner_module(name)
            }
        )
