"""`recell uses`: the runs and outputs that depend on an input, also through other notebooks' outputs."""

import os
from collections.abc import Callable, Sequence
from typing import Literal, NamedTuple

from recell.formats.assumptions import ZARR_METADATA_NAMES
from recell.formats.content import Content, get_digest, get_size
from recell.formats.entry import Entry
from recell.notebook.checkpoints import StoredCheckpoint
from recell.notebook.provenance.files import NamedPath, compute_file_digest, strip_root
from recell.notebook.provenance.history import History
from recell.notebook.provenance.lineage import Lineage
from recell.notebook.provenance.saved_tasks import SavedTask
from recell.tracing.locations.paths import is_covered

# The file has the input's content; it has only its path; it is an output that depends on the input.
Evidence = Literal["content", "path", "derived"]
# A smaller output, such as a marker file, equals unrelated files. So it must match by name too.
MIN_DISTINCTIVE_SIZE = 16


class Dependent(NamedTuple):
    """The cells `cell_numbers` of `checkpoint` read a subject of `inputs`, or depend on one that did."""

    checkpoint: StoredCheckpoint
    inputs: dict[str, Evidence]
    cell_numbers: list[int]
    outputs: list[str]


class DependentTasks(NamedTuple):
    """`task_count` tasks read `inputs`, and wrote `outputs` with a content that no dependent cell has."""

    task_count: int
    inputs: dict[str, Evidence]
    outputs: list[str]


class _DerivedFiles:
    """The dependent outputs so far."""

    def __init__(self) -> None:
        self._distinctive_digests: set[bytes] = set()
        # The subjects by file name and digest. That is b"" for a file that was updated in place.
        self._subjects: dict[tuple[str, bytes], set[str]] = {}

    def add_files(self, writes: dict[str, Content]) -> None:
        stores = {os.path.dirname(item) for item in writes if os.path.basename(item) in ZARR_METADATA_NAMES}
        for subject, content in writes.items():
            digest = get_digest(content) if content else b""
            self._subjects.setdefault((os.path.basename(subject), digest), set()).add(subject)
            # Unrelated Zarr stores have equal metadata and coordinates.
            if get_size(content) >= MIN_DISTINCTIVE_SIZE and not is_covered(subject, stores):
                self._distinctive_digests.add(digest)

    def has_file(self, subject: str, digest: bytes) -> bool:
        name = os.path.basename(subject)
        subjects = (item for key in (digest, b"") for item in self._subjects.get((name, key), ()))
        return digest in self._distinctive_digests or any(_have_same_name(subject, item) for item in subjects)

    def count_files(self) -> int:
        return sum(map(len, self._subjects.values()))


def find_dependents(
    history: History, tasks: Sequence[SavedTask], path: NamedPath
) -> tuple[list[Dependent], DependentTasks]:
    """Return the runs newest first."""
    has_content = os.path.isfile(path.path) and os.path.getsize(path.path)
    input_digest = compute_file_digest(path.path) if has_content else None
    derived = _DerivedFiles()

    def classify_read(subject: str, digest: bytes) -> Evidence | None:
        if digest == input_digest:
            return "content"
        if path.find_member(subject) is not None:
            return "path"
        return "derived" if derived.has_file(subject, digest) else None

    while True:
        derived_count = derived.count_files()
        cell_writes: set[tuple[str, Content]] = set()
        dependents = _search_history(history, classify_read, derived, cell_writes)
        dependent_tasks = _search_tasks(tasks, classify_read, derived, cell_writes)
        if derived.count_files() == derived_count:
            return dependents, dependent_tasks


def _search_tasks(
    tasks: Sequence[SavedTask],
    classify_read: Callable[[str, bytes], Evidence | None],
    derived: _DerivedFiles,
    cell_writes: set[tuple[str, Content]],
) -> DependentTasks:
    """Like `_search_history`, for the tasks with an output that is not among `cell_writes`."""
    task_count, outputs = 0, set[str]()
    inputs: dict[str, Evidence] = {}
    for task in tasks:
        if writes := dict(task.writes.items() - cell_writes):
            pairs = ((key, classify_read(key, state)) for key, state in task.get_reads().items())
            if evidence := {subject: kind for subject, kind in pairs if kind}:
                task_count += 1
                inputs |= evidence
                outputs.update(writes)
                derived.add_files(writes)
    return DependentTasks(task_count, dict(sorted(inputs.items())), sorted(outputs))


def _search_history(
    history: History,
    classify_read: Callable[[str, bytes], Evidence | None],
    derived: _DerivedFiles,
    cell_writes: set[tuple[str, Content]],
) -> list[Dependent]:
    """Return the runs with a read that `classify_read` accepts.

    Add their outputs to `derived` and `cell_writes`.
    """
    evidence_by_record: dict[Entry, dict[str, Evidence]] = {}
    dependents = []
    for checkpoint in reversed(history.checkpoints):  # A writer mostly precedes its readers.
        with history.tolerate_loss(checkpoint):
            entries = checkpoint.manifest.cells
            for entry in set(entries) - evidence_by_record.keys():
                pairs = ((key, classify_read(key, state)) for key, state in history.load_reads(entry).items())
                evidence_by_record[entry] = {subject: kind for subject, kind in pairs if kind}
            readers = [index for index, entry in enumerate(entries) if evidence_by_record[entry]]
            if not readers:
                continue
            lineage, outputs = Lineage(history, checkpoint), set[str]()
            inputs: dict[str, Evidence] = {}
            positions = lineage.list_descendants(readers)
            for entry in map(entries.__getitem__, positions):
                reads = evidence_by_record[entry].items()
                inputs |= {key: kind for key, kind in reads if kind != "derived" or key not in outputs}
                outputs.update(writes := history.load_writes(checkpoint, entry))
                derived.add_files(writes)
                cell_writes.update(writes.items())
            numbers = sorted(filter(None, map(lineage.get_cell_number, positions)))
            dependents.append(Dependent(checkpoint, dict(sorted(inputs.items())), numbers, sorted(outputs)))
    return dependents[::-1]


def _have_same_name(first: str, second: str) -> bool:
    """Compare the directories' names too, because unrelated Zarr stores have equal metadata files."""
    names = (strip_root(subject).split("/")[:-3:-1] for subject in (first, second))
    return all(left == right for left, right in zip(*names, strict=False))
