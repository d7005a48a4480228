"""Applies workers' announcements of their caches in slices (journal/institute-day.md).

All workers announce their whole caches when a store node joins. Applied in one step of the event loop, they
would delay the node's heartbeats until it is declared down, and the same would happen at each return.
"""

import asyncio
from collections import deque
from collections.abc import Callable, Hashable

from recell.execution.protocol import CacheUpdate

MAX_CONTENTS_PER_STEP = 4096


class CacheUpdateQueue:
    """Keeps the order of the updates. One is applied at once unless this step has had its contents."""

    def __init__(self, apply_update: Callable[[Hashable, CacheUpdate], None]) -> None:
        self._apply_update = apply_update
        self._pending: deque[tuple[Hashable, CacheUpdate]] = deque()
        self._content_count = 0

    def add_update(self, update: CacheUpdate, peer: Hashable) -> None:
        self._pending.append((peer, update))
        self._apply_pending()

    def _apply_pending(self) -> None:
        while self._pending and self._content_count < MAX_CONTENTS_PER_STEP:
            peer, update = self._pending.popleft()
            self._content_count += len(update.added) + len(update.removed)
            if self._content_count >= MAX_CONTENTS_PER_STEP:
                asyncio.get_running_loop().call_soon(self._start_step)
            self._apply_update(peer, update)

    def _start_step(self) -> None:
        self._content_count = 0
        self._apply_pending()
