"""Keeps the values of the Refs and Files that pass through another pickler than recell's own.

No reference to such a value is visible in a file or in compressed bytes. A cell or task that pickles it
therefore lists it as a task result, which GC keeps and an export includes or excludes with that work.
A process that unpickles it confirms it, which counts as a use (journal/bugs/ref-in-pickled-bytes.md).
"""

import weakref
from collections.abc import Collection, Iterable
from typing import Protocol

from recell.client.result_source import current
from recell.cluster.blocking_store import EventLoopStore
from recell.cluster.process_store import get_process_store
from recell.formats.content import Content, is_stored, serialized_links
from recell.formats.digest import hash_parts
from recell.formats.entry import Entry, EntryKind, make_key
from recell.formats.task_tree import PICKLED_TABLE_NAME, TaskTable
from recell.tracing.scope import is_recording, mark_volatile, state, suspend_tracing

MISSING_VALUE_REASON = "pickled a Ref or recell.File whose value the store lacks"


class ContentHolder(Protocol):
    """`is_unpickled` is True if another unpickler than recell's own has restored the object."""

    is_unpickled: bool

    def list_references(self) -> Iterable[Content]: ...


_unconfirmed_holders: weakref.WeakValueDictionary[int, ContentHolder] = weakref.WeakValueDictionary()


def retain_pickled_values(holders: Iterable[ContentHolder], contents: Iterable[Content]) -> None:
    """Keep the `contents` of `holders` with the running work, unless recell's serializer links them."""
    if serialized_links.get() is not None or not is_recording():
        return
    if not (contents := list(filter(is_stored, contents))):
        return
    if not state.is_forked_from_work:
        current.get_or_start().retain_values(contents)
    elif not all(holder.is_unpickled for holder in holders):  # The sender of a pool's argument retains it.
        mark_volatile("pickled a Ref or recell.File in a forked process")


def publish_pickled_values(store: EventLoopStore, contents: Collection[Content]) -> TaskTable:
    """Index those `contents` that are complete as task results, and return their table."""
    with suspend_tracing():
        missing = set(store.find_missing(list(contents)))
        results = sorted(content for content in contents if content not in missing)
        fingerprints = [hash_parts(b"pickled value", content) for content in results]
        pairs = zip(fingerprints, results, strict=True)
        store.publish([(make_key(EntryKind.TASK, item), Entry(b"", content)) for item, content in pairs])
    return TaskTable(PICKLED_TABLE_NAME, fingerprints, [b""] * len(results), results)


def add_unpickled_holder(holder: ContentHolder) -> None:
    """Unpickling needs no cluster, so the confirmation waits for `confirm_unpickled_values`."""
    holder.is_unpickled = True
    _unconfirmed_holders[id(holder)] = holder


def confirm_unpickled_values() -> None:
    """Record a use of all live values that were unpickled since the last call. A read reports a lost one."""
    if not _unconfirmed_holders:
        return
    holders = [item for reference in _unconfirmed_holders.valuerefs() if (item := reference()) is not None]
    contents = dict.fromkeys(content for holder in holders for content in holder.list_references())
    get_process_store().find_missing(list(contents))
    for holder in holders:
        _unconfirmed_holders.pop(id(holder), None)
