"""The kernel's state as digests. Restoring a cell derives a new state and loads no value."""

from collections.abc import Iterable
from dataclasses import dataclass, field

from recell.formats.digest import hash_parts
from recell.notebook.records import CellRecord, Group, SetupAction, Variable, is_external


@dataclass(eq=False)
class Origin:
    """A cell with the state that it started from: enough to execute it again and rebuild its values."""

    index: int
    source: str
    state: "State"


@dataclass(eq=False)
class Binding:
    """One version of a group, compared by identity. Its members may be rebound one at a time."""

    group: Group
    origin: Origin


@dataclass(frozen=True, eq=False)
class State:
    """Immutable. `settings` has the process settings that differ from their defaults."""

    bindings: dict[str, Binding] = field(default_factory=dict)
    settings: dict[str, bytes] = field(default_factory=dict)
    setup: tuple[SetupAction, ...] = ()

    def apply_record(self, record: CellRecord, index: int, source: str = "") -> "State":
        """Return the state after the cell at `index`, whose changes `record` describes."""
        origin = Origin(index, source, self)
        bindings = dict(self.bindings)
        for name in record.deleted_names:
            bindings.pop(name, None)
        for group in record.groups:
            bindings.update(dict.fromkeys(group.variables, Binding(group, origin)))
        settings = {name: value for name, value in (self.settings | record.settings).items() if value}
        return State(bindings, settings, self.setup + tuple(record.setup))

    def get_variable(self, name: str) -> Variable | None:
        binding = self.bindings.get(name)
        return binding.group.variables[name] if binding else None

    def get_variables(self) -> dict[str, Variable]:
        """Return the variables of the notebook's namespace."""
        return {
            name: binding.group.variables[name]
            for name, binding in self.bindings.items()
            if not is_external(name)
        }

    def list_members(self, binding: Binding) -> list[str]:
        """Return the variables of `binding` that no later cell rebound or deleted."""
        return [name for name in binding.group.variables if self.bindings.get(name) is binding]

    def list_definition_holders(self) -> list[str]:
        """Return the variables that reference a notebook class or function."""
        return sorted(
            name for name, binding in self.bindings.items() if binding.group.variables[name].has_definitions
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


def fold_records(records: Iterable[CellRecord]) -> State:
    """Return the state after the cells of `records`, starting from an empty kernel."""
    state = State()
    for index, record in enumerate(records, 1):
        state = state.apply_record(record, index)
    return state
