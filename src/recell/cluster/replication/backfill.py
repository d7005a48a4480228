"""Brings every replica of a recovering partition up to date, behind the client requests."""

import asyncio
import logging
from collections.abc import Callable

from recell.cluster.placement import ObjectName
from recell.cluster.replication.differences import DifferenceFinder
from recell.cluster.replication.grace import GracePeriod
from recell.cluster.replication.messages import ScanRequest, StreamKind
from recell.cluster.replication.reconciler import BlobUnreachableError, Reconciler
from recell.cluster.replication.replicator import Replicator
from recell.cluster.replication.tracker import PlacementTracker
from recell.formats.errors import RecellError, StorageFullError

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
        finder: DifferenceFinder,
        grace_period: GracePeriod,
        replicator: Replicator,
        reconciler: Reconciler,
        get_request_count: Callable[[], int],
    ) -> None:
        self.recovered_epochs: dict[int, int] = {}
        """By partition index, the finished backfills that the placement map does not show yet."""
        self.record_epochs: dict[int, int] = {}
        """The same for the backfills of records, which all precede those of blobs."""
        self.grace_period = grace_period
        self._tracker = tracker
        self._finder = finder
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
            steps = self.grace_period.select_due_steps(steps)
            if not steps:
                await self._tracker.changed.wait(_RETRY_DELAY)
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
        uncommitted_names: list[ObjectName] = []
        start_time, request_count = get_time(), self._get_request_count()
        async for names in self._finder.iterate_pages(ScanRequest(version, index, kind, b"", PAGE_SIZE)):
            if len(uncommitted_names) >= NAMES_PER_COMMIT:
                await self._replicator.commit(kind, [index], uncommitted_names)
                uncommitted_names = []
            elif uncommitted_names and names:
                await self._replicator.sync_replicas(kind, [index])
            self._tracker.check_primary([index], version)
            if kind == StreamKind.RECORDS:
                await self._reconciler.reconcile_records(names, will_reveal=False)
            else:
                await self._reconciler.reconcile_use_times(names)  # A copy gets the present time.
                try:
                    await self._reconciler.reconcile_blobs(names, is_backfill=True)
                except BlobUnreachableError as error:
                    errors.append(error)
            uncommitted_names += names
            if self._get_request_count() != request_count:
                await asyncio.sleep((get_time() - start_time) * PAUSE_RATIO)
            start_time, request_count = get_time(), self._get_request_count()
        await self._replicator.commit(kind, [index], uncommitted_names)
        self._tracker.check_primary([index], version)
        if errors:
            raise errors[0]  # The partition keeps recovering, so that the absent node remains a holder.
