"""`--with-inputs` silently omits an input that the run also changed, and the partner computes without it.

Trigger: a cell loads a state file if it exists, and writes the same number. The partner's unedited run prints 0 instead
of 5, and exits with 0. With `--move`, the cell moves the files of `incoming` to `done`, and counts those. An HDF5 file
that is opened in mode "a" has the same effect.
Cause: `Selection._list_unwritten_files` and `FileLayout.output_paths` treat each changed path as an output.
The cell is volatile, so it executes at the partner instead of restoring the file.
Control: the cell only reads.
"""

# cases: default --move

import sys

from tests.support.scenarios.script import IS_CONTROL
from tests.support.scenarios.sites import Sites
from tests.support.scenarios.workspace import run_in, write_file, write_notebook

READ_SOURCE = "path = Path('total.txt')\ntotal = int(path.read_text()) if path.exists() else 0\n"
MOVE_SOURCE = (
    "os.makedirs('done', exist_ok=True)\n"
    "for path in glob.glob('incoming/*.txt'):\n    shutil.move(path, 'done')\n"
    "total = len(os.listdir('done'))"
)


def run_scenario(workspace, is_control):
    author, partner = workspace.start_site("author"), workspace.start_site("partner")
    write_file(author.directory / "total.txt", "5")
    for index in range(5):
        write_file(author.directory / "incoming" / f"{index}.txt", str(index))
    source = MOVE_SOURCE if "--move" in sys.argv else READ_SOURCE + "path.write_text(f'{total}\\n');"
    sources = [
        "import glob, os, shutil\nfrom pathlib import Path",
        READ_SOURCE if is_control else source,
        "print(total)",
    ]
    author.require_output(write_notebook(author.directory / "heat.ipynb", sources), "--name", "lab/heat")
    author.require_command("export", "lab/heat", workspace.root / "bundle", "--with-inputs")
    author.directory.rename(workspace.root / "unreachable")
    author.directory.mkdir()
    partner.require_command("import", workspace.root / "bundle", "-o", partner.directory)
    process = partner.run_notebook(partner.directory / "heat.ipynb")
    actual = "a failed run" if process.returncode else process.stdout.strip()
    return "5, or a failed run", actual, actual in ("5", "a failed run")


run_in(Sites, run_scenario, IS_CONTROL)
