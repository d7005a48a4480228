"""Lists the saved tasks that have effects, whether or not a checkpoint refers to them."""

import functools

from recell.cluster.replication.records import decode_records
from recell.cluster.store_service import StoreService
from recell.cluster.task_scan_client import SCAN_TASKS, TaskPage
from recell.formats.entry import EntryKind, Key
from recell.formats.errors import ClusterUnavailableError
from recell.rpc.connection import Connection
from recell.rpc.handlers import HandlerTable

PAGE_SIZE = 1024


class TaskScanService:
    """A scan is no use of the entries, so it does not keep them from GC."""

    def __init__(self, store: StoreService) -> None:
        self._store = store

    def register(self, server: HandlerTable) -> None:
        server.register(SCAN_TASKS, self._scan_tasks)

    async def _scan_tasks(self, request: tuple[int, Key], peer: Connection) -> TaskPage:
        (index, after), placement, storage = request, self._store.placement, self._store.storage
        if index not in placement.select_primary_indexes(self._store.node_id):
            raise ClusterUnavailableError(f"{self._store.node_id} is not the primary of partition {index}")
        arguments = (placement.get_prefixes(index), after, PAGE_SIZE, [EntryKind.TASK])
        rows = await storage.read_index(functools.partial(storage.engine.scan_records, *arguments))
        entry_lists = decode_records([record for _, record in rows])
        return TaskPage(
            [entry for entries in entry_lists for entry in entries if entry.effects],
            rows[-1][0] if len(rows) == PAGE_SIZE else b"",
            placement.partitions[index].is_clean,
        )
