"""Objects that variables of different groups share: indexes, fill values and xarray's attribute values.

Nearly every derived table or array shares its source's pandas Index, index coordinates and attribute
values, so these "indexes" do not join groups. A record links each to the earlier variable that it came
from, and loading makes linked indexes one again. A cell that changes one saves all of its holders again.
xarray's array caches and pandas' block references are linked in the same way, only to identify them (see
lazy_arrays.py and frame_references.py).
"""

import functools
import sys
from collections.abc import Callable, Container, Iterable, Iterator
from typing import Any, NamedTuple

from recell.formats.errors import SerializationError
from recell.formats.module_names import get_package
from recell.notebook.records import Group, IndexLink, Variable
from recell.notebook.state import Binding, IndexToken, State
from recell.notebook.variables.frame_references import add_stand_in, is_block_references
from recell.notebook.variables.group_values import serialize_group
from recell.notebook.variables.index_labels import find_exposed_labels, list_label_state, list_labels
from recell.notebook.variables.lazy_arrays import is_array_cache


class LiveIndex(NamedTuple):
    value: Any
    token: IndexToken
    # Its state when it was loaded or saved, and the function that reads that.
    metadata: list[Any]
    list_metadata: Callable[[Any], list[Any]]


class SharedIndexes:
    """The indexes of the loaded variables, in the order in which the serializer meets them."""

    def __init__(self) -> None:
        self._indexes: dict[tuple[Binding, str], list[LiveIndex]] = {}
        self._stand_ins: dict[int, object] = {}

    def add_variable(self, binding: Binding, name: str, indexes: list[Any]) -> None:
        readers: dict[int, Callable[[Any], list[Any]]] = dict.fromkeys(
            map(id, list_labels(indexes)), list_label_state
        )
        distinct = {id(index): index for index in indexes}
        metadata = {key: readers.setdefault(key, _list_metadata)(index) for key, index in distinct.items()}
        self._indexes[binding, name] = [
            LiveIndex(index, binding.get_index_token(name, position), metadata[id(index)], readers[id(index)])
            for position, index in enumerate(indexes)
        ]

    def has_array_caches(self) -> bool:
        return any(is_array_cache(item.value) for items in list(self._indexes.values()) for item in items)

    def discard_variables(self, binding: Binding, names: Iterable[str]) -> None:
        for name in names:
            self._indexes.pop((binding, name), None)

    def release_stand_ins(self) -> None:
        self._stand_ins.clear()

    def complete_block_references(self, state: State, names: Iterable[str]) -> None:
        """Give the frames in `names` the copy-on-write references of the variables that were loaded apart."""

        @functools.cache
        def list_live_ids(name: str) -> set[int]:
            return {id(item.value) for _, item in self.iterate_indexes(state, [name])}

        distinct = {id(item.value): (link, item) for link, item in self.iterate_indexes(state, names)}
        for key, (link, (references, token, *_)) in distinct.items():
            if is_block_references(references) and key not in self._stand_ins:
                holders = state.list_index_holders(link.name, link.position)
                if token in state.cached_arrays or not all(key in list_live_ids(name) for name, _ in holders):
                    self._stand_ins[key] = add_stand_in(references)

    def attach_loaded_values(
        self, binding: Binding, values: dict[str, Any], namespace: dict[str, Any]
    ) -> None:
        """Make the newly loaded `values` share the indexes that loaded variables already have."""
        originals = {item.token: item.value for items in self._indexes.values() for item in items}
        replacements: dict[int, Any] = {}
        containers: list[object] = [values]
        for name, value in values.items():
            if not can_hold_indexes(binding.group.variables[name]):
                continue
            try:
                serialized = serialize_group([value], namespace)
            except SerializationError:
                continue
            for position, index in enumerate(serialized.indexes):
                original = originals.setdefault(binding.get_index_token(name, position), index)
                if original is index or type(original) is not type(index) or _is_only_identified(index):
                    continue
                if _is_instance(index, "pandas", "Index"):
                    index.__dict__ = original.__dict__
                else:
                    replacements[id(index)] = original
            containers += [*serialized.objects.values(), *serialized.borrowed.values(), serialized.indexes]
            containers += [vars(item) for item in serialized.indexes if _is_instance(item, "pandas", "Index")]
            containers += [
                vars(item)
                for item in serialized.objects.values()
                if _is_instance(item, "numpy.ma", "MaskedArray")
            ]
            self.add_variable(
                binding, name, [replacements.get(id(item), item) for item in serialized.indexes]
            )
        for container in containers if replacements else ():
            _replace_items(container, replacements)

    def find_changed_indexes(
        self, state: State, read_names: Iterable[str], held_ids: Container[int], array_uses: list[Any]
    ) -> list[IndexLink]:
        """Return the indexes of `read_names` that were mutated, or that a variable now holds directly.

        Such a variable holds the objects `held_ids` or `array_uses`, and has to be in one group with all
        other holders.
        """
        indexes = list(self.iterate_indexes(state, read_names))
        labels = {id(item.value): item.value for _, item in indexes if item.list_metadata is list_label_state}
        exposed_ids = find_exposed_labels(list(labels.values()), array_uses)
        return [
            link
            for link, item in indexes
            if len(present := item.list_metadata(item.value)) != len(item.metadata)
            or not all(map(_is_same, present, item.metadata))
            or (key := id(item.value)) in exposed_ids
            or (key not in labels and any(id(part) in held_ids for part in _list_mutable_parts(item.value)))
        ]

    def link_groups(
        self, groups: list[Group], indexes: dict[str, list[Any]], state: State, source_names: Iterable[str]
    ) -> dict[IndexLink, Any]:
        """Set the `index_links` of the variables of `groups`, which a cell derived from `source_names`.

        A link leads to the first of those that has the index. Return every index by such a link.
        """
        sources: dict[int, tuple[IndexLink, Any]] = {}
        for link, item in self.iterate_indexes(state, source_names):
            sources.setdefault(id(item.value), (link, item.value))
        for name, variable in (item for group in groups for item in group.variables.items()):
            variable.index_links = {}
            for position, index in enumerate(indexes[name]):
                if id(index) in sources:
                    variable.index_links[position] = sources[id(index)][0]
                else:
                    sources[id(index)] = IndexLink(name, position, is_earlier=False), index
        return dict(sources.values())

    def iterate_indexes(self, state: State, names: Iterable[str]) -> Iterator[tuple[IndexLink, LiveIndex]]:
        for name in filter(state.bindings.__contains__, names):
            for position, item in enumerate(self._indexes.get((state.bindings[name], name), ())):
                yield IndexLink(name, position, is_earlier=True), item


