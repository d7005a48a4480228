"""Performing the deferred imports of later cells while the kernel waits for tasks or for a check of files.

After an edit, importing takes about as long as the tasks, so the two should overlap. A cell usually waits in
the middle of its code, while it is observed. The imports must leave no trace in its record, which would
otherwise depend on the cells below it and on how long it waited. They are therefore skipped whenever the
cell's own activity could not be told apart from theirs (journal/edit-latency.md).
"""

import threading
import warnings
from collections.abc import Callable, Iterator, Sequence

from recell.client.callbacks import CALLBACK_THREAD_NAME
from recell.formats.stopwatch import preparation_time
from recell.notebook.cell_source import CellSource
from recell.notebook.interpreter_state import InterpreterState
from recell.notebook.libraries.tracker import RepeatedImports
from recell.notebook.state import State
from recell.tracing.environment.library_graph import pending_imports, take_imports
from recell.tracing.options.monitor import ignore_accesses
from recell.tracing.scope import suspend_tracing


class EarlyImports:
    """The imports for the variables of `state` that the cells `sources` name."""

    def __init__(self, interpreter: InterpreterState, state: State, sources: Sequence[CellSource]) -> None:
        self._interpreter, self._state, self._sources = interpreter, state, sources
        self._warning_filters = warnings.filters
        self._may_import_in_cell = True

    def import_between_cells(self, is_finished: Callable[[], bool]) -> None:
        with self._interpreter.shell.mute_outputs():
            for module_name in self._iterate_modules():
                if is_finished():
                    return
                self._interpreter.imports.add_import(module_name)
                self._interpreter.imports.complete_imports([module_name])

    def import_in_cell(self, is_finished: Callable[[], bool]) -> None:
        interpreter = self._interpreter
        if not self._may_import_in_cell or interpreter.variables.is_replay:
            return
        with suspend_tracing(), preparation_time:
            self._may_import_in_cell = any(self._iterate_modules()) and self._is_cell_quiescent()
            if not self._may_import_in_cell:
                return
            cell_imports = pending_imports.copy()
            pending_imports.difference_update(cell_imports)
            try:
                with (
                    interpreter.libraries.use_listener(RepeatedImports(interpreter.libraries.objects)),
                    interpreter.shell.use_listener(interpreter.shell.passive_listener),
                    ignore_accesses(),
                ):
                    self.import_between_cells(is_finished)
                take_imports()
            finally:
                pending_imports.update(cell_imports)

    def _iterate_modules(self) -> Iterator[str]:
        for source in self._sources:
            names = self._state.find_global_closure(source.predict_names()[0])
            for variable in filter(None, map(self._state.get_variable, sorted(names))):
                yield from filter(self._interpreter.imports.is_pending, variable.modules)

    def _is_cell_quiescent(self) -> bool:
        """Return whether no other code of the cell can run, and no library is in a changed state."""
        libraries = self._interpreter.libraries
        return not (
            warnings.filters is not self._warning_filters  # `catch_warnings` would drop an import's filters.
            or libraries.has_used_unaudited_package()
            or any(thread.name == CALLBACK_THREAD_NAME for thread in threading.enumerate())
            or self._interpreter.background_work.list_jobs()
            or libraries.watch.find_changes()
        )
