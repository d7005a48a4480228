"""Tells the controller, through the coordinator, that a store node's event loop is late with its own work.

The reports come from a thread, because that loop cannot send heartbeats meanwhile. A process that is paused,
blocked or denied the CPU writes none, and is replaced as quickly as before (journal/limits.md).
"""

import asyncio
import contextlib
import threading
import time

from recell.cluster.coordinator import Coordinator
from recell.cluster.placement import NodeId
from recell.formats.errors import ClusterError

BUSY_PREFIX = "replication/busy/"
REPORT_INTERVAL = 0.2
# The process is busy if a timer of its loop is this many seconds late while it uses this share of a core.
MIN_BUSY_DELAY = 0.25
MIN_BUSY_CPU_SHARE = 0.15


class BusyReporter:
    """`coordinator` must accept transactions from any thread."""

    def __init__(self, coordinator: Coordinator, node_id: NodeId) -> None:
        self._coordinator = coordinator
        self._key = BUSY_PREFIX + node_id
        self._tick_time = time.monotonic()
        self._stopped = threading.Event()

    async def run(self) -> None:
        self._tick_time = time.monotonic()
        threading.Thread(target=self._write_reports, name="recell-busy-reports", daemon=True).start()
        try:
            while True:
                await asyncio.sleep(REPORT_INTERVAL)
                self._tick_time = time.monotonic()
        finally:
            self._stopped.set()

    def _write_reports(self) -> None:
        sample_time, cpu_time = time.monotonic(), time.process_time()
        while not self._stopped.wait(REPORT_INTERVAL):
            now, previous_cpu_time, cpu_time = time.monotonic(), cpu_time, time.process_time()
            cpu_share, sample_time = (cpu_time - previous_cpu_time) / (now - sample_time), now
            if now - self._tick_time > REPORT_INTERVAL + MIN_BUSY_DELAY and cpu_share >= MIN_BUSY_CPU_SHARE:
                # OSError and RuntimeError: no descriptor or thread is free, or the coordinator is closed.
                with contextlib.suppress(ClusterError, OSError, RuntimeError):
                    asyncio.run(self._coordinator.transact({}, {self._key: b""}))
