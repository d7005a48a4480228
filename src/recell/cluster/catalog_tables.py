"""The layout of the catalog's records in the coordinator."""

from typing import Generic, TypeVar
from urllib.parse import quote

import msgspec

from recell.cluster.catalog_messages import (
    AuditEvent,
    ImportRecord,
    NotebookRef,
    Pin,
    PruneEvent,
    Run,
    SessionRecord,
)
from recell.cluster.coordinator import Snapshot
from recell.formats.digest import hash_parts

T = TypeVar("T")


class CatalogTable(Generic[T]):
    """Records of one type under one key prefix."""

    def __init__(self, name: str, record_type: type[T]) -> None:
        self.prefix = f"catalog/{name}/"
        self._decoder = msgspec.msgpack.Decoder(record_type)

    def make_key(self, *parts: str) -> str:
        """Return the key of `parts`. It is a prefix only of the keys that have further parts."""
        return self.prefix + "".join(quote(part, safe="") + "/" for part in parts)

    def get_record(self, snapshot: Snapshot, key: str) -> T | None:
        value = snapshot.get_value(key)
        return None if value is None else self._decoder.decode(value)

    def get_records(self, snapshot: Snapshot) -> dict[str, T]:
        """Return this table's records in `snapshot` by key, in the order of their last writes."""
        records = sorted(snapshot.select_prefix(self.prefix).items(), key=lambda item: item[1].revision)
        return {self.prefix + suffix: self._decoder.decode(record.value) for suffix, record in records}


SESSIONS = CatalogTable("sessions", SessionRecord)
NOTEBOOKS = CatalogTable("notebooks", NotebookRef)
RUNS = CatalogTable("runs", Run)
PINS = CatalogTable("pins", Pin)
IMPORTS = CatalogTable("imports", ImportRecord)
AUDIT_EVENTS = CatalogTable("audit", AuditEvent)
PRUNE_EVENTS = CatalogTable("audit", PruneEvent)
# A restore writes this key with each run that it adds, so that no concurrent one acts on an outdated order.
MERGE_KEY = "cluster/merge"


def make_audit_write(event: AuditEvent) -> dict[str, bytes | None]:
    """Return the coordinator write that records `event`."""
    value = msgspec.msgpack.encode(event)
    return {AUDIT_EVENTS.make_key(hash_parts(value).hex()[:16]): value}
