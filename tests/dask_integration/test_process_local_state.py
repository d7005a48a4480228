"""Steps that use locks, in-memory stores or untracked files behave as under Dask's threads."""

import numpy as np
import pytest
import xarray as xr

from recell.client.dask.graph.costs import Kind
from tests.dask_integration.test_array_formulas import classify_body

IMPORTS = "import dask, dask.array as da, fcntl, fsspec, numpy as np, pathlib, xarray as xr, zarr"


@pytest.mark.parametrize(
    ("context", "statement"),
    [("lock", "pass"), ("open('lock', 'w') as file", "fcntl.flock(file, fcntl.LOCK_EX)")],
)
def test_updates_under_a_lock_are_all_kept(project, context, statement):
    cell = f"""
lock = dask.utils.SerializableLock()
def add_entry(index):
    with {context}:
        {statement}
        path = pathlib.Path("entries.txt")
        path.write_text(path.read_text() + str(index))
dask.compute(*map(dask.delayed(add_entry), range(8)));
"""
    (path := project.directory / "entries.txt").write_text("")
    project.run([IMPORTS, cell])
    assert sorted(path.read_text()) == list("01234567")


def test_call_writes_to_the_memory_file_system_of_the_kernel(project):
    cell = "import pandas as pd\ndask.delayed(pd.DataFrame({'a': [1]}).to_csv)('memory://a.csv').compute()"
    assert project.run([IMPORTS, cell, "print(len(fsspec.open_files('memory://*.csv')))"]).texts[2] == "1\n"


def test_mutation_reaches_a_persisted_masked_block(project):
    cells = [
        f"{IMPORTS}\ndef increment(block):\n    block += 1\n    return block",
        "persisted = da.ma.masked_less(da.arange(4.0), 0).persist()",
        "persisted.map_blocks(increment).compute();",
        "print(float(persisted.sum().compute()))",
    ]
    assert project.run(cells).texts[3] == "10.0\n"


@pytest.mark.parametrize("call", ["np.add(u, np.sqrt(v){})", "u.clip(0, -v{})", "np.clip(u, 0, v + 1{})"])
def test_call_with_a_positional_output_is_not_a_formula(call):
    assert classify_body("return " + call.format(", u")) is Kind.OPAQUE
    assert classify_body("return " + call.format("")) is not Kind.OPAQUE


def test_lazy_dataset_sees_writes_to_its_memory_store(project):
    opener = """store = zarr.storage.MemoryStore()
xr.Dataset({'t': ('x', np.zeros(4))}).to_zarr(store, mode='w')
dataset = xr.open_zarr(store)"""
    for value in (5.0, 6.0):
        writer = f"xr.Dataset({{'t': ('x', np.full(4, {value}))}}).to_zarr(store, mode='r+');"
        assert (
            project.run([IMPORTS, opener, writer, "print(float(dataset.t.mean()))"]).texts[3] == f"{value}\n"
        )


def test_chunks_in_an_ignored_directory_are_written_again(project, monkeypatch):
    (project.directory / "scratch").mkdir()
    monkeypatch.setenv("RECELL_IGNORE_PATHS", str(project.directory / "scratch"))
    for threshold in (1, 2):
        cell = f"""xr.Dataset({{'t': ('x', da.arange(4.0))}}).to_zarr('scratch/a.zarr', mode='w')
count = int((zarr.open_array('scratch/a.zarr/t')[:] > {threshold}).sum())"""
        assert project.run([IMPORTS, cell, "print(count)"]).texts[2] == f"{3 - threshold}\n"


@pytest.mark.parametrize(
    ("opener", "target"),
    [
        ("xr.open_zarr('~/a.zarr')", "'~/a.zarr'"),
        ("xr.open_datatree('a.zarr', engine='zarr', chunks={})", "'a.zarr'"),
        ("xr.open_zarr(fsspec.get_mapper('a.zarr'))", "'a.zarr'"),
        ("xr.open_zarr('a.zarr')", "fsspec.get_mapper('a.zarr')"),
        ("xr.open_zarr('a.zarr')", "pathlib.Path('a.zarr').absolute().as_uri()"),
    ],
)
@pytest.mark.filterwarnings("ignore:Consolidated metadata")
def test_overwriting_a_store_that_the_graph_reads_is_refused(project, opener, target):
    xr.Dataset({"t": ("x", np.arange(4.0))}).to_zarr(project.directory / "a.zarr")
    cell = f"""import os
os.environ['HOME'] = os.getcwd()
try:
    ({opener} + 1).to_zarr({target}, mode='w')
except ValueError as error:
    print(error)"""
    assert "would delete" in project.run([IMPORTS, cell]).texts[1]
    assert xr.open_zarr(project.directory / "a.zarr", chunks=None).t.values.tolist() == [0, 1, 2, 3]


@pytest.mark.parametrize("call", ["delayed(uuid.uuid4)()", "delayed(secrets.token_hex)()"])
def test_delayed_entropy_function_draws_in_each_graph(project, call):
    cell = f"print(len({{dask.{call}.compute() for _ in range(3)}}))"
    assert project.run(["import dask, secrets, uuid", cell]).texts[1] == "3\n"


def test_library_that_accepts_only_known_schedulers_sees_threads(project):
    """The module stands in for that of iris, which refuses any other scheduler when it saves a lazy cube."""
    source = """import dask.base
def get_dask_array_scheduler_type():
    return dask.base.get_scheduler().__module__
"""
    project.write_file("iris/fileformats/netcdf/_dask_locks.py", source)
    cell = (
        "from iris.fileformats.netcdf import _dask_locks\nprint(_dask_locks.get_dask_array_scheduler_type())"
    )
    assert project.run([IMPORTS, cell]).texts[1] == "dask.threaded\n"


def test_reading_a_zarr_array_is_no_mutation(project):
    cell = """
array = zarr.array(np.arange(4.0), store="input.zarr")
print(dask.delayed(lambda source: source[:].sum())(zarr.open_array("input.zarr", mode="r")).compute())
"""
    result = project.run([IMPORTS, cell])
    assert result.texts[1] == "6.0\n" and "runs in this process" not in result.process.stderr


@pytest.mark.parametrize(
    ("content", "exit_code", "expected"), [("path.read_text() + 'b'", 1, "ab"), ("'b'", 0, "b")]
)
def test_call_that_moves_to_the_kernel_changes_a_file_once(project, content, exit_code, expected):
    path = project.write_file("total.txt", "a")
    cell = f"""
def update_total(block):
    block *= 2
    path = pathlib.Path("total.txt")
    path.write_text({content})
persisted = da.arange(4.0).persist()
dask.delayed(update_total)(persisted.to_delayed()[0]).compute()
"""
    result = project.run([IMPORTS, cell], exit_code=exit_code)
    assert path.read_text() == expected
    assert ("already changed total.txt" in result.process.stderr) == bool(exit_code)


@pytest.mark.parametrize(
    ("container", "method", "expected"),
    [("list)(range(2)", "reverse()", "[1, 0]"), ("dict)(", "update(a=1)", "{'a': 1}")],
)
def test_mutation_reaches_a_delayed_container(project, container, method, expected):
    cell = f"""
container = dask.delayed({container})
print(dask.compute(dask.delayed(lambda value: value.{method})(container), container)[1])
"""
    assert project.run([IMPORTS, cell]).texts[1] == expected + "\n"
