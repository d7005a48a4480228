"""A lock in the index, which lets one attempt of a call at a time modify files or submit tasks.

Queues forget their claims when a primary changes, so a call can have several attempts on living workers.
Each appends an entry to one key, and the oldest entry holds the lock. The holder stores its unsaved outcome,
which the other attempts report in place of their own. It loses the lock only if its worker stops answering
their probes. Update markers then keep a change from being applied twice.
"""

import os
from collections import Counter

from recell.cluster.content_client import ContentClient
from recell.cluster.reachability import find_missing_contents
from recell.cluster.store_client import StoreClient
from recell.execution.messages import Call
from recell.execution.protocol import (
    CLAIM_TIMEOUT,
    Completion,
    TaskFailure,
    VolatileResult,
    create_completion,
    get_unique_task_id,
)
from recell.formats.content import INLINE_TAG
from recell.formats.digest import hash_parts
from recell.formats.entry import Entry, EntryKind, Key, make_key
from recell.formats.merkle import build_tree
from recell.formats.records import encode_record

LOCK_POLL_INTERVAL = 0.1
# Polls are counted instead of seconds, so that an outage of the store expires no lock.
_MAX_UNANSWERED_POLL_COUNT = round(2 * CLAIM_TIMEOUT / LOCK_POLL_INTERVAL)


def make_lock_key(call: Call) -> Key:
    return make_key(EntryKind.TASK, hash_parts(b"attempt lock", get_unique_task_id(call)))


class AttemptLock:
    """The handle of one attempt of `call`."""

    def __init__(self, store: StoreClient, call: Call) -> None:
        self.is_held = False
        self._store = store
        self._key = make_lock_key(call)
        self._outcome_key = make_key(EntryKind.TASK, hash_parts(b"attempt outcome", self._key))
        self._entry = Entry(os.urandom(16), INLINE_TAG)
        self._unanswered_counts: Counter[Entry] = Counter()

    async def try_acquire(self) -> bool:
        """Return whether this attempt holds the lock. Repeat the call after LOCK_POLL_INTERVAL."""
        entries = await self._add_entry(self._key)
        earlier_entries = entries[: entries.index(self._entry)] if self._entry in entries else entries
        for entry in earlier_entries:
            probe_key = _make_probe_key(entry)
            if self._entry not in (await self._store.lookup([probe_key]))[0]:
                self._unanswered_counts[entry] = 0
                await self._add_entry(probe_key)
            self._unanswered_counts[entry] += 1
            if self._unanswered_counts[entry] > _MAX_UNANSWERED_POLL_COUNT:
                await self._store.discard([(self._key, entry)], are_markers=True)
        self.is_held = entries[:1] == [self._entry]
        return self.is_held

    async def release(self) -> None:
        await self._store.discard([(self._key, self._entry)], are_markers=True)

    async def is_expired(self) -> bool:
        """Return whether another attempt has taken this one for lost."""
        return self._entry not in (await self._store.lookup([self._key]))[0]

    async def answer_probes(self) -> None:
        """Show the waiting attempts that this one is alive."""
        probe_key = _make_probe_key(self._entry)
        if probes := (await self._store.lookup([probe_key]))[0]:
            await self._store.discard([(probe_key, probe) for probe in probes], are_markers=True)

    async def publish_outcome(self, outcome: VolatileResult | TaskFailure) -> None:
        tree = build_tree(encode_record(create_completion(b"", 0, [outcome])))
        await ContentClient(self._store).put_trees([tree])
        await self._store.publish([(self._outcome_key, Entry(self._entry.variant, tree.content))])

    async def load_outcome(self) -> VolatileResult | TaskFailure | None:
        """Return the last outcome that a holder published, if the store has all its contents."""
        (entries,) = await self._store.lookup([self._outcome_key])
        contents = [entry.result for entry in entries[-1:]]
        if not contents or await find_missing_contents(self._store, contents):
            return None
        (completion,) = await ContentClient(self._store).load_records(contents, Completion)
        outcome = (completion.volatile or completion.failures)[0]
        if isinstance(outcome, VolatileResult):
            contents = [*outcome.entry.get_contents()]
        else:
            contents = [*filter(None, (outcome.failure.exception, outcome.failure.task_tree))]
        return None if await find_missing_contents(self._store, contents) else outcome

    async def _add_entry(self, key: Key) -> list[Entry]:
        return (await self._store.publish([(key, self._entry)]))[0]


def _make_probe_key(entry: Entry) -> Key:
    return make_key(EntryKind.TASK, hash_parts(b"attempt probe", entry.variant))
