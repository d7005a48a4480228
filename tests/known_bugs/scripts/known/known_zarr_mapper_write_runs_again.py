"""A cell that calls `to_zarr` through an fsspec mapper executes in the second run too.

--control passes the path.
"""

from harness import IS_CONTROL, check_cell_is_restored

STORE = "'mean.zarr'" if IS_CONTROL else "fsspec.get_mapper('mean.zarr', auto_mkdir=True)"
WRITER = f"xr.Dataset({{'mean': ('year', [14.2])}}).to_zarr({STORE}, mode='w');"
check_cell_is_restored(["import fsspec, xarray as xr", WRITER, "print(1)"], "print(2)", 2)
