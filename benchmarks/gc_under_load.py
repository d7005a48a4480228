"""Edit overhead while GC reclaims half of the store, against the same load without GC.

Each round writes two notebooks concurrently, so that their results share packs, and deletes one. Editors
and an exporter run throughout. An edit belongs to the arm, with or without GC, in which it started.

To add editors, start `edit` on other machines whose clocks agree, then `summarize` all logs.
"""

import argparse
import contextlib
import json
import os
import random
import shutil
import tempfile
import threading
import time
from collections.abc import Iterator
from concurrent.futures import Future, ThreadPoolExecutor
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
from benchmarks.store_failover import list_store_nodes

EDIT_TASK_COUNT = 200
WARMUP_SECONDS = 3
FILL_SOURCE = """
import random, recell

@recell.task
def generate_data(index, seed, size):
    return random.Random(f"{seed}/{index}").randbytes(size)
"""
EDIT_SOURCE = """
import recell

@recell.task
def add_offset(index, offset):
    return index + offset
"""


class Experiment:
    """Commands use the cluster in RECELL_CLUSTER. Edits and arms are appended to the log as they end."""

    def __init__(self, root: Path, options: argparse.Namespace) -> None:
        self._root = root
        self._options = options
        self._stopped = threading.Event()
        self.log_path = Path(options.logs[0]) if options.logs else root / "log.jsonl"

    def run_recell(self, *arguments: object) -> tuple[float, str]:
        return run_timed([*RECELL_COMMAND, *arguments], {}, self._root)

    def start_editors(self, pool: ThreadPoolExecutor) -> list[Future[None]]:
        names = [f"editor-{self._root.name}-{index}" for index in range(self._options.editors)]
        return [pool.submit(self._edit_repeatedly, name) for name in names]

    def run_round(self, baseline_seconds: float) -> float:
        """Return the duration of the GC cycle."""
        self._stopped.clear()
        with ThreadPoolExecutor(self._options.editors + 2) as pool:
            list(pool.map(self._fill_notebook, ["live", "garbage"]))
            self.run_recell("delete", "garbage")
            # Editors that register after this cycle do not hold back the garbage.
            self.run_recell("gc")
            futures = [*self.start_editors(pool), pool.submit(self._export_repeatedly)]
            try:
                time.sleep(WARMUP_SECONDS)
                with self._log_interval("no_gc"):
                    time.sleep(baseline_seconds)
                with self._log_interval("gc"):
                    seconds, output = self.run_recell("gc", "--keep-unused", "0s", "--json")
            finally:
                self._stopped.set()
            for future in futures:
                future.result()
        report = json.loads(output)
        nodes = list_store_nodes(os.environ["RECELL_CLUSTER"])
        pack_bytes = sum(node["metrics"]["storage_pack_bytes"] for node in nodes)
        print_record(
            "gc_round",
            gc_s=round(seconds, 2),
            reclaimed_mb=report["reclaimed_bytes"] // 10**6,
            live_mb=report["live_bytes"] // 10**6,
            packs_over_two_copies=round(pack_bytes / (2 * report["live_bytes"]), 3),
        )
        return seconds

    @contextlib.contextmanager
    def _log_interval(self, kind: str) -> Iterator[None]:
        start_time = time.time()
        yield
        with open(self.log_path, "a") as log:
            log.write(json.dumps([kind, start_time, time.time()]) + "\n")

    def _run_notebook(self, name: str, *sources: str) -> dict:
        path, output_path = self._root / f"{name}.ipynb", self._root / f"{name}-output.ipynb"
        write_notebook(path, sources)
        with self._log_interval("run"):
            self.run_recell("run", path, "--name", name, "-o", output_path)
        return json.loads(output_path.read_text())["cells"][-1]

    def _fill_notebook(self, name: str) -> None:
        keywords = f"seed={random.getrandbits(60)}, size={self._options.size}"
        source = f"data = generate_data.map(range({self._options.tasks}), {keywords})"
        self._run_notebook(name, FILL_SOURCE, source)

    def _edit_repeatedly(self, name: str) -> None:
        while not self._stopped.is_set():
            offset = random.getrandbits(40)
            source = f"print(sum(add_offset.map(range({EDIT_TASK_COUNT}), offset={offset}).result()))"
            answer = int("".join(self._run_notebook(name, EDIT_SOURCE, source)["outputs"][-1]["text"]))
            check_equal("answer", answer, sum(range(offset, offset + EDIT_TASK_COUNT)))

    def _export_repeatedly(self) -> None:
        while not self._stopped.is_set():
            self.run_recell("export", "live", self._root / "bundle")
            shutil.rmtree(self._root / "bundle")


def read_edit_seconds(log_paths: list[Path]) -> dict[str, list[float]]:
    intervals = [json.loads(line) for path in log_paths for line in Path(path).read_text().splitlines()]
    return {
        arm: [
            end - start
            for arm_kind, arm_start, arm_end in intervals
            if arm_kind == arm
            for kind, start, end in intervals
            if kind == "run" and arm_start <= start < arm_end
        ]
        for arm in ("no_gc", "gc")
    }


def print_summary(log_paths: list[Path]) -> None:
    for arm, seconds in read_edit_seconds(log_paths).items():
        slowest = [round(sample, 3) for sample in sorted(seconds)[-15:]]
        print_record("gc_under_load", arm=arm, **summarize_samples(seconds), slowest=slowest)


def run_rounds(experiment: Experiment, options: argparse.Namespace) -> None:
    cycle_seconds = experiment.run_round(options.baseline_seconds)
    while min(map(len, read_edit_seconds([experiment.log_path]).values())) < options.edits:
        experiment.run_recell("delete", "live")
        experiment.run_recell("gc", "--keep-unused", "0s")
        cycle_seconds = experiment.run_round(cycle_seconds)
    experiment.run_recell("fsck")
    print_summary([experiment.log_path])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("action", nargs="?", default="run", choices=["run", "edit", "summarize"])
    parser.add_argument("logs", nargs="*", type=Path)
    parser.add_argument("--cluster", type=Path, help="cluster file; default: start a local cluster")
    parser.add_argument("--tasks", type=int, default=160_000, help="results in each half of the store")
    parser.add_argument("--size", type=int, default=16384, help="bytes per result")
    parser.add_argument("--edits", type=int, default=1000, help="minimum number in each arm")
    parser.add_argument("--editors", type=int, default=12)
    parser.add_argument("--baseline-seconds", type=float, default=20, help="of the first round")
    options = parser.parse_args()
    if options.action == "summarize":
        print_summary(options.logs)
        return
    with tempfile.TemporaryDirectory() if options.cluster else start_cluster(3, options.editors) as root:
        os.environ["RECELL_CLUSTER"] = os.path.abspath(options.cluster or f"{root}/cluster/cluster.toml")
        os.environ["RECELL_HOME"] = f"{root}/home"
        experiment = Experiment(Path(root), options)
        if options.action == "run":
            run_rounds(experiment, options)
        else:
            for future in experiment.start_editors(ThreadPoolExecutor(options.editors)):
                future.result()


if __name__ == "__main__":
    main()
