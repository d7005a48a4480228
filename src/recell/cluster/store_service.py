"""One store node's share of the replicated index and blob store."""

import asyncio
import contextlib
import functools
import random
import time
from collections.abc import Callable, Mapping, Sequence
from typing import Literal, cast

import msgspec

from recell.cluster import store_messages as messages
from recell.cluster.concurrency import run_concurrently
from recell.cluster.config import ClusterConfig, NodeConfig
from recell.cluster.coordinator import Coordinator
from recell.cluster.placement import Member, ObjectName, Placement, RoutingTable, create_placement
from recell.cluster.replication.backfill import Backfill
from recell.cluster.replication.backup import Backup
from recell.cluster.replication.differences import DifferenceFinder
from recell.cluster.replication.disk_generation import DiskGeneration
from recell.cluster.replication.disk_marks import DiskMarks
from recell.cluster.replication.election import Election
from recell.cluster.replication.grace import GracePeriod
from recell.cluster.replication.heartbeats import check_id_is_vacant, log_until_joined, send_heartbeats
from recell.cluster.replication.holdings import claim_disk
from recell.cluster.replication.log_trimming import LogTrimmer
from recell.cluster.replication.loop_delay import LoopMonitor
from recell.cluster.replication.maintenance import MaintenanceWindow
from recell.cluster.replication.messages import PEER_ROLES, REPAIR_BLOBS, Latencies, StreamKind
from recell.cluster.replication.peers import Peers
from recell.cluster.replication.planner import plan_member_change
from recell.cluster.replication.primary import Primary
from recell.cluster.replication.recent_writes import RecentWrites
from recell.cluster.replication.reconciler import Reconciler
from recell.cluster.replication.records import decode_joined_records
from recell.cluster.replication.replicator import Replicator
from recell.cluster.replication.stop_marks import StopMarks
from recell.cluster.replication.tracker import PlacementTracker
from recell.cluster.reserved_keys import protect_reserved_keys
from recell.cluster.store_client import MAX_BATCH_SIZE, StoreClient
from recell.formats.blob import Blob
from recell.formats.digest import Digest
from recell.formats.entry import Entry, Key
from recell.formats.errors import ClusterUnavailableError, InvalidInputError, RecellError
from recell.rpc.connection import Connection
from recell.rpc.handlers import HandlerTable
from recell.rpc.pool import ConnectionPool
from recell.rpc.relay import OPEN_RELAY, relay_connection
from recell.storage.engine import RESERVED_BYTES
from recell.storage.node_storage import AsyncStorage

REPAIR_INTERVAL = 0.5


