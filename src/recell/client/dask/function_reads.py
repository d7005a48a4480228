"""Finds the files that tasks opened during one computation of a graph from `load_checkpoint`.

A user function may compute a path, so only its execution shows the file. recell's workers report their reads.
For a task in this process, the `open` audit event does.
"""

import functools
import os
import sys
import types
import weakref
from collections.abc import Callable, Collection
from typing import TYPE_CHECKING, Any

from dask._task_spec import Task

from recell.client.dask.graph.array_files import locate_container
from recell.client.dask.graph_data import list_graph_data, select_texts
from recell.client.pickled_inputs import PickledInputs
from recell.client.recorded_inputs import LoadedInputs, select_tracked_files
from recell.client.session import find_session
from recell.formats.trace import ObservationKind
from recell.tracing.hooks.audit_events import set_audit_handler
from recell.tracing.locations.paths import PathMapper, is_covered
from recell.tracing.scope import make_absolute, suspend_tracing

if TYPE_CHECKING:
    from recell.client.batch import Batch


class TaskReads:
    """Collects the reads of all Dask tasks from its construction until it is garbage collected."""

    def __init__(self) -> None:
        self.opened_paths: set[str] = set()
        self.written_paths: set[str] = set()
        self._batches: list[Batch] = []
        _install_hook()
        _collectors[id(self)] = self
        if session := find_session():
            session.submitter.batch_listeners.add(self)

    def add_batch(self, batch: "Batch") -> None:
        if batch.definition.group.function:  # A batch without one stands for blocks that the run saved.
            self._batches.append(batch)

    def find_changed_file(
        self, inputs: Collection[LoadedInputs | PickledInputs], list_graph_objects: Callable[[], list[Any]]
    ) -> str:
        """Return a file that a task read and that may have changed since a commit of `inputs`, or "".

        The files that the graph names are exempt. They either belong to a part that the caller added, or
        have been checked before the computation.
        """
        checked_paths = {path for item in inputs for path in item.list_files()}
        if not (inputs := [item for item in inputs if item.function_texts is not None]):
            return ""
        with suspend_tracing():
            paths = [path for path in self._list_read_paths() if path not in checked_paths]
            changed_paths = sorted({path for item in inputs for path in item.select_changed_files(paths)})
            if not changed_paths:
                return ""
            objects = list_graph_data(list_graph_objects())
            texts = select_texts(objects).difference(*(item.function_texts or () for item in inputs))
            arrays = (item for item in objects if hasattr(type(item), "shape"))
            exempt_paths = {
                os.path.realpath(item)
                for item in (*texts, *map(str, filter(None, map(locate_container, arrays))))
                if os.path.exists(item) and os.path.basename(os.path.normpath(item)) not in ("", ".", "..")
            }
            return next(
                (path for path in changed_paths if not is_covered(os.path.realpath(path), exempt_paths)), ""
            )

    def _list_read_paths(self) -> list[str]:
        paths, written_paths = self.opened_paths.copy(), self.written_paths.copy()
        for batch in self._batches.copy():
            to_path = PathMapper(batch.definition.group.view).to_path
            observations = batch.observations.copy()
            paths.update(
                to_path(item.subject) or "" for item in observations if item.kind is ObservationKind.FILE
            )
            effects = batch.effects.copy().values()
            written_paths.update(to_path(file.path) or "" for item in effects for file in item.files)
        return select_tracked_files(paths - written_paths)


_collectors: weakref.WeakValueDictionary[int, TaskReads] = weakref.WeakValueDictionary()


@functools.cache
def _install_hook() -> None:
    set_audit_handler("open", _record_open)


def _record_open(path: Any, _mode: Any, flags: int) -> None:
    if _collectors and not isinstance(path, int) and _is_opened_by_task(sys._getframe(2)):
        path = os.path.normpath(make_absolute(path))
        for collector in filter(None, (reference() for reference in _collectors.valuerefs())):
            if flags & os.O_TRUNC:
                collector.written_paths.add(path)
            elif flags & os.O_ACCMODE != os.O_WRONLY:
                collector.opened_paths.add(path)


def _is_opened_by_task(frame: types.FrameType | None) -> bool:
    """Imports do not count, because the code of local modules has a check of its own."""
    while frame and not frame.f_code.co_filename.startswith("<frozen importlib"):
        if frame.f_code.co_filename == Task.fuse.__code__.co_filename:
            return True
        frame = frame.f_back
    return False
