"""Translates once the saved one-task layers that differ only in their names.

`open_mfdataset` makes such a layer to read each file, and others to index it. A packed layer refers to names
by position, so those of equal files have equal code. Unpacking and translating each took most of the time in
which a first run's graph was read (journal/first-run-client.md).
"""

from collections.abc import Mapping
from typing import Any, NamedTuple

from recell.client.dask.graph.loaded_steps import refuse_unchecked_step
from recell.client.dask.graph.nodes import Grid, Operation
from recell.client.dask.internals import DaskKey
from recell.client.dask.layers.packed_layer import PackedLayer
from recell.client.dask.layers.writer import get_key_name

# The position of a key's name in `PackedLayer.names`, and its indices, or None if it is only that name.
KeyPattern = tuple[int, tuple[Any, ...] | None]


class LayerTemplate(NamedTuple):
    """The properties of a layer, and its task: `operation` applied to `keys[1:]` defines `keys[0]`."""

    operation: Operation
    keys: list[KeyPattern]
    block_size: int
    grid: Grid
    annotations: Mapping[str, Any] | None

    def create_keys(self, names: list[str]) -> list[DaskKey]:
        return [
            names[position] if indices is None else (names[position], *indices)
            for position, indices in self.keys
        ]


def compute_signature(packed: PackedLayer) -> tuple[Any, ...] | None:
    """Return a value that determines `packed` but for its names, or None if it cannot share a template.

    A layer's other own names define the same keys wherever they occur, so they are part of the value.
    """
    if packed.length != 1 or packed.has_foreign_keys or packed.results:
        return None
    frames: list[bytes] = []
    for item in packed.objects:
        if item is None or not item.is_constant or refuse_unchecked_step.__module__ in item.modules:
            return None
        frames += item.frames
    return packed.code, len(packed.names), *packed.names[1 : packed.own_name_count], *frames


def find_key_patterns(keys: list[DaskKey], names: list[str]) -> list[KeyPattern] | None:
    """Return the pattern of each of `keys`, or None unless all have one of `names`."""
    if not all(type(name := get_key_name(key)) is str and name in names for key in keys):
        return None
    return [(names.index(get_key_name(key)), key[1:] if type(key) is tuple else None) for key in keys]
