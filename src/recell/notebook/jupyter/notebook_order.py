"""Relating a kernel's executions to the cells of its notebook.

A user runs cells in any order, some of them many times, but "cell N" of a checkpoint must mean what a
top-to-bottom run gives. This module walks the notebook from the top with an empty state. For each cell it
takes the newest execution whose recorded reads hold in that state, and applies its record. A cell with no
such execution is out of date, and so is each cell that reads what such a cell wrote.

The kernel learns the order of cells only from the saved file, which lags behind the editor. So the source of
a cell is the one that last ran. A cell that first ran after the last save is assumed to follow the cell that
ran before it; that assumption serves notices, and never a checkpoint.
"""

import functools
import itertools
import threading
from collections.abc import Sequence
from typing import NamedTuple

from recell.formats.content import ContentStore
from recell.formats.digest import Digest
from recell.formats.records import load_record
from recell.formats.trace import Effects, Observation
from recell.notebook.cell_index import create_unindexed_cell
from recell.notebook.cell_source import CellSource
from recell.notebook.dependencies import describe_changes, join_phrases
from recell.notebook.document import Document
from recell.notebook.engine import Step
from recell.notebook.jupyter.magic_cells import is_magic_cell
from recell.notebook.jupyter.saved_notebook import SavedNotebook
from recell.notebook.records import RAISED_EXCEPTION, CellRecord, ReadKind
from recell.notebook.state import Origin, State
from recell.tracing.locations.paths import format_subject


class OrderedCell(NamedTuple):
    """A code cell, its execution if it has one, and the top-to-bottom state after it.

    `problem` says why `step` is not what a top-to-bottom run would give.
    """

    step: Step | None
    state: State
    problem: str = ""
    is_saved: bool = True


class _Executions(NamedTuple):
    """The executions of one code cell, oldest first. `unrecorded_source` is set if it needs none."""

    steps: list[Step]
    is_saved: bool = True
    unrecorded_source: str | None = None


class _OrderedPrefix:
    """The first `steps` of a kernel, which ran the first recorded cells of `document`."""

    def __init__(self, document: Document | None) -> None:
        self.steps: list[Step] = []
        self._document = document
        self._expected_cells = [item for item in _identify_cells(document) if item[2]] if document else None
        self._cell_ids: set[str] = set()

    def is_valid(self, document: Document | None, steps: Sequence[Step]) -> bool:
        count = len(self.steps)
        return document is self._document and 0 < count <= len(steps) and steps[count - 1] is self.steps[-1]

    def add_step(self, step: Step) -> bool:
        """Add `step` if it ran the next cell without an error, and return whether it did."""
        if not step.cell_id or step.cell_id in self._cell_ids or step.cell.record.has_failed():
            return False
        cells, index = self._expected_cells, len(self.steps)
        if cells is not None and (index == len(cells) or cells[index][0] != step.cell_id):
            return False
        self.steps.append(step)
        self._cell_ids.add(step.cell_id)
        return True


