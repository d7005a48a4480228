"""Announces a filling etcd quota, as a reason in the status of the store node that directs GC."""

import asyncio
import contextlib
from collections.abc import Callable

from rich.filesize import decimal as format_size

from recell.cluster.coordinator import Coordinator, Space
from recell.formats.errors import ClusterUnavailableError

POLL_INTERVAL = 10.0
WARNING_FRACTION = 0.7
# etcd refuses writes by the size of its file, which reuses its free pages and never shrinks by itself.
FILE_WARNING_FRACTION = 0.95


class CoordinatorSpaceMonitor:
    def __init__(self, coordinator: Coordinator, is_responsible: Callable[[], bool]) -> None:
        self._coordinator = coordinator
        self._is_responsible = is_responsible
        self._space: Space | None = None

    async def run(self) -> None:
        while True:
            if not self._is_responsible():
                self._space = None
                await asyncio.sleep(1)
                continue
            with contextlib.suppress(ClusterUnavailableError):
                self._space = await self._coordinator.measure_space()
            await asyncio.sleep(POLL_INTERVAL)

    def get_metrics(self) -> dict[str, float]:
        if (space := self._space) is None:
            return {}
        return {
            "coordinator_used_bytes": space.used_bytes,
            "coordinator_file_bytes": space.file_bytes,
            "coordinator_quota_bytes": space.quota_bytes,
        }

    def get_degradation(self) -> tuple[None, str]:
        return None, describe_shortage(self._space) if self._space else ""


def describe_shortage(space: Space) -> str:
    """Return "" unless `space` is near its quota."""
    if space.used_bytes >= WARNING_FRACTION * space.quota_bytes:
        size, advice = space.used_bytes, "drop old runs with `recell prune`"
    elif space.file_bytes >= FILE_WARNING_FRACTION * space.quota_bytes:
        size, advice = space.file_bytes, "run `etcdctl defrag`"
    else:
        return ""
    return (
        f"etcd uses {size / space.quota_bytes:.0%} of its quota of {format_size(space.quota_bytes)}, at "
        f"which commits fail; {advice}, or restart its members with a larger ETCD_QUOTA_BACKEND_BYTES"
    )
