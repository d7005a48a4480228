"""Indexes that variables of different groups share: pandas Index objects and xarray index coordinates.

Nearly every derived table or array shares its source's index, so indexes do not join groups. A record
links each index to the earlier variable that it came from, and loading makes linked indexes one again.
Their values are immutable. A cell that changes their metadata saves all of their holders again.
"""

import operator
from collections.abc import Iterable, Iterator
from typing import Any, NamedTuple

from recell.formats.errors import SerializationError
from recell.notebook.group_values import serialize_group
from recell.notebook.records import Group, IndexLink, Variable
from recell.notebook.state import Binding, IndexToken, State


class _LiveIndex(NamedTuple):
    value: Any
    token: IndexToken
    metadata: list[Any]


class SharedIndexes:
    """The indexes of the loaded variables, in the order in which the serializer meets them."""

    def __init__(self) -> None:
        self._indexes: dict[tuple[Binding, str], list[_LiveIndex]] = {}

    def add_variable(self, binding: Binding, name: str, indexes: list[Any]) -> None:
        self._indexes[binding, name] = [
            _LiveIndex(index, binding.get_index_token(name, position), _list_metadata(index))
            for position, index in enumerate(indexes)
        ]

    def retain_variables(self, values: dict[Binding, dict[str, Any]]) -> None:
        self._indexes = {
            key: items for key, items in self._indexes.items() if key[1] in values.get(key[0], ())
        }

    def attach_loaded_value(
        self, binding: Binding, name: str, value: object, namespace: dict[str, Any]
    ) -> None:
        """Make the newly loaded `value` share the indexes that loaded variables already have."""
        if not can_hold_indexes(binding.group.variables[name]):
            return
        try:
            serialized = serialize_group([value], namespace)
        except SerializationError:
            return
        originals = {item.token: item.value for items in self._indexes.values() for item in items}
        replacements = {}
        for position, index in enumerate(serialized.indexes):
            original = originals.setdefault(binding.get_index_token(name, position), index)
            if original is index or type(original) is not type(index):
                continue
            if _is_pandas_index(index):
                index.__dict__ = original.__dict__
            else:
                replacements[id(index)] = original
        for container in serialized.objects.values() if replacements else ():
            if type(container) is dict:
                container.update(
                    {
                        key: replacements[id(item)]
                        for key, item in container.items()
                        if id(item) in replacements
                    }
                )
        self.add_variable(binding, name, [replacements.get(id(index), index) for index in serialized.indexes])

    def find_mutated_indexes(self, state: State, read_names: Iterable[str]) -> list[IndexLink]:
        """Return the indexes of `read_names` whose metadata changed since they were added."""
        return [
            link
            for link, item in self._iterate_indexes(state, read_names)
            if len(present := _list_metadata(item.value)) != len(item.metadata)
            or not all(map(operator.is_, present, item.metadata))
        ]

    def link_groups(
        self, groups: list[Group], indexes: dict[str, list[Any]], state: State, read_names: Iterable[str]
    ) -> None:
        """Set the `index_links` of the variables of `groups`, which a cell derived from `read_names`."""
        sources = {id(item.value): link for link, item in self._iterate_indexes(state, read_names)}
        for name, variable in (item for group in groups for item in group.variables.items()):
            variable.index_links = {}
            for position, index in enumerate(indexes[name]):
                if id(index) in sources:
                    variable.index_links[position] = sources[id(index)]
                else:
                    sources[id(index)] = IndexLink(name, position, is_earlier=False)

    def _iterate_indexes(self, state: State, names: Iterable[str]) -> Iterator[tuple[IndexLink, _LiveIndex]]:
        for name in sorted(state.bindings.keys() & names):
            for position, item in enumerate(self._indexes.get((state.bindings[name], name), ())):
                yield IndexLink(name, position, is_earlier=True), item


def can_hold_indexes(variable: Variable) -> bool:
    """Figures are excluded: their variables are serialized together, so positions would not be stable."""
    packages = {name.partition(".")[0] for name in variable.modules}
    return not packages.isdisjoint({"pandas", "xarray"}) and "matplotlib" not in packages


def _is_pandas_index(index: object) -> bool:
    return not hasattr(type(index), "encoding")


def _list_metadata(index: Any) -> list[Any]:
    if _is_pandas_index(index):
        return [*index.names, getattr(vars(index).get("_data"), "_freq", None)]
    return [
        part for fields in (index._attrs, index._encoding) for item in (fields or {}).items() for part in item
    ]
