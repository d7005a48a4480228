"""One call of a script's task has two results, because some parent tasks compute another fingerprint for it.

Promise: a call with equal code, arguments and inputs reuses the saved result, whoever makes it, and
everything downstream uses that one value (docs/tasks.md; P3 of docs/promises.md).
Trigger: plain use. A script's task calls `module.function()` of a module that the script imports. The script
calls that task, and so do the tasks of a map. A few of them execute it again and get another sample.
Cause (verified: exactly the parents whose code is absent from `_encodings` differ): `restore_code`
(fingerprint/code.py) keeps the client's encoding in a WeakKeyDictionary, which compares code by value. If the
task process still has an equal code object of an earlier task, nothing is added, and the entry dies with that
object. `encode_code` then normalizes the source again, but on a worker `_is_in_script`
(fingerprint/source_code.py) is false, and the script's imports change the bytecode.
With `--docstring`, the task also has a docstring, and every parent differs. Cause (read): `remove_docstring`
always compiles the source again, under the same rule.
With `--argument`, the parent receives that task as an argument. Every parent differs, in notebooks too, and
also if the task reads one entry of a dictionary. Cause (verified that the code has no source there): an
argument has no sidecar, so the worker cannot omit what the client has omitted from the identity.
Control: the script has `from os import urandom`, so both normalizations agree, and the parent names the task.
"""

# cases: default --docstring --argument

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
