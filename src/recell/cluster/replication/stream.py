"""The ordered, retransmitted stream of writes from a primary to one backup."""

import asyncio
import collections
import dataclasses
from collections.abc import Awaitable, Callable

from recell.cluster.placement import NodeId
from recell.cluster.replication.messages import StreamKind, WriteBatch, WriteReceipt
from recell.cluster.store_messages import BLOB_BATCH_BYTES, NotPrimaryError
from recell.formats.errors import RecellError, StorageFullError

# The number of unacknowledged batches. Further writes accumulate in the next batch.
WINDOW_SIZES = {
    StreamKind.RECORDS: 2,
    StreamKind.BLOBS: 8,
    StreamKind.EPOCH_CHECKS: 2,
    StreamKind.DISK_MARKS: 2,
}

_RETRY_DELAY = 0.05


@dataclasses.dataclass
class PendingBatch:
    batch: WriteBatch
    byte_count: int = 0
    commit_position: int | None = None
    """The sender's write position at the last commit that waits for this batch. Its mark must include it."""
    outcome: WriteReceipt | StorageFullError | None = None
    finished: asyncio.Event = dataclasses.field(default_factory=asyncio.Event)

    @property
    def has_saved_marks(self) -> bool:
        return (
            bool(self.batch.disk_marks) and isinstance(self.outcome, WriteReceipt) and self.outcome.is_synced
        )

    async def wait_for_receipt(self) -> WriteReceipt:
        """Return once the backup has fsynced this batch and every earlier one of its stream."""
        await self.finished.wait()
        if self.outcome is None:
            raise NotPrimaryError(f"the epoch ended before a backup of {self.batch.sender} answered")
        if isinstance(self.outcome, StorageFullError):
            raise StorageFullError(str(self.outcome))
        return self.outcome


class WriteStream:
    """Delivers every batch, whether or not anyone still waits for it, until the stream is closed.

    `stream_id` is the placement version at creation. It orders the streams of one sender.
    `prepare_batch` is awaited once for each batch, in order, when no further write can be added to it.
    """

    def __init__(
        self,
        sender: NodeId,
        kind: StreamKind,
        stream_id: int,
        send_batch: Callable[[WriteBatch], Awaitable[WriteReceipt]],
        prepare_batch: Callable[[PendingBatch], Awaitable[None]] | None = None,
    ) -> None:
        self._header = (sender, kind, stream_id)
        self._window_size = WINDOW_SIZES[kind]
        self._send_batch = send_batch
        self._prepare_batch = prepare_batch
        self._sequence = 0
        self._unsent: collections.deque[PendingBatch] = collections.deque()
        self._senders: list[asyncio.Task[None]] = []
        self._unacknowledged: dict[int, PendingBatch] = {}
        self._last_failed_sequence = 0
        self._first_attempt_lock = asyncio.Lock()  # Its waiters resume in order.

    def open_batch(self, version: int) -> PendingBatch:
        """Return an unsent batch for placement `version`. The caller may add writes to it until it yields."""
        if self._unsent:
            pending = self._unsent[-1]
            if pending.batch.version == version and pending.byte_count < BLOB_BATCH_BYTES:
                return pending
        self._sequence += 1
        self._unsent.append(PendingBatch(WriteBatch(*self._header, self._sequence, version)))
        self._senders = [task for task in self._senders if not task.done()]
        if len(self._senders) < self._window_size:
            self._senders.append(asyncio.create_task(self._send_batches()))
        return self._unsent[-1]

    def close(self) -> None:
        for task in self._senders:
            task.cancel()
        while self._unsent:
            self._unsent.popleft().finished.set()

    async def _send_batches(self) -> None:
        while self._unsent:
            pending = self._unsent.popleft()
            self._unacknowledged[pending.batch.sequence] = pending
            try:
                pending.outcome = await self._deliver_batch(pending)
            finally:
                del self._unacknowledged[pending.batch.sequence]
                pending.finished.set()

    async def _deliver_batch(self, pending: PendingBatch) -> WriteReceipt | StorageFullError:
        batch = pending.batch
        async with self._first_attempt_lock:
            if self._prepare_batch:
                await self._prepare_batch(pending)
            await self._wait_for_failed_predecessors(batch)
        while True:
            try:
                return await self._send_batch(batch)
            except StorageFullError as error:
                return error  # The backup has applied the batch, and fsyncs it when there is space.
            except RecellError:
                self._last_failed_sequence = max(self._last_failed_sequence, batch.sequence)
                await asyncio.sleep(_RETRY_DELAY)
                await self._wait_for_failed_predecessors(batch)

    async def _wait_for_failed_predecessors(self, batch: WriteBatch) -> None:
        """The backup refuses a batch that overtakes another, and later ones would overtake it in turn."""
        while pending := self._unacknowledged.get(min(batch.sequence - 1, self._last_failed_sequence)):
            await pending.finished.wait()
