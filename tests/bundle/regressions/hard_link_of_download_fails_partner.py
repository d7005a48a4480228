"""A partner's unedited run fails if a cell leaves a hard link to a download, and the server is unreachable.

Promise: docs/sharing.md: such a URL is an absent input, and a cell that left hard links
executes only with all inputs present.
Trigger: `get_file(url, '2020.csv')` and `os.link('2020.csv', 'latest.csv')` in one cell.
Cause: `Assumptions.has_absent_file` checks only files, so the validator takes all inputs for present.
Control: the cell copies the file.
"""

from tests.support.scenarios.http_archive import serve_directory
from tests.support.scenarios.script import IS_CONTROL
from tests.support.scenarios.sites import Sites
from tests.support.scenarios.workspace import run_in, write_file, write_notebook


def run_scenario(workspace, is_control):
    author, partner = workspace.start_site("author"), workspace.start_site("partner")
    write_file(workspace.root / "archive/2020.csv", "31")
    function = "shutil.copyfile" if is_control else "os.link"
    with serve_directory(workspace.root / "archive") as url:
        sources = [
            "import os, shutil, fsspec",
            f"fsspec.filesystem('http').get_file('{url}/2020.csv', '2020.csv')\n{function}('2020.csv', 'latest.csv');",
            "print(open('latest.csv').read())",
        ]
        author.require_output(write_notebook(author.directory / "heat.ipynb", sources), "--name", "lab/heat")
        author.require_command("export", "lab/heat", workspace.root / "bundle")
    partner.require_command("import", workspace.root / "bundle", "-o", partner.directory)
    actual = [cell["status"] for cell in partner.run_notebook("heat.ipynb").cells]
    return ["restored"] * 3, actual, actual == ["restored"] * 3


run_in(Sites, run_scenario, IS_CONTROL)
