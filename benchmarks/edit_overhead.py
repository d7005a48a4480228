"""Measures the overhead of an edit of the heatwave example, on fresh data, and checks every answer.

The overhead is the wall time of `recell run` minus the unavoidable task time: the larger of the affected
tasks' CPU time divided by the worker count, and the longest of them. It includes the user's library
imports and plotting. `local_cells` is a plain Python script with cells 11 to 15, which alternates with the
edits. `without_imports_s` subtracts the median time of that script's imports, and `without_own_imports_s`
the time that each edit itself spent importing libraries. `timeline` has the stages of instrumented edits.
`lower_bound` is that script with the libraries that recell needs, but no garbage collection or finalization.
`edit` and `unchanged` have the user's preload server. `edit_off` has none, as a first edit, and `edit_engine`
has one without libraries.
"""

import argparse
import json
import random
import statistics
import sys
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from benchmarks.harness import (
    RECELL_COMMAND,
    check_equal,
    print_record,
    start_cluster,
    summarize_samples,
)
from benchmarks.heatwave_project import EDITED_CELL, HeatwaveProject, Run
from examples.heatwaves.generate_data import YEAR_COUNT, generate_data, write_file
from tests.support.preloading import list_ready_servers, stop_servers, wait_for_servers

BASE_THRESHOLD = 30.0
THRESHOLD_RANGE = (28, 34)
BASELINE_YEAR_COUNT = 30
TIMELINE_COMMAND = (sys.executable, "-P", Path(__file__).with_name("run_timeline.py"))


class CheckedRuns:
    """New data for `project`, and runs that raise AssertionError on a wrong answer or execution count."""

    def __init__(self, project: HeatwaveProject, file_count: int, worker_count: int, seed: int) -> None:
        self._project = project
        self._worker_count = worker_count
        tile_count = file_count // YEAR_COUNT
        self.edit_counts = {"count_heatwave_days": tile_count}
        self.cold_counts = (
            dict.fromkeys(("read_warm_season", "select_extremes"), file_count)
            | dict.fromkeys(("read_coordinates", "compute_percentile", "stack_years"), tile_count)
            | self.edit_counts
        )
        generate_data(project.data_directory, file_count, seed)
        project.prepare_reference()
        for user in ("alice", "bob"):
            project.add_user(user)

    def check_runs(
        self, name: str, runs: list[Run], threshold: float, expected_counts: dict[str, int]
    ) -> float:
        """Return the overhead of the slowest of the concurrent `runs`."""
        executions = self._project.take_executions()
        counts = {function: len(seconds) for function, seconds in executions.items()}
        check_equal(f"{name} executions", counts, {key: n for key, n in expected_counts.items() if n})
        expected_answer = self._project.compute_answer(threshold)
        check_equal(f"{name} answers are right", all(run.answer == expected_answer for run in runs), True)
        task_seconds = [seconds for function_seconds in executions.values() for seconds in function_seconds]
        return max(run.seconds for run in runs) - max([sum(task_seconds) / self._worker_count, *task_seconds])

    def run_edit(
        self, threshold: float, program: Sequence[object] = RECELL_COMMAND, preload_mode: str = "libraries"
    ) -> tuple[Run, float]:
        """Return the run with a new `threshold`, and its overhead."""
        run = self._project.run_notebook("bob", threshold, program=program, preload_mode=preload_mode)
        wait_for_servers()
        check_equal("statuses above the edit", set(run.statuses[: EDITED_CELL - 1]), {"restored"})
        return run, self.check_runs("edit", [run], threshold, self.edit_counts)


