"""Fails a cell that read another version of a restored dataset's file than the one that was opened.

The saved original of the dataset had its file open, and so kept reading it after its path was replaced or
removed. A restored dataset, or a task that gets it, opens the path. So does the original once it is closed.
"""

from collections import Counter
from collections.abc import Collection, Container, Iterable

from recell.client.task_log import TaskLog
from recell.fingerprint.files import get_file_states
from recell.fingerprint.open_handles import (
    DATASET_FILE_PREFIX,
    MAX_MARKED_FILE_COUNT,
    closed_versions,
    read_file_version,
)
from recell.formats.content import get_digest
from recell.formats.entry import Entry
from recell.formats.module_names import get_package
from recell.formats.records import load_record
from recell.formats.trace import EffectKind, Effects, ObservationKind
from recell.formats.volatility import VolatileKind
from recell.notebook.cell_sequence import CellSequence
from recell.notebook.records import CellRecord
from recell.notebook.replay.errors import DatasetVersionError
from recell.notebook.state import Binding, State
from recell.tracing.locations.paths import PathMapper, format_subject
from recell.tracing.recording.access_log import AccessLog


def find_version_error(
    sequence: CellSequence,
    read_names: Iterable[str],
    opened_versions: set[tuple[str, bytes]],
    tasks: TaskLog,
    live_bindings: Container[Binding],
) -> DatasetVersionError | None:
    """Check the stopped cell that read `read_names`. Its process opened `opened_versions` by subject.

    The objects of `live_bindings` were made in this process, and have their files open.
    """
    read_bindings = dict.fromkeys(filter(None, map(sequence.state.bindings.get, read_names)))
    if not (opened_versions or tasks.batches) or not any(map(_list_lazy_lineage, read_bindings)):
        return None
    read_versions = _list_read_versions(opened_versions, tasks)
    # A failed task reports no observations. An import has its own check of absent files.
    has_unknown_reads = (
        any(item.errors for item in tasks.batches) and not sequence.session.file_view.assumptions
    )
    subjects = None if has_unknown_reads else {subject for subject, _ in read_versions}
    closed_bindings = _select_closed_bindings(sequence, read_bindings)
    closed_bindings += _list_earlier_closed_bindings(sequence)
    for binding in read_bindings:
        lineage = _list_lazy_lineage(binding)
        origins = list(dict.fromkeys(item.origin for item in lineage if item not in live_bindings))
        unclosed = [
            item for item in lineage if not any(_is_version_of(other, item) for other in closed_bindings)
        ]
        digests = _load_opened_digests(sequence, unclosed, subjects) if origins else {}
        for item in () if any(map(_list_marked_files, lineage)) else lineage:
            if reopened := _load_reopened_digests(sequence, item, subjects):
                digests, origins = reopened | digests, origins or [item.origin]
        if digests:
            present_versions = _list_present_versions(sequence, digests) if has_unknown_reads else []
            for subject, state in read_versions + present_versions:
                if state != digests.get(subject, state):
                    return DatasetVersionError(
                        f"{format_subject(subject)} has changed since its dataset was opened", origins
                    )
    return None


def record_closed_datasets(sequence: CellSequence, state: State, record: CellRecord) -> None:
    """Set the `closed_datasets` of `record`, which has just executed after `state`."""
    names = state.bindings.keys() & record.list_written_names() if closed_versions else ()
    record.closed_datasets = sorted(
        name for name in names if _has_only_files(sequence, state.bindings[name], closed_versions)
    )


def mark_replaced_inputs(sequence: CellSequence, read_names: Iterable[str], log: AccessLog) -> None:
    """Make the cell of `log` volatile if it replaced an input that a dataset among `read_names` has open.

    Restoring it would replace that file before the dataset has opened it, and no cell could put it back.
    """
    bindings = filter(None, map(sequence.state.bindings.get, read_names if log.writes else ()))
    lineage = {item for binding in set(bindings) for item in _list_lazy_lineage(binding)}
    if not (subjects := {subject for item in lineage for subject in _list_marked_files(item)}):
        return
    mapper, written_paths = (
        PathMapper(sequence.session.file_view.get_view()),
        {item.path for item in log.writes},
    )
    if paths := {path: item for item in subjects if (path := mapper.to_path(item) or "") in written_paths}:
        for path in sorted(
            paths.keys() - sequence.files.get_outputs(step.cell for step in sequence.steps).keys()
        ):
            log.mark_volatile(format_subject(paths[path]), VolatileKind.CHANGED_INPUT)


def _select_closed_bindings(sequence: CellSequence, read_bindings: Iterable[Binding]) -> list[Binding]:
    """Return those of `read_bindings` that the running cell closed before their files changed.

    Closes are recorded by path, so none counts for a file that several of them have open.
    """
    changed_paths = {path for path, item in closed_versions.copy().items() if read_file_version(path) != item}
    subject_sets = {item: set(_list_marked_files(item)) for item in read_bindings} if changed_paths else {}
    holder_counts = Counter(subject for subjects in subject_sets.values() for subject in subjects)
    return [
        binding
        for binding, subjects in subject_sets.items()
        if all(holder_counts[subject] == 1 for subject in subjects)
        and _has_only_files(sequence, binding, changed_paths)
    ]


