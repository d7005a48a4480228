"""Index and blob throughput and latency of the replicated store, without the task scheduler."""

import argparse
import asyncio
import contextlib
import multiprocessing
import random
import time
import traceback
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

import psutil
import uvloop

from benchmarks.harness import check_equal, print_record, start_cluster, summarize_samples
from benchmarks.store_failover import list_store_nodes
from recell.cluster.config import load_config
from recell.cluster.store_client import StoreClient
from recell.formats.blob import create_node, encode_blob
from recell.formats.entry import Entry, EntryKind, make_key

LATENCY_SAMPLE_COUNT = 2000


def create_items(rng, count):
    return [
        (make_key(EntryKind.TASK, rng.randbytes(32)), Entry(b"", rng.randbytes(41))) for _ in range(count)
    ]


async def run_batches(operation, items, batch_size, depth):
    slots = asyncio.Semaphore(depth)

    async def run_batch(start):
        async with slots:
            await operation(items[start : start + batch_size])

    await asyncio.gather(*map(run_batch, range(0, len(items), batch_size)))


class CheckedOperations:
    def __init__(self, client):
        self._client = client

    async def publish(self, items):
        check_equal("published entries", await self._client.publish(items), [[entry] for _, entry in items])

    async def lookup_hit(self, items):
        entries = await self._client.lookup([key for key, _ in items])
        check_equal("entries", entries, [[entry] for _, entry in items])

    async def lookup_miss(self, items):
        """A map's first lookup. The check of each miss is part of the publish phase."""
        entries = await self._client.lookup([key for key, _ in items], is_provisional=True)
        check_equal("any entry", any(entries), False)

    async def put_blobs(self, blobs):
        await self._client.put_blobs(blobs)

    async def get_blobs(self, blobs):
        found = await self._client.get_blobs([blob.digest for blob in blobs])
        for actual, expected in zip(found, blobs, strict=True):
            check_equal("blob digest", create_node(actual.data).digest, expected.digest)


def list_phases(options):
    return ["put_blobs", "get_blobs"] if options.blob_size else ["lookup_miss", "publish", "lookup_hit"]


async def generate_load(cluster_file, options, barrier):
    rng, count = random.Random(), options.count // options.clients
    if options.blob_size:
        items = [encode_blob(create_node(rng.randbytes(options.blob_size))) for _ in range(count)]
    else:
        items = create_items(rng, count)
    with contextlib.closing(await StoreClient.connect(load_config(cluster_file))) as client:
        operations = CheckedOperations(client)
        await operations.publish(create_items(rng, 2000))  # Opens the connections.
        for phase in list_phases(options):
            await asyncio.to_thread(barrier.wait)
            await run_batches(getattr(operations, phase), items, options.batch, options.depth)
            await asyncio.to_thread(barrier.wait)


def run_client(cluster_file, options, barrier):
    try:
        uvloop.run(generate_load(cluster_file, options, barrier))
    except BaseException:
        traceback.print_exc()
        barrier.abort()


async def fetch_placement_version(cluster_file):
    """The version rises if the load causes a false failure detection."""
    with contextlib.closing(await StoreClient.connect(load_config(cluster_file))) as client:
        return client.routes.version


def measure_throughput(cluster_file, options):
    stores = (
        [] if options.cluster else [psutil.Process(node["pid"]) for node in list_store_nodes(cluster_file)]
    )

    def get_cpu_time():
        return sum(sum(process.cpu_times()[:2]) for process in stores)

    with multiprocessing.Manager() as manager, ProcessPoolExecutor(options.clients) as executor:
        barrier = manager.Barrier(options.clients + 1)
        for _ in range(options.clients):
            executor.submit(run_client, cluster_file, options, barrier)
        for phase in list_phases(options):
            barrier.wait()
            start_time, start_cpu_time = time.perf_counter(), get_cpu_time()
            if phase == "publish" and options.kill_after:
                time.sleep(options.kill_after)
                start_cpu_time -= sum(stores[-1].cpu_times()[:2])
                stores.pop().kill()
            barrier.wait()
            duration = time.perf_counter() - start_time
            print_record(
                f"store_{phase}",
                placement_version=uvloop.run(fetch_placement_version(cluster_file)),
                wall_s=round(duration, 3),
                items_per_s=round(options.count / duration),
                mb_per_s=round(options.count * options.blob_size / duration / 1e6),
                store_cpu_us_per_item=round((get_cpu_time() - start_cpu_time) / options.count * 1e6, 2),
            )


async def measure_latency(cluster_file):
    items = create_items(random.Random(), LATENCY_SAMPLE_COUNT)
    with contextlib.closing(await StoreClient.connect(load_config(cluster_file))) as client:
        for phase in ("publish", "lookup_hit"):
            samples = []
            for item in items:
                start_time = time.perf_counter()
                await getattr(CheckedOperations(client), phase)([item])
                samples.append((time.perf_counter() - start_time) * 1e3)
            print_record(f"store_{phase}_latency", milliseconds=summarize_samples(samples))


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--cluster", type=Path, help="cluster file; default: start a local cluster")
    parser.add_argument("--stores", type=int, default=3)
    parser.add_argument("--clients", type=int, default=4, help="client processes")
    parser.add_argument("--count", type=int, default=2_400_000, help="keys or blobs in all")
    parser.add_argument("--batch", type=int, default=40_000, help="items per client call")
    parser.add_argument("--depth", type=int, default=4, help="calls in flight per client")
    parser.add_argument("--blob-size", type=int, default=0, help="bytes per blob; default: use the index")
    parser.add_argument("--kill-after", type=float, help="seconds of publishing before a local store dies")
    parser.add_argument("--latency", action="store_true", help="time single-key requests instead")
    options = parser.parse_args()
    with contextlib.ExitStack() as resources:
        cluster_file = options.cluster or (
            resources.enter_context(start_cluster(options.stores, 0)) / "cluster" / "cluster.toml"
        )
        if options.latency:
            uvloop.run(measure_latency(cluster_file))
        else:
            measure_throughput(cluster_file, options)


if __name__ == "__main__":
    main()
