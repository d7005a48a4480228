"""Runs a workload on one system, and measures its time, memory, disk usage and input reads."""

import argparse
import contextlib
import ctypes
import json
import math
import os
import struct
import subprocess
import sys
import threading
import time
from collections import defaultdict
from collections.abc import Iterator
from pathlib import Path

import nbformat

from benchmarks.geoscience.clusters import (
    GIGABYTE,
    RECELL_EXECUTABLE,
    Cluster,
    RunError,
    kill_process_tree,
    list_process_tree,
    measure_disk_usage,
    read_process_usage,
    start_cluster,
)
from benchmarks.geoscience.datasets import list_data_files
from benchmarks.geoscience.workloads import (
    ANSWER_PREFIX,
    PRINT_ANSWER,
    WARM_UP,
    WORKLOADS,
    Workload,
    build_cells,
)

SAMPLE_INTERVAL_S = 0.25


class InputWatcher:
    """Finds with inotify which data files below `directory` any process reads."""

    IN_ACCESS, IN_ONESHOT = 0x1, 0x80000000

    def __init__(self, directory: Path) -> None:
        libc = ctypes.CDLL(None, use_errno=True)
        self.descriptor = libc.inotify_init1(os.O_NONBLOCK | os.O_CLOEXEC)
        mask = ctypes.c_uint32(self.IN_ACCESS | self.IN_ONESHOT)
        self.watches = [
            libc.inotify_add_watch(self.descriptor, bytes(path), mask) for path in list_data_files(directory)
        ]

    def collect_read_fraction(self) -> float:
        """Close the watcher. Return the fraction of files that were read, or NaN if inotify failed."""
        if self.descriptor < 0:
            return math.nan
        events = b""
        with contextlib.suppress(BlockingIOError):
            while True:
                events += os.read(self.descriptor, 2**20)
        os.close(self.descriptor)
        if min(self.watches, default=-1) < 0:
            return math.nan
        accessed_watches = {
            watch for watch, mask, _, _ in struct.iter_unpack("iIII", events) if mask & self.IN_ACCESS
        }
        return len(accessed_watches) / len(self.watches)


class ResourceMonitor:
    """Samples the CPU time and memory of a cluster and its client, and enforces the limits in `options`."""

    def __init__(self, cluster: Cluster, options: argparse.Namespace) -> None:
        self.cluster, self.options = cluster, options
        self.cpu_seconds: dict[str, dict[int, float]] = defaultdict(dict)
        self.peak_bytes: dict[str, int] = defaultdict(int)
        self.stop_event = threading.Event()
        self.violation = ""
        self.take_sample([])
        self.initial_cpu_seconds = {role: sum(times.values()) for role, times in self.cpu_seconds.items()}

    def take_sample(self, kernel_pids: list[int]) -> int:
        """Update the CPU times and memory peaks, and return the memory of all processes."""
        sizes: dict[str, list[int]] = defaultdict(list)
        for role, pids in {**self.cluster.list_processes(), "kernel": kernel_pids}.items():
            for pid in pids:
                with contextlib.suppress(OSError, ValueError, IndexError):
                    self.cpu_seconds[role][pid], size = read_process_usage(pid)
                    sizes[role].append(size)
            self.peak_bytes[role] = max(self.peak_bytes[role], sum(sizes[role]))
        self.peak_bytes["largest_worker"] = max([self.peak_bytes["largest_worker"], *sizes["workers"]])
        return sum(map(sum, sizes.values()))

    def watch_process(self, pid: int) -> None:
        deadline, next_disk_check = time.monotonic() + self.options.timeout, 0.0
        while not self.violation and not self.stop_event.wait(SAMPLE_INTERVAL_S):
            if time.monotonic() > next_disk_check:
                usage = measure_disk_usage(self.cluster.directory.parent)
                self.peak_bytes["disk"] = max(self.peak_bytes["disk"], usage)
                next_disk_check = time.monotonic() + 1
            if self.take_sample(list_process_tree(pid)) > self.options.max_memory_gb * GIGABYTE:
                self.violation = f"exceeded --max-memory-gb={self.options.max_memory_gb}"
            elif self.peak_bytes["disk"] > self.options.max_disk_gb * GIGABYTE:
                self.violation = f"exceeded --max-disk-gb={self.options.max_disk_gb}"
            elif time.monotonic() > deadline:
                self.violation = f"exceeded --timeout={self.options.timeout}"
        if self.violation:
            for member in [pid, *self.cluster.list_processes()["workers"]]:
                kill_process_tree(member)

    def summarize_usage(self) -> dict:
        self.take_sample([])
        return {
            "cpu_s": {
                role: round(sum(times.values()) - self.initial_cpu_seconds.get(role, 0), 1)
                for role, times in self.cpu_seconds.items()
            },
            "peak_gb": {role: round(size / GIGABYTE, 2) for role, size in self.peak_bytes.items()},
        }


