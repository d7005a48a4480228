"""GC stays within the limits of a coordinator transaction and of a SQLite statement."""

import asyncio
import contextlib
import sqlite3

from msgspec.msgpack import encode

from recell.cluster.catalog_messages import AuditEvent, Pin, PinKind, Run
from recell.cluster.catalog_tables import AUDIT_EVENTS, PINS, make_audit_write
from recell.cluster.coordinator import MAX_OPERATIONS
from recell.cluster.coordinator_factory import open_coordinator
from recell.cluster.gc import marks
from recell.cluster.gc.mark_table import MarkTable
from recell.cluster.gc.roots import MAX_AUDIT_EVENTS
from recell.formats.batches import split_by_length
from recell.formats.digest import hash_parts


def test_gc_removes_an_expired_pin_with_more_records_than_fit_in_a_transaction(create_cluster):
    cluster = create_cluster(stores=1, workers=0)
    pin = Pin("kernel", PinKind.KERNEL, Run("notebook", "run", b"\0"), "", "alice", created_at=0.0)
    writes = [(PINS.make_key(pin.pin_id), encode(pin))]
    for number in range(MAX_AUDIT_EVENTS + 2 * MAX_OPERATIONS):
        writes += make_audit_write(AuditEvent(number, "alice", "prune", "notebook", "")).items()

    async def collect_garbage():
        for batch in split_by_length(writes, MAX_OPERATIONS):
            await coordinator.transact({}, dict(batch))
        await asyncio.to_thread(cluster.run_recell, "gc")
        return await coordinator.read(PINS.prefix, AUDIT_EVENTS.prefix)

    with contextlib.closing(open_coordinator(cluster.config.coordinator, "test")) as coordinator:
        snapshot = asyncio.run(collect_garbage())
    assert not PINS.get_records(snapshot) and len(AUDIT_EVENTS.get_records(snapshot)) == MAX_AUDIT_EVENTS


def test_mark_table_needs_no_more_parameters_than_sqlite_allowed_before_3_32():
    digests = [hash_parts(b"%d" % number) for number in range(2500)]
    with contextlib.closing(MarkTable()) as table:
        table._database.setlimit(sqlite3.SQLITE_LIMIT_VARIABLE_NUMBER, 999)
        blob_marks = [marks.BLOB + digest for digest in digests]
        assert table.raise_marks([(1.0, blob_marks)]) == [(1.0, blob_marks)]
        assert table.find_marks(digests, [marks.BLOB]) == dict.fromkeys(blob_marks, 1.0)
