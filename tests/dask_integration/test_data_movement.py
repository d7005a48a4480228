"""How much a graph reads and stores."""

import os
import types

import dask.array as da
import dask.dataframe as dd
import numpy as np
import pandas as pd
import pytest
import xarray as xr
import zarr

from recell.client.dask.graph import costs
from recell.client.dask.graph.translation import translate_graph
from recell.client.dask.internals import optimize_collection
from recell.client.dask.planning import affinity
from recell.client.dask.planning.grouping import group_saved_nodes
from recell.client.dask.planning.saved_nodes import plan_graph
from recell.client.dask.submission import Submission
from recell.client.failures import InputMismatchError
from recell.client.refs import Ref, RefList
from recell.formats.content import get_size
from tests.support.dask_workloads import run_script
from tests.support.notebooks import Project
from tests.support.zarr_arrays import create_array

SHAPE = (256, 128, 256)


@pytest.fixture
def source(session):
    values = np.random.default_rng().random(SHAPE, dtype="f4")
    return create_array("input.zarr", data=values, chunks=(4, *SHAPE[1:]), compressors=None)


def measure_saved_size(session, collection):
    with session.submitter.record_tasks() as log:
        collection.compute()
    refs = [ref for batch in log.batches for ref in RefList.from_column(batch)]
    refs += [
        part for value in RefList(refs).result() if type(value) is list for part in value if type(part) is Ref
    ]
    return sum(map(get_size, RefList(refs).get_contents()))


@pytest.mark.parametrize("block_length", [1, 64])
def test_reduction_saves_under_a_tenth_of_its_input(session, source, block_length):
    array = da.from_zarr(source, chunks=(block_length, -1, -1))
    assert measure_saved_size(session, xr.DataArray(array).mean("dim_0")) < source.nbytes / 10


def test_input_blocks_of_a_user_function_are_not_saved(session, source):
    array = da.from_zarr(source, chunks=(64, -1, -1)) - 1
    corners = array.map_blocks(lambda block: block[:1, :1, :1], chunks=(1, 1, 1))
    assert measure_saved_size(session, corners) < 4096


def test_slice_reads_only_its_part_of_a_block(session, source):
    with session.submitter.record_tasks() as log:
        da.from_zarr(source, chunks=(64, -1, -1))[70].compute()
    subjects = {observation.subject for observation in log.summarize().observations}
    name = "17.0.0" if zarr.__version__.startswith("2.") else "c/17/0/0"
    assert {subject for subject in subjects if subject.endswith(name[-4:])} == {f"./input.zarr/{name}"}


def test_block_that_changes_after_it_is_hashed_fails_its_task(session, source):
    def overwrite_source(block):
        source[:4] = 0
        return block

    block = da.from_zarr(source).blocks[0]
    # Both functions use one digest of `block`, and the second starts after the first has changed the file.
    total = da.map_blocks(lambda a, b: a[:] + b, block, block.map_blocks(overwrite_source, meta=block._meta))
    with pytest.raises(InputMismatchError, match="changed during the computation"):
        total.compute()


def test_cheap_blocks_reach_the_client_without_being_saved(session, source):
    array = xr.DataArray(da.from_zarr(source, chunks=(64, -1, -1)) - 1)
    with session.submitter.record_tasks() as log:
        np.testing.assert_equal(array.values, source[:] - 1)
        array.to_netcdf("output.nc")
    assert not log.batches
    np.testing.assert_equal(xr.load_dataarray("output.nc").values, source[:] - 1)


@pytest.mark.parametrize("is_compressed", [False, True])
def test_workers_decompress_netcdf(session, is_compressed):
    xr.DataArray(np.ones(SHAPE, "f4"), name="tas").to_netcdf(
        "input.nc", encoding={"tas": {"zlib": is_compressed}}
    )
    array = xr.open_dataarray("input.nc").chunk(dim_0=128)
    assert bool(measure_saved_size(session, array)) == is_compressed


def test_client_does_not_read_cheap_blocks_from_the_array_that_it_writes(session, source):
    expected = source[:][::-1]
    da.store(da.from_zarr("input.zarr", chunks=(64, -1, -1))[::-1], source)
    np.testing.assert_equal(source[:], expected)