class NotebookOrder:
    """Repeats the walk only from the first cell whose executions changed since the last call."""

    def __init__(self, store: ContentStore, notebook: SavedNotebook) -> None:
        self._store = store
        self._notebook = notebook
        self._keys: list[object] = []
        self._cells: list[OrderedCell] = []
        self._first_documents: dict[str, Document] = {}
        self._prefix = _OrderedPrefix(None)
        self._lock = threading.Lock()

    def is_top_to_bottom(self, steps: Sequence[Step]) -> bool:
        """Return whether `steps` ran the first cells in order, each once and without an error.

        No cell is out of date then. Unlike `list_cells`, this examines only the new steps.
        """
        document = self._notebook.load_document()
        if not self._prefix.is_valid(document, steps):
            self._prefix = _OrderedPrefix(document)
        new_steps = steps[len(self._prefix.steps) :]
        if document is not None:
            for step in new_steps:
                self._first_documents.setdefault(step.cell_id, document)
        return all(map(self._prefix.add_step, new_steps))

    def list_cells(self, steps: Sequence[Step]) -> list[OrderedCell]:
        """Return the code cells. A step that is still being saved, and each later one, takes no part."""
        with self._lock:
            return self._walk_notebook(
                list(itertools.takewhile(lambda step: not step.origin.wait_until_saved, steps))
            )

    def _walk_notebook(self, steps: Sequence[Step]) -> list[OrderedCell]:
        groups = self._group_executions(steps)
        keys: list[object] = [([step.origin for step in group.steps], *group[1:]) for group in groups]
        pairs = itertools.takewhile(lambda pair: pair[0] == pair[1], zip(keys, self._keys, strict=False))
        cells = self._cells[: len(list(pairs))]
        writers = [step for step in steps if step.cell.entry.effects]
        for group in groups[len(cells) :]:
            cells.append(self._select_execution(group, cells, writers)._replace(is_saved=group.is_saved))
        self._keys, self._cells = keys, cells
        return cells

    def _select_execution(
        self, group: _Executions, cells_above: list[OrderedCell], file_writers: list[Step]
    ) -> OrderedCell:
        index, state = len(cells_above) + 1, cells_above[-1].state if cells_above else State()
        executions, _, source = group
        if source is not None:
            cell = create_unindexed_cell(CellRecord(CellSource(source).digest))
            return OrderedCell(Step(Origin(index, source, state), cell, state, []), state)
        if not executions:
            return OrderedCell(None, state, "has not run")
        code = executions[-1].cell.record.code
        outcomes = (
            (step, self._describe_problem(step, state, cells_above, file_writers))
            for step in reversed(executions)
            if step.cell.record.code == code
        )
        newest = next(outcomes)
        step, problem = next((item for item in itertools.chain([newest], outcomes) if not item[1]), newest)
        origin = Origin(index, step.origin.source, state)
        return OrderedCell(step, state.apply_record(step.cell.record, origin), problem)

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
            for kind, name in (item.read for item in dependencies)
            if kind is ReadKind.VALUE and name in state.bindings
        }
        return join_phrases(
            describe_changes(state, dependencies)
            or [
                f"read {name} of cell {index}"
                for name, index in writers.items()
                if cells_above[index - 1].problem
            ]
            or self._describe_rewritten_files(step, cells_above, file_writers)
        )

    def _describe_rewritten_files(
        self, step: Step, cells_above: list[OrderedCell], file_writers: list[Step]
    ) -> list[str]:
        """Name the inputs of `step` that a cell above it has written differently since `step` ran."""
        earlier_steps = [other for other in file_writers if other.origin.position < step.origin.position]
        if len(earlier_steps) == len(file_writers):
            return []
        effects = {cell.step.cell.entry.effects for cell in cells_above if cell.step}
        paths = {
            item.path
            for content in effects.difference(other.cell.entry.effects for other in earlier_steps)
            for item in load_record(self._store, content, Effects).files
        }
        observations = (
            load_record(self._store, step.cell.entry.observations, list[Observation]) if paths else []
        )
        return sorted(
            {f"{format_subject(item.subject)} changed" for item in observations if item.subject in paths}
        )

    def _group_executions(self, steps: Sequence[Step]) -> list[_Executions]:
        """Without a file, cells are in the order of their first execution."""
        by_cell: dict[str | Digest, list[Step]] = {}
        by_code: dict[Digest | None, list[Step]] = {}
        steps = [step for step in steps if step.origin.source]
        for step in steps:
            by_cell.setdefault(step.cell_id or step.cell.record.code, []).append(step)
            by_code.setdefault(step.cell.record.code, []).append(step)
        if (document := self._notebook.load_document()) is None:
            return list(map(_Executions, by_cell.values()))
        groups = [
            _Executions(by_cell.get(cell_id) or by_code.get(code, []))
            if code or cell_id in by_cell
            else _Executions([], True, source)
            for cell_id, source, code in _identify_cells(document)
        ]
        groups_by_id = {step.cell_id: group for group in groups for step in group.steps}
        previous_group = None
        for step in steps:
            is_new = self._first_documents.setdefault(step.cell_id, document) is document
            if step.cell_id and is_new and step.cell_id not in groups_by_id:
                index = next((index for index, group in enumerate(groups, 1) if group is previous_group), 0)
                groups_by_id[step.cell_id] = _Executions(by_cell[step.cell_id], is_saved=False)
                groups.insert(index, groups_by_id[step.cell_id])
            previous_group = groups_by_id.get(step.cell_id, previous_group)
        return groups


@functools.lru_cache(maxsize=1)
def _identify_cells(document: Document) -> list[tuple[str, str, Digest | None]]:
    """Return the id, the source and, unless the kernel does not record it, the digest of each code cell."""
    sources = [(cell.get("id", ""), CellSource(cell["source"])) for cell in document.code_cells]
    return [
        (cell_id, source.text, None if source.is_empty or is_magic_cell(source.text) else source.digest)
        for cell_id, source in sources
    ]
