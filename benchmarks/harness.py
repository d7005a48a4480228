"""Clusters, execution counting and reporting that the benchmarks share."""

import contextlib
import json
import os
import statistics
import subprocess
import sys
import tempfile
import time
from collections.abc import Iterator, Mapping, Sequence
from pathlib import Path

RECELL_COMMAND = (sys.executable, "-P", "-m", "recell")


def run_timed(
    command: Sequence[object], environment: Mapping[str, object], directory: Path | None = None
) -> tuple[float, str]:
    """Run `command` with extra environment variables. Return its wall time and standard output."""
    variables = {**os.environ, **{name: str(value) for name, value in environment.items()}}
    start = time.perf_counter()
    process = subprocess.run(
        list(map(str, command)), env=variables, cwd=directory, capture_output=True, text=True
    )
    if process.returncode:
        raise RuntimeError(f"{command} exited with {process.returncode}:\n{process.stdout}{process.stderr}")
    return time.perf_counter() - start, process.stdout


def run_with_empty_cache(
    notebook_path: Path, python: str, environment: Mapping[str, object]
) -> tuple[float, dict]:
    """Return the wall time and the report of `recell run`, with a new RECELL_HOME.

    The report gains `start`, the command's Unix start time. With BENCHMARK_SPANS=1 it gains the `spans` of
    run_spans.py too, in seconds since then.
    """
    with tempfile.TemporaryDirectory() as home:
        report_path = Path(home, "report.json")
        has_spans = os.environ.get("BENCHMARK_SPANS") == "1"
        program = ("-P", Path(__file__).with_name("run_spans.py")) if has_spans else RECELL_COMMAND[1:]
        command = [python, *program, "run", notebook_path, "--report", report_path]
        start_time = time.time()
        seconds, _ = run_timed(command, {**environment, "RECELL_HOME": home}, notebook_path.parent)
        report = json.loads(report_path.read_text()) | {"start": start_time}
        if has_spans:
            report["spans"] = [
                (round(start - start_time, 3), round(end - start_time, 3), name, round(cpu_seconds, 3))
                for start, end, name, cpu_seconds in sorted(json.loads(Path(home, "spans.json").read_text()))
            ]
        return seconds, report


@contextlib.contextmanager
def start_cluster(store_count: int, worker_count: int) -> Iterator[Path]:
    """Yield a scratch directory whose `cluster` subdirectory holds a running cluster."""
    with tempfile.TemporaryDirectory(prefix="recell-benchmark-") as scratch_directory:
        options = ("--dir", Path(scratch_directory, "cluster"))
        sizes = ("--stores", store_count, "--workers", worker_count)
        try:
            run_timed([*RECELL_COMMAND, "cluster", "up", *options, *sizes], {})
            yield Path(scratch_directory)
        finally:
            run_timed([*RECELL_COMMAND, "cluster", "down", *options], {})


@contextlib.contextmanager
def start_default_cluster(store_count: int, worker_count: int) -> Iterator[Path]:
    """Like `start_cluster`, but child processes use the cluster and do not trace the subdirectory `logs`."""
    from unittest import mock  # It imports asyncio, which the timed processes must not preload.

    with start_cluster(store_count, worker_count) as root, mock.patch.dict(os.environ):
        (root / "logs").mkdir()
        os.environ["RECELL_CLUSTER"] = str(root / "cluster" / "cluster.toml")
        os.environ["RECELL_IGNORE_PATHS"] = str(root / "logs")
        yield root


def write_notebook(path: Path, sources: Sequence[str]) -> None:
    import nbformat

    cells = [nbformat.v4.new_code_cell(source) for source in sources]
    nbformat.write(nbformat.v4.new_notebook(cells=cells), path)


def check_equal(description: str, actual: object, expected: object) -> None:
    if actual != expected:
        raise AssertionError(f"{description}: got {actual!r}, expected {expected!r}")


def summarize_samples(samples: Sequence[float]) -> dict[str, float]:
    summary = {"median": statistics.median(samples), "min": min(samples), "max": max(samples)}
    if len(samples) >= 1000:
        summary["p99"] = statistics.quantiles(samples, n=100)[98]
    return {name: round(value, 3) for name, value in summary.items()} | {"count": len(samples)}


def print_record(benchmark: str, **fields: object) -> None:
    print(json.dumps({"benchmark": benchmark, **fields}), flush=True)


def drop_inode_cache() -> None:
    """Make this machine forget the attributes of all files. Requires root."""
    Path("/proc/sys/vm/drop_caches").write_text("2")
