"""Edit overhead while GC reclaims half of the store, against the same load without GC.

Each round writes two notebooks concurrently, so that their results share packs, and deletes one. Editors
and an exporter run throughout. An edit belongs to the arm, with or without GC, in which it started.
"""

import argparse
import json
import random
import shutil
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from benchmarks.harness import (
    RECELL_COMMAND,
    check_equal,
    print_record,
    run_timed,
    start_cluster,
    summarize_samples,
    write_notebook,
)

EDIT_TASK_COUNT = 200
FILL_SOURCE = """
import random, recell

@recell.task
def generate_data(index, seed):
    return random.Random(f"{seed}/{index}").randbytes(16384)
"""
EDIT_SOURCE = """
import recell

@recell.task
def add_offset(index, offset):
    return index + offset
"""


class Experiment:
    def __init__(self, root: Path, task_count: int) -> None:
        self.root = root
        self.task_count = task_count
        self.arm: str | None = None
        self.edit_seconds: dict[str, list[float]] = {"gc": [], "no_gc": []}

    def run_recell(self, *arguments: object) -> tuple[float, str]:
        environment = {
            "RECELL_CLUSTER": self.root / "cluster/cluster.toml",
            "RECELL_HOME": self.root / "home",
        }
        return run_timed([*RECELL_COMMAND, *arguments], environment, self.root)

    def run_notebook(self, name: str, *sources: str) -> tuple[float, dict]:
        path, output_path = self.root / f"{name}.ipynb", self.root / f"{name}-output.ipynb"
        write_notebook(path, sources)
        seconds, _ = self.run_recell("run", path, "--name", name, "-o", output_path)
        return seconds, json.loads(output_path.read_text())["cells"][-1]

    def fill_notebook(self, name: str) -> None:
        source = f"data = generate_data.map(range({self.task_count}), seed={random.getrandbits(60)})"
        self.run_notebook(name, FILL_SOURCE, source)

    def edit_repeatedly(self, name: str) -> None:
        while arm := self.arm:
            offset = random.getrandbits(40)
            source = f"print(sum(add_offset.map(range({EDIT_TASK_COUNT}), offset={offset}).result()))"
            seconds, cell = self.run_notebook(name, EDIT_SOURCE, source)
            check_equal(
                "answer",
                int("".join(cell["outputs"][-1]["text"])),
                sum(range(offset, offset + EDIT_TASK_COUNT)),
            )
            self.edit_seconds[arm].append(seconds)

    def export_repeatedly(self) -> None:
        while self.arm:
            self.run_recell("export", "live", self.root / "bundle")
            shutil.rmtree(self.root / "bundle")

    def run_round(self, editor_count: int, baseline_seconds: float) -> float:
        """Return the duration of the GC cycle."""
        with ThreadPoolExecutor(editor_count + 1) as pool:
            list(pool.map(self.fill_notebook, ["live", "garbage"]))
            self.run_recell("delete", "garbage")
            # Editors that register after this cycle do not hold back the garbage.
            self.run_recell("gc")
            self.arm = "no_gc"
            futures = [pool.submit(self.edit_repeatedly, f"editor-{index}") for index in range(editor_count)]
            futures.append(pool.submit(self.export_repeatedly))
            try:
                time.sleep(baseline_seconds)
                self.arm = "gc"
                seconds, output = self.run_recell("gc", "--keep-unused", "0s", "--json")
            finally:
                self.arm = None
            for future in futures:
                future.result()
        report = json.loads(output)
        disk_bytes = sum(path.stat().st_size for path in self.root.glob("cluster/data/store-*/*/*"))
        self.run_recell("fsck")
        print_record(
            "gc_round",
            gc_s=round(seconds, 2),
            reclaimed_mb=report["reclaimed_bytes"] // 10**6,
            live_mb=report["live_bytes"] // 10**6,
            disk_over_two_copies=round(disk_bytes / (2 * report["live_bytes"]), 3),
        )
        self.run_recell("delete", "live")
        self.run_recell("gc", "--keep-unused", "0s")
        return seconds


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument(
        "--tasks", type=int, default=40_000, help="results of 16 KiB in each half of the store"
    )
    parser.add_argument("--edits", type=int, default=1000, help="minimum number in each arm")
    parser.add_argument("--editors", type=int, default=4)
    options = parser.parse_args()
    with start_cluster(store_count=3, worker_count=4) as root:
        experiment, cycle_seconds = Experiment(root, options.tasks), 5.0
        while min(map(len, experiment.edit_seconds.values())) < options.edits:
            cycle_seconds = experiment.run_round(options.editors, cycle_seconds)
    for arm, seconds in experiment.edit_seconds.items():
        slowest = [round(sample, 3) for sample in sorted(seconds)[-15:]]
        print_record("gc_under_load", arm=arm, **summarize_samples(seconds), slowest=slowest)
