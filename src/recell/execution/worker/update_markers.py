"""Index entries that count the attempts of a call that may have modified a file in place.

An attempt adds its marker before its first open for update, so the count survives the loss of any worker
and any queue. Other tasks pay nothing.
"""

import os

from recell.cluster.store_client import StoreClient
from recell.execution.messages import Call
from recell.execution.protocol import get_unique_task_id
from recell.formats.content import INLINE_TAG
from recell.formats.digest import hash_parts
from recell.formats.entry import Entry, EntryKind, make_key


class UpdateMarker:
    """The marker of one attempt of `call`."""

    def __init__(self, store: StoreClient, call: Call) -> None:
        self._store = store
        self._key = make_key(EntryKind.TASK, hash_parts(b"update marker", get_unique_task_id(call)))
        self._entry = Entry(os.urandom(16), INLINE_TAG)

    async def publish_entry(self) -> int:
        """Return the number of attempts with a marker, including this one."""
        return len((await self._store.publish([(self._key, self._entry)]))[0])

    async def count_attempts(self) -> int:
        return len((await self._store.lookup([self._key]))[0])

    async def remove_entry(self) -> None:
        """Record that this attempt modified nothing."""
        await self._store.discard([(self._key, self._entry)])
