"""`--editable-from N` omits inputs that an edit of cell N needs, without a warning.

Trigger: cell 1 maps a file with `np.load(mmap_mode='r')`, and cell 3 reads the array. With `--zarr`, cell 1 opens a
store and cell 3 reads a slice, which the partner widens. The partner's edit of cell 2 fails.
Cause: bundle/selection.py, `Selection._select_editable_inputs`, takes only the FILE observations of the later cells.
Those lack the mapped file, and lack the metadata by which `list_unread_chunks` recognizes a store.
Control: the export uses `--with-inputs`.
"""

# cases: default --zarr

import sys

import numpy as np

from tests.support.scenarios.script import IS_CONTROL
from tests.support.scenarios.sites import Sites
from tests.support.scenarios.workspace import replace_text, run_in, write_notebook


def run_scenario(workspace, is_control):
    author, partner = workspace.start_site("author"), workspace.start_site("partner")
    if "--zarr" in sys.argv:
        import xarray as xr

        xr.Dataset({"tasmax": ("day", np.arange(60))}).chunk(10).to_zarr(author.directory / "model.zarr")
        first_source = "import xarray as xr\ntasmax = xr.open_zarr('model.zarr').tasmax"
    else:
        np.save(author.directory / "tasmax.npy", np.arange(60))
        first_source = "import numpy as np\ntasmax = np.load('tasmax.npy', mmap_mode='r')"
    sources = [first_source, "day_count = 10", "print(int(tasmax[:day_count].sum()))"]
    author.require_output(write_notebook(author.directory / "heat.ipynb", sources), "--name", "lab/heat")
    options = ["--with-inputs"] if is_control else ["--editable-from", 2]
    author.require_command("export", "lab/heat", workspace.root / "bundle", *options)
    partner.require_command("import", workspace.root / "bundle", "-o", partner.directory)
    replace_text(partner.directory / "heat.ipynb", "day_count = 10", "day_count = 30")
    process = partner.run_notebook(partner.directory / "heat.ipynb")
    actual = "".join(cell["error"] for cell in process.cells)[:70] or process.stdout.strip()
    return "435", actual, actual == "435"


run_in(Sites, run_scenario, IS_CONTROL)
