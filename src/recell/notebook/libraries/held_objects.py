"""Keeps the saved copies of a library's objects current, for `load_checkpoint`.

A variable that holds an object of a library is saved with a copy of it. A later cell can change that object
through the library, without using the variable. A kernel then replays that cell, but `load_checkpoint` runs
none. Saving the variable again would make the later cell depend on it, and rerun that cell after unrelated
edits. So the cell's record instead lists the objects that it changed, with their new content.
"""

import collections
from collections.abc import Callable, Iterable
from typing import Any

from recell.fingerprint.library_objects import get_holder_key, get_holding_module
from recell.formats.content import NO_CONTENT
from recell.formats.merkle import ContentTree
from recell.formats.module_names import get_package
from recell.libraries.packages import is_audited
from recell.notebook.libraries.names import get_library
from recell.notebook.libraries.objects import SAVED_BY_NAME, LibraryObjects
from recell.notebook.process.known_text import is_known_text
from recell.notebook.records import CellRecord, Group
from recell.notebook.replay.lineage import get_state_setting, has_content
from recell.notebook.state import State
from recell.notebook.variables.value_description import describe_value
from recell.tracing.library_state.nodes import ATOM_TYPES, Node

# An object that no variable holds yet is saved if it is plain data of at most this many items.
MAX_ITEM_COUNT = 1024


def capture_library_objects(
    record: CellRecord,
    state: State,
    objects: LibraryObjects,
    changed_nodes: list[Node],
    namespace: dict[str, Any],
) -> list[ContentTree]:
    """Fill in the `library_objects` of `record`, whose cell followed `state`, and return their contents."""
    nodes_by_setting: dict[str, list[Node]] = collections.defaultdict(list)
    for node in changed_nodes:
        nodes_by_setting[get_state_setting(get_library(node.package))].append(node)
    variables = state.get_variables().values() if changed_nodes else ()
    held_keys = {key for item in variables for key in filter(get_holding_module, item.global_names)}
    held_settings = set(map(get_holder_setting, held_keys))
    trees = []
    for setting, nodes in sorted(nodes_by_setting.items()):
        is_fully_seen = setting not in record.library_changes or has_content(record.library_changes[setting])
        # Audited packages are large, and variables rarely hold their objects.
        if is_fully_seen and (setting in held_settings or not is_audited(nodes[0].package)):
            record.library_objects[setting], new_trees = _capture_objects(
                objects, nodes, held_keys, namespace
            )
            trees += new_trees
    return trees


def get_holder_setting(key: str) -> str:
    """Return the setting that covers the state of the library whose object has the holder key `key`."""
    return get_state_setting(get_library(get_package(get_holding_module(key))))


def _capture_objects(
    objects: LibraryObjects, changed_nodes: list[Node], held_keys: set[str], namespace: dict[str, Any]
) -> tuple[dict[str, Group], list[ContentTree]]:
    nodes = objects.watch.nodes

    def list_parts(node: Node) -> list[Node]:
        parts = filter(None, map(nodes.get, map(id, node.items.values())))
        return list(filter(_is_saved_by_content, parts))

    def is_public_data(node: Node) -> bool:
        """Unknown text may be a secret."""
        parts = _find_closure([node], list_parts)
        texts = (text for part in parts for text in objects.list_texts(part))
        return _is_small_data(parts) and all(is_known_text(text, "") for text in texts)

    packages = {node.package for node in changed_nodes}
    holders: dict[Node, list[Node]] = collections.defaultdict(list)
    changed_nodes = list(filter(_is_saved_by_content, changed_nodes))
    for node in nodes.values() if changed_nodes else ():
        if node.package in packages and _is_saved_by_content(node):
            for part in list_parts(node):
                holders[part].append(node)

    groups, trees = {}, list[ContentTree]()
    for node in _find_closure(changed_nodes, holders.__getitem__):
        for key in map(get_holder_key, objects.list_addresses(node)):
            groups[key] = Group({})
            is_unlisted = not is_audited(node.package)
            if key in held_keys or (is_unlisted and is_public_data(node)):
                with objects.serialize_by_content():
                    item = describe_value(node.value, namespace)
                groups[key] = Group(
                    {key: item.variable}, item.tree.content if item.tree else NO_CONTENT, item.sidecar
                )
                trees += filter(None, [item.tree])
    return dict(sorted(groups.items())), trees


def _is_saved_by_content(node: Node) -> bool:
    return isinstance(node.value, tuple) or not issubclass(type(node.value), SAVED_BY_NAME)


def _find_closure(nodes: Iterable[Node], list_neighbors: Callable[[Node], list[Node]]) -> set[Node]:
    closure, pending = set[Node](), list(nodes)
    while pending:
        if (node := pending.pop()) not in closure:
            closure.add(node)
            pending += list_neighbors(node)
    return closure


def _is_small_data(nodes: set[Node]) -> bool:
    """Return whether `nodes` hold only a few atoms and each other. A computed item may stand for an array."""
    ids = {id(node.value) for node in nodes}
    return sum(len(node.items) for node in nodes) <= MAX_ITEM_COUNT and all(
        not node.accessor.is_computed and (type(item) in ATOM_TYPES or id(item) in ids)
        for node in nodes
        for item in node.items.values()
    )
