"""Times Run All after an edit of the heatwave example in a new Jupyter kernel, and checks every answer.

Each sample ends when the checkpoint is committed. `restart` starts when Jupyter starts the kernel, with the
servers of earlier kernels. `first_kernel` has no server, and starts at Run All, `--pause` seconds after the
kernel is ready. `first_restart` has no server and no pause, and includes the start.
"""

import argparse
import collections
import os
import random
import time

from benchmarks.edit_overhead import BASE_THRESHOLD, THRESHOLD_RANGE, CheckedRuns
from benchmarks.harness import check_equal, print_record, start_cluster, summarize_samples
from benchmarks.heatwave_project import EDITED_CELL, HeatwaveProject, Run, read_answer
from recell.notebook.controller.kernel_launcher import IDLE_DELAY
from tests.support.kernels import start_kernel
from tests.support.preloading import stop_servers, wait_for_servers


def run_all_cells(project: HeatwaveProject, threshold: float, mode: str, pause: float) -> tuple[Run, dict]:
    """Return the run, and the seconds until the kernel was ready and in each cell."""
    sources, directory = project.write_notebook("bob", threshold), project.root / "bob"
    environment = {name: str(value) for name, value in project.create_environment("bob", mode).items()}
    environment["JPY_SESSION_NAME"] = str(directory / "heatwaves.ipynb")
    times = [time.perf_counter()]
    with start_kernel(directory, environment) as kernel:
        ready_seconds = time.perf_counter() - times[0]
        if pause:
            time.sleep(pause)
            times = [time.perf_counter()]
        executions, cell_times = [], [time.perf_counter()]
        for request_id in [kernel.send_cell(source) for source in [*sources, "%recell status"]]:
            executions.append(kernel.collect_execution(request_id))
            check_equal("reply", executions[-1].reply["status"], "ok")
            cell_times.append(time.perf_counter())
        time.sleep(2 * IDLE_DELAY)
        wait_for_servers(os.getpid())
    statuses = [execution.status for execution in executions[: EDITED_CELL - 1]]
    check_equal("statuses above the edit", set(statuses), {"restored"})
    stages = {"ready": ready_seconds} | {
        str(index): cell_times[index] - cell_times[index - 1] for index in range(1, len(cell_times))
    }
    return Run(cell_times[-1] - times[0], statuses, read_answer(directory)), stages


def run_scenarios(project: HeatwaveProject, options: argparse.Namespace) -> None:
    generator = random.Random(options.seed)
    checked_runs = CheckedRuns(project, options.files, options.workers, options.seed)
    cold_run = project.run_notebook("alice", BASE_THRESHOLD, preload_mode="off")
    checked_runs.check_runs("cold", [cold_run], BASE_THRESHOLD, checked_runs.cold_counts)
    scenarios = {
        "first_restart": ("libraries", 0),
        "restart": ("libraries", 0),
        "restart_engine": ("engine", 0),
        "restart_off": ("off", 0),
        "first_kernel": ("libraries", options.pause),
        "first_kernel_off": ("off", options.pause),
    }
    samples = collections.defaultdict(list)
    for _ in range(options.edits):
        for name, (mode, pause) in scenarios.items():
            if name.startswith("first"):
                stop_servers(os.getpid())
            threshold = generator.uniform(*THRESHOLD_RANGE)
            run, stages = run_all_cells(project, threshold, mode, pause)
            overhead = checked_runs.check_runs(name, [run], threshold, checked_runs.edit_counts)
            samples[name].append(stages | {"overhead": overhead})
    for name, items in samples.items():
        stages = {stage: summarize_samples([item[stage] for item in items]) for stage in items[0]}
        overhead = stages.pop("overhead")
        print_record(
            name, overhead_s=overhead, stages_s={key: item["median"] for key, item in stages.items()}
        )


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--files", type=int, default=20_000)
    parser.add_argument("--edits", type=int, default=3)
    parser.add_argument("--pause", type=float, default=5.0)
    parser.add_argument("--stores", type=int, default=3)
    parser.add_argument("--workers", type=int, default=12)
    parser.add_argument("--seed", type=int, default=random.randrange(2**32))
    arguments = parser.parse_args()
    with start_cluster(arguments.stores, arguments.workers) as root:
        run_scenarios(HeatwaveProject(root, root / "cluster"), arguments)
