"""The storage engine on an event loop: group fsync, index flushes and reads on threads."""

import asyncio
import contextlib
import functools
import logging
import math
import os
import sys
from collections.abc import Callable, Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import TypeVar

from recell.formats.batches import split_by_length
from recell.formats.blob import Blob
from recell.formats.digest import Buffer, Digest
from recell.formats.errors import CorruptDataError, StorageFullError
from recell.formats.memory import retain_freed_buffers
from recell.formats.pack import RECORD_HEADER_SIZE, get_record_size, parse_record_header
from recell.storage.durability import is_disk_full
from recell.storage.engine import StorageEngine
from recell.storage.files import PackDirectory
from recell.storage.index import UncachedReadError
from recell.storage.index_updates import MAINTENANCE_INTERVAL, IndexUpdater, raise_unless_exhausted
from recell.storage.latency import LatencyWindow
from recell.storage.pacing import IterationBudget, Pacer
from recell.storage.reads import UnreadableBlobsError, parse_records, read_records
from recell.storage.register import DurableRegister
from recell.storage.rows import Location, make_row_keys
from recell.storage.run_index import RunIndex
from recell.storage.run_merging import MAX_PENDING_READS

BACKLOG_POLL_INTERVAL = 0.01
# After this many attempts a read blocks the event loop, so that it ends even if its pages are evicted.
MAX_INDEX_READ_ATTEMPTS = 8
DISK_THREAD_COUNT = 16
# Larger reads take turns, in steps of this many blobs.
BLOBS_PER_READ_STEP = 64
# A small request needs about this many iterations of the event loop, so it waits for about one step.
ITERATIONS_PER_READ_STEP = 12
# Smaller blobs verify faster on the event loop, because a thread must reacquire the GIL for each one.
MIN_THREADED_BLOB_SIZE = 128 << 10
# A busy event loop retakes the GIL more often than every 5 ms, the default interval, so a disk thread's
# request for it would never time out (journal/storage-log.md).
GIL_SWITCH_INTERVAL = 0.0002
# A larger commit counts with its duration per this many bytes, so that bulk writes do not look slow.
LATENCY_UNIT_BYTES = 4 << 20

T = TypeVar("T")

_logger = logging.getLogger(__name__)


