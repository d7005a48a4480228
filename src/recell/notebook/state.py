"""The kernel's state as digests. Restoring a cell derives a new state and loads no value."""

import contextlib
from collections.abc import Callable, Container, Iterable
from dataclasses import dataclass, field

from recell.fingerprint.input_binding import InputBinding, bind_inputs, get_binding
from recell.formats.cached_property import cached_property
from recell.formats.class_keys import get_class_name
from recell.formats.digest import hash_parts
from recell.notebook.records import (
    CellRecord,
    Group,
    Import,
    IndexLink,
    Variable,
    get_owner_module,
)


@dataclass(eq=False)
class Origin:
    """A cell with the state that it started from: enough to execute it again and rebuild its values."""

    index: int
    source: str
    state: "State"
    # Is set until the cell is saved. It waits until a group has its final digests and may be mutated.
    wait_until_saved: Callable[[Group], object] | None = None
    # The versions of files that its values may read, if it was taken from a checkpoint unchecked.
    inputs: InputBinding | None = None
    # `State.apply_record` sets these two.
    record: CellRecord = field(init=False)
    bindings: list["Binding"] = field(init=False)

    @property
    def position(self) -> int:
        """The number of cells before this one."""
        return self.state.cell_count

    def bind_values(self) -> contextlib.AbstractContextManager[None]:
        """Bind to `inputs` the values that the calling thread loads or creates meanwhile."""
        return bind_inputs(self.inputs or get_binding())

    def list_inputs(self) -> list["Binding"]:
        """Return the groups that the cell read."""
        return list(filter(None, map(self.state.bindings.get, self.record.list_read_variables())))


# Identifies an index by the cell, the variable and the position at which it first appeared.
IndexToken = tuple[Origin, str, int]


@dataclass(eq=False)
class Binding:
    """One version of a group, compared by identity. Its members may be rebound one at a time."""

    group: Group
    origin: Origin

    def __post_init__(self) -> None:
        self.linked_tokens = {
            (name, position): _resolve_link(link, self.origin)
            for name, variable in self.group.variables.items()
            for position, link in variable.index_links.items()
        }

    def get_index_token(self, name: str, position: int) -> IndexToken:
        return self.linked_tokens.get((name, position), (self.origin, name, position))


def _resolve_link(link: IndexLink, origin: Origin) -> IndexToken:
    source = origin.state.bindings.get(link.name) if link.is_earlier else None
    return source.get_index_token(link.name, link.position) if source else (origin, link.name, link.position)


