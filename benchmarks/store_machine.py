"""Measures one machine's encrypted write and read rates against its number of store processes.

    python -m benchmarks.store_machine --processes 1 2 4 8

Target: 60% of the lower of the disk's and the network's rate. With `--machines 2`, simulated machines keep
two copies on the one disk, which then receives twice the printed write rate.
"""

import argparse
import contextlib
import mmap
import multiprocessing
import os
import tempfile
import time
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from pathlib import Path

import psutil
from msgspec.structs import replace

from benchmarks.harness import print_record
from benchmarks.store_overload import transfer_values
from recell.cluster.config import NodeConfig
from recell.cluster.deployment.directory import ClusterDirectory
from recell.cluster.deployment.provision import create_cluster
from recell.cluster.deployment.topology import add_local_nodes
from tests.support.cluster import LocalCluster

VALUE_SIZE = 128 * 10**6
DISK_THREAD_COUNT = 4
DISK_BLOCK_SIZE = 8 << 20
DISK_BLOCK_COUNT = 48


def measure_disk(directory: Path) -> dict[str, int]:
    """Return the rates of O_DIRECT and O_DSYNC transfers, in MB/s."""
    buffer, rates = mmap.mmap(-1, DISK_BLOCK_SIZE), {}
    buffer.write(os.urandom(len(buffer)))
    paths = [directory / f"disk-{index}" for index in range(DISK_THREAD_COUNT)]

    def transfer_file(path: Path, function) -> None:
        descriptor = os.open(path, os.O_RDWR | os.O_CREAT | os.O_DIRECT | os.O_DSYNC)
        for block in range(DISK_BLOCK_COUNT):
            function(descriptor, [buffer], block * len(buffer))
        os.close(descriptor)

    for name, function in {"write_mb_per_s": os.pwritev, "read_mb_per_s": os.preadv}.items():
        start_time = time.monotonic()
        with ThreadPoolExecutor(len(paths)) as executor:
            list(executor.map(transfer_file, paths, [function] * len(paths)))
        rates[name] = round(
            len(paths) * DISK_BLOCK_COUNT * len(buffer) / 1e6 / (time.monotonic() - start_time)
        )
    for path in paths:
        path.unlink()
    return rates


def measure_store(root: Path, process_count: int, options: argparse.Namespace) -> None:
    nodes: list[NodeConfig] = []
    add_local_nodes(nodes, "store", process_count * options.machines)
    nodes = [replace(node, machine=f"machine-{index // process_count}") for index, node in enumerate(nodes)]
    cluster, context = LocalCluster(root / "cluster"), multiprocessing.get_context("spawn")
    create_cluster(ClusterDirectory(cluster.path), nodes, replicas=min(2, options.machines))
    with contextlib.ExitStack() as stack:
        stack.callback(cluster.destroy)
        cluster.start()
        stores = [psutil.Process(cluster.get_pid(node.id)) for node in nodes]
        barrier = stack.enter_context(context.Manager()).Barrier(options.clients)
        executor = stack.enter_context(ProcessPoolExecutor(options.clients, context))
        value_count = round(options.size_gb * 1e9 / VALUE_SIZE / options.clients)
        size_mb = value_count * options.clients * VALUE_SIZE / 1e6
        for operation in ("write", "read"):
            cpu_time = -sum(sum(process.cpu_times()[:2]) for process in stores)
            futures = [
                executor.submit(
                    transfer_values, cluster.cluster_file, operation, seed, value_count, VALUE_SIZE, barrier
                )
                for seed in range(options.clients)
            ]
            start_times, end_times = zip(*(future.result() for future in futures), strict=True)
            cpu_time += sum(sum(process.cpu_times()[:2]) for process in stores)
            print_record(
                "store_machine",
                processes=process_count,
                operation=operation,
                mb_per_s=round(size_mb / (max(end_times) - min(start_times))),
                store_cpu_s_per_gb=round(1000 * cpu_time / size_mb, 2),
                store_rss_mb=round(sum(process.memory_info().rss for process in stores) / 1e6),
            )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--processes", type=int, nargs="+", default=[1, 4, 8], help="on each machine")
    parser.add_argument("--machines", type=int, default=1)
    parser.add_argument("--clients", type=int, default=6, help="client processes")
    parser.add_argument("--size-gb", type=float, default=6)
    options = parser.parse_args()
    for process_count in options.processes:
        with tempfile.TemporaryDirectory(prefix="recell-benchmark-") as root:
            print_record("disk", **measure_disk(Path(root)))
            measure_store(Path(root), process_count, options)


if __name__ == "__main__":
    main()
