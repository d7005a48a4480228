"""A lock file that tasks open with mode "w" or O_EXCL excludes nobody, so updates in place are lost.

Trigger: each task of a map takes `fcntl.flock` on `open("counter.lock", "w")` (with `--exclusive`, creates the
lock with O_EXCL), and increments `counter.txt` in place. No task fails, and there is no notice.
Cause: tracing/recording/recorder.py `record_open` stages every truncating or exclusive open, so each attempt
locks its private file (tracing/outputs/overlay.py `open_file`), while the update reaches the real file.
Control: the tasks open the lock file with mode "a", which is not staged.
"""

# cases: default --exclusive

import sys

from tests.support.scenarios.script import IS_CONTROL, require_equal
from tests.support.scenarios.workspace import TaskWorkspace, run_in

PROGRAM = """
    import concurrent.futures, fcntl, os, sys, time
    import recell

    def increment_counter(index, mode):
        for _ in range(6000):
            try:
                lock = open("counter.lock", mode)
                break
            except FileExistsError:
                time.sleep(0.01)
        with lock:
            fcntl.flock(lock, fcntl.LOCK_EX)
            with open("counter.txt", "r+") as file:
                count = int(file.read())
                time.sleep(0.3)
                file.seek(0)
                file.write(str(count + 1))
        if mode == "x":
            os.remove("counter.lock")

    executor_class = recell.Executor if sys.argv[1] == "recell" else concurrent.futures.ProcessPoolExecutor
    with executor_class(2) as executor:
        list(executor.map(increment_counter, range(8), [sys.argv[2]] * 8))
"""


def run_scenario(workspace):
    workspace.write_file("program.py", PROGRAM)

    def count_increments(executor_name):
        workspace.write_file("counter.txt", "0")
        workspace.get_python_output(
            "program.py", executor_name, "a" if IS_CONTROL else "x" if "--exclusive" in sys.argv else "w"
        )
        return int(workspace.read_file("counter.txt"))

    require_equal(count_increments("processes"), 8, "The count with ProcessPoolExecutor")
    return 8, count_increments("recell")


run_in(TaskWorkspace, run_scenario)