@dataclass(frozen=True, eq=False)
class State:
    """Immutable. `settings` has the process settings that differ from their defaults.

    `library_origins` are the cells that imported or may have changed a library, or that are replayed early.
    `imports` and `callback_names` are those of all records. `cached_arrays` has, for each filled array cache,
    the cell that filled it and the digest of its data.
    """

    bindings: dict[str, Binding] = field(default_factory=dict)
    settings: dict[str, bytes] = field(default_factory=dict)
    imports: tuple[Import, ...] = ()
    library_origins: tuple[Origin, ...] = ()
    callback_names: frozenset[str] = frozenset()
    cell_count: int = 0
    last_origin: Origin | None = None
    cached_arrays: dict[IndexToken, tuple[Origin, bytes]] = field(default_factory=dict)
    # The names in `bindings` that belong to modules. Every cell needs them, and few notebooks have any.
    external_names: tuple[str, ...] = ()

    def apply_record(self, record: CellRecord, origin: Origin) -> "State":
        """Return the state after the cell `origin`, whose changes `record` describes."""
        origin.record, origin.bindings = record, [Binding(group, origin) for group in record.groups]
        bindings = dict(self.bindings)
        for name in record.deleted_names:
            bindings.pop(name, None)
        for binding in origin.bindings:
            bindings.update(dict.fromkeys(binding.group.variables, binding))
        settings = {name: value for name, value in (self.settings | record.settings).items() if value}
        cached_arrays = {
            _resolve_link(link, origin): (origin, digest) for link, digest in record.cached_arrays
        }
        is_library_origin = (
            record.imports or record.library_changes or record.is_replayed_early or record.import_subjects
        )
        names = (*self.external_names, *record.list_written_names())
        return State(
            bindings,
            settings,
            self.imports + tuple(record.imports),
            self.library_origins + ((origin,) if is_library_origin else ()),
            self.callback_names.union(record.callback_names),
            self.cell_count + 1,
            origin,
            cached_arrays | self.cached_arrays,
            tuple(name for name in dict.fromkeys(names) if get_owner_module(name) and name in bindings),
        )

    def list_origins_since(self, earlier: "State") -> list[Origin] | None:
        """Return the cells that lead from `earlier` to this state, the last first, or None if none do."""
        state, origins = self, []
        while state.last_origin and state.cell_count > earlier.cell_count:
            origins.append(state.last_origin)
            state = state.last_origin.state
        return origins if state is earlier else None

    def has_import_inputs(self) -> bool:
        """Return whether a local module read a file while one of the cells imported it."""
        origin = self.last_origin
        while origin and not origin.record.import_inputs:
            origin = origin.state.last_origin
        return origin is not None

    def wait_until_saved(self, names: Iterable[str]) -> None:
        """Wait for the uploads of the variables `names`, and for the tasks whose Refs they hold."""
        for name in names:
            binding = self.bindings.get(name)
            if binding and (wait := binding.origin.wait_until_saved):
                wait(binding.group)

    def get_variable(self, name: str) -> Variable | None:
        binding = self.bindings.get(name)
        return binding.group.variables[name] if binding else None

    def list_names(self, owner_module: str = "") -> list[str]:
        """Return the notebook's variables, or the external variables of `owner_module`."""
        return [name for name in self.bindings if get_owner_module(name) == owner_module]

    def get_variables(self) -> dict[str, Variable]:
        return {name: self.bindings[name].group.variables[name] for name in self.list_names()}

    def list_members(self, binding: Binding) -> list[str]:
        """Return the variables of `binding` that no later cell rebound or deleted."""
        return [name for name in binding.group.variables if self.bindings.get(name) is binding]

    def is_unsaved(self, binding: Binding) -> bool:
        """Return whether a member of `binding` cannot be loaded."""
        return any(binding.group.variables[name].error for name in self.list_members(binding))

    def find_global_closure(self, names: Iterable[str], excluded_names: Container[str] = ()) -> set[str]:
        """Return `names` and, transitively, the globals that their notebook functions use."""
        closure: set[str] = set()
        pending = list(names)
        while pending:
            name = pending.pop()
            if name not in closure and name not in excluded_names:
                closure.add(name)
                if variable := self.get_variable(name):
                    pending += variable.global_names
        return closure

    def sort_for_loading(self, names: Iterable[str]) -> list[str]:
        """Return `names` with each function after its globals. Loading a compiled function reads them."""
        return sorted(names, key=lambda name: (len(self.find_global_closure([name])), name))

    def list_holders(self, key: str) -> list[str]:
        """Return the saved variables that contain the class or library object with `key`."""
        variables = self.get_variables().items()
        return sorted(name for name, item in variables if key in item.global_names and not item.error)

    def list_library_classes(self) -> set[str]:
        """Return the variables with a class that a library holds, and can use without its name."""
        return set(map(get_class_name, self.callback_names)) & self.bindings.keys()

    def list_index_holders(self, name: str, position: int) -> list[tuple[str, int]]:
        """Return each variable and position that has the same index as `name` has at `position`."""
        if name not in self.bindings:
            return []
        token = self.bindings[name].get_index_token(name, position)
        candidates = {token[1:], *self._linked_positions.get(token, ())}
        return sorted(
            key
            for key in candidates
            if key[0] in self.bindings and self.bindings[key[0]].get_index_token(*key) == token
        )

    @cached_property
    def _linked_positions(self) -> dict[IndexToken, list[tuple[str, int]]]:
        positions: dict[IndexToken, list[tuple[str, int]]] = {}
        for binding in set(self.bindings.values()):
            for key, token in binding.linked_tokens.items():
                positions.setdefault(token, []).append(key)
        return positions

    def is_array_cached(self, name: str, position: int) -> bool:
        return (
            name in self.bindings
            and self.bindings[name].get_index_token(name, position) in self.cached_arrays
        )

    def hash_aliases(self, name: str) -> bytes:
        """Return the identity of the group of `name`, or b"" if it shares no object with another variable."""
        binding = self.bindings.get(name)
        members = self.list_members(binding) if binding else []
        if binding is None or len(members) == 1:
            return b""
        return hash_parts(binding.group.compute_identity(), " ".join(members).encode())

    def describe_sharing(self, names: Iterable[str]) -> str:
        """Return the subsets of `names` that are in one group."""
        members: dict[Binding, list[str]] = {}
        for name in names:
            if name in self.bindings:
                members.setdefault(self.bindings[name], []).append(name)
        return "; ".join(", ".join(subset) for subset in members.values() if len(subset) > 1)
