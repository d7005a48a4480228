"""A cell that writes to S3 is reused while the objects are as it left them."""

import fsspec
import msgspec
import pytest

from tests.support.notebooks import Project
from tests.support.s3_server import BUCKET, get_storage_options, run_s3_server


@pytest.fixture(scope="module")
def s3_environment(tmp_path_factory):
    with run_s3_server(tmp_path_factory.mktemp("s3")) as environment:
        yield environment


@pytest.fixture
def s3(s3_environment):
    return fsspec.filesystem("s3", **get_storage_options(s3_environment), use_listings_cache=False)


@pytest.fixture
def path(tmp_path):
    return f"{BUCKET}/{tmp_path.name}"


@pytest.fixture
def s3_process(s3_environment, process, path):
    options = get_storage_options(s3_environment)
    source = f"import fsspec, pandas; options = {options!r}; s3 = fsspec.filesystem('s3', **options)"
    process.execute(f"{source}; path = {path!r}")
    return process


@pytest.fixture
def project(s3_environment, cluster, tmp_path):
    project = Project(tmp_path)
    project.environment |= s3_environment
    return project


def build_cells(path, factor=1, threshold=1):
    return [
        "import numpy as np, xarray as xr\ndataset = xr.Dataset({'tas': ('time', np.arange(4.0))}).chunk(2)",
        f"({factor} * dataset).to_zarr('s3://{path}', mode='w');",
        f"print(int((xr.open_zarr('s3://{path}').tas > {threshold}).sum()))",
    ]


def test_zarr_output_is_reused_while_its_objects_are_unchanged(project, s3, path):
    def check_run(expected_indexes, expected_count, **arguments):
        result = project.run(build_cells(path, **arguments))
        assert (result.executed, result.texts[-1]) == (expected_indexes, f"{expected_count}\n")

    check_run([1, 2, 3], 2)
    check_run([3], 3, threshold=0)
    check_run([2, 3], 3, factor=2)
    check_run([2], 2)
    s3.pipe_file(f"{path}/tas/c/1", bytes(s3.size(f"{path}/tas/c/1")))
    check_run([2], 2)
    s3.pipe_file(f"{path}/tas/c/2", b"1")
    check_run([2], 2)
    assert not s3.exists(f"{path}/tas/c/2")
    s3.rm(path, recursive=True)
    check_run([2], 2)


@pytest.mark.parametrize("append_count", [0, 1])
def test_later_writes_to_a_store_are_repeated_after_its_creation(project, s3, path, append_count):
    cells = build_cells(path)
    cells[1:2] = [
        f"dataset.to_zarr('s3://{path}', mode='w', compute=False);",
        f"dataset.to_zarr('s3://{path}', region={{'time': slice(0, 4)}});",
        *[f"dataset.to_zarr('s3://{path}', append_dim='time');"] * append_count,
    ]
    for _ in range(2):
        assert project.run(cells).texts[-1] == f"{2 + 2 * append_count}\n"
        assert len(s3.ls(f"{path}/tas/c")) == 2 + 2 * append_count


@pytest.mark.parametrize(
    "source",
    [
        "s3.pipe_file(path, b'1')",
        "s3.pipe_file(path, b'1'); assert s3.cat_file(path) == b'1'",
        "pandas.DataFrame({'tas': [1]}).to_csv(f's3://{path}', storage_options=options)",
        "with s3.open(path, 'wb', block_size=5 * 2**20) as file: file.write(bytes(11 * 2**20))",
        "s3.rm_file(path)",
    ],
)
def test_written_object_is_observed(s3_environment, s3_process, s3, path, source):
    execution = s3_process.execute(source)
    assert (execution.list_reasons(), execution.describe_changes()) == ([], [])
    assert s3_environment["AWS_SECRET_ACCESS_KEY"].encode() not in msgspec.msgpack.encode(execution.trace)
    s3.pipe_file(path, b"2")
    assert execution.describe_changes() == [f"output s3://{path}"]


@pytest.mark.parametrize(
    "source",
    [
        "s3.pipe_file(path, s3.cat_file(path) + b'1')",
        "with s3.open(path, 'ab') as file: file.write(b'1')",
        "s3.pipe_file(path, b'2', ContentType='text/plain')",
        "s3.copy(path, path + '.copy')",
        "s3.rm(path, recursive=True)",
        "file = s3.open(path, 'wb', block_size=5 * 2**20); file.write(bytes(6 * 2**20))",
        "try: s3.pipe_file('@/a', b'1')\nexcept Exception: pass",
        "other = fsspec.filesystem('s3', **options, client_kwargs={'region_name': 'us-east-1'})\n"
        "s3.pipe_file(path, b'2'); other.pipe_file(path, b'3')",
    ],
)
def test_write_that_its_etag_does_not_describe_is_volatile(s3_process, s3, path, source):
    s3.pipe_file(path, b"1")
    assert s3_process.execute(source).list_reasons()


def test_task_that_writes_an_object_runs_every_time(project, s3, path):
    cells = [
        "import dask, fsspec",
        f"dask.delayed(lambda: fsspec.filesystem('s3').pipe_file({path!r}, b'1') and None)().compute()",
    ]
    assert [project.run(cells).executed for _ in range(2)] == [[1, 2], [2]]


def test_replay_keeps_the_object_of_a_later_cell(project, s3, path):
    cells = [
        "import fsspec",
        f"items = (item for item in range(3))\nfsspec.filesystem('s3').pipe_file({path!r}, b'1');",
    ]
    project.run(cells)
    result = project.run(
        [*cells, f"fsspec.filesystem('s3').pipe_file({path!r}, b'2');", "print(list(items))"]
    )
    assert (result.texts[-1], s3.cat_file(path)) == ("[0, 1, 2]\n", b"2")
