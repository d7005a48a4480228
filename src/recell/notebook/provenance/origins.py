"""`recell why`: the run, cells, inputs and versions behind an output."""

import os
from collections.abc import Iterable, Sequence
from typing import NamedTuple

import msgspec

from recell.formats.content import get_digest, get_size
from recell.formats.entry import Entry
from recell.formats.errors import RecellError
from recell.formats.trace import Observation, ObservationKind
from recell.formats.volatility import format_reasons
from recell.notebook.checkpoints import StoredCheckpoint
from recell.notebook.provenance.files import NamedPath, compute_file_digest
from recell.notebook.provenance.history import History
from recell.notebook.provenance.lineage import Lineage
from recell.notebook.provenance.saved_tasks import SavedTask
from recell.notebook.records import ReadKind
from recell.tracing.locations.paths import format_subject
from recell.tracing.observations.urls import get_url

# A directory is identified by an even sample of this many of its files.
MAX_HASHED_FILE_COUNT = 100


class NoWriterError(RecellError):
    """No checkpoint explains a file."""


class OriginCell(msgspec.Struct):
    """`values` has the previews of the small variables that the cell read."""

    index: int | None
    source: str
    is_writer: bool
    values: dict[str, str]
    volatile_reasons: list[str]


class Origin(msgspec.Struct):
    """`inputs` has the digest of each file that the `cells` read and none of them had written."""

    cells: list[OriginCell]
    inputs: dict[str, str]
    urls: list[str]
    programs: list[str]
    environment_variables: list[str]
    local_modules: list[str]
    versions: dict[str, str]


class Match(NamedTuple):
    """The cells at `positions` wrote `subjects`, which equal `equal_count` of the hashed files."""

    checkpoint: StoredCheckpoint
    positions: frozenset[int]
    subjects: list[str]
    equal_count: int
    has_same_path: bool
    is_updated: bool  # The last of them changed it in place, and the resulting content is unknown.


