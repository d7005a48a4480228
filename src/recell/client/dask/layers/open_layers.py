"""Keeps the layers of a restored chunked dataset loaded, so that they can hold a file that loses its path."""

import gc
import os
import types
import weakref
from collections.abc import Callable, Collection
from typing import Any

import xarray
from dask.array.core import Array
from xarray.backends.file_manager import CachingFileManager

from recell.client.dask.graph.array_files import hash_file_path
from recell.client.dask.layers.segments import SavedLayer, list_closure, open_layers, prune_open_layers
from recell.fingerprint.adapters.xarray import FileCloser, manager_closers
from recell.fingerprint.files import PortablePath
from recell.tracing.locations.paths import is_covered

# Each layer opens its file by itself, and xarray's cache evicts a file once 128 are open.
MAX_OPEN_LAYER_COUNT = 64


def load_reading_layers(objects: Collection[Any], trees: set[str], is_current: Callable[[], bool]) -> None:
    """Add to `open_layers` the layers in `objects` that read an unclosed dataset's file below `trees`."""
    closers = [item._close for item in objects if type(item) in (xarray.Dataset, xarray.DataArray)]
    path_hashes = {
        hash_file_path(PortablePath(path))
        for item in closers
        if type(item) is FileCloser and not item.is_closed
        for path in item.paths
        if os.path.isabs(path) and is_covered(os.path.realpath(path), trees) and os.path.exists(path)
    }
    graphs = [item.dask for item in objects if type(item) is Array and path_hashes]
    layers = (layer for graph in graphs for layer in getattr(graph, "layers", {}).values())
    prune_open_layers()
    readers: list[Any] = []
    for segment in list_closure(layer.segment for layer in layers if type(layer) is SavedLayer):
        for record in segment.index.all_records.values():
            key, stored_objects = (
                (segment.index.digest, record.name),
                segment.load_packed_layer(record).objects,
            )
            if (
                key not in open_layers
                and len(open_layers) < MAX_OPEN_LAYER_COUNT
                and any(
                    item and item.is_lazy_array and item.path_hash in path_hashes for item in stored_objects
                )
            ):
                open_layers[key] = SavedLayer(segment, record).load_layer(), is_current
            values = segment.get_exposed_values(record.name)
            readers += [item for item in values if hash_file_path(item) in path_hashes]
            readers += open_layers.get(key, ())[:1]
    for manager in _list_file_managers(readers):
        owners = (item for item in closers if type(item) is FileCloser and manager._args[0] in item.paths)
        manager_closers.setdefault(manager, weakref.WeakSet()).update(owners)


def _list_file_managers(root: object) -> list[Any]:
    """Search the references of `root`, except through classes, functions and modules."""
    visited = {id(root): root}
    for value in (pending := [root]):
        if not issubclass(type(value), (type, types.FunctionType, types.ModuleType, CachingFileManager)):
            new_objects = {id(item): item for item in gc.get_referents(value) if id(item) not in visited}
            visited |= new_objects
            pending += new_objects.values()
    return [item for item in visited.values() if type(item) is CachingFileManager and item._args]
