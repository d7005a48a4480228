"""Tells a store node which cells this client is executing, for the dashboard and `recell status`."""

import asyncio
import contextlib
import itertools
import time
from collections.abc import Callable, Iterable

from recell.client.task_log import TaskLog
from recell.cluster.blocking_store import BlockingStore
from recell.cluster.running_cells import REPORT_CELLS, CellStatus
from recell.formats.errors import RecellError
from recell.rpc.connection import Connection

REPORT_INTERVAL = 1.0


class CellReporter:
    """Polls `list_cells` on the I/O thread, so starting or finishing a cell sends nothing.

    `list_cells` returns the label, the monotonic start time and the tasks of each running cell.
    `get_name` returns the name of their notebook.
    """

    def __init__(
        self,
        store: BlockingStore,
        get_name: Callable[[], str],
        list_cells: Callable[[], Iterable[tuple[str, float, TaskLog]]],
    ) -> None:
        self._client = store.client
        self._get_name = get_name
        self._list_cells = list_cells
        asyncio.run_coroutine_threadsafe(self._send_reports(), store.loop)

    def list_statuses(self) -> list[CellStatus]:
        statuses = []
        for label, start_time, tasks in self._list_cells():
            counts = tasks.get_counts()
            totals = counts.submitted, counts.executed, counts.reused, counts.failed
            statuses.append(CellStatus(self._get_name(), label, time.monotonic() - start_time, *totals))
        return statuses

    async def _send_reports(self) -> None:
        connection: Connection | None = None
        statuses: list[CellStatus] = []
        for tick in itertools.count():
            await asyncio.sleep(REPORT_INTERVAL)
            previous_statuses, statuses = statuses, self.list_statuses()
            addresses = list(self._client.routes.addresses.values())
            if statuses and addresses and (connection is None or connection.is_closed):
                address = addresses[tick % len(addresses)]
                with contextlib.suppress(RecellError):
                    connection = await self._client.connections.get_connection(address)
            if connection is not None and (statuses or previous_statuses):
                connection.notify(REPORT_CELLS, statuses)
