"""Durable inserts, lookups and the restart of one store node as its index grows.

    python -m benchmarks.node_index --entries 3000000 30000000

Every tenth entry has a blob. The directory must be on a disk (set TMPDIR), and needs 400 bytes per entry.
For an index of twice the memory, half of its pages are dropped from the page cache.
"""

import argparse
import asyncio
import contextlib
import ctypes
import mmap
import os
import random
import tempfile
import time
from collections.abc import AsyncIterator, Sequence
from pathlib import Path

import psutil
import uvloop
from blake3 import blake3

from benchmarks.harness import check_equal, print_record
from recell.formats.blob import create_node, encode_blob
from recell.formats.system_calls import libc
from recell.storage.node_storage import NodeStorage

BATCH_SIZE = 500
WRITER_COUNT = 4
READER_COUNT = 2
ENTRIES_PER_BLOB = 10
FAN_OUT_SIZE = 1000
POPULAR_LOOKUP_COUNT = 400_000
WARMUP_LOOKUP_COUNT = 300_000
# Few enough that they bring only a small part of the dropped pages back.
UNIFORM_LOOKUP_COUNT = 20_000
# The largest unit of the page cache.
EVICTION_SIZE = 2 << 20


def make_key(number: int) -> bytes:
    return b"\1" + blake3(number.to_bytes(8)).digest()


def make_record(key: bytes) -> bytes:
    return (3 * key)[:86]


@contextlib.asynccontextmanager
async def open_storage(directory: Path) -> AsyncIterator[NodeStorage]:
    with contextlib.closing(NodeStorage(directory)) as storage:
        background = asyncio.create_task(storage.run())
        yield storage
        background.cancel()
        await asyncio.wait([background])


async def read_records(storage: NodeStorage, keys: Sequence[bytes]) -> list[bytes | None]:
    await storage.prefetch_rows(keys)
    return storage.engine.get_records(keys)


async def wait_until_idle(storage: NodeStorage) -> None:
    await asyncio.sleep(1)
    while storage.is_updating_index:
        await asyncio.sleep(1)


