"""Keeps a graph from `load_checkpoint` from reading a changed file by its path.

A netCDF variable and a Zarr store check their own reads (fingerprint/input_binding.py). A dataframe's reader
or a user function does not, and nothing shows which files it will open. It may therefore run only while the
other files that the checkpoint's Dask cells read are as recorded.
"""

import os
import weakref
from collections.abc import Callable, Iterable, Iterator
from typing import Any

from dask._task_spec import Task
from dask.base import DaskMethodsMixin
from dask.highlevelgraph import MaterializedLayer
from fsspec.core import OpenFile
from fsspec.implementations.local import LocalFileSystem

from recell.client.dask.array_functions import is_numeric_constant
from recell.client.dask.graph.array_files import locate_container
from recell.client.dask.graph.costs import Kind, estimate_profile, get_defining_package, is_opaque_function
from recell.client.dask.graph.translation import list_graph_constants
from recell.client.dask.graph_data import is_user_function, list_graph_data, select_texts
from recell.client.dask.layers.packed_layer import load_object
from recell.client.dask.layers.segments import LayerRecord, SavedLayer, Segment
from recell.client.pickled_inputs import PickledInputs
from recell.client.recorded_inputs import LoadedInputs, refuse_file
from recell.fingerprint.input_binding import bind_inputs
from recell.formats.errors import InputChangedError
from recell.tracing.files.states import get_status
from recell.tracing.locations.paths import is_covered, iterate_ancestors
from recell.tracing.scope import suspend_tracing


class FileWatch:
    """Detects the writes to `paths` since its construction, also one that restores the content."""

    def __init__(self, paths: Iterable[str]) -> None:
        self._stamps = {path: _read_stamp(path) for path in paths}

    def list_written_files(self) -> list[str]:
        return [path for path, stamp in self._stamps.items() if _read_stamp(path) != stamp]


# For each segment whose tasks were allowed to read files by path.
segment_watches: weakref.WeakKeyDictionary[Segment, FileWatch] = weakref.WeakKeyDictionary()


def _read_stamp(path: str) -> tuple[int, ...]:
    with suspend_tracing():
        status = get_status(path)
    return (status.st_ino, status.st_size, status.st_mtime_ns, status.st_ctime_ns) if status else ()


def list_unbound_collections(objects: Iterable[Any]) -> list[Any]:
    """An array that is saved by layer is omitted: it is checked when it needs a block that is not saved."""
    return [
        item for item in objects if issubclass(type(item), DaskMethodsMixin) and not _has_saved_layers(item)
    ]


def find_unread_files(values: Iterable[Any], inputs: LoadedInputs) -> PickledInputs:
    """Return the unread files that the loaded `values` name. Dask's text readers hold an `OpenFile`."""
    objects = list_graph_data(values)
    files, texts = (item for item in objects if issubclass(type(item), OpenFile)), select_texts(objects)
    return inputs.select_unread_files(
        [item.path for item in files if isinstance(item.fs, LocalFileSystem) and "r" in item.mode],
        texts,
        frozenset(texts) if any(map(is_user_function, objects)) else None,
    )


def check_graph(build_graph: Callable[[], tuple[Any, list[Any]]], paths: list[str]) -> None:
    """Raise InputChangedError if the graph and keys from `build_graph` may read the changed `paths`."""
    if not paths:
        return
    try:
        constants = list_graph_constants(*build_graph())
    except OSError:  # A dataframe inspects its files to build its graph.
        raise InputChangedError(paths[0]) from None
    if all(map(is_numeric_constant, constants)):
        return
    can_list = any(map(is_opaque_function, filter(callable, constants)))
    relevant_paths = [path for path in paths if can_list or not path.endswith("/")]
    if any(map(_may_read_files, constants)) and (path := _find_unbound_path(relevant_paths, constants)):
        raise InputChangedError(path)


def find_reading_function(build_graph: Callable[[], tuple[Any, list[Any]]]) -> str:
    """Return the name of a user function that may open files in the graph from `build_graph`, or ""."""
    constants = list_graph_constants(*build_graph())
    if all(map(is_numeric_constant, constants)):
        return ""
    functions = filter(is_user_function, list_graph_data(constants))
    return next((item.__qualname__ for item in functions if _may_read_files(item)), "")


def _has_saved_layers(collection: Any) -> bool:
    layers = getattr(collection.dask, "layers", {}) if type(collection).__name__ == "Array" else {}
    return any(type(layer) is SavedLayer for layer in layers.values())


def check_layer(layer: SavedLayer, changed_paths: dict[Segment, str]) -> None:
    """Raise InputChangedError if the tasks of `layer` may read a changed file.

    `changed_paths` keeps the outcome for each segment during one computation.
    """
    segment, inputs = layer.segment, layer.segment.binding
    if isinstance(inputs, LoadedInputs) and any(
        map(_may_read_files, _iterate_objects(segment, layer.record))
    ):
        if (path := changed_paths.get(segment)) is None:  # Another thread may clear `changed_paths`.
            if segment not in segment_watches:
                segment_watches[segment] = FileWatch(inputs.list_files())
            unread_files = find_unread_files(list_segment_objects(segment), inputs)
            inputs.add_function_texts(unread_files.function_texts)
            paths = inputs.list_changed_files() + unread_files.list_changed_files()
            path = changed_paths[segment] = find_readable_path(segment, paths)
        if path:
            raise InputChangedError(path)


def find_readable_path(segment: Segment, paths: list[str]) -> str:
    """Return the first of the changed `paths` that the tasks of `segment` may read unchecked, or ""."""
    objects = list_segment_objects(segment) if paths else []
    return "" if all(map(is_numeric_constant, objects)) else _find_unbound_path(paths, objects)


def list_segment_objects(segment: Segment) -> list[Any]:
    members = (*segment.ancestors, segment)
    pairs = ((member, record) for member in members for record in member.index.all_records.values())
    return [item for pair in pairs for item in _iterate_objects(*pair)]


def guard_tasks(layer: SavedLayer, tasks: Any, changed_paths: dict[Segment, str]) -> Any:
    """Return the `tasks` of `layer`, or failing ones. Dask's schedulers also load the layers they skip."""
    try:
        check_layer(layer, changed_paths)
    except InputChangedError as error:
        return MaterializedLayer({key: Task(key, refuse_file, *error.args) for key in tasks})
    return tasks


def _iterate_objects(segment: Segment, record: LayerRecord) -> Iterator[Any]:
    yield from segment.get_exposed_values(record.name)
    for stored in filter(None, segment.load_packed_layer(record).objects):
        with suspend_tracing(), bind_inputs(None):
            value = load_object(stored)
        yield value


def _may_read_files(value: Any) -> bool:
    if callable(value):
        profile = estimate_profile([value])  # A formula only does arithmetic.
        return profile.kind is Kind.OPAQUE or profile.is_reader
    is_lazy = hasattr(type(value), "shape") and get_defining_package(type(value)) not in ("numpy", "pandas")
    return is_lazy and locate_container(value) is None


def _find_unbound_path(paths: list[str], objects: Iterable[Any]) -> str:
    """Return the first of `paths` that none of `objects` checks by itself, or "".

    The listing of a directory above such a source is taken to be the search that found it.
    """
    bound_paths = set(map(str, filter(None, map(locate_container, objects if paths else ()))))
    directories = {ancestor for path in bound_paths for ancestor in iterate_ancestors(path)}
    with suspend_tracing():
        pairs = [(path, os.path.realpath(path)) for path in paths]
    return next(
        (path for path, real in pairs if not (is_covered(real, bound_paths) or real in directories)), ""
    )
