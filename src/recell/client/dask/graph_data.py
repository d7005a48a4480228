"""Decides how the reads of a graph from `load_checkpoint` are checked.

The decision is an allowlist. A graph needs no tracer only if each object in it is plain data, a listed
library function, a source that checks its own reads, or a dataframe's reader of named local files.
"""

import functools
import gc
import os
import types
import weakref
from collections.abc import Iterable
from typing import Any, NamedTuple

from dask._task_spec import GraphNode
from dask.delayed import Delayed
from dask.highlevelgraph import MaterializedLayer
from fsspec.core import OpenFile

from recell.client.dask.array_functions import is_numeric_function
from recell.client.dask.futures import Future
from recell.client.dask.graph.array_files import is_checked_source
from recell.client.dask.graph.costs import estimate_profile, get_defining_package, is_opaque_function
from recell.client.dask.graph.loaded_steps import mark_tasks, refuse_unchecked_step
from recell.client.dask.graph.portable_paths import is_local_file_system
from recell.client.dask.layers.packed_layer import UnloadedArray, load_object
from recell.client.dask.layers.segments import DeferredLayer, Segment
from recell.client.recorded_inputs import LoadedInputs
from recell.fingerprint.input_binding import bind_inputs
from recell.tracing.scope import suspend_tracing

_SCALAR_TYPES = frozenset({bool, bytes, complex, float, int, str, types.NoneType})
_CONTAINER_TYPES = (dict, frozenset, list, set, tuple)
# Without an unlisted function, no instance of their classes opens a file, apart from `numpy.memmap`.
_DATA_PACKAGES = frozenset(
    "_thread builtins cftime datetime dateutil decimal numpy pandas pathlib pyarrow pytz zoneinfo".split()  # noqa: SIM905
)

_segment_steps: weakref.WeakKeyDictionary[Segment, dict[str, str]] = weakref.WeakKeyDictionary()


class GraphReads(NamedTuple):
    """`paths` are those of Dask's readers. `traced_name` names a step that may open any file, or is ""."""

    paths: tuple[str, ...] = ()
    traced_name: str = ""


def inspect_objects(roots: Iterable[Any]) -> GraphReads:
    """Return the reads of the graphs, tasks or constants `roots`, without those of their saved layers."""
    paths: set[str] = set()
    traced_name = ""
    visited: dict[int, Any] = {}
    pending = list(roots)
    while pending:
        item = pending.pop()
        if (cls := type(item)) in _SCALAR_TYPES or id(item) in visited:
            continue
        visited[id(item)] = item
        package = get_defining_package(cls)
        if cls in _CONTAINER_TYPES:
            pending += gc.get_referents(item)
        elif issubclass(cls, DeferredLayer | Future):
            continue
        elif cls is UnloadedArray:
            pending.append(item.array)
        elif (files := _list_reader_files(item)) is not None:
            paths.update(files)
        elif cls is functools.partial:
            is_csv_reader = not is_opaque_function(item) and estimate_profile([item]).is_reader
            pending += () if is_csv_reader else (item.func, item.args, item.keywords)
            pending += [item.keywords.get("kwargs")] * is_csv_reader
        elif _is_graph_structure(item):
            pending += [part for part in gc.get_referents(item) if part is not cls]
        elif not (
            _is_listed_function(item)
            if callable(item)
            else (package in _DATA_PACKAGES and cls.__name__ != "memmap") or is_checked_source(item)
        ):
            traced_name = traced_name or _get_name(item)
    return GraphReads(tuple(sorted(paths)), traced_name)


def find_traced_step(roots: Iterable[Any]) -> str:
    """Return the `traced_name` of layers or constants, in which Dask's readers are traced too."""
    reads = inspect_objects(roots)
    return reads.traced_name or ("a reader of files" if reads.paths else "")


def inspect_segment(segment: Segment) -> dict[str, str]:
    """Return the `traced_name` of each layer of `segment` that has one, if it is from `load_checkpoint`."""
    if not isinstance(segment.binding, LoadedInputs):
        return {}
    if segment not in _segment_steps:
        names = {}
        with suspend_tracing(), bind_inputs(segment.binding):
            for name, record in segment.index.all_records.items():
                objects = map(load_object, filter(None, segment.load_packed_layer(record).objects))
                names[name] = find_traced_step([*segment.get_exposed_values(name), *objects])
        _segment_steps[segment] = {name: step for name, step in names.items() if step}
    return _segment_steps[segment]


def mark_layer(layer: Any) -> Any:
    return MaterializedLayer(mark_tasks(layer), layer.annotations, layer.collection_annotations)


def _is_graph_structure(item: Any) -> bool:
    """Dask's other callables wrap a function or a reader, and count as unlisted functions."""
    cls = type(item)
    return get_defining_package(cls) == "dask" and (
        not callable(item) or issubclass(cls, GraphNode | Delayed)
    )


def _is_listed_function(function: Any) -> bool:
    """The cost model also lists the functions to which Dask's readers pass an open file."""
    name = get_defining_package(function), getattr(function, "__name__", type(function).__name__)
    if name in (("pandas", "read_csv"), ("dask", "ParquetFunctionWrapper")):
        return False
    if name == ("dask", "_execute_subgraph") or function is refuse_unchecked_step:  # These take tasks.
        return True
    if isinstance(function, type) and name[0] == "numpy":
        return any(base.__name__ == "generic" for base in function.__mro__) or name[1] == "ndarray"
    return not is_opaque_function(function) or is_numeric_function(function)


def _list_reader_files(item: Any) -> list[str] | None:
    """Return the local files of `item` if it is an OpenFile or a Parquet expression."""
    if type(item) is OpenFile:
        return [item.path] if is_local_file_system(item.fs) and "r" in item.mode else None
    name = type(item).__name__ if get_defining_package(type(item)) == "dask" else ""
    if name == "ReadParquetFSSpec" and is_local_file_system((info := item._dataset_info)["fs"]):
        return list(map(os.path.abspath, info["ds"].files))
    if name == "ReadParquetPyarrowFS" and item.fs.type_name == "local":
        return [os.path.abspath(file.path) for file in item._dataset_info["all_files"]]
    return None


def _get_name(item: Any) -> str:
    is_named = isinstance(item, types.FunctionType | types.BuiltinFunctionType | type)
    return item.__qualname__ if is_named else f"a {type(item).__qualname__}"