def run_cells(
    cells: list[str], cluster: Cluster, root: Path, options: argparse.Namespace, stem: str = "analysis"
) -> dict:
    """Run `cells` in a new process on `cluster`. Return the measurements, with `answer` or `error`."""
    project, report_path = root / "project", cluster.directory / "report.json"
    if cluster.system == "dask":
        (project / f"{stem}.py").write_text("\n".join(cells))
        command = [sys.executable, f"{stem}.py"]
    else:
        notebook = nbformat.v4.new_notebook(cells=list(map(nbformat.v4.new_code_cell, cells)))
        nbformat.write(notebook, project / f"{stem}.ipynb")
        command = [RECELL_EXECUTABLE, "run", f"{stem}.ipynb", "--report", str(report_path)]
    report_path.unlink(missing_ok=True)
    initial_stored_bytes = cluster.measure_stored_bytes()
    monitor, watcher = ResourceMonitor(cluster, options), InputWatcher(root / "input")
    start_time = time.perf_counter()
    with subprocess.Popen(
        command,
        cwd=project,
        env=cluster.environment,
        stdout=subprocess.PIPE,
        stderr=subprocess.PIPE,
        text=True,
    ) as process:
        thread = threading.Thread(target=monitor.watch_process, args=[process.pid])
        thread.start()
        try:
            output, error_output = process.communicate()
            record = {"wall_s": round(time.perf_counter() - start_time, 2)}
        finally:
            monitor.stop_event.set()
            thread.join()
            if process.poll() is None:
                kill_process_tree(process.pid)
    record |= monitor.summarize_usage()
    record["input_files_read"] = round(watcher.collect_read_fraction(), 2)
    record["stored_bytes"] = cluster.measure_stored_bytes() - initial_stored_bytes
    record["project_bytes"] = measure_disk_usage(project)
    if report_path.exists():
        record["report"] = json.loads(report_path.read_text())
    answers = [
        line.removeprefix(ANSWER_PREFIX) for line in output.splitlines() if line.startswith(ANSWER_PREFIX)
    ]
    if process.returncode or not answers:
        record["error"] = monitor.violation or f"exit status {process.returncode}: {error_output[-1500:]}"
    else:
        record["answer"] = json.loads(answers[-1])
    return record


def warm_up_cluster(workload: Workload, cluster: Cluster, root: Path, options: argparse.Namespace) -> None:
    source = WARM_UP.format(
        task_count=2 * options.workers, extra_module="xclim" * ("xclim" in workload.imports)
    )
    record = run_cells(
        [build_cells(workload, 0, 1)[0], f"{source}\n{PRINT_ANSWER}"], cluster, root, options, "warm_up"
    )
    if "error" in record:
        raise RunError(f"The warm-up of {cluster.system} failed: {record['error']}")


def measure_system(name: str, system: str, root: Path, options: argparse.Namespace) -> Iterator[dict]:
    """Yield one record for the first run and for each edit, and for Dask one for saving the intermediate."""
    workload = WORKLOADS[name]
    first_threshold, *edited_thresholds = workload.thresholds[: options.edits + 1]
    runs = [("first", first_threshold, "plain")]
    if system == "dask" and edited_thresholds and not workload.reopen:
        runs.append(("save", first_threshold, "save"))
    runs += [("edit", threshold, "reuse" if system == "dask" else "plain") for threshold in edited_thresholds]
    with start_cluster(system, root, options) as cluster:
        warm_up_cluster(workload, cluster, root, options)
        for phase, threshold, variant in runs:
            time.sleep(options.edit_delay if phase == "edit" else 0)
            record = run_cells(
                build_cells(workload, threshold, options.chunk_divisor, variant), cluster, root, options
            )
            yield {"workload": name, "system": system, "phase": phase, "threshold": threshold, **record}
            if "error" in record:
                return
