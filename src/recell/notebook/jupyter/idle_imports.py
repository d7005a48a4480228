"""Importing the libraries of restored variables while the files of a cell are checked.

A kernel does not know which cells will follow, but its user will almost always execute one.
"""

import time
from collections.abc import Callable
from contextlib import AbstractContextManager

from recell.formats.idle_work import use_idle_work
from recell.notebook.cell_recorder import CellRecorder
from recell.notebook.cell_sequence import CellSequence
from recell.notebook.cell_source import CellSource
from recell.notebook.prediction import predict_state

# An import cannot be interrupted, so it would delay a check that takes fewer seconds than this.
MIN_CHECK_DURATION = 0.1

_POLL_INTERVAL = 0.001


def import_during_checks(
    sequence: CellSequence, recorder: CellRecorder, source: CellSource
) -> AbstractContextManager[None]:
    """Return the context for the lookup of `source`."""

    def import_libraries(is_finished: Callable[[], bool]) -> None:
        deadline = time.monotonic() + MIN_CHECK_DURATION
        while time.monotonic() < deadline:
            if is_finished():
                return
            time.sleep(_POLL_INTERVAL)
        state = predict_state(sequence, [source], is_finished)
        names = sorted(state.bindings, key=lambda name: -state.bindings[name].origin.position)
        recorder.import_libraries(
            [CellSource(name) for name in names if name.isidentifier()], state, is_finished
        )

    return use_idle_work(import_libraries)
