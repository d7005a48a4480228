"""Grouping a value with the variables whose memory it uses through native code.

`pyarrow.array(values)` and `numpy.from_dlpack(values)` copy nothing, so a later write to `values` changes the
result. No Python reference leads from one to the other, so they are matched by address. The serializer
preserves the sharing in a group. So is an index that was built on an array, which other indexes share too.
"""

import mmap
import sys
from collections.abc import Collection
from typing import Any

from recell.formats.module_names import get_package
from recell.notebook.variables.value_description import ValueDescription, search_references

# The entry of `Variable.global_names` that marks such a value, and the one for such an index.
BORROWED_MEMORY = "the memory of an array"
EXPOSED_LABELS = "an array of labels"


def link_borrowing_values(descriptions: dict[str, ValueDescription], values: dict[str, Any]) -> set[str]:
    """Add to the `objects` of each such value the owners of its memory that `descriptions` have.

    Return the names of the values whose own pickle copies that memory, so that loading would separate them.
    """
    names_by_bounds: dict[tuple[int, int], set[str]] = {}
    for name, item in descriptions.items():
        for bounds in item.foreign_bounds | _find_arrow_bounds(item, values[name]):
            names_by_bounds.setdefault(bounds, set()).add(name)
    if not names_by_bounds or "numpy" not in sys.modules:
        return set()
    from recell.fingerprint.adapters.array_memory import find_source_arrays, view_buffer

    arrays: list[Any] = []
    array_type = sys.modules["numpy"].ndarray
    for item in descriptions.values():
        for owner in (*item.objects.values(), *item.borrowed.values()):
            if issubclass(type(owner), array_type):
                arrays.append(owner)
            elif type(owner) is bytearray or (type(owner) is mmap.mmap and not owner.closed):
                arrays.append(view_buffer(owner).array)  # It may own the memory of a restored array.
    copying_names = set()
    for bounds, sources in find_source_arrays(names_by_bounds, arrays):
        for name in names_by_bounds[bounds]:
            _add_sources(item := descriptions[name], sources, BORROWED_MEMORY)
            if bounds not in item.foreign_bounds:
                copying_names.add(name)
    return copying_names


def link_exposed_indexes(descriptions: Collection[ValueDescription]) -> None:
    """Add to the `objects` of each value the writable arrays of `descriptions` that its indexes use."""
    if not (label_bounds := {bounds for item in descriptions for bounds in item.label_bounds}):
        return
    from recell.fingerprint.adapters.array_memory import find_source_arrays, list_writable_arrays

    arrays = list_writable_arrays(use for item in descriptions for use in item.array_uses)
    sources = dict(find_source_arrays(label_bounds, arrays))
    for item in descriptions:
        for bounds in item.label_bounds & sources.keys():
            has_objects = any(array.dtype.hasobject for array in sources[bounds])  # Rebasing copies those.
            _add_sources(item, sources[bounds], BORROWED_MEMORY if has_objects else EXPOSED_LABELS)


def _add_sources(description: ValueDescription, sources: list[Any], marker: str) -> None:
    from recell.fingerprint.adapters.array_memory import find_memory_owner

    description.objects |= {id(owner): owner for owner in map(find_memory_owner, sources)}
    description.variable.global_names = sorted({*description.variable.global_names, marker})


def _find_arrow_bounds(description: ValueDescription, value: object) -> set[tuple[int, int]]:
    if "pyarrow" not in sys.modules or "pyarrow" not in map(get_package, description.variable.modules):
        return set()
    from recell.fingerprint.adapters.pyarrow import iterate_buffers

    buffers = iterate_buffers(search_references(value)[0].values())
    return {(buffer.address, buffer.address + buffer.size) for buffer in buffers}
