"""Keeping a run that rolls back to an earlier cell from repeating the side effects of the cells above it.

The index does not list a cell that runs every time, so a new process would execute it again, and append to a
file or send a request twice. The run therefore has that process restore its completed cells.
"""

import msgspec

from recell.formats.checkpoint import IndexedEntry
from recell.formats.entry import Entry
from recell.formats.volatility import VolatileKind
from recell.notebook.cell_index import SavedCell
from recell.notebook.dependencies import resolve_reads
from recell.notebook.records import CellRecord
from recell.notebook.state import State

# The volatile reasons that leave nothing in the process. Any other cell executes again.
_EXTERNAL_KINDS = (
    VolatileKind.EXTERNAL_ACCESS,
    VolatileKind.CONCURRENT_CHANGE,
    VolatileKind.MODIFIED_FILE,
    VolatileKind.CHANGED_INPUT,
)


class CompletedCell(msgspec.Struct):
    """A SavedCell whose contents are all stored."""

    record: CellRecord
    entry: Entry
    index_entries: list[IndexedEntry]


class CompletedWork(msgspec.Struct):
    """`cells` has the steps of the previous process by index.

    The cells at `updating_indexes` executed in this run and updated a file, which a replay would do again.
    """

    cells: dict[int, CompletedCell] = {}
    updating_indexes: set[int] = set()

    def add_cell(self, index: int, cell: SavedCell) -> None:
        self.cells[index] = CompletedCell(cell.record, cell.entry, cell.index_entries)

    def find_cell(self, index: int, code: bytes, state: State) -> SavedCell | None:
        """Return the completed execution of `code` at `index`, if it can follow `state` without executing."""
        cell = self.cells.get(index)
        if cell is None or cell.record.code != code or _depends_on_process(cell.record):
            return None
        expected = cell.record.dependencies
        if resolve_reads(state, [item.read for item in expected]) != expected:
            return None
        return SavedCell(cell.record, cell.entry, cell.index_entries)

    def prepare_execution(self, index: int) -> None:
        """Discard the work that a second execution of the cell at `index` invalidates."""
        cell = self.cells.pop(index, None)
        if cell and (cell.entry.effects or not _depends_on_process(cell.record)):
            self.discard_cells(index)

    def discard_cells(self, first_index: int) -> None:
        self.cells = {index: cell for index, cell in self.cells.items() if index < first_index}
        self.updating_indexes = {index for index in self.updating_indexes if index < first_index}


def may_execute_again(record: CellRecord) -> bool:
    """Return whether a new process may be unable to restore the completed cell `record`."""
    return _depends_on_process(record) or bool(record.temporary_directories or record.exclusive_directories)


def _depends_on_process(record: CellRecord) -> bool:
    return any(reason.task_names or reason.kind not in _EXTERNAL_KINDS for reason in record.volatile_reasons)
