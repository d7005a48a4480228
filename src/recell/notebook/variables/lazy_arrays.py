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
from recell.libraries.import_hooks import call_after_import
from recell.tracing.hooks.patching import Function, wrap_function
from recell.tracing.scope import suspend_tracing

# Further reads of a cell are not hashed, so the cell depends on their caches.
MAX_OBSERVED_READS = 64

_CACHE_DEPENDENT_METHODS = ("__setitem__", "_oindex_set", "_vindex_set", "async_get_duck_array", "transpose")


def is_array_cache(value: object) -> bool:
    return type(value).__name__ == "MemoryCachedArray"


def is_filled(cache: Any) -> bool:
    return isinstance(cache.array, sys.modules["xarray.core.indexing"].NumpyIndexingAdapter)


def get_cached_digest(cache: Any) -> bytes:
    """Return the digest that the data in `cache` had when it was read, or b"" if there is none."""
    return bytes(cache.array.digest) if type(cache.array).__name__ == "CachedData" else b""


def fill_cache(cache: Any, array: Any = None) -> bytes:
    """Fill `cache` on behalf of a restored cell, by default from its file. Return the digest of the data."""
    from recell.fingerprint.adapters.xarray_cache import CachedData

    cache.array = CachedData(cache.array.get_duck_array() if array is None else array, cache.array)
    return get_cached_digest(cache)


def identify_backend(cache: Any) -> int:
    """Return the id of the object that reads the data of `cache`, and of every selection from it."""
    wrapper_type, data = sys.modules["xarray.core.indexing"].ExplicitlyIndexed, cache.array
    while isinstance(data, wrapper_type) and hasattr(data, "array"):
        data = getattr(
            data, {"CachedData": "source", "CachedSelection": "whole"}.get(type(data).__name__, "array")
        )
    return id(data)


