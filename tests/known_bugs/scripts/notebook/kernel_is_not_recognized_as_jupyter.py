"""The usual test for a notebook is false in the recell kernel, so code and libraries take their terminal branch.

Symptom: `get_ipython().__class__.__name__ == "ZMQInteractiveShell"` is false. rich prints escape sequences
instead of displaying HTML, and pandas' `in_ipython_frontend` is false.

Trigger: any code that identifies the shell by the name of its class. --control uses `isinstance`.

Cause (read from the code): the shell is a `KernelShell` (notebook/jupyter/shell.py).
"""

from tests.support.scenarios.reference import Run, compare_with_reference
from tests.support.scenarios.script import IS_CONTROL

NAME_TESTS = """
import pandas.io.formats.console, rich.console
print(get_ipython().__class__.__name__ == "ZMQInteractiveShell")
print(rich.console.Console().is_jupyter, pandas.io.formats.console.in_ipython_frontend())
"""
INSTANCE_TEST = (
    "import ipykernel.zmqshell\nprint(isinstance(get_ipython(), ipykernel.zmqshell.ZMQInteractiveShell))"
)

compare_with_reference(Run([INSTANCE_TEST if IS_CONTROL else NAME_TESTS], interface="kernel"))
