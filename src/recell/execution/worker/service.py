"""Assembles a worker."""

import asyncio
import math
import os
import random
import socket
from collections import Counter
from typing import Literal

import msgspec

from recell.cluster.concurrency import Notifier
from recell.cluster.deployment.machine import get_usable_memory
from recell.cluster.key_access import can_read_keys
from recell.cluster.store_client import StoreClient
from recell.execution.files.server import register_file_server
from recell.execution.profiling.messages import READ_OWN_OUTPUT
from recell.execution.protocol import (
    GET_PEER_BLOBS,
    PRELOAD,
    CacheUpdate,
    ExtraSlotOffer,
    Lease,
    TaskId,
    WorkerInfo,
)
from recell.execution.worker.devices import list_devices
from recell.execution.worker.disk_cache import DiskCache, choose_capacity
from recell.execution.worker.environment import EnvironmentWatcher
from recell.execution.worker.extra_slots import MEMORY_CHECK_INTERVAL, ExtraSlots
from recell.execution.worker.fork_client import THREAD_VARIABLES
from recell.execution.worker.groups import GroupCache
from recell.execution.worker.lease_run import LeaseRun, WorkerResources
from recell.execution.worker.live_output import LiveOutput
from recell.execution.worker.memory_watch import MEMORY_WATCH_INTERVAL, enforce_memory_limit
from recell.execution.worker.peer_blobs import PeerBlobs
from recell.execution.worker.preload_history import save_modules, take_modules
from recell.execution.worker.process_pool import ProcessPool
from recell.execution.worker.queue_links import QueueLinks, QueueListener
from recell.execution.worker.reporter import Reporter
from recell.execution.worker.scratch import create_cluster_file, create_scratch_directory
from recell.execution.worker.slots import EXTRA_OFFER_DELAY, Slots
from recell.execution.worker.stall_watch import SAMPLE_INTERVAL, StallWatch
from recell.execution.worker.store_access import StoreAccess
from recell.execution.worker.transient_values import TransientValues
from recell.fingerprint.environment import get_installed_versions
from recell.formats.resources import GPU
from recell.rpc.background import BackgroundTasks, wait_for_tick
from recell.rpc.connection import Connection
from recell.rpc.handlers import HandlerTable
from recell.rpc.pool import ConnectionPool
from recell.tracing.environment.job_exports import job_prologue_id
from recell.tracing.environment.job_variables import JOB_CLUSTER_VARIABLE

# A worker stops pulling while this many reports per slot wait for the store.
MAX_PENDING_REPORTS = 16
# A proxy delays small reports on purpose, so this many of them count as one.
DELAYED_REPORTS_PER_REPORT = 8
ENVIRONMENT_CHECK_INTERVAL = 1.0
CACHE_CHECK_INTERVAL = 1.0
BLOCKED_REPORT_INTERVAL = 5.0
QUEUES_PER_CACHE_CHECK = 3


class WorkerOptions(msgspec.Struct, frozen=True):
    """`memory_limit` is in bytes, for all tasks together. The worker's job ends in `time_limit` seconds.

    `owner`, if set, is the only user whose tasks run. `address` is that of the node's RPC server, at which
    other workers fetch blobs. `cache_size` is the capacity of the disk cache in bytes.
    """

    node_id: str
    data_directory: str
    slot_count: int = 1
    memory_limit: int | None = None
    owner: str | None = None
    address: str = ""
    cache_size: int | None = None
    cpus_per_slot: int = 1
    resources: dict[str, float] = {}
    time_limit: float | None = None


