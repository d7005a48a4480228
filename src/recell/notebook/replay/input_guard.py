"""Replays a cell just before the running cell replaces one of its inputs, if that cell may need its objects.

An expensive cell is not replayed in advance for code that may never execute (nested_reads.py). Once its input
has changed, the replay would be refused, and the error would leave the file truncated.

Native code, programs and other threads cannot wait for a replay. So the supervisor copies the input before
they replace it, and the later replay reads that copy (input_copies.py).
"""

import contextlib
import os
import threading
from collections.abc import Iterator
from typing import Any

from recell.formats.cached_property import cached_property
from recell.formats.trace import ObservationKind
from recell.notebook.cell_sequence import CellSequence
from recell.notebook.cell_source import CellSource
from recell.notebook.interpreter_state import InterpreterState
from recell.notebook.replay.input_copies import input_copies
from recell.notebook.replay.nested_reads import predict_nested_reads
from recell.notebook.restored_datasets import unlink_listeners
from recell.notebook.variables.access_tracker import AccessTracker
from recell.tracing.hooks.audit_events import use_audit_handler
from recell.tracing.locations.paths import PathMapper, iterate_ancestors
from recell.tracing.scope import is_recording, suspend_tracing


class InputGuard:
    """Serves the cell `source`, which `tracker` observes and the constructing thread executes."""

    def __init__(
        self,
        sequence: CellSequence,
        interpreter: InterpreterState,
        source: CellSource,
        tracker: AccessTracker,
    ) -> None:
        self._sequence, self._interpreter, self._source, self._tracker = (
            sequence,
            interpreter,
            source,
            tracker,
        )
        self._thread_id = threading.get_ident()

    @contextlib.contextmanager
    def watch_writes(self) -> Iterator[None]:
        unlink_listeners.append(self._replay_readers)
        try:
            with suspend_tracing():
                for path in self._names_by_path:
                    input_copies.request_copy(path)
            with use_audit_handler("open", self._handle_open):
                yield
        finally:
            unlink_listeners.remove(self._replay_readers)
            for path, location in input_copies.release_copies(
                bool(self._interpreter.replayer.failure)
            ).items():
                self._sequence.session.notify(
                    f"the cell replaced {path}; its previous content is in {location}"
                )

    def _handle_open(self, path: Any, mode: object, flags: int) -> None:
        if flags & os.O_ACCMODE and not isinstance(path, int) and is_recording() and self._is_in_cell():
            with suspend_tracing():
                if self._names_by_tree:
                    self._replay_readers({os.path.realpath(os.fsdecode(path))})

    def _is_in_cell(self) -> bool:
        listener = self._interpreter.shell.namespace.listener
        return listener is self._tracker and threading.get_ident() == self._thread_id

    def _replay_readers(self, paths: set[str] | None) -> None:
        """Load the variables whose replays read a file in the trees `paths`."""
        for path in paths if paths and self._is_in_cell() else ():
            if path in self._names_by_tree:
                input_copies.cancel_copies(path)
            for name in sorted(self._names_by_tree.pop(path, set()) - self._tracker.writes):
                with self._interpreter.replayer.defer_failure():
                    self._interpreter.variables.load_variables([name], self._tracker.writes)

    @cached_property
    def _names_by_tree(self) -> dict[str, set[str]]:
        """As `_names_by_path`, also by each parent of those paths."""
        names: dict[str, set[str]] = {}
        for path, path_names in self._names_by_path.items():
            for tree in (path, *iterate_ancestors(path)):
                names.setdefault(tree, set()).update(path_names)
        return names

    @cached_property
    def _names_by_path(self) -> dict[str, set[str]]:
        """The conditional reads, by the physical path of each input of their replays."""
        sequence, state = self._sequence, self._interpreter.variables.state
        names: dict[str, set[str]] = {}
        for name in predict_nested_reads(self._source, state)[1].intersection(state.bindings):
            for origin in self._interpreter.replayer.list_required_origins(state, state.bindings[name]):
                mapper = PathMapper(sequence.session.file_view.get_view())
                for item in sequence.index.load_observations(sequence.steps[origin.position].cell.entry):
                    if item.kind is ObservationKind.FILE and (path := mapper.to_path(item.subject)):
                        names.setdefault(os.path.realpath(path), set()).add(name)
        return names
