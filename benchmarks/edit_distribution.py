"""The distribution of the overhead of many cell 9 edits of the heatwave example, by concurrent users.

Each edit is a new process with an empty client cache and a new threshold. Every answer is checked, and
so is the total number of executions. Each edit is credited with the mean unavoidable task time.
"""

import argparse
import random
import statistics
from concurrent.futures import ThreadPoolExecutor

from benchmarks.edit_overhead import BASE_THRESHOLD, summarize_edits
from benchmarks.harness import check_equal, print_record, start_cluster
from benchmarks.heatwave_project import EDITED_CELL, HeatwaveProject, Run
from examples.heatwaves.generate_data import YEAR_COUNT, generate_data


def measure_edits(project: HeatwaveProject, options: argparse.Namespace) -> None:
    generate_data(project.data_directory, options.files, random.randrange(2**32))
    project.prepare_reference()
    users = [f"user{index}" for index in range(options.users)]
    for user in ["author", *users]:
        project.add_user(user)
    check_equal(
        "answer",
        project.run_notebook("author", BASE_THRESHOLD).answer,
        project.compute_answer(BASE_THRESHOLD),
    )
    project.take_executions()
    thresholds = iter([random.uniform(28, 34) for _ in range(options.edits)])

    def run_edits(user: str) -> list[tuple[float, Run]]:
        return [(threshold, project.run_notebook(user, threshold)) for threshold in thresholds]

    with ThreadPoolExecutor(len(users)) as pool:
        runs = dict(item for items in pool.map(run_edits, users) for item in items)

    executions = project.take_executions()
    counts = {function: len(seconds) for function, seconds in executions.items()}
    check_equal("executions", counts, {"count_heatwave_days": options.edits * options.files // YEAR_COUNT})
    for run, expected_answer in zip(runs.values(), project.compute_answers(list(runs)), strict=True):
        check_equal("statuses above the edit", set(run.statuses[: EDITED_CELL - 1]), {"restored"})
        check_equal("answer", run.answer, expected_answer)
    task_seconds = sum(executions["count_heatwave_days"]) / options.workers / options.edits
    edits = [(run, run.seconds - task_seconds) for run in runs.values()]
    import_seconds = statistics.median(project.time_local_cells()[1] for _ in range(3))
    print_record(
        "edit_distribution",
        files=options.files,
        users=options.users,
        **summarize_edits(edits, import_seconds),
    )


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--files", type=int, default=40_000)
    parser.add_argument("--edits", type=int, default=1000)
    parser.add_argument("--users", type=int, default=12)
    parser.add_argument("--stores", type=int, default=3)
    parser.add_argument("--workers", type=int, default=12)
    options = parser.parse_args()
    with start_cluster(options.stores, options.workers) as root:
        measure_edits(HeatwaveProject(root, root / "cluster"), options)