def hash_output(path: NamedPath) -> dict[str, bytes]:
    """Return digests by path relative to `path`, with "" for a file. An absent path has none."""
    if not os.path.isdir(path.path):
        return {"": compute_file_digest(path.path)} if os.path.isfile(path.path) else {}
    paths = sorted(os.path.join(parent, name) for parent, _, names in os.walk(path.path) for name in names)
    sample = filter(os.path.isfile, paths[:: len(paths) // MAX_HASHED_FILE_COUNT + 1])
    return {os.path.relpath(item, path.path): compute_file_digest(item) for item in sample}


def find_writers(history: History, path: NamedPath, digests: dict[str, bytes]) -> list[Match]:
    """Return the runs that best explain `path`, newest first. Equal content counts more than an equal path.

    Raises NoWriterError unless some run wrote one of `digests`, or wrote `path` and that is absent, or the
    last one to write `path` updated it in place.
    """

    writes_by_entry: dict[Entry, list[tuple[str, str | None, bytes]]] = {}

    def select_writes(checkpoint: StoredCheckpoint, entry: Entry) -> list[tuple[str, str | None, bytes]]:
        """An empty file is identified only by its path."""
        if entry not in writes_by_entry:
            selected = []
            for subject, content in history.load_writes(checkpoint, entry).items():
                member, digest = path.find_member(subject), get_digest(content) if content else b""
                if member is not None or (get_size(content) and digest == digests.get("")):
                    selected.append((subject, member, digest))
            writes_by_entry[entry] = selected
        return writes_by_entry[entry]

    matches = []
    for checkpoint in history.checkpoints:
        with history.tolerate_loss(checkpoint):
            writes = [
                (position, *item)
                for position, entry in enumerate(checkpoint.manifest.cells)
                for item in select_writes(checkpoint, entry)
            ]
            equal = [item for item in writes if item[3] == digests.get(item[2] or "")]
            selected = [item for item in equal if item[2] is not None] or equal
            equal_count = len({item[2] for item in selected})
            if selected := writes if "" not in digests or not selected else selected:
                positions, subjects = frozenset(item[0] for item in selected), {item[1] for item in selected}
                has_same_path = selected[0][2] is not None
                is_updated = not (equal_count or selected[-1][3])
                matches.append(
                    Match(checkpoint, positions, sorted(subjects), equal_count, has_same_path, is_updated)
                )
    if not matches:
        raise NoWriterError(f"No committed run wrote {path.path}, or a file with its content")
    best = max(matches, key=lambda match: (match.equal_count, match.has_same_path))
    if digests and not (best.equal_count or best.is_updated):
        raise NoWriterError(
            f"No committed run wrote the present content of {path.path}. "
            f"{best.checkpoint.revision} last wrote other content to {format_subject(best.subjects[0])}"
        )
    return [item for item in matches if item[3:] == best[3:]]


def trace_origin(history: History, match: Match) -> Origin:
    checkpoint, lineage = match.checkpoint, Lineage(history, match.checkpoint)
    cells, written_subjects = [], set[str]()
    inputs: dict[str, str] = {}
    observations: list[Observation] = []
    modules: set[str] = set()
    for position in lineage.list_ancestors(match.positions):
        record, entry = checkpoint.cells[position].record, checkpoint.cells[position].entry
        reads = history.load_reads(entry).items()
        inputs |= {format_subject(key): state.hex() for key, state in reads if key not in written_subjects}
        written_subjects.update(history.load_writes(checkpoint, entry))
        observations += history.load_observations(entry.observations)
        modules.update(name.partition(" ")[0] for name in record.list_reads(ReadKind.LOCAL_MODULE))
        values = {
            item.read.name: item.preview
            for item in record.dependencies
            if item.read.kind in (ReadKind.VALUE, ReadKind.PART) and item.preview
        }
        cells.append(
            OriginCell(
                lineage.get_cell_number(position),
                checkpoint.sources[position],
                position in match.positions,
                values,
                format_reasons(record.volatile_reasons),
            )
        )
    return _create_origin(cells, inputs, observations, modules)


def find_writing_tasks(
    tasks: Sequence[SavedTask], path: NamedPath, digests: dict[str, bytes]
) -> dict[str, list[SavedTask]]:
    """Return, by subject, the tasks that wrote one of `digests`, preferably to `path`.

    An absent `path` has no `digests`, and matches any content.
    """
    same_path: dict[str, list[SavedTask]] = {}
    other_path: dict[str, list[SavedTask]] = {}
    for task in tasks:
        for subject, content in task.writes.items():
            member, digest = path.find_member(subject), get_digest(content)
            if member is not None and (not digests or digests.get(member) == digest):
                same_path.setdefault(subject, []).append(task)
            elif get_size(content) and digest == digests.get(""):
                other_path.setdefault(subject, []).append(task)
    return same_path or other_path


def trace_task_origin(tasks: Sequence[SavedTask]) -> Origin:
    inputs = {format_subject(key): state.hex() for task in tasks for key, state in task.get_reads().items()}
    return _create_origin([], inputs, (item for task in tasks for item in task.observations), set())


def _create_origin(
    cells: list[OriginCell], inputs: dict[str, str], observations: Iterable[Observation], modules: set[str]
) -> Origin:
    states: dict[ObservationKind, dict[str, bytes]] = {kind: {} for kind in ObservationKind}
    for item in observations:
        if item.state:
            states[item.kind][item.subject] = item.state
    return Origin(
        cells,
        dict(sorted(inputs.items())),
        sorted(map(get_url, states[ObservationKind.URL])),
        sorted(map(format_subject, states[ObservationKind.PROGRAM])),
        sorted(states[ObservationKind.ENVIRONMENT_VARIABLE]),
        sorted(modules),
        {name: version.decode() for name, version in sorted(states[ObservationKind.DISTRIBUTION].items())},
    )
