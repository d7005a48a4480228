"""Rerun time and disk use of a map whose tasks all read one file, as that file accumulates versions."""

import argparse
import os
import statistics
import time
from pathlib import Path

import recell
from benchmarks.harness import check_equal, print_record, start_cluster


@recell.task
def add_offset(index):
    with open("offset.txt") as file:
        return index + int(file.read())


def time_map(version: int, task_count: int, repeat_count: int) -> float:
    """Return the median time of a map in milliseconds, with `version` in the file."""
    Path("offset.txt").write_text(str(version))
    time.sleep(0.03)  # The digest of a file that has just been written is not cached.
    durations = []
    for _ in range(repeat_count):
        start_time = time.perf_counter()
        results = add_offset.map(range(task_count)).result()
        durations.append(time.perf_counter() - start_time)
        check_equal("results", results, [index + version for index in range(task_count)])
    return round(statistics.median(durations) * 1e3, 1)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--versions", type=int, default=1000)
    parser.add_argument("--tasks", type=int, default=10)
    options = parser.parse_args()
    with start_cluster(store_count=3, worker_count=2) as root:
        os.environ.update(RECELL_CLUSTER=f"{root}/cluster/cluster.toml", RECELL_HOME=f"{root}/home")
        os.chdir(root)
        for version in range(1, options.versions + 1):
            new_ms = time_map(version, options.tasks, 1)
            if version in (1, 10, 100, options.versions):
                print_record(
                    "input_history",
                    versions=version,
                    new_ms=new_ms,
                    unchanged_ms=time_map(version, options.tasks, 15),
                    first_version_ms=time_map(1, options.tasks, 15),
                    log_kb=sum(path.stat().st_size for path in root.glob("cluster/data/*/packs/*")) // 1000,
                )
