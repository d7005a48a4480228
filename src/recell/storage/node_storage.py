"""The storage engine on an event loop: group fsync, index flushes and reads on threads."""

import asyncio
import contextlib
import errno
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
from recell.storage.engine import StorageEngine
from recell.storage.files import PackDirectory
from recell.storage.index import LmdbIndex, Steps
from recell.storage.latency import LatencyWindow
from recell.storage.pacing import IterationBudget, Pacer
from recell.storage.reads import UnreadableBlobsError, parse_records, read_records
from recell.storage.register import DurableRegister
from recell.storage.rows import Location

MAX_UNFLUSHED_ROWS = 200_000
MAX_UNFLUSHED_PACKS = 16
MAINTENANCE_INTERVAL = 0.5
IDLE_INTERVALS_BEFORE_FLUSH = 6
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
        self._index_lock = asyncio.Lock()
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
                [self._commit_groups(), self._maintain_index(), self.durable_register.run()],
            )
        )
        try:
            await asyncio.gather(*tasks)
        finally:
            for task in tasks:
                task.cancel()

    async def sync(self) -> None:
        """Return when every earlier write is durable.

        After StorageFullError the writes stay visible, and become durable when there is space.
        """
        if self.engine.table.corruption is not None:
            raise self.engine.table.corruption  # It may have interrupted a write.
        if self.engine.durable_position < self.engine.write_position:
            future = asyncio.get_running_loop().create_future()
            self._waiters.append((self.engine.write_position, future))
            self._commit_requested.set()
            await future

    @property
    def is_updating_index(self) -> bool:
        return self._index_lock.locked()

    def measure_commit_latency(self) -> float:
        """Return the recent duration of a durable write, in seconds."""
        now = asyncio.get_running_loop().time()
        return self._commit_latencies.compute_median(now, self._get_pending_latency(now))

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
        await self._update_index(self.engine.table.flush())

    async def shrink_index(self) -> None:
        files = self.engine.files
        await self._update_index(
            self.engine.index.shrink(files.get_free_bytes(), sum(files.list_packs().values()))
        )

    def get_metrics(self) -> dict[str, float]:
        return {
            "storage_pack_bytes": sum(self.engine.files.list_packs().values()),
            "storage_free_bytes": self.engine.files.get_free_bytes(),
            "storage_corrupt_blobs": len(self.engine.corrupt_digests),
            "storage_fsyncs_total": self._commit_count,
        }

    async def _update_index(self, steps: Steps) -> None:
        async with self._index_lock:
            with contextlib.closing(steps):
                for step in steps:
                    if step is not None:
                        await self._run_to_completion(step)
                    elif self.engine.table.unflushed_row_count < MAX_UNFLUSHED_ROWS:
                        await self.pacer.pause()
                    else:
                        await asyncio.sleep(0)

    async def _run_to_completion(self, function: Callable[[], object]) -> None:
        """Delay cancellation until the thread returns, so that the index never has two writers."""
        call = asyncio.ensure_future(self.run_blocking(function))
        try:
            await asyncio.shield(call)
        except asyncio.CancelledError:
            await asyncio.wait([call])
            raise

    async def _read_batch(self, digests: Sequence[Digest], size: float) -> list[Blob | None]:
        digests, blobs, locations = self.engine.locate_prefix(digests, size)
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
        return list(map(blobs.get, digests))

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
            try:
                await self._write_group()
            except OSError as error:
                _raise_unless_disk_full(error)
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

    async def _maintain_index(self) -> None:
        table = self.engine.table
        idle_interval_count = 0
        while table.corruption is None:
            position = table.durable_position
            await asyncio.sleep(MAINTENANCE_INTERVAL)
            idle_interval_count = idle_interval_count + 1 if position == table.durable_position else 0
            if (
                table.unflushed_row_count >= MAX_UNFLUSHED_ROWS
                or table.durable_position.pack - table.flushed_position.pack >= MAX_UNFLUSHED_PACKS
                or (table.unflushed_row_count and idle_interval_count >= IDLE_INTERVALS_BEFORE_FLUSH)
            ):
                try:
                    await self.flush_index()
                except OSError as error:
                    _raise_unless_disk_full(error)
        raise table.corruption


class NodeStorage(AsyncStorage):
    """The storage in one data directory. Construction blocks while it recovers from a crash."""

    def __init__(self, directory: str | os.PathLike[str]) -> None:
        with contextlib.ExitStack() as resources:
            files = resources.enter_context(contextlib.closing(PackDirectory(Path(directory, "packs"))))
            self._index = resources.enter_context(contextlib.closing(LmdbIndex(Path(directory, "index"))))
            self._corruption_marker = Path(directory, "index", "corrupt")
            if self._corruption_marker.exists():
                self._index.clear()
            super().__init__(StorageEngine(files, self._index))
            self._resources = resources.pop_all()
        self._executor = ThreadPoolExecutor(DISK_THREAD_COUNT, "recell-disk")
        sys.setswitchinterval(GIL_SWITCH_INTERVAL)
        retain_freed_buffers()

    async def run_blocking(self, function: Callable[[], T]) -> T:
        return await asyncio.get_running_loop().run_in_executor(self._executor, function)

    def close(self) -> None:
        """Release the directory, after `run` has ended. A corrupt index is rebuilt at the next start."""
        self._executor.shutdown()
        if self.engine.table.corruption is not None:
            try:
                self._corruption_marker.touch()
            except OSError:
                self._index.clear()
        self._resources.close()


def _raise_unless_disk_full(error: OSError) -> None:
    if error.errno not in (errno.ENOSPC, errno.EDQUOT):
        raise error
    _logger.warning("Disk is full; the write will be retried: %s", error)
