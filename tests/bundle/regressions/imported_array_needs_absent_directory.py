"""An imported Dask array that holds its data raises InputChangedError at a partner who lacks the raw inputs.

Promise: after importing a bundle, a partner sees identical variables and results.
Trigger: a cell reads globbed files into memory, and maps a user function that opens no file over the array.
Cause: an absent directory that a cell had listed counted as changed, whatever the function read.
With `--library` the function is not known to open no file.
Control: the bundle includes the inputs.
"""

# cases: --library

import sys

from tests.support.scenarios.script import IS_CONTROL
from tests.support.scenarios.sites import Sites
from tests.support.scenarios.workspace import run_in, write_file, write_notebook

SOURCES = [
    "import glob, numpy as np, dask.array as da",
    "def shift_block(block):\n    for _ in range(2):\n        block = np.sort(block) + 1\n    return block",
    "values = np.array([np.loadtxt(path) for path in sorted(glob.glob('data/*.txt'))])\n"
    "shifted = da.from_array(values, 1).map_blocks(shift_block)\nprint(shifted.sum().compute())",
]
if "--library" in sys.argv:
    SOURCES[1] = (
        "import scipy.ndimage\ndef shift_block(block):\n    return scipy.ndimage.median_filter(block, 1) + 2"
    )
READER = "import recell; print(recell.load_checkpoint('lab/heat')['shifted'].compute())"


def run_scenario(workspace, is_control):
    author, partner = workspace.start_site("author"), workspace.start_site("partner")
    for value in (1, 2):
        write_file(author.directory / f"data/{value}.txt", str(value))
    author.require_output(write_notebook(author.directory / "heat.ipynb", SOURCES), "--name", "lab/heat")
    author.require_command("export", "lab/heat", workspace.root / "bundle", *["--with-inputs"] * is_control)
    partner.require_command("import", workspace.root / "bundle", "-o", partner.directory)
    process = partner.run_python("-c", READER)
    actual = (process.stdout or process.stderr).strip().splitlines()[-1]
    return "[3. 4.]", actual, actual == "[3. 4.]"


run_in(Sites, run_scenario, IS_CONTROL)
