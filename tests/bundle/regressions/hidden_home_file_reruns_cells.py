"""Cells that write the same hidden file in the home directory execute in every unchanged run.

Promise: only what a change affects reruns.
Trigger: two cells each write ~/.modelrc. With --remove, the second one removes the file instead.
Cause: `withhold_private_files` makes each written version an input, which the later cell then changes.
Control: the file is ~/modelrc.
"""

import sys

from tests.support.scenarios.script import IS_CONTROL
from tests.support.scenarios.sites import Sites
from tests.support.scenarios.workspace import run_in, write_notebook


def run_scenario(workspace, is_control):
    author = workspace.start_site("author")
    (home_directory := workspace.root / "home").mkdir()
    author.environment["HOME"] = str(home_directory)
    sources = [
        f"from pathlib import Path\npath = Path.home() / {'modelrc' if is_control else '.modelrc'!r}",
        "path.write_text('historical');",
        "path.unlink()" if "--remove" in sys.argv else "path.write_text('ssp585');",
    ]
    path = write_notebook(author.directory / "heat.ipynb", sources)
    for _ in range(2):
        author.require_output(path)
    actual = [cell["status"] for cell in author.run_notebook(path).cells]
    return ["restored"] * 3, actual, actual == ["restored"] * 3


run_in(Sites, run_scenario, IS_CONTROL)