class LazyArrayMonitor:
    """There is one per process. `has_earlier_caches` says whether a loaded variable holds a cache."""

    def __init__(self, has_earlier_caches: Callable[[], bool]) -> None:
        self._has_earlier_caches = has_earlier_caches
        # By id. Each entry holds its cache, so that the id is not reused.
        self._guards: dict[int, tuple[Any, Callable[[], None]]] = {}
        self.begin_cell()
        call_after_import("xarray", self._instrument_xarray)
        for kind in ("dataset", "dataarray"):
            wrap_function("xarray.backends.api", f"load_{kind}", functools.partial(_load_without_cache, kind))

    def begin_cell(self) -> None:
        self._request = object()
        self._read_count = 0
        self._inspected_backends: set[int] = set()
        # A write to such an array would have reached its dataset, had the dataset's cache been filled.
        self._unverified_arrays: list[tuple[Any, bytes, int]] = []
        # The ids of a memory owner, of the cache that has all of it or 0, and of their backend.
        self._provided_memory = weakref.WeakValueDictionary[tuple[int, int, int], Any]()

    def guard_cache(self, cache: Any, refuse_use: Callable[[], None]) -> None:
        """Call `refuse_use` before each use of `cache` while it is empty, because it should be filled."""
        self._guards[id(cache)] = cache, refuse_use

    def _check_guard(self, cache: Any) -> None:
        if id(cache) in self._guards and not is_filled(cache):
            self._guards[id(cache)][1]()

    def is_requested(self, cache: Any) -> bool:
        """Return whether the cell asked for all data of the filled `cache`."""
        return cache.array.last_request is self._request

    def find_relevant_backends(
        self, saved_ids: Container[int], earlier_cache_ids: Container[int]
    ) -> set[int]:
        """Return the backends for which it mattered to the cell whether their data was in memory.

        The cell's new values hold the objects `saved_ids`. Keeping all data of an earlier cache does not
        count, because asking for it fills the cache.
        """
        if earlier_cache_ids:
            self._verify_arrays(lambda array: True)
        self._unverified_arrays.clear()
        return self._inspected_backends | {
            backend_id
            for owner_id, cache_id, backend_id in self._provided_memory
            if owner_id in saved_ids and cache_id not in earlier_cache_ids
        }

    def _verify_arrays(self, is_selected: Callable[[Any], bool]) -> None:
        arrays, self._unverified_arrays = self._unverified_arrays, []
        for item in arrays:
            if not is_selected(item[0]):
                self._unverified_arrays.append(item)
            elif item[2] not in self._inspected_backends:
                from recell.fingerprint.adapters.xarray_cache import hash_array

                if hash_array(item[0]) != item[1]:
                    self._inspected_backends.add(item[2])

    def _record_memory(self, cache: Any, is_whole: bool) -> None:
        if not is_filled(cache):
            return
        from recell.fingerprint.adapters.array_memory import find_memory_owner

        array = cache.array.array
        while type(array.base) is type(array):
            array = array.base
        self._provided_memory[id(find_memory_owner(array)), id(cache) * is_whole, identify_backend(cache)] = (
            array
        )

    def _read_data(self, original: Callable[[Any], Any], cache: Any) -> Any:
        source = cache.array
        if get_cached_digest(cache):
            array, source.last_request = source.array, self._request
        elif is_filled(cache):
            array = source.get_duck_array()
        else:
            self._verify_arrays(_is_unreferenced)
            backend_id, array = identify_backend(cache), original(cache)
            self._read_count += 1
            if self._read_count > MAX_OBSERVED_READS or not self._observe_read(cache, source, backend_id):
                self._inspected_backends.add(backend_id)
                return array
        self._record_memory(cache, is_whole=bool(get_cached_digest(cache)))
        return array

    def _observe_read(self, cache: Any, source: object, backend_id: int) -> bool:
        from recell.fingerprint.adapters.xarray_cache import CachedData, has_content_digest

        try:
            with suspend_tracing():
                if not has_content_digest(source):
                    return False
                data = cache.array = CachedData(cache.array.array, source)
        except (AttributeError, SerializationError, TypeError):  # Not an ndarray, or not from a named file.
            return False
        data.last_request = self._request
        if self._has_earlier_caches():
            self._unverified_arrays.append((data.array, data.digest, backend_id))
        return True

    def _instrument_xarray(self, xarray: Any) -> None:
        cache_type = sys.modules["xarray.core.indexing"].MemoryCachedArray

        def record_inspection(original: Callable[..., Any], cache: Any, *arguments: Any) -> Any:
            self._inspected_backends.add(identify_backend(cache))
            return original(cache, *arguments)

        def select_part(original: Callable[..., Any], cache: Any, indexer: object) -> Any:
            self._record_memory(cache, is_whole=False)
            part, data = original(cache, indexer), cache.array
            if hasattr(type(data), "source") and is_filled(part):
                from recell.fingerprint.adapters.xarray_cache import CachedSelection

                part.array = CachedSelection(
                    part.array.array, data.source, lambda whole: original(cache_type(whole), indexer).array
                )
            return part

        def is_in_memory(variable: Any, original: Any = xarray.Variable._in_memory.fget) -> Any:
            if type(variable._data) is cache_type:
                self._check_guard(variable._data)
                self._inspected_backends.add(identify_backend(variable._data))
            return original(variable)

        wrappers: dict[str, Any] = dict.fromkeys(_CACHE_DEPENDENT_METHODS, record_inspection)
        wrappers |= dict.fromkeys(("__getitem__", "_oindex_get", "_vindex_get"), select_part)
        wrappers["get_duck_array"] = self._read_data
        for name in wrappers.keys() & vars(cache_type).keys():
            setattr(cache_type, name, self._wrap_method(getattr(cache_type, name), wrappers[name]))
        xarray.Variable._in_memory = property(is_in_memory)

    def _wrap_method(self, original: Callable[..., Any], wrapper: Callable[..., Any]) -> Callable[..., Any]:
        @functools.wraps(original)
        def call_method(cache: Any, *arguments: Any) -> Any:
            self._check_guard(cache)
            return wrapper(original, cache, *arguments)

        return call_method


def _load_without_cache(kind: str, original: Function, /, *arguments: Any, **options: Any) -> Any:
    """`load_dataset` and `load_dataarray` discard the caches that they fill, which then need no digests."""
    if "cache" in options:
        return original(*arguments, **options)
    with getattr(sys.modules["xarray"], f"open_{kind}")(*arguments, cache=False, **options) as data:
        return data.load()


def _is_unreferenced(array: Any) -> bool:
    """Return whether only the monitor can still reach the memory of `array`, which it holds in a tuple."""
    return sys.getrefcount(array) <= 3 and (array.base is None or sys.getrefcount(array.base) <= 2)
