"""What a verification asks of one execution of the notebook, and what it finds."""

import msgspec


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

    def describe(self) -> str:
        previews = f": saved {self.saved}, fresh {self.fresh}" if self.saved != self.fresh else ""
        return f"cell {self.cell}: {f'{self.kind} {self.name}'.strip()} differs{previews}"


class ArrayElements(msgspec.Struct):
    """The float64 `values` of a fresh array. The masks have one byte per element.

    `difference_mask` marks those that differ from the saved array, and `stale_mask` those of them that every
    repetition has given again.
    """

    values: bytes
    difference_mask: bytes
    stale_mask: bytes


# By cell index and variable name.
ArrayTable = dict[int, dict[str, ArrayElements]]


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
    """The JSON document of `recell verify`. `first_difference` is the first that is not explained."""

    name: str
    checkpoint: str
    is_verified: bool
    first_difference: Difference | None
    cells: list[CellVerification]


class Request(msgspec.Struct):
    """Execute the code cells `sources` in `directory`, and compare them with the checkpoint `revision`.

    `sample_fraction` is the option `--sample`. A repetition instead executes the tasks `repeated_tasks`, by
    hexadecimal fingerprint, and shifts the clock. With `hides_guarded_files`, the cells do not find the files
    that they kept because those existed, and only these files are compared.
    """

    directory: str
    revision: str
    sources: list[str]
    sample_fraction: float | None
    repeated_tasks: set[str] | None = None
    hides_guarded_files: bool = False
