"""Comparing many objects with their snapshots at once.

Reading the version tags of dictionaries instead of their entries makes a comparison cheap enough to follow
every task (journal/library-state.md).
"""

import collections
import gc
import itertools
import operator
import sys
from collections.abc import Iterable
from typing import Any, NamedTuple

from recell.fingerprint.addresses import (
    HAS_VERSION_TAGS,
    MIN_VECTORIZED_COUNT,
    create_version_reader,
    pack_ids,
)
from recell.fingerprint.dictionary_images import DictionaryImage, has_own_table
from recell.formats.batches import split_by_length
from recell.tracing.library_state.containers import (
    ATTRIBUTES_KEY,
    LOGGER,
    MAPPING,
    NAMESPACE,
    Items,
    get_attribute_dict,
    get_class_attributes,
)
from recell.tracing.library_state.nodes import Difference, Node, compute_difference, has_identical_items

_MAX_SECTION_LENGTH = 256
_SIZED_TYPES = (list, set, collections.deque)
# Python 3.13 does not update the version tag for the attributes of an instance.
_HAS_INSTANCE_VERSIONS = sys.version_info < (3, 13)


class Change(NamedTuple):
    """`node` went from `old_items` to `new_items`."""

    node: Node
    old_items: Items
    new_items: Items
    difference: Difference


class Section:
    """Nodes that are compared together. This base class reads each of them."""

    def __init__(self, nodes: list[Node]) -> None:
        self.nodes = nodes

    def find_changes(self) -> list[Change]:
        return _compare_nodes(self.nodes)


class _VersionedSection(Section):
    def __init__(self, nodes: list[Node]) -> None:
        super().__init__(nodes)
        self._read_versions = create_version_reader(_list_dictionaries(nodes))
        self._versions = self._read_versions()

    def find_changes(self) -> list[Change]:
        if (versions := self._read_versions()) == self._versions:
            return []
        is_modified = map(operator.ne, memoryview(versions).cast("Q"), memoryview(self._versions).cast("Q"))
        changes = _compare_nodes(itertools.compress(self.nodes, is_modified))
        if not changes:  # A change may or may not be committed.
            self._versions = versions
        return changes


class _ImageSection(Section):
    """Compares the memory of the nodes' dictionaries. Their items keep the keys and values alive."""

    def __init__(self, nodes: list[Node]) -> None:
        super().__init__(nodes)
        self._dictionaries = _list_dictionaries(nodes)
        self._image: DictionaryImage | None = DictionaryImage(self._dictionaries)

    def find_changes(self) -> list[Change]:
        if self._image and self._image.is_unchanged():
            return []
        image, changes = DictionaryImage(self._dictionaries), super().find_changes()
        self._image = None if changes else image
        return changes


class _ReferentSection(Section):
    """Compares the addresses of all that the nodes reference. Their items keep those objects alive."""

    def __init__(self, nodes: list[Node]) -> None:
        super().__init__(nodes)
        self._dictionaries = _list_dictionaries(list(filter(_has_dictionary, nodes)))
        self._referrers = [node.value for node in nodes if not _has_dictionary(node)]
        self._sized = [item for item in self._referrers if type(item) in _SIZED_TYPES]
        self._signature: object = self._read_signature()

    def find_changes(self) -> list[Change]:
        if (signature := self._read_signature()) == self._signature:
            return []
        changes = super().find_changes()
        self._signature = None if changes else signature
        return changes

    def _read_signature(self) -> object:
        """The lengths reveal an item that moved from one container to the next."""
        referents: list[Any] = gc.get_referents(*self._referrers)
        for get_view in (dict.keys, dict.values) if self._dictionaries else ():
            referents += itertools.chain.from_iterable(map(get_view, self._dictionaries))
        return pack_ids(referents), *map(len, self._sized), *map(dict.__len__, self._dictionaries)


def create_sections(nodes: list[Node]) -> list[Section]:
    versioned, computed, referrers = list[Node](), list[Node](), list[Node]()
    for node in nodes:
        if _has_version(node):
            versioned.append(node)
        elif type(node.value) is not tuple:
            (computed if node.accessor.is_computed else referrers).append(node)
    sections: list[Section] = [*map(_ReferentSection, split_by_length(referrers, _MAX_SECTION_LENGTH))]
    if not HAS_VERSION_TAGS:
        sections += map(_ImageSection, split_by_length(versioned, _MAX_SECTION_LENGTH))
    elif versioned:
        sections.append(_VersionedSection(versioned))
    return [*sections, Section(computed)] if computed else sections


def merge_small_sections(sections: list[Section]) -> list[Section]:
    """Return fewer sections for the same nodes, which must have no uncommitted change."""
    nodes = [node for item in sections if len(item.nodes) < MIN_VECTORIZED_COUNT for node in item.nodes]
    return [item for item in sections if len(item.nodes) >= MIN_VECTORIZED_COUNT] + create_sections(nodes)


def _has_dictionary(node: Node) -> bool:
    return node.accessor is NAMESPACE or node.accessor is MAPPING or node.accessor is LOGGER


def _has_version(node: Node) -> bool:
    """Return whether a version tag, or else an image, shows every change of `node`."""
    if not _has_dictionary(node):
        return False
    if not HAS_VERSION_TAGS:
        return has_own_table(*_list_dictionaries([node]))
    return _HAS_INSTANCE_VERSIONS or not _has_instance_dictionary(node)


def _has_instance_dictionary(node: Node) -> bool:
    if node.accessor is MAPPING:
        return type(node.key) is str and node.key in ("__dict__", ATTRIBUTES_KEY)
    return node.parent is not None and not issubclass(type(node.value), type)


def _list_dictionaries(nodes: list[Node]) -> list[Items]:
    classes = [node.value for node in nodes if issubclass(type(node.value), type)]
    # The only referent of a class's mapping proxy is its dictionary.
    class_dictionaries = iter(gc.get_referents(*map(get_class_attributes, classes)))
    return [
        node.value
        if node.accessor is MAPPING
        else next(class_dictionaries)
        if issubclass(type(node.value), type)
        else get_attribute_dict(node.value)
        for node in nodes
    ]


def _compare_nodes(nodes: Iterable[Node]) -> list[Change]:
    """Return the changes to the state of `nodes`, and commit the changes to their caches."""
    changes = []
    for node in nodes:
        if not has_identical_items(node.items, items := node.accessor.read(node.value)):
            if difference := compute_difference(node, node.items, items):
                changes.append(Change(node, node.items, items, difference))
            else:
                node.items = items
    return changes
