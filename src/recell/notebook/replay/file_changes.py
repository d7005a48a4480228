"""Finds the file changes that prevent a run from rolling back to an earlier cell.

Only log lines are undone, so the cells that execute again find other files as their first executions left
them. That equals a fresh run only if they updated no file in place, and their file observations still hold.
journal/going-back.md compares this rule with undoing the changes.
"""

from collections import defaultdict
from collections.abc import Iterator
from typing import NamedTuple

from recell.client.task_log import TaskLog
from recell.formats.records import load_record
from recell.formats.trace import EffectKind, Effects, Observation, ObservationKind, View
from recell.formats.volatility import IN_PLACE_KINDS, VolatileKind, VolatileReason
from recell.notebook.cell_sequence import CellSequence
from recell.notebook.temporary_directories import list_directory_paths
from recell.tracing.locations.paths import PathMapper, format_subject, is_covered, strip_selector
from recell.tracing.observations.assumptions import PATH_KINDS
from recell.tracing.observations.resolution import resolve_trace
from recell.tracing.outputs.log_files import has_log_suffix, resolve_log_path
from recell.tracing.recording.access_log import AccessLog


class FileAccesses(NamedTuple):
    """What one cell and its tasks did to files."""

    reasons: list[VolatileReason]
    changed_observations: list[Observation]
    has_writes: bool


def collect_accesses(sequence: CellSequence, log: AccessLog, tasks: TaskLog, view: View) -> FileAccesses:
    """Describe a cell that has stopped and will not become a step."""
    sequence.session.file_view.files.invalidate_all()
    trace = resolve_trace(log, view, sequence.session.file_view.digests)
    observations = set(trace.observations).union(*(batch.observations for batch in tasks.batches))
    return FileAccesses(
        trace.volatile_reasons + tasks.list_task_reasons(),
        sequence.session.file_view.create_validator().find_changes(
            filter(_is_file_observation, observations)
        ),
        bool(log.writes or tasks.written_files.list_changed_paths()),
    )


def collect_logged_texts(
    sequence: CellSequence, first_index: int, failed_log: AccessLog | None
) -> dict[str, str]:
    """Return, by path, what the steps from `first_index` on and the cell of `failed_log` logged."""
    mapper, texts = PathMapper(sequence.session.file_view.get_view()), defaultdict[str, str](str)
    for step in sequence.steps[first_index - 1 :]:
        for subject, text in step.cell.record.logged_texts.items():
            texts[resolve_log_path(mapper.require_path(subject))] += text
    for path, text in failed_log.logged_texts.items() if failed_log else ():
        texts[path] += text
    return texts


def list_unrepeatable_changes(
    sequence: CellSequence, first_index: int, failed: FileAccesses | None, logged_texts: dict[str, str]
) -> list[str]:
    """Describe what keeps the steps from `first_index` on, and the `failed` cell, from executing again.

    `logged_texts` is the result of `collect_logged_texts` for those cells.
    """
    sequence.session.file_view.files.invalidate_all()
    view, descriptions = sequence.session.file_view.get_view(), list[str]()
    mapper = PathMapper(view)
    has_writes = bool(failed and failed.has_writes) or any(
        step.cell.entry.effects for step in sequence.steps[first_index - 1 :]
    )
    # The outputs of earlier cells are installed or written again before a cell sees them.
    outputs: set[str] = set()
    for step in sequence.steps:
        record, entry = step.cell.record, step.cell.entry
        if step.origin.index >= first_index:
            directories = list_directory_paths(record, view)  # The next execution creates new ones.
            outputs.update(_format_path(path, mapper) for path in directories)
            changes = sequence.index.find_changed_inputs(entry)
            accesses = FileAccesses(record.volatile_reasons, changes, has_writes)
            descriptions += _describe_changes(step.origin.index, accesses, outputs, mapper)
        effects = load_record(sequence.session.store, entry.effects, Effects).files
        outputs.update(
            _format_path(item.path, mapper) for item in effects if item.kind is not EffectKind.MAKE_DIRECTORY
        )
    if failed:
        accesses = failed._replace(has_writes=has_writes)
        descriptions += _describe_changes(len(sequence.steps) + 1, accesses, outputs, mapper)
    descriptions += (
        f"the log {format_subject(mapper.to_subject(path))} was closed or has another writer"
        for path, text in logged_texts.items()
        if not has_log_suffix(path, text)
    )
    return list(dict.fromkeys(descriptions))


def _describe_changes(
    index: int, accesses: FileAccesses, outputs: set[str], mapper: PathMapper
) -> Iterator[str]:
    paths = [
        _format_path(strip_selector(item.subject), mapper)
        for item in filter(_is_file_observation, accesses.changed_observations)
        # Without writes, another process changed the file. A change of metadata is not recorded as a write.
        if accesses.has_writes or item.kind is ObservationKind.METADATA
    ]
    for reason in accesses.reasons:
        if reason.kind in IN_PLACE_KINDS or reason.kind is VolatileKind.UNTRACKED_CHANGE:
            yield f"cell {index} {reason}"
        elif reason.kind is VolatileKind.CHANGED_INPUT and accesses.has_writes:
            paths.append(reason.subject)
    for path in sorted(paths):
        if not is_covered(path, outputs):
            yield f"{path} has changed since cell {index} used it"


def _is_file_observation(item: Observation) -> bool:
    return item.kind in PATH_KINDS or item.kind is ObservationKind.LISTING


def _format_path(subject: str, mapper: PathMapper) -> str:
    """Return one name for the file, whether `subject` is relative to a root or absolute."""
    path = mapper.to_path(subject)
    return format_subject(mapper.to_subject(path) if path else subject)
