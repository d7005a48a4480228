"""Patches for node and client processes: seeded defects, and faults that signals cannot produce.

A generated `sitecustomize` module calls `patch_process`, so the product has no switch for any of them.
"""

import fcntl
import importlib
import os
import random
import sys
import time
import types
from pathlib import Path

# The markers are in the cluster directory, which is the working directory of its nodes.
ISOLATION_MARKER = "{node_id}.isolated"
CLOCK_STEP_MARKER = "clock-step"
FULL_DISK_MARKER = "{node_id}.full"
WORKER_TMPDIR = "tmp"
# Below the free space at which a store node refuses new work, and above the reserve for repairs.
NEARLY_FULL_SIZE = 200 * 2**20
BATCH_LOSS_PROBABILITY = 0.002


def patch_process(defect: str | None) -> None:
    """A defect of file_defects.py applies to every process, and one of this module to store nodes."""
    if any("/nodes/worker-" in argument for argument in sys.orig_argv):
        os.environ["TMPDIR"] = os.path.abspath(WORKER_TMPDIR)
        os.makedirs(WORKER_TMPDIR, exist_ok=True)
    if defect and defect not in globals():
        getattr(importlib.import_module("file_defects"), defect)()
    node_files = [Path(argument) for argument in sys.orig_argv if "/nodes/store-" in argument]
    if node_files:
        _track_unsynced_writes()
        _support_clock_step()
        _support_isolation(Path(ISOLATION_MARKER.format(node_id=node_files[0].stem)))
        _support_full_disk(Path(FULL_DISK_MARKER.format(node_id=node_files[0].stem)))
        if defect in globals():
            globals()[defect]()


def drop_unsynced_writes(data_directory: Path) -> None:
    """Do to the packs of killed store nodes what a power loss would."""
    for marker in data_directory.glob("store-*/packs/*.pack.unsynced"):
        if marker.with_suffix("").exists():
            os.truncate(marker.with_suffix(""), int(os.readlink(marker)))
        marker.unlink()


def lose_write_batches() -> None:
    """Lose some replication batches and some receipts. Other faults end the stream before it can resend."""
    from recell.cluster.replication.stream import WriteStream
    from recell.rpc.errors import ConnectionLostError

    initialize = WriteStream.__init__

    def raise_random_loss() -> None:
        if random.random() < BATCH_LOSS_PROBABILITY:
            raise ConnectionLostError("injected loss of a write batch or its receipt")

    def initialize_with_losses(self, sender, kind, stream_id, send_batch, *arguments):
        async def send_with_losses(batch):
            raise_random_loss()
            receipt = await send_batch(batch)
            raise_random_loss()
            return receipt

        initialize(self, sender, kind, stream_id, send_with_losses, *arguments)

    WriteStream.__init__ = initialize_with_losses


def _track_unsynced_writes() -> None:
    """Keep the offset of each pack's first unsynced write in a symbolic link beside it."""
    write = os.pwrite

    def get_marker(descriptor: int) -> Path:
        return Path(os.readlink(f"/proc/self/fd/{descriptor}") + ".unsynced")

    def write_and_mark(descriptor, data, offset, sync_flag=os.O_DSYNC):
        if not fcntl.fcntl(descriptor, fcntl.F_GETFL) & sync_flag and not get_marker(descriptor).is_symlink():
            get_marker(descriptor).symlink_to(str(offset))
        return write(descriptor, data, offset)

    def sync_and_unmark(descriptor, sync=os.fsync):
        sync(descriptor)
        if isinstance(descriptor, int):
            get_marker(descriptor).unlink(missing_ok=True)

    os.pwrite, os.fsync, os.fdatasync = write_and_mark, sync_and_unmark, sync_and_unmark


def _support_clock_step() -> None:
    """While the marker exists, the wall clock is an hour ahead."""
    get_time = time.time
    time.time = lambda: get_time() + 3600 * os.path.exists(CLOCK_STEP_MARKER)


def _support_full_disk(marker: Path) -> None:
    """While `marker` exists, the node's disk reports NEARLY_FULL_SIZE free bytes."""
    get_status = os.fstatvfs
    full_status = types.SimpleNamespace(f_bavail=NEARLY_FULL_SIZE, f_frsize=1)
    os.fstatvfs = lambda descriptor: full_status if marker.exists() else get_status(descriptor)


def _support_isolation(marker: Path) -> None:
    """While `marker` exists, the node reaches its peers but neither the coordinator nor the controller."""
    from recell.cluster.coordinator_sqlite import SqliteCoordinator
    from recell.cluster.replication.election import Election
    from recell.formats.errors import ClusterUnavailableError

    def fail_if_isolated(method):
        async def call_method(*arguments, **options):
            if marker.exists():
                raise ClusterUnavailableError(f"{marker} exists")
            return await method(*arguments, **options)

        return call_method

    SqliteCoordinator.read = fail_if_isolated(SqliteCoordinator.read)
    SqliteCoordinator.transact = fail_if_isolated(SqliteCoordinator.transact)
    Election.send_heartbeat = fail_if_isolated(Election.send_heartbeat)


def _fail_traversals(is_failing, error: Exception) -> None:
    from recell.cluster.replication.maintenance import MaintenanceWindow

    keep_open = MaintenanceWindow.keep_open

    def fail_or_keep_open(self):
        if is_failing(self):
            raise error
        return keep_open(self)

    MaintenanceWindow.keep_open = fail_or_keep_open


