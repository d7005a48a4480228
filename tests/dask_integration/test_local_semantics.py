"""Notebooks that rely on Dask's in-process schedulers get the same answers."""

import pytest

from tests.support.dask_workloads import IMPORTS, run_script

PERSIST = """
import shutil, time
xr.Dataset({"tas": ("x", np.arange(4.0))}).to_zarr("data.zarr", mode="w")
lazy = xr.open_zarr("data.zarr")
delay = da.from_delayed(dask.delayed(lambda: COUNT("delay") and time.sleep(0.5) or np.ones(4))(), (4,), float)
persisted = (lazy + xr.DataArray(delay, dims="x")).persist()
"""


def test_persist_without_a_client_finishes_before_its_input_is_deleted(project):
    project.check([IMPORTS, f"{PERSIST}shutil.rmtree('data.zarr')", "print(persisted.tas.values)"])


def test_persisted_dataset_may_replace_its_store_with_a_client(project):
    cells = [
        f"{IMPORTS}\nfrom distributed import Client\nclient = Client()",
        f"{PERSIST}persisted.to_zarr('data.zarr', mode='w');",
        "print(xr.open_zarr('data.zarr').tas.values)",
    ]
    assert project.run(cells).texts[2] == "[1. 2. 3. 4.]\n"


def test_memory_file_system_is_read_in_this_process(project):
    write_cell = "xr.Dataset({'tas': ('x', np.arange(4.0))}).chunk(x=2).to_zarr('memory://a.zarr');"
    for factor in (1, 2):
        project.check([IMPORTS, write_cell, f"print(xr.open_zarr('memory://a.zarr').tas.values * {factor})"])


def test_function_that_only_mutates_objects_runs_in_this_process(project):
    cell = """
squares, output = [], np.zeros(3)
def append_values(*values):
    [squares.append(value) for value in values]
def append_square(index):
    append_values(index**2)
def fill_element(array, index):
    array[index] = index
dask.compute([(dask.delayed(append_square)(i), dask.delayed(fill_element)(output, i)) for i in range(3)]);
"""
    for suffix in (1, 2):
        project.check([IMPORTS, cell, f"print(sorted(squares), output, {suffix})"])


@pytest.mark.parametrize("body", ["open(f'{index}.txt', 'w').write(str(options))", "return options['scale']"])
def test_function_with_a_file_or_result_executes_once(project, body):
    source = f"""
    options = dict(scale=2)
    def process(index):
        COUNT("process")
        {body}
    dask.compute([dask.delayed(process)(index) for index in range(2)])
    """
    assert run_script(project, source) == ("", {"process": 2})


@pytest.mark.parametrize("method", ["compute()", "persist().compute()"])
def test_loop_of_equal_random_graphs_draws_independent_samples(project, method):
    cell = f"""
def resample(block):
    COUNT("resample")
    return np.random.permutation(block)
members = [da.arange(50).map_blocks(resample, meta=np.zeros(0)).{method} for _ in range(3)]
print(len({{member.tobytes() for member in members}}), members)
"""
    first = project.run([IMPORTS, cell])
    assert first.texts[1].startswith("3 ")
    second = project.run([IMPORTS, cell + "unused = 1"])
    assert (second.texts, second.counts) == (first.texts, {})


def test_loop_of_equal_seeded_graphs_executes_once(project):
    source = """
    draw = dask.delayed(lambda: COUNT("draw") and np.random.default_rng(1).random())
    print(len({draw().compute() for _ in range(3)}))
    """
    assert run_script(project, source) == ("1", {"draw": 1})