class StoreService:
    """Assembles the parts in `replication/`, and offers local operations to the node's other services.

    The local operations raise NotPrimaryError unless this node is the primary of every name. The caller runs
    and closes `storage`. A simulation injects `create_pool`, `rng` and `get_cpu_time`.
    A node that `accepts_any_disk` reports its disk as salvaged, which means that no better copy can return.
    """

    def __init__(
        self,
        config: ClusterConfig,
        node: NodeConfig,
        coordinator: Coordinator,
        storage: AsyncStorage,
        create_pool: Callable[[], ConnectionPool] | None = None,
        rng: random.Random | None = None,
        *,
        accepts_any_disk: bool = False,
        get_cpu_time: Callable[[], float] = time.process_time,
    ) -> None:
        create_pool = create_pool or (lambda: ConnectionPool(config.credential))
        rng = rng or random.Random()
        engine = storage.engine
        claim_disk(engine, config.cluster_id, node.id)
        member = Member(node.address, node.machine, engine.disk_id, boot_id=rng.randbytes(8).hex())
        initial = create_placement(config.partition_count, config.replicas)
        self._tracker = tracker = PlacementTracker(node.id, member, initial, coordinator, storage)
        self._peers = peers = Peers(tracker, create_pool(), create_pool())
        self._marks = marks = DiskMarks(tracker, storage)
        self._recent_writes = recent_writes = RecentWrites(tracker, engine)
        self._replicator = replicator = Replicator(tracker, storage, peers, marks, recent_writes)
        self._trimmer = LogTrimmer(tracker, peers, replicator, recent_writes)
        self._finder = DifferenceFinder(tracker, storage, peers, recent_writes)
        self._reconciler = Reconciler(tracker, storage, peers, replicator)
        self._primary = Primary(tracker, storage, replicator, self._reconciler)
        self._backfill = Backfill(
            tracker,
            self._finder,
            GracePeriod(tracker, engine),
            replicator,
            self._reconciler,
            lambda: self._primary.request_count,
        )
        self._election = Election(tracker, coordinator, peers, [seed.id for seed in config.store_nodes])
        self._generation = DiskGeneration(tracker, storage, peers, marks)
        self._generation.is_disk_salvaged |= accepts_any_disk
        self._stop_marks = StopMarks(tracker, coordinator, marks)
        self._join_wait_reason = ""
        self._loop_monitor = LoopMonitor(get_cpu_time)
        self._routes = RoutingTable()
        self._examined_version = -1
        self._lookup_count = self._publish_count = self._received_blob_bytes = 0
        self.node_id = node.id
        self.storage = storage
        self.maintenance = MaintenanceWindow(tracker)
        self.guard = tracker.guard
        self.client = StoreClient(config, create_pool(), rng)
        """Reaches the whole store while `run` is running."""
        tracker.callbacks += [self._update_routes, self._update_reserve]

    @property
    def placement(self) -> Placement:
        return self._tracker.placement

    def register(self, server: HandlerTable) -> None:
        primary = self._primary
        protect_reserved_keys(server)
        server.register(messages.LOOKUP, self._serve_lookup)
        server.register(
            messages.PROVISIONAL_LOOKUP, functools.partial(self._serve_lookup, checks_misses=False)
        )
        server.register(messages.PUBLISH, lambda request, _: self.publish(request.items, request.gc_epoch))
        server.register(
            messages.SWAP,
            lambda request, _: primary.swap_entries(request.swaps, request.gc_epoch, request.are_markers),
        )
        server.register(
            messages.GET_LOG_STATUSES,
            lambda request, _: primary.get_log_statuses(request.names, request.gc_epoch),
        )
        server.register(
            messages.ARCHIVE, lambda request, _: primary.archive_entries(request.archivals, request.gc_epoch)
        )
        server.register(
            messages.CONFIRM_BLOBS, lambda request, _: primary.confirm_blobs(request.names, request.gc_epoch)
        )
        server.register(
            messages.GET_CHILDREN, lambda request, _: primary.get_children(request.names, request.gc_epoch)
        )
        server.register(messages.PUT_BLOBS, self._put_blobs)
        server.register(messages.GET_BLOBS, self._get_blobs)
        server.register(messages.WATCH_ROUTES, self._watch_routes)
        server.register(messages.GET_PLACEMENT, self._fetch_placement)
        server.register(messages.CHANGE_MEMBER, self._change_member, ("admin", "store"))
        server.register(REPAIR_BLOBS, lambda digests, _: primary.repair_blobs(digests), PEER_ROLES)
        server.register(OPEN_RELAY, self._open_relay)
        Backup(self._tracker, self.storage, self._marks, self._recent_writes).register(server)
        self._election.register(server)
        self._generation.register(server)

    async def run(self) -> None:
        """Raises NodeReplacedError if another process takes over this node's id."""
        generation = self._generation
        await check_id_is_vacant(self._tracker, self._peers, generation)
        self.client.start_watching()
        await run_concurrently(
            [
                *(
                    part.run()
                    for part in (self._tracker, self._peers, self._election, self._backfill, generation)
                ),
                send_heartbeats(
                    self._tracker,
                    self._election,
                    self._peers,
                    generation,
                    self._backfill,
                    self.maintenance,
                    self._stop_marks,
                    self.storage.engine,
                    self._measure_latencies,
                ),
                self._stop_marks.load_mark(),
                self._trimmer.run(),
                self._loop_monitor.run(),
                log_until_joined(self._tracker, self._set_join_wait_reason),
                self._repair_corrupt_blobs(),
            ]
        )

    async def drain(self) -> None:
        await self._stop_marks.save_mark()

    def close(self) -> None:
        self.client.close()
        self._replicator.close()
        self._peers.close()

    def get_metrics(self) -> dict[str, float]:
        partitions = self.placement.partitions
        unavailable_count = self.placement.unavailable_count
        latencies = self._measure_latencies()
        return {
            "ready": self._tracker.is_up,
            "store_is_controller": self._election.controller is not None,
            "store_commit_latency_seconds": latencies.disk,
            "store_event_loop_delay_seconds": latencies.loop_delay,
            "store_placement_version": self.placement.version,
            "store_primary_partitions": len(self._tracker.primary_indexes),
            "store_unavailable_partitions": unavailable_count,
            "store_recovering_partitions": sum(not partition.is_clean for partition in partitions)
            - unavailable_count,
            "store_lookups_total": self._lookup_count,
            "store_publishes_total": self._publish_count,
            "store_received_blob_bytes_total": self._received_blob_bytes,
            "store_recovered_records_total": self._reconciler.copied_record_count,
            "store_recovered_blobs_total": self._reconciler.copied_blob_count,
            "store_recovery_examined_names_total": self._finder.examined_name_count,
            "store_write_log_bytes": self._recent_writes.size,
        }

    def get_degradation(self) -> tuple[Literal["slow"] | None, str]:
        """Return the state that replaces "up", if any, and why this node is on probation or cannot join."""
        probation = self._tracker.probation
        if probation is None:
            return None, "" if self._tracker.has_joined else self._join_wait_reason
        if self._tracker.is_evicted:
            return "slow", f"{probation.reason}; it returns once it is healthy for {probation.duration:g} s"
        return None, f"{probation.reason}; it still serves, because the other nodes cannot replace it now"

    def is_primary(self, name: ObjectName) -> bool:
        return self.placement.get_indexes([name])[0] in self._tracker.primary_indexes

    def add_placement_callback(self, callback: Callable[[], object]) -> None:
        """Call `callback()` in the synchronous step that adopts each new placement."""
        self._tracker.callbacks.append(callback)

    async def refresh(self) -> None:
        """Update `placement` and `guard` from one coordinator snapshot taken after this call."""
        await self._tracker.refresh()

    async def lookup(self, keys: Sequence[Key], gc_epoch: int) -> list[list[Entry]]:
        self._lookup_count += len(keys)
        return decode_joined_records(await self._primary.lookup(keys, gc_epoch))

    async def publish(self, items: Sequence[tuple[Key, Entry]], gc_epoch: int) -> list[list[Entry]]:
        self._publish_count += len(items)
        return await self._primary.publish(items, gc_epoch)

    async def delete(self, keys: Sequence[Key], digests: Sequence[Digest]) -> None:
        """Delete locally before the first suspension. Return once that and all earlier writes are committed.

        Raises ClusterUnavailableError, with nothing deleted, if one of the partitions is recovering.
        """
        await self._primary.delete(keys, digests)

    def trim_entries(self, remaining: Mapping[Key, list[Entry]]) -> None:
        """Replace the list of each key with its `remaining` entries. The next `delete` commits that."""
        self._primary.trim_entries(remaining)

    async def touch_records(self, keys: Sequence[Key]) -> None:
        """Rewrite the records on every replica, for the `keys` in this node's clean primary partitions."""
        await self._primary.touch_records(keys)

    async def fetch_missed_use_times(self, digests: Sequence[Digest]) -> list[dict[Digest, int]]:
        """Return the backups' last-use times, where the backfill has yet to bring them to this node."""
        return await self._reconciler.fetch_missed_use_times(digests)

    async def record_losses(self, digests: Sequence[Digest]) -> None:
        """Add to the change logs that no replica has `digests`."""
        await self._primary.record_losses(digests)

    async def repair_blobs(self, digests: Sequence[Digest]) -> None:
        """Have the primaries of `digests` copy them from an intact replica to those that lack them."""

        async def send_batch(address: str, batch: list[Digest]) -> list[None]:
            await self.client.connections.call(address, REPAIR_BLOBS, batch)
            return [None] * len(batch)

        await self.client.route_items(digests, digests, send_batch)
        if dropped_digests := sorted(self.storage.engine.corrupt_digests.intersection(digests)):
            # A node that is no replica at present has received no copy.
            self._recent_writes.add_names(StreamKind.BLOBS, dropped_digests, (self.placement.version, 0))
            self.storage.engine.clear_corrupt_digests(dropped_digests)

    def _set_join_wait_reason(self, reason: str) -> None:
        self._join_wait_reason = reason

    def _measure_latencies(self) -> Latencies:
        monitor = self._loop_monitor
        disk_latency, round_trips = self.storage.measure_commit_latency(), self._peers.measure_round_trips()
        return Latencies(
            disk_latency, round_trips, monitor.delay, monitor.is_busy, self.storage.is_updating_index
        )

    async def _repair_corrupt_blobs(self) -> None:
        while True:
            await asyncio.sleep(REPAIR_INTERVAL)
            for digest in sorted(self.storage.unreadable_digests):
                await self._reconciler.rewrite_blob(digest)
                self.storage.unreadable_digests.discard(digest)
            if corrupt_digests := sorted(self.storage.engine.corrupt_digests):
                with contextlib.suppress(RecellError):
                    await self.repair_blobs(corrupt_digests[:MAX_BATCH_SIZE])

    async def _serve_lookup(
        self, request: messages.NamesRequest, peer: Connection, *, checks_misses: bool = True
    ) -> list[list[Entry]]:
        self._lookup_count += len(request.names)
        response = await self._primary.lookup(
            request.names, request.gc_epoch, messages.LOOKUP_BATCH_BYTES, checks_misses=checks_misses
        )
        return cast(list[list[Entry]], msgspec.Raw(response))

    async def _put_blobs(self, request: messages.PutBlobsRequest, peer: Connection) -> None:
        self._received_blob_bytes += sum(map(messages.measure_blob, request.blobs))
        await self._primary.put_blobs(request.blobs, request.gc_epoch)

    async def _get_blobs(self, digests: list[Digest], peer: Connection) -> list[Blob | None]:
        async with peer.reserve_response(self._primary.estimate_read_size(digests)):
            return await self._primary.get_blobs(digests)

    def _update_reserve(self) -> None:
        machine = self._tracker.member.machine
        node_count = sum(member.machine == machine for member in self.placement.members.values())
        self.storage.engine.reserved_bytes = RESERVED_BYTES * max(1, node_count)

    def _update_routes(self) -> None:
        """Every client and worker receives a new table, so a recovery's progress is published at its end."""
        routes = self.placement.build_routing_table()
        # Another node may have published a different table for a version that this one did not see.
        has_missed_version = routes.version != self._examined_version + 1
        self._examined_version = routes.version
        if has_missed_version or self.placement.is_clean or self._routes.is_outdated_by(routes):
            self._routes = routes

    async def _watch_routes(self, request: messages.WatchRequest, peer: Connection) -> RoutingTable | None:
        if self._routes.version <= request.version:
            await self._tracker.changed.wait(request.duration)
        if self._routes.version > request.version:
            return self._routes
        if self._tracker.is_outdated or not self._election.has_contact:
            raise ClusterUnavailableError(f"{self.node_id} cannot reach the controller or the coordinator")
        return None

    async def _open_relay(self, address: str, peer: Connection) -> None:
        if address not in self._routes.addresses.values():
            raise ClusterUnavailableError(f"{address} is not the address of a store node that is up")
        await relay_connection(peer, address)

    async def _fetch_placement(self, request: None, peer: Connection) -> Placement:
        await self.refresh()
        return self.placement

    async def _change_member(self, request: messages.MemberRequest, peer: Connection) -> None:
        await self.refresh()
        while True:
            member = self.placement.members.get(request.node_id)
            if member and member.disk_id != request.disk_id and not self.placement.is_restored:
                raise InvalidInputError(f"The disk of {request.node_id} was replaced; repeat the command")
            is_only_member = self.placement.members.keys() == {request.node_id}
            if request.action == "remove" and is_only_member and self._tracker.is_member:
                raise InvalidInputError(
                    f"{request.node_id} cannot be removed: it is the only store node, and has its disk"
                )
            successor = plan_member_change(self.placement, request.node_id, request.action)
            if successor is self.placement or await self._tracker.publish_placement(successor):
                return
