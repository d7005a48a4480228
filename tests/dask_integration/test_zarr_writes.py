"""Tasks write whole Zarr chunks, and the client writes the rest."""

import shutil
import threading

import dask.array as da
import numpy as np
import pytest

from tests.support.dask_workloads import IMPORTS, OPEN_NETCDF, write_netcdf_files
from tests.support.zarr_arrays import create_array

VALUES = np.arange(1.0, 71).reshape(10, 7)


@pytest.mark.parametrize(
    ("layout", "block_shape", "task_file_count"),
    [
        ({"chunks": (4, 4)}, (4, 4), 6),
        ({"chunks": (2, 4)}, (4, 7), 10),
        ({"chunks": (4, 7)}, ((3, 1, 4, 1, 1), 7), 1),
        ({"chunks": (2, 2), "shards": (4, 8)}, (4, 7), 3),
        ({"chunks": (2, 2), "shards": (4, 8)}, (2, 2), 0),
        ({"chunks": (5, 7), "zarr_format": 2}, (5, 7), 2),
    ],
)
def test_each_chunk_has_one_writer(session, layout, block_shape, task_file_count):
    target = create_array("output.zarr", shape=VALUES.shape, dtype="f8", **layout)
    with session.submitter.record_tasks() as log:
        da.store(da.from_array(VALUES, chunks=block_shape) * 2, target, lock=False)
    np.testing.assert_equal(target[:], VALUES * 2)
    summary = log.summarize()
    paths = [effect.path for effect in summary.effects if effect.content]
    assert len(paths) == len(set(paths)) == task_file_count
    assert not summary.volatile_reasons


def test_region_is_written_at_its_offset(session):
    target = create_array("output.zarr", shape=(20, 7), chunks=(5, 7), dtype="f8")
    for factor in (2, 3):
        da.store(da.from_array(VALUES, chunks=(5, 7)) * factor, target, regions=np.s_[5:15, :])
        np.testing.assert_equal(target[:], np.pad(VALUES * factor, [(5, 5), (0, 0)]))


def test_memory_store_is_written_in_this_process(session):
    target = create_array({}, shape=VALUES.shape, chunks=(5, 7), dtype="f8")
    da.store(da.from_array(VALUES, chunks=(5, 7)) * 2, target)
    np.testing.assert_equal(target[:], VALUES * 2)


def read_files(directory):
    return {
        str(path.relative_to(directory)): path.read_bytes() for path in directory.rglob("*") if path.is_file()
    }


WRITE_CELLS = {
    "consolidated": '(dataset * 2).to_zarr("output.zarr", mode="w");',
    "renamed": """import os, shutil
(dataset * 2).to_zarr("partial.zarr", mode="w")
shutil.rmtree("output.zarr", ignore_errors=True)
os.rename("partial.zarr", "output.zarr")""",
    "appended": """dataset.isel(time=slice(18)).to_zarr("output.zarr", mode="w")
dataset.isel(time=slice(18, None)).to_zarr("output.zarr", append_dim="time");""",
    "empty_chunk": 'dataset.where(dataset.time.dt.year != 2002).to_zarr("output.zarr", mode="w");',
    "written_twice": """dataset.to_zarr("output.zarr", mode="w")
(dataset.isel(time=slice(12)) + 1).to_zarr("output.zarr", mode="w");""",
}


@pytest.mark.parametrize("name", WRITE_CELLS)
@pytest.mark.filterwarnings("ignore:Consolidated metadata")
def test_executed_and_restored_cells_leave_the_files_of_plain_dask(project, name, monkeypatch):
    cells = [IMPORTS, OPEN_NETCDF, WRITE_CELLS[name]]
    for directory in (project.root, project.directory):
        write_netcdf_files(directory)
    monkeypatch.chdir(project.root)
    exec("\n".join(cells), {})
    expected, output = read_files(project.root / "output.zarr"), project.directory / "output.zarr"
    project.run(cells)
    assert read_files(output) == expected
    shutil.rmtree(output)
    result = project.run()
    assert result.executed == [], result.get_reason(3)
    assert read_files(output) == expected
    (output / "tas/c/1/0").mkdir(parents=True, exist_ok=True)
    (output / "tas/c/1/0/0").write_bytes(b"altered")
    project.run()
    assert read_files(output) == expected
    assert not (project.directory / "partial.zarr").exists()


def test_restored_write_of_fill_values_deletes_the_chunk(project):
    target = create_array(project.directory / "output.zarr", shape=(4,), chunks=(2,), dtype="f8")
    project.run(
        [IMPORTS, 'import zarr\nda.store(da.arange(4.0, chunks=2) // 2, zarr.open_array("output.zarr"))']
    )
    target[:] = 7
    project.run()
    assert target[:].tolist() == [0, 0, 1, 1]


def test_client_overlaps_writes_of_distinct_chunks(session, monkeypatch):
    target = create_array("output.zarr", shape=VALUES.shape, chunks=(5, 7), dtype="f8")
    target[:] = 1  # A task replaces no chunk.
    barrier, assign = threading.Barrier(2, timeout=30), type(target).__setitem__
    monkeypatch.setattr(type(target), "__setitem__", lambda *arguments: (barrier.wait(), assign(*arguments)))
    da.store(da.from_array(VALUES, chunks=(5, 7)) * 2, target, lock=False)
    np.testing.assert_equal(target[:], VALUES * 2)


@pytest.mark.parametrize("failing_row", [0, 9])
def test_failed_write_raises_after_the_others_have_ended(session, monkeypatch, failing_row):
    target = create_array("output.zarr", shape=VALUES.shape, chunks=(1, 7), dtype="f8")
    target[:] = 1

    def assign_block(array, index, block):
        if index[0].start == failing_row:
            raise OSError("no space")

    monkeypatch.setattr(type(target), "__setitem__", assign_block)
    with pytest.raises(OSError, match="no space"):
        da.store(da.from_array(VALUES, chunks=(1, 7)) * 2, target, lock=False)
    assert not [thread for thread in threading.enumerate() if thread.name.startswith("dask-write")]