def test_client_does_not_write_blocks_that_exceed_its_memory_limit(session, source, monkeypatch):
    monkeypatch.setattr(costs, "MAX_LOCAL_PEAK_SIZE", source.nbytes // 2)
    array = xr.DataArray(da.from_zarr(source, chunks=(64, -1, -1)).rechunk((-1, 64, -1)))
    assert measure_saved_size(session, array.to_netcdf("output.nc", compute=False)) > source.nbytes


def test_dataframe_reduction_saves_under_a_tenth_of_its_input(session):
    table = pd.DataFrame({"station": np.arange(100_000) % 7, "rain": np.random.default_rng().random(100_000)})
    table.to_parquet("table.parquet")
    means = dd.read_parquet("table.parquet").query("rain > 0.1").fillna(0).groupby("station").rain.mean()
    assert measure_saved_size(session, means) < table.memory_usage().sum() / 10


def test_chain_of_user_functions_runs_on_one_worker(create_cluster, tmp_path):
    project = Project(tmp_path)
    project.environment["RECELL_CLUSTER"] = str(create_cluster(stores=1, workers=3).cluster_file)
    source = """
    import os

    @dask.delayed
    def record_worker(pair):
        return pair[0] + 1, [*pair[1], os.getppid()]

    pair = np.random.default_rng().random(2**18), []
    for _ in range(8):
        pair = record_worker(pair)
    print(len(set(pair.compute()[1])))
    """
    assert run_script(project, source)[0] == "1"


@pytest.mark.parametrize("uses_flox", [False, pytest.param(True, marks=pytest.mark.optional_libraries)])
def test_grouped_and_weighted_reductions_save_under_a_tenth_of_their_input(session, source, uses_flox):
    if uses_flox:
        pytest.importorskip("flox")
    array = xr.DataArray(da.from_zarr(source), {"dim_0": np.arange(SHAPE[0]) % 2}, ["dim_0", "lat", "lon"])
    weights = xr.DataArray(np.linspace(0, 1, SHAPE[1]), dims="lat")
    with xr.set_options(use_flox=uses_flox):
        results = [array.groupby("dim_0").std(...), array.weighted(weights).mean(["lat", "lon"])]
    for result in results:
        assert measure_saved_size(session, result) < source.nbytes / 10
        xr.testing.assert_identical(result.compute(), result.compute(scheduler="sync"))


def test_tasks_that_slice_the_same_blocks_are_merged(session, source, monkeypatch):
    monkeypatch.setattr(costs, "MIN_TASK_COST", 0)
    result = da.from_zarr(source, chunks=(64, -1, -1)).rechunk((64, 8, -1)).max(axis=0)
    assert measure_saved_size(session, result) < source.nbytes / 10
    np.testing.assert_equal(result.compute(), source[:].max(axis=0))


def test_formula_saves_under_a_tenth_of_its_input(session, source):
    for offset in (1, 2):
        array = da.from_zarr(source).map_blocks(lambda block: np.sqrt(block**2 + offset))  # noqa: B023
        assert measure_saved_size(session, array.max()) < source.nbytes / 10
        assert array.max().compute() == array.max().compute(scheduler="sync")


def test_days_of_a_climatology_are_saved_by_a_few_tasks(session, monkeypatch):
    monkeypatch.setattr(costs, "PART_COST", 0)
    values = da.random.default_rng().random((800, 8), chunks=(50, 8))
    days = xr.DataArray(values, {"day": ("time", np.arange(800) % 50)}, ["time", "lat"]).groupby("day")
    with xr.set_options(use_flox=False):
        result = (days - days.mean()).coarsen(time=50).max()
    with session.submitter.record_tasks() as log:
        xr.testing.assert_identical(result.compute(), result.compute(scheduler="sync"))
    part_lists = RefList.from_column(log.batches[0]).result()
    assert sum(map(len, part_lists)) == 50
    assert len(part_lists) <= costs.PEER_TASK_COUNT


def test_tasks_that_slice_a_saved_mean_are_not_merged_for_its_inputs():
    days = pd.date_range("1991", "2000-12-31")
    month_lengths = tuple(pd.date_range("1991", "2000-12", freq="MS").days_in_month)
    blocks = da.zeros((len(days), 180, 360), chunks=(month_lengths, -1, -1), dtype="f4").map_blocks(np.flip)
    with xr.set_options(use_flox=False):
        months = xr.DataArray(blocks + 1, {"time": days}, ["time", "lat", "lon"]).groupby("time.month")
        result = (months - months.mean() > 1).resample(time="YS").sum()
    graph = translate_graph(*optimize_collection(result.data))
    assert set(map(len, group_saved_nodes(graph, plan_graph(graph)))) == {1}


def test_calls_of_a_user_function_share_a_process(session):
    def get_process_id(block):
        return xr.DataArray([os.getpid()]).values  # recell installs hooks in xarray, but none in NumPy.

    blocks = da.from_array(np.random.default_rng().random(40), chunks=1)
    process_ids = blocks.map_blocks(get_process_id, meta=np.empty(0, int)).compute()
    assert len(set(process_ids)) < 20


def test_inexact_input_of_a_library_call_is_not_saved(session, source):
    array = da.from_zarr(source, chunks=(64, -1, -1))
    waves = array - array.mean(2, keepdims=True)
    maxima = waves.map_blocks(np.ptp, axis=1, drop_axis=1, meta=np.empty((0, 0), "f4"))
    assert measure_saved_size(session, maxima) < source.nbytes / 10
    np.testing.assert_array_equal(maxima.compute(), maxima.compute(scheduler="sync"))


@pytest.mark.parametrize("ending", ["reduction", "write"])
def test_calls_start_during_translation_with_the_tasks_of_a_whole_plan(session, source, monkeypatch, ending):
    def sort_block(block):
        return np.sort(block[:, :1])

    blocks = da.from_zarr(source).map_blocks(sort_block, chunks=(4, 1, SHAPE[2]), dtype="f4")
    result = (
        (blocks > 0.5).sum() if ending == "reduction" else blocks.store(np.empty(blocks.shape), compute=False)
    )
    early_counts, run_tasks = [], Submission.run_tasks

    def count_early_tasks(submission, *arguments, **options):
        early_counts.append(sum(len(batch.results) for batch in submission.list_batches()))
        return run_tasks(submission, *arguments, **options)

    monkeypatch.setattr(Submission, "run_tasks", count_early_tasks)
    with monkeypatch.context() as patch:
        patch.setattr(costs, "WINDOW_LENGTH", 30)
        result.compute()
    with session.submitter.record_tasks() as log:
        result.compute()
    assert early_counts[0] > blocks.npartitions and early_counts[1] == 0
    assert log.get_counts().executed == 0 < log.get_counts().reused


def test_windows_with_calls_do_not_grow(session, source, monkeypatch):
    lengths, submit_window = [], Submission.submit_window

    def record_length(instance, window):
        lengths.append(len(window.nodes))
        return submit_window(instance, window)

    monkeypatch.setattr(Submission, "submit_window", record_length)
    monkeypatch.setattr(costs, "WINDOW_LENGTH", 30)
    result = da.from_zarr(source).map_blocks(lambda block: np.sort(block[:, :1]), chunks=(4, 1, SHAPE[2]))
    np.testing.assert_array_equal(result.compute(), np.sort(source[:, :1]))
    assert len(lengths) > 3 and set(lengths) == {30}


@pytest.mark.parametrize("is_shared", [False, True])
def test_call_waits_longer_for_the_worker_that_read_a_shared_file(session, tmp_path, monkeypatch, is_shared):
    values = np.random.default_rng().random((2, 2**15))
    xr.Dataset({"tas": (("time", "x"), values)}).to_netcdf(path := tmp_path / "input.nc")
    monkeypatch.setattr(
        affinity, "get_mount_table", lambda: types.SimpleNamespace(has_shared_mounts=is_shared)
    )
    dataset = xr.open_mfdataset([path], parallel=True)
    with session.submitter.record_tasks() as log:
        dataset.tas.data.map_blocks(
            lambda block: np.sort(block[:1]), chunks=(1, 2**15), dtype=float
        ).compute()
    (hashing,), (call,) = (batch.affinities for batch in log.batches)
    assert hashing == call
    assert call[1] == values.nbytes + is_shared * affinity.SHARED_FILE_SIZE
