"""An export from a Jupyter session pairs the author's last results with an older source, and does not warn.

Trigger: the author edits the threshold in the browser, runs the cells, and exports before the notebook is saved. The bundle's
checkpoint has the new threshold, and its notebook file the old one. The partner's unedited run executes the old source, prints
another result than the author saw, and replaces the imported checkpoint as the name's head.
Cause, before the fix: `KernelCheckpoints._start_commit` (notebook/jupyter/kernel_checkpoints.py) commits the file on disk,
and `Selection.list_warnings` (bundle/selection.py) never compares it with the executed sources or `cell_positions`.
Control: the author saves the notebook.
"""

from tests.support.scenarios.bundle_exchange import (
    FILE_NAME,
    NAME,
    create_site,
    edit_cells,
    require_results,
    transfer_bundle,
    write_cells,
)
from tests.support.scenarios.script import IS_CONTROL, require_equal
from tests.support.scenarios.sites import NotebookKernel, Sites
from tests.support.scenarios.workspace import run_in

SOURCES = ["threshold = 3", "count = sum(value > threshold for value in range(10))\nprint('RESULT', count)"]


def run_scenario(sites):
    author, partner = create_site(sites, "author"), create_site(sites, "partner")
    write_cells(author, SOURCES)
    with NotebookKernel(author, author.directory / FILE_NAME, NAME) as kernel:
        kernel.run_cell(1)
        kernel.run_cell(2)
        if IS_CONTROL:
            edit_cells(author, "threshold = 3", "threshold = 7")
        kernel.execute_cell("threshold = 7", "cell-0")
        require_equal(kernel.run_cell(2), "RESULT 2", "the author's output")
    export = transfer_bundle(author, partner)
    actual = "a warning" if export.stderr.strip() else require_results(partner)
    return "['2'], or a warning", actual, actual in (["2"], "a warning")


run_in(Sites, run_scenario)
