"""Measures how late a store node's event loop runs its timers, and whether its own work is the cause."""

import asyncio
from collections.abc import Callable

from recell.storage.latency import LatencyWindow

SAMPLE_INTERVAL = 0.25
# A process that uses this share of a core is busy. With less, late timers mean that it is denied the CPU.
BUSY_CPU_SHARE = 0.25


class LoopMonitor:
    def __init__(self, get_cpu_time: Callable[[], float]) -> None:
        self.delay = 0.0
        """The recent median lateness of a timer, in seconds."""
        self.is_busy = False
        self._get_cpu_time = get_cpu_time

    async def run(self) -> None:
        get_time = asyncio.get_running_loop().time
        delays, cpu_shares = LatencyWindow(), LatencyWindow()
        while True:
            start_time, start_cpu_time = get_time(), self._get_cpu_time()
            await asyncio.sleep(SAMPLE_INTERVAL)
            now = get_time()
            delays.add_sample(max(0.0, now - start_time - SAMPLE_INTERVAL), now)
            cpu_shares.add_sample((self._get_cpu_time() - start_cpu_time) / (now - start_time), now)
            self.delay = delays.compute_median(now)
            self.is_busy = cpu_shares.compute_median(now) >= BUSY_CPU_SHARE
