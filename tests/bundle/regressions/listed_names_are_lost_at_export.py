"""A bundle silently lacks the names of a listed directory, so a partner's edit computes on an empty listing.

Promise: docs/sharing.md: a cell fails if it lists the directory of an absent input.
Trigger: a cell takes the available years from file names, and opens no file. One more file arrives between the run and
the export. With `--other-directory`, no file arrives, but `export` runs outside the notebook's directory. With
`--second-export`, the bundle is an export of an import. The partner's edit prints 0 instead of 5, and exits with 0.
Bundles of 0.2.0 have no names either, and print 0 without an edit, because every cell executes after the upgrade.
Cause: a checkpoint has only the digest of a listing. notebook/assumption_selector.py, `_recover_names`, lists the directory
again, and returns no names if the digest differs. `Assumptions.find_missed_inputs` needs a missing name, although the
observed listing differs from the assumed one and its directory is absent.
Control: the export runs in the unchanged directory. The edit then fails with AbsentInputError.
"""

# cases: default --other-directory --second-export

import sys

from tests.support.scenarios.script import IS_CONTROL
from tests.support.scenarios.sites import Sites
from tests.support.scenarios.workspace import replace_text, run_in, write_file, write_notebook

SOURCES = [
    "import glob, os",
    "first_year = 1990",
    "years = [int(os.path.basename(path)[:4]) for path in glob.glob('data/*.txt')]\n"
    "print(sum(year >= first_year for year in years))",
]


def run_scenario(workspace, is_control):
    author, partner = workspace.start_site("author"), workspace.start_site("partner")
    for year in range(1988, 1996):
        write_file(author.directory / "data" / f"{year}.txt", "")
    author.require_output(write_notebook(author.directory / "heat.ipynb", SOURCES), "--name", "lab/heat")
    bundle_path = workspace.root / "bundle"
    if is_control:
        author.require_command("export", "lab/heat", bundle_path)
    elif "--other-directory" in sys.argv:
        author.require_command("export", "lab/heat", bundle_path, cwd=workspace.root)
    elif "--second-export" in sys.argv:
        intermediary = workspace.start_site("intermediary")
        author.require_command("export", "lab/heat", workspace.root / "first-bundle")
        intermediary.require_command("import", workspace.root / "first-bundle", "-o", intermediary.directory)
        intermediary.require_command("export", "lab/heat", bundle_path)
    else:
        write_file(author.directory / "data" / "1987.txt", "")
        author.require_command("export", "lab/heat", bundle_path)
    partner.require_command("import", bundle_path, "-o", partner.directory)
    partner.require_output(partner.directory / "heat.ipynb")
    replace_text(partner.directory / "heat.ipynb", "first_year = 1990", "first_year = 1991")
    process = partner.run_notebook(partner.directory / "heat.ipynb")
    actual = "a failed run" if process.returncode else process.stdout.strip()
    return "5, or a failed run", actual, actual in ("5", "a failed run")


run_in(Sites, run_scenario, IS_CONTROL)
