"""`sweep` runs variants at once although they share a path, and prints another variant's value as complete, with exit status 0.

Promise: variants that write one path run in order, or again one at a time.

default  Each variant writes a scratch file of one name in TMPDIR, reads it and removes it. The variants that fail run again, but not the
         one that read a foreign value and completed.
    Cause, at the time: a file that a cell creates in TMPDIR and removes again is no effect, so `Execution.changes` is empty. That a variant was
    volatile because another process changed its file is not consulted.
--links  Each variant writes `out-N/scratch.txt`, and all `out-N` are links to one directory.
    Cause, at the time: `_find_conflicts` compares subjects, not physical paths.

Control: `--jobs 1`.
"""

# cases: default --links

import sys

from tests.support.scenarios.script import IS_CONTROL
from tests.support.scenarios.workspace import Workspace, run_in

HAS_LINKS = "--links" in sys.argv
PATH = "f'out-{scale}/scratch.txt'" if HAS_LINKS else "tempfile.gettempdir() + '/scratch.txt'"
# If they run at once, variant 3 writes, variant 4 writes, variant 3 reads, and variant 4 reads. Alone, each wait times out.
SOURCE = f"""
def synchronize(own_step, awaited_step):
    Path(os.environ['MPLCONFIGDIR'], own_step).touch()
    deadline = time.monotonic() + 8
    while not Path(os.environ['MPLCONFIGDIR'], awaited_step).exists() and time.monotonic() < deadline:
        time.sleep(0.02)

path = Path({PATH})
if scale == 4:
    synchronize('started-4', 'written-3')
path.write_text(str(scale))
if scale >= 3:
    synchronize(f'written-{{scale}}', 'written-4' if scale == 3 else 'read-3')
total = int(path.read_text())
{"" if HAS_LINKS else "path.unlink()"}
synchronize(f'read-{{scale}}', f'read-{{scale}}')
"""


def run_sweep(workspace):
    # RECELL_IGNORE_PATHS would make the variants run one at a time. A cache directory is ignored too.
    workspace.environment["MPLCONFIGDIR"] = workspace.environment.pop("RECELL_IGNORE_PATHS")
    (workspace.directory / "shared").mkdir()
    for scale in "1234":
        (workspace.directory / f"out-{scale}").symlink_to("shared")
    cells = ["import os, tempfile, time\nfrom pathlib import Path", SOURCE]
    workspace.write_notebook("analysis.ipynb", cells)
    options = ["-p", "scale", "1,2,3,4", "--show", "total", "--jobs", 1 if IS_CONTROL else 4]
    variants = workspace.read_json("sweep", "analysis.ipynb", *options)["variants"]
    return list("1234"), [variant["variables"]["total"] for variant in variants]


run_in(Workspace, run_sweep)
