"""Cells that write a small netCDF archive and its intake-esm catalog."""

WRITE_ARCHIVE = """
import os, numpy as np, pandas as pd, xarray as xr
os.makedirs("data", exist_ok=True)
for year in range(2001, 2005):
    time = pd.date_range(f"{year}-01-01", f"{year}-12-31")
    values = np.random.default_rng(year).normal(290, 5, (len(time), 12, 16))
    coordinates = {"time": time, "lat": np.linspace(-55, 55, 12), "lon": np.arange(16) * 22.5}
    dataset = xr.Dataset({"tas": (("time", "lat", "lon"), values, {"units": "K"})}, coordinates)
    dataset.to_netcdf(f"data/tas_{year}.nc")
"""

WRITE_CATALOG = """
import glob, json, pandas as pd
columns = ["source_id", "table_id", "variable_id", "time_range", "path"]
rows = [("MODEL-A", "day", "tas", path[-7:-3], path) for path in sorted(glob.glob("data/*.nc"))]
pd.DataFrame(rows, columns=columns).to_csv("data/catalog.csv", index=False)
aggregations = [
    {"type": "union", "attribute_name": "variable_id"},
    {"type": "join_existing", "attribute_name": "time_range", "options": {"dim": "time"}},
]
specification = {
    "esmcat_version": "0.1.0",
    "id": "site",
    "description": "Site catalog",
    "catalog_file": "catalog.csv",
    "attributes": [{"column_name": name, "vocabulary": ""} for name in columns[:-1]],
    "assets": {"column_name": "path", "format": "netcdf"},
    "aggregation_control": {
        "variable_column_name": "variable_id", "groupby_attrs": columns[:2], "aggregations": aggregations
    },
}
with open("data/catalog.json", "w") as file:
    json.dump(specification, file)
"""
