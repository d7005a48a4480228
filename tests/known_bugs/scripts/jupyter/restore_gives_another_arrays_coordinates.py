"""`%recell restore` of a kernel's checkpoint gives an xarray variable the coordinates of another variable.

Trigger: a notebook reuses a name (`tas` is the historical run, then a scenario). The author derives `warming` from the
scenario, and then runs the scenario cell again with other data. A colleague who restores the checkpoint sees the values
of 2050 and 2051 under the years 1990 and 1991.
Cause: notebook/jupyter/kernel_checkpoints.py, `_drop_superseded_steps`, drops the execution that an `index_links` entry
of `warming` names. notebook/state.py, `_resolve_link`, then resolves the link to an older binding of `tas`, and
`SharedIndexes.attach_loaded_values` substitutes that index without comparing it.
"""

from harness import IS_CONTROL, SetupError, run_scenario

SOURCES = [
    "import xarray as xr",
    "tas = xr.DataArray([14.0, 14.5], coords={'year': [1990, 1991]})",
    "historical = tas - 14",
    "tas = xr.DataArray([16.0, 17.0], coords={'year': [2050, 2051]})",
    "warming = tas - 14",
]
QUERY = "print(historical.to_series().to_dict(), warming.to_series().to_dict())"


def execute_author_cells(kernel):
    kernel.execute_cells(SOURCES)
    if not IS_CONTROL:
        kernel.execute_cells(["tas = xr.DataArray([18.0, 19.0], coords={'year': [2090, 2091]})"], 4)


def get_results(site):
    site.write_notebook(SOURCES)
    execute_author_cells(reference := site.start_kernel("python3"))
    execute_author_cells(author := site.start_kernel())
    author.stop_kernel()
    colleague = site.start_kernel(name="review.ipynb")
    if (reply := colleague.execute_cell("%recell restore analysis")).status != "ok":
        raise SetupError(reply)
    return reference.execute_cell(QUERY).output, colleague.execute_cell(QUERY, "query").output


run_scenario(get_results)
