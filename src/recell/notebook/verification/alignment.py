"""Pairs the code cells of a notebook with those of a checkpoint. Cells without code have no partner."""

import itertools
from collections.abc import Sequence

from recell.formats.content import ContentStore
from recell.formats.records import load_record
from recell.notebook.cell_index import SavedCell
from recell.notebook.cell_source import CellSource
from recell.notebook.checkpoints import StoredCheckpoint
from recell.notebook.document import Document, has_tag
from recell.notebook.jupyter.magic_cells import is_magic_cell
from recell.notebook.records import Message
from recell.notebook.verification.report import Difference


def list_code_cells(sources: Sequence[str]) -> list[tuple[int, CellSource]]:
    """Return the cells that have code, each with its index among `sources`, counting from 1."""
    return [(index, CellSource(text)) for index, text in enumerate(sources, 1) if _has_code(text)]


def list_saved_cells(checkpoint: StoredCheckpoint) -> list[tuple[str, SavedCell]]:
    """Return the cells that have code, in the notebook's order, also if a kernel ran them in another."""
    return [item for item in checkpoint.list_notebook_cells() if _has_code(item[0])]


def list_executed_sources(document: Document, checkpoint: StoredCheckpoint, store: ContentStore) -> list[str]:
    """Return the code of each cell as a run executes it, up to the `sys.exit` that ended `checkpoint`."""
    sources = ["" if has_tag(cell, "skip-execution") else cell["source"] for cell in document.code_cells]
    for cell in checkpoint.cells[-1:] if checkpoint.notebook.cell_positions is None else ():
        messages = load_record(store, cell.record.outputs, list[Message])
        if any(message.content.get("ename") == "SystemExit" for message in messages):
            return sources[: len(checkpoint.cells)]
    return sources


def find_source_difference(checkpoint: StoredCheckpoint, sources: Sequence[str]) -> Difference | None:
    saved_sources = [CellSource(text) for text, _ in list_saved_cells(checkpoint)]
    for cell, saved in itertools.zip_longest(list_code_cells(sources), saved_sources):
        index, source = cell or (len(sources) + 1, None)
        if not (source and saved and source.digest == saved.digest):
            line_lists = [item.text.splitlines() if item else [] for item in (saved, source)]
            lines = next(pair for pair in itertools.zip_longest(*line_lists) if pair[0] != pair[1])
            saved_line, fresh_line = ("nothing" if line is None else repr(line) for line in lines)
            return Difference("source", "", saved_line, fresh_line, cell=index)
    return None


def _has_code(text: str) -> bool:
    return not (CellSource(text).is_empty or is_magic_cell(text))
