"""A partner who has all inputs cannot select some of their directories, because the author has docs/.

Promise: a partner with the included inputs continues the work.
Trigger: the author read model_ssp1_r1/ and model_ssp5_r1/ by name. The partner's edit globs `*ssp5*/mean.txt`.
Cause: the check counted every unused directory once a pattern selected the directory of an input.
Control: the author has no docs/.
"""

from tests.support.scenarios.script import IS_CONTROL
from tests.support.scenarios.sites import Sites
from tests.support.scenarios.workspace import run_in, write_file, write_notebook

PATHS = ["model_ssp1_r1/mean.txt", "model_ssp5_r1/mean.txt"]


def build_cells(expression):
    return ["import glob", f"print(sum(int(open(path).read()) for path in {expression}))"]


def run_scenario(workspace, is_control):
    author, partner = workspace.start_site("author"), workspace.start_site("partner")
    for path in PATHS if is_control else [*PATHS, "docs/index.md"]:
        write_file(author.directory / path, "31")
    author.require_output(
        write_notebook(author.directory / "heat.ipynb", build_cells(PATHS)), "--name", "lab/heat"
    )
    author.require_command("export", "lab/heat", workspace.root / "bundle", "--with-inputs")
    partner.require_command("import", workspace.root / "bundle", "-o", partner.directory)
    path = write_notebook(partner.directory / "heat.ipynb", build_cells("glob.glob('*ssp5*/mean.txt')"))
    process = partner.run_notebook(path, "--name", "lab/heat")
    actual = f"exit status {process.returncode}" if process.returncode else process.stdout.strip()
    return "31", actual, actual == "31"


run_in(Sites, run_scenario, IS_CONTROL)
