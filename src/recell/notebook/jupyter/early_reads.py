"""Letting a cell use Refs whose producing cell still waits for its tasks.

Only a cell that no saved execution could match does so, because a lookup needs the final digests.
"""

import threading
from collections.abc import Sequence

from recell.client.refs import Ref, RefList
from recell.client.results import ResultColumn
from recell.notebook.dependencies import resolve_reads
from recell.notebook.records import CellRecord, ReadKind
from recell.notebook.state import State


class EarlyReads:
    """The unsaved cells whose Refs one cell, which started from `state`, has read."""

    def __init__(self, state: State) -> None:
        self._state = state
        self._save_events: set[threading.Event] = set()
        self._poll_counts: dict[ResultColumn, int] = {}

    def add_values(self, values: Sequence[object], is_saved: threading.Event) -> bool:
        """Return whether `values` are immutable, so that they can be used before their cell `is_saved`."""
        lists = [
            RefList([value]) if isinstance(value, Ref) else value
            for value in values
            if isinstance(value, Ref | RefList)
        ]
        if len(lists) < len(values):
            return False
        self._save_events.add(is_saved)
        for refs in lists:
            for column, _ in refs.segments:
                self._poll_counts.setdefault(column, column.poll_count)
        return True

    def has_observed_progress(self) -> bool:
        """Return whether the cell saw that a task was unfinished, which a top-to-bottom run never does."""
        return any(column.poll_count != count for column, count in self._poll_counts.items())

    def wait_for_producers(self, timeout: float | None = None) -> bool:
        """Return whether each producer is saved within `timeout` seconds."""
        return all(is_saved.wait(timeout) for is_saved in self._save_events)

    def complete_dependencies(self, record: CellRecord) -> None:
        """Wait until the producers are saved, then replace their provisional digests in `record`."""
        self.wait_for_producers()
        for position, item in enumerate(record.dependencies if self._save_events else ()):
            if item.read.kind in (ReadKind.VALUE, ReadKind.PART, ReadKind.ALIASES):
                (record.dependencies[position],) = resolve_reads(self._state, [item.read])
