"""`len` of a Parquet dataframe ties its cell to the notebook's directory, so a copy repeats it and later cells.

Promise: BRIEF-2 and BRIEF-4. A partner without the inputs fails in that cell with FileNotFoundError.
Trigger: `len(frame)` of `dd.read_parquet` with a relative path. The control computes the row count in tasks.
Cause: Dask answers `len` from Parquet statistics, which it reads in the kernel by absolute paths. These counted as
literals.
"""

import json
import shutil

from tests.support.scenarios.reference import DaskProject
from tests.support.scenarios.script import IS_CONTROL, SetupError
from tests.support.scenarios.workspace import run_in

INPUTS = "for index in range(3): pd.DataFrame({'value': [index, 5]}).to_parquet(f'part-{index}.parquet')"


def run_scenario(project, is_control):
    project.write_inputs(INPUTS)
    cells = [
        "import dask.dataframe as dd\nframe = dd.read_parquet('part-*.parquet')",
        "row_count = " + ("frame.value.count().compute()" if is_control else "len(frame)"),
        "mean = frame.value.mean().compute()",
    ]
    if errors := project.run_notebook(cells):
        raise SetupError(errors)
    project.directory = shutil.copytree(project.directory, project.directory.with_name("copy"))
    project.run_command("run", "analysis.ipynb", "--report", "../report.json").check_returncode()
    report = json.loads(project.directory.with_name("report.json").read_text())
    return ["restored"] * 4, [cell["status"] for cell in report["cells"]]


run_in(DaskProject, run_scenario, IS_CONTROL)
