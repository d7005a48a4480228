"""The cells of a checkpoint as a dependency graph. Nothing is unpickled."""

from typing import NamedTuple

from recell.cluster.catalog_messages import Run
from recell.cluster.content_client import ContentClient
from recell.formats.checkpoint import Checkpoint
from recell.notebook.records import CellRecord, NotebookSource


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
    is_saved: bool = True


async def load_cell_graph(contents: ContentClient, run: Run) -> list[CellNode]:

    (checkpoint,) = await contents.load_records([run.checkpoint], Checkpoint)
    records = await contents.load_records([entry.result for entry in checkpoint.cells], CellRecord)
    notebooks = await contents.load_records([checkpoint.source] if checkpoint.source else [], NotebookSource)
    sources = (source for notebook in notebooks for source in notebook.cells)
    outcomes = iter(run.cell_outcomes)
    writers: dict[str, int] = {}
    nodes = []
    for number, (entry, record) in enumerate(zip(checkpoint.cells, records, strict=True), 1):
        inputs: dict[int, list[str]] = {}
        for name in record.list_read_variables():
            if name in writers:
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
    return nodes + [
        CellNode(number, status, reason, 0.0, 0, "", [], {}, is_saved=False)
        for number, (status, reason) in enumerate(outcomes, len(nodes) + 1)
    ]
