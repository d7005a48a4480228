"""Lazy arrays are saved by layer, and load as equal arrays whose identity has no key name in it."""

import os
import pickle

import dask
import dask.array as da
import numpy as np
import pytest
import xarray as xr

from recell.client.dask.layers import packing
from recell.fingerprint.values import deserialize, hash_value, serialize
from recell.fingerprint.variables import deserialize_variables, serialize_variables
from recell.formats.cyclic_gc import pause_cyclic_gc
from tests.support.dask_workloads import (
    ARRAY_STEPS,
    IMPORTS,
    OPEN_ZARR,
    XARRAY_ANALYSES,
    write_netcdf_files,
    write_zarr_store,
)

NAMESPACE = {"__name__": "__main__"}


@pytest.fixture(params=["listed", "inner"])
def layer_limits(request, session, monkeypatch):
    if request.param == "inner":
        monkeypatch.setattr(packing, "MAX_LISTED_LAYER_COUNT", 1)
        monkeypatch.setattr(packing, "LISTED_LAYER_COUNT", 0)
        monkeypatch.setattr(packing, "MAX_PACK_SIZE", 2000)


def save_value(value):
    return serialize_variables({"value": value}, NAMESPACE)


def reload_value(value):
    return deserialize_variables(save_value(value).payload.frames, NAMESPACE)["value"]


def check_array(array, expected):
    np.testing.assert_allclose(array.compute(), expected, rtol=1e-9, atol=1e-9)
    np.testing.assert_allclose(array.compute(scheduler="sync"), expected, rtol=1e-9, atol=1e-9)


@pytest.mark.parametrize("seed", range(6))
def test_random_chain_is_equal_after_saving_and_loading_at_random_steps(layer_limits, seed):
    generator = np.random.default_rng(seed)
    data = generator.random((24, 24))
    expected, arrays = [da.from_array(data, 8)], [da.from_array(data, 8)]
    for _ in range(6):
        step, other = ARRAY_STEPS[generator.integers(len(ARRAY_STEPS))], generator.integers(len(arrays))
        expected.append(step(expected[-1], expected[other]))
        arrays.append(step(arrays[-1], arrays[other]))
        if action := generator.integers(3):
            arrays[-1] = [arrays[-1], reload_value(arrays[-1])][action - 1]
    check_array(reload_value(arrays)[-1], expected[-1].compute(scheduler="sync"))


@pytest.mark.parametrize("name", XARRAY_ANALYSES)
def test_loaded_analysis_has_the_same_values_size_and_identities(layer_limits, tmp_path, name):
    write_netcdf_files(tmp_path)
    result = XARRAY_ANALYSES[name](xr.open_mfdataset("data/*.nc").tas)
    loaded = reload_value(result)
    assert len(loaded.data.dask) == len(result.data.dask)
    expected = result.compute(scheduler="sync")
    xr.testing.assert_identical(loaded.compute(), expected)
    xr.testing.assert_identical(deserialize(serialize(loaded).frames).compute(scheduler="sync"), expected)
    assert save_value(loaded.data).normalized_pickle == save_value(result.data).normalized_pickle
    assert hash_value(loaded.data) == hash_value(result.data)


def test_identity_ignores_file_times_and_where_a_chain_was_saved(session, tmp_path):
    write_netcdf_files(tmp_path)
    first = (xr.open_mfdataset("data/*.nc").tas + 1).max("time").data
    (tmp_path / "data" / "2001.nc").touch()
    second = (reload_value(xr.open_mfdataset("data/*.nc")).tas + 1).max("time").data
    assert first.name != second.name
    assert save_value(first).normalized_pickle == save_value(second).normalized_pickle


def test_computing_an_array_leaves_no_reference_that_changes_its_identity(session, tmp_path):
    path = write_zarr_store(tmp_path)
    with pause_cyclic_gc():
        computed, unused = (xr.open_zarr(path, consolidated=False).tas.data for _ in range(2))
        computed.sum().compute()
        computed.map_blocks(np.flip).persist()
        assert save_value(computed).normalized_pickle == save_value(unused).normalized_pickle


def test_different_arrays_have_different_identities(session):
    ones, twos = da.from_array(np.ones(4), 2), da.from_array(np.full(4, 2.0), 2)
    labels = [da.ones(2, name=f"ones-{digit * 32}") for digit in "ab"]
    arrays = [ones - twos, twos - ones, ones - ones, ones + 1, ones + 1.0, ones[:2], ones[2:]]
    arrays += [da.where(label > 0, label.name, "") for label in labels]
    assert len({save_value(array).normalized_pickle for array in arrays}) == len(arrays)


def test_extending_a_loaded_array_reads_and_writes_only_the_new_layers(session, monkeypatch):
    loaded = reload_value(da.concatenate([da.full(1, index) for index in range(300)]))
    assert len(loaded.dask.layers) < 20
    with monkeypatch.context() as patch:
        patch.setattr(session.store, "get", None)
        assert len(save_value(loaded + 1).payload.frames[0]) < 20_000
    check_array(pickle.loads(pickle.dumps(loaded + 1)), np.arange(300) + 1)


def test_persisted_and_delayed_forms_of_a_loaded_array(layer_limits):
    loaded = reload_value((da.arange(6, chunks=2) + 1).rechunk(3))
    doubled = reload_value(loaded * 2)
    check_array(reload_value(doubled + loaded.persist()), np.arange(1, 7) * 3)
    block = reload_value(dask.delayed(np.flip)(loaded.to_delayed()[1]))
    check_array(reload_value(da.from_delayed(block, (3,), int)), [6, 5, 4])


def test_later_changes_to_arguments_and_globals_reach_a_saved_graph(project):
    definitions = """
offset, weights, options = 0, np.ones(2), {"scale": 1}
def transform(block, weights):
    return block * weights + offset
base = xr.DataArray(da.arange(4.0, chunks=2).map_blocks(transform, weights=weights, dtype=float))
result = base.map_blocks(lambda block, scale: block * scale, kwargs=options, template=base)
"""
    show = "print(result.values)"
    for change in ("offset = 5", "weights[0] = 7", "options['scale'] = 3"):
        project.check([IMPORTS, definitions, show, change, show])


def test_zarr_store_opened_and_computed_in_one_cell_ignores_its_modification_time(project):
    path = write_zarr_store(project.directory)
    cell = f"{OPEN_ZARR}\nprint(int(dataset.tas.count()))"
    project.check([IMPORTS, cell, "print(dataset.tas.shape)"])
    os.utime(path, (1, 1))
    project.check([IMPORTS, cell + "\nunused = 1", "print(dataset.tas.shape)"], executed=[2])
