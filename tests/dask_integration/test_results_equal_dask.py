"""Collections computed on the cluster equal those computed by Dask's synchronous scheduler."""

import operator

import dask
import dask.array as da
import dask.bag as db
import dask.dataframe as dd
import numpy as np
import pandas as pd
import pytest
import xarray as xr
from dask.highlevelgraph import HighLevelGraph

import recell
from recell.client.dask.graph import costs
from recell.client.session import get_session
from recell.fingerprint.variables import serialize_variables
from tests.support.dask_workloads import ARRAY_STEPS, XARRAY_ANALYSES, write_netcdf_files, write_zarr_store

pytestmark = pytest.mark.usefixtures("session")


@pytest.fixture(params=["netcdf", "zarr"])
def dataset(request, tmp_path):
    if request.param == "zarr":
        return xr.open_zarr(write_zarr_store(tmp_path), consolidated=False)
    write_netcdf_files(tmp_path)
    return xr.open_mfdataset(str(tmp_path / "data" / "*.nc"))


@pytest.mark.parametrize("name", XARRAY_ANALYSES)
def test_xarray_analysis(dataset, name):
    result = XARRAY_ANALYSES[name](dataset.tas)
    xr.testing.assert_identical(result.compute(), result.compute(scheduler="sync"))


def test_files_opened_in_parallel(tmp_path):
    write_netcdf_files(tmp_path)
    expected = xr.open_mfdataset("data/*.nc").load(scheduler="sync")
    xr.testing.assert_identical(xr.open_mfdataset("data/*.nc", parallel=True).load(), expected)


@pytest.mark.parametrize("is_deferred", [False, True])
@pytest.mark.parametrize(("method", "path"), [("to_netcdf", "output.nc"), ("to_zarr", "output.zarr")])
@pytest.mark.filterwarnings("ignore:Consolidated metadata")
def test_written_file(dataset, method, path, is_deferred):
    anomaly = dataset - dataset.mean("time")
    write = getattr(anomaly, method)(path, compute=not is_deferred)
    if is_deferred:
        write.compute()
    xr.testing.assert_identical(xr.load_dataset(path), anomaly.compute(scheduler="sync"))


@pytest.mark.parametrize("seed", range(12))
def test_random_array_graph_under_random_task_boundaries(seed, monkeypatch):
    generator = np.random.default_rng(seed)
    for name in (
        "MIN_TASK_COST",
        "MAX_SERIAL_COST",
        "PART_COST",
        "MIN_DIGEST_ONLY_SIZE",
        "MIN_MERGED_BLOCK_SIZE",
    ):
        monkeypatch.setattr(costs, name, int(generator.choice([0, 100_000])))
    arrays = [da.from_array(generator.random((24, 24)), chunks=(12, 8))]
    for index in generator.integers(len(ARRAY_STEPS), size=6):
        arrays.append(ARRAY_STEPS[index](arrays[-1], arrays[generator.integers(len(arrays))]))
    np.testing.assert_equal(dask.compute(arrays[3::3]), dask.compute(arrays[3::3], scheduler="sync"))


@pytest.mark.parametrize("seed", range(12))
def test_random_variables_over_transient_values(seed, monkeypatch):
    generator = np.random.default_rng(seed)
    monkeypatch.setattr(costs, "MIN_TRANSIENT_SIZE", 0)
    for name in ("MIN_TASK_COST", "MAX_SERIAL_COST", "PART_COST", "MIN_DIGEST_ONLY_SIZE"):
        monkeypatch.setattr(costs, name, int(generator.choice([0, 100_000])))
    monkeypatch.setattr(costs, "WINDOW_LENGTH", int(generator.choice([7, 10_000])))
    arrays = [da.from_array(generator.random((24, 24)), chunks=(6, 8))]
    for index in generator.integers(len(ARRAY_STEPS), size=4):
        arrays.append(ARRAY_STEPS[index](arrays[-1], arrays[generator.integers(len(arrays))]))
        if generator.random() < 0.5:
            with get_session().submitter.record_tasks():
                serialize_variables({"array": arrays[-1]}, {"__name__": "__main__"})
    for threshold in (0.5, 0.6):
        results = [(arrays[-1] > threshold).sum(axis=0), arrays[2].max(axis=1)]
        np.testing.assert_equal(dask.compute(results), dask.compute(results, scheduler="sync"))


@pytest.mark.parametrize("seed", range(8))
def test_random_reductions_that_start_during_translation(seed, monkeypatch):
    generator = np.random.default_rng(seed)
    for name, values in {
        "WINDOW_LENGTH": [1, 7, 40],
        "MIN_TASK_COST": [0, 10**5],
        "MIN_ROUTED_SIZE": [0, 10**6],
    }.items():
        monkeypatch.setattr(costs, name, int(generator.choice(values)))
    monkeypatch.setattr(costs, "MIN_REDUCTION_RATIO", 2)
    array = da.from_array(generator.integers(9, size=(24, 24)), chunks=(4, 12))
    array = array.persist() if seed % 2 else array
    anomaly = array - array.sum(axis=0)
    other = ARRAY_STEPS[generator.integers(len(ARRAY_STEPS))](anomaly, array)
    results = [anomaly.max(axis=0), other.max(axis=0), anomaly]
    np.testing.assert_equal(dask.compute(results), dask.compute(results, scheduler="sync"))


