"""Files that a cell writes only if they are absent, and that are older than what they were made from.

After `if not os.path.exists(path): field.to_netcdf(path)`, a fresh run keeps the old file when `field`
changes, and so does recell. That is rarely what the author wants. The execution that skips the write reads
none of the file's sources, so each checkpoint inherits them from the execution that wrote the file.
"""

import itertools
from collections.abc import Iterator

from msgspec.structs import replace

from recell.client.session import Session
from recell.formats.cached_property import cached_property
from recell.formats.content import ContentStore, get_digest, get_size
from recell.formats.entry import Entry
from recell.formats.errors import ContentMissingError
from recell.formats.records import load_record
from recell.formats.trace import EffectKind, Effects, Observation, ObservationKind
from recell.notebook.cell_index import SavedCell
from recell.notebook.cell_sequence import CellSequence, Step
from recell.notebook.dependencies import describe_changes, join_phrases
from recell.notebook.records import GuardedFile, ReadKind
from recell.tracing.files.states import ABSENT
from recell.tracing.locations.paths import format_subject, iterate_ancestors

# A checkpoint lists at most this many guarded files of a cell, and this many of the files that it read.
MAX_FILE_COUNT = 10
MAX_SOURCE_COUNT = 1000
_VALUE_KINDS = (ReadKind.VALUE, ReadKind.PART)


class GuardedFiles:
    """Sets `guarded_files` of the steps of `sequence`."""

    def __init__(self, sequence: CellSequence) -> None:
        self._sequence = sequence

    def check_step(self, step: Step) -> list[str]:
        """Return a notice for each guarded file that `step` keeps although its sources have changed."""
        try:
            step.guarded_files = self._find_kept_files(step)
        except ContentMissingError:
            return []
        notices = []
        for item in step.guarded_files:
            changes = self._sequence.session.file_view.create_validator().find_changes(
                [item.content, *item.inputs]
            )
            causes = describe_changes(step.origin.state, item.dependencies)
            if item.content not in changes and (causes or changes):
                causes += [self._sequence.describe_inputs(changes)] if changes else []
                notices.append(
                    f"Cell {step.origin.index} keeps {format_subject(item.path)}, which is older than what "
                    f"it was made from ({join_phrases(causes)}). Delete it to have it written again"
                )
        return notices

    def _find_kept_files(self, step: Step) -> list[GuardedFile]:
        try:
            return self._load_kept_files(step)
        except ContentMissingError:  # A damaged previous checkpoint must not fail the run that replaces it.
            return []

    def _load_kept_files(self, step: Step) -> list[GuardedFile]:
        checkpoint, entry, code = self._sequence.previous_checkpoint, step.cell.entry, step.cell.record.code
        if checkpoint is None:
            return []
        if entry in self._previous_entries:
            return [item for item in checkpoint.notebook.guarded_files if item.code == code]
        # An edited cell takes over the files of a source that no cell above it has.
        earlier_codes = (other.cell.record.code for other in self._sequence.steps[: step.origin.position])
        taken_codes = set(earlier_codes) - {code} if self._previous_files else ()
        if not (files := [item for item in self._previous_files if item.code not in taken_codes]):
            return []
        store = self._sequence.session.store
        paths = _load_present_subjects(store, [step.cell])
        if own_paths := {item.path for item in files if item.code == code} - paths:
            # The test for the file may be in an earlier cell.
            earlier_cells = [other.cell for other in self._sequence.steps[: step.origin.position]]
            own_paths &= _load_present_subjects(store, _list_upstream_cells(step.cell, earlier_cells))
            own_paths -= _load_written_paths(store, [step.cell])
        return [replace(item, code=code) for item in files if item.path in paths or item.path in own_paths]

    @cached_property
    def _previous_entries(self) -> set[Entry]:
        checkpoint = self._sequence.previous_checkpoint
        return set(checkpoint.manifest.cells if checkpoint else ())

    @cached_property
    def _previous_files(self) -> list[GuardedFile]:
        """The guarded files that the last run kept or wrote, except in the cells that are restored by now."""
        sequence = self._sequence
        restored_entries = {step.cell.entry for step in sequence.steps}
        files = list(
            sequence.previous_checkpoint.notebook.guarded_files if sequence.previous_checkpoint else ()
        )
        store, cells = sequence.session.store, list(sequence.list_previous_cells())
        for index, cell in enumerate(cells):
            if cell.entry.effects and cell.entry not in restored_entries:
                guard_cells = _list_upstream_cells(cell, cells[:index])
                written_paths = _load_written_paths(store, [cell])
                absent_paths = _select_absent_paths(sequence.session, guard_cells, written_paths)
                # A path that an earlier cell created was no longer absent for this one.
                absent_paths -= _load_written_paths(store, cells[:index] if absent_paths else [])
                absent_paths |= _select_absent_paths(sequence.session, [cell], written_paths)
                files += itertools.islice(_iterate_written_files(store, cell, absent_paths), MAX_FILE_COUNT)
        # The cells that test, write and read a file each list it.
        return list({(item.code, item.path, item.content): item for item in files}.values())


