"""A partner's unedited run uses the shell's value of a variable that the notebook overwrites, and succeeds.

Promise: docs/security.md: work that reads the variable of a restored cell without its value fails.
Trigger: both sites export SCENARIO=default. A cell assigns SCENARIO from a text file, which `--with-inputs` omits.
Cause: `ProcessSettings.apply_settings` resets a withheld variable to its initial value, and
`_find_withheld_variable` reports only unset ones.
Control: the partner has the file.
"""

from tests.support.scenarios.script import IS_CONTROL
from tests.support.scenarios.sites import Sites
from tests.support.scenarios.workspace import run_in, write_file, write_notebook

SOURCES = ["import os\nos.environ['SCENARIO'] = open('scenario.txt').read()", "print(os.environ['SCENARIO'])"]


def run_scenario(workspace, is_control):
    author, partner = workspace.start_site("author"), workspace.start_site("partner")
    author.environment["SCENARIO"] = partner.environment["SCENARIO"] = "default"
    for site in (author, partner) if is_control else (author,):
        write_file(site.directory / "scenario.txt", "historical")
    author.require_output(write_notebook(author.directory / "heat.ipynb", SOURCES), "--name", "lab/heat")
    author.require_command("export", "lab/heat", workspace.root / "bundle", "--allow-env=*", "--with-inputs")
    partner.require_command("import", workspace.root / "bundle", "-o", partner.directory)
    process = partner.run_notebook(partner.directory / "heat.ipynb")
    actual = "an error" if process.returncode else process.stdout.strip()
    return "historical, or an error", actual, actual in ("historical", "an error")


run_in(Sites, run_scenario, IS_CONTROL)
