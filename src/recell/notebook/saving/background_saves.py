"""Uploading the large values of a cell while the following cells run (journal/checkpoint-speed.md).

A cell that reads one of those values waits for the upload, which uses the value's own memory.
"""

from collections.abc import Iterable
from concurrent.futures import Future, ThreadPoolExecutor
from typing import NamedTuple

from recell.formats.content import get_size
from recell.formats.errors import CorruptDataError
from recell.notebook.cell_index import SavedCell
from recell.notebook.dependencies import resolve_reads
from recell.notebook.engine import Engine, Step
from recell.notebook.records import Group, get_owner_module
from recell.notebook.saving.cell_publication import CellPublication, UndecidedRaceError
from recell.tracing.scope import suspend_thread

MIN_DEFERRED_SIZE = 4 * 2**20
# Bounds the memory that uploads keep alive, and the time for which a crash can lose a finished cell.
MAX_PENDING_SIZE = 2**30
# A cell that took more seconds than this is saved before anything else can end the process.
MAX_DEFERRED_DURATION = 10.0
# Each upload has 32 MiB in flight. Two of them leave the disks idle for part of the time.
THREAD_COUNT = 6


class _Save(NamedTuple):
    step: Step
    size: int
    publication: CellPublication
    future: Future[SavedCell]


class BackgroundSaves:
    """The steps of `engine` whose cells are not saved yet."""

    def __init__(self, engine: Engine) -> None:
        self._engine = engine
        self._saves: list[_Save] = []
        self._threads = ThreadPoolExecutor(THREAD_COUNT, "recell-save", suspend_thread)
        self._is_enabled = True

    def can_defer(self, cell: SavedCell) -> bool:
        """Return whether `cell` is large, cheap to repeat, and affects later cells only through variables."""
        return (
            self._is_enabled
            and MIN_DEFERRED_SIZE <= _get_unsaved_size(cell) <= MAX_PENDING_SIZE
            and cell.entry.duration <= MAX_DEFERRED_DURATION
            and _changes_only_variables(cell)
        )

    def start_save(self, step: Step) -> None:
        cell, step.cell = step.cell, SavedCell(step.cell.record, step.cell.entry)
        size, publication = _get_unsaved_size(cell), self._engine.prepare_save(cell)
        future = self._threads.submit(publication.save_cell, is_background=True)
        self._saves.append(_Save(step, size, publication, future))
        step.origin.wait_until_saved = lambda group: future.exception()

    def finish_saves(self, names: Iterable[str] | None = None) -> None:
        """Complete the finished saves, and wait for those of the variables `names`, by default for all.

        This removes the steps that have to run again, because they used a value that was not saved.
        """
        state = self._engine.state
        closure = state.find_global_closure(names or ()) & state.bindings.keys()
        origins = {state.bindings[name].origin for name in closure}
        while self._saves and (
            names is None
            or self._saves[0].future.done()
            or any(save.step.origin in origins for save in self._saves)
            or sum(save.size for save in self._saves) > MAX_PENDING_SIZE
        ):
            step = self._saves[0].step
            if not self._complete_oldest_save():
                self._rebuild_steps(step)

    def close(self) -> None:
        self._threads.shutdown()

    def _complete_oldest_save(self) -> bool:
        """Return whether the saved cell equals the one that executed here."""
        step, _, publication, future = self._saves.pop(0)
        own, is_undecided = step.cell, isinstance(future.exception(), UndecidedRaceError)
        try:
            step.cell = publication.save_cell() if is_undecided else future.result()
        except CorruptDataError:  # The value changed during its upload, through a reference in a library.
            self._is_enabled = False
            return False
        step.origin.wait_until_saved = None
        return (own.entry.result, own.entry.effects) == (step.cell.entry.result, step.cell.entry.effects)

    def _rebuild_steps(self, first: Step) -> None:
        """Apply again the saved cells from `first` on, for as long as their dependencies hold."""
        engine = self._engine
        while self._saves:
            self._complete_oldest_save()
        is_isolated = _changes_only_variables(first.cell)
        steps = engine.steps[first.origin.index - 1 :] if is_isolated else [first]
        engine.truncate_steps(first.origin.index - 1)
        for step in steps:
            expected = step.cell.record.dependencies
            present = resolve_reads(engine.state, [item.read for item in expected])
            if step.origin.wait_until_saved or present != expected:
                break
            engine.adopt_cell(step.origin.index, step.origin.source, step.cell).reason = step.reason


def _changes_only_variables(cell: SavedCell) -> bool:
    record = cell.record
    return not (
        record.settings
        or record.imports
        or record.volatile_reasons
        or cell.entry.effects
        or any(map(Group.has_errors, record.groups))
        or any(map(get_owner_module, record.list_written_names()))
    )


def _get_unsaved_size(cell: SavedCell) -> int:
    return sum(get_size(tree.content) for tree in cell.unsaved_trees)
