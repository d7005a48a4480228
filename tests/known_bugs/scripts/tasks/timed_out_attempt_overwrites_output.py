"""A program of a killed attempt survives, and later overwrites the output that a newer call has published.

Trigger: a task runs `timeout 60 sh -c ...`, which puts itself in its own process group, as does
`start_new_session=True`. The attempt exceeds the task's `timeout` (with `--cancel`, is cancelled). A second call
writes the same path and returns.
Cause: execution/worker/task_process.py `kill` leads to one `os.killpg` (execution/child/fork_server.py). Once the
observation has ended, the supervisor lets the survivor's system calls through, unstaged.
Control: the task runs `sh` directly.
"""

import sys
import time

from harness import IS_CONTROL, require_equal, run_case

PROGRAM = """
    import os, subprocess, sys, time
    import recell

    prefix, ending, marker_path = sys.argv[1:]

    def run_model(label, duration):
        command = f"touch {marker_path}; sleep {duration}; echo {label} > output.txt"
        subprocess.run([*prefix.split(), "sh", "-c", command], check=True)

    ref = recell.task(run_model, timeout=2 if ending == "timeout" else None).submit("abandoned", 10)
    if ending == "cancel":
        for _ in range(1200):
            if not os.path.exists(marker_path):
                time.sleep(0.05)
        ref.cancel()
    try:
        ref.result()
    except BaseException:
        recell.task(run_model).submit("current", 0).result()
        print(open("output.txt").read())
"""


def run_scenario(workspace):
    workspace.write_file("program.py", PROGRAM)
    ending = "cancel" if "--cancel" in sys.argv else "timeout"
    arguments = ("" if IS_CONTROL else "timeout 60", ending, workspace.ignored_directory / "started")
    require_equal(workspace.run_python("program.py", *arguments), "current", "The published output")
    time.sleep(12)
    return "current\n", workspace.read_file("output.txt")


run_case(run_scenario)
