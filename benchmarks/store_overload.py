"""Measures the store nodes' peak memory while many clients each upload one value at once, then read it.

    python -m benchmarks.store_overload --clients 20 200

Target: the peak does not grow with the number of clients, and a small map and an edit still finish.
"""

import argparse
import asyncio
import contextlib
import multiprocessing
import random
import re
import time
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

import uvloop

import recell.rpc.connection
from benchmarks.harness import check_equal, print_record
from benchmarks.store_probes import get_store_statuses, start_patched_cluster, start_probes
from recell.cluster.config import load_config
from recell.cluster.content_client import ContentClient
from recell.cluster.store_client import StoreClient
from recell.formats.content import Payload
from recell.formats.memory import retain_freed_buffers
from recell.formats.merkle import build_tree
from tests.promises.slowness import slow_down_node

PROCESS_COUNT = 4


def transfer_values(
    cluster_file: Path, operation: str, seed: int, client_count: int, size: int, barrier
) -> tuple:
    """Return the start and end times of one transfer on each of `client_count` clients."""
    recell.rpc.connection.compute_binding = lambda *_: None  # Encrypts, as between machines.
    retain_freed_buffers()
    # Slices at different offsets are distinct, incompressible values that share their memory.
    data = memoryview(random.Random(seed).randbytes(size + 8 * client_count))
    trees = [build_tree(Payload([data[8 * index :][:size]])) for index in range(client_count)]

    async def transfer_value(contents: ContentClient, tree) -> None:
        if operation == "write":
            await contents.put_trees([tree])
        else:  # `get` verifies the digests.
            check_equal("size", sum(map(len, (await contents.get([tree.content]))[0])), size)

    async def run_clients() -> tuple:
        clients = [await StoreClient.connect(load_config(cluster_file)) for _ in trees]
        await asyncio.to_thread(barrier.wait)
        start_time = time.monotonic()
        await asyncio.gather(*map(transfer_value, map(ContentClient, clients), trees))
        for client in clients:
            client.close()
        return start_time, time.monotonic()

    return uvloop.run(run_clients())


def get_peak_mb(pid: int) -> int:
    return round(int(re.search(r"VmHWM:\s*(\d+)", Path(f"/proc/{pid}/status").read_text())[1]) * 1024 / 1e6)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--clients", type=int, nargs="+", default=[20, 200])
    parser.add_argument("--value-mb", type=int, default=24)
    parser.add_argument("--write-delay", type=float, default=0, help="seconds added to every durable write")
    options = parser.parse_args()
    context = multiprocessing.get_context("spawn")
    for client_count in options.clients:
        with contextlib.ExitStack() as stack:
            cluster = stack.enter_context(start_patched_cluster(3, 2))
            probes = stack.enter_context(start_probes(cluster))
            barrier = stack.enter_context(context.Manager()).Barrier(PROCESS_COUNT)
            executor = stack.enter_context(ProcessPoolExecutor(PROCESS_COUNT, context))
            for node in cluster.config.store_nodes:
                stack.enter_context(slow_down_node(cluster, node.id, "disk", options.write_delay))
            for operation in ("write", "read"):
                sizes = (client_count // PROCESS_COUNT, options.value_mb * 10**6)
                futures = [
                    executor.submit(transfer_values, cluster.cluster_file, operation, seed, *sizes, barrier)
                    for seed in range(PROCESS_COUNT)
                ]
                start_times, end_times = zip(*(future.result() for future in futures), strict=True)
                start_time, end_time = min(start_times), max(end_times)
                statuses = get_store_statuses(cluster).values()
                print_record(
                    "store_overload",
                    operation=operation,
                    clients=client_count,
                    seconds=round(end_time - start_time, 2),
                    store_peak_mb=max(get_peak_mb(item["pid"]) for item in statuses),
                    **{
                        name: probe.summarize_interval(start_time, end_time) for name, probe in probes.items()
                    },
                    placement_version=max(item["metrics"]["store_placement_version"] for item in statuses),
                )


if __name__ == "__main__":
    main()
