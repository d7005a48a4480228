"""Restoring a cell that derived values from a group whose other members have since changed.

`b = dataset.t * 2` shares coordinates with `dataset`, and so does an earlier `a = dataset.t > threshold`.
The record of the cell holds all three. After an edit of the threshold, the cell would compute the same
`b`, so its saved `b` is attached to the present group instead.

For a cell that changed `dataset` itself, the present `a` is attached to the saved `dataset`.
See journal/shared-objects.md.
"""

import io
import pickle
import sys
import types
from typing import Any

import msgspec

from recell.fingerprint.variables import SerializedVariables
from recell.formats.class_keys import get_class_name
from recell.formats.content import ContentStore, get_size
from recell.formats.merkle import build_tree
from recell.formats.module_names import get_package
from recell.notebook.dependencies import resolve_reads
from recell.notebook.records import CellRecord, Group, IndexLink, ReadKind, get_owner_module
from recell.notebook.variables.borrowed_memory import BORROWED_MEMORY, EXPOSED_LABELS, link_exposed_indexes
from recell.notebook.variables.capture import VariableChanges, partition_by_sharing
from recell.notebook.variables.group_values import deserialize_group, serialize_group
from recell.notebook.variables.lazy_arrays import fill_cache, get_cached_digest, is_array_cache, is_filled
from recell.notebook.variables.live_variables import LiveVariables
from recell.notebook.variables.value_description import describe_values

_REBASED_BYTES_PER_SECOND = 100e6


def rebase_record(
    record: CellRecord, variables: LiveVariables, store: ContentStore
) -> tuple[CellRecord, VariableChanges] | None:
    """Return `record` as its cell would leave it in `variables.state`, with the groups that differ.

    Every dependency of `record` but the ALIASES ones must hold. Returns None if the cell must execute.
    """
    state, namespace = variables.state, variables.namespace.globals
    inherited_names = set(record.inherited_names)
    base_names = {item.read.name for item in record.dependencies if item.read.kind is ReadKind.ALIASES}
    own_names = set(record.list_written_names()) - inherited_names
    groups = [group for group in record.groups if not inherited_names.isdisjoint(group.variables)]
    base_groups = [state.bindings[name].group for name in base_names]
    if not all(map(_can_load_copy, [*groups, *base_groups, *(group for group, _ in record.earlier_groups)])):
        return None
    exposed_names = _list_exposed_names([*groups, *base_groups])
    if exposed_names and record.earlier_groups:
        return None
    saved: dict[str, Any] = {}
    for group in groups:
        saved |= _load_group(group, variables, store)
    # Both sides are loaded anew: using a value adds lazily created fields to it.
    present: dict[str, Any] = {}
    for binding in {state.bindings[name] for name in base_names}:
        with binding.origin.bind_values():
            present |= _load_members(binding.group, state.list_members(binding), variables, store)
    own: dict[str, Any] | None = {name: saved[name] for name in sorted(own_names & saved.keys())}
    others: dict[str, Any] | None = {name: present[name] for name in sorted(present.keys() - own_names)}
    assert own is not None and others is not None
    if record.earlier_groups:
        earlier: dict[str, Any] = {}
        for group, names in record.earlier_groups:
            earlier |= _load_members(group, names, variables, store)
        if not base_names <= earlier.keys():
            return None
        others = _move_unread_members(
            others,
            [_select_values(values, base_names) for values in (present, earlier)],
            [_select_values(values, inherited_names) for values in (earlier, saved)],
            namespace,
        )
    else:
        base_names &= inherited_names
        own = _move_values(
            own,
            _select_values(saved, base_names),
            _select_values(present, base_names),
            namespace,
            bool(exposed_names),
        )
    if own is None or others is None:
        return None

    changes = VariableChanges(values=own | others)
    descriptions = describe_values(dict(sorted(changes.values.items())), namespace)
    link_exposed_indexes(descriptions.values())
    for name in _list_exposed_names(groups) & own.keys():
        if EXPOSED_LABELS not in descriptions[name].variable.global_names:
            return None
    own_links = {name: item.index_links for group in groups for name, item in group.variables.items()}
    for name, description in descriptions.items():
        unchanged_links = {item: IndexLink(name, item, True) for item in range(len(description.indexes))}
        description.variable.index_links = own_links[name] if name in own else unchanged_links
    for names in partition_by_sharing(descriptions):
        changes.add_group({name: descriptions[name] for name in names}, namespace)
    rebased = msgspec.structs.replace(
        record,
        groups=[group for group in record.groups if group not in groups] + changes.groups,
        dependencies=resolve_reads(state, (item.read for item in record.dependencies)),
        inherited_names=[] if record.earlier_groups else sorted(others),
        earlier_groups=[],
    )
    return rebased, changes


