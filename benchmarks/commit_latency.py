"""The wait for a commit of small results while workers' messages saturate one of the store nodes.

The workers only pull, each again as soon as it has its answer, as in the burst of a proxy's map.
The store nodes of CLUSTER_FILE must be running, with no workers.
"""

import argparse
import asyncio
import contextlib
import multiprocessing
import os
import time

import uvloop

from benchmarks.harness import print_record, summarize_samples
from benchmarks.routed_edits.__main__ import fetch_statuses
from recell.cluster.config import load_config
from recell.cluster.store_client import StoreClient
from recell.execution import protocol
from recell.fingerprint.values import serialize
from recell.formats.blob import encode_blob
from recell.formats.entry import KEY_SIZE, Entry, EntryKind
from recell.formats.merkle import build_tree
from recell.rpc.pool import ConnectionPool
from recell.server.process_resources import raise_descriptor_limit

RESULT_SIZE = 1200


def run_workers(cluster_file: str, worker_count: int, barrier) -> None:
    async def start_worker() -> ConnectionPool:
        pool, request = ConnectionPool(config.credential), protocol.PullRequest(1)
        pool.register(protocol.GRANT, lambda _, peer: peer.notify(protocol.PULL, request))
        pool.register(protocol.WAKE, lambda *_: None)
        info = protocol.WorkerInfo(os.urandom(8).hex(), 1, {})
        await pool.call(address, protocol.REGISTER_WORKER, info)
        return pool

    async def pull_forever() -> None:
        pools = [await start_worker() for _ in range(worker_count)]
        barrier.wait()
        for pool in pools:
            (await pool.get(address)).notify(protocol.PULL, protocol.PullRequest(1))
        await asyncio.Event().wait()

    config = load_config(cluster_file)
    address = config.store_addresses[0]
    uvloop.run(pull_forever())


async def measure_commits(cluster_file: str, result_count: int, duration: float) -> list[float]:
    waits, end_time = [], time.time() + duration
    with contextlib.closing(await StoreClient.connect(load_config(cluster_file))) as client:
        while time.time() < end_time:
            trees = [build_tree(serialize(os.urandom(RESULT_SIZE))) for _ in range(result_count)]
            blobs = [encode_blob(node) for tree in trees for node in tree.nodes]
            items = [
                (bytes([EntryKind.TASK]) + os.urandom(KEY_SIZE - 1), Entry(b"", tree.content))
                for tree in trees
            ]
            start_time = time.time()
            await client.put_blobs(blobs)
            await client.publish(items)
            waits.append(time.time() - start_time)
    return waits


def main(options: argparse.Namespace, stack: contextlib.ExitStack) -> None:
    def read_counters() -> dict[str, float]:
        statuses = fetch_statuses(options.cluster_file)
        names = ("cpu_seconds", "rpc_replica_write", "rpc_queue_pull")
        return {name: sum(item.metrics.get(f"{name}_total", 0) for item in statuses) for name in names}

    barrier = multiprocessing.Barrier(options.hosts + 1)
    for _ in range(options.hosts):
        arguments = (options.cluster_file, options.workers // options.hosts, barrier)
        (host := multiprocessing.Process(target=run_workers, args=arguments)).start()
        stack.callback(host.kill)
    barrier.wait()
    initial = read_counters()
    waits = uvloop.run(measure_commits(options.cluster_file, options.results, options.seconds))
    growth = {name: value - initial[name] for name, value in read_counters().items()}
    print_record(
        "commit",
        wait_s=summarize_samples(waits),
        pulls_per_second=round(growth.pop("rpc_queue_pull") / options.seconds),
        **{name: round(value / len(waits), 4) for name, value in growth.items()},
    )


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("cluster_file")
    parser.add_argument("--workers", type=int, default=1000)
    parser.add_argument("--hosts", type=int, default=2, help="processes that run the workers; 0 for none")
    parser.add_argument("--results", type=int, default=200, help="of each commit")
    parser.add_argument("--seconds", type=float, default=5)
    raise_descriptor_limit()
    with contextlib.ExitStack() as exit_stack:
        main(parser.parse_args(), exit_stack)