class AsyncStorage:
    """Makes the writes to `engine` durable in the background while `run` is running."""

    def __init__(self, engine: StorageEngine) -> None:
        self.engine = engine
        self.pacer = Pacer()
        self.durable_register = DurableRegister(engine.files, self.run_blocking)
        # Called whenever `engine.durable_position` advances.
        self.on_durable: Callable[[], None] = lambda: None
        # Blobs whose reads failed, until the caller removes them to copy them from another node.
        self.unreadable_digests: set[Digest] = set()
        self._read_budget = IterationBudget(BLOBS_PER_READ_STEP, ITERATIONS_PER_READ_STEP)
        self._waiters: list[tuple[int, asyncio.Future[None]]] = []
        self._commit_requested = asyncio.Event()
        self._index_updater = IndexUpdater(engine, self.pacer, lambda function: self.run_blocking(function))
        self._commit_count = 0
        self._commit_latencies = LatencyWindow()
        self._commit_start_time = math.inf
        engine.on_write = self._commit_requested.set

    async def run_blocking(self, function: Callable[[], T]) -> T:
        """Run disk I/O off the event loop."""
        return await asyncio.to_thread(function)

    async def run(self) -> None:
        """Run until cancelled. Raises if the disk fails or the index is corrupt: the node must exit."""
        tasks = list(
            map(
                asyncio.create_task,
                [self._commit_groups(), self._index_updater.run(), self.durable_register.run()],
            )
        )
        try:
            await asyncio.gather(*tasks)
        finally:
            for task in tasks:
                task.cancel()

    async def sync(self, position: int | None = None) -> None:
        """Return when every earlier write is durable, or those up to the engine's write `position`.

        After StorageFullError the writes stay visible, and become durable when there is space.
        """
        if self.engine.table.corruption is not None:
            raise self.engine.table.corruption  # It may have interrupted a write.
        position = self.engine.write_position if position is None else position
        if self.engine.durable_position < position:
            future = asyncio.get_running_loop().create_future()
            self._waiters.append((position, future))
            self._commit_requested.set()
            await future

    @property
    def is_updating_index(self) -> bool:
        return self._index_updater.is_updating

    def measure_commit_latency(self) -> float:
        """Return the recent duration of a durable write, in seconds."""
        now = asyncio.get_running_loop().time()
        return self._commit_latencies.compute_median(now, self._get_pending_latency(now))

    async def read_index(self, read: Callable[[], T]) -> T:
        """Return the result of `read`, which only reads the engine's rows. It waits for the disk on a thread.

        `read` may be called several times. The caller resumes without a suspension after the last call.
        """
        for _ in range(MAX_INDEX_READ_ATTEMPTS):
            try:
                return self._read_cached_rows(read)
            except UncachedReadError as error:
                await self.run_blocking(error.load_blocks)
        return read()

    async def prefetch_rows(self, names: Sequence[bytes]) -> None:
        """Bring the rows of keys or digests into memory, so that reading them does not wait for the disk."""
        keys, table = make_row_keys(names), self.engine.table
        try:
            self._read_cached_rows(lambda: table.get(keys))
        except UncachedReadError as error:
            await self.run_blocking(error.load_blocks)
            for batch in split_by_length(keys, MAX_PENDING_READS):
                await self.read_index(functools.partial(table.get, batch))

    async def read_blobs(self, digests: Sequence[Digest], size: float = math.inf) -> list[Blob | None]:
        """Return each verified blob, or None if it is absent or corrupt.

        The result ends with the blob that brings it to `size` bytes. Raises UnreadableBlobsError.
        """
        blobs: list[Blob | None] = []
        for batch in split_by_length(digests, BLOBS_PER_READ_STEP):
            if len(digests) > BLOBS_PER_READ_STEP:
                await self._read_budget.acquire(len(batch))
            batch_blobs = await self._read_batch(batch, size)
            blobs += batch_blobs
            size -= sum(map(get_record_size, filter(None, batch_blobs)))
            if size <= 0 or len(batch_blobs) < len(batch):
                break
        return blobs

    async def read_children(self, digests: Sequence[Digest]) -> dict[Digest, bytes]:
        """Return the packed child digests of each stored blob, without reading its data."""
        await self.prefetch_rows(digests)
        blobs, locations = self.engine.locate_blobs(digests)
        children = {digest: blob.children for digest, blob in blobs.items()}
        headers = {}
        for digest, location in locations.items():
            if location.children_size:
                headers[digest] = location._replace(size=RECORD_HEADER_SIZE + location.children_size)
            else:
                children[digest] = b""
        for digest, record in (await self._read_records(headers)).items():
            with contextlib.suppress(CorruptDataError):
                if (header := parse_record_header(record)).digest == digest:
                    children[digest] = header.children
        # An unreadable header has moved or is corrupt. A full read tells which.
        reread = await self.read_blobs([digest for digest in headers if digest not in children])
        return children | {blob.digest: blob.children for blob in reread if blob}

    async def flush_index(self) -> None:
        await self._index_updater.flush_index()

    async def shrink_index(self) -> None:
        await self._index_updater.shrink_index()

    def get_metrics(self) -> dict[str, float]:
        return {
            "storage_pack_bytes": self.engine.files.get_used_bytes(),
            "storage_free_bytes": self.engine.files.get_free_bytes(),
            "storage_corrupt_blobs": len(self.engine.corrupt_digests),
            "storage_fsyncs_total": self._commit_count,
        }

    def _read_cached_rows(self, read: Callable[[], T]) -> T:
        self.engine.table.is_cached_only = True
        try:
            return read()
        finally:
            self.engine.table.is_cached_only = False

    async def _read_batch(self, digests: Sequence[Digest], size: float) -> list[Blob | None]:
        prefix, blobs, locations = await self.read_index(lambda: self.engine.locate_prefix(digests, size))
        while locations:
            intact_blobs = await self._read_intact_blobs(locations)
            blobs |= intact_blobs
            if len(intact_blobs) == len(locations):
                break
            # Compaction may have moved a blob during the read.
            moved_blobs, remaining = self.engine.locate_blobs(
                [item for item in locations if item not in blobs]
            )
            if unreadable := dict(remaining.items() & locations.items()):
                self.unreadable_digests.update(unreadable)
                message = (
                    f"A store node's disk fails to read {min(unreadable.values()).pack:08d}.pack; "
                    "if the error persists and no other copy exists, see docs/storage.md"
                )
                _logger.error("%s", message)
                raise UnreadableBlobsError(message)
            blobs, locations = blobs | moved_blobs, remaining
        return list(map(blobs.get, prefix))

    async def _read_intact_blobs(self, locations: dict[Digest, Location]) -> dict[Digest, Blob]:
        """Also drop the blobs that were read successfully and are corrupt."""
        if sum([location.size for location in locations.values()]) < len(locations) * MIN_THREADED_BLOB_SIZE:
            blobs, corrupt_digests = parse_records(await self._read_records(locations))
        else:
            blobs, corrupt_digests = await self.run_blocking(
                lambda: parse_records(read_records(self.engine.files.read, locations))
            )
        if corrupt_digests:
            self.engine.drop_corrupt_blobs({digest: locations[digest] for digest in corrupt_digests})
        return blobs

    async def _read_records(self, locations: dict[Digest, Location]) -> dict[Digest, Buffer]:
        files = self.engine.files
        cached = read_records(files.read_cached, locations)
        records = {digest: data for digest, data in cached.items() if len(data) == locations[digest].size}
        uncached = {digest: location for digest, location in locations.items() if digest not in records}
        if uncached:
            records |= await self.run_blocking(functools.partial(read_records, files.read, uncached))
        return records

    def _get_pending_latency(self, now: float) -> float:
        return (now - self._commit_start_time) / max(1.0, self.engine.commit_size / LATENCY_UNIT_BYTES)

    async def _commit_groups(self) -> None:
        while True:
            if self.engine.durable_position == self.engine.write_position:
                self._commit_requested.clear()
                await self._commit_requested.wait()
                continue
            if self._index_updater.is_backlogged:
                if self._index_updater.is_disk_full:
                    self._fail_waiters(StorageFullError("A store node's disk has no space for its index"))
                await asyncio.sleep(BACKLOG_POLL_INTERVAL)
                continue
            try:
                await self._write_group()
            except OSError as error:
                raise_unless_exhausted(error)
                if is_disk_full(error):
                    self._fail_waiters(StorageFullError(f"A store node's disk is full: {error}"))
                await asyncio.sleep(MAINTENANCE_INTERVAL)
                continue
            self.engine.finish_commit()
            self._commit_count += 1
            self._wake_waiters()
            self.on_durable()

    async def _write_group(self) -> None:
        write_group, get_time = self.engine.begin_commit(), asyncio.get_running_loop().time
        self._commit_start_time = get_time()
        try:
            await self.run_blocking(write_group)
            now = get_time()
            self._commit_latencies.add_sample(self._get_pending_latency(now), now)
        finally:
            self._commit_start_time = math.inf

    def _wake_waiters(self) -> None:
        for position, future in self._waiters:
            if position <= self.engine.durable_position and not future.done():
                future.set_result(None)
        self._waiters = [waiter for waiter in self._waiters if not waiter[1].done()]

    def _fail_waiters(self, error: StorageFullError) -> None:
        for _, future in self._waiters:
            if not future.done():
                future.set_exception(error)
        self._waiters = []


class NodeStorage(AsyncStorage):
    """The storage in one data directory. Construction blocks while it recovers from a crash."""

    def __init__(self, directory: str | os.PathLike[str]) -> None:
        with contextlib.ExitStack() as resources:
            files = resources.enter_context(contextlib.closing(PackDirectory(Path(directory, "packs"))))
            self._index = resources.enter_context(contextlib.closing(RunIndex(Path(directory, "index"))))
            super().__init__(StorageEngine(files, self._index))
            self._resources = resources.pop_all()
        self._executor = ThreadPoolExecutor(DISK_THREAD_COUNT, "recell-disk")
        sys.setswitchinterval(GIL_SWITCH_INTERVAL)
        retain_freed_buffers()

    async def run_blocking(self, function: Callable[[], T]) -> T:
        return await asyncio.get_running_loop().run_in_executor(self._executor, function)

    def close(self) -> None:
        """Release the directory, after `run` has ended. After a failed read, the next start checks more."""
        self._executor.shutdown()
        if self.engine.table.corruption is not None:
            self._index.mark_suspect()
        self._resources.close()
