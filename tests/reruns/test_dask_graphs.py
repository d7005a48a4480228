"""Known failures of caches and schedulers that involve Dask graphs, xarray or Zarr."""

import pytest
import xarray as xr
import zarr

from tests.support.dask_workloads import (
    IMPORTS,
    OPEN_NETCDF,
    OPEN_ZARR,
    YEARS,
    build_analysis,
    create_year,
    run_script,
    write_netcdf_files,
    write_zarr_store,
)
from tests.support.notebooks import Project


@pytest.fixture
def project(cluster, tmp_path):
    return Project(tmp_path)


def test_reused_graph_key_gets_its_own_result(project):
    source = "print(*[recell.dask_get({'x': task}, 'x') for task in [(abs, -1), (abs, -2), (str, -2)]])"
    assert run_script(project, source)[0] == "1 2 -2"


def test_operand_roles_and_dict_order_are_part_of_identity(project):
    source = """
    one, two = dask.delayed(abs)(1), dask.delayed(abs)(2)
    print((one - two).compute(), (two - one).compute())
    print(*[dask.delayed("".join, pure=True)(keys).compute() for keys in (dict(a=1, b=2), dict(b=2, a=1))])
    """
    assert run_script(project, source)[0] == "-1 1\nab ba"


def test_global_of_a_block_function_is_read_at_compute(project):
    lazy_cell = "scaled = da.ones(4, chunks=2).map_blocks(lambda block: block * factor, dtype=float)"
    for factor in (2, 3):
        project.check([IMPORTS, lazy_cell, f"factor = {factor}", "print(scaled.sum().compute())"])


def test_rewritten_zarr_chunk_executes_only_its_block(project):
    path = write_zarr_store(project.directory)
    assert project.run(build_analysis(OPEN_ZARR)).counts == {"smooth": 4}
    zarr.open_array(path / "tas")[15] = 0.9
    assert project.check().counts == {"smooth": 1}


def test_file_replaced_after_lazy_open_does_not_poison_the_index(project):
    """As in plain xarray, an open dataset keeps its file, and a closed one reopens the path."""
    write_netcdf_files(project.directory)
    source = """
    import os, shutil
    expected = {year: float(xr.load_dataset(f"data/{year}.nc").tas.max()) for year in (2001, 2002)}
    assert expected[2001] != expected[2002]
    shutil.copy("data/2001.nc", "input.nc")
    dataset = xr.open_dataset("input.nc", chunks={})
    lazy = dataset.tas
    for index, year in enumerate((2002, 2001, 2002)):
        shutil.copy(f"data/{year}.nc", "next.nc")
        os.replace("next.nc", "input.nc")
        if index == 0:
            assert lazy.max().values == expected[2001]
        dataset.close()
        assert lazy.max().values == expected[year]
    """
    run_script(project, source)


def test_equal_random_calls_in_one_graph_stay_independent(project):
    source = """
    def add_noise(block):
        COUNT("noise")
        return block + np.random.default_rng().random()

    members = [dask.delayed(add_noise)(0) for _ in range(3)]
    members += [dask.delayed(add_noise)(dask.delayed(min)(0, bound)) for bound in range(3)]
    print(*dask.compute(*members))
    """
    output, counts = run_script(project, source)
    assert len(set(map(float, output.split()))) == counts["noise"] == 6
    assert run_script(project, source) == (output, {})


def test_random_delayed_keys_do_not_cause_misses(project):
    source = """
    @dask.delayed
    def add(left, right):
        COUNT("add")
        return left + right

    print(add(add(1, 2), add(3, {})).compute())
    """
    assert run_script(project, source.format(4)) == ("10", {"add": 3})
    assert run_script(project, source.format(4)) == ("10", {})
    assert run_script(project, source.format(5)) == ("11", {"add": 2})


def test_threshold_edit_does_not_repeat_costly_steps(project):
    write_netcdf_files(project.directory)
    assert project.check(build_analysis(OPEN_NETCDF, 0.5)).counts == {"smooth": 4}
    assert project.check(build_analysis(OPEN_NETCDF, 0.7), executed=[4, 5]).counts == {}


