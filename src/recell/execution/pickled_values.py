"""Lists the values that work gave to another pickler as its task results (client/pickled_refs.py)."""

from collections.abc import Collection, Sequence
from typing import Protocol

from recell.formats.content import Content
from recell.formats.digest import hash_parts
from recell.formats.entry import Entry, EntryKind, Key, make_key
from recell.formats.task_tree import PICKLED_TABLE_NAME, TaskTable
from recell.formats.volatility import VolatileReason
from recell.tracing.scope import suspend_tracing

MISSING_VALUE_REASON = VolatileReason("pickled a Ref or recell.File whose value the store lacks")


class ResultStore(Protocol):
    def find_missing(self, contents: Sequence[Content], /) -> list[Content]: ...

    def publish(self, pairs: list[tuple[Key, Entry]], /) -> object: ...


def publish_pickled_values(store: ResultStore, contents: Collection[Content]) -> TaskTable:
    """Index those `contents` that are complete as task results, and return their table."""
    with suspend_tracing():
        missing = set(store.find_missing(list(contents)))
        results = sorted(content for content in contents if content not in missing)
        fingerprints = [hash_parts(b"pickled value", content) for content in results]
        pairs = zip(fingerprints, results, strict=True)
        store.publish([(make_key(EntryKind.TASK, item), Entry(b"", content)) for item, content in pairs])
    return TaskTable(PICKLED_TABLE_NAME, fingerprints, [b""] * len(results), results)
