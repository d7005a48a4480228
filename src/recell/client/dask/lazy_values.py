"""Finds the Dask collections and the other lazy arrays in the values from `load_checkpoint`."""

import gc
import os
import sys
import types
from collections.abc import Iterable
from typing import Any

from recell.client.dask.graph.array_files import is_checked_source, is_checked_store
from recell.client.h5py_reads import bind_h5py_file
from recell.client.recorded_inputs import LoadedInputs
from recell.formats.module_names import get_package

LAZY_PACKAGES = frozenset({"dask", "h5py", "pyarrow", "xarray", "zarr"})
_SCALAR_TYPES = frozenset({bool, bytes, complex, float, int, str, types.NoneType})


class ValueInputs(LoadedInputs):
    def bind_values(self, values: Iterable[object]) -> None:
        if not LAZY_PACKAGES.isdisjoint(sys.modules):
            _bind_lazy_values(values, self)


def _bind_lazy_values(values: Iterable[Any], inputs: LoadedInputs) -> None:
    """Make the lazy parts of `values`, at any depth, check their reads against `inputs`."""
    collection_type = getattr(sys.modules.get("dask.base"), "DaskMethodsMixin", ())
    backend_type = getattr(sys.modules.get("xarray.backends.common"), "BackendArray", ())
    indexer_type = getattr(sys.modules.get("xarray.core.indexing"), "ExplicitlyIndexed", ())
    collections, visited, pending = [], dict[int, Any](), list(values)
    while pending:
        cls = type(item := pending.pop())
        if cls in _SCALAR_TYPES or id(item) in visited or issubclass(cls, types.ModuleType):
            continue
        visited[id(item)] = item
        if issubclass(cls, collection_type):
            collections.append(item)
        elif issubclass(cls, indexer_type) and isinstance(getattr(item, "array", None), backend_type):
            _trace_backend(item, inputs)
        elif (get_package(cls.__module__), cls.__name__) == ("zarr", "StorePath"):
            _trace_store(item, inputs)
        elif get_package(cls.__module__) == "h5py" and cls.__name__ in ("Dataset", "File", "Group"):
            bind_h5py_file(item, inputs)
        elif cls.__name__ == "FileSystemDataset" and item.filesystem.type_name == "local":
            inputs.files.check_files(list(map(os.path.abspath, item.files)))  # pyarrow's reads have no hook.
        elif issubclass(cls, type):
            pending += vars(item).values() if item.__module__ == "__main__" else ()
        elif cls is types.FunctionType:  # Its globals are variables of their own.
            pending += [item.__closure__, item.__defaults__, item.__kwdefaults__, vars(item)]
        elif cls.__name__ == "ndarray":
            pending += item.flat if item.dtype == object else ()
        elif get_package(cls.__module__) != "recell" and not (cls is dict and "__builtins__" in item):
            pending += gc.get_referents(item)
    if collections:
        from recell.client.dask.loaded_graphs import bind_collections

        bind_collections(collections, inputs)


def _trace_store(location: Any, inputs: LoadedInputs) -> None:
    from recell.client.traced_stores import TracedStore

    if not (type(location.store) is TracedStore or is_checked_store(location.store)):
        location.store = TracedStore(location.store, inputs.files)


def _trace_backend(indexer: Any, inputs: LoadedInputs) -> None:
    from recell.client.traced_arrays import TracedArray

    if not (type(indexer.array) is TracedArray or is_checked_source(indexer.array)):
        indexer.array = TracedArray(indexer.array, inputs.files)
