"""The data that xarray keeps in memory after reading a whole variable of a dataset opened without chunks.

While that data is unmodified, and its source has a content digest, it is encoded as if it had not been read.
The kernel restores the cache separately (see notebook/variables/lazy_arrays.py).
"""

import contextlib
import os
from collections.abc import Callable
from typing import Any

import numpy
from xarray.backends.file_manager import CachingFileManager
from xarray.core.indexing import ExplicitlyIndexed, MemoryCachedArray, NumpyIndexingAdapter

from recell.fingerprint.adapters.array_memory import ArrayUse, find_memory_owner, make_layout_key
from recell.fingerprint.context import EncodingContext
from recell.fingerprint.encoder import Encoder
from recell.fingerprint.files import get_file_signature
from recell.fingerprint.objects import encode_value
from recell.fingerprint.open_handles import holds_replaced_file
from recell.fingerprint.registry import Reduction, make_call, reduce_with_state, register_reducer
from recell.fingerprint.values import hash_value, serialize
from recell.formats.content import get_digest
from recell.formats.merkle import CHUNK_SIZE, build_tree

_MAX_REPLACED_VARIABLE_BYTES = 64 << 20


class CachedData(NumpyIndexingAdapter):
    """An `array` that was read from the lazy `source`. Construction raises SerializationError."""

    __slots__ = ("digest", "last_request", "source", "source_digest", "source_signature")

    def __init__(self, array: Any, source: object) -> None:
        super().__init__(array)  # type: ignore[no-untyped-call]
        self.source, self.source_signature = source, _get_file_signature(source)
        # Most caches are freed before their cell ends, so a file with a signature is hashed only on demand.
        self.source_digest = b"" if self.source_signature else hash_value(source)
        self.digest = hash_array(array)
        self.last_request: object = None

    def __reduce__(self) -> tuple[Any, ...]:
        return NumpyIndexingAdapter, (self.array,)

    def is_source_in_memory(self) -> bool:
        """Return whether the source holds the array's memory, as it does for strings."""
        source = _unwrap_source(self.source)
        return isinstance(source, numpy.ndarray) and find_memory_owner(source) is find_memory_owner(
            self.array
        )

    def equals_source(self) -> bool:
        """Return whether neither the array nor the files behind `source` have changed."""
        digest = hash_value(self.source)
        if not self.source_digest and _get_file_signature(self.source) == self.source_signature:
            self.source_digest = digest
        return digest == self.source_digest and hash_array(self.array) == self.digest


class CachedSelection(NumpyIndexingAdapter):
    """Part of a cached array. `select_part(whole)` is the same part of its lazy source."""

    __slots__ = ("select_part", "whole")

    def __init__(self, array: Any, whole: object, select_part: Callable[[Any], Any]) -> None:
        super().__init__(array)  # type: ignore[no-untyped-call]
        self.whole, self.select_part = whole, select_part

    def __reduce__(self) -> tuple[Any, ...]:
        return NumpyIndexingAdapter, (self.array,)

    @property
    def source(self) -> Any:
        return self.select_part(self.whole)

    def equals_source(self) -> bool:
        try:
            data = self.source.get_duck_array()
        except (OSError, LookupError, RuntimeError):  # The file was removed or replaced.
            return False
        return (data.dtype, data.shape, data.tobytes()) == (self.dtype, self.shape, self.array.tobytes())


def has_content_digest(source: object) -> bool:
    """Return whether the encoding of the lazy `source` changes with its data. Raises SerializationError.

    That of a Zarr store or a URL has only a location, so it cannot stand for data that was read from there.
    """
    if isinstance(_unwrap_source(source), numpy.ndarray):
        return True
    if (manager := _find_file_manager(source)) and any(map(_is_absolute_path, manager._args[:1])):
        return True
    context = EncodingContext(is_digest_only=True, omits_file_states=True)
    return encode_value(source, context).findings.has_file_states


def _unwrap_source(source: Any) -> Any:
    while isinstance(source, ExplicitlyIndexed) and hasattr(source, "array"):
        source = source.array
    return source


def _is_absolute_path(path: object) -> bool:
    return isinstance(path, str) and os.path.isabs(path)


def _find_file_manager(source: Any) -> Any:
    """Return the read-only CachingFileManager behind the lazy array `source`, or None."""
    manager = getattr(getattr(_unwrap_source(source), "datastore", None), "_manager", None)
    return manager if type(manager) is CachingFileManager and manager._mode == "r" else None


def load_replaced_data(data: Any) -> Any:
    """Return the values of a variable's `data` if it is small and its open file was replaced, else `data`."""
    if not isinstance(data, ExplicitlyIndexed):
        return data
    array: Any = data.array if type(data) is MemoryCachedArray else data  # The read must not fill the cache.
    source = array
    while type(source) is CachedSelection:
        source = source.whole
    manager = _find_file_manager(source.source if type(source) is CachedData else source)
    if manager is None or not holds_replaced_file(manager):
        return data
    is_small = array.size * array.dtype.itemsize <= _MAX_REPLACED_VARIABLE_BYTES
    return numpy.asarray(array.get_duck_array()) if is_small else data


def _get_file_signature(source: Any) -> bytes:
    """Return a signature that changes with the netCDF file behind `source`, or b"" if there is none."""
    if (manager := _find_file_manager(source)) is not None:
        with contextlib.suppress(LookupError, OSError, TypeError, ValueError):
            return get_file_signature(os.fspath(manager._args[0]))
    return b""


def hash_array(array: Any) -> bytes:
    """A tree hashes a large array on several threads, but copies a small one."""
    return (
        hash_value(array) if array.nbytes <= CHUNK_SIZE else get_digest(build_tree(serialize(array)).content)
    )


@register_reducer(MemoryCachedArray)
def _reduce_cache(cache: Any, encoder: Encoder) -> Reduction:
    encoder.findings.indexes.append(cache)
    data = cache.array
    if encoder.context.namespace is None or (type(data) is CachedData and data.is_source_in_memory()):
        # A task gets a copy, so its identity need not depend on what the kernel has read.
        data = data.source if type(data) in (CachedData, CachedSelection) and data.equals_source() else data
    elif type(data) is CachedData and data.equals_source():
        use, owner = ArrayUse(data.array, False), find_memory_owner(data.array)
        encoder.findings.arrays.append(use)
        encoder.findings.borrowed[id(owner)] = owner
        is_shared = make_layout_key(use) in encoder.context.array_layouts
        data = make_call(CachedData, data.array, data.source) if is_shared else data.source
    return reduce_with_state(cache, (None, {"array": data}))
