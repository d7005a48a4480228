"""A partner's cell runs a program without an environment variable that a restored cell had set, and succeeds.

Promise: docs/security.md: a partner who lacks the file restores the cell, and work that then reads the variable fails.
Trigger: a cell sets SCENARIO from a text file, which `--with-inputs` omits. The partner edits a later shell command.
Cause: the check for absent inputs in notebook/cell_recorder.py sees the variables that Python read, and not those that a
cell's subprocess inherits.
Control: the partner has the file.
"""

from tests.support.scenarios.script import IS_CONTROL
from tests.support.scenarios.sites import Sites
from tests.support.scenarios.workspace import replace_text, run_in, write_file, write_notebook

SOURCES = [
    "import os, subprocess\nos.environ['SCENARIO'] = open('scenario.txt').read()",
    "print(subprocess.check_output('echo tas_$SCENARIO.nc', shell=True, text=True))",
]


def run_scenario(workspace, is_control):
    author, partner = workspace.start_site("author"), workspace.start_site("partner")
    for site in (author, partner) if is_control else (author,):
        write_file(site.directory / "scenario.txt", "historical")
    author.require_output(write_notebook(author.directory / "heat.ipynb", SOURCES), "--name", "lab/heat")
    author.require_command("export", "lab/heat", workspace.root / "bundle", "--allow-env=*", "--with-inputs")
    partner.require_command("import", workspace.root / "bundle", "-o", partner.directory)
    replace_text(partner.directory / "heat.ipynb", "echo tas_", "echo pr_")
    process = partner.run_notebook(partner.directory / "heat.ipynb")
    actual = "an error" if process.returncode else process.stdout.strip()
    return "pr_historical.nc, or an error", actual, actual in ("pr_historical.nc", "an error")


run_in(Sites, run_scenario, IS_CONTROL)
