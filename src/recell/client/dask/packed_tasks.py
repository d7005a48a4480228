"""A compact, cached serialization of the tasks in a materialized array layer.

A notebook rehashes every variable that a cell touches, and a lazy array holds thousands of tasks that nothing
mutates. They are pickled once, and unpickled only when a computation needs them.
"""

import functools
import io
import pickle
from collections.abc import ItemsView, Iterator, Mapping
from typing import Any

import numpy as np

from recell.client.dask.graph.costs import is_opaque_function
from recell.client.dask.internals import GRAPH_NODE_REDUCERS, rebuild_task

MAX_PACKED_ARRAY_SIZE = 4096
# A longer container may be shared by many tasks, and the pickle would repeat it for each.
MAX_PACKED_CONTAINER_LENGTH = 256

_TOKEN_LENGTH = 32
_ATOM_TYPES = frozenset({bool, bytes, float, int, str, type(None), slice, *GRAPH_NODE_REDUCERS})


class PackedTasks(Mapping[Any, Any]):
    """`data` is a pickle of `length` (key, task) pairs that refers to `objects` by index."""

    __recell_immutable__ = True

    def __init__(self, data: bytes, objects: tuple[Any, ...], length: int) -> None:
        self._data = data
        self._objects = objects
        self._length = length

    @functools.cached_property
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


def pack_tasks(tasks: Mapping[Any, Any]) -> Mapping[Any, Any]:
    """Return `tasks` packed, or unchanged if they call user code, whose arguments the user may mutate."""
    if isinstance(tasks, PackedTasks):
        return tasks
    stream = io.BytesIO()
    pickler = _TaskPickler(stream, list(tasks.items()))
    try:
        pickler.dump(pickler.root)
    except (RecursionError, ValueError):  # A literal contains itself.
        return tasks
    if any(map(is_opaque_function, pickler.objects)):
        return tasks
    return PackedTasks(stream.getvalue(), tuple(pickler.objects), len(tasks))


def _rebuild_array(data: bytes, dtype: str, shape: tuple[int, ...]) -> Any:
    return np.frombuffer(data, dtype).reshape(shape).copy()


def _is_small_index(array: Any) -> bool:
    return bool(array.dtype.kind in "iu" and array.ndim == 1 and array.nbytes <= MAX_PACKED_ARRAY_SIZE)


def _reduce_array(array: Any) -> tuple[Any, ...]:
    return _rebuild_array, (array.tobytes(), array.dtype.str, array.shape)


# They have negative indices. A pickle without a memo would import them by name once per task.
_CONSTRUCTORS = (_rebuild_array, rebuild_task, slice, *GRAPH_NODE_REDUCERS)


class _TaskPickler(pickle.Pickler):
    """Pickles the structure of tasks, and leaves all other `objects` to the canonical serializer."""

    def __init__(self, stream: io.BytesIO, root: list[Any]) -> None:
        super().__init__(stream, protocol=5)
        self.dispatch_table = {**GRAPH_NODE_REDUCERS, np.ndarray: _reduce_array}
        self.fast = True  # Without a memo, the bytes do not depend on object identity.
        self.root = root
        self.objects: list[Any] = []
        self._names: dict[str, str] = {}
        self._indices = {id(value): index for index, value in enumerate(_CONSTRUCTORS, -len(_CONSTRUCTORS))}

    def persistent_id(self, value: Any) -> int | None:
        value_type = type(value)
        if value_type is str and len(value) > _TOKEN_LENGTH:
            # Many tasks repeat a layer's name. Stored once, it is also normalized once (graph_names.py).
            value = self._names.setdefault(value, value)
        elif value_type in _ATOM_TYPES:
            return None
        if value_type is tuple or value_type is list or value_type is dict:
            if len(value) <= MAX_PACKED_CONTAINER_LENGTH or value is self.root:
                return None
        elif value_type is np.ndarray and _is_small_index(value):
            return None
        index = self._indices.setdefault(id(value), len(self.objects))
        if index == len(self.objects):
            self.objects.append(value)
        return index


class _TaskUnpickler(pickle.Unpickler):
    def __init__(self, data: bytes, objects: tuple[Any, ...]) -> None:
        super().__init__(io.BytesIO(data))
        self._objects = (*objects, *_CONSTRUCTORS)

    def persistent_load(self, index: int) -> Any:
        return self._objects[index]
