"""A task that tests for a marker file, writes its output and touches the marker never publishes the output.

Promise: after a run, the files are as a fresh run would leave them (docs/outputs.md).
Trigger: `if not marker.exists(): write(output); marker.touch()`, on the first run, with no fault.
Cause: `touch` creates the marker in place, and tracing/recording/recorder.py `_classify_updates` saves it as a
reusable output with the input "absent". The client finds the marker, rejects the entry and discards the staged
output. The second attempt skips the work, and so does every later run.
Control: the task creates the marker with `write_text("")`.
"""

from tests.support.scenarios.script import IS_CONTROL
from tests.support.scenarios.workspace import TaskWorkspace, run_in

PROGRAM = """
    import sys
    from pathlib import Path
    import recell

    @recell.task
    def convert_year(year, uses_touch):
        marker = Path(f"{year}.done")
        if marker.exists():
            return "skipped"
        Path(f"{year}.csv").write_text("rows")
        marker.touch() if uses_touch else marker.write_text("")
        return "converted"

    print(convert_year.submit(2001, sys.argv[1] == "touch").result())
"""


def run_scenario(workspace):
    workspace.write_file("program.py", PROGRAM)
    result = workspace.get_python_output("program.py", "write" if IS_CONTROL else "touch")
    return ("converted", "rows"), (result, workspace.read_file("2001.csv"))


run_in(TaskWorkspace, run_scenario)
