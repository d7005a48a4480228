"""Counts the sequential round trips of an edit, and times it for a distant client. Checks every answer.

Run it as `unshare -rn python -m benchmarks.round_trips`. The count is the time that a long delay adds to the
fastest edit, divided by that delay, so it omits requests that other work hides. `small` is the notebook of
edit_cost.py and `heatwave` the example. A kernel gets its cells together, as in a Run All, and its edit
ends with the reply to the last one.
"""

import argparse
import random
import tempfile
import time
from collections.abc import Callable
from pathlib import Path

from benchmarks.delay_proxy import DelayProxy, enable_loopback
from benchmarks.edit_cost import EditedNotebook
from benchmarks.edit_overhead import BASE_THRESHOLD, THRESHOLD_RANGE, CheckedRuns
from benchmarks.harness import check_equal, print_record, start_default_cluster, summarize_samples
from benchmarks.heatwave_project import HeatwaveProject
from recell.cluster.embedded import resolve_cluster
from tests.support.kernels import Kernel, start_kernel

# In seconds. The last one gives the count.
ROUND_TRIP_TIMES = (0.0, 0.03, 0.2)
SCENARIOS = ("small_run", "small_new_kernel", "small_live_kernel", "heatwave_run")


def time_cells(kernel: Kernel, notebook: EditedNotebook, first_index: int = 0) -> float:
    sources, expected = notebook.create_edit()
    start = time.perf_counter()
    indexes = range(first_index, len(sources))
    request_ids = [kernel.send_cell(sources[index], f"cell-{index}") for index in indexes]
    *_, execution = map(kernel.collect_execution, request_ids)
    check_equal("answer", execution.text, expected)
    return time.perf_counter() - start


def time_kernel_edit(notebook: EditedNotebook, directory: Path, is_live: bool) -> float:
    """Return the time from a new kernel's start, or that of the two last cells in a second edit."""
    start = time.perf_counter()
    with tempfile.TemporaryDirectory() as home, start_kernel(directory, {"RECELL_HOME": home}) as kernel:
        time_cells(kernel, notebook)
        if not is_live:
            return time.perf_counter() - start
        time.sleep(10 * ROUND_TRIP_TIMES[-1])  # A user reads the answer, and the commit ends.
        return time_cells(kernel, notebook, first_index=4)


def prepare_scenario(name: str, root: Path, file_count: int, worker_count: int) -> Callable[[], float]:
    """Run the author's notebook, and return a function that times one edit."""
    if name == "heatwave_run":
        (root / name).mkdir()
        project = HeatwaveProject(root / name, root / "cluster")
        runs = CheckedRuns(project, file_count, worker_count, random.randrange(2**32))
        cold_run = project.run_notebook("alice", BASE_THRESHOLD)
        runs.check_runs("cold", [cold_run], BASE_THRESHOLD, runs.cold_counts)
        return lambda: runs.run_edit(random.uniform(*THRESHOLD_RANGE))[0].seconds
    notebook = EditedNotebook(root / name, 1000)
    notebook.run_edit(is_first_run=True)
    if name == "small_run":
        return notebook.run_edit
    return lambda: time_kernel_edit(notebook, root / name, is_live=name == "small_live_kernel")


def measure_scenario(name: str, time_edit: Callable[[], float], proxy: DelayProxy, edit_count: int) -> None:
    samples: dict[float, list[float]] = {delay: [] for delay in ROUND_TRIP_TIMES}
    for proxy.round_trip_time in ROUND_TRIP_TIMES * edit_count:
        samples[proxy.round_trip_time].append(time_edit())
    proxy.round_trip_time, longest = 0.0, ROUND_TRIP_TIMES[-1]
    print_record(
        name,
        round_trips=round((min(samples[longest]) - min(samples[0.0])) / longest, 1),
        **{f"wall_s_at_{delay * 1000:g}_ms": summarize_samples(items) for delay, items in samples.items()},
    )


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--scenarios", nargs="+", choices=SCENARIOS, default=SCENARIOS)
    parser.add_argument("--edits", type=int, default=3)
    parser.add_argument("--files", type=int, default=400)
    parser.add_argument("--workers", type=int, default=2)
    options = parser.parse_args()
    enable_loopback()
    with start_default_cluster(3, options.workers) as root:
        delay_proxy = DelayProxy(resolve_cluster().store_addresses)
        for scenario in options.scenarios:
            edit_timer = prepare_scenario(scenario, root, options.files, options.workers)
            measure_scenario(scenario, edit_timer, delay_proxy, options.edits)
