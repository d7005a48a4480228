"""Gives the layers of a value from `load_checkpoint` names of their own.

Dask merges layers of equal names. A saved name says nothing about the versions of files that its layer is
bound to, so it can equal that of another checkpoint's layer, or of one that the reader makes.
"""

from typing import Any

from dask._task_spec import convert_legacy_graph
from dask.highlevelgraph import MaterializedLayer
from msgspec.structs import replace


class _KeySet:
    """The keys that `layer` defines, and those of the layers `used_names`."""

    def __init__(self, layer: Any, used_names: set[str]) -> None:
        self._own_keys, self._used_names = set(layer), used_names

    def __contains__(self, key: Any) -> bool:
        return key in self._own_keys or (key[0] if type(key) is tuple and key else key) in self._used_names


def rename_records(records: list[Any], suffix: str) -> list[Any]:
    """Return the LayerRecords `records` with `suffix` after each name."""
    return [
        replace(item, name=item.name + suffix, dependencies=[name + suffix for name in item.dependencies])
        for item in records
    ]


def rename_keys(layer: Any, used_names: set[str], suffix: str) -> MaterializedLayer:
    """Return `layer`, which uses keys with `used_names`, with `suffix` after the name in each key."""

    def rename_key(key: Any) -> Any:
        return (key[0] + suffix, *key[1:]) if type(key) is tuple else key + suffix

    tasks = {
        rename_key(key): task.substitute(
            {item: rename_key(item) for item in task.dependencies}, rename_key(key)
        )
        for key, task in convert_legacy_graph(layer, _KeySet(layer, used_names)).items()
    }
    return MaterializedLayer(tasks, collection_annotations=layer.collection_annotations)
