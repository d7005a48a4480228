"""Finding the variables that a cell bound, mutated or deleted, by rehashing what it could reach."""

import collections
from collections.abc import Container, Iterable
from dataclasses import dataclass, field
from typing import Any

from recell.formats.content import NO_CONTENT
from recell.formats.digest import Buffer
from recell.formats.errors import SerializationError
from recell.formats.merkle import ContentTree, build_tree
from recell.notebook.records import Group, get_owner_module
from recell.notebook.state import Binding
from recell.notebook.variables.borrowed_memory import link_borrowing_values, link_exposed_indexes
from recell.notebook.variables.external_variables import OPEN_FIGURES
from recell.notebook.variables.group_values import serialize_group
from recell.notebook.variables.live_variables import (
    LiveVariables,
    is_saved_ref_list,
    is_tracked_name,
    list_rebound_names,
)
from recell.notebook.variables.opaque_holders import link_opaque_holders
from recell.notebook.variables.parts import hash_variable_parts
from recell.notebook.variables.value_description import (
    ValueDescription,
    describe_unserializable,
    describe_value,
    describe_values,
    hash_with_resources,
)

HELD_BY_LIBRARY = "a library holds one of its objects"
HELD_BY_BACKGROUND_WORK = "background work can change it"
_BORROWS_MEMORY = "it uses the memory of a numpy array"
# A value with one of these errors can be serialized, but loading it would give another object.
_SHARING_ERRORS = (HELD_BY_LIBRARY, HELD_BY_BACKGROUND_WORK, _BORROWS_MEMORY)

_MISSING = object()


@dataclass
class VariableChanges:
    """`values` has the live objects of `groups`, whose contents are `trees`. The trees alias the objects.

    `mutated_bindings` are the earlier groups whose objects the cell changed or made part of new values.
    `mutated_names` are the variables whose earlier values it changed.
    `inherited_names` and `earlier_groups` are as in CellRecord.
    `objects` has the mutable objects of every examined variable, and `array_uses` its arrays.
    """

    groups: list[Group] = field(default_factory=list)
    values: dict[str, Any] = field(default_factory=dict)
    indexes: dict[str, list[Any]] = field(default_factory=dict)
    objects: dict[str, dict[int, object]] = field(default_factory=dict)
    array_uses: dict[str, list[Any]] = field(default_factory=dict)
    trees: list[ContentTree] = field(default_factory=list)
    pickles: dict[str, Buffer] = field(default_factory=dict)
    deleted_names: list[str] = field(default_factory=list)
    mutated_bindings: set[Binding] = field(default_factory=set)
    mutated_names: set[str] = field(default_factory=set)
    inherited_names: list[str] = field(default_factory=list)
    earlier_groups: list[tuple[Group, list[str]]] = field(default_factory=list)

    def collect_object_ids(self, names: Iterable[str]) -> Container[int]:
        return collections.ChainMap(*(self.objects[name] for name in names))

    def format_plain_values(self) -> list[str]:
        """Return the untruncated previews of the small values in `groups`."""
        return [
            repr(self.values[name])
            for group in self.groups
            for name, variable in group.variables.items()
            if group.content and variable.preview
        ]

    def add_group(self, members: dict[str, ValueDescription], namespace: dict[str, Any]) -> None:
        """Add the group of `members`, whose objects are in `values`."""
        stored = [name for name, description in members.items() if description.tree is not None]
        tree, sidecar = (members[stored[0]].tree, members[stored[0]].sidecar) if stored else (None, b"")
        if any(members[name].tree is not tree for name in stored):
            try:
                serialized = serialize_group([self.values[name] for name in stored], namespace)
            except (RuntimeError, SerializationError) as error:  # What the members share cannot be saved.
                members = {name: describe_unserializable(self.values[name], str(error)) for name in members}
                tree, sidecar = None, b""
            else:
                tree, sidecar = build_tree(serialized.payload), serialized.sidecar
        variables = {name: description.variable for name, description in members.items()}
        for name, variable in variables.items():
            variable.parts = hash_variable_parts(self.values[name], variable, namespace)
        self.groups.append(Group(variables, tree.content if tree else NO_CONTENT, sidecar))
        self.indexes |= {name: description.indexes for name, description in members.items()}
        self.pickles |= {name: description.pickle for name, description in members.items()}
        if tree is not None:
            self.trees.append(tree)


