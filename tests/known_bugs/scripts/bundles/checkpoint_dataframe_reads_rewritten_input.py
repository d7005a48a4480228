"""`load_checkpoint` gives a Dask dataframe the present content of its input, not the recorded one.

Trigger: the notebook has `table = dd.read_parquet(...)`, or `dd.read_csv` with `--csv`, and has computed on it.
The file is rewritten after the commit. `dask.bag.read_text`, `dask.delayed` and `da.from_zarr` behave alike.
Cause: notebook/checkpoint_mapping.py binds `CheckpointInputs` only to netCDF files, memory maps and Zarr's
LocalStore. A dataframe holds just the path, and its tasks are not checked against the checkpoint's observations.
Control: the file is rewritten with the same values.
Extra packages: dask, pandas, pyarrow.
"""

import sys

import pandas as pd
from harness import run_check, write_notebook


def run_scenario(workspace, is_control):
    site = workspace.start_site("author")
    file_format = "csv" if "--csv" in sys.argv else "parquet"
    file_name = f"station.{file_format}"

    def write_table(values):
        getattr(pd.DataFrame({"tasmax": values}), f"to_{file_format}")(site.directory / file_name, index=False)

    write_table([30.0, 31.0, 32.0])
    statement = "print('mean', table.tasmax.mean().compute())"
    sources = [f"import dask.dataframe as dd\ntable = dd.read_{file_format}('{file_name}')", statement]
    expected = site.require_output(write_notebook(site.directory / "heat.ipynb", sources), "--name", "lab/heat")
    write_table([30.0, 31.0, 32.0] if is_control else [40.0, 41.0, 42.0])
    process = site.run_python("-c", f"import recell; table = recell.load_checkpoint('lab/heat')['table']; {statement}")
    output = process.stdout.strip()
    has_named_input = process.returncode != 0 and file_name in process.stderr and not is_control
    return (
        f"{expected!r}, or an error that names {file_name}",
        f"{output!r} with exit status {process.returncode}",
        output == expected or has_named_input,
    )


run_check(run_scenario)
