"""A task sets an environment variable and imports a local module that reads it, but gets the module's default.

Promise: BRIEF-3. docs/tasks.md#limits: such a task "also imports a local module that names the variable".
Trigger: the module is in a package. With `--indirect`, another local module imports it. With `--helper`, a function
that the task calls sets the variable. With `--prefix`, the module assembles the variable's name. The control imports
a top-level module directly.
Cause: `_find_late_module` in fingerprint/scopes.py accepts only an undotted import, in the function that assigns the
variable, of a file that contains the whole name. The client imports any other module, with its own environment.
"""

import sys

from harness import run_scenario

ASSIGNMENT = "os.environ['MODEL_SCENARIO'] = name"
STATEMENTS = {
    "--control": [ASSIGNMENT, "import settings"],
    "--indirect": [ASSIGNMENT, "from simulation import settings"],
    "--helper": ["set_scenario(name)", "import settings"],
    "--prefix": [ASSIGNMENT, "import prefixed as settings"],
}
SETTINGS = "import os\nSCENARIO = os.environ.get('MODEL_SCENARIO', 'historical')\n"
FILES = {
    "settings.py": SETTINGS,
    "model/__init__.py": "",
    "model/settings.py": SETTINGS,
    "simulation.py": "import settings\n",
    "prefixed.py": "import os\nPREFIX = 'MODEL_'\nSCENARIO = os.environ.get(PREFIX + 'SCENARIO', 'historical')\n",
}
DEFINITIONS = """import os, recell
def set_scenario(name):
    os.environ['MODEL_SCENARIO'] = name
@recell.task
def run_model(name):
    {}
    {}
    return settings.SCENARIO"""


def get_results(site):
    for name, text in FILES.items():
        site.write_file(name, text)
    selected = (statements for option, statements in STATEMENTS.items() if option in sys.argv)
    definitions = DEFINITIONS.format(*next(selected, [ASSIGNMENT, "from model import settings"]))
    expected = site.start_kernel("python3").execute_cells([definitions, "print(run_model('ssp585'))"]).output
    site.write_notebook([definitions, "print(run_model.submit('ssp585').result())"])
    return expected, site.run_notebook()[0]


run_scenario(get_results)
