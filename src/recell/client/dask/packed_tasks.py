"""Reads the materialized layers of the lazy variables that release 0.1 saved."""

import io
import pickle
from collections.abc import ItemsView, Iterator, Mapping
from typing import Any

import numpy as np

from recell.client.dask.internals import GRAPH_NODE_REDUCERS, rebuild_task
from recell.formats.cached_property import cached_property


class PackedTasks(Mapping[Any, Any]):
    """`data` is a pickle of `length` (key, task) pairs that refers to `objects` by index."""

    __recell_immutable__ = True

    def __init__(self, data: bytes, objects: tuple[Any, ...], length: int) -> None:
        self._data = data
        self._objects = objects
        self._length = length

    @cached_property
    def _tasks(self) -> dict[Any, Any]:
        return dict(_TaskUnpickler(self._data, self._objects).load())

    def __getitem__(self, key: Any) -> Any:
        return self._tasks[key]

    def __iter__(self) -> Iterator[Any]:
        return iter(self._tasks)

    def items(self) -> ItemsView[Any, Any]:
        return self._tasks.items()

    def __len__(self) -> int:
        return self._length

    def __reduce__(self) -> tuple[Any, ...]:
        return PackedTasks, (self._data, self._objects, self._length)


def _rebuild_array(data: bytes, dtype: str, shape: tuple[int, ...]) -> Any:
    return np.frombuffer(data, dtype).reshape(shape).copy()


# They have negative indices. A pickle without a memo would import them by name once per task.
_CONSTRUCTORS = (_rebuild_array, rebuild_task, slice, *GRAPH_NODE_REDUCERS)


class _TaskUnpickler(pickle.Unpickler):
    def __init__(self, data: bytes, objects: tuple[Any, ...]) -> None:
        super().__init__(io.BytesIO(data))
        self._objects = (*objects, *_CONSTRUCTORS)

    def persistent_load(self, index: int) -> Any:
        return self._objects[index]
