"""A partner without the inputs can run an unedited import once. Every later run fails.

Promise: docs/sharing.md: `recell run` of an imported notebook executes nothing.
Trigger: a cell reads an input, and creates its output directory `if not os.path.exists(...)`. The author exports
after one run. `--parquet` has no test in the notebook: it calls Dask's `to_parquet(overwrite=True)`.
Cause: the saved cell depends on the absence of its own output, which the partner's first run restores. The
documented "runs once more" then needs the absent input, so it never succeeds.
Control: the partner removes the output directory between the runs.
"""

# cases: --parquet

import shutil
import sys

from tests.support.scenarios.script import IS_CONTROL
from tests.support.scenarios.sites import Sites
from tests.support.scenarios.workspace import run_in, write_file, write_notebook

SOURCES = [
    "import os, pandas as pd",
    "if not os.path.exists('output'):\n    os.makedirs('output')\n    print('created')\n"
    "pd.read_csv('data/tas.csv').to_csv('output/tas.csv')",
    "print(pd.read_csv('output/tas.csv').tas.sum())",
]
if "--parquet" in sys.argv:
    SOURCES = [
        "import dask.dataframe as dd, pandas as pd",
        "dd.read_csv('data/*.csv').to_parquet('output', overwrite=True)",
        "print(pd.read_parquet('output').tas.sum())",
    ]


def run_scenario(workspace, is_control):
    author, partner = workspace.start_site("author"), workspace.start_site("partner")
    write_file(author.directory / "data/tas.csv", "tas\n5\n7\n")
    author.require_output(write_notebook(author.directory / "heat.ipynb", SOURCES), "--name", "lab/heat")
    author.require_command("export", "lab/heat", workspace.root / "bundle")
    partner.require_command("import", workspace.root / "bundle", "-o", partner.directory)
    actual = []
    for _ in range(3):
        process = partner.run_notebook("heat.ipynb")
        actual.append(f"exit status {process.returncode}" if process.returncode else process.stdout.strip())
        if is_control:
            shutil.rmtree(partner.directory / "output")
    return ["12"] * 3, actual, actual == ["12"] * 3


run_in(Sites, run_scenario, IS_CONTROL)
