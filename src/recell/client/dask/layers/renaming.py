"""Gives the layers of a value from `load_checkpoint` names of their own.

Dask merges layers of equal names. A saved name says nothing about the versions of files that its layer is
bound to, so it can equal that of another checkpoint's layer, or of one that the reader makes.
"""

import functools
from collections.abc import Callable
from typing import Any

from dask._task_spec import GraphNode, TaskRef, convert_legacy_graph
from dask.blockwise import Blockwise, blockwise_token
from dask.highlevelgraph import Layer, MaterializedLayer
from msgspec.structs import replace


class _KeySet:
    """The keys that `layer` defines, and those of the layers `used_names`.

    `is_key` says whether such a name is itself a key. xarray also passes it as the name of a DataArray.
    """

    def __init__(self, layer: Any, used_names: set[str], is_key: Callable[[str], bool]) -> None:
        self._own_keys, self._used_names, self._is_key = set(layer), used_names, functools.cache(is_key)

    def __contains__(self, key: Any) -> bool:
        if key in self._own_keys:
            return True
        if type(key) is tuple:
            return bool(key) and key[0] in self._used_names
        return key in self._used_names and self._is_key(key)


def rename_records(records: list[Any], suffix: str) -> list[Any]:
    """Return the LayerRecords `records` with `suffix` after each name."""
    return [
        replace(item, name=item.name + suffix, dependencies=[name + suffix for name in item.dependencies])
        for item in records
    ]


def rename_keys(layer: Any, used_names: set[str], is_key: Callable[[str], bool], suffix: str) -> Layer:
    """Return `layer`, which uses keys with `used_names`, with `suffix` after the name in each key."""
    if type(layer) is Blockwise and not any(item.produces_keys for item in layer.io_deps.values()):
        return _rename_blockwise(layer, suffix)
    tasks = {
        _rename_key(key, suffix): task.substitute(
            {item: _rename_key(item, suffix) for item in task.dependencies}, _rename_key(key, suffix)
        )
        for key, task in convert_legacy_graph(layer, _KeySet(layer, used_names, is_key)).items()
    }
    return MaterializedLayer(tasks, collection_annotations=layer.collection_annotations)


def _rename_key(key: Any, suffix: str) -> Any:
    return (key[0] + suffix, *key[1:]) if type(key) is tuple else key + suffix


def _rename_blockwise(layer: Any, suffix: str) -> Layer:
    """Its materialized tasks would translate to other programs, and miss the results that the run saved."""
    placeholders = set(map(blockwise_token, range(len(layer.indices))))

    def rename_literal(value: Any) -> Any:
        if isinstance(value, TaskRef):
            return TaskRef(_rename_key(value.key, suffix))
        if isinstance(value, GraphNode):
            return value.substitute(
                {key: _rename_key(key, suffix) for key in value.dependencies - placeholders}
            )
        return value

    renamed = Blockwise(
        output=layer.output + suffix,
        output_indices=layer.output_indices,
        task=rename_literal(layer.task),
        indices=[
            (rename_literal(argument) if labels is None else argument + suffix, labels)
            for argument, labels in layer.indices
        ],
        numblocks={name + suffix: counts for name, counts in layer.numblocks.items()},
        concatenate=layer.concatenate,
        new_axes=layer.new_axes,
        output_blocks=layer.output_blocks,
        io_deps={name + suffix: item for name, item in layer.io_deps.items()},
    )
    renamed.collection_annotations = layer.collection_annotations
    return renamed
