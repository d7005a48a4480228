"""The client of task_scan.py."""

import msgspec

from recell.cluster.concurrency import run_concurrently
from recell.cluster.store_client import StoreClient
from recell.formats.entry import Entry, Key
from recell.formats.errors import ClusterUnavailableError
from recell.rpc.method import Method

CONCURRENT_SCAN_COUNT = 8


class TaskPage(msgspec.Struct, array_like=True):
    """`last_key` is b"" on a partition's last page. One that is not `is_clean` may lack entries."""

    entries: list[Entry]
    last_key: Key
    is_clean: bool


# Takes the index of a partition, and the `last_key` of the previous page.
SCAN_TASKS = Method("store.scan_tasks", tuple[int, Key], TaskPage)


async def scan_tasks(client: StoreClient) -> tuple[list[Entry], int]:
    """Return the task entries that have effects, and the number of partitions that may have others."""
    entries: list[Entry] = []
    indices = iter(range(len(client.routes.primaries)))

    async def scan_partition(index: int) -> bool:
        after, is_complete = b"", True
        while address := client.routes.primaries[index]:
            try:
                page = await client.connections.call(address, SCAN_TASKS, (index, after))
            except ClusterUnavailableError:
                break
            entries.extend(page.entries)
            is_complete &= page.is_clean
            if not (after := page.last_key):
                return is_complete
        return False

    async def count_incomplete_partitions() -> int:
        return sum([not await scan_partition(index) for index in indices])

    counts = await run_concurrently(count_incomplete_partitions() for _ in range(CONCURRENT_SCAN_COUNT))
    return entries, sum(counts)
