"""A store node's reports to the controller."""

import asyncio
import contextlib
import logging
from collections.abc import Callable

from msgspec.structs import replace

from recell.cluster.replication.backfill import Backfill
from recell.cluster.replication.controller import HEARTBEAT_INTERVAL
from recell.cluster.replication.disk_generation import DiskGeneration
from recell.cluster.replication.election import Election
from recell.cluster.replication.maintenance import MaintenanceWindow
from recell.cluster.replication.messages import PROBE, Heartbeat, Latencies
from recell.cluster.replication.peers import Peers
from recell.cluster.replication.stop_marks import StopMarks
from recell.cluster.replication.tracker import PlacementTracker
from recell.formats.errors import ClusterError, ClusterUnavailableError, RecellError
from recell.storage.engine import StorageEngine

_RETRY_DELAY = 0.1
_PROBE_TIMEOUT = 5.0
_REPORT_INTERVAL = 5.0

_logger = logging.getLogger(__name__)


class NodeReplacedError(ClusterError):
    """The placement map no longer lists this process as its node."""


async def check_id_is_vacant(tracker: PlacementTracker, peers: Peers, generation: DiskGeneration) -> None:
    """Raise NodeReplacedError if this node's disk was replaced by that of a process which still runs.

    Earlier releases gave the id of a removed host to a new one. A node with an unused disk may take any id.
    """
    if not generation.durable_value:
        return
    with contextlib.suppress(ClusterUnavailableError):
        await tracker.refresh()
        own, listed = tracker.member, tracker.placement.members.get(tracker.node_id)
        if listed and listed.is_up and listed.disk_id != own.disk_id and listed.address != own.address:
            await peers.connections.call(listed.address, PROBE, None, _PROBE_TIMEOUT)
            raise NodeReplacedError(
                f"Store node {tracker.node_id} is running at {listed.address} with another disk; "
                "disable the service on this host, or stop that node first"
            )


async def send_heartbeats(
    tracker: PlacementTracker,
    election: Election,
    peers: Peers,
    generation: DiskGeneration,
    backfill: Backfill,
    maintenance: MaintenanceWindow,
    stop_marks: StopMarks,
    engine: StorageEngine,
    measure_latencies: Callable[[], Latencies],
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
            generation.witnessed_values,
            generation.is_disk_salvaged,
            bool(engine.corrupt_digests),
            generation.is_disk_full,
            measure_latencies(),
            engine.files.get_used_bytes(),
            engine.files.get_free_bytes() - engine.reserved_bytes,
            engine.durable_commit_count,
            dict(generation.marks.partner_marks),
            generation.marks.list_final_marks(),
            stop_marks.last_mark,
        )
        try:
            reply = await election.send_heartbeat(heartbeat)
            generation.should_probe_disk = reply.should_probe_disk
            backfill.grace_period.is_traversal_waiting = reply.is_traversal_waiting
            if reply.version > tracker.placement.version:
                tracker.request_refresh()  # A slow refresh must not interrupt the heartbeats.
                await tracker.changed.wait(HEARTBEAT_INTERVAL)
        except RecellError as error:
            generation.should_probe_disk = False
            _logger.debug("heartbeat failed: %s", error)
            await election.controller_changed.wait(_RETRY_DELAY)


def describe_join_wait(tracker: PlacementTracker) -> str:
    """Return what a node that has not joined is waiting for, or "" if nothing is known."""
    placement = tracker.placement
    listed_member = placement.members.get(tracker.node_id)
    if tracker.has_joined or (listed_member is None and not placement.is_restored):
        return ""
    if placement.is_restored:
        cause = f"the restored placement map needs all of {', '.join(placement.list_awaited_nodes())}"
    elif listed_member and listed_member.disk_id != tracker.member.disk_id:
        cause = "the disk is empty or replaced, and no running node has an intact copy of all its data"
    else:
        cause = "the disk may be an old copy, and a node that shares its partitions is not running"
    return (
        f"waiting to join: {cause}. Mount the data disks and start the store nodes, or give up a node's data "
        "with `recell cluster drain NODE --force`"
    )


async def log_until_joined(tracker: PlacementTracker, on_report: Callable[[str], object]) -> None:
    """Tell the operator what a node that has not joined is waiting for, and pass that to `on_report`."""
    while not tracker.has_joined:
        await asyncio.sleep(_REPORT_INTERVAL)
        on_report(reason := describe_join_wait(tracker))
        if reason:
            _logger.warning("%s", reason)
