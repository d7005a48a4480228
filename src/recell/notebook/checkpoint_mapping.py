"""`recell.load_checkpoint`: the variables of a checkpoint as a lazily loaded mapping."""

import builtins
import functools
from collections.abc import Iterator, Mapping
from typing import Any

from recell.client.dask.lazy_values import LAZY_PACKAGES, ValueInputs
from recell.client.dask.persisted_blocks import has_modifications
from recell.client.dask.sample_counts import list_counted_functions
from recell.client.recorded_inputs import LoadedInputs
from recell.client.session import Session, get_session
from recell.fingerprint.files import checks_file_states
from recell.fingerprint.input_binding import bind_inputs
from recell.fingerprint.legacy_stores import install_legacy_store_hook
from recell.fingerprint.library_objects import copy_selector, get_holding_module
from recell.fingerprint.modules import is_local_module
from recell.formats.context_variables import use_value
from recell.formats.errors import InputChangedError, SerializationError
from recell.formats.module_names import get_package
from recell.notebook.checkpoints import StoredCheckpoint, find_checkpoint
from recell.notebook.libraries.held_objects import get_holder_setting
from recell.notebook.libraries.local_modules import find_import_closure, find_source_path, hash_local_module
from recell.notebook.records import Group, ReadKind
from recell.notebook.state import Binding, Origin
from recell.notebook.variables.external_variables import install_external_values
from recell.notebook.variables.group_values import deserialize_group
from recell.notebook.variables.value_description import hash_live_values
from recell.tracing.scope import mark_volatile


