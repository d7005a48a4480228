"""On a shared file system, each output costs a bounded number of requests."""

from collections import Counter

import pytest

from tests.support.network_file_system import can_mount, mount_network_file_system
from tests.support.notebooks import Project

CHUNK_COUNT = 100
# The directories above all chunks. Concurrent threads repeat requests for them, by an amount that varies.
ANCESTORS = ("/out.zarr", "/out.zarr/t", "/out.zarr/t/c")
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

        def count_requests(seed, max_ancestor_count):
            mount.take_request_counts()
            project.run([CELLS[0], CELLS[1].format(seed, CHUNK_COUNT), CELLS[2]])
            counts = mount.take_request_counts().values()
            totals = Counter()
            for path, count in (pair for item in counts for pair in item.items() if "out.zarr" in pair[0]):
                totals[path.endswith(ANCESTORS)] += count / CHUNK_COUNT
            assert totals[True] <= max_ancestor_count
            return totals[False]

        first_run, unchanged_run, overwriting_run = map(count_requests, (1, 1, 2), (13, 2.5, 13))
    # A chunk is one file and two directories.
    assert first_run <= 18 and unchanged_run <= 14.5 and overwriting_run <= 22
