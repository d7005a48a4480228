"""A task that calls `load_dotenv` cannot import a helper whose results depend on none of its variables.

Promise: TASK-3 (globals are captured at the call).
Trigger: the helper takes a constant from a loaded module and runs a program at import, as for a version string.
With --relative, it reads a variable that the task never uses, and is imported relatively. In the control it
does neither.
Cause: the task repeats the import, and `SnapshotImporter` serves a snapshot of `config` without that constant.
"""

import sys

from harness import IS_CONTROL, run_case

IS_RELATIVE = "--relative" in sys.argv


def run_scenario(workspace):
    expression = "os.getenv('SCALE')" if IS_RELATIVE else "subprocess.getoutput('uname')"
    workspace.write_file(".env", "SCALE=2\n")
    workspace.write_file("model/__init__.py", "")
    workspace.write_file("model/config.py", "NAME = 'heat'")
    workspace.write_file(
        "model/helpers.py",
        f"""
        import os, subprocess
        from model.config import NAME
        LABEL = NAME, {None if IS_CONTROL else expression}
        def double_value(value):
            return value * 2
        """,
    )
    workspace.write_file(
        "model/steps.py",
        f"""
        import dotenv
        def compute_value(value):
            dotenv.load_dotenv('.env')
            from {"" if IS_RELATIVE else "model"}.helpers import double_value
            return double_value(value)
        """,
    )
    workspace.write_file(
        "main.py",
        "import recell, model.config, model.steps\nprint(recell.task(model.steps.compute_value).submit(2).result())",
    )
    return "4", workspace.run_python("main.py", may_fail=True)


run_case(run_scenario)
