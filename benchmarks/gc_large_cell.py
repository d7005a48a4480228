"""Time, memory and disk use of GC and fsck, for one cell of many tasks with small results."""

import argparse
import json
from concurrent.futures import ThreadPoolExecutor, wait
from pathlib import Path

import psutil

from benchmarks.harness import RECELL_COMMAND, print_record, run_timed, start_cluster, write_notebook
from benchmarks.store_failover import list_store_nodes

SOURCE = """
import random, recell

@recell.task
def generate_data(index):
    return random.Random(index).randbytes({size})

data = generate_data.map(range({tasks}))
"""


def measure_command(root: Path, name: str, *arguments: str) -> None:
    """Restart the nodes, so that earlier work has left no memory to reuse, and run a command."""
    for action in ("down", "up"):
        run_timed([*RECELL_COMMAND, "cluster", action, "--dir", root / "cluster"], {})
    cluster_file = root / "cluster/cluster.toml"
    stores = [psutil.Process(node["pid"]) for node in list_store_nodes(cluster_file)]

    def get_heap_size() -> int:
        return max(info.rss - info.shared for info in map(psutil.Process.memory_info, stores))

    heap_sizes = [get_heap_size()]
    with ThreadPoolExecutor(1) as pool:
        command = pool.submit(
            run_timed, [*RECELL_COMMAND, *arguments, "--json"], {"RECELL_CLUSTER": cluster_file}
        )
        while wait([command], timeout=0.05).not_done:
            heap_sizes.append(get_heap_size())
    seconds, output = command.result()
    live_bytes = json.loads(output).get("live_bytes")
    disk_bytes = sum(path.stat().st_size for path in root.glob("cluster/data/store-*/*/*"))
    print_record(
        name,
        wall_s=round(seconds, 1),
        heap_growth_mib=(max(heap_sizes) - heap_sizes[0]) >> 20,
        disk_kb=disk_bytes // 1000,
        disk_over_two_copies=live_bytes and round(disk_bytes / (2 * live_bytes), 3),
    )


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--tasks", type=int, default=1_000_000)
    parser.add_argument("--size", type=int, default=600, help="bytes per result")
    options = parser.parse_args()
    with start_cluster(store_count=3, worker_count=4) as root:
        environment = {"RECELL_CLUSTER": root / "cluster/cluster.toml", "RECELL_HOME": root / "home"}
        write_notebook(root / "large.ipynb", [SOURCE.format(**vars(options))])
        run_timed([*RECELL_COMMAND, "run", root / "large.ipynb", "--name", "large"], environment)
        measure_command(root, "gc_all_live", "gc", "--keep-unused", "0s")
        measure_command(root, "gc_again", "gc", "--keep-unused", "0s")
        measure_command(root, "fsck", "fsck")
        run_timed([*RECELL_COMMAND, "delete", "large"], environment)
        measure_command(root, "gc_all_dead", "gc", "--keep-unused", "0s")
