"""Lets the cells of a Run All share their lookups, as those of `recell run` do.

What the kernel reads after a request has arrived is as fresh as that request needs. It stands until a cell
executes, or another kind of request intervenes (journal/exchanges.md).
Each cell checks its files at its turn.
"""

import collections
import contextlib
from collections.abc import Iterator

from recell.notebook.cell_sequence import CellSequence
from recell.notebook.cell_source import CellSource
from recell.notebook.jupyter.request_queue import RequestQueue


class QueuedCells:
    def __init__(self, sequence: CellSequence, queue: RequestQueue) -> None:
        self._sequence, self._queue = sequence, queue
        # The next requests, which had arrived when the cells were looked up.
        self._covered_ids = collections.deque[str]()
        self._has_next_cell = False
        self._searched_id = ""  # The request whose lookup the last save has made.

    def begin_request(self, request_id: str | None, source: CellSource, may_share: bool) -> None:
        """Unless it `may_share`, cells are being saved in the background, and may replace results."""
        sequence, searched_id, self._searched_id = self._sequence, self._searched_id, ""
        if may_share and self._covered_ids and self._covered_ids.popleft() == request_id:
            sequence.session.file_view.files.renew_shared_stamps()
            return
        next_cells = self._queue.list_next_cells(request_id)
        self._covered_ids.clear()
        sequence.session.file_view.files.begin_period()
        sequence.session.submitter.request_abandoned_writers()
        if may_share and searched_id and request_id == searched_id:
            return
        sequence.index.discard_prefetched_cells()
        if may_share and next_cells:
            self._covered_ids.extend(item.request_id for item in next_cells)
            codes = [source.digest, *(item.source.digest for item in next_cells)]
            if source.digest not in sequence.index.prefetch_read_sets(codes):
                sequence.prefetch_cells(codes)

    def discard_lookups(self) -> None:
        self._covered_ids.clear()
        self._searched_id = ""
        self._sequence.index.discard_prefetched_cells()

    def begin_execution(self, request_id: str | None, source: CellSource) -> None:
        self.discard_lookups()
        next_cells = self._queue.list_next_cells(request_id)
        self._sequence.prefetch_variables([source, *(item.source for item in next_cells)])

    def finish_request(self, request_id: str | None) -> bool:
        """Return whether the request was the last of several cells that were queued together."""
        if not (self._covered_ids or self._searched_id):
            self.discard_lookups()
        had_next_cell, self._has_next_cell = (
            self._has_next_cell,
            bool(self._queue.list_next_cells(request_id)),
        )
        return had_next_cell and not self._has_next_cell

    @contextlib.contextmanager
    def search_next_cell(self, request_id: str | None) -> Iterator[None]:
        """A save in this context also looks up the cell after `request_id`, if that has arrived."""
        next_cells = self._queue.list_next_cells(request_id)[:1]
        self._sequence.later_sources = [item.source for item in next_cells]
        self._searched_id = next_cells[0].request_id if next_cells else ""
        try:
            yield
        finally:
            self._sequence.later_sources = ()
