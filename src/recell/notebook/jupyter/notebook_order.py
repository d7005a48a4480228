"""Relating a kernel's executions to the cells of its notebook.

A user runs cells in any order, some of them many times, but "cell N" of a checkpoint must mean what a
top-to-bottom run gives. This module walks the notebook from the top with an empty state. For each cell it
takes the newest execution whose recorded reads hold in that state, and applies its record. A cell with no
such execution is out of date, and so is each cell that reads what such a cell wrote.

The kernel learns the order of cells only from the saved file, which lags behind the editor. So for notices,
the source of a cell is the one that last ran, unless the file was saved afterwards, and a cell that first ran
after the last save follows the cell that ran before it. A checkpoint makes neither assumption, and
`%recell outdated` lists the cells that need one, because the editor may have undone the edit.
"""

import contextlib
import functools
import itertools
import threading
from collections.abc import Iterable, Sequence
from dataclasses import dataclass, replace
from typing import NamedTuple

from recell.formats.content import ContentStore
from recell.formats.digest import Digest
from recell.formats.errors import InvalidInputError
from recell.notebook.cell_index import create_unindexed_cell
from recell.notebook.cell_sequence import Step
from recell.notebook.cell_source import CellSource
from recell.notebook.dependencies import describe_changes, join_phrases
from recell.notebook.document import Document
from recell.notebook.jupyter.magic_cells import find_restore_arguments, is_magic_cell
from recell.notebook.jupyter.rewritten_files import list_rewritten_inputs
from recell.notebook.jupyter.saved_notebook import SavedNotebook
from recell.notebook.records import CONTINUED_CHECKPOINT, RAISED_EXCEPTION, CellRecord, ReadKind
from recell.notebook.state import Origin, State
from recell.tracing.locations.paths import format_subject

UNSAVED_SOURCE = "ran with a source that is not in the saved notebook"


class OrderedCell(NamedTuple):
    """A code cell, its execution if it has one, and the top-to-bottom state after it.

    `problem` says why `step` is not what a top-to-bottom run would give.
    """

    step: Step | None
    state: State
    problem: str = ""
    is_saved: bool = True


@dataclass(eq=False)
class _CodeCell:
    """`key` is the cell's id or, in a kernel without ids and file, its code. `index` starts at 0."""

    key: str | Digest
    index: int
    source: str | None = None  # As in the saved file.
    code: Digest | None = None
    is_saved: bool = True


