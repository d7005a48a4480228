"""A cell runs every time if it sets an environment variable from which its task builds a URL.

Promise: an unchanged notebook executes nothing.
Trigger: one cell sets DATASET=era5_monthly and submits a task that reads era5_monthly.csv from a server.
Cause: the cell inherits the task's URL subject with a reference to $DATASET, which is unset before the cell,
so `resolve_references` finds no token.
Control: the value is era5, which is too short to be hashed.
"""

from tests.support.scenarios.http_archive import serve_directory
from tests.support.scenarios.script import IS_CONTROL
from tests.support.scenarios.sites import Sites
from tests.support.scenarios.workspace import run_in, write_file, write_notebook


def run_scenario(workspace, is_control):
    site = workspace.start_site("author")
    dataset = "era5" if is_control else "era5_monthly"
    write_file(workspace.root / f"archive/{dataset}.csv", "31")
    with serve_directory(workspace.root / "archive") as url:
        sources = [
            "import os, fsspec, recell\n@recell.task\ndef read_dataset():\n"
            f"    return fsspec.filesystem('http').cat_file('{url}/' + os.environ['DATASET'] + '.csv')",
            f"os.environ['DATASET'] = {dataset!r}\nprint(read_dataset.submit().result())",
        ]
        site.require_output(path := write_notebook(site.directory / "heat.ipynb", sources))
        actual = [cell["status"] for cell in site.run_notebook(path).cells]
    return ["restored"] * 2, actual, actual == ["restored"] * 2


run_in(Sites, run_scenario, IS_CONTROL)
