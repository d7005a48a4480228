"""Which cells of a checkpoint depend on which. Cells are positions in `StoredCheckpoint.cells`."""

from collections.abc import Iterable

from recell.notebook.checkpoints import StoredCheckpoint
from recell.notebook.provenance.history import History
from recell.notebook.records import ReadKind, split_part_name


class Lineage:
    """A cell depends on the last earlier writer of each variable, setting and file that it read."""

    def __init__(self, history: History, checkpoint: StoredCheckpoint) -> None:
        self._positions = checkpoint.notebook.cell_positions
        self._parents: list[set[int]] = []
        writers: dict[tuple[ReadKind | None, str], int] = {}
        for position, cell in enumerate(checkpoint.cells):
            record = cell.record
            reads: list[tuple[ReadKind | None, str]] = [
                (ReadKind.VALUE, split_part_name(name)[0]) if kind is ReadKind.PART else (kind, name)
                for kind, name in (item.read for item in record.dependencies)
            ]
            reads += [(None, subject) for subject in history.load_reads(cell.entry)]
            reads += [(None, subject) for subject in history.load_updates(checkpoint, cell.entry)]
            self._parents.append({writers[item] for item in reads if item in writers})
            writers |= {(ReadKind.VALUE, name): position for name in record.list_written_names()}
            writers |= {(ReadKind.SETTING, name): position for name in record.settings}
            writers |= {(None, subject): position for subject in history.load_writes(checkpoint, cell.entry)}

    def list_ancestors(self, positions: Iterable[int]) -> list[int]:
        """Return `positions` and the cells that they depend on, in order."""
        selected = set(positions)
        for position in reversed(range(len(self._parents))):
            if position in selected:
                selected |= self._parents[position]
        return sorted(selected)

    def list_descendants(self, positions: Iterable[int]) -> list[int]:
        """Return `positions` and the cells that depend on them, in order."""
        selected = set(positions)
        for position, parents in enumerate(self._parents):
            if parents & selected:
                selected.add(position)
        return sorted(selected)

    def get_cell_number(self, position: int) -> int | None:
        """Return the number that `--cell` takes, or None for a kernel's execution that is no current cell."""
        if self._positions is None:
            return position + 1
        return self._positions.index(position) + 1 if position in self._positions else None
