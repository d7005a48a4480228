"""Tells every queue what a worker's disk cache holds.

A consumer may follow a new result immediately, so all queues learn of results at once. Small downloads
and evictions are not urgent. Sent to each queue every second, they would cost every store node a message per
worker and second. They accumulate instead, and the queues receive them in rotation.
"""

from recell.execution.protocol import UPDATE_CACHE, CacheUpdate
from recell.formats.batches import split_by_length
from recell.formats.content import Content, get_size
from recell.rpc.connection import Connection

CONTENTS_PER_MESSAGE = 4096
# A second download of this many bytes would cost more than a message to every queue.
MIN_URGENT_SIZE = 8 * 2**20


class CacheAnnouncer:
    def __init__(self) -> None:
        # Whether each content is cached, for the changes that a queue has not received, in rotation order.
        self._unsent: dict[Connection, dict[Content, bool]] = {}

    def add_queue(self, connection: Connection, contents: list[Content]) -> None:
        self._unsent[connection] = dict.fromkeys(contents, True)
        self._update_queue(connection)

    def remove_queue(self, connection: Connection) -> None:
        del self._unsent[connection]

    def announce_changes(self, update: CacheUpdate, max_queue_count: int | None = None) -> None:
        """Record `update`, and bring up to `max_queue_count` queues up to date, by default all."""
        changes = dict.fromkeys(update.removed, False) | dict.fromkeys(update.added, True)
        for unsent in self._unsent.values():
            unsent |= changes
        if sum(map(get_size, update.added)) >= MIN_URGENT_SIZE:
            max_queue_count = None
        for connection in [item for item, unsent in self._unsent.items() if unsent][:max_queue_count]:
            self._update_queue(connection)

    def _update_queue(self, connection: Connection) -> None:
        for part in split_by_length(list(self._unsent.pop(connection).items()), CONTENTS_PER_MESSAGE):
            update = CacheUpdate([], [])
            for content, is_cached in part:
                (update.added if is_cached else update.removed).append(content)
            connection.notify(UPDATE_CACHE, update)
        self._unsent[connection] = {}
