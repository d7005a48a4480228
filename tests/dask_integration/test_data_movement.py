"""How much a graph reads and stores."""

import dask.array as da
import numpy as np
import pytest
import xarray as xr
import zarr

from recell.client.failures import InputMismatchError
from recell.formats.content import get_size

SHAPE = (256, 128, 256)


@pytest.fixture
def source(session):
    values = np.random.default_rng().random(SHAPE, dtype="f4")
    return zarr.create_array("input.zarr", data=values, chunks=(4, *SHAPE[1:]), compressors=None)


def measure_saved_size(session, collection):
    with session.record_tasks() as log:
        collection.compute()
    return sum(get_size(result) for batch in log.batches for result in batch.results)


@pytest.mark.parametrize("block_length", [1, 64])
def test_reduction_saves_under_a_tenth_of_its_input(session, source, block_length):
    array = da.from_zarr(source, chunks=(block_length, -1, -1))
    assert measure_saved_size(session, xr.DataArray(array).mean("dim_0")) < source.nbytes / 10


def test_input_blocks_of_a_user_function_are_not_saved(session, source):
    array = da.from_zarr(source, chunks=(64, -1, -1)) - 1
    corners = array.map_blocks(lambda block: block[:1, :1, :1], chunks=(1, 1, 1))
    assert measure_saved_size(session, corners) < 4096


def test_slice_reads_only_its_part_of_a_block(session, source):
    with session.record_tasks() as log:
        da.from_zarr(source, chunks=(64, -1, -1))[70].compute()
    subjects = {observation.subject for observation in log.summarize().observations}
    assert {subject for subject in subjects if subject.endswith("/0/0")} == {"./input.zarr/c/17/0/0"}


def test_block_that_changes_after_it_is_hashed_fails_its_task(session, source):
    def overwrite_source(block):
        source[:4] = 0
        return block

    block = da.from_zarr(source).blocks[0]
    # Both functions use one digest of `block`, and the second starts after the first has changed the file.
    total = da.map_blocks(lambda a, b: a + b, block, block.map_blocks(overwrite_source, meta=block._meta))
    with pytest.raises(InputMismatchError, match="changed during the computation"):
        total.compute()
