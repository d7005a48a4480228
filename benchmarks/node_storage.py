"""Throughput and latency of one node's storage, with an idle and with a CPU-bound event loop."""

import argparse
import asyncio
import contextlib
import json
import os
import random
import statistics
import tempfile
import time

import uvloop

from recell.formats.blob import create_node, encode_blob
from recell.storage.node_storage import NodeStorage

WRITER_COUNT = 4


async def occupy_event_loop() -> None:
    """Stand in for request handlers that each compute for 2 ms."""
    while True:
        deadline = time.perf_counter() + 0.002
        while time.perf_counter() < deadline:
            pass
        await asyncio.sleep(0)


async def measure_sync_latency(storage: NodeStorage) -> float:
    durations = []
    for _ in range(200):
        start = time.perf_counter()
        storage.engine.put_records([(b"\1" + os.urandom(32), bytes(100))])
        await storage.sync()
        durations.append(time.perf_counter() - start)
    return statistics.median(durations)


async def measure_blobs(storage: NodeStorage, blob_size: int, total_size: int) -> dict[str, int]:
    blobs = [encode_blob(create_node(os.urandom(blob_size))) for _ in range(total_size // blob_size)]
    batch_size = (4 << 20) // blob_size
    starts = iter(range(0, len(blobs), batch_size))

    async def write_batches() -> None:
        for start in starts:
            storage.engine.put_blobs(blobs[start : start + batch_size])
            await storage.sync()

    write_start = time.perf_counter()
    await asyncio.gather(*(write_batches() for _ in range(WRITER_COUNT)))
    write_duration = time.perf_counter() - write_start
    random.shuffle(blobs)
    read_duration = 0.0
    for start in range(0, len(blobs), batch_size):
        expected = blobs[start : start + batch_size]
        read_start = time.perf_counter()
        actual = await storage.read_blobs([blob.digest for blob in expected])
        read_duration += time.perf_counter() - read_start
        assert [blob and bytes(blob.data) for blob in actual] == [bytes(blob.data) for blob in expected]
    return {
        "write_mb_s": round(total_size / write_duration / 1e6),
        "read_mb_s": round(total_size / read_duration / 1e6),
    }


async def measure_storage(is_loop_busy: bool, total_size: int) -> dict[str, object]:
    with tempfile.TemporaryDirectory() as directory, contextlib.closing(NodeStorage(directory)) as storage:
        background = asyncio.gather(storage.run(), *([occupy_event_loop()] if is_loop_busy else []))
        result = {
            "busy_loop": is_loop_busy,
            "sync_ms": round(1000 * await measure_sync_latency(storage), 2),
            "16_kib": await measure_blobs(storage, 16 << 10, total_size),
            "1_mib": await measure_blobs(storage, 1 << 20, total_size),
        }
        background.cancel()
        with contextlib.suppress(asyncio.CancelledError):
            await background
        return result


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--mebibytes", type=int, default=256)
    parser.add_argument("--repeats", type=int, default=3)
    arguments = parser.parse_args()
    for is_loop_busy in [False, True] * arguments.repeats:
        print(json.dumps(uvloop.run(measure_storage(is_loop_busy, arguments.mebibytes << 20))), flush=True)


if __name__ == "__main__":
    main()
