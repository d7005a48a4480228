"""A partner without the Zarr store computes on fill values, with exit status 0.

Trigger: the notebook opens the store with `dask.array.from_zarr(path)`, or, with `--mapper`, with
`xarray.open_zarr(fsspec.get_mapper(path))`. The partner imports a default bundle and edits the threshold.
`recell.load_checkpoint` gives the same fill values.
Cause: the checks of client/recorded_inputs.py are attached only to Zarr's LocalStore. Both calls create an
FsspecStore over the local file system, which is restored unguarded and reads each absent chunk as fill values.
Control: the notebook calls `xarray.open_zarr(path)`, and the edit fails with InputChangedError.
Extra packages: dask, xarray, zarr 3.
"""

import sys

import numpy as np
import xarray as xr
from harness import replace_text, run_check, write_notebook


def run_scenario(workspace, is_control):
    author, partner = workspace.start_site("author"), workspace.start_site("partner")
    store_path = workspace.root / "archive" / "model.zarr"
    xr.Dataset({"tasmax": ("day", np.arange(60.0))}).chunk(10).to_zarr(store_path, consolidated=False)
    if is_control:
        expression = f"xr.open_zarr('{store_path}', consolidated=False).tasmax"
    elif "--mapper" in sys.argv:
        expression = f"xr.open_zarr(fsspec.get_mapper('{store_path}'), consolidated=False).tasmax"
    else:
        expression = f"da.from_zarr('{store_path}/tasmax')"
    sources = [
        f"import fsspec, dask.array as da, xarray as xr\ntasmax = {expression}",
        "threshold = 30",
        "print('hot days', int((tasmax > threshold).sum()))",
    ]
    author_path = write_notebook(author.directory / "heat.ipynb", sources)
    author.require_output(author_path, "--name", "lab/heat")
    author.require_command("export", "lab/heat", workspace.root / "bundle")
    replace_text(author_path, "threshold = 30", "threshold = 33")
    expected = author.require_output(author_path, "--name", "lab/heat")

    store_path.parent.rename(workspace.root / "unmounted")  # The partner's site lacks the archive.
    partner.require_command("import", workspace.root / "bundle", "-o", partner.directory)
    replace_text(partner.directory / "heat.ipynb", "threshold = 30", "threshold = 33")
    process = partner.run_notebook(partner.directory / "heat.ipynb")
    output = process.stdout.strip()
    return (
        f"{expected!r}, or a failure",
        f"{output!r} with exit status {process.returncode}",
        output == expected or process.returncode == 1,
    )


run_check(run_scenario)
