"""Work that runs a Python subprocess is reused after an equal-size edit of a module that the subprocess imports.

Trigger: `model/main.py` imports `model/settings.py`, and has been run once by hand, so the bytecode is cached.
The user changes `THRESHOLD = 30` to `THRESHOLD = 35`.
Cause: the subprocess only calls `stat` on the source, which is recorded as existence, type and size, and opens
the bytecode, which tracing/recording/policy.py `is_tracked` ignores because it is in `__pycache__`.
Control: no bytecode is cached (`python -B`), so the subprocess opens the source.
With `--cell`, the function runs in a notebook's cell under `recell run`.
"""

import sys
import time

from harness import IS_CONTROL, require_equal, run_case

SOURCE = """
    import pathlib, subprocess, sys
    import recell

    @recell.task
    def run_model(options):
        return subprocess.check_output([sys.executable, *options, "model/main.py"], text=True)

    pathlib.Path("answer.txt").write_text(CALL)
"""


def run_scenario(workspace):
    for name in ("PYTHONDONTWRITEBYTECODE", "PYTHONPYCACHEPREFIX"):  # Python's defaults
        workspace.environment.pop(name, None)
    options = ["-B"] if IS_CONTROL else []
    workspace.write_file("program.py", SOURCE.replace("CALL", f"run_model.submit({options}).result()"))
    workspace.write_notebook("model.ipynb", [SOURCE.replace("CALL", f"run_model({options})")])
    workspace.write_file("model/main.py", "import settings\nprint(settings.THRESHOLD)\n")
    workspace.write_file("model/settings.py", "THRESHOLD = 30\n")
    workspace.run_python(*options, "model/main.py")

    def compute_answer():
        if "--cell" in sys.argv:
            workspace.run_process("recell", "run", "model.ipynb")
        else:
            workspace.run_python("program.py")
        return int(workspace.read_file("answer.txt"))

    require_equal(compute_answer(), 30, "The first answer")
    time.sleep(2)  # Python compares the source's modification time in whole seconds.
    workspace.write_file("model/settings.py", "THRESHOLD = 35\n")
    actual = compute_answer()
    return int(workspace.run_python(*options, "model/main.py")), actual


run_case(run_scenario)
