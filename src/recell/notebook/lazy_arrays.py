"""Observing how cells fill and use xarray's caches of lazily opened variables.

A filled cache changes no value, so most cells do not depend on it. It does decide whether a selection is a
view and what `repr` shows. See journal/shared-objects.md.
"""

import functools
import sys
import weakref
from collections.abc import Callable, Container
from typing import Any

from recell.formats.errors import SerializationError
from recell.tracing.import_hooks import call_after_import
from recell.tracing.scope import suspend_tracing

# A cell that reads more arrays depends on the caches, and its further reads are not hashed.
MAX_OBSERVED_READS = 64

_CACHE_DEPENDENT_METHODS = ("__setitem__", "_oindex_set", "_vindex_set", "transpose")


def is_array_cache(value: object) -> bool:
    return type(value).__name__ == "MemoryCachedArray"


def get_cached_digest(cache: Any) -> bytes:
    """Return the digest that the data in `cache` had when it was read, or b"" if there is none."""
    return bytes(cache.array.digest) if type(cache.array).__name__ == "CachedData" else b""


class LazyArrayMonitor:
    """There is one per process."""

    def __init__(self) -> None:
        self.begin_cell()
        call_after_import("xarray", self._instrument_xarray)

    def begin_cell(self) -> None:
        self._request = object()
        self._read_count = 0
        self._is_dependent = False
        # A write to such an array would have reached its dataset, had the dataset's cache been filled.
        self._unverified_arrays: list[tuple[Any, bytes]] = []
        self._memory_owners = weakref.WeakValueDictionary[int, Any]()

    def is_requested(self, cache: Any) -> bool:
        """Return whether the cell asked for all data of the filled `cache`."""
        return cache.array.last_request is self._request

    def fill_cache(self, cache: Any) -> bytes:
        """Read the data of `cache` on behalf of a restored cell, and return its digest."""
        from recell.fingerprint.adapters.xarray_cache import CachedData

        cache.array = CachedData(cache.array.get_duck_array(), cache.array)
        return get_cached_digest(cache)

    def is_memory_shared(self, object_ids: Container[int]) -> bool:
        """Return whether `object_ids` include the memory of an array that the cell got from a cache."""
        return any(key in object_ids for key in self._memory_owners)

    def is_cell_dependent(self) -> bool:
        """Return whether the cell inspected a cache, or wrote to an array that came from one."""
        self._verify_arrays(lambda array: True)
        return self._is_dependent

    def _verify_arrays(self, is_selected: Callable[[Any], bool]) -> None:
        arrays, self._unverified_arrays = self._unverified_arrays, []
        for item in arrays:
            if not is_selected(item[0]):
                self._unverified_arrays.append(item)
            elif not self._is_dependent:
                from recell.fingerprint.adapters.xarray_cache import hash_array

                self._is_dependent = hash_array(item[0]) != item[1]

    def _record_memory(self, array: Any) -> None:
        array_type = sys.modules["numpy"].ndarray
        while isinstance(array, array_type):
            self._memory_owners[id(array)] = array
            array = array.base

    def _read_data(self, original: Callable[[Any], Any], cache: Any) -> Any:
        from recell.fingerprint.adapters.xarray_cache import CachedData

        source = cache.array
        if type(source) is CachedData:
            array, source.last_request = source.array, self._request
        elif is_filled(cache):
            array = original(cache)
        else:
            self._verify_arrays(_is_unreferenced)
            array = original(cache)
            self._read_count += 1
            if self._read_count > MAX_OBSERVED_READS or not self._observe_read(cache, source):
                self._is_dependent = True
        self._record_memory(array)
        return array

    def _observe_read(self, cache: Any, source: object) -> bool:
        from recell.fingerprint.adapters.xarray_cache import CachedData

        try:
            with suspend_tracing():
                data = cache.array = CachedData(cache.array.array, source)
        except (AttributeError, SerializationError, TypeError):  # Not an ndarray, or not from a named file.
            return False
        data.last_request = self._request
        self._unverified_arrays.append((data.array, data.digest))
        return True

    def _instrument_xarray(self, xarray: Any) -> None:
        cache_type = sys.modules["xarray.core.indexing"].MemoryCachedArray

        def record_dependency(original: Callable[..., Any], *arguments: Any) -> Any:
            self._is_dependent = True
            return record_view(original, *arguments)

        def record_view(original: Callable[..., Any], cache: Any, *arguments: Any) -> Any:
            if is_filled(cache):
                self._record_memory(cache.array.array)
            return original(cache, *arguments)

        def select_part(original: Callable[..., Any], cache: Any, indexer: object) -> Any:
            part, data = record_view(original, cache, indexer), cache.array
            if hasattr(type(data), "source") and is_filled(part):
                from recell.fingerprint.adapters.xarray_cache import CachedSelection

                whole = cache_type(data.source)
                part.array = CachedSelection(part.array.array, lambda: original(whole, indexer).array)
            return part

        def is_in_memory(variable: Any, original: Any = xarray.Variable._in_memory.fget) -> Any:
            self._is_dependent |= type(variable._data) is cache_type
            return original(variable)

        wrappers: dict[str, Any] = dict.fromkeys(_CACHE_DEPENDENT_METHODS, record_dependency)
        wrappers |= {"async_get_duck_array": record_dependency, "get_duck_array": self._read_data}
        wrappers |= dict.fromkeys(("__getitem__", "_oindex_get", "_vindex_get"), select_part)
        for name in wrappers.keys() & vars(cache_type).keys():
            setattr(cache_type, name, _wrap_method(getattr(cache_type, name), wrappers[name]))
        xarray.Variable._in_memory = property(is_in_memory)


def is_filled(cache: Any) -> bool:
    return isinstance(cache.array, sys.modules["xarray.core.indexing"].NumpyIndexingAdapter)


def _is_unreferenced(array: Any) -> bool:
    """Return whether only the monitor can still reach the memory of `array`, which it holds in a tuple."""
    return sys.getrefcount(array) <= 3 and (array.base is None or sys.getrefcount(array.base) <= 2)


def _wrap_method(original: Callable[..., Any], wrapper: Callable[..., Any]) -> Callable[..., Any]:
    return functools.wraps(original)(lambda *arguments: wrapper(original, *arguments))
