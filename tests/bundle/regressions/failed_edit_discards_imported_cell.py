"""One failed edit deletes an import's saved cell, so the unedited notebook never runs again at the partner.

Trigger: a local module reads a settings file when it is imported. `--editable-from 3` omits that file, so the partner's
edit of cell 3 fails; `--edit` checks only that. The partner undoes the edit and imports the bundle again. The notebook
that was restored before now fails in cell 1.
Cause: the edit imports the module again, without its file. After the RepeatedImportError, `take_replay_failure`
removes the cell's entry from the import's namespace. `Selection._select_editable_inputs` does not include what the
modules of earlier cells read.
Control: the bundle is exported with `--with-inputs`.
"""

import sys

from tests.support.scenarios.script import IS_CONTROL
from tests.support.scenarios.sites import Sites
from tests.support.scenarios.workspace import replace_text, run_in, write_file, write_notebook


def run_scenario(workspace, is_control):
    author, partner = workspace.start_site("author"), workspace.start_site("partner")
    write_file(author.directory / "settings.json", '{"scale": 3}')
    write_file(
        author.directory / "helpers.py", "import json\nSCALE = json.load(open('settings.json'))['scale']\n"
    )
    sources = ["import helpers", "total = 5", "factor = 1\nprint(factor * total * helpers.SCALE)"]
    options = ["--with-inputs"] if is_control else ["--editable-from", 3]
    author.require_output(write_notebook(author.directory / "heat.ipynb", sources), "--name", "lab/heat")
    author.require_command("export", "lab/heat", workspace.root / "bundle", *options)
    author.directory.rename(workspace.root / "unreachable")
    author.directory.mkdir()
    partner.require_command("import", workspace.root / "bundle", "-o", partner.directory)
    path = partner.directory / "heat.ipynb"
    partner.require_output(path)
    replace_text(path, "factor = 1", "factor = 2")
    expected, process = "30", partner.run_notebook(path)
    if "--edit" not in sys.argv:
        replace_text(path, "factor = 2", "factor = 1")
        partner.require_command("import", workspace.root / "bundle", "-o", partner.directory)
        expected, process = "15", partner.run_notebook(path)
    actual = "a failed run" if process.returncode else process.stdout.strip()
    return expected, actual, actual == expected


run_in(Sites, run_scenario, IS_CONTROL)