class CheckpointMapping(Mapping[str, Any]):
    """Read-only. Reading a function also loads the variables and the module data that it uses."""

    def __init__(self, checkpoint: StoredCheckpoint, last_index: int | None, session: Session) -> None:
        self._checkpoint = checkpoint
        self._state = checkpoint.build_state(last_index)
        self._variables = self._state.get_variables()
        self._store = session.store
        self._cells = [cell for _, cell in checkpoint.list_cells(last_index)]
        session.protect_checkpoint(checkpoint.run)
        cells = [(cell.entry, cell.record.volatile_reasons) for cell in self._cells]
        create_inputs = functools.partial(ValueInputs, session.file_view, checkpoint.run, cells)
        self._inputs = create_inputs()
        self._get_strict_inputs = functools.cache(lambda: create_inputs(accepts_updates=False))
        self._random_functions = list_counted_functions(checkpoint.build_state(None).settings)
        self._loaded_bindings: set[Binding] = set()
        self._errors: dict[str, SerializationError] = {}
        self._library_objects: dict[str, Any] = {}
        self._namespace: dict[str, Any] = {"__name__": "__main__", "__builtins__": builtins}

    def __getitem__(self, name: str) -> Any:
        if name not in self._variables:
            raise KeyError(name)
        names = self._state.sort_for_loading(self._state.find_global_closure([name]) & self._variables.keys())
        modules = {module for required_name in names for module in self._variables[required_name].modules}
        for required_name in [
            *(item for module in modules for item in self._state.list_names(module)),
            *names,
        ]:
            binding = self._state.bindings[required_name]
            try:
                self._prepare_variable(binding, required_name)
                self._load_group(binding)
                if required_name in self._errors:
                    raise self._errors[required_name]
            except SerializationError as error:
                user = "" if required_name == name else f", which {name!r} uses,"
                raise SerializationError(
                    f"The variable {required_name!r} of cell {binding.origin.index}{user} "
                    f"cannot be loaded: {error}"
                ) from error
        if "dask" in map(get_package, modules):
            self._check_modules(modules)
        return self._namespace[name]

    def _select_inputs(self, origin: Origin) -> LoadedInputs:
        """A value may read an updated file only if the run had seen that content when it saved the value."""
        is_earlier = origin.position < self._inputs.last_update_index
        inputs = self._get_strict_inputs() if is_earlier else self._inputs
        inputs.random_functions = self._random_functions
        return inputs

    def _check_modules(self, module_names: set[str]) -> None:
        """Raise InputChangedError if a graph that uses `module_names` may run edited code."""
        digests = {
            item.read.name.partition(" ")[0]: item.state
            for cell in self._cells
            for item in cell.record.dependencies
            if item.read.kind is ReadKind.LOCAL_MODULE
        }
        for name in sorted(find_import_closure(filter(is_local_module, module_names)) & digests.keys()):
            if (path := find_source_path(name)) and hash_local_module(name) != digests[name]:
                raise InputChangedError(path)

    def _prepare_variable(self, binding: Binding, name: str) -> None:
        """Load the objects of libraries that `name` holds and that later cells changed."""
        variable = binding.group.variables[name]
        if variable.error:
            raise SerializationError(f"it was not saved: {variable.error}")
        if has_modifications(self._state.settings) and "dask" in map(get_package, variable.modules):
            raise SerializationError("a function has modified persisted Dask blocks, which it may hold")
        for key in filter(get_holding_module, variable.global_names):
            if key not in self._library_objects and (group := self._find_later_copy(key, binding.origin)):
                self._library_objects |= self._decode_group(group, binding.origin)

    def _find_later_copy(self, key: str, holder: Origin) -> Group | None:
        """Return the last copy of the library's object `key` that a cell after `holder` saved, if any."""
        setting = get_holder_setting(key)
        for origin in (self._state.list_origins_since(holder.state) or [])[:-1]:
            if setting in origin.record.settings:
                group = origin.record.library_objects.get(setting, {key: Group({})}).get(key)
                if group and not group.content:
                    raise SerializationError(
                        f"it holds an object of {get_holding_module(key)}, "
                        f"which cell {origin.index} may have changed"
                    )
                if group:
                    return group
        return None

    def _decode_group(self, group: Group, origin: Origin) -> dict[str, Any]:
        inputs = self._select_inputs(origin)
        with bind_inputs(inputs), use_value(copy_selector, self._library_objects.get):
            values = deserialize_group(group, self._store.get([group.content])[0], self._namespace)
        modules = {module for item in group.variables.values() for module in item.modules}
        if not LAZY_PACKAGES.isdisjoint(map(get_package, modules)):
            inputs.bind_values(values.values())
        return values

    def _decode_intact_members(self, group: Group, origin: Origin) -> dict[str, Any]:
        """Return the members of `group` that hold no changed file. A digest covers the content of those."""
        if len(group.variables) == 1:
            return {}
        with use_value(checks_file_states, False):
            values = self._decode_group(group, origin)
        digests = hash_live_values(values, self._namespace)
        return {
            name: value for name, value in values.items() if digests[name] == group.variables[name].digest
        }

    def _load_group(self, binding: Binding) -> None:
        if binding not in self._loaded_bindings and binding.group.content:
            try:
                values = self._decode_group(binding.group, binding.origin)
            except SerializationError as error:
                if not (values := self._decode_intact_members(binding.group, binding.origin)):
                    raise
                self._errors |= dict.fromkeys(set(self._state.list_members(binding)) - values.keys(), error)
            members = {name: values[name] for name in self._state.list_members(binding) if name in values}
            self._namespace |= install_external_values(members)
            self._loaded_bindings.add(binding)

    def __contains__(self, name: object) -> bool:
        return name in self._variables

    def __iter__(self) -> Iterator[str]:
        return iter(self._variables)

    def __len__(self) -> int:
        return len(self._variables)

    def __repr__(self) -> str:
        return f"<checkpoint {self._checkpoint.revision}: {', '.join(self)}>"


def load_checkpoint(name: str, cell: int | None = None) -> Mapping[str, Any]:
    """Return the variables of the notebook `name` after code cell `cell`, by default its last committed one.

    `name` may end in `~N` (N runs earlier) or `@DIGEST`. Values load on first access, which runs code
    of the checkpoint's author. Accessing a variable that could not be saved raises SerializationError.
    """
    session = get_session()
    mark_volatile(f"loaded the checkpoint {name}")
    checkpoint = find_checkpoint(session, name)
    checkpoint.report_early_release()
    return open_checkpoint(checkpoint, cell, session)


def open_checkpoint(checkpoint: StoredCheckpoint, cell: int | None, session: Session) -> CheckpointMapping:
    if not all(item.record.cell_version for item in checkpoint.cells):
        install_legacy_store_hook()
    return CheckpointMapping(checkpoint, cell, session)
