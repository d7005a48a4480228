"""The task tree: every task entry that one cell used.

It is a record of type list[TaskTable]. It has no links, so that confirming a cell record does not visit
every intermediate result. GC and export reach those through the index entries that it names.
"""

from collections.abc import Iterator

import msgspec

from recell.formats.content import Content
from recell.formats.digest import Digest
from recell.formats.entry import SHARED_NAMESPACE, EntryKind, Key, make_key


class TaskTable(msgspec.Struct, array_like=True):
    """The tasks of one function, as parallel columns."""

    name: str
    fingerprints: list[Digest]
    variants: list[bytes]
    results: list[Content]

    def iterate_rows(self) -> Iterator[tuple[Digest, bytes, Content]]:
        """Yield the fingerprint, variant and result of each task."""
        return zip(self.fingerprints, self.variants, self.results, strict=True)

    def iterate_keys(self, namespace: str = SHARED_NAMESPACE) -> Iterator[Key]:
        """Yield the key of each task. Under an import, an entry is in its namespace or the shared one."""
        return (make_key(EntryKind.TASK, fingerprint, namespace) for fingerprint in self.fingerprints)
