"""A partner's unedited run fails because an unrelated, empty directory beside the import is named `data`.

Promise: docs/sharing.md: an absent input is taken at its recorded digest.
Trigger: a local module mentions `__file__`, and a cell reads a literal path such as /home/alice/data/a.txt beside the
project. The partner has a directory of their own such as /home/bob/data.
Cause: `observe_outer_paths` also observes the paths that the source spells out, so the cell executes without its input.
Control: the partner's directory has another name.
"""

import shutil

from tests.support.scenarios.script import IS_CONTROL
from tests.support.scenarios.sites import Sites
from tests.support.scenarios.workspace import run_in, write_file, write_notebook


def run_scenario(workspace, is_control):
    author, partner = workspace.start_site("author"), workspace.start_site("partner")
    input_path = write_file(author.directory / "data/a.txt", "7")
    write_file(author.directory / "project/helpers.py", "def get_location():\n    return __file__\n")
    sources = ["import helpers", f"print(open({str(input_path)!r}).read())"]
    path = write_notebook(author.directory / "project/heat.ipynb", sources)
    author.require_output(path, "--name", "lab/heat")
    author.require_command("export", "lab/heat", workspace.root / "bundle", cwd=path.parent)
    shutil.rmtree(input_path.parent)
    (partner.directory / ("downloads" if is_control else "data")).mkdir()
    partner.require_command("import", workspace.root / "bundle", "-o", partner.directory / "project")
    process = partner.run_notebook(partner.directory / "project/heat.ipynb")
    actual = process.returncode, process.stdout.strip()
    return (0, "7"), actual, actual == (0, "7")


run_in(Sites, run_scenario, IS_CONTROL)
