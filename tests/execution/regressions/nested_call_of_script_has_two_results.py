"""One call of a script's task had two results, because some parent tasks computed another fingerprint for it.

The script's task calls `module.function()` of a module that the script imports, and with --docstring it also has
a docstring. A worker normalized that code as a module's, because it did not know that the file was a script.

--argument is still open: the parent receives the task as an argument, which has no sidecar, so the worker cannot
omit the docstring that the client has omitted from the identity.
--control imports the function by name, and the parent names the task.
"""

# cases: default --docstring

import sys

from tests.support.scenarios.script import IS_CONTROL
from tests.support.scenarios.workspace import TaskWorkspace, run_in

SCRIPT = """
{import_statement}
import recell

@recell.task
def draw_sample(experiment):
    {docstring}
    return {function_name}(8).hex()

@recell.task
def use_sample(experiment, member, function):
    return {task_name}.submit(experiment).result()

counts = []
for experiment in range(4):
    sample = draw_sample.submit(experiment).result()
    samples = use_sample.map([experiment] * 8, range(8), function={argument}).result()
    counts.append(len({{sample, *samples}}))
print("distinct samples:", counts)
"""


def count_samples(workspace):
    calls_module = not (IS_CONTROL or "--argument" in sys.argv)
    is_argument = "--argument" in sys.argv and not IS_CONTROL
    source = SCRIPT.format(
        import_statement="import os" if calls_module else "from os import urandom",
        function_name="os.urandom" if calls_module else "urandom",
        docstring="'Return a sample.'" if {"--docstring", "--argument"}.intersection(sys.argv) else "",
        task_name="function" if is_argument else "draw_sample",
        argument="draw_sample" if is_argument else None,
    )
    workspace.write_file("analysis.py", source)
    return "distinct samples: [1, 1, 1, 1]", workspace.run_python("analysis.py").get_summary()


run_in(TaskWorkspace, count_samples)
