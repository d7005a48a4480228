"""Runs a scenario against an existing cluster, with one process for each user's cluster file.

To spread users over several machines, give each some of the files and the same --salt.
"""

import argparse
import multiprocessing
import os
import resource
import tempfile
import time
from concurrent.futures import ProcessPoolExecutor

import recell
from benchmarks.harness import print_record, summarize_samples
from benchmarks.load.overhead import Samples
from benchmarks.load.scenarios import SCENARIOS
from benchmarks.load.tasks import choose_start_time


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenario", choices=SCENARIOS)
    parser.add_argument("cluster_files", nargs="+")
    parser.add_argument("--tasks", type=int, default=40_000, help="tasks per edit")
    parser.add_argument("--task-seconds", type=float, default=1.0, help="mean CPU time of a task")
    parser.add_argument("--size", type=int, default=16, help="mean result size in bytes")
    parser.add_argument("--edits", type=int, default=1, help="edits per user")
    parser.add_argument("--hold-seconds", type=float, default=0, help="how long a storm stays queued")
    parser.add_argument("--salt", default=os.urandom(8).hex(), help="makes the tasks new")
    parser.add_argument("--seed", type=int, default=0, help="selects the task times and sizes")
    parser.add_argument("--start-delay", type=float, default=3, help="seconds for all users to connect")
    parser.add_argument("--log-directory", default=os.path.join(tempfile.gettempdir(), "recell-executions"))
    parser.add_argument("--print-samples", action="store_true")
    return parser.parse_args()


def run_user(options: argparse.Namespace, index: int) -> Samples:
    options.cluster_file = os.path.abspath(options.cluster_files[index])
    recell.connect(options.cluster_file)
    start_time = choose_start_time.submit(options.start_delay, options.salt).result()
    time.sleep(max(0, start_time - time.time()))
    start_delay = time.time() - start_time
    samples = SCENARIOS[options.scenario](options, f"{os.path.basename(options.cluster_file)}-{index}")
    return samples | {
        "start_delay_s": [start_delay],
        "finish_s": [time.time() - start_time],
        "client_memory_mib": [resource.getrusage(resource.RUSAGE_SELF).ru_maxrss / 1024],
    }


def main() -> None:
    options = parse_options()
    os.environ["RECELL_IGNORE_PATHS"] = options.log_directory
    user_count = len(options.cluster_files)
    with ProcessPoolExecutor(user_count, multiprocessing.get_context("fork")) as pool:
        reports = list(pool.map(run_user, [options] * user_count, range(user_count)))
    samples = {name: [value for report in reports for value in report[name]] for name in reports[0]}
    fields: dict[str, object] = {
        name: sum(values) if name.endswith("_total") else summarize_samples(values)
        for name, values in samples.items()
    }
    if "task_total" in samples:
        fields["tasks_per_s"] = round(sum(samples["task_total"]) / max(samples["finish_s"]))
    if options.print_samples:
        fields["samples"] = samples
    print_record(f"load/{options.scenario}", users=user_count, **fields)


if __name__ == "__main__":
    main()