def _list_upstream_cells(cell: SavedCell, earlier_cells: list[SavedCell]) -> list[SavedCell]:
    """Return those of `earlier_cells` from which the variables that `cell` reads are derived."""
    selected, names = [], {item.read.name for item in cell.record.dependencies}
    for other in reversed(earlier_cells):
        if not names.isdisjoint(other.record.list_written_names()):
            selected.append(other)
            names.update(item.read.name for item in other.record.dependencies)
    return selected


def _load_present_subjects(store: ContentStore, cells: list[SavedCell]) -> set[str]:
    return {
        item.subject
        for cell in cells
        for item in load_record(store, cell.entry.observations, list[Observation])
        if item.state != ABSENT
    }


def _select_absent_paths(session: Session, cells: list[SavedCell], paths: set[str]) -> set[str]:
    """Return those of `paths` that `cells` found absent."""
    records = (cell.entry.observations for cell in cells)
    return {
        item.subject
        for table in session.file_view.files.tables.load_tables(session.store, records)
        for item in table.select_observations(paths, ObservationKind)
        if item.state == ABSENT
    }


def _load_written_paths(store: ContentStore, cells: list[SavedCell]) -> set[str]:
    """Return the paths that `cells` wrote, with their ancestors."""
    return {
        path
        for cell in cells
        for file in load_record(store, cell.entry.effects, Effects).files
        for path in (file.path, *iterate_ancestors(file.path))
    }


def _iterate_written_files(
    store: ContentStore, cell: SavedCell, absent_paths: set[str]
) -> Iterator[GuardedFile]:
    """Yield the files and directories among `absent_paths` that `cell` wrote."""
    observations = load_record(store, cell.entry.observations, list[Observation])
    inputs = [item for item in observations if item.kind is ObservationKind.FILE and item.state != ABSENT]
    dependencies = [
        replace(item, preview="") for item in cell.record.dependencies if item.read.kind in _VALUE_KINDS
    ]
    writes = (
        item
        for item in load_record(store, cell.entry.effects, Effects).files
        if item.kind is EffectKind.WRITE
    )
    # The largest file of a directory, such as a chunk of a Zarr store, stands for all of it.
    found_paths = set()
    for file in sorted(writes, key=lambda item: get_size(item.content), reverse=True):
        path = min(absent_paths.intersection([file.path, *iterate_ancestors(file.path)]), key=len, default="")
        if path and path not in found_paths:
            found_paths.add(path)
            content = Observation(ObservationKind.FILE, file.path, get_digest(file.content))
            yield GuardedFile(cell.record.code, path, content, dependencies, inputs[:MAX_SOURCE_COUNT])
