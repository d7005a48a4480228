"""The CPU time of each kind of process in a local cluster, to show which one is the bottleneck."""

import collections
import contextlib
import json
import sys
from collections.abc import Iterator
from pathlib import Path

import psutil

from benchmarks.harness import RECELL_COMMAND, run_timed


@contextlib.contextmanager
def print_cpu_times(root: Path) -> Iterator[None]:
    """Print the CPU seconds that the cluster of `start_cluster` spent. Processes that exited are left out."""
    environment = {"RECELL_CLUSTER": root / "cluster" / "cluster.toml"}
    nodes = json.loads(run_timed([*RECELL_COMMAND, "cluster", "status", "--json"], environment)[1])["nodes"]
    before = _read_cpu_times(nodes)
    yield
    totals: dict[str, float] = collections.defaultdict(float)
    for (kind, process_id), seconds in _read_cpu_times(nodes).items():
        totals[kind] += seconds - before.get((kind, process_id), 0)
    print("CPU s:", ", ".join(f"{kind} {seconds:.2f}" for kind, seconds in totals.items()), file=sys.stderr)


def _read_cpu_times(nodes: list[dict]) -> dict[tuple[str, int], float]:
    times = {}
    for node in nodes:
        process = psutil.Process(node["pid"])
        times[node["roles"][0], process.pid] = sum(process.cpu_times()[:2])
        for child in process.children(recursive=True) if "worker" in node["roles"] else ():
            with contextlib.suppress(psutil.Error):
                kind = "supervisor" if "run_supervisor" in " ".join(child.cmdline()) else "task"
                times[kind, child.pid] = sum(child.cpu_times()[:2])
    return times