def should_rebase(record: CellRecord, duration: float) -> bool:
    """Return whether loading the earlier groups of `record` is likely to take less than its `duration`."""
    return (
        sum(get_size(group.content) for group, _ in record.earlier_groups if group.content)
        <= duration * _REBASED_BYTES_PER_SECOND
    )


def _list_exposed_names(groups: list[Group]) -> set[str]:
    """Return the variables with an index whose labels another variable holds in a writable array."""
    items = (item for group in groups for item in group.variables.items())
    return {name for name, variable in items if EXPOSED_LABELS in variable.global_names}


def _can_load_copy(group: Group) -> bool:
    """All copies of a group share one live notebook class, so they cannot differ in its attributes.

    Moving a value to another group would separate it from the memory that it borrows.
    """
    if any(BORROWED_MEMORY in item.global_names for item in group.variables.values()):
        return False
    class_names = (get_class_name(key) for item in group.variables.values() for key in item.global_names)
    return not (group.has_errors() or any(map(get_owner_module, group.variables)) or any(class_names))


def _move_unread_members(
    members: dict[str, Any], bases: list[list[Any]], unchanged: list[list[Any]], namespace: dict[str, Any]
) -> dict[str, Any] | None:
    """Return copies of `members` that share objects with a cell's saved values.

    `bases` has the variables that the cell read, as they are now and as it found them. `unchanged` has their
    aliases before and after the cell. `members` may share only what those did, which the cell left intact.
    """
    if (moved := _move_values(members, bases[0], bases[1], namespace)) is None:
        return None
    own, read, intact = (
        serialize_group(item, namespace) for item in (moved.values(), bases[1], unchanged[0])
    )
    shared_ids = own.objects.keys() & (read.objects | read.borrowed) | own.borrowed.keys() & read.objects
    if not shared_ids <= intact.objects.keys():
        return None
    return _move_values(moved, unchanged[0], unchanged[1], namespace)


def _select_values(values: dict[str, Any], names: set[str]) -> list[Any]:
    return [values[name] for name in sorted(names)]


def _load_members(
    group: Group, names: list[str], variables: LiveVariables, store: ContentStore
) -> dict[str, Any]:
    values = _load_group(group, variables, store)
    return {name: values[name] for name in names}


def _load_group(group: Group, variables: LiveVariables, store: ContentStore) -> dict[str, Any]:
    variables.imports.complete_imports(name for item in group.variables.values() for name in item.modules)
    return deserialize_group(group, store.get([group.content])[0], variables.namespace.globals)


def _move_values(
    values: dict[str, Any],
    old_bases: list[Any],
    new_bases: list[Any],
    namespace: dict[str, Any],
    moves_labels: bool = False,
) -> dict[str, Any] | None:
    """Return copies of `values` that share with `new_bases` what they share with the equal `old_bases`.

    The copies are accepted only if their content and what they share are both unchanged.
    """
    old, new = (serialize_group(bases, namespace) for bases in (old_bases, new_bases))
    old_objects, new_objects = old.objects, new.objects
    try:
        pairs = list(zip(old_objects.values(), new_objects.values(), strict=True))
        pairs += zip(_list_borrowed_objects(old), _list_borrowed_objects(new), strict=True)
        pairs += zip(old.label_arrays, new.label_arrays, strict=True) if moves_labels else ()
        copies: dict[str, Any] = _copy_with_replacements(
            values, pairs + _pair_cached_arrays(old.indexes, new.indexes), moves_labels
        )
    except Exception:  # Pickling runs the code of arbitrary types.
        return None
    is_equivalent = _describe_sharing(values, old_objects, namespace) == _describe_sharing(
        copies, new_objects, namespace
    )
    return copies if is_equivalent else None


