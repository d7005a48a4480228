"""A bundle of release 0.3.0 whose arrays are so large that the present planner would make other tasks.

That release wrote the fixture: `python -m tests.compatibility.test_legacy_plans`.
"""

from pathlib import Path

import numpy as np
import xarray as xr

from tests.compatibility.test_absent_inputs import create_fixture, import_fixture

ARCHIVE_PATH = Path(__file__).with_name("legacy-plans-0.3.0.tar.xz")
DEFINITIONS = """
anomaly = data - data.mean('time')
smooth = anomaly.rolling(time=5).mean()
series = data.chunk(time=-1, y=20)
groups = data.assign_coords(month=data.month.compute()).groupby('month')
"""
EXPRESSIONS = [
    "(smooth > 0.1).sum('time')",
    "(data.cumsum('time') > 900).sum('time')",
    "(series.diff('time') ** 2).mean('time')",
    "(groups - groups.mean()).std('time')",
    "smooth.isel(y=3, x=4).fillna(0)",
    "anomaly.data.map_blocks(lambda block: np.sort(block, axis=0)[:1], chunks=(1, 150, 150))",
    "data.data.map_overlap(np.gradient, axis=0, depth={0: 1}, boundary='reflect', dtype='f4').max(axis=0)",
]


def build_cells(method):
    return [
        "import numpy as np, xarray as xr",
        "data = xr.open_mfdataset('*.nc', chunks={'time': 100}).t",
        DEFINITIONS,
        *(f"result = {item}.compute()\nprint(f'{{float(result.{method}()):.3f}}')" for item in EXPRESSIONS),
    ]


def write_inputs(project):
    for index in range(3):
        time = np.arange(200) + 200 * index
        values = np.broadcast_to((time % 7).astype("f4")[:, None, None], (200, 150, 150))
        dataset = xr.Dataset(
            {"t": (("time", "y", "x"), values)}, {"time": time, "month": ("time", time // 50 % 4)}
        )
        dataset.to_netcdf(project.directory / f"{index}.nc", encoding={"t": {"zlib": True}})


def test_edited_cells_reuse_the_tasks_that_read_absent_files(cluster, tmp_path):
    partner = import_fixture("arrays", tmp_path, cluster, ARCHIVE_PATH)
    expected_texts = [f"{value:.3f}\n" for value in (255, 300, 5.967, 1.998, 1.008, -2.992, 1)]
    assert partner.run(build_cells("max"), "--from-cell", 4).texts[3:] == expected_texts
    assert partner.run(build_cells("max")).texts[3:] == expected_texts


if __name__ == "__main__":
    create_fixture(ARCHIVE_PATH, {"arrays": build_cells("sum")}, write_inputs)