class _Executions:
    """Assigns `steps` to the code `cells` of `document`, or without one to cells in order of execution.

    A saved cell that has not run under its own id has the executions of its code.
    """

    def __init__(self, document: Document | None, first_documents: dict[str, Document]) -> None:
        self.steps: list[Step] = []
        self.file_writers: list[Step] = []
        self.cells = [
            _CodeCell(cell_id, index, source.text, _get_code(source))
            for index, (cell_id, source) in enumerate(_identify_cells(document) if document else ())
        ]
        self._document, self._first_documents = document, first_documents
        self._cells_by_key = {cell.key: cell for cell in self.cells}
        self._cells_by_code: dict[Digest | None, list[_CodeCell]] = {}
        for cell in self.cells:
            self._cells_by_code.setdefault(cell.code, []).append(cell)
        self._steps_by_key: dict[str | Digest, list[Step]] = {}
        self._steps_by_code: dict[Digest | None, list[Step]] = {}
        self._keys_matched_by_code: set[str | Digest] = set()
        self._next_index = 0
        self._last_cell_id = ""

    def can_extend(self, document: Document | None, steps: Sequence[Step]) -> bool:
        """Return whether `steps` continue the present ones. A step gets its id after it is appended."""
        count = len(self.steps)
        if document is not self._document or not 0 < count <= len(steps):
            return False
        return steps[count - 1] is self.steps[-1] and self.steps[-1].cell_id == self._last_cell_id

    def is_saved_after(self, step: Step) -> bool:
        return step.document is not None and step.document is not self._document

    def reassigns_steps(self, step: Step) -> bool:
        """Return whether adding `step` would move earlier steps to another cell."""
        if (cell := self._cells_by_key.get(key := _get_key(step))) is None:
            return self._steps_by_key.get(key, [step])[-1].syntax_digest != step.syntax_digest
        return cell.key in self._keys_matched_by_code or (
            not cell.is_saved and bool(self._match_code([step]))
        )

    def add_steps(self, steps: list[Step]) -> None:
        self.steps += steps
        self._last_cell_id = steps[-1].cell_id if steps else self._last_cell_id
        self.file_writers += [step for step in steps if step.cell.entry.effects]
        keyed_steps = [(_get_key(step), step) for step in steps if step.origin.source]
        for key, step in keyed_steps:
            self._steps_by_key.setdefault(key, []).append(step)
            self._steps_by_code.setdefault(step.syntax_digest, []).append(step)
        for key, step in keyed_steps:
            self._assign_step(key, step)

    def find_cells(self, step: Step) -> list[_CodeCell]:
        if cell := self._cells_by_key.get(_get_key(step)):
            return [cell]
        return self._match_code(self._steps_by_key.get(_get_key(step), []))

    def list_steps(self, cell: _CodeCell) -> list[Step]:
        """Return the executions of `cell`, oldest first."""
        return self._steps_by_key.get(cell.key) or self._steps_by_code.get(cell.code, [])

    def has_own_steps(self, cell: _CodeCell) -> bool:
        return cell.key in self._steps_by_key

    def has_unsaved_source(self, cell: _CodeCell) -> bool:
        """Return whether `cell` ran after the last save, with a source that the file does not have."""
        if not (steps := self.list_steps(cell)) or self._document is None:
            return False
        return cell.code != steps[-1].syntax_digest and not self.is_saved_after(steps[-1])

    def has_equal_cell(self, cell: _CodeCell) -> bool:
        return cell.code is not None and len(self._cells_by_code[cell.code]) > 1

    def _match_code(self, steps: list[Step]) -> list[_CodeCell]:
        codes = {step.syntax_digest for step in steps}
        cells = (cell for code in codes for cell in self._cells_by_code.get(code, ()))
        return list(itertools.filterfalse(self.has_own_steps, cells))

    def _assign_step(self, key: str | Digest, step: Step) -> None:
        document = self._document
        is_new = document is None or (
            step.cell_id and self._first_documents.setdefault(step.cell_id, document) is document
        )
        if cells := self.find_cells(step):
            self._keys_matched_by_code.update(cell.key for cell in cells if cell.key != key)
            self._next_index = max(cell.index for cell in cells) + 1
        elif is_new:
            index = self._next_index if document else len(self.cells)
            self._cells_by_key[key] = cell = _CodeCell(key, index, is_saved=document is None)
            for later_cell in self.cells[cell.index :]:
                later_cell.index += 1
            self.cells.insert(cell.index, cell)
            self._next_index = index + 1


