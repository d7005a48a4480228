"""A program that was compiled with AddressSanitizer fails in a cell, and loses its buffered output.

Symptom: the valid program exits with 1 and "LeakSanitizer does not work under ptrace", and prints nothing. The cell
is saved with that result. `recell run` must give the result of a fresh run without recell.

Trigger: `-fsanitize=address`, as in the debug build of a model. The control compiles without it.

Former cause: `Listener.watch_exit` attaches ptrace to every program.
LeakSanitizer attaches to its own process at exit, and a thread has only one tracer.
"""

# requires: pidfd

import sys

from tests.support.scenarios.script import IS_CONTROL, require_equal
from tests.support.scenarios.workspace import TaskWorkspace, run_in

CELL = """
import subprocess
result = subprocess.run(["./model"], capture_output=True, text=True)
print(result.returncode, result.stdout)
"""


def run_scenario(workspace):
    workspace.write_file("model.c", '#include <stdio.h>\nint main() { puts("42"); }\n')
    options = [] if IS_CONTROL else ["-fsanitize=address"]
    workspace.require_process("gcc", *options, "model.c", "-o", "model")
    workspace.write_notebook("analysis.ipynb", [CELL])
    require_equal(workspace.get_output(sys.executable, "-c", CELL), "0 42", "the output of plain Python")
    return ["0 42"] * 2, [workspace.get_output("recell", "run", "analysis.ipynb") for _ in range(2)]


run_in(TaskWorkspace, run_scenario)
