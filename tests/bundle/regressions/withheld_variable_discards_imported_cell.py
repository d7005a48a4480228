"""After one failed edit, a partner's unedited notebook fails too, also after a second import.

Promise: an imported checkpoint restores the author's state.
Trigger: a cell sets a variable from a file that the partner lacks, and a local module reads it at import. The partner
edits the last cell, and then reverts the edit.
Cause: the repeated import gives another module state. The executor discards the imported cell, because
`CellIndex.has_absent_file` spares only cells that assume a file, and not those that assume a withheld variable.
Control: the edited notebook is not run.
"""

from tests.support.scenarios.script import IS_CONTROL, SetupError
from tests.support.scenarios.sites import Sites
from tests.support.scenarios.workspace import replace_text, run_in, write_file, write_notebook

SOURCES = [
    "import os\nos.environ['SCENARIO'] = open('scenario.txt').read()",
    "import settings",
    "print(settings.SCENARIO.lower())",
]


def run_scenario(workspace, is_control):
    author, partner = workspace.start_site("author"), workspace.start_site("partner")
    write_file(author.directory / "scenario.txt", "historical")
    write_file(author.directory / "settings.py", "import os\nSCENARIO = os.getenv('SCENARIO', 'default')\n")
    author.require_output(write_notebook(author.directory / "heat.ipynb", SOURCES), "--name", "lab/heat")
    author.require_command("export", "lab/heat", workspace.root / "bundle", "--allow-env=*", "--with-inputs")
    partner.require_command("import", workspace.root / "bundle", "-o", partner.directory)
    if partner.require_output(path := partner.directory / "heat.ipynb") != "historical":
        raise SetupError("The partner's first run did not print 'historical'")
    replace_text(path, "lower", "upper")
    if not is_control:
        partner.run_notebook(path)
    replace_text(path, "upper", "lower")
    partner.require_command("import", workspace.root / "bundle")
    process = partner.run_notebook(path)
    actual = process.returncode, process.stdout.strip()
    return (0, "historical"), actual, actual == (0, "historical")


run_in(Sites, run_scenario, IS_CONTROL)