class NotebookOrder:
    """Keeps the walk up to the first cell with a new execution, and continues it only as far as needed.

    If `is_for_checkpoint`, any earlier execution can stand for its cell. Otherwise the walk describes the
    kernel's present values, so it must have given those of the last one. `restore_arguments` are those of the
    `%recell restore` from which the kernel's steps start.
    """

    def __init__(self, store: ContentStore, notebook: SavedNotebook, is_for_checkpoint: bool = False) -> None:
        self.restore_arguments: list[str] = []
        self._store = store
        self._notebook = notebook
        self._is_for_checkpoint = is_for_checkpoint
        self._first_documents: dict[str, Document] = {}
        self._executions = _Executions(None, self._first_documents)
        self._cells: list[OrderedCell] = []
        # By code, the index of the first walked cell that has not run under its own id, in ascending order.
        self._first_matches: dict[Digest | None, int] = {}
        self._lock = threading.Lock()

    def list_cells(self, steps: Sequence[Step]) -> list[OrderedCell]:
        """Return the code cells. A step that is still being saved, and each later one, takes no part."""
        with self._lock:
            self._update_executions(steps)
            self._extend_walk(len(self._executions.cells))
            return list(self._cells)

    def list_problems(self, steps: Sequence[Step]) -> dict[int, str]:
        """Return, by cell number, why each cell is out of date or the kernel no longer has its results."""
        cells = self.list_cells(steps)
        problems = {index: cell.problem for index, cell in enumerate(cells, 1) if cell.problem}
        if cells and (saved_steps := _take_saved_steps(steps)):
            writers = {
                name: index
                for index, cell in enumerate(cells, 1)
                for name in (cell.step.cell.record.list_written_names() if cell.step else ())
            }
            for name, index in writers.items():
                if _get_digest(cells[-1].state, name) not in (b"", _get_digest(saved_steps[-1].state, name)):
                    problems.setdefault(index, f"{name.replace(':', '.')} has changed since it ran")
        with self._lock:
            for cell in filter(self._executions.has_unsaved_source, self._executions.cells):
                problems.setdefault(cell.index + 1, UNSAVED_SOURCE)
        return dict(sorted(problems.items()))

    def find_problems(self, steps: Sequence[Step], writers: Iterable[Step]) -> dict[int, str]:
        """Return, by cell number, the problem of each out-of-date cell that one of `writers` stands for."""
        with self._lock:
            self._update_executions(steps)
            problems = {}
            for writer in writers:
                for index in (cell.index for cell in self._executions.find_cells(writer)):
                    self._extend_walk(index + 1)
                    if self._cells[index].step is writer and self._cells[index].problem:
                        problems[index + 1] = self._cells[index].problem
            return dict(sorted(problems.items()))

    def _update_executions(self, steps: Sequence[Step]) -> None:
        document, executions = self._notebook.load_document(), self._executions
        new_steps = _take_saved_steps(steps[len(executions.steps) :])
        if not (executions.can_extend(document, steps) and all(map(self._add_step, new_steps))):
            self._truncate_walk(0)
            self._executions = _Executions(document, self._first_documents)
            self._executions.add_steps(_take_saved_steps(steps))

    def _add_step(self, step: Step) -> bool:
        """Add `step` unless that reassigns earlier steps, and return whether it was added."""
        if self._executions.reassigns_steps(step):
            return False
        self._executions.add_steps([step])
        indices = [cell.index for cell in self._executions.find_cells(step)]
        first_match = self._first_matches.get(step.syntax_digest, len(self._cells))
        self._truncate_walk(min([first_match, *indices]))
        return True

    def _truncate_walk(self, cell_count: int) -> None:
        while next(reversed(self._first_matches.values()), -1) >= cell_count:
            self._first_matches.popitem()
        del self._cells[cell_count:]

    def _extend_walk(self, cell_count: int) -> None:
        executions = self._executions
        for cell in executions.cells[len(self._cells) : cell_count]:
            ordered = self._select_execution(cell, self._cells, executions.file_writers)
            self._cells.append(ordered._replace(is_saved=cell.is_saved))
            if not executions.has_own_steps(cell):
                self._first_matches.setdefault(cell.code, cell.index)

    def _select_execution(
        self, code_cell: _CodeCell, cells_above: list[OrderedCell], file_writers: list[Step]
    ) -> OrderedCell:
        index, state = len(cells_above) + 1, cells_above[-1].state if cells_above else self._create_state()
        executions, source = self._executions.list_steps(code_cell), code_cell.source or ""
        is_edited = bool(executions) and self._is_edited(code_cell, executions[-1])
        if not code_cell.code and (is_edited or not executions):
            return self._pass_unrecorded_cell(index, source, state)
        if self._executions.has_equal_cell(code_cell):  # One execution stands for one cell.
            taken = {cell.step.origin for cell in cells_above if cell.step}
            executions = [step for step in executions if step.origin not in taken]
        if not executions:
            return OrderedCell(None, state, "has not run")
        last = executions[-1]
        outcomes = (
            (step, self._describe_problem(step, state, cells_above, file_writers))
            for step in reversed(executions)
            if step.syntax_digest == last.syntax_digest
            and (step is last or self._is_for_checkpoint or _list_results(step) == _list_results(last))
        )
        newest = next(outcomes)
        step, problem = next((item for item in itertools.chain([newest], outcomes) if not item[1]), newest)
        origin = Origin(index, step.origin.source, state)
        state = state.apply_record(step.cell.record, origin)
        return OrderedCell(step, state, "was edited since it ran" if is_edited else problem)

    def _create_state(self) -> State:
        """Return the state before the first cell of a top-to-bottom run in this kernel."""
        state = self._executions.steps[0].origin.state if self._executions.steps else State()
        for step in itertools.takewhile(lambda step: not step.origin.index, self._executions.steps):
            state = step.state  # It has the variables of the startup code.
        settings = {name: value for name, value in state.settings.items() if name != CONTINUED_CHECKPOINT}
        return replace(state, settings=settings)

    def _is_edited(self, cell: _CodeCell, step: Step) -> bool:
        """Return whether the saved source of `cell` counts, and is not the one that `step` ran."""
        return (
            cell.source is not None
            and cell.code != step.syntax_digest
            and (self._is_for_checkpoint or self._executions.is_saved_after(step))
        )

    def _pass_unrecorded_cell(self, index: int, source: str, state: State) -> OrderedCell:
        """Walk past an empty or a `%recell` cell. As in `recell run`, a checkpoint ignores the magic."""
        with contextlib.suppress(InvalidInputError):
            if not self._is_for_checkpoint and (arguments := find_restore_arguments(source)):
                steps = [step for step in self._executions.steps if step.is_unchecked]
                if steps and arguments == self.restore_arguments:
                    return OrderedCell(None, steps[-1].state)
                return OrderedCell(None, state, "has not run")
        cell = create_unindexed_cell(CellRecord(CellSource(source).digest))
        return OrderedCell(Step(Origin(index, source, state), cell, state, []), state)

    def _describe_problem(
        self, step: Step, state: State, cells_above: list[OrderedCell], file_writers: list[Step]
    ) -> str:
        if step.cell.record.has_failed():
            return RAISED_EXCEPTION
        dependencies = [
            item for item in step.cell.record.dependencies if item.read.kind is not ReadKind.LOCAL_MODULE
        ]
        writers = {
            name: state.bindings[name].origin.index
            for name in step.cell.record.list_read_variables()
            if name in state.bindings
        }
        return join_phrases(
            describe_changes(state, dependencies)
            or [
                f"read {name} of cell {index}"
                for name, index in writers.items()
                if _has_problem(state.bindings[name].origin, cells_above)
            ]
            or self._describe_rewritten_files(step, cells_above, file_writers)
        )

    def _describe_rewritten_files(
        self, step: Step, cells_above: list[OrderedCell], file_writers: list[Step]
    ) -> list[str]:
        """Name the inputs of `step` that the cells above it leave otherwise than `step` found them."""
        if not file_writers:
            return []
        steps_above = (cell.step for cell in cells_above if cell.step)
        earlier_steps = (other for other in file_writers if other.origin.position < step.origin.position)
        subjects = list_rewritten_inputs(self._store, step, steps_above, earlier_steps)
        return [f"{format_subject(subject)} changed" for subject in subjects]


