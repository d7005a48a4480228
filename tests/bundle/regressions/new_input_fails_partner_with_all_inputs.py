"""A partner who has all of the author's inputs and adds a file gets AbsentInputError, although nothing is absent.

Promise: docs/sharing.md: a file that the author did not have is a change.
Trigger: the author exports from another directory than the notebook's. The run globbed files and read only one.
Cause: with `has_unknown_names`, `find_unlisted_input` reports every listing whose digest is not the author's.
Control: the author exports from the notebook's directory.
"""

from tests.support.scenarios.script import IS_CONTROL
from tests.support.scenarios.sites import Sites
from tests.support.scenarios.workspace import run_in, write_file, write_notebook

SOURCES = ["import glob", "print(open(max(glob.glob('data/*.txt'))).read())"]


def run_scenario(workspace, is_control):
    author, partner = workspace.start_site("author"), workspace.start_site("partner")
    for site, end_year in ((author, 2022), (partner, 2023)):
        for year in range(2020, end_year):
            write_file(site.directory / f"data/{year}.txt", str(year))
    author.require_output(write_notebook(author.directory / "heat.ipynb", SOURCES), "--name", "lab/heat")
    author.require_command(
        "export", "lab/heat", workspace.root / "bundle", cwd=None if is_control else workspace.root
    )
    partner.require_command("import", workspace.root / "bundle", "-o", partner.directory)
    process = partner.run_notebook(partner.directory / "heat.ipynb")
    actual = process.returncode, process.stdout.strip()
    return (0, "2022"), actual, actual == (0, "2022")


run_in(Sites, run_scenario, IS_CONTROL)
