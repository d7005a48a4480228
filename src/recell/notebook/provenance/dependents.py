"""`recell uses`: the runs and outputs that depend on an input, also through other notebooks' outputs."""

import os
from collections.abc import Callable
from typing import Literal, NamedTuple

from recell.formats.content import Content
from recell.notebook.checkpoints import StoredCheckpoint
from recell.notebook.provenance.files import NamedPath, compute_file_digest, strip_root
from recell.notebook.provenance.history import History
from recell.notebook.provenance.lineage import Lineage

# The file has the input's content; it has only its path; it is an output that depends on the input.
Evidence = Literal["content", "path", "derived"]


class Dependent(NamedTuple):
    """The cells `cell_numbers` of `checkpoint` read a subject of `inputs`, or depend on one that did."""

    checkpoint: StoredCheckpoint
    inputs: dict[str, Evidence]
    cell_numbers: list[int]
    outputs: list[str]


def find_dependents(history: History, path: NamedPath) -> list[Dependent]:
    """Return them newest first."""
    has_content = os.path.isfile(path.path) and os.path.getsize(path.path)
    input_digest = compute_file_digest(path.path) if has_content else None
    derived: dict[bytes, set[str]] = {}  # The subjects of the dependent outputs, by digest.

    def classify_read(subject: str, digest: bytes) -> Evidence | None:
        if digest == input_digest:
            return "content"
        if path.find_member(subject) is not None:
            return "path"
        return "derived" if any(_have_same_name(subject, item) for item in derived.get(digest, ())) else None

    while True:
        derived_count = sum(map(len, derived.values()))
        dependents = _search_history(history, classify_read, derived)
        if sum(map(len, derived.values())) == derived_count:
            return dependents


def _search_history(
    history: History, classify_read: Callable[[str, bytes], Evidence | None], derived: dict[bytes, set[str]]
) -> list[Dependent]:
    """Return the runs with a read that `classify_read` accepts, and add their outputs to `derived`."""
    evidence_by_record: dict[Content, dict[str, Evidence]] = {}
    dependents = []
    for checkpoint in reversed(history.checkpoints):  # A writer mostly precedes its readers.
        with history.tolerate_loss(checkpoint):
            entries = checkpoint.manifest.cells
            for content in {entry.observations for entry in entries} - evidence_by_record.keys():
                pairs = (
                    (key, classify_read(key, state)) for key, state in history.load_reads(content).items()
                )
                evidence_by_record[content] = {subject: kind for subject, kind in pairs if kind}
            readers = [index for index, entry in enumerate(entries) if evidence_by_record[entry.observations]]
            if not readers:
                continue
            lineage, outputs = Lineage(history, checkpoint), set[str]()
            inputs: dict[str, Evidence] = {}
            positions = lineage.list_descendants(readers)
            for entry in map(entries.__getitem__, positions):
                reads = evidence_by_record[entry.observations].items()
                inputs |= {key: kind for key, kind in reads if kind != "derived" or key not in outputs}
                for subject, digest in history.load_writes(entry.effects).items():
                    outputs.add(subject)
                    derived.setdefault(digest, set()).add(subject)
            numbers = sorted(filter(None, map(lineage.get_cell_number, positions)))
            dependents.append(Dependent(checkpoint, dict(sorted(inputs.items())), numbers, sorted(outputs)))
    return dependents[::-1]


def _have_same_name(first: str, second: str) -> bool:
    """Compare the directories' names too, because unrelated Zarr stores have equal metadata files."""
    names = (strip_root(subject).split("/")[:-3:-1] for subject in (first, second))
    return all(left == right for left, right in zip(*names, strict=False))
