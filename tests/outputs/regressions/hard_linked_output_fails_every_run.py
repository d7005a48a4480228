"""A run fails every time with "Cannot restore the saved output" if a cell rewrites a hard-linked file whose bytes vary.

One user runs a notebook with threshold 30 and then 35, makes a hard link of the output, as `cp -al` or a backup program
does, and returns to 30. The saved cell cannot be restored over the hard link, so it executes, as documented. Its `.csv.gz`
file has a timestamp, and so differs from the saved one. The run then tries to install the saved file after all, and exits
with 1. So does each later run.

Trigger: a hard link, and an output that differs between executions. With --control, the backup is a copy.

Cause: the execution lost to the saved entry, and nothing handled the OutputConflictError of adopting it.
"""

import gzip
import os
import shutil
import time

from tests.support.scenarios.script import IS_CONTROL, require_condition
from tests.support.scenarios.workspace import Workspace, run_in, write_notebook

WRITING_SOURCE = (
    'pd.DataFrame({"threshold": [threshold]}).to_csv("table.csv.gz", index=False)\nprint("written")'
)


def run_scenario(workspace):
    def run_notebook(threshold):
        write_notebook(
            workspace.directory / "analysis.ipynb",
            ["import pandas as pd", f"threshold = {threshold}", WRITING_SOURCE],
        )
        return workspace.run_command("run", "analysis.ipynb")

    for threshold in (30, 35):
        require_condition(not run_notebook(threshold).returncode, f"the run with {threshold=} failed")
    output_path = workspace.directory / "table.csv.gz"
    (shutil.copy if IS_CONTROL else os.link)(output_path, workspace.root / "backup.csv.gz")
    time.sleep(1)
    summaries = [run_notebook(30).get_summary() for _ in range(2)]
    return ["written", "written", "30"], [
        *summaries,
        gzip.decompress(output_path.read_bytes()).decode().split()[-1],
    ]


run_in(Workspace, run_scenario)
