"""On a shared file system, each output costs a bounded number of requests."""

import pytest

from tests.support.network_file_system import can_mount, mount_network_file_system
from tests.support.notebooks import Project

CHUNK_COUNT = 100
CELLS = [
    "import dask.array as da, xarray as xr",
    "values = da.random.default_rng({}).random(({}, 2, 2), chunks=(1, 2, 2))\n"
    "dataset = xr.DataArray(values).to_dataset(name='t')",
    "dataset.to_zarr('out.zarr', mode='w');",
]


@pytest.mark.skipif(not can_mount(), reason="mounting needs root and /dev/fuse")
def test_requests_per_chunk_of_a_zarr_store(cluster, tmp_path):
    with mount_network_file_system(tmp_path / "server", tmp_path / "project", cache_timeout=600) as mount:
        project = Project(tmp_path)

        def count_requests(seed):
            mount.take_request_counts()
            project.run([CELLS[0], CELLS[1].format(seed, CHUNK_COUNT), CELLS[2]])
            counts = mount.take_request_counts().values()
            return sum(item[path] for item in counts for path in item if "out.zarr" in path) / CHUNK_COUNT

        first_run, unchanged_run, overwriting_run = map(count_requests, (1, 1, 2))
    assert first_run <= 30 and unchanged_run <= 15 and overwriting_run <= 36  # One file and two directories.
