"""The background load of a group's day, on the cluster in RECELL_CLUSTER, until it is interrupted.

`tasks` keeps long tasks queued for every slot. They sleep, so that workers may share cores. `gc` runs
one collection after another, and passes further arguments to `recell gc`.
"""

import argparse
import os
import random
import subprocess
import time

import recell
from benchmarks.harness import RECELL_COMMAND, check_equal, print_record


@recell.task
def sleep_and_return(nonce: int, seconds: float) -> int:
    time.sleep(seconds)
    return nonce


def run_long_tasks(task_count: int, mean_seconds: float) -> None:
    while True:
        nonces = [int.from_bytes(os.urandom(8)) for _ in range(task_count)]
        durations = [random.uniform(0.5, 1.5) * mean_seconds for _ in nonces]
        start_time = time.time()
        check_equal("background results", sleep_and_return.map(nonces, durations).result(), nonces)
        print_record("background_tasks", start=start_time, wall_s=time.time() - start_time)


def run_collections(arguments: list[str]) -> None:
    while True:
        start_time = time.time()
        process = subprocess.run([*RECELL_COMMAND, "gc", *arguments], capture_output=True, text=True)
        print_record(
            "gc",
            start=start_time,
            wall_s=round(time.time() - start_time, 2),
            exit_code=process.returncode,
            output=process.stdout + process.stderr,
        )


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("load", choices=("tasks", "gc"))
    parser.add_argument("--tasks", type=int, default=20_000, help="in each map")
    parser.add_argument("--task-seconds", type=float, default=60, help="their mean duration")
    options, gc_arguments = parser.parse_known_args()
    if options.load == "gc":
        run_collections(gc_arguments)
    elif gc_arguments:
        parser.error(f"unrecognized arguments: {gc_arguments}")
    else:
        run_long_tasks(options.tasks, options.task_seconds)
