"""A command's arguments after the 256th are ignored, so a changed input gives a stale answer.

Triggers: `find runs/* -newer stamp` with 300 files, of which one is then touched; a generated shell script of
over 256 KiB whose last line uses `$THRESHOLD`, which then changes. Both cells are restored.
Cause: tracing/seccomp/call.py `read_program_arguments` truncates at MAX_ARGUMENT_COUNT, and
tracing/environment/programs.py `_read_script` at MAX_SCRIPT_SIZE. Neither makes the work volatile.
Control: 200 files, and a script of 100 KiB.
"""

import os

from tests.support.scenarios.script import IS_CONTROL, require_equal
from tests.support.scenarios.workspace import LoadWorkspace, run_in


def run_scenario(workspace):
    for index in range(200 if IS_CONTROL else 300):
        workspace.write_file(f"runs/{index:03}.txt", "data")
        os.utime(workspace.directory / f"runs/{index:03}.txt", (1e9, 1e9))
    workspace.write_file("stamp", "")
    os.utime(workspace.directory / "stamp", (1.1e9, 1.1e9))
    line = ": " + "x" * 97 + "\n"
    workspace.write_file("jobs.sh", line * (1000 if IS_CONTROL else 3000) + 'echo "$THRESHOLD"\n')
    commands = ["find runs/* -newer stamp | wc -l", "sh jobs.sh"]
    sources = [f"print(subprocess.check_output({command!r}, shell=True, text=True))" for command in commands]
    workspace.write_notebook("analysis.ipynb", ["import subprocess", *sources])
    first = workspace.require_process("recell", "run", "analysis.ipynb", THRESHOLD="30")
    require_equal(first.stdout.split(), ["0", "30"], "the first output")
    os.utime(workspace.directory / "runs/007.txt", (1.2e9, 1.2e9))
    second = workspace.require_process("recell", "run", "analysis.ipynb", THRESHOLD="32")
    print(second.stderr)
    return ["1", "32"], second.stdout.split()


run_in(LoadWorkspace, run_scenario)