def capture_variables(
    variables: LiveVariables,
    read_names: set[str],
    written_names: set[str],
    external_values: dict[str, Any],
    initial_digests: dict[str, bytes],
    initial_resources: dict[str, tuple[bytes, object]],
    held_objects: dict[int, object] | None,
) -> VariableChanges:
    """Compare the namespace with `variables.state`, after a cell accessed `read_names` and `written_names`.

    `external_values` are the external variables that the cell could reach, and `initial_digests` has
    the digests that they have while they are not part of the state. Importing their modules gives the
    unserializable `initial_resources` again. `held_objects` are those that libraries hold unwatched, by id.
    It is None for an expensive cell, whose values are saved even so.
    """
    state, namespace = variables.state, variables.namespace.globals
    previous, present = variables.compare_values(read_names | written_names)
    rebound = (present.keys() & written_names).union(list_rebound_names(previous, present))
    # A function unbound these while only the namespace held their arrays, which it may have mutated.
    lost_names = (read_names & state.bindings.keys()) - previous.keys()
    unbound = (previous.keys() | lost_names | set(filter(is_tracked_name, written_names))) - present.keys()
    changes = VariableChanges(deleted_names=sorted(name for name in unbound if not get_owner_module(name)))

    read_bindings = {state.bindings[name] for name in read_names if name in state.bindings}
    inherited = {name for binding in read_bindings for name in state.list_members(binding)} - rebound
    present |= {name: previous[name] for name in inherited if get_owner_module(name)} | external_values
    candidates = (rebound | inherited | external_values.keys()) - {
        name for name in inherited if is_saved_ref_list(state.bindings[name].group)
    }
    descriptions = describe_values({name: present[name] for name in present if name in candidates}, namespace)
    for name, value in external_values.items():
        if descriptions[name].variable.error and name not in inherited:
            digest, _ = initial_resources.get(name, (b"", None))
            if name == OPEN_FIGURES or digest == hash_with_resources(value, namespace):
                del descriptions[name]
    borrowing_names = link_opaque_holders(descriptions, [previous, present, external_values, variables])
    for name in borrowing_names | link_borrowing_values(descriptions, present):
        _require_replay(descriptions[name], _BORROWS_MEMORY)
    link_exposed_indexes(descriptions.values())
    if held_objects is not None:
        _link_held_values(descriptions, present, held_objects)
    changes.objects = {name: description.objects for name, description in descriptions.items()}
    changes.array_uses = {name: description.array_uses for name, description in descriptions.items()}

    def is_modified(name: str) -> bool:
        variable = descriptions[name].variable
        if name in inherited and variable.type_name in ("recell.Ref", "recell.RefList"):
            return False  # They are immutable, also while they are pending and so unserializable.
        if name in rebound or variable.error:
            return True
        return variable.digest != (
            variables.get_live_digest(name) if name in inherited else initial_digests.get(name)
        )

    has_split_group = False
    for names in partition_by_sharing(descriptions):
        bindings = {state.bindings[name] for name in names if name in inherited}
        former_members = {name for binding in bindings for name in state.list_members(binding)}
        is_split = not former_members & inherited & descriptions.keys() <= set(names)
        has_split_group |= is_split
        if is_split or len(bindings) > 1 or any(map(is_modified, names)):
            changes.mutated_bindings |= bindings
            changes.values |= {name: present[name] for name in names}
            changes.add_group({name: descriptions[name] for name in names}, namespace)
    former = {
        name: describe_value(previous[name], namespace)
        for name in (rebound | unbound) & previous.keys() & read_names
    }
    changes.mutated_names = set(filter(is_modified, inherited & descriptions.keys()))
    changes.mutated_names |= {
        name for name in former if former[name].variable.digest != variables.get_live_digest(name)
    }
    # Unless a replaced value was mutated or lives on in a new one, its aliases make no difference.
    escaped_names = lost_names | {
        name
        for name in former
        if name in changes.mutated_names
        or any(_are_aliases(former[name], descriptions[other]) for other in rebound)
    }
    changes.mutated_bindings |= {state.bindings[name] for name in escaped_names}
    if lost_names or external_values.keys() & changes.values.keys():
        return changes
    unread_names = (inherited & changes.values.keys()) - read_names
    if not (changes.mutated_names or escaped_names or has_split_group):
        changes.inherited_names = sorted(inherited & changes.values.keys())
    elif unread_names and unread_names.isdisjoint(changes.mutated_names):
        changes.inherited_names = sorted(unread_names)
        groups = [(binding.group, state.list_members(binding)) for binding in changes.mutated_bindings]
        changes.earlier_groups = sorted(groups, key=lambda item: item[1])
    return changes