def _has_problem(writer: Origin, cells: list[OrderedCell]) -> bool:
    """The cells of a restored checkpoint are not among `cells`."""
    return any(
        cell.problem and cell.state.last_origin is writer for cell in cells[writer.index - 1 : writer.index]
    )


def _get_digest(state: State, name: str) -> bytes:
    variable = state.get_variable(name)
    return variable.digest if variable else b""


def _list_results(step: Step) -> list[object]:
    digests = [_get_digest(step.state, name) for name in step.cell.record.list_written_names()]
    return [step.cell.record.list_written_names(), digests, step.cell.entry.effects]


def _get_key(step: Step) -> str | Digest:
    return step.cell_id or step.cell.record.code


def _take_saved_steps(steps: Sequence[Step]) -> list[Step]:
    return list(itertools.takewhile(lambda step: not step.origin.wait_until_saved, steps))


def list_equal_cells(document: Document, syntax_digest: Digest) -> list[str]:
    """Return the id, which may be "", of each code cell of `document` with that source."""
    return [cell_id for cell_id, source in _identify_cells(document) if source.syntax_digest == syntax_digest]


def _get_code(source: CellSource) -> Digest | None:
    """Return the digest of `source`, unless the kernel does not record such a cell."""
    return None if source.is_empty or is_magic_cell(source.text) else source.digest


@functools.lru_cache(maxsize=1)
def _identify_cells(document: Document) -> list[tuple[str, CellSource]]:
    """Return the id and the source of each code cell."""
    return [(cell.get("id", ""), CellSource(cell["source"])) for cell in document.code_cells]
