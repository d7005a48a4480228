"""Decides which objects of a layer are stored with it, and which stay exposed in its variable.

A stored object is serialized once, so nothing may change it later. That excludes notebook code, whose globals
are bound when it runs, and any mutable object that something outside the layer also holds.
"""

import sys
import types
from typing import Any

from recell.client.dask.futures import Future
from recell.client.dask.graph.array_files import hash_file_path, is_in_process_zarr_array
from recell.client.dask.graph.costs import is_library_array, is_opaque_function
from recell.client.dask.layers.packed_layer import StoredObject
from recell.client.refs import Ref, RefList
from recell.fingerprint.context import EncodingContext
from recell.fingerprint.encoder import Encoder
from recell.fingerprint.files import restore_path
from recell.fingerprint.modules import is_user_module
from recell.fingerprint.objects import encode_value, reduce_object
from recell.fingerprint.registry import Reduction, Reference
from recell.formats.errors import SerializationError
from recell.libraries.exact_types import is_exact_type

# Larger arrays are exposed, because a packed layer would keep a second copy of them in memory.
MAX_STORED_BUFFER_SIZE = 64 * 1024

_WRITABLE_WRAPPER_PARTS = frozenset({"CopyOnWriteArray", "MemoryCachedArray", "ndarray"})


def _count_holders(items: list[Any], index: int) -> int:
    """Return the number of references to `items[index]` other than that of `items`."""
    return sys.getrefcount(items[index]) - 2


def _have_one_holder(parts: list[Any]) -> bool:
    """Consume `parts`, in which the temporary state of an object precedes the objects that it holds."""
    for index in range(len(parts)):
        if _count_holders(parts, index) > 1:
            return False
        parts[index] = None
    return True


def _is_hashed_by_value(value: object) -> bool:
    """Such an object is immutable, by the contract of `__hash__`."""
    return type(value).__hash__ not in (None, object.__hash__)


class ObjectPacker:
    """Serializes the objects of the layers of one graph."""

    def __init__(self) -> None:
        self._context = EncodingContext(omits_file_states=True)
        self._library_types: set[type] = set()
        # The outcomes that hold for every layer, by id. Each keeps its object, so that the id is not reused.
        self._outcomes: dict[int, tuple[StoredObject | None, object]] = {}

    def store_object(self, objects: list[Any], index: int, use_count: int) -> StoredObject | None:
        """Return the stored form of `objects[index]`, which its layer references `use_count` times."""
        if outcome := self._outcomes.get(id(objects[index])):
            return outcome[0]
        stored, mutable_parts = self._encode_object(objects[index])
        if stored and mutable_parts is not None:
            if _have_one_holder(mutable_parts) and _count_holders(objects, index) <= use_count:
                return stored
            stored = None
        self._outcomes[id(objects[index])] = stored, objects[index]
        return stored

    def _encode_object(self, value: Any) -> tuple[StoredObject | None, list[object] | None]:
        """Return the stored form of `value`, if any, and its mutable parts, or None if nothing changes it."""
        if type(value).__name__ == "ndarray" and value.nbytes > MAX_STORED_BUFFER_SIZE:
            return None, None
        try:
            encoder = encode_value(value, self._context, self._create_encoder, self._create_encoder)
        except SerializationError:
            return None, None
        findings, frames = encoder.findings, encoder.build_payload().frames
        buffer_size = sum(memoryview(frame).nbytes for frame in frames[1:])
        needs_check = findings.unchecked_objects or not all(map(is_exact_type, findings.unfamiliar_types))
        if needs_check or findings.links or buffer_size > MAX_STORED_BUFFER_SIZE:
            return None, None
        # Dask passes its own partial functions to several layers, and never changes them.
        is_dask_function = callable(value) and not is_opaque_function(value)
        has_arrays = any(use.array.ndim and use.array.size for use in findings.arrays)
        mutable = [part for part in findings.objects.values() if not _is_hashed_by_value(part)]
        if type(value).__name__ == "ImplicitToExplicitIndexingAdapter" and not is_in_process_zarr_array(
            value
        ):
            # xarray's wrappers of a variable in a file change only by assignment, or by caching its data.
            mutable = [part for part in mutable if type(part).__name__ in _WRITABLE_WRAPPER_PARTS]
            mutable += [value]
        is_mutable = bool(mutable) and (has_arrays or not is_dask_function)
        has_paths = restore_path.__module__ in findings.modules
        is_constant = not (findings.objects or findings.borrowed or has_paths)
        is_lazy_array = has_paths and is_library_array(value)
        stored = StoredObject(
            list(map(bytes, frames)),
            is_constant,
            is_lazy_array,
            sorted(findings.modules),
            hash_file_path(value) if is_lazy_array else 0,
        )
        return stored, [part for part in mutable if part is not value] if is_mutable else None

    def _create_encoder(self, context: EncodingContext) -> Encoder:
        return Encoder(self._reduce_library_object, context)

    def _reduce_library_object(self, value: Any, encoder: Encoder) -> Reduction | Reference:
        if type(value) not in self._library_types:
            if isinstance(value, types.FunctionType):
                module_name = value.__globals__.get("__name__")
            elif isinstance(value, type | types.ModuleType):
                module_name = value.__module__ if isinstance(value, type) else value.__name__
            else:
                module_name = type(value).__module__
            if not module_name or is_user_module(module_name) or isinstance(value, Future | Ref | RefList):
                raise SerializationError(f"A {type(value).__qualname__} cannot be stored in a layer")
            if not isinstance(value, types.FunctionType | type | types.ModuleType):
                self._library_types.add(type(value))
        return reduce_object(value, encoder)
