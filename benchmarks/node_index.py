"""Durable inserts and lookups on one node's index as it grows.

100 million entries with two replicas on 32 store nodes are 6.25 million per node.
"""

import argparse
import asyncio
import contextlib
import random
import tempfile
import time
from pathlib import Path

import psutil
import uvloop
from blake3 import blake3

from benchmarks.harness import check_equal, print_record
from recell.storage.engine import StorageEngine
from recell.storage.node_storage import NodeStorage

BATCH_SIZE = 500
WRITER_COUNT = 4
LOOKUP_COUNT = 400_000
FAN_OUT_SIZE = 1000


def make_key(number: int) -> bytes:
    return b"\1" + blake3(number.to_bytes(8)).digest()


def make_record(key: bytes) -> bytes:
    return blake3(key).digest(150)


async def measure_inserts(storage: NodeStorage, numbers: range) -> dict[str, float]:
    starts, latencies, setup_seconds = iter(numbers[::BATCH_SIZE]), [], []

    async def insert_batches() -> None:
        for start in starts:
            setup_start = time.perf_counter()
            keys = list(map(make_key, range(start, min(start + BATCH_SIZE, numbers.stop))))
            records = [(key, make_record(key)) for key in keys]
            batch_start = time.perf_counter()
            setup_seconds.append(batch_start - setup_start)
            check_equal("a new key exists", any(storage.engine.get_records(keys)), False)
            storage.engine.put_records(records)
            await storage.sync()
            latencies.append(time.perf_counter() - batch_start)

    start_time, start_bytes = time.perf_counter(), psutil.Process().io_counters().write_chars
    await asyncio.gather(*(insert_batches() for _ in range(WRITER_COUNT)))
    backlog = storage.engine.table.unflushed_row_count
    await storage.flush_index()
    latencies.sort()
    return {
        "inserts_per_s": round(len(numbers) / (time.perf_counter() - start_time - sum(setup_seconds))),
        "insert_p99_ms": round(1000 * latencies[len(latencies) * 99 // 100]),
        "insert_max_ms": round(1000 * latencies[-1]),
        "unflushed_rows": backlog,
        "written_bytes_per_insert": (psutil.Process().io_counters().write_chars - start_bytes)
        // len(numbers),
    }


def measure_lookups(engine: StorageEngine, numbers: list[int], entry_count: int) -> int:
    seconds = 0.0
    for start in range(0, len(numbers), BATCH_SIZE):
        keys = list(map(make_key, numbers[start : start + BATCH_SIZE]))
        start_time = time.perf_counter()
        records = engine.get_records(keys)
        seconds += time.perf_counter() - start_time
        check_equal(
            "records", records, [make_record(key) if numbers[start] < entry_count else None for key in keys]
        )
    return round(len(numbers) / seconds)


def draw_popular_numbers(entry_count: int) -> list[int]:
    """Return the entries of fan-outs that are drawn with Zipf popularity."""
    starts = range(0, entry_count - FAN_OUT_SIZE + 1, FAN_OUT_SIZE)
    weights = [1 / (rank + 1) for rank in range(len(starts))]
    chosen = random.choices(starts, weights, k=LOOKUP_COUNT // FAN_OUT_SIZE)
    return [number for start in chosen for number in range(start, start + FAN_OUT_SIZE)]


async def measure_growth(entry_counts: list[int]) -> None:
    with tempfile.TemporaryDirectory() as directory, contextlib.closing(NodeStorage(directory)) as storage:
        background = asyncio.create_task(storage.run())
        for previous, count in zip([0, *entry_counts], entry_counts, strict=False):
            print_record(
                "node_index",
                entries=count,
                **await measure_inserts(storage, range(previous, count)),
                hits_per_s=measure_lookups(storage.engine, draw_popular_numbers(count), count),
                misses_per_s=measure_lookups(storage.engine, list(range(count, count + LOOKUP_COUNT)), count),
                index_mb=sum(path.stat().st_size for path in Path(directory, "index").iterdir()) // 10**6,
            )
        background.cancel()


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--entries", type=int, nargs="+", default=[40_000, 1_000_000, 5_250_000, 6_250_000])
    uvloop.run(measure_growth(parser.parse_args().entries))
