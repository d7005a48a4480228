"""The loser of a race on a cell gets the files of both executions, so a Parquet dataset has every row twice.

Two users execute the same new cell at the same time, each in an own directory. The cell removes any `out`, and writes a
partitioned Parquet dataset there, whose files pyarrow names with a UUID. The next cell sums a column of the dataset. The
user who finishes second prints twice the sum, with exit status 0 and no notice, and commits that result.

Trigger: a lost race on a cell whose output names differ between executions: a UUID, a timestamp or a random seed. With
--control, the second user starts after the first has finished.

Cause (read from the code): `CellRecorder.append_cell` in notebook/cell_recorder.py calls `CellSequence.adopt_cell`, which
installs the winner's files. Nothing removes the files that only the losing execution, or its tasks, wrote.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parent))

from tests.support.scenarios.cell_races import race_users, start_run
from tests.support.scenarios.script import IS_CONTROL
from tests.support.scenarios.workspace import Workspace, run_in

SOURCES = [
    "import shutil\nimport pandas as pd",
    """
    compute_slowly()
    if os.path.exists("out"):
        shutil.rmtree("out")
    pd.DataFrame({"year": [2001, 2002], "rain": [10, 20]}).to_parquet("out", partition_cols=["year"])
    """,
    'print(pd.read_parquet("out")["rain"].sum())',
]


def run_scenario(workspace):
    alice, bob = race_users(workspace, SOURCES, is_concurrent=not IS_CONTROL)
    rerun = workspace.wait_for_process(start_run(workspace, "bob"))
    return ["30"] * 3, [result.get_summary() for result in (alice, bob, rerun)]


run_in(Workspace, run_scenario)