class Worker:
    """A worker holds no saved data, so it may be killed at any time."""

    def __init__(self, client: StoreClient, options: WorkerOptions) -> None:
        self._client = client
        self._options = options
        self._loop = asyncio.get_running_loop()
        self._counters: Counter[str] = Counter(tasks_total=0)
        self._runs: set[LeaseRun] = set()
        self._background = BackgroundTasks()
        self._changed = Notifier()
        self._is_draining = False
        self._last_group_id = b""
        self._environment = EnvironmentWatcher()
        self._can_read_keys = can_read_keys(client.config)
        scratch_directory = create_scratch_directory()
        # Tasks that submit tasks connect with the worker's credential.
        cluster_file = create_cluster_file(client, scratch_directory)
        environ = {**os.environ, "RECELL_CLUSTER": cluster_file}
        if options.cpus_per_slot > 1:
            environ |= dict.fromkeys(THREAD_VARIABLES, str(options.cpus_per_slot))
        devices = list_devices(options.resources.get(GPU))
        processes = ProcessPool(options.slot_count, scratch_directory, environ, self._counters)
        processes.preload_modules(take_modules(options.data_directory))
        info = WorkerInfo(
            options.node_id,
            options.slot_count,
            get_installed_versions(),
            options.owner,
            options.address,
            self._can_read_keys,
            socket.gethostname(),
            job_prologue_id,
            options.cpus_per_slot,
            options.memory_limit or get_usable_memory(),
            {GPU: float(len(devices))} | options.resources,
            options.time_limit or math.inf,
            os.environ.get(JOB_CLUSTER_VARIABLE, ""),
        )
        slots = Slots(info, self._request_leases, devices)
        default_capacity = choose_capacity(scratch_directory, options.slot_count)
        self._disk = DiskCache(
            scratch_directory, default_capacity if options.cache_size is None else options.cache_size
        )
        listener = QueueListener(
            self._start_lease,
            self._revoke_tasks,
            self._preempt_leases,
            self._request_leases,
            lambda: self._resources.slots.free_count > 0,
            self._disk.list_contents,
            self._cancel_tasks,
            self._create_extra_offer,
            slots.reservations,
        )
        pool = ConnectionPool(client.config.credential)
        pool.register(PRELOAD, lambda names, _: processes.preload_in_background(names))
        live_output = LiveOutput(options.node_id)
        pool.register(READ_OWN_OUTPUT, lambda request, _: live_output.read_output(request, self._runs))
        self._links = QueueLinks(client, pool, info, listener, random.Random())
        self._peers = PeerBlobs(client, options.address, self._counters)
        self._transients = TransientValues(client, options.address, self._disk, self._counters)
        store = StoreAccess(
            client,
            options.node_id,
            self._peers,
            self._transients,
            self._disk,
            self._counters,
            self._announce_cache,
        )
        register_file_server(pool, store, options.slot_count)
        claims, arbiter = self._links.claims, self._links.arbiter
        self._resources = WorkerResources(
            store,
            claims,
            arbiter,
            self._links.writers,
            GroupCache(),
            slots,
            processes,
            Reporter(store, claims, arbiter, info, self._counters, self._request_leases),
            options.memory_limit,
            self._links.cancel_nested_calls,
            self._links.require_regular_slots,
            info.memory // options.slot_count,
            live_output,
        )
        self._extra_slots = ExtraSlots(self._runs, self._resources.slots, options.memory_limit)

    def register(self, server: HandlerTable) -> None:
        server.register(GET_PEER_BLOBS, self._peers.serve_blobs)
        self._transients.register(server)

    async def run(self) -> None:
        try:
            self._background.start_task(self._watch_environment())
            self._background.start_task(self._maintain_cache())
            self._background.start_task(self._watch_stalls())
            self._background.start_task(self._repeat_blocked_reports())
            if self._options.memory_limit:
                self._background.start_task(self._watch_memory(self._options.memory_limit))
            await self._links.run()
        finally:
            self._is_draining = True
            self._background.cancel_tasks()

    async def drain(self) -> None:
        """Accept only nested tasks, while a running one may need them, and return when all are saved."""
        self._is_draining = True
        self._links.announcer.announce_changes(CacheUpdate([], self._disk.list_contents()))
        self._preempt_leases()
        while self._runs or self._resources.reporter.pending_count:
            await self._changed.wait()

    def close(self) -> None:
        save_modules(self._options.data_directory, self._resources.processes.preloaded_modules)
        self._resources.processes.close()
        self._peers.close()
        self._transients.close()

    def get_metrics(self) -> dict[str, float]:
        gauges = {
            "slots": self._options.slot_count,
            "busy_slots": self._resources.slots.running_count - len(self._resources.slots.extra_leases),
            "busy_extra_slots": len(self._resources.slots.extra_leases),
            "claimed_tasks": len(self._links.claims.task_ids),
            "preloaded_modules": len(self._resources.processes.preloaded_modules),
            "transient_values": len(self._transients),
            "cache_bytes": self._disk.size,
            "quarantined": self._links.quarantine.is_active(self._loop.time()),
            "quarantines_total": self._links.quarantine.count,
        }
        metrics = {f"worker_{name}": float(value) for name, value in (gauges | self._counters).items()}
        return metrics | {"ready": self._links.is_connected}

    def get_degradation(self) -> tuple[Literal["quarantined"] | None, str]:
        quarantine, now = self._links.quarantine, self._loop.time()
        return "quarantined" if quarantine.is_active(now) else None, quarantine.describe(now)

    async def _watch_stalls(self) -> None:
        watch = StallWatch(self._runs, self._links.claims, self._resources.reporter, self._resources.slots)
        task_count = 0
        while True:
            while not (self._runs or self._resources.reporter.pending_count):
                await self._changed.wait()
            await asyncio.sleep(SAMPLE_INTERVAL)
            await watch.check_tasks()
            self._links.quarantine.record_tasks(self._counters["tasks_total"] - task_count, self._loop.time())
            task_count = self._counters["tasks_total"]

    async def _watch_memory(self, memory_limit: int) -> None:
        while True:
            while not self._runs:
                await self._changed.wait()
            await asyncio.sleep(MEMORY_WATCH_INTERVAL)
            enforce_memory_limit(self._runs, memory_limit)

    async def _repeat_blocked_reports(self) -> None:
        """A claim may have moved to a queue that has not heard of it."""
        while True:
            await wait_for_tick(BLOCKED_REPORT_INTERVAL)
            for run in self._runs:
                if run.is_blocked:
                    run.report_blocked()

    async def _watch_extra_lease(self, run: LeaseRun) -> None:
        while run in self._runs:
            if run in self._resources.slots.extra_leases:
                self._extra_slots.check_memory()
            await asyncio.sleep(MEMORY_CHECK_INTERVAL)

    async def _watch_environment(self) -> None:
        while True:
            await wait_for_tick(ENVIRONMENT_CHECK_INTERVAL)
            self._check_environment()
            # `cluster up` may add a store node to this host.
            if not self._can_read_keys and await asyncio.to_thread(can_read_keys, self._client.config):
                self._can_read_keys = True
                self._links.announce_environment(get_installed_versions(), can_read_keys=True)
            self._resources.processes.remove_replaced_servers()
            if names := self._resources.processes.take_new_modules():
                self._links.report_modules(names)

    async def _maintain_cache(self) -> None:
        while True:
            await wait_for_tick(CACHE_CHECK_INTERVAL)
            if not self._runs:
                self._resources.shared_inputs = []
            self._transients.remove_idle_values()
            await self._disk.evict_files()
            self._announce_cache(QUEUES_PER_CACHE_CHECK)

    def _announce_cache(self, max_queue_count: int | None = None) -> None:
        self._links.announcer.announce_changes(self._disk.take_update(), max_queue_count)

    def _check_environment(self) -> None:
        if self._environment.detect_change():
            self._resources.processes.replace_fork_servers()
            self._links.announce_environment(get_installed_versions(), self._can_read_keys)

    def _get_min_depth(self) -> int | None:
        """Return the lowest nesting depth that a drain allows, or None if it allows no task."""
        return self._resources.slots.min_nested_depth if self._is_draining else 0

    def _request_leases(self) -> None:
        resources = self._resources
        self._changed.notify_all()
        delayed_count = resources.reporter.delayed_count
        backlog = resources.reporter.pending_count - delayed_count * (1 - 1 / DELAYED_REPORTS_PER_REPORT)
        has_backlog = backlog >= MAX_PENDING_REPORTS * self._options.slot_count
        min_depth = self._get_min_depth()
        if not (min_depth is None or has_backlog or resources.store.uploader.is_saturated):
            self._links.request_leases(
                resources.slots.free_count,
                resources.slots.max_lease_duration,
                resources.processes.list_preferred_groups(),
                max(resources.slots.min_depth, min_depth),
                frozenset() if self._is_draining else resources.slots.bounded_users,
            )

    def _create_extra_offer(self) -> ExtraSlotOffer | None:
        if self._is_draining or self._links.quarantine.is_active(self._loop.time()):
            return None
        return self._extra_slots.create_offer()

    def _start_lease(self, lease: Lease, queue: Connection) -> None:
        min_depth = self._get_min_depth()
        if min_depth is None or lease.depth < min_depth or not self._resources.slots.has_room(lease):
            self._links.claims.release_claims(lease.task_ids)
            return
        self._check_environment()
        self._client.gc_epoch = max(self._client.gc_epoch, lease.gc_epoch)
        if lease.group_id != self._last_group_id:
            self._last_group_id = lease.group_id
            self._resources.slots.shorten_leases()
        expected_duration = lease.task_cost * len(lease.calls)
        if lease.is_proxied and not lease.is_extra and 0 < expected_duration <= EXTRA_OFFER_DELAY:
            self._resources.slots.delay_extra_offers()
        run = LeaseRun(lease, self._resources)
        self._runs.add(run)
        self._changed.notify_all()
        self._resources.slots.add_lease(run, lease.depth, lease.user, lease.is_extra, lease.resources)
        task = self._background.start_task(run.run_tasks(queue))
        task.add_done_callback(lambda _: self._remove_run(run))
        if lease.is_extra:
            self._background.start_task(self._watch_extra_lease(run))
        if lease.is_extra and not lease.is_last_extra:
            task.add_done_callback(lambda _: self._links.offer_extra_slot_again(queue))

    def _remove_run(self, run: LeaseRun) -> None:
        self._runs.remove(run)
        self._changed.notify_all()

    def _preempt_leases(self) -> None:
        self._resources.slots.shorten_leases()
        for run in self._runs:
            run.preempt_tasks()

    def _cancel_tasks(self, task_ids: set[TaskId]) -> None:
        for run in self._runs:
            run.cancel_tasks(task_ids)
        self._resources.reporter.revoke_tasks(task_ids)

    def _revoke_tasks(self, task_ids: set[TaskId]) -> None:
        for run in self._runs:
            run.revoke_tasks(task_ids)