def _list_borrowed_objects(serialized: SerializedVariables) -> list[object]:
    """Return the readers and tasks in the shared layers of Dask graphs."""
    return [
        item
        for item in serialized.borrowed.values()
        if get_package(type(item).__module__) in ("dask", "xarray")
    ]


def _pair_cached_arrays(old_indexes: list[Any], new_indexes: list[Any]) -> list[tuple[Any, Any]]:
    """Return the arrays in corresponding caches of xarray. An empty new cache receives the old array."""
    pairs = []
    for old, new in zip(old_indexes, new_indexes, strict=True):
        if is_array_cache(old) and get_cached_digest(old):
            if not is_filled(new):
                fill_cache(new, None if old.array.is_source_in_memory() else old.array.array)
            pairs.append((old.array.array, new.array.array))
    return pairs


def _describe_sharing(
    values: dict[str, Any], base_objects: dict[int, object], namespace: dict[str, Any]
) -> object:
    """Return the content of `values`, and the position in `base_objects` of each object that they reach."""
    serialized = serialize_group(values.values(), namespace)
    positions = {key: position for position, key in enumerate(base_objects)}
    reached = [*serialized.objects, *serialized.borrowed]
    return build_tree(serialized.payload).content, list(map(positions.get, reached))


def _copy_with_replacements(value: Any, pairs: list[tuple[Any, Any]], moves_labels: bool) -> Any:
    """Copy `value`, substituting the second object of each pair for the first. Array memory is not copied."""
    replacements = {id(old): new for old, new in pairs}
    array_type = getattr(sys.modules.get("numpy"), "ndarray", None)
    array_pairs = [(old, new) for old, new in pairs if type(old) is array_type]
    substitutes: dict[int, tuple[Any, Any]] = {}

    class Pickler(pickle.Pickler):
        def reducer_override(self, item: Any) -> Any:
            """The ordinary pickle of a saved Dask layer loads it, and that of an index copies it."""
            if moves_labels and type(item) is sys.modules["pandas"].Index:
                return _create_index, (item._data, item.name)
            return item.reduce_in_process() if hasattr(type(item), "reduce_in_process") else NotImplemented

        def persistent_id(self, item: Any) -> int | None:
            if id(item) in replacements:
                substitute = replacements[id(item)]
            elif type(item) is array_type and not item.dtype.hasobject:
                substitute = _move_view(item, array_pairs)
            elif isinstance(item, type | types.FunctionType | types.ModuleType) or hasattr(
                type(item), "__recell_immutable__"
            ):
                substitute = item
            else:
                return None
            substitutes.setdefault(id(item), (item, substitute))
            return id(item)

    class Unpickler(pickle.Unpickler):
        def persistent_load(self, key: Any) -> Any:
            return substitutes[key][1]

    stream = io.BytesIO()
    Pickler(stream, pickle.HIGHEST_PROTOCOL).dump(value)
    return Unpickler(io.BytesIO(stream.getvalue())).load()


def _create_index(labels: Any, name: object) -> Any:
    return sys.modules["pandas"].Index._simple_new(labels, name)


def _move_view(view: Any, array_pairs: list[tuple[Any, Any]]) -> Any:
    """Return the same view of the new array if `view` lies within an old one, otherwise `view`."""
    import numpy

    from recell.fingerprint.adapters.array_memory import find_memory_owner, get_address, get_bounds

    start, stop = get_bounds(view)
    for old, new in array_pairs:
        old_start, old_stop = get_bounds(old)
        if old_start <= start and stop <= old_stop and old.strides == new.strides:
            owner = find_memory_owner(new)
            memory = owner if isinstance(owner, numpy.ndarray) else numpy.frombuffer(owner, numpy.uint8)
            offset = get_address(new) - get_address(memory) + get_address(view) - get_address(old)
            moved = numpy.ndarray(view.shape, view.dtype, memory, offset, view.strides)
            moved.flags.writeable = view.flags.writeable
            return moved
    return view