def run_scenarios(
    project: HeatwaveProject,
    file_count: int,
    worker_count: int,
    edit_count: int,
    timeline_count: int,
    seed: int,
) -> None:
    """Print one record per scenario. Raises AssertionError on a wrong answer or execution count."""
    generator = random.Random(seed)
    checked_runs = CheckedRuns(project, file_count, worker_count, seed)
    edit_counts = checked_runs.edit_counts

    def report_runs(name: str, runs: list[Run], threshold: float, expected_counts: dict[str, int]) -> None:
        overhead = checked_runs.check_runs(name, runs, threshold, expected_counts)
        wall_seconds = max(run.seconds for run in runs)
        print_record(
            name, wall_s=round(wall_seconds, 3), overhead_s=round(overhead, 3), executed=expected_counts
        )

    report_runs(
        "cold", [project.run_notebook("alice", BASE_THRESHOLD)], BASE_THRESHOLD, checked_runs.cold_counts
    )
    wait_for_servers()
    for name, mode in [("unchanged", "libraries"), ("unchanged_off", "off")] * edit_count:
        report_runs(
            name, [project.run_notebook("alice", BASE_THRESHOLD, preload_mode=mode)], BASE_THRESHOLD, {}
        )

    edits, local_times, bound_seconds = [], [], []
    other_seconds: dict[str, list[float]] = {"engine": [], "off": []}
    checked_runs.run_edit(generator.uniform(*THRESHOLD_RANGE))  # It starts the server.
    for _ in range(edit_count):
        edits.append(checked_runs.run_edit(generator.uniform(*THRESHOLD_RANGE)))
        for mode, seconds in other_seconds.items():
            seconds.append(checked_runs.run_edit(generator.uniform(*THRESHOLD_RANGE), preload_mode=mode)[1])
        local_times.append(project.time_local_cells())
        bound_seconds.append(project.time_local_cells(is_lower_bound=True)[0])
    instrumented_runs = [
        checked_runs.run_edit(generator.uniform(*THRESHOLD_RANGE), TIMELINE_COMMAND)[0]
        for _ in range(timeline_count and timeline_count + 1)
    ][1:]

    report_runs("revert", [project.run_notebook("bob", BASE_THRESHOLD)], BASE_THRESHOLD, {})
    report_runs("comment", [project.run_notebook("bob", BASE_THRESHOLD, "# Reviewed\n")], BASE_THRESHOLD, {})
    with ThreadPoolExecutor() as pool:
        runs = list(pool.map(project.run_notebook, ("alice", "bob"), (27.5, 27.5)))
    report_runs("same_edit_by_two_users", runs, 27.5, edit_counts)

    rewritten = generator.sample(range(file_count), max(file_count // 100, 1))
    for file_index in rewritten:
        write_file(project.data_directory, file_index, file_count=file_count, seed=seed + 1)
    project.prepare_reference()
    runs = [project.run_notebook("bob", BASE_THRESHOLD)]
    report_runs("one_percent_of_files", runs, BASE_THRESHOLD, _count_descendants(rewritten))

    if instrumented_runs:
        print_timeline(instrumented_runs)
    wall_seconds, import_seconds = zip(*local_times, strict=True)
    print_record(
        "local_cells", wall_s=summarize_samples(wall_seconds), imports_s=summarize_samples(import_seconds)
    )
    print_record("lower_bound", wall_s=summarize_samples(bound_seconds))
    for mode, seconds in other_seconds.items():
        print_record(f"edit_{mode}", overhead_s=summarize_samples(seconds))
    print_record("preload_servers", count=len(list_ready_servers()))
    stop_servers()
    print_record("edit_samples", overhead_s=[round(overhead, 3) for _, overhead in edits])
    print_record(
        "edit",
        files=file_count,
        executed=edit_counts,
        **summarize_edits(edits, statistics.median(import_seconds)),
    )


def summarize_edits(
    edits: list[tuple[Run, float]], plain_import_seconds: float
) -> dict[str, dict[str, float]]:
    """Summarize pairs of a run and its overhead."""
    return {
        "overhead_s": summarize_samples([overhead for _, overhead in edits]),
        "without_imports_s": summarize_samples([overhead - plain_import_seconds for _, overhead in edits]),
        "without_own_imports_s": summarize_samples(
            [overhead - run.import_seconds for run, overhead in edits]
        ),
    }


def print_timeline(runs: list[Run]) -> None:
    """Print the median seconds of each stage of `runs`, which used TIMELINE_COMMAND."""
    timelines = []
    for run in runs:
        output = json.loads(run.output.splitlines()[-1])
        remainder = {"interpreter_start_and_exit": run.seconds - sum(output["stages"].values())}
        timelines.append(output["stages"] | remainder | {"total": run.seconds} | output["overlapping"])
    medians = {stage: statistics.median(timeline[stage] for timeline in timelines) for stage in timelines[0]}
    print_record("timeline", **{stage: round(seconds, 3) for stage, seconds in medians.items()})


def _count_descendants(file_indices: list[int]) -> dict[str, int]:
    """Return the number of tasks of each function that depend on the files at `file_indices`."""
    files = [divmod(file_index, YEAR_COUNT) for file_index in file_indices]
    tiles = {tile for tile, _ in files}
    baseline_tiles = {tile for tile, year_index in files if year_index < BASELINE_YEAR_COUNT}
    return {
        "read_warm_season": len(files),
        "read_coordinates": sum(year_index == 0 for _, year_index in files),
        "compute_percentile": len(baseline_tiles),
        "select_extremes": len(baseline_tiles) * YEAR_COUNT
        + sum(tile not in baseline_tiles for tile, _ in files),
        "stack_years": len(tiles),
        "count_heatwave_days": len(tiles),
    }


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--files", type=int, default=40_000)
    parser.add_argument("--edits", type=int, default=10)
    parser.add_argument("--timelines", type=int, default=0, help="number of instrumented edits")
    parser.add_argument("--stores", type=int, default=3)
    parser.add_argument("--workers", type=int, default=12)
    parser.add_argument("--seed", type=int, default=random.randrange(2**32))
    options = parser.parse_args()
    with start_cluster(options.stores, options.workers) as root:
        run_scenarios(
            HeatwaveProject(root, root / "cluster"),
            options.files,
            options.workers,
            options.edits,
            options.timelines,
            options.seed,
        )
