"""Restoring a cell that derived values from a group whose other members have since changed.

`b = dataset.t * 2` shares coordinates with `dataset`, and so does an earlier `a = dataset.t > threshold`.
The record of the cell holds all three. After an edit of the threshold, the cell would compute the same
`b`, so its saved `b` is attached to the present group instead. See journal/shared-objects.md.
"""

import io
import pickle
import sys
import types
from typing import Any

import msgspec

from recell.formats.content import ContentStore
from recell.formats.merkle import build_tree
from recell.notebook.dependencies import resolve_reads
from recell.notebook.group_values import deserialize_group, serialize_group
from recell.notebook.lazy_arrays import fill_cache, get_cached_digest, is_array_cache, is_filled
from recell.notebook.live_variables import LiveVariables
from recell.notebook.records import CellRecord, Group, IndexLink, ReadKind, get_owner_module
from recell.notebook.value_description import describe_values
from recell.notebook.variable_capture import VariableChanges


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
    changes, kept_groups = VariableChanges(), list[Group]()
    for group in record.groups:
        if inherited_names.isdisjoint(group.variables):
            kept_groups.append(group)
            continue
        bases = sorted(base_names & inherited_names & group.variables.keys())
        bindings = {state.bindings[name] for name in bases}
        present_groups = [binding.group for binding in bindings]
        if any(
            item.has_errors() or any(map(get_owner_module, item.variables))
            for item in [group, *present_groups]
        ):
            return None
        # Both sides are loaded anew: using a value adds lazily created fields to it.
        saved = _load_group(group, variables, store)
        present: dict[str, Any] = {}
        for binding in bindings:
            values = _load_group(binding.group, variables, store)
            present |= {name: values[name] for name in state.list_members(binding)}
        derived = {name: value for name, value in saved.items() if name in own_names}
        members = _move_values(
            derived, [saved[name] for name in bases], [present[name] for name in bases], namespace
        )
        if members is None:
            return None
        members |= {name: value for name, value in present.items() if name not in own_names}
        changes.values |= members
        changes.add_group(describe_values(dict(sorted(members.items())), namespace), namespace)
        for name, variable in changes.groups[-1].variables.items():
            unchanged_links = {
                item: IndexLink(name, item, True) for item in range(len(changes.indexes[name]))
            }
            variable.index_links = group.variables[name].index_links if name in derived else unchanged_links
    rebased = msgspec.structs.replace(
        record,
        groups=kept_groups + changes.groups,
        dependencies=resolve_reads(state, (item.read for item in record.dependencies)),
        inherited_names=sorted(changes.values.keys() - own_names),
    )
    return rebased, changes


def _load_group(group: Group, variables: LiveVariables, store: ContentStore) -> dict[str, Any]:
    variables.imports.complete_imports(name for item in group.variables.values() for name in item.modules)
    return deserialize_group(group, store.get([group.content])[0], variables.namespace.globals)


def _move_values(
    values: dict[str, Any], old_bases: list[Any], new_bases: list[Any], namespace: dict[str, Any]
) -> dict[str, Any] | None:
    """Return copies of `values` that share with `new_bases` what they share with the equal `old_bases`.

    The copies are accepted only if their content and what they share are both unchanged.
    """
    old, new = (serialize_group(bases, namespace) for bases in (old_bases, new_bases))
    old_objects, new_objects = old.objects, new.objects
    try:
        pairs = list(zip(old_objects.values(), new_objects.values(), strict=True))
        copies: dict[str, Any] = _copy_with_replacements(
            values, pairs + _pair_cached_arrays(old.indexes, new.indexes)
        )
    except Exception:  # Pickling runs the code of arbitrary types.
        return None
    is_equivalent = _describe_sharing(values, old_objects, namespace) == _describe_sharing(
        copies, new_objects, namespace
    )
    return copies if is_equivalent else None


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


def _copy_with_replacements(value: Any, pairs: list[tuple[Any, Any]]) -> Any:
    """Copy `value`, substituting the second object of each pair for the first. Array memory is not copied."""
    replacements = {id(old): new for old, new in pairs}
    array_type = getattr(sys.modules.get("numpy"), "ndarray", None)
    array_pairs = [(old, new) for old, new in pairs if type(old) is array_type]
    substitutes: dict[int, tuple[Any, Any]] = {}

    class Pickler(pickle.Pickler):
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