def refuse_gc_after_failures() -> None:
    """GC reports unavailability once a store node has failed."""
    from recell.formats.errors import ClusterError

    _fail_traversals(lambda window: window._is_flapping, ClusterError("The cluster was unavailable"))


def refuse_gc_when_full() -> None:
    """GC needs free space on every store node."""
    from recell.formats.errors import StorageFullError

    pattern = FULL_DISK_MARKER.format(node_id="*")
    _fail_traversals(lambda _: any(Path().glob(pattern)), StorageFullError("A store node's disk is full"))


def acknowledge_one_copy() -> None:
    """A primary confirms writes that it has not sent to its backups."""
    from recell.cluster.replication.replicator import Replicator

    register_writes = Replicator._register_writes
    Replicator._register_writes = lambda *arguments: register_writes(*arguments) and {}


def skip_fsync() -> None:
    """Packs are opened without O_DSYNC, and nodes serve although all their disks have lost writes."""
    os.O_DSYNC = 0
    from recell.cluster.replication import failure_detector

    failure_detector.can_replace_disk = lambda *_: True


def force_proxies() -> None:
    """Send every call to a proxy queue, as only large clusters do with some calls."""
    from recell.libraries.import_hooks import call_after_import

    for module_name, replacements in {
        "recell.execution.queue_client": {"needs_proxy": lambda *_: True},
        "recell.execution.queue.task_queue": {"MIN_PROXIED_WORKER_COUNT": 0},
    }.items():
        call_after_import(module_name, lambda module, items=replacements: vars(module).update(items))


def flush_index_often() -> None:
    """Not a defect: write a sorted run twice a second. A busy node otherwise waits for 200,000 rows."""
    from recell.libraries.import_hooks import call_after_import

    def patch_module(module):
        module.IndexUpdater._is_flush_due = lambda self, _: self._engine.table.unflushed_row_count > 0

    call_after_import("recell.storage.index_updates", patch_module)


def extend_grace_period() -> None:
    """Not a defect: a node can restart within the grace period, however busy the machine is."""
    from recell.libraries.import_hooks import call_after_import

    call_after_import(
        "recell.cluster.replication.grace", lambda module: setattr(module, "MAX_GRACE_PERIOD", 600.0)
    )


def skip_fence() -> None:
    """A backup applies and confirms the writes of a primary whose epoch has ended."""
    from msgspec.structs import replace

    from recell.cluster.replication.backup import Backup

    receive_batch = Backup._receive_batch

    async def receive_any_epoch(self, batch, peer):
        return replace(await receive_batch(self, batch, peer), version=batch.version)

    Backup._receive_batch = receive_any_epoch
    Backup._select_unfenced = lambda self, changes, version: changes


def let_last_write_win() -> None:
    """Publishing replaces the entry of the same variant."""
    from recell.cluster.replication import entry_lists

    entry_lists._supersedes = lambda entry, stored: True


def ignore_pins() -> None:
    """GC does not mark from the pins of exports."""
    from recell.cluster.gc import roots

    roots._ROOT_PREFIXES = tuple(prefix for prefix in roots._ROOT_PREFIXES if prefix != roots.PINS.prefix)


def ignore_sessions() -> None:
    """Open sessions do not bound the GC horizon."""
    from recell.cluster.gc.roots import Roots

    Roots.compute_horizon = lambda self, epoch: epoch


def keep_epoch_after_failovers() -> None:
    """After a placement, everything counts as used by the sessions that begin before the next GC cycle."""
    from recell.cluster.gc.guard import GcGuard

    observe, get_floor, GcGuard.failover_epoch = GcGuard.observe, GcGuard.get_floor, 0
    GcGuard.get_floor = lambda self, index: max(get_floor(self, index), self.failover_epoch)

    def observe_and_raise_floor(self, state, promoted):
        if state.is_placement_epoch:
            self.failover_epoch = state.epoch
        observe(self, state, promoted=promoted)

    GcGuard.observe = observe_and_raise_floor


def block_gc_forever() -> None:
    """A GC cycle never ends."""
    import asyncio

    from recell.cluster.gc.traversal_service import TraversalService

    TraversalService._compact_storage = lambda self: asyncio.Event().wait()


def ignore_task_trees() -> None:
    """GC does not mark the tasks that a cell or a parent task used."""
    from recell.cluster.gc import tracing

    tracing._expand_task_tree = lambda *arguments: iter(())


def ignore_write_logs() -> None:
    """A node that returns with its disk receives none of the writes that it missed."""
    from recell.cluster.replication.differences import DifferenceFinder

    iterate_pages = DifferenceFinder.iterate_pages

    async def iterate_unlogged_pages(self, request):
        partition = self._tracker.placement.partitions[request.partition_index]
        if await self._fetch_logged_names(partition, request) is None:
            async for page in iterate_pages(self, request):
                yield page

    DifferenceFinder.iterate_pages = iterate_unlogged_pages


def ignore_new_roots() -> None:
    """A routine cycle does not mark from the checkpoints that are newer than the last full one."""
    from recell.cluster.gc.driver import TraversalDriver

    send_roots = TraversalDriver.send_roots
    TraversalDriver.send_roots = lambda self, roots: send_roots(
        self, roots if self.progress.counts.get("is_full") else {}
    )
