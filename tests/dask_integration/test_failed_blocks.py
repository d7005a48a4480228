"""A failed Dask task names its block and its input file, and can be repeated under pdb."""

import numpy as np
import pytest
import xarray as xr

from tests.client.test_debugging import run_debugger
from tests.dask_integration.test_transient_values import DRAW_NOISE
from tests.support.dask_workloads import IMPORTS

CHECK_BLOCK = """
def check_block(block):
    COUNT('check')
    if np.size(block) and np.asarray(block).max() == 2:
        raise ValueError('invalid block')
    return block
"""
ARRAY = "xr.open_mfdataset('part*.nc').t.data.map_blocks(check_block, dtype=float).sum().compute()"
FRAME = """import dask.dataframe as dd
dd.read_csv('part*.csv').map_partitions(check_block, meta={'t': int}).compute()"""
CLIENT = "from distributed import Client\nclient = Client()\n"


@pytest.mark.parametrize(
    ("source", "block", "file_name"),
    [
        (ARRAY, "(2, 0)", "part2.nc"),
        (CLIENT + ARRAY, "(2, 0)", "part2.nc"),
        (CLIENT + FRAME, "(2,)", "part2.csv"),
    ],
    ids=["array", "array with a client", "dataframe"],
)
def test_failure_names_the_block_and_its_file(project, source, block, file_name):
    for index in range(4):
        values = {"t": (("time", "x"), np.full((10, 40_000), float(index)))}
        dataset = xr.Dataset(values, {"time": range(10 * index, 10 * index + 10)})
        dataset.to_netcdf(project.directory / f"part{index}.nc")
        project.write_file(f"part{index}.csv", f"t\n{index}\n")
    stderr = project.run([IMPORTS, CHECK_BLOCK, source], exit_code=1).process.stderr
    assert f"In task dask:check_block(block {block})\nIts input file: {file_name}\n" in stderr
    assert "\\x" not in stderr
    assert "(Pdb) 2\n" in run_debugger(project, "p int(np.asarray(block).max())\n", project.name)


def test_debugger_recomputes_the_transient_inputs_of_a_block(project):
    source = """
def check_columns(block, block_id):
    if block_id == (0, 5, 0):
        raise ValueError(f'sum {block.sum()}.')
    return block[:1, :1, :1]
columns = noise.rechunk((12, 100, 1200), threshold=10**6)
columns.map_blocks(check_columns, chunks=(1, 1, 1), meta=np.empty((0, 0, 0), int)).compute()"""
    stderr = project.run([IMPORTS, DRAW_NOISE, CLIENT + source], exit_code=1).process.stderr
    message = stderr.rpartition("ValueError: ")[2].partition(".")[0]
    assert "(block (0, 5, 0))" in stderr
    assert f"(Pdb) '{message}'" in run_debugger(project, "p f'sum {block.sum()}'\n", project.name)
