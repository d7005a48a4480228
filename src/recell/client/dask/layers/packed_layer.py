"""The saved form of one Dask layer."""

import functools
import io
import operator
import pickle
from collections.abc import Sequence
from typing import Any

import msgspec
from dask._task_spec import Alias, DataNode, Dict, List, Set, Task, TaskRef, Tuple
from dask.blockwise import Blockwise
from dask.highlevelgraph import MaterializedLayer
from dask.layers import ArrayOverlapLayer, ArraySliceDep

from recell.client.dask.futures import Future
from recell.client.dask.internals import PersistedTask, rebuild_task
from recell.client.refs import RefList
from recell.fingerprint.input_binding import bind_inputs, get_binding
from recell.fingerprint.values import deserialize
from recell.formats.cached_property import cached_property
from recell.formats.content import Content
from recell.tracing.scope import suspend_tracing


class StoredObject(msgspec.Struct, array_like=True, gc=False):
    """The serialized `frames` of an object that only its layer holds, such as a lazily opened variable.

    If `is_constant`, it has no mutable part and no path, so every layer can use one copy of it.
    If `is_lazy_array`, it is a variable in a file, which `path_hash` may identify.
    """

    frames: list[bytes]
    is_constant: bool
    is_lazy_array: bool
    modules: list[str]
    path_hash: int


class PackedLayer(msgspec.Struct, array_like=True, gc=False):
    """A layer as a pickle that contains no key name and no object other than plain data.

    `code` refers by index to CONSTRUCTORS followed by `names`, and by negative index to `objects`. The layer
    itself defines the first `own_name_count` names, of which the first is its own. An item of `objects` is
    None if it is exposed: notebook code may still change it, so the variable holds it instead.

    `dependencies` are the names of other layers. If `has_foreign_keys`, the layer uses keys that are not
    named after the layer that defines them. `length` is the number of tasks, or None if counting is costly.
    `results` are the contents of its Futures.
    """

    code: bytes
    names: list[str]
    own_name_count: int
    objects: list[StoredObject | None]
    dependencies: list[str]
    has_foreign_keys: bool
    is_opaque: bool
    length: int | None
    results: list[Content]


def restore_future(content: Content, key: Any, array_label: str = "") -> Future:
    return Future(RefList.from_contents([content])[0], key, array_label)


# Saved layers refer to these by index, so new ones are appended.
CONSTRUCTORS = (
    *(rebuild_task, restore_future, slice, Alias, DataNode, TaskRef),
    *(Task, PersistedTask, List, Tuple, Set, Dict),
    *(MaterializedLayer, Blockwise, ArrayOverlapLayer, ArraySliceDep),
)


class _Unpickler(pickle.Unpickler):
    """Its `persistent_load` is an attribute, so that it can be a method of a list."""

    def __init__(self, code: bytes, table: list[Any]) -> None:
        self.persistent_load = table.__getitem__  # type: ignore[method-assign]
        super().__init__(io.BytesIO(code))

    def persistent_load(self, index: Any, /) -> Any:
        raise NotImplementedError


class UnloadedArray:
    """Stands for a lazily opened variable until it is read. Unless it is bound, tasks receive its frames."""

    def __init__(self, stored: StoredObject) -> None:
        self.stored, self.binding = stored, get_binding()

    @cached_property
    def array(self) -> Any:
        with suspend_tracing(), bind_inputs(self.binding):
            return load_object(self.stored)

    def __getitem__(self, index: Any) -> Any:
        return self.array[index]

    def __reduce__(self) -> tuple[Any, ...]:
        return operator.getitem, ((self.array,), 0)


def unpack_layer(packed: PackedLayer, exposed_objects: Sequence[Any], loads_arrays: bool) -> Any:
    """Return a new Dask layer that equals the one that was packed, or else has UnloadedArrays."""
    exposed = iter(exposed_objects)
    objects = [
        next(exposed)
        if item is None
        else load_object(item)
        if loads_arrays or not item.is_lazy_array
        else UnloadedArray(item)
        for item in packed.objects
    ]
    return _Unpickler(packed.code, [*CONSTRUCTORS, *packed.names, *reversed(objects)]).load()


def load_object(stored: StoredObject) -> Any:
    if stored.is_constant:
        return _load_constant(*stored.frames)
    return deserialize([stored.frames[0], *map(bytearray, stored.frames[1:])])


@functools.lru_cache(maxsize=1024)
def _load_constant(*frames: bytes) -> Any:
    return deserialize(frames)