def can_hold_indexes(variable: Variable) -> bool:
    """Figures are excluded: their variables are serialized together, so positions would not be stable."""
    packages = {get_package(name) for name in variable.modules}
    has_indexes = not packages.isdisjoint({"pandas", "xarray"}) or "numpy.ma" in variable.modules
    return has_indexes and "matplotlib" not in packages


def _is_only_identified(index: object) -> bool:
    return is_array_cache(index) or is_block_references(index)


def _is_instance(value: object, package: str, class_name: str) -> bool:
    return issubclass(type(value), getattr(sys.modules.get(package), class_name, ()))


def _is_same(first: object, second: object) -> bool:
    return first is second or (type(first) is bytes is type(second) and first == second)


def _replace_items(container: Any, replacements: dict[int, Any]) -> None:
    if type(container) in (dict, list):
        for key, item in list(container.items() if type(container) is dict else enumerate(container)):
            if id(item) in replacements:
                container[key] = replacements[id(item)]


def _list_mutable_parts(index: Any) -> list[object]:
    if _is_instance(index, "xarray", "IndexVariable"):
        return [index._attrs, index._encoding]
    return [] if _is_instance(index, "pandas", "Index") or _is_only_identified(index) else [index]


def _list_metadata(index: Any) -> list[Any]:
    if _is_only_identified(index):
        return []
    if _is_instance(index, "pandas", "Index"):
        return [*index.names, vars(index).get("_freq")]
    if _is_instance(index, "numpy", "ndarray"):
        return [index.tobytes()]
    from recell.fingerprint.adapters.xarray import list_attribute_parts

    return [item for part in _list_mutable_parts(index) for item in list_attribute_parts(part) or ()]
