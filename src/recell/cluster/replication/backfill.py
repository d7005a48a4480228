"""Brings every replica of a recovering partition up to date, behind the client requests."""

import asyncio
import logging
from collections.abc import Callable

from recell.cluster.concurrency import run_concurrently
from recell.cluster.placement import ObjectName
from recell.cluster.replication.backup import scan_versions
from recell.cluster.replication.messages import SCAN, ScanRequest, StreamKind
from recell.cluster.replication.peers import Peers
from recell.cluster.replication.reconciler import BlobUnreachableError, Reconciler
from recell.cluster.replication.replicator import Replicator
from recell.cluster.replication.tracker import PlacementTracker
from recell.formats.errors import RecellError, StorageFullError
from recell.storage.engine import StorageEngine

PAGE_SIZE = 1024
# A commit takes two rounds of fsyncs, so one covers up to this many names.
NAMES_PER_COMMIT = 16 * 1024
# While the node serves clients, the backfill pauses after each page for this multiple of its duration.
PAUSE_RATIO = 1.0

_RETRY_DELAY = 0.5
_MAX_RETRY_DELAY = 30.0

_logger = logging.getLogger(__name__)


class Backfill:
    def __init__(
        self,
        tracker: PlacementTracker,
        engine: StorageEngine,
        peers: Peers,
        replicator: Replicator,
        reconciler: Reconciler,
        get_request_count: Callable[[], int],
    ) -> None:
        self.recovered_epochs: dict[int, int] = {}
        """By partition index, the finished backfills that the placement map does not show yet."""
        self.record_epochs: dict[int, int] = {}
        """The same for the backfills of records, which all precede those of blobs."""
        self._tracker = tracker
        self._engine = engine
        self._peers = peers
        self._replicator = replicator
        self._reconciler = reconciler
        self._get_request_count = get_request_count

    async def run(self) -> None:
        while True:
            version, partitions = self._tracker.placement.version, self._tracker.placement.partitions
            epochs = {
                index: partitions[index].epoch
                for index in self._tracker.primary_indexes
                if not partitions[index].is_clean
            }
            self.recovered_epochs = dict(self.recovered_epochs.items() & epochs.items())
            self.record_epochs = dict(self.record_epochs.items() & epochs.items())
            if len(self.recovered_epochs) == len(epochs):
                await self._tracker.changed.wait()
                continue
            last_error = None
            start_time = asyncio.get_running_loop().time()
            steps = [
                (index, StreamKind.RECORDS) for index in sorted(epochs.keys() - self.record_epochs.keys())
            ]
            steps += [
                (index, StreamKind.BLOBS) for index in sorted(epochs.keys() - self.recovered_epochs.keys())
            ]
            for index, kind in steps:
                try:
                    if kind == StreamKind.RECORDS:
                        await self._recover_partition(index, kind, version)
                        self.record_epochs[index] = epochs[index]
                    elif index in self.record_epochs:
                        await self._recover_partition(index, kind, version)
                        self.recovered_epochs[index] = epochs[index]
                except RecellError as error:
                    last_error = error
            if last_error is not None:
                _logger.info("the backfill will be retried: %s", last_error)
                # These errors last until an administrator acts, and each attempt scans the partition again.
                is_blocked = isinstance(last_error, BlobUnreachableError | StorageFullError)
                duration = asyncio.get_running_loop().time() - start_time
                if version == self._tracker.placement.version:
                    await self._tracker.changed.wait(
                        _RETRY_DELAY + is_blocked * min(duration, _MAX_RETRY_DELAY)
                    )

    async def _recover_partition(self, index: int, kind: StreamKind, version: int) -> None:
        get_time = asyncio.get_running_loop().time
        errors: list[BlobUnreachableError] = []
        after: ObjectName | None = b""
        uncommitted_names: list[ObjectName] = []
        while after is not None:
            start_time, request_count = get_time(), self._get_request_count()
            request = ScanRequest(version, index, kind, after, PAGE_SIZE)
            names, after = await self._reconcile_page(request, errors)
            uncommitted_names += names
            if after is None or len(uncommitted_names) >= NAMES_PER_COMMIT:
                await self._replicator.commit(kind, [index], uncommitted_names)
                uncommitted_names = []
            elif names:
                await self._replicator.sync_replicas(kind, [index])
            if self._get_request_count() != request_count:
                await asyncio.sleep((get_time() - start_time) * PAUSE_RATIO)
        self._tracker.check_primary([index], version)
        if errors:
            raise errors[0]  # The partition keeps recovering, so that the absent node remains a holder.

    async def _reconcile_page(
        self, request: ScanRequest, errors: list[BlobUnreachableError]
    ) -> tuple[list[ObjectName], ObjectName | None]:
        """Reconcile the next page. Return its differing names, and its last name unless no page follows."""
        index, placement = request.partition_index, self._tracker.placement
        self._tracker.check_primary([index], request.version)
        partition = placement.partitions[index]
        peers = partition.record_peers if request.kind == StreamKind.RECORDS else partition.peers
        pages = await run_concurrently(self._peers.call(node_id, SCAN, request) for node_id in peers)
        local_page = scan_versions(self._engine, placement.get_prefixes(index), request)
        last_name = min(
            (max(page) for page in [local_page, *pages] if len(page) == request.limit), default=None
        )
        differing = {name for page in pages for name, _ in page.items() ^ local_page.items()}
        names = sorted(name for name in differing if last_name is None or name <= last_name)
        if request.kind == StreamKind.RECORDS:
            await self._reconciler.reconcile_records(names, will_reveal=False)
        else:
            try:
                await self._reconciler.reconcile_blobs(names, may_use_reserve=False)
            except BlobUnreachableError as error:
                errors.append(error)
        return names, last_name
