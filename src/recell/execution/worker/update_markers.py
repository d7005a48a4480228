"""Index entries that count the attempts of a call that may have modified a file in place.

An attempt adds its marker before its first open for update, so the count survives the loss of any worker
and any queue. It also marks the attempts that submitted it, because their next attempts submit new calls.
An open with O_RDWR may only read, so each such file also gets an entry with its signature before the open.
Other tasks pay nothing.
"""

import os

from recell.cluster.store_client import StoreClient
from recell.execution.messages import Call
from recell.execution.protocol import get_unique_task_id
from recell.formats.content import INLINE_TAG
from recell.formats.digest import hash_parts
from recell.formats.entry import Entry, EntryKind, Key, make_key
from recell.tracing.outputs.update_gate import UpdatedFile


class UpdateMarker:
    """The marker of one attempt of `call`, and those of the attempts of its ancestors."""

    def __init__(self, store: StoreClient, call: Call) -> None:
        self._store = store
        self._key = make_key(EntryKind.TASK, hash_parts(b"update marker", get_unique_task_id(call)))
        self._entry = Entry(os.urandom(16), INLINE_TAG)
        self.has_replaced_input = False
        # True while each change replaces an input whose content an earlier attempt also started from.
        self.is_verified_repeat = True
        self._file_entries: list[tuple[Key, Entry]] = []
        self._nested_key = _make_nested_key(call.id)
        self._ancestor_entries = [
            (_make_nested_key(item.call_id), Entry(item.attempt_id, INLINE_TAG)) for item in call.ancestors
        ]

    async def publish_entry(self) -> int:
        """Return the number of attempts with a marker, including this one."""
        return len((await self._store.publish([(self._key, self._entry)]))[0])

    async def publish_ancestor_entries(self) -> int:
        """Return the largest number of attempts of one ancestor whose nested tasks have a marker."""
        return (
            max(map(len, await self._store.publish(self._ancestor_entries))) if self._ancestor_entries else 0
        )

    async def publish_file_entries(self, file: UpdatedFile) -> bool:
        """Return whether `file` has changed since another attempt of the call or an ancestor opened it."""
        signature = INLINE_TAG + file.signature_digest
        items = [
            (make_key(EntryKind.TASK, hash_parts(key, file.path_digest)), Entry(entry.variant, signature))
            for key, entry in [(self._key, self._entry), *self._ancestor_entries]
        ]
        self._file_entries.append(items[0])
        other_signatures = {
            entry.result
            for (_, own_entry), entries in zip(items, await self._store.publish(items), strict=True)
            for entry in entries
            if entry.variant != own_entry.variant
        }
        self.is_verified_repeat &= other_signatures == {signature}
        return bool(other_signatures - {signature})

    async def count_attempts(self) -> int:
        """Return the largest number of attempts with a marker, of the call or of one ancestor."""
        keys = [self._key, *(key for key, _ in self._ancestor_entries)]
        return max(map(len, await self._store.lookup(keys)))

    async def has_other_updates(self) -> bool:
        """Return whether another attempt of the call, or a nested task, may have modified a file."""
        if self.has_replaced_input:
            return True
        entries, nested_entries = await self._store.lookup([self._key, self._nested_key])
        return bool(nested_entries) or any(entry.variant != self._entry.variant for entry in entries)

    async def remove_entry(self) -> None:
        """Record that this attempt modified nothing in place."""
        file_entries = [] if self.has_replaced_input else self._file_entries
        await self._store.discard([(self._key, self._entry), *file_entries], are_markers=True)


def _make_nested_key(call_id: int) -> Key:
    return make_key(EntryKind.TASK, hash_parts(b"nested update marker", call_id.to_bytes(8)))
