"""A cell fails under `recell run` if it writes a `numpy.str_` to standard output.

Symptom: "TypeError: Encoding objects of type numpy.str_ is unsupported". A valid notebook must run
unchanged.

Trigger: plain use. `sys.stdout.write(names[0])` for an array of strings, or with --print an object whose
`__str__` returns a `numpy.str_`, as astropy's `Angle`, `Latitude` and `Longitude` do. The control converts
it to `str`.

Former cause: `_CapturedStream.write` (notebook/ipython/headless_shell.py) passes any
subclass of `str` to `record_message`, and msgspec encodes only the exact type.
"""

# cases: default --print

import sys

from tests.support.scenarios.script import IS_CONTROL
from tests.support.scenarios.workspace import TaskWorkspace, run_in

CELL = f"""
import sys, numpy as np
name = {"str" if IS_CONTROL else ""}(np.array(["Oslo"])[0])
class Station:
    def __str__(self):
        return name
{"print(Station())" if "--print" in sys.argv else "size = sys.stdout.write(name)"}
"""


def run_scenario(workspace):
    workspace.write_notebook("analysis.ipynb", [CELL])
    result = workspace.run_command("run", "analysis.ipynb")
    return (0, workspace.get_python_output("-c", CELL)), (result.returncode, result.stdout.strip())


run_in(TaskWorkspace, run_scenario)
