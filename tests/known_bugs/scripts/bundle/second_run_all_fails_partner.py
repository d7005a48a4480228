"""A partner without the inputs can select Run All only once: the second time, the reading cell fails.

Promise: docs/sharing.md: an unedited imported notebook executes nothing and needs no input.
Trigger: a cell reads an input with rasterio. The partner runs all cells twice in one kernel, with no edit.
Cause: that cell depends on the library state that its own restored execution left, so it executes when it
runs again, and needs the absent input.
Control: the partner restarts the kernel between the runs.
"""

# requires: rasterio

from tests.support.scenarios.script import IS_CONTROL, SetupError
from tests.support.scenarios.sites import NotebookKernel, Sites
from tests.support.scenarios.workspace import run_in, write_file, write_notebook

SOURCES = ["import rasterio", "height = rasterio.open('data/height.asc').read(1)", "print(height.sum())"]


def run_all_cells(kernel):
    """Return the last cell's output, or the first error."""
    try:
        return [kernel.run_cell(index) for index in (1, 2, 3)][-1]
    except SetupError as error:
        return str(error)


def run_scenario(workspace, is_control):
    author, partner = workspace.start_site("author"), workspace.start_site("partner")
    write_file(
        author.directory / "data/height.asc", "ncols 2\nnrows 1\nxllcorner 0\nyllcorner 0\ncellsize 1\n5 7\n"
    )
    author.require_output(write_notebook(author.directory / "heat.ipynb", SOURCES), "--name", "lab/heat")
    author.require_command("export", "lab/heat", workspace.root / "bundle")
    partner.require_command("import", workspace.root / "bundle", "-o", partner.directory)
    actual = []
    for run_count in [1, 1, 1] if is_control else [3]:
        with NotebookKernel(partner, partner.directory / "heat.ipynb", "lab/heat") as kernel:
            actual += [run_all_cells(kernel) for _ in range(run_count)]
    return ["12"] * 3, actual, actual == ["12"] * 3


run_in(Sites, run_scenario, IS_CONTROL)
