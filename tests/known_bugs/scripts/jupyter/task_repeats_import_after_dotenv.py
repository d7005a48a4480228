"""A task that calls `load_dotenv()` and then imports a local module gets other classes than its arguments have.

Promise: a task gives the result of a plain call (TASK-1), and BRIEF-2. All cases passed before cd094b24.
Trigger: a library, such as dotenv or `polars.Config`, sets a variable in a task before an import of a local module.
Without an option, the module reads the variable, and an enum member from an upstream task silently compares unequal.
--edit: the module reads no variable. An edit of a function that the task never calls executes the task again.
--side-effect: the module reads no variable. Its top-level statements execute again in each task.
--copy: the module copies `os.environ` and imports an unchanged module that the client has loaded. The task is refused.
Cause: `_repeat_import` executes the files inside the task's observation, even if it then discards the modules. If it
keeps them, the arguments still have the classes of the snapshots.
Control: the task does not call `load_dotenv`.
"""

import sys

from harness import IS_CONTROL, SetupError, run_scenario

IMPORTS = "import os, dotenv, recell"
UNITS = "import enum, os\nSCALE = os.getenv('SCALE')\nclass Unit(enum.Enum):\n    KELVIN = 1"


def define_task(expression, import_statement="import helpers"):
    return f"""@recell.task
def compute_value(argument):
    {"pass" if IS_CONTROL else "dotenv.load_dotenv('.env')"}
    {import_statement}
    return {expression}"""


def get_results(site):
    site.write_file(".env", "SCALE=2")
    call = "print(compute_value.submit(0).result())"
    if "--edit" in sys.argv:
        task = define_task("load_value(), os.urandom(8).hex()", "from helpers import load_value")
        site.write_notebook([IMPORTS, task, call])
        outputs = []
        for threshold in (1, 2):
            site.write_file("helpers.py", f"def load_value(): return 5\ndef is_hot(value): return value > {threshold}")
            outputs.append(site.run_notebook()[0])
        if not outputs[0].startswith("(5,"):
            raise SetupError(outputs[0])
        return outputs
    if "--side-effect" in sys.argv:
        site.write_file("helpers.py", "with open('imports.txt', 'a') as file: file.write('x')\ndel file")
        site.write_notebook([IMPORTS, define_task("argument"), "compute_value.map(range(8)).result()"])
        site.run_notebook()
        return "x", (site.directory / "imports.txt").read_text()
    if "--copy" in sys.argv:
        site.write_file("config.py", "")
        site.write_file("helpers.py", "import os, config\nENVIRONMENT = dict(os.environ, LC_ALL='C')\nOFFSET = 5")
        site.write_notebook([f"{IMPORTS}, config", define_task("helpers.OFFSET"), call])
        return "5", site.run_notebook()[0]
    site.write_file("helpers.py", UNITS)
    upstream = "@recell.task\ndef get_unit():\n    import helpers\n    return helpers.Unit.KELVIN"
    task = define_task("300 - 273 if argument == helpers.Unit.KELVIN else 300")
    site.write_notebook([IMPORTS, upstream, task, "print(compute_value.submit(get_unit.submit()).result())"])
    return "27", site.run_notebook()[0]


run_scenario(get_results)
