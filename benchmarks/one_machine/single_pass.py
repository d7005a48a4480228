"""Runs T1 to T10 once, checks every answer, and prints one line of milliseconds for each figure.

It times the recell that the interpreter has installed. To compare two commits, give each checkout a virtual
environment with `pip install -e '.[dev]'`, and run this module from the newer checkout with the two
interpreters alternately. Rows that the installed commit does not support are reported as skipped.

A pass takes about two minutes, because T2 and T6 default to a fifth of their 40,000 tasks and files.
The only peer is ipykernel, which provides the expected outputs of T8.
"""

import argparse
import collections
import importlib.util
import json
import os
import random
import subprocess
import sys
import tempfile
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from benchmarks import bundles, edit_overhead, kernel_overhead, xarray_anomaly
from benchmarks.harness import check_equal, start_cluster, start_default_cluster
from benchmarks.heatwave_project import HeatwaveProject
from benchmarks.one_machine.fanout import measure_fanout
from benchmarks.one_machine.notebook_state import measure_notebook_state
from examples.heatwaves.generate_data import parse_file_count

STORE_COUNT = 3
HEATWAVE_REPEAT_COUNT = 3
INSTALLED_CHECKOUT = Path(importlib.util.find_spec("recell").origin).parents[2]

Samples = Iterator[tuple[str, float]]


def measure_tasks_and_state(options: argparse.Namespace) -> Samples:
    with start_default_cluster(STORE_COUNT, options.workers) as root:
        yield from measure_fanout(root, ["recell"], options.noop_tasks, options.cpu_tasks, options.workers)
        yield from measure_notebook_state(root, ["recell"], options.state_bytes)


def measure_heatwaves(options: argparse.Namespace) -> Samples:
    threshold = edit_overhead.BASE_THRESHOLD
    with start_cluster(STORE_COUNT, options.workers) as root:
        project = HeatwaveProject(root, root / "cluster")
        runs = edit_overhead.CheckedRuns(
            project, options.heatwave_files, options.workers, random.randrange(2**32)
        )
        for phase, counts in [("cold", runs.cold_counts), *[("unchanged", {})] * HEATWAVE_REPEAT_COUNT]:
            run = project.run_notebook("alice", threshold)
            runs.check_runs(phase, [run], threshold, counts)
            yield f"T6/{phase}", run.seconds
        for _ in range(HEATWAVE_REPEAT_COUNT):
            yield "T6/edit_overhead", runs.run_edit(random.uniform(*edit_overhead.THRESHOLD_RANGE))[1]


def measure_bundles(options: argparse.Namespace) -> Samples:
    arguments = ["--size-gb", str(options.state_bytes / 1e9), "--workers", str(options.workers)]
    with tempfile.TemporaryDirectory(prefix="recell-benchmark-") as directory:
        figures = bundles.measure_recell(Path(directory), bundles.parse_options(arguments))
    yield "T7/export", figures["export_s"]
    yield "T7/import", figures["import_s"]


def measure_kernel(options: argparse.Namespace) -> Samples:
    samples = collections.defaultdict(list)
    with start_cluster(STORE_COUNT, 1) as root:
        kernel_overhead.run_both_kernels(root, None, samples)
    for name in ("kernel_start", *kernel_overhead.CELLS, "all_cells"):
        yield f"T8/{name}", samples["recell", name][0]["wall"]
        yield "T8/ipykernel_in_the_same_order", samples["python3", name][0]["wall"]


def measure_xarray(options: argparse.Namespace) -> Samples:
    with start_cluster(STORE_COUNT, options.workers) as root:
        environment = xarray_anomaly.create_environment(root)
        xarray_anomaly.generate_files(root / "data", options.years, options.latitudes)

        def run_anomaly(threshold: float, tool: str | None = None) -> dict:
            return xarray_anomaly.run_analysis(
                "anomaly", threshold, root / "data", environment, tool, options.workers
            )

        with ThreadPoolExecutor() as pool:
            references = list(pool.map(run_anomaly, xarray_anomaly.PHASES.values()))
        for (phase, threshold), reference in zip(xarray_anomaly.PHASES.items(), references, strict=True):
            report = run_anomaly(threshold, "recell")
            check_equal(f"T9 {phase}", report["answer"], reference["answer"])
            yield f"T9/{phase}", report["total_s"]
            yield f"T9/{phase}/compute", report["compute_s"]


def measure_inputs(options: argparse.Namespace) -> Samples:
    """Run the installed commit's own benchmark, which calls internal functions, up to its first record."""
    command = [sys.executable, "-m", "benchmarks.input_validation", str(options.input_files)]
    with (
        tempfile.TemporaryDirectory(prefix="recell-benchmark-") as directory,
        subprocess.Popen(
            command, cwd=INSTALLED_CHECKOUT, env=os.environ | {"TMPDIR": directory}, stdout=subprocess.PIPE
        ) as process,
    ):
        line = process.stdout.readline()
        process.terminate()
    if not line:
        raise RuntimeError(f"{command} printed no record in {INSTALLED_CHECKOUT}")
    record = json.loads(line)
    check_equal("first case of input_validation", record["case"], "unchanged")
    yield "T10/unchanged", record["recell_s"]["median"]
    yield "T10/stat_loop", record["stat_s"]["median"]


# Name -> (function, file that the installed checkout has if it supports the suite)
SUITES = {
    "T1-T5": (measure_tasks_and_state, None),
    "T6": (measure_heatwaves, None),
    "T7": (measure_bundles, "benchmarks/bundles.py"),
    "T8": (measure_kernel, None),
    "T9": (measure_xarray, None),
    "T10": (measure_inputs, "benchmarks/input_validation.py"),
}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--suites", nargs="+", choices=SUITES, default=list(SUITES))
    parser.add_argument("--workers", type=int, default=12)
    parser.add_argument("--noop-tasks", type=int, default=40_000, help="T1 and T3")
    parser.add_argument("--cpu-tasks", type=int, default=8_000, help="T2 and T3")
    parser.add_argument("--state-bytes", type=int, default=10**9, help="T4, T5 and T7")
    parser.add_argument("--heatwave-files", type=parse_file_count, default=8_000, help="T6")
    parser.add_argument("--years", type=int, default=10, help="T9")
    parser.add_argument("--latitudes", type=int, default=180, help="T9")
    parser.add_argument("--input-files", type=int, default=40_000, help="T10")
    options = parser.parse_args()
    milliseconds = collections.defaultdict(list)
    for suite in options.suites:
        measure_suite, required_file = SUITES[suite]
        if required_file and not (INSTALLED_CHECKOUT / required_file).exists():
            print(f"{suite} skipped: {INSTALLED_CHECKOUT} has no {required_file}")
            continue
        start = time.perf_counter()
        for name, seconds in measure_suite(options):
            milliseconds[name.removesuffix("/recell")].append(round(1000 * seconds))
        print(f"{suite} took {time.perf_counter() - start:.0f} s", file=sys.stderr)
    for name, samples in milliseconds.items():
        print(name, *samples)


if __name__ == "__main__":
    main()
