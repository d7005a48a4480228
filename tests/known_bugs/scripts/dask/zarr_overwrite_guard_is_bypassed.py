"""`to_zarr(mode="w")` destroys a local store that the dataset's graph reads.

Trigger: the store is named `~/data.zarr`, or the object is a DataTree, or the store was opened through
`fsspec.get_mapper`. No error is raised, and every value of the store becomes NaN. Plain xarray loses the data
too; recell promises to refuse the call. The control uses a Dataset and a relative path.

Cause: `client/dask/hooks/zarr_overwrite.py:guard_to_zarr` resolves the target without `expanduser`, and wraps
only `to_zarr`, which DataTree does not call. `graph/array_files.py:get_store_directory` does not recognize a
local FsspecStore.
"""

from harness import run_case

TRIGGERS = {
    "tilde": ("xr.open_zarr('~/tilde.zarr')", "~/tilde.zarr"),
    "datatree": ("xr.open_datatree('datatree.zarr', engine='zarr', chunks={})", "datatree.zarr"),
    "mapper": ("xr.open_zarr(fsspec.get_mapper('mapper.zarr'))", "mapper.zarr"),
}
CONTROLS = {"relative": ("xr.open_zarr('relative.zarr')", "relative.zarr")}


def run_scenario(project, is_control):
    project.environment["HOME"] = str(project.recell_directory)
    cases, actual = CONTROLS if is_control else TRIGGERS, {}
    for name, (opener, target) in cases.items():
        project.write_inputs(f"xr.Dataset(dict(t=('x', np.arange(4.0)))).chunk(x=2).to_zarr('{name}.zarr')")
        project.run_notebook([f"import fsspec\ndata = {opener}", f"(data + 1).to_zarr('{target}', mode='w');"])
        reader = f"print('RESULT', xr.open_zarr('{name}.zarr').t.values.tolist())"
        (values,) = project.run_plain([reader], project.recell_directory)
        actual[name] = values if "nan" in values else "data kept"
    return dict.fromkeys(cases, "data kept"), actual


if __name__ == "__main__":
    run_case(run_scenario)