def _list_earlier_closed_bindings(sequence: CellSequence) -> list[Binding]:
    """Return the datasets that a cell of `sequence` closed, and that no later cell reopened by a read.

    xarray ignores a second `close`, so a reopened file stays open.
    """
    closed_bindings: list[Binding] = []
    for step in sequence.steps:
        if closed_bindings and not step.is_unchecked:
            lineage = {item for binding in step.origin.list_inputs() for item in _list_lazy_lineage(binding)}
            closed_bindings = [
                binding
                for binding in closed_bindings
                if not any(_is_version_of(binding, item) for item in lineage)
                or not _has_read_opened_version(sequence, step.cell.entry, binding)
            ]
        closed_bindings += filter(None, map(step.origin.state.bindings.get, step.cell.record.closed_datasets))
    return closed_bindings


def _has_read_opened_version(sequence: CellSequence, entry: Entry, binding: Binding) -> bool:
    """Return whether the cell of `entry` read a file of `binding` in the version that the dataset opened."""
    digests = _load_opened_digests(sequence, _list_lazy_lineage(binding))
    return any(
        item.kind is ObservationKind.FILE and digests.get(item.subject) == item.state
        for item in sequence.index.load_observations(entry)
    )


def _load_reopened_digests(
    sequence: CellSequence, binding: Binding, selected_subjects: Collection[str] | None
) -> dict[str, bytes]:
    """Return the first version that a later cell read of each file of the lazy array in `binding`.

    Its graph marks no file, so all inputs of its cell count.
    """
    if not any("xarray.backends.file_manager" in item.modules for item in binding.group.variables.values()):
        return {}
    subjects = _load_digests(
        sequence, sequence.steps[binding.origin.position].cell.entry, selected_subjects
    ).keys()
    digests: dict[str, bytes] = {}
    for step in sequence.steps[binding.origin.position + 1 :] if subjects else ():
        if len(digests) == len(subjects):
            break
        lineages = map(_list_lazy_lineage, step.origin.list_inputs())
        if not step.is_unchecked and any(binding in lineage for lineage in lineages):
            digests = _load_digests(sequence, step.cell.entry, subjects) | digests
    return digests


def _has_only_files(sequence: CellSequence, binding: Binding, paths: Container[str]) -> bool:
    """Return whether `binding` has dataset files open, and all are among `paths`."""
    subjects = _list_marked_files(binding) if paths else []
    return bool(subjects) and all(
        path in paths for path in map(PathMapper(sequence.session.file_view.get_view()).to_path, subjects)
    )


def _is_version_of(binding: Binding, earlier: Binding) -> bool:
    """Return whether `binding` is `earlier`, or a later value of its variable with the same dataset files."""
    return (
        earlier.origin.position <= binding.origin.position
        and not binding.group.variables.keys().isdisjoint(earlier.group.variables)
        and set(_list_marked_files(binding)) == set(_list_marked_files(earlier))
    )


def _list_lazy_lineage(binding: Binding) -> list[Binding]:
    """Return `binding` and the groups from which it may derive without having read their data, in order."""
    lineage, pending = set[Binding](), [binding]
    while pending:
        item = pending.pop()
        modules = (name for variable in item.group.variables.values() for name in variable.modules)
        if item not in lineage and (_list_marked_files(item) or "dask" in map(get_package, modules)):
            lineage.add(item)
            pending += item.origin.list_inputs()
    return sorted(lineage, key=lambda item: item.origin.position)


def _list_marked_files(binding: Binding) -> list[str]:
    keys = (key for variable in binding.group.variables.values() for key in variable.global_names)
    return [key.removeprefix(DATASET_FILE_PREFIX) for key in keys if key.startswith(DATASET_FILE_PREFIX)]


def _load_opened_digests(
    sequence: CellSequence, lineage: list[Binding], selected_subjects: Collection[str] | None = None
) -> dict[str, bytes]:
    """Return the digests of the files of the unclosed datasets in `lineage`, or of `selected_subjects`."""
    opened: dict[str, bytes] = {}
    for binding in lineage:
        step = sequence.steps[binding.origin.position]
        if step.is_unchecked or not (subjects := _list_marked_files(binding)):
            continue
        digests = _load_digests(sequence, step.cell.entry, selected_subjects)
        for effect in load_record(sequence.session.store, step.cell.entry.effects, Effects).files:
            if effect.kind is EffectKind.WRITE:
                digests[effect.path] = get_digest(effect.content)
        variables = binding.group.variables.values()
        has_unmarked_files = any(len(item.global_names) >= MAX_MARKED_FILE_COUNT for item in variables)
        opened |= (
            digests if has_unmarked_files else {item: digests[item] for item in subjects if item in digests}
        )
    return opened


def _load_digests(sequence: CellSequence, entry: Entry, subjects: Collection[str] | None) -> dict[str, bytes]:
    """Return the digests in which the cell of `entry` read `subjects`, or all files if that is None."""
    records = [entry.observations] if subjects is None or subjects else []
    tables = sequence.session.file_view.files.tables.load_tables(sequence.session.store, records)
    return {item.subject: item.state for table in tables for item in table.select_observations(subjects)}


def _list_read_versions(opened_versions: set[tuple[str, bytes]], tasks: TaskLog) -> list[tuple[str, bytes]]:
    """Return the subject and state of each file that the cell or its successful tasks read."""
    versions = list(opened_versions.copy())  # Other threads may add to these sets.
    for batch in tasks.batches:
        observations = batch.observations.copy()
        versions += ((item.subject, item.state) for item in observations if item.kind is ObservationKind.FILE)
    return versions


def _list_present_versions(sequence: CellSequence, subjects: Iterable[str]) -> list[tuple[str, bytes]]:
    mapper = PathMapper(sequence.session.file_view.get_view())
    paths = {subject: path for subject in subjects if (path := mapper.to_path(subject))}
    return list(zip(paths, get_file_states(list(paths.values())), strict=True))
