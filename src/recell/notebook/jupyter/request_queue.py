"""The execute requests that have reached the kernel, and wait behind the present one."""

import collections
import itertools
from dataclasses import dataclass
from typing import Any

from recell.formats.cached_property import cached_property
from recell.notebook.cell_source import CellSource
from recell.notebook.jupyter.magic_cells import is_magic_cell


@dataclass(eq=False)
class QueuedRequest:
    request_id: str
    code: str
    is_silent: bool

    @cached_property
    def source(self) -> CellSource:
        return CellSource(self.code)

    @cached_property
    def is_cell(self) -> bool:
        return not (self.is_silent or is_magic_cell(self.code))


class RequestQueue:
    """ipykernel's shell channel thread adds to it, and the main thread reads it."""

    def __init__(self) -> None:
        self._requests = collections.deque[QueuedRequest]()

    def add_message(self, session: Any, frames: Any) -> None:
        """`session` is the kernel's `jupyter_client` session. Raises if the message is invalid."""
        message = session.deserialize(session.feed_identities(frames, copy=False)[1], False, copy=False)
        if message["msg_type"] == "execute_request":
            content = session.unpack(message["content"])
            is_silent = bool(content.get("silent"))
            self._requests.append(QueuedRequest(message["msg_id"], str(content["code"]), is_silent))

    def list_next_cells(self, request_id: str | None) -> list[QueuedRequest]:
        """Return the cells that follow the cell `request_id`, up to the first request of another kind."""
        requests = list(self._requests)
        index = next((index for index, item in enumerate(requests) if item.request_id == request_id), None)
        if index is None:
            return []
        for _ in range(index):
            self._requests.popleft()
        cells = list(itertools.takewhile(lambda item: item.is_cell, requests[index:]))[1:]
        return [item for item in cells if not item.source.is_empty]
