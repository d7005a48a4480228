"""What a verification asks of one execution of the notebook, and what it finds."""

import fnmatch
import re
from collections.abc import Sequence
from typing import Literal

import msgspec

from recell.formats.acceptance import AcceptedChange

Outcome = Literal["verified", "stale", "inconclusive"]


class Difference(msgspec.Struct):
    """The item `name` of a `kind` such as "variable", in which the code cell `cell` left the checkpoint.

    `saved` and `fresh` are previews. `digest` identifies the fresh state, and `task` is the fingerprint of
    the task that produced it, if any. It `is_explained` if another fresh execution gave another state.
    """

    kind: str
    name: str
    saved: str
    fresh: str
    digest: str = ""
    task: str = ""
    cell: int = 0
    is_explained: bool = False

    def get_identity(self) -> tuple[str, ...]:
        return self.kind, self.name, self.task, self.digest

    def matches_pattern(self, pattern: str) -> bool:
        """`pattern` is a name or a glob pattern. A variable's name covers its items and attributes."""
        base_name = re.split(r"[.\[]", self.name)[0] if self.kind == "variable" else self.name
        return pattern in (self.name, base_name) or fnmatch.fnmatchcase(self.name, pattern)

    def describe(self) -> str:
        previews = f": saved {self.saved}, fresh {self.fresh}" if self.saved != self.fresh else ""
        return f"cell {self.cell}: {f'{self.kind} {self.name}'.strip()} differs{previews}"


class CellVerification(msgspec.Struct):
    """`uncompared` describes the items of which the checkpoint has no content."""

    index: int
    differences: list[Difference] = []
    uncompared: list[str] = []
    task_count: int = 0
    executed_task_count: int = 0
    has_unseeded_draws: bool = False
    has_failed: bool = False

    def list_unexplained(self) -> list[Difference]:
        return [item for item in self.differences if not item.is_explained]


class Verification(msgspec.Struct):
    """The JSON document of `recell verify`.

    `first_difference` is the first that is not explained. `inconclusive` has the items that vary, and may
    therefore hide a stale part, except for text and those that the user accepted.
    """

    name: str
    checkpoint: str
    outcome: Outcome
    is_verified: bool
    first_difference: Difference | None
    inconclusive: list[Difference]
    cells: list[CellVerification]


def build_verification(
    name: str, checkpoint: str, cells: list[CellVerification], accepted_patterns: Sequence[str]
) -> Verification:
    difference = next((item for cell in cells for item in cell.list_unexplained()), None)
    inconclusive = [
        item
        for cell in cells
        for item in cell.differences
        # Text is compared by word, so a word that varies hides no other.
        if item.is_explained and item.kind != "output"
        if not any(map(item.matches_pattern, accepted_patterns))
    ]
    outcome: Outcome = "stale" if difference else "inconclusive" if inconclusive else "verified"
    return Verification(name, checkpoint, outcome, outcome == "verified", difference, inconclusive, cells)


class Request(msgspec.Struct):
    """Execute the code cells `sources` in `directory`, and compare them with the checkpoint `revision`.

    `sample_fraction` is the option `--sample`. A repetition instead executes the tasks `repeated_tasks`, by
    hexadecimal fingerprint, and shifts the clock. With `hides_guarded_files`, the cells do not find the files
    that they kept because those existed, and only these files are compared. `accepted_changes` replace
    those that the user has accepted for the notebook.
    """

    directory: str
    revision: str
    sources: list[str]
    sample_fraction: float | None
    repeated_tasks: set[str] | None = None
    hides_guarded_files: bool = False
    accepted_changes: tuple[AcceptedChange, ...] = ()