async def measure_inserts(storage: NodeStorage, numbers: range) -> dict[str, float]:
    starts, latencies, backlogs, setup_seconds = iter(numbers[::BATCH_SIZE]), [], [], []

    async def insert_batches() -> None:
        for start in starts:
            setup_start = time.thread_time()
            keys = list(map(make_key, range(start, min(start + BATCH_SIZE, numbers.stop))))
            records = [(key, make_record(key)) for key in keys]
            blobs = [encode_blob(create_node(key)) for key in keys[::ENTRIES_PER_BLOB]]
            setup_seconds.append(time.thread_time() - setup_start)
            batch_start = time.perf_counter()
            check_equal("a new key exists", any(await read_records(storage, keys)), False)
            storage.engine.put_blobs(blobs)
            storage.engine.put_records(records)
            await storage.sync()
            latencies.append(time.perf_counter() - batch_start)
            backlogs.append(storage.engine.table.unflushed_row_count)

    def get_index_writes() -> int:
        return psutil.Process().io_counters().write_chars - storage.engine.files.get_used_bytes()

    start_time, start_bytes = time.process_time(), get_index_writes()
    await asyncio.gather(*(insert_batches() for _ in range(WRITER_COUNT)))
    await storage.flush_index()
    await wait_until_idle(storage)
    latencies.sort()
    return {
        "insert_cpu_us": round(
            1e6 * (time.process_time() - start_time - sum(setup_seconds)) / len(numbers), 1
        ),
        "insert_p99_ms": round(1000 * latencies[len(latencies) * 99 // 100]),
        "insert_max_ms": round(1000 * latencies[-1]),
        "max_unflushed_rows": max(backlogs),
        "index_bytes_per_insert": (get_index_writes() - start_bytes) // len(numbers),
    }


async def measure_lookups(storage: NodeStorage, numbers: list[int], entry_count: int) -> dict[str, float]:
    """Also return the longest time for which the event loop could serve no other request."""
    keys = list(map(make_key, numbers))
    starts, records, max_delay = iter(range(0, len(keys), BATCH_SIZE)), [None] * len(keys), 0.0

    async def read_batches() -> None:
        for start in starts:
            records[start : start + BATCH_SIZE] = await read_records(
                storage, keys[start : start + BATCH_SIZE]
            )
            await asyncio.sleep(0)

    start_time, start_cpu_time = time.perf_counter(), time.process_time()
    readers = asyncio.gather(*(read_batches() for _ in range(READER_COUNT)))
    while not readers.done():
        wait_start = time.perf_counter()
        await asyncio.wait([readers], timeout=0.001)
        max_delay = max(max_delay, time.perf_counter() - wait_start)
    seconds, cpu_seconds = time.perf_counter() - start_time, time.process_time() - start_cpu_time
    await readers
    check_equal("records", records, [make_record(key) if numbers[0] < entry_count else None for key in keys])
    return {
        "per_s": round(len(keys) / seconds),
        "cpu_us": round(1e6 * cpu_seconds / len(keys), 1),
        "max_delay_ms": round(1000 * max_delay),
    }


def draw_popular_numbers(entry_count: int) -> list[int]:
    """Return the entries of fan-outs that are drawn with Zipf popularity."""
    starts = range(0, entry_count - FAN_OUT_SIZE + 1, FAN_OUT_SIZE)
    weights = [1 / (rank + 1) for rank in range(len(starts))]
    chosen = random.choices(starts, weights, k=POPULAR_LOOKUP_COUNT // FAN_OUT_SIZE)
    return [number for start in chosen for number in range(start, start + FAN_OUT_SIZE)]


def release_mappings(directory: Path) -> None:
    """The kernel drops no page that this process has mapped."""
    for line in Path("/proc/self/maps").read_text().splitlines():
        if str(directory.resolve()) in line:
            start, end = (int(address, 16) for address in line.split()[0].split("-"))
            libc.madvise(ctypes.c_void_p(start), ctypes.c_size_t(end - start), mmap.MADV_DONTNEED)


def set_cached_fraction(directory: Path, fraction: float) -> None:
    for path in filter(Path.is_file, directory.iterdir()):
        with open(path, "rb", buffering=0) as file:
            for offset in range(0, path.stat().st_size, EVICTION_SIZE):
                os.pread(file.fileno(), EVICTION_SIZE, offset)
            for offset in range(0, path.stat().st_size, EVICTION_SIZE):
                if random.random() >= fraction:
                    os.posix_fadvise(file.fileno(), offset, EVICTION_SIZE, os.POSIX_FADV_DONTNEED)


async def measure_reads(directory: Path, entry_count: int) -> None:
    index_directory = directory / "index"
    set_cached_fraction(index_directory, 0)
    start_time = time.perf_counter()
    async with open_storage(directory) as storage:
        print_record(
            "uncached_start",
            entries=entry_count,
            wall_s=round(time.perf_counter() - start_time, 2),
            index_mb=sum(path.stat().st_size for path in index_directory.iterdir()) // 10**6,
        )
        await wait_until_idle(storage)
        print_record("verified", entries=entry_count, wall_s=round(time.perf_counter() - start_time))
        # The first read of each mapped page costs a minor fault.
        await measure_lookups(storage, random.choices(range(entry_count), k=WARMUP_LOOKUP_COUNT), entry_count)
        for name, numbers, cached_fraction in [
            ("misses", list(range(entry_count, entry_count + UNIFORM_LOOKUP_COUNT)), 1),
            ("uniform_hits", random.sample(range(entry_count), UNIFORM_LOOKUP_COUNT), 1),
            ("popular_hits", draw_popular_numbers(entry_count), 1),
            ("uniform_hits", random.sample(range(entry_count), UNIFORM_LOOKUP_COUNT), 0.5),
            ("popular_hits", draw_popular_numbers(entry_count), 0.5),
        ]:
            if cached_fraction < 1:
                release_mappings(index_directory)
            set_cached_fraction(index_directory, cached_fraction)
            result = await measure_lookups(storage, numbers, entry_count)
            print_record(name, entries=entry_count, cached_fraction=cached_fraction, **result)


async def measure_growth(directory: Path, entry_counts: list[int]) -> None:
    for previous_count, entry_count in zip([0, *entry_counts], entry_counts, strict=False):
        async with open_storage(directory) as storage:
            result = await measure_inserts(storage, range(previous_count, entry_count))
            print_record("inserts", entries=entry_count, **result)
        await measure_reads(directory, entry_count)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--entries", type=int, nargs="+", default=[300_000, 3_000_000])
    with tempfile.TemporaryDirectory() as temporary_directory:
        uvloop.run(measure_growth(Path(temporary_directory), parser.parse_args().entries))
