"""A cell that puts a seed from a configuration file into the environment executes in every run.

`--with-inputs` then also omits the cell's small inputs, so a partner's edit that reads the seed fails.
Promise: only what a change affects reruns.
Trigger: config.json has the seed 1234, and a cell assigns it to MODEL_SEED.
Cause: `_may_be_copied` in notebook/process/known_text.py takes any four digits from a text input for a PIN.
Control: the seed is 42.
"""

from tests.support.scenarios.script import IS_CONTROL
from tests.support.scenarios.sites import Sites
from tests.support.scenarios.workspace import run_in, write_file, write_notebook

SOURCES = [
    "import json, os\nconfig = json.load(open('config.json'))\nos.environ['MODEL_SEED'] = str(config['seed'])"
]


def run_scenario(workspace, is_control):
    author = workspace.start_site("author")
    write_file(author.directory / "config.json", f'{{"seed": {42 if is_control else 1234}}}')
    author.require_output(path := write_notebook(author.directory / "heat.ipynb", SOURCES))
    actual = [cell["status"] for cell in author.run_notebook(path).cells]
    return ["restored"], actual, actual == ["restored"]


run_in(Sites, run_scenario, IS_CONTROL)
