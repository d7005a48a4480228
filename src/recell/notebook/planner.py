"""Predicting which cells a run would execute, without executing a cell or writing a file."""

import contextlib
from typing import Literal

import msgspec

from recell.formats.records import load_record
from recell.formats.trace import Effects, Observation, ObservationKind
from recell.notebook.cell_index import Miss, SavedCell, create_unindexed_cell
from recell.notebook.cell_sequence import CellSequence
from recell.notebook.cell_source import CellSource
from recell.notebook.dependencies import describe_changes, join_phrases
from recell.notebook.records import CellRecord, Dependency, ReadKind, split_part_name
from recell.notebook.state import State
from recell.tracing.files.states import ABSENT
from recell.tracing.locations.paths import format_subject

_CONSTANT_TYPE_NAMES = {
    "NoneType",
    "bool",
    "int",
    "float",
    "complex",
    "str",
    "bytes",
    "range",
    "module",
    "function",
}


class PlannedCell(msgspec.Struct):
    """A cell is `uncertain` if it executes only when an earlier cell produces a different value.

    `duration_s` is how long it took last time, if it has run. `missing_inputs` are the files that it then
    read, if it may execute and they are absent. It then used `task_count` tasks, which took `core_hours`.
    Those are None for a cell that will be restored, and if they are unknown.
    """

    index: int
    status: Literal["restore", "execute", "uncertain"]
    reason: str = ""
    duration_s: float | None = None
    missing_inputs: list[str] = []
    task_count: int | None = None
    core_hours: float | None = None


def plan_cells(sequence: CellSequence, texts: list[str], estimates_tasks: bool = False) -> list[PlannedCell]:
    """Return the plan for the code cells `texts`.

    A cell that will execute is assumed to bind what it bound in the last checkpoint, and what its
    source assigns. A new or edited cell may also mutate what it reads. The cells that read any of that are
    uncertain.
    """
    sources = [CellSource(text) for text in texts]
    sequence.index.prefetch_read_sets([source.digest for source in sources])
    previous_cells = sequence.list_previous_cells()
    writers: dict[str, int] = {}
    plan = []
    for index, source in enumerate(map(sequence.identify_source, sources), 1):
        cell = create_unindexed_cell(CellRecord(source.digest))
        outcome = cell if source.is_empty else sequence.find_cell(source)
        if source.is_forced and not source.is_empty:
            outcome = Miss(reason="forced")
        elif isinstance(outcome, Miss) and outcome.rebase_candidate:
            outcome = _drop_inherited_variables(outcome.rebase_candidate)
        written_names: set[str] = set()
        if isinstance(outcome, Miss):
            planned = _plan_miss(sequence, index, source, outcome, writers)
            cell = _guess_previous_cell(previous_cells, sources, index) or cell
            read_names, written_names = source.predict_names()
            if all(item.record.code != source.digest for item in previous_cells):
                written_names |= _list_mutable_names(sequence.state, read_names)
        else:
            cell = outcome
            reason = _describe_uncertainty(_list_inputs(sequence, cell, bool(writers)), writers)
            planned = PlannedCell(index, "uncertain" if reason else "restore", reason)
        if cell.entry.duration:
            planned.duration_s = cell.entry.duration
        if planned.status != "restore":
            planned.missing_inputs = _list_missing_inputs(sequence, cell)
            if estimates_tasks and cell.entry.duration:
                from recell.notebook.task_estimates import estimate_tasks

                session = sequence.session
                estimate = estimate_tasks(session.store, cell.entry, cell.record, session.namespace)
                planned.task_count = estimate.task_count
                planned.core_hours = estimate.core_time and estimate.core_time / 3600
        paths = {item.path for item in load_record(sequence.session.store, cell.entry.effects, Effects).files}
        sequence.index.pending_paths |= paths
        settings = (name.partition("/")[0] for name in cell.record.settings)
        for name in {*written_names, *cell.record.list_written_names(), *settings, *paths}:
            if planned.status == "restore":
                writers.pop(name, None)
            else:
                writers[name] = index
        with contextlib.suppress(FileNotFoundError):  # The cell may enter a directory that it creates.
            sequence.append_step(index, source.text, cell, [])
        plan.append(planned)
    sequence.truncate_steps(0)
    sequence.index.pending_paths.clear()
    return plan


def _list_mutable_names(state: State, read_names: set[str]) -> set[str]:
    """Return the variables that a cell can change in place through `read_names`."""
    return {
        member
        for name in state.find_global_closure(read_names)
        if (variable := state.get_variable(name)) and variable.type_name not in _CONSTANT_TYPE_NAMES
        for member in state.list_members(state.bindings[name])
    }


def _list_missing_inputs(sequence: CellSequence, cell: SavedCell) -> list[str]:
    observations = load_record(sequence.session.store, cell.entry.observations, list[Observation])
    validator = sequence.session.file_view.create_validator()
    changes = validator.find_changes(item for item in observations if item.kind is ObservationKind.FILE)
    absent = [item for item in validator.observe_again(changes) if item.state == ABSENT]
    subjects = {
        item.subject for item in (*absent, *validator.used_assumptions)
    } - sequence.index.pending_paths
    return sorted(map(format_subject, subjects))


def _drop_inherited_variables(cell: SavedCell) -> SavedCell:
    for group in cell.record.groups:
        for name in cell.record.inherited_names:
            group.variables.pop(name, None)
    return cell


def _plan_miss(
    sequence: CellSequence, index: int, source: CellSource, miss: Miss, writers: dict[str, int]
) -> PlannedCell:
    for example in [] if miss.changed_inputs else miss.examples:
        reason = _describe_uncertainty(list(map(_get_input_name, example)), writers)
        certain_dependencies = [item for item in example if _get_input_name(item) not in writers]
        if reason and not describe_changes(sequence.state, certain_dependencies):
            return PlannedCell(index, "uncertain", reason)
    return PlannedCell(index, "execute", sequence.explain_miss(source, miss))


def _guess_previous_cell(
    previous_cells: list[SavedCell], sources: list[CellSource], index: int
) -> SavedCell | None:
    """Return the previous execution of the cell at `index`: by source, or by position if it was edited."""
    codes = {source.digest for source in sources}
    same_source = [cell for cell in previous_cells if cell.record.code == sources[index - 1].digest]
    same_position = [cell for cell in previous_cells[index - 1 : index] if cell.record.code not in codes]
    return next(iter(same_source + same_position), None)


def _get_input_name(dependency: Dependency) -> str:
    kind, name = dependency.read
    return split_part_name(name)[0] if kind is ReadKind.PART else name


def _list_inputs(sequence: CellSequence, cell: SavedCell, includes_files: bool) -> list[str]:
    names = list(map(_get_input_name, cell.record.dependencies))
    if includes_files:
        names += [
            item.subject
            for item in load_record(sequence.session.store, cell.entry.observations, list[Observation])
        ]
    return names


def _describe_uncertainty(input_names: list[str], writers: dict[str, int]) -> str:
    phrases = [
        f"{format_subject(name)} of cell {writers[name]}"
        for name in dict.fromkeys(input_names)
        if name in writers
    ]
    return f"depends on {join_phrases(phrases)}" if phrases else ""
