"""The cells of a checkpoint as a dependency graph. Nothing is unpickled."""

from typing import NamedTuple, TypeVar

from recell.cluster.catalog_messages import Run
from recell.cluster.content_client import ContentClient
from recell.formats.checkpoint import Checkpoint
from recell.formats.content import Content
from recell.formats.records import decode_record
from recell.notebook.records import CellRecord, NotebookSource, ReadKind

Record = TypeVar("Record")


class CellNode(NamedTuple):
    number: int
    status: str
    reason: str
    duration: float
    task_count: int
    source: str
    written_names: list[str]
    inputs: dict[int, list[str]]
    """The variables that the cell read, by the number of the cell that wrote them. Modules are omitted."""


async def load_cell_graph(contents: ContentClient, run: Run) -> list[CellNode]:
    async def load_records(record_contents: list[Content], record_type: type[Record]) -> list[Record]:
        return [decode_record(frames, record_type) for frames in await contents.get(record_contents)]

    (checkpoint,) = await load_records([run.checkpoint], Checkpoint)
    records = await load_records([entry.result for entry in checkpoint.cells], CellRecord)
    sources = iter(
        (await load_records([checkpoint.source], NotebookSource))[0].cells if checkpoint.source else []
    )
    outcomes = iter(run.cell_outcomes)
    writers: dict[str, int] = {}
    nodes = []
    for number, (entry, record) in enumerate(zip(checkpoint.cells, records, strict=True), 1):
        inputs: dict[int, list[str]] = {}
        for kind, name in (dependency.read for dependency in record.dependencies):
            if kind == ReadKind.VALUE and name in writers:
                inputs.setdefault(writers[name], []).append(name)
        status, reason = next(outcomes, ("saved", ""))
        written_names = record.list_written_names()
        nodes.append(
            CellNode(
                number,
                status,
                reason,
                entry.duration,
                record.task_count,
                next(sources, ""),
                written_names,
                inputs,
            )
        )
        for name in written_names:
            writers.pop(name, None)
        for group in record.groups:
            writers |= {
                name: number for name, value in group.variables.items() if value.type_name != "module"
            }
    return nodes
