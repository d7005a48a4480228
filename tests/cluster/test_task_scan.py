"""The scan of saved tasks behind `recell why` and `recell uses`."""

from recell.cluster import task_scan
from recell.cluster.task_scan_client import scan_tasks
from recell.formats.content import INLINE_TAG
from recell.formats.digest import hash_parts
from recell.formats.entry import Entry, EntryKind, make_key
from tests.support.simulation.cluster import SimulatedCluster
from tests.support.simulation.loop import simulated


@simulated
async def test_scan_has_every_task_with_effects_or_counts_the_partitions_that_it_lacks(monkeypatch):
    monkeypatch.setattr(task_scan, "PAGE_SIZE", 2)
    async with SimulatedCluster(
        0, add_services=lambda node: [task_scan.TaskScanService(node.store)]
    ) as cluster:
        client = await cluster.connect_client()
        writers = [Entry(b"", INLINE_TAG, effects=INLINE_TAG + b"%d" % index) for index in range(300)]
        items = [(EntryKind.TASK, entry) for entry in (*writers, *[Entry(b"", INLINE_TAG)] * 300)]
        items.append((EntryKind.CELL, writers[0]))
        keys = [make_key(kind, hash_parts(b"%d" % index)) for index, (kind, _) in enumerate(items)]
        await client.publish([(key, entry) for key, (_, entry) in zip(keys, items, strict=True)])
        entries, incomplete_count = await scan_tasks(client)
        assert (len(entries), set(entries), incomplete_count) == (300, set(writers), 0)
        cluster.get_replicas(keys[0])[0].crash()
        entries, incomplete_count = await scan_tasks(client)
        assert set(entries) < set(writers) and incomplete_count > 0
