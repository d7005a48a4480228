"""A partner's unchanged run converts an included input a second time, and neither export nor import warns.

Promise: BRIEF-4. docs/sharing.md says that such a file is included as it is now, but no command says so.
Trigger: a cell converts a netCDF variable from kelvin in place. The author runs it once and exports `--with-inputs`.
Cause: `Selection._list_updated_files` includes the converted file, and drops it from the export's warning.
Control: the cell converts the values in memory.
"""

from harness import SetupError, run_check, write_notebook

SETUP = "import xarray as xr; xr.Dataset({'t': ('x', [283.0, 299.0])}).to_netcdf('input.nc')"


def run_scenario(workspace, is_control):
    author, partner = (workspace.start_site(name, store_count=1, worker_count=1) for name in ("author", "partner"))
    if author.run_python("-c", SETUP).returncode:
        raise SetupError("Cannot write input.nc")
    mode, targets = ("r", "values") if is_control else ("r+", "values = dataset['t'][:]")
    sources = [
        f"import netCDF4\nwith netCDF4.Dataset('input.nc', {mode!r}) as dataset:\n"
        f"    {targets} = dataset['t'][:].data - 273\ndel dataset",
        "print(values)",
    ]
    expected = author.require_output(write_notebook(author.directory / "heat.ipynb", sources), "--name", "lab/heat")
    messages = author.require_command("export", "lab/heat", workspace.root / "bundle", "--with-inputs").stderr
    messages += partner.require_command("import", workspace.root / "bundle", "-o", partner.directory).stderr
    run = partner.run_notebook(partner.directory / "heat.ipynb")
    actual = run.stdout.strip()
    is_correct = actual == expected or run.returncode != 0 or "input.nc" in messages
    return f"{expected}, a failed run or a warning", actual, is_correct


run_check(run_scenario)