def _link_held_values(
    descriptions: dict[str, ValueDescription], values: dict[str, Any], held_objects: dict[int, object]
) -> None:
    """Leave a value to a replay if it is one of `held_objects`, or has an instance among them.

    Containers inside a value do not count: every figure has the lists of its colormaps and fonts.
    """
    for name, item in descriptions.items() if held_objects else ():
        shared = [held_objects[key] for key in item.objects.keys() & held_objects.keys()]
        if any(value is values[name] or type(value) not in (dict, list, set) for value in shared):
            _require_replay(item, HELD_BY_LIBRARY)


def _require_replay(description: ValueDescription, reason: str) -> None:
    """Do not save the value of `description`. Its content remains its identity."""
    if not (variable := description.variable).error:
        description.tree, variable.error, variable.partial_digest = None, reason, variable.digest


def _are_aliases(first: ValueDescription, second: ValueDescription) -> bool:
    return len(partition_by_sharing({"first": first, "second": second})) == 1


def needs_retry(group: Group) -> bool:
    """Return whether `group` may become serializable when the tasks of its cell finish."""
    errors = {variable.error for variable in group.variables.values()} - {""}
    return bool(errors) and errors.isdisjoint(_SHARING_ERRORS)


def retry_serialization(changes: VariableChanges, namespace: dict[str, Any]) -> None:
    """Describe again, in place, the groups with unserializable members, such as Refs that were pending."""
    for group in filter(needs_retry, changes.groups):
        retry = VariableChanges(values=changes.values, trees=changes.trees)
        retry.add_group(
            describe_values({name: changes.values[name] for name in group.variables}, namespace),
            namespace,
        )
        group.content, group.sidecar = retry.groups[0].content, retry.groups[0].sidecar
        group.variables = retry.groups[0].variables


def partition_by_sharing(descriptions: dict[str, ValueDescription]) -> list[list[str]]:
    """Return the connected components of the variables that share mutable objects, each sorted."""
    components = {name: {name} for name in descriptions}
    # The objects of the largest variable, often nearly all, are searched where they are.
    largest = max(descriptions, key=lambda name: len(descriptions[name].objects), default="")
    owners: dict[int, str] = {}

    def join_owners(name: str, objects: dict[int, object]) -> None:
        names = {owners[key] for key in objects.keys() & owners.keys()}
        if not objects.keys().isdisjoint(descriptions[largest].objects.keys()):
            names.add(largest)
        for owner in names:
            joined = components[name] | components[owner]
            components.update(dict.fromkeys(joined, joined))

    for name, description in descriptions.items():
        if name != largest:
            join_owners(name, description.objects)
            owners.update(dict.fromkeys(description.objects, name))
    for name, description in descriptions.items():
        join_owners(name, description.borrowed)
    return [sorted(component) for component in {id(item): item for item in components.values()}.values()]
