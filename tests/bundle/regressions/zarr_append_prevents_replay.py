"""In Jupyter, an edited cell fails below a restored cell that appended to a Zarr store.

Promise: an edited notebook gives the results of a plain run.
Trigger: the appending cell also uses a library that needs replays, networkx, and so does the edited cell.
With --from-cell, `recell run --from-cell` needs an unsaved object of the appending cell instead.
Cause: that cell is now restored with the previous zarr.json as an input, so `check_replay_files` takes the
cell's own append for a changed input.
Control: the cell writes another store.
"""

# cases: default --from-cell
# requires: networkx

import sys

from tests.support.scenarios.script import IS_CONTROL, SetupError
from tests.support.scenarios.sites import NotebookKernel, Sites
from tests.support.scenarios.workspace import run_in, write_notebook


def run_scenario(workspace, is_control):
    site = workspace.start_site("author")
    uses_command = "--from-cell" in sys.argv
    arguments = "'other.zarr', mode='w'" if is_control else "'out.zarr', append_dim='time'"
    sources = [
        "import networkx as nx, xarray as xr",
        "xr.Dataset({'size': ('time', [1])}).to_zarr('out.zarr', mode='w');",
        "nodes = (item for item in range(3))\n" * uses_command
        + f"xr.Dataset({{'size': ('time', [len(nx.path_graph(2))])}}).to_zarr({arguments});",
    ]
    path = write_notebook(site.directory / "heat.ipynb", [*sources, "print(len(nx.path_graph(1)))"])
    site.require_output(path, "--name", "lab/heat")
    write_notebook(path, [*sources, f"print(len({'list(nodes)' if uses_command else 'nx.path_graph(3)'}))"])
    if uses_command:
        process = site.run_notebook(path, "--name", "lab/heat", "--from-cell", 4)
        actual = f"exit status {process.returncode}" if process.returncode else process.stdout.strip()
    else:
        with NotebookKernel(site, path, "lab/heat") as kernel:
            try:
                actual = [kernel.run_cell(index) for index in range(1, 5)][-1]
            except SetupError as error:
                actual = str(error)
    return "3", actual, actual == "3"


run_in(Sites, run_scenario, IS_CONTROL)
