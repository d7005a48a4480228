"""Finding the variables that a cell changed without reading them: the other holders of a shared object."""

from recell.notebook.live_variables import LiveVariables
from recell.notebook.records import Read, ReadKind
from recell.notebook.setup_recorder import SetupRecorder
from recell.notebook.variable_capture import VariableChanges


class HolderSearch:
    """Each search adds to `reads` the cell's dependency on the set of holders."""

    def __init__(self, variables: LiveVariables, setup: SetupRecorder, reads: set[Read]) -> None:
        self._variables, self._state, self._setup, self._reads = variables, variables.state, setup, reads

    def find_library_object_holders(self) -> set[str]:
        """Return the variables that hold an object that the cell changed through its library."""
        return {name for key in self._setup.holder_keys for name in self._list_holders(key)}

    def find_index_holders(self, read_names: set[str], changes: VariableChanges) -> set[str]:
        """Return the variables that hold an index that the cell changed."""
        holders: set[str] = set()
        held_ids = changes.collect_object_ids(changes.values.keys() - changes.inherited_names)
        for name, position, _ in self._variables.indexes.find_changed_indexes(
            self._state, read_names | changes.values.keys(), held_ids
        ):
            self._reads.add(Read(ReadKind.INDEX_HOLDERS, f"{name} {position}"))
            holders.update(holder for holder, _ in self._state.list_index_holders(name, position))
        return holders

    def find_definition_holders(self, changes: VariableChanges) -> set[str]:
        """Return the variables that may hold a class or function that the cell mutated."""
        variables, namespace = self._state.get_variables(), self._variables.namespace
        holders: set[str] = set()
        for name in sorted(changes.mutated_names & variables.keys()):
            value = self._variables.get_loaded_values()[name]
            if not variables[name].is_definition:
                continue
            if isinstance(value, type) and (
                value.__qualname__ == name or namespace.get(value.__qualname__) is value
            ):
                holders.update(self._list_holders(value.__qualname__))
            else:
                self._setup.record_unrestorable_change(f"set an attribute of {name}")
                holders.update(other for other, item in variables.items() if item.has_notebook_code)
        return holders

    def _list_holders(self, key: str) -> list[str]:
        self._reads.add(Read(ReadKind.HOLDERS, key))
        return self._state.list_holders(key)
