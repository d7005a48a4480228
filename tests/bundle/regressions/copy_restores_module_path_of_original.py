"""A project's copy reads and overwrites the original's files if a local module derives a path from `__file__`.

Promise: docs/inputs.md: a copy reruns the cells that use derived absolute paths in variables.
Trigger: `from paths import DATA`, where `DATA = Path(__file__).parent / "data"`. The copy has other data, and edits the
last cell. It reads the original's input, and replaces the original's output.
Cause: the import cell does not depend on the notebook's directory, so the copy restores the original's `DATA`.
Control: the module's path is relative.
"""

import shutil

from tests.support.scenarios.script import IS_CONTROL
from tests.support.scenarios.sites import Sites
from tests.support.scenarios.workspace import replace_text, run_in, write_file, write_notebook

SOURCES = [
    "from paths import DATA",
    "factor = 1\ntotal = factor * int((DATA / 'days.txt').read_text())\n"
    "(DATA / 'total.txt').write_text(str(total))\nprint(total)",
]


def run_scenario(workspace, is_control):
    site = workspace.start_site("group")
    original, copy = site.directory / "original", site.directory / "copy"
    directory = "Path('data')" if is_control else "Path(__file__).parent / 'data'"
    write_file(original / "paths.py", f"from pathlib import Path\nDATA = {directory}\n")
    write_file(original / "data" / "days.txt", "10")
    site.require_output(write_notebook(original / "heat.ipynb", SOURCES), "--name", "lab/original")
    shutil.copytree(original, copy)
    write_file(copy / "data" / "days.txt", "7")
    replace_text(copy / "heat.ipynb", "factor = 1", "factor = 2")
    output = site.require_output(copy / "heat.ipynb", "--name", "lab/copy")
    expected = "copy 14, original 10"
    actual = f"copy {output}, original {(original / 'data' / 'total.txt').read_text()}"
    return expected, actual, actual == expected


run_in(Sites, run_scenario, IS_CONTROL)
