"""A partner's unedited run fails, because a cell imports a path that a local module derives from `__file__`.

Promise: after importing a bundle, a partner sees identical variables and results.
Trigger: a cell has `from paths import FIGURES`, never uses it, and reads an input by its relative path.
Cause: `has_module_path` gives the cell an observation of the notebook's location, so it executes without its input.
Control: FIGURES is a relative path.
"""

from tests.support.scenarios.script import IS_CONTROL
from tests.support.scenarios.sites import Sites
from tests.support.scenarios.workspace import run_in, write_file, write_notebook

SOURCES = ["from paths import FIGURES\nvalue = int(open('data/a.txt').read())", "print(value)"]


def run_scenario(workspace, is_control):
    author, partner = workspace.start_site("author"), workspace.start_site("partner")
    parent = "Path()" if is_control else "Path(__file__).parent"
    write_file(author.directory / "paths.py", f"from pathlib import Path\nFIGURES = {parent} / 'figures'\n")
    write_file(author.directory / "data/a.txt", "7")
    author.require_output(write_notebook(author.directory / "heat.ipynb", SOURCES), "--name", "lab/heat")
    author.require_command("export", "lab/heat", workspace.root / "bundle")
    partner.require_command("import", workspace.root / "bundle", "-o", partner.directory)
    process = partner.run_notebook(partner.directory / "heat.ipynb")
    actual = process.returncode, process.stdout.strip()
    return (0, "7"), actual, actual == (0, "7")


run_in(Sites, run_scenario, IS_CONTROL)
