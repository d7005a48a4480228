"""Telling a cell that runs again from another cell with equal source."""

import itertools

from recell.formats.digest import Digest
from recell.notebook.cell_source import CellSource
from recell.notebook.document import Document
from recell.notebook.jupyter.notebook_order import identify_cells


class CellOccurrences:
    """Numbers equal cells as `recell run` does, unless another cell of this kernel has that number."""

    def __init__(self) -> None:
        self._occurrences: dict[Digest, dict[str, int]] = {}
        self._last_digest = b""

    def identify_source(self, source: CellSource, cell_id: str, document: Document | None) -> CellSource:
        """Return `source` as that of the cell `cell_id`, which is about to run, in the saved `document`."""
        digest = source.syntax_digest
        is_repeated, self._last_digest = digest == self._last_digest, digest
        occurrences = self._occurrences.setdefault(digest, {})
        if not cell_id:  # Such a front end, as papermill, runs each cell once.
            occurrences[""] = occurrences.get("", -1) + (not (is_repeated and "" in occurrences))
        elif cell_id not in occurrences:
            saved = dict(identify_cells(document)).get(cell_id) if document else None
            preferred = [saved.occurrence] if saved and saved.syntax_digest == digest else []
            candidates = itertools.chain(preferred, itertools.count())
            occurrences[cell_id] = next(item for item in candidates if item not in occurrences.values())
        return source.with_occurrence(occurrences[cell_id])
