"""A partner that lacks the author's data root computes on an empty listing, and commits the result.

Promise: "An absent input is taken at its recorded digest [...]. Work that must read it fails".
Trigger: the author has a data root, and a cell globs its path. The partner has no such data, and so does not define the
root. The unchanged notebook is restored. After an edit of a parameter, the cell executes, finds no file and prints 0
instead of 12. The run exits with 0, without a notice. With `--other-directory`, the partner defines the root as an
empty directory, as docs/sharing.md says for data that is mounted elsewhere.
Cause: the assumed inputs are relative to the root, and the partner's cell observes the author's absolute path. In
tracing/observations/assumptions.py, `_InputPaths` drops the subjects of undefined roots and maps the others to the
partner's directory. The bundle does not record the author's, so `find_missed_inputs` matches nothing.
Control: the author defines no data root. The edit then fails with AbsentInputError.
"""

# cases: default --other-directory

import shutil
import sys

from tests.support.scenarios.script import IS_CONTROL
from tests.support.scenarios.sites import Sites
from tests.support.scenarios.workspace import replace_text, run_in, write_file, write_notebook


def run_scenario(workspace, is_control):
    author, partner = workspace.start_site("author"), workspace.start_site("partner")
    data_directory = workspace.root / "archive"
    for index in (1, 2, 3):
        write_file(data_directory / f"{index}.txt", str(index))
    if not is_control:
        author.environment["RECELL_DATA_ROOTS"] = f"archive={data_directory}"
    if "--other-directory" in sys.argv:
        (workspace.root / "mount").mkdir()
        partner.environment["RECELL_DATA_ROOTS"] = f"archive={workspace.root / 'mount'}"
    sources = [
        "import glob",
        "scale = 1",
        f"print(sum(scale * int(open(path).read()) for path in glob.glob('{data_directory}/*.txt')))",
    ]
    author.require_output(write_notebook(author.directory / "heat.ipynb", sources), "--name", "lab/heat")
    author.require_command("export", "lab/heat", workspace.root / "bundle")
    shutil.rmtree(data_directory)
    partner.require_command("import", workspace.root / "bundle", "-o", partner.directory)
    partner.require_output(partner.directory / "heat.ipynb")
    replace_text(partner.directory / "heat.ipynb", "scale = 1", "scale = 2")
    process = partner.run_notebook(partner.directory / "heat.ipynb")
    actual = "a failed run" if process.returncode else process.stdout.strip()
    return "12, or a failed run", actual, actual in ("12", "a failed run")


run_in(Sites, run_scenario, IS_CONTROL)
