"""Keeps etcd below its quota, at which it would refuse the writes of failovers, `prune` and `gc` too."""

import asyncio
import contextlib
import math
import time
from collections.abc import Callable

from rich.filesize import decimal as format_size

from recell.cluster.coordinator import Coordinator, Space
from recell.formats.errors import ClusterUnavailableError, StorageFullError

POLL_INTERVAL = 10.0
WARNING_FRACTION = 0.7
# Only runs grow without bound, so the rest of the quota is a reserve for all other writes.
RUN_LIMIT_FRACTION = 0.85
# etcd refuses writes by the size of its file, which reuses its free pages and never shrinks by itself.
FILE_LIMIT_FRACTION = 0.95
# A node measures again once it has admitted runs of this fraction of the quota.
MEASUREMENT_FRACTION = 0.001
# Reclaiming interrupts long reads, so it is repeated only after this time or a change of runs.
RECLAIM_INTERVAL = 600.0
FILE_RECLAIM_INTERVAL = 30.0


class CoordinatorSpaceMonitor:
    """The node that `is_responsible` reports the space."""

    def __init__(self, coordinator: Coordinator, is_responsible: Callable[[], bool]) -> None:
        self._coordinator = coordinator
        self._is_responsible = is_responsible
        self._space: Space | None = None
        self._admitted_bytes = 0
        self._reclaim_time = -math.inf
        self._lock = asyncio.Lock()

    async def run(self) -> None:
        while True:
            await self._update_space(may_reclaim=self._is_responsible())
            await asyncio.sleep(POLL_INTERVAL)

    async def admit_run(self, size: int) -> None:
        """Raise StorageFullError if the coordinator has no room for a new run, of `size` bytes."""
        if (space := self._space) and (
            _is_full(space) or self._admitted_bytes >= MEASUREMENT_FRACTION * space.quota_bytes
        ):
            await self._update_space(may_reclaim=True)
        if self._space and _is_full(self._space):
            raise StorageFullError(f"The run was not committed: {describe_shortage(self._space)}")
        self._admitted_bytes += size
        self._reclaim_time = -math.inf

    async def reclaim_dropped_runs(self) -> None:
        """Return the space of runs that this node has just dropped, if new runs need it."""
        self._reclaim_time = -math.inf
        await self._update_space(may_reclaim=True)

    def get_metrics(self) -> dict[str, float]:
        if (space := self._space) is None or not self._is_responsible():
            return {}
        return {
            "coordinator_used_bytes": space.used_bytes,
            "coordinator_file_bytes": space.file_bytes,
            "coordinator_quota_bytes": space.quota_bytes,
        }

    def get_degradation(self) -> tuple[None, str]:
        return None, describe_shortage(self._space) if self._space and self._is_responsible() else ""

    async def _update_space(self, *, may_reclaim: bool) -> None:
        """Any node reclaims a full file, because no failover can replace the responsible node then."""
        with contextlib.suppress(ClusterUnavailableError):
            self._admitted_bytes = 0
            space = self._space = await self._coordinator.measure_space() or self._space
            if space and (_is_file_full(space) or (may_reclaim and _is_full(space))):
                interval = FILE_RECLAIM_INTERVAL if _is_file_full(space) else RECLAIM_INTERVAL
                async with self._lock:
                    if time.monotonic() >= self._reclaim_time + interval:
                        await self._coordinator.reclaim_space(FILE_LIMIT_FRACTION)
                        self._reclaim_time = time.monotonic()
                    self._space = await self._coordinator.measure_space() or self._space


def _is_full(space: Space) -> bool:
    return space.used_bytes >= RUN_LIMIT_FRACTION * space.quota_bytes


def _is_file_full(space: Space) -> bool:
    return space.file_bytes >= FILE_LIMIT_FRACTION * space.quota_bytes


def describe_shortage(space: Space) -> str:
    """Return "" unless `space` is near its quota."""
    if space.used_bytes >= WARNING_FRACTION * space.quota_bytes:
        size, limit, advice = space.used_bytes, RUN_LIMIT_FRACTION, "drop old runs with `recell prune`"
    elif _is_file_full(space):
        size, limit, advice = space.file_bytes, 1.0, "run `etcdctl defrag`"
    else:
        return ""
    return (
        f"etcd uses {size / space.quota_bytes:.0%} of its quota of {format_size(space.quota_bytes)}, and new "
        f"runs fail from {limit:.0%}; {advice}, or restart its members with a larger ETCD_QUOTA_BACKEND_BYTES"
    )
