"""Keeps a flapping store node from interrupting GC, fsck and usage accounting again and again.

Each failure or return of a node makes a traversal load and scan that node's partitions again. While a node
directs a traversal, its heartbeats therefore ask the controller to leave flapping nodes out for a time that
doubles with each failure. A traversal without replicated marks would start over, so it keeps them out until
it ends. The controller ignores the request if a partition or a corrupt blob needs one of them.
"""

import asyncio
import contextlib
import math
from collections.abc import Iterator

from recell.cluster.placement import NodeId
from recell.cluster.replication.tracker import PlacementTracker
from recell.formats.errors import ClusterUnavailableError

# A node is flapping if it has failed at least twice within this many seconds.
FLAPPING_INTERVAL = 3600.0
# A resumable traversal defers a node for this long after its second failure.
MIN_DEFERRAL = 10.0
MAX_COUNTED_FAILURES = 12
# The window stays open for this long after an aborted traversal, so that it spans the client's retries.
RETRY_GRACE_PERIOD = 2.0
# No node is deferred for this long after a finished request, so that a queue of requests cannot keep one out.
REJOIN_PERIOD = 2.0


class MaintenanceWindow:
    def __init__(self, tracker: PlacementTracker) -> None:
        self._tracker = tracker
        self._live_boot_ids: dict[NodeId, str] = {}
        self._failure_times: dict[NodeId, list[float]] = {}
        self._request_count = self._unresumable_count = 0
        self._unresumable_deadline = -math.inf
        self._closing_time = -math.inf
        self._rejoin_deadline = -math.inf
        tracker.callbacks.append(self._record_failures)

    @contextlib.contextmanager
    def keep_open(self) -> Iterator[None]:
        self._request_count += 1
        try:
            yield
            self._closing_time = -math.inf
            self._rejoin_deadline = asyncio.get_running_loop().time() + REJOIN_PERIOD
        except ClusterUnavailableError:
            self._closing_time = asyncio.get_running_loop().time() + RETRY_GRACE_PERIOD
            raise
        finally:
            self._request_count -= 1

    @contextlib.contextmanager
    def defer_until_exit(self) -> Iterator[None]:
        """Within `keep_open`, mark a traversal that every change of a partition's replicas restarts."""
        self._unresumable_count += 1
        try:
            yield
        except ClusterUnavailableError:
            self._unresumable_deadline = asyncio.get_running_loop().time() + RETRY_GRACE_PERIOD
            raise
        finally:
            self._unresumable_count -= 1

    def list_deferred_nodes(self) -> list[NodeId] | None:
        """Return `Heartbeat.deferred_node_ids`."""
        now = asyncio.get_running_loop().time()
        if not self._request_count and now >= self._closing_time:
            return None
        if now < self._rejoin_deadline:
            return []
        is_resumable = not self._unresumable_count and now >= self._unresumable_deadline
        return [
            node_id
            for node_id, times in self._failure_times.items()
            if len(times) > 1
            and not (is_resumable and now >= times[-1] + MIN_DEFERRAL * 2 ** (len(times) - 2))
        ]

    def _record_failures(self) -> None:
        now, members = asyncio.get_running_loop().time(), self._tracker.placement.members
        live_boot_ids = {node_id: member.boot_id for node_id, member in members.items() if member.is_up}
        for node_id, boot_id in self._live_boot_ids.items():
            if live_boot_ids.get(node_id) != boot_id:
                times = [*self._failure_times.get(node_id, ()), now][-MAX_COUNTED_FAILURES:]
                self._failure_times[node_id] = [time for time in times if now - time <= FLAPPING_INTERVAL]
        self._live_boot_ids = live_boot_ids
