"""Fills a cluster's index with entries, then times and checks lookups of the oldest ones.

Run `benchmarks.load` before and after it to see what the size of the index costs per task.
"""

import argparse
import contextlib
import random
import time
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

import uvloop

from benchmarks.harness import print_record, summarize_samples
from benchmarks.store_throughput import CheckedOperations, create_items
from recell.cluster.config import load_config
from recell.cluster.store_client import StoreClient

BATCH_SIZE = 40_000
TIMED_BATCH_COUNT = 5
# Idle nodes move recent entries from memory to their index within this many seconds.
FLUSH_DELAY = 10


def create_batch(seed: int):
    return create_items(random.Random(seed), BATCH_SIZE)


async def time_batches(cluster_file: Path, operation: str, seeds: range) -> list[float]:
    samples = []
    with contextlib.closing(await StoreClient.connect(load_config(cluster_file))) as client:
        await CheckedOperations(client).lookup_miss(create_items(random.Random(), 2000))  # Connects.
        for items in map(create_batch, seeds):
            start_time = time.perf_counter()
            await getattr(CheckedOperations(client), operation)(items)
            samples.append(time.perf_counter() - start_time)
    return samples


def publish_batches(cluster_file: Path, seeds: range) -> list[float]:
    return uvloop.run(time_batches(cluster_file, "publish", seeds))


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("cluster_file", type=Path)
    parser.add_argument("--count", type=int, default=100_000_000)
    parser.add_argument("--clients", type=int, default=8, help="client processes")
    options = parser.parse_args()
    first_seed, start_time = random.getrandbits(60), time.perf_counter()
    seeds = range(first_seed, first_seed + options.count // BATCH_SIZE)
    with ProcessPoolExecutor(options.clients) as pool:
        shares = [seeds[index :: options.clients] for index in range(options.clients)]
        list(pool.map(publish_batches, [options.cluster_file] * options.clients, shares))
    print_record(
        "index_fill", entries=len(seeds) * BATCH_SIZE, wall_s=round(time.perf_counter() - start_time)
    )
    time.sleep(FLUSH_DELAY)
    samples = uvloop.run(time_batches(options.cluster_file, "lookup_hit", seeds[:TIMED_BATCH_COUNT]))
    print_record("index_hits", keys=BATCH_SIZE, wall_s=summarize_samples(samples))
