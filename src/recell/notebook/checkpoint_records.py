"""A checkpoint's records, loaded from a store or a bundle. Nothing here unpickles."""

import asyncio
from collections.abc import Iterable
from dataclasses import dataclass
from typing import TypeVar

from recell.cluster.content_client import ContentClient
from recell.formats.checkpoint import Checkpoint
from recell.formats.content import Content, get_size
from recell.formats.errors import CorruptDataError, LimitExceededError
from recell.formats.trace import Effects
from recell.formats.volatility import VolatileKind
from recell.notebook.records import CellRecord, NotebookSource, Variable
from recell.notebook.state import Origin, State
from recell.tracing.locations.paths import HOME_ROOT, NOTEBOOK_ROOT

T = TypeVar("T")

MAX_RECORD_SIZE = 1024**3


@dataclass
class CheckpointRecords:
    """`cells` and `effects` are parallel to `checkpoint.cells`."""

    checkpoint: Checkpoint
    source: NotebookSource
    cells: list[CellRecord]
    effects: list[Effects]

    def get_variables(self) -> dict[str, Variable]:
        return self.build_state().get_variables()

    def build_state(self) -> State:
        state = State()
        for index, cell in enumerate(self.cells, 1):
            state = state.apply_record(cell, Origin(index, "", state))
        return state

    def list_in_place_outputs(self, cells: Iterable[CellRecord] | None = None) -> set[str]:
        """Return the subjects of the logs and other files that the run or `cells` modified in place."""
        subjects = list_modified_files(cells or self.cells, self.source.roots)
        return subjects.union(*(cell.logged_texts for cell in self.cells))


def list_modified_files(cells: Iterable[CellRecord], root_names: Iterable[str]) -> set[str]:
    """Return the subjects of the files that `cells` or their tasks modified in place."""
    reasons = (reason for cell in cells for reason in cell.volatile_reasons)
    paths = {reason.subject for reason in reasons if reason.kind is VolatileKind.MODIFIED_FILE}
    roots = {"", HOME_ROOT, *root_names}
    return {path if path.partition("/")[0] in roots else f"{NOTEBOOK_ROOT}/{path}" for path in paths}


async def load_records(
    client: ContentClient, contents: Iterable[Content], record_type: type[T]
) -> dict[Content, T]:
    """Return the record in each of `contents`, skipping the empty content."""
    distinct = list(filter(None, dict.fromkeys(contents)))
    if (size := max(map(get_size, distinct), default=0)) > MAX_RECORD_SIZE:
        raise LimitExceededError(f"A record has {size} bytes; the limit is {MAX_RECORD_SIZE}")
    return dict(zip(distinct, await client.load_records(distinct, record_type), strict=True))


async def load_record(client: ContentClient, content: Content, record_type: type[T]) -> T:
    if not content:
        raise CorruptDataError(f"A record of type {record_type.__name__} has no content")
    return (await load_records(client, [content], record_type))[content]


async def load_checkpoint_records(client: ContentClient, content: Content) -> CheckpointRecords:
    checkpoint = await load_record(client, content, Checkpoint)
    sources, cells, effects = await asyncio.gather(
        load_records(client, [checkpoint.source], NotebookSource),
        load_records(client, (entry.result for entry in checkpoint.cells), CellRecord),
        load_records(client, (entry.effects for entry in checkpoint.cells), Effects),
    )
    return CheckpointRecords(
        checkpoint,
        sources.get(checkpoint.source, NotebookSource("", b"")),
        [cells.get(entry.result, CellRecord(b"")) for entry in checkpoint.cells],
        [effects.get(entry.effects, Effects()) for entry in checkpoint.cells],
    )
