"""A parent task whose process is killed runs its nested tasks' appends again, and the call succeeds.

Trigger: nested tasks append to a file. The parent's process then gets SIGKILL once, as from the OOM killer.
Cause: client/session.py `_record_nested_tasks` passes on only the nested tasks' volatile reasons. The parent has
no `has_modified_in_place` and no update marker, and the repeated nested calls have new ids and markers.
Control: the process is not killed.
"""

import os
import signal
import sys

from tests.support.scenarios.script import IS_CONTROL, require_within
from tests.support.scenarios.workspace import TaskWorkspace, run_in

PROGRAM = """
    import os, pathlib, sys, time
    import recell

    @recell.task
    def append_row(year):
        with open("table.csv", "a") as file:
            file.write(f"{year}\\n")

    @recell.task
    def count_rows(signal_directory):
        append_row.map([2001, 2002, 2003]).result()
        pathlib.Path(signal_directory, f"{os.getpid()}.pid").touch()
        for _ in range(1200):
            if not os.path.exists(f"{signal_directory}/finish"):
                time.sleep(0.05)
        return len(pathlib.Path("table.csv").read_text().split())

    print(count_rows.submit(sys.argv[1]).result())
"""


def run_scenario(workspace):
    workspace.write_file("program.py", PROGRAM)
    signals = workspace.ignored_directory
    client = workspace.start_process(sys.executable, "program.py", signals)
    require_within(lambda: list(signals.glob("*.pid")), workspace.timeout)
    if not IS_CONTROL:
        os.kill(int(next(signals.glob("*.pid")).stem), signal.SIGKILL)
    (signals / "finish").touch()
    stdout, _ = client.communicate(timeout=workspace.timeout)
    if client.returncode and not IS_CONTROL:
        return "the call fails", "the call fails"
    return "3", stdout.strip()


run_in(TaskWorkspace, run_scenario)
