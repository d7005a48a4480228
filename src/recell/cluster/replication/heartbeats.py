"""A store node's reports to the controller."""

import contextlib
import logging

from msgspec.structs import replace

from recell.cluster.replication.backfill import Backfill
from recell.cluster.replication.controller import HEARTBEAT_INTERVAL
from recell.cluster.replication.disk_generation import DiskGeneration
from recell.cluster.replication.election import Election
from recell.cluster.replication.maintenance import MaintenanceWindow
from recell.cluster.replication.messages import Heartbeat
from recell.cluster.replication.peers import Peers
from recell.cluster.replication.tracker import PlacementTracker
from recell.formats.errors import ClusterError, ClusterUnavailableError, RecellError

_RETRY_DELAY = 0.1

_logger = logging.getLogger(__name__)


class NodeReplacedError(ClusterError):
    """The placement map no longer lists this process as its node."""


async def send_heartbeats(
    tracker: PlacementTracker,
    election: Election,
    peers: Peers,
    generation: DiskGeneration,
    backfill: Backfill,
    maintenance: MaintenanceWindow,
) -> None:
    """Join the cluster and follow the controller's placement version, until NodeReplacedError."""
    with contextlib.suppress(ClusterUnavailableError):
        await tracker.refresh()
    while True:
        if tracker.has_joined and not tracker.is_member:
            raise NodeReplacedError(
                f"Store node {tracker.node_id} was removed from the cluster or replaced by another process"
            )
        listed_member = tracker.placement.members.get(tracker.node_id)
        heartbeat = Heartbeat(
            tracker.node_id,
            replace(tracker.member, is_up=tracker.can_serve and not generation.is_disk_stalled),
            listed_member.boot_id if listed_member else "",
            generation.durable_value,
            tracker.placement.version,
            dict(backfill.recovered_epochs),
            peers.list_unreachable_boot_ids(),
            dict(backfill.record_epochs),
            maintenance.list_deferred_nodes(),
        )
        try:
            if await election.send_heartbeat(heartbeat) > tracker.placement.version:
                tracker.request_refresh()  # A slow refresh must not interrupt the heartbeats.
                await tracker.changed.wait(HEARTBEAT_INTERVAL)
        except RecellError as error:
            _logger.debug("heartbeat failed: %s", error)
            await election.controller_changed.wait(_RETRY_DELAY)
