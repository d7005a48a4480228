"""Keeps a flapping store node from aborting GC, fsck and usage accounting again and again.

A traversal keeps its marks in the memory of the primaries, so it starts over whenever a node fails or joins.
If one node restarts more often than a traversal takes, none would ever finish. While a node directs a
traversal, its heartbeats therefore ask the controller to leave such nodes out once they are down. The
controller ignores the request if a partition or a corrupt blob needs one of them.
"""

import asyncio
import collections
import contextlib
import math
from collections.abc import Iterator

from recell.cluster.placement import NodeId
from recell.cluster.replication.tracker import PlacementTracker
from recell.formats.errors import ClusterUnavailableError

# A node is flapping if its last two failures were at most this many seconds apart.
FLAPPING_INTERVAL = 3600.0
# The window stays open for this long after an aborted traversal, so that it spans the client's retries.
RETRY_GRACE_PERIOD = 2.0
# No node is deferred for this long after a finished request, so that a queue of requests cannot keep one out.
REJOIN_PERIOD = 2.0


class MaintenanceWindow:
    def __init__(self, tracker: PlacementTracker) -> None:
        self._tracker = tracker
        self._live_boot_ids: dict[NodeId, str] = {}
        self._failure_times: dict[NodeId, float] = collections.defaultdict(lambda: -math.inf)
        self._is_flapping: dict[NodeId, bool] = {}
        self._request_count = 0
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

    def list_deferred_nodes(self) -> list[NodeId] | None:
        """Return `Heartbeat.deferred_node_ids`."""
        now = asyncio.get_running_loop().time()
        if not self._request_count and now >= self._closing_time:
            return None
        if now < self._rejoin_deadline:
            return []
        return [node_id for node_id, is_flapping in self._is_flapping.items() if is_flapping]

    def _record_failures(self) -> None:
        now, members = asyncio.get_running_loop().time(), self._tracker.placement.members
        live_boot_ids = {node_id: member.boot_id for node_id, member in members.items() if member.is_up}
        for node_id, boot_id in self._live_boot_ids.items():
            if live_boot_ids.get(node_id) != boot_id:
                self._is_flapping[node_id] = now - self._failure_times[node_id] <= FLAPPING_INTERVAL
                self._failure_times[node_id] = now
        self._live_boot_ids = live_boot_ids