@pytest.mark.parametrize(
    "index",
    [
        5,
        -1,
        np.s_[10:14],
        np.s_[20:13:-2, None, 3],
        np.s_[[13, 15, 14]],
        np.s_[..., -3:],
        np.s_[4:4],
        np.s_[:, [0, 63]],
    ],
)
def test_partly_read_blocks(dataset, index, monkeypatch):
    monkeypatch.setattr(costs, "MIN_WINDOWED_READ_SIZE", 0)
    array = dataset.tas.data
    for result in (array[index], array[index] + array[14, 2, 90]):
        np.testing.assert_equal(result.compute(), result.compute(scheduler="sync"))


def test_step_with_several_slices_gets_the_whole_block(dataset, monkeypatch):
    monkeypatch.setattr(costs, "MIN_WINDOWED_READ_SIZE", 0)
    array = dataset.tas.data
    first, second = [(operator.getitem, (array.name, 0, 0, 0), index) for index in (1, 7)]
    graph = HighLevelGraph.from_collections("pair", {"pair": [first, second]}, [array])
    np.testing.assert_equal(recell.dask_get(graph, "pair"), dask.get(graph, "pair"))


def test_store_writes_to_an_array_in_this_process():
    target = np.zeros(10)
    da.store(da.arange(10, chunks=3) * 2, target)
    assert target.tolist() == list(range(0, 20, 2))


def test_literals_keep_their_types():
    literals = [1, 1.0, True, -0.0, 2**70, "é", b"x", (1,), [1], {2: 1, 1: 2}, slice(1, None), np.float32(1)]
    calls = [dask.delayed(repr)(literal) for literal in literals]
    assert dask.compute(calls) == dask.compute(calls, scheduler="sync")


def test_mapping_graph_with_nested_keys():
    graph = {"a": 1, "b": (operator.add, "a", 10), "c": "b", "d": (sum, ["a", "c", (abs, -5)])}
    assert recell.dask_get(graph, "d") == 17
    assert recell.dask_get(graph, [["a"], ["c", "d"], []]) == ((1,), (11, 17), ())


def test_invalid_graphs_are_refused():
    with pytest.raises(RuntimeError, match="Cycle"):
        recell.dask_get({"a": (abs, "b"), "b": (abs, "a")}, "a")
    with pytest.raises(KeyError, match="absent"):
        recell.dask_get({"a": 1}, "absent")


def test_bag_with_lazy_partitions(tmp_path):
    for index in range(3):
        (tmp_path / f"{index}.txt").write_text(f"a b\nb {index}\n")
    words = db.read_text("*.txt").map(str.split).flatten().map_partitions(lambda items: (x for x in items))
    assert dict(words.frequencies()) == {"a": 3, "b": 6, "0": 1, "1": 1, "2": 1}


@pytest.mark.parametrize("shuffle_method", ["tasks", "disk"])
def test_dataframe(shuffle_method):
    for index in range(3):
        pd.DataFrame({"station": np.arange(30) % 7, "rain": np.arange(30) * index}).to_csv(f"{index}.csv")
    table = dd.read_csv("*.csv").shuffle("station", shuffle_method=shuffle_method)
    totals = table[table.rain > 3].map_partitions(lambda rows: rows.groupby("station").rain.sum())
    pd.testing.assert_series_equal(totals.compute(), totals.compute(scheduler="sync"))
    assert table.persist().rain.sum().compute() == 1305


def test_persisted_collection_computes_on_any_scheduler(dataset):
    persisted = (dataset + 1).persist()
    da.utils.assert_eq(persisted.tas.data, dataset.tas.values + 1, scheduler=recell.dask_get)
    expected = (dataset + 1).sum().compute(scheduler="sync")
    xr.testing.assert_identical(persisted.sum().compute(), expected)
    xr.testing.assert_identical(persisted.sum().compute(scheduler="sync"), expected)


def test_task_exception_reaches_the_caller():
    with pytest.raises(ZeroDivisionError):
        (dask.delayed(operator.truediv)(1, 0) + 1).compute()


def test_unserializable_values_are_used_in_this_process(tmp_path, capsys):
    (tmp_path / "input.txt").write_text("text")

    def read_and_close(file):
        with file:
            return file.read()

    assert dask.delayed(read_and_close)(dask.delayed(open)("input.txt")).compute() == "text"
    assert dask.delayed(sum)(dask.delayed((x for x in [1, 2]), traverse=False)).compute() == 3
    assert capsys.readouterr().err.count("runs in this process") == 2