def test_user_function_passed_as_data_is_a_saved_step(project):
    source = """
    def label(block, block_id):
        COUNT("label")
        return block + block_id[0]

    print((da.zeros(4, chunks=2).map_blocks(label, meta=np.zeros(0)) > {}).sum().compute())
    """
    assert run_script(project, source.format(-1)) == ("4", {"label": 2})
    assert run_script(project, source.format(0)) == ("2", {})


def test_fused_dataframe_steps_are_separated(project):
    source = """
    import dask.dataframe as dd, pandas as pd

    def clean(rows):
        COUNT("clean")
        return rows * 2

    table = dd.from_pandas(pd.DataFrame(dict(rain=range(8))), npartitions=2)
    print((table.map_partitions(clean, meta=dict(rain=int)).rain > {}).sum().compute())
    """
    assert run_script(project, source.format(3)) == ("6", {"clean": 2})
    assert run_script(project, source.format(9)) == ("3", {})


def test_reduction_receives_inputs_in_graph_order(project):
    source = """
    import time

    @dask.delayed
    def finish_after(delay):
        COUNT("task")
        time.sleep(delay)
        return delay

    print(dask.delayed(tuple)([finish_after(0.3), finish_after(0.1), finish_after(0)]).compute())
    """
    assert run_script(project, source) == ("(0.3, 0.1, 0)", {"task": 3})


def test_added_files_execute_only_their_blocks(project):
    write_netcdf_files(project.directory)
    project.run(build_analysis(OPEN_NETCDF))
    write_netcdf_files(project.directory, range(2000, 2006, 5))
    assert project.check().counts == {"smooth": 2}


def test_year_appended_to_a_zarr_store_executes_only_its_block(project):
    path = write_zarr_store(project.directory)
    project.run(build_analysis(OPEN_ZARR))
    create_year(2005).to_zarr(path, append_dim="time", consolidated=False)
    assert project.check().counts == {"smooth": 1}


def test_year_appended_to_one_netcdf_file_executes_only_its_block(project):
    cells = build_analysis('dataset = xr.open_dataset("all.nc", chunks={"time": 12})')
    for years, expected_count in ((YEARS, 4), ([*YEARS, 2005], 1)):
        xr.concat(map(create_year, years), "time").to_netcdf(project.directory / "all.nc")
        assert project.check(cells).counts == {"smooth": expected_count}


def test_blocks_that_share_a_zarr_chunk_are_all_written(project):
    source = """
    import zarr
    target = zarr.create_array("output.zarr", shape=(60,), chunks=(60,), dtype="i8")
    da.store(da.arange(1, 61, chunks=2), target, lock=False)
    """
    run_script(project, source)
    assert zarr.open_array(project.directory / "output.zarr")[:].tolist() == list(range(1, 61))


def test_update_in_place_reads_every_block_before_writing(project):
    path = write_zarr_store(project.directory)
    original = zarr.open_array(path / "tas")[:]
    source = """
    import zarr
    da.store(da.from_zarr("data.zarr/tas")[::-1], zarr.open_array("data.zarr/tas"))
    """
    run_script(project, source)
    assert (zarr.open_array(path / "tas")[:] == original[::-1]).all()


def test_replacing_a_store_that_is_read_lazily_is_refused(project):
    path = write_zarr_store(project.directory)
    original = zarr.open_array(path / "tas")[:]
    result = project.run([IMPORTS, OPEN_ZARR, "(dataset + 1).to_zarr('data.zarr', mode='w')"], exit_code=1)
    assert "before the dataset has read it" in str(result.outputs)
    assert (zarr.open_array(path / "tas")[:] == original).all()


def test_lost_zarr_chunk_is_named_as_the_reason_for_a_rerun(project):
    path = write_zarr_store(project.directory)
    project.run(build_analysis(OPEN_ZARR))
    (path / "tas/c/2/0/0").unlink()
    assert "tas/c/2/0/0" in project.check().get_reason(5)


def test_restored_future_needs_no_live_client(project):
    cells = [
        "from dask.distributed import Client\nclient = Client()",
        "def double(x):\n    COUNT('double')\n    return 2 * x\nfuture = client.submit(double, 4)",
    ]
    project.run(cells)
    result = project.run([*cells, "print(future.result(), client.submit(double, future).result())"])
    assert (result.executed, result.counts, result.texts[2]) == ([3], {"double": 1}, "8 16\n")
