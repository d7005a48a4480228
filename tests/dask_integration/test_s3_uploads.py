"""Tasks upload large Zarr chunks to S3, and only the kernel makes them objects."""

import concurrent.futures
import socket

import fsspec
import numpy as np
import pytest
import zarr

from tests.bundle.test_secrets import read_stores
from tests.support.notebooks import Project
from tests.support.s3_server import BUCKET, get_storage_options, run_s3_server

pytest.importorskip("zarr", minversion="3", reason="with Zarr 2, the kernel writes all chunks on S3")

# Four chunks of 2 MiB, the first of which has only fill values.
SETUP = """import dask.array as da, numpy as np, zarr
array = da.arange(4.0, chunks=1)[:, None] * da.ones((1, 2**18), chunks=-1)"""
# Executes `statement` before each request of the client.
WATCH_REQUESTS = """
import recell.client.dask.uploads as uploads
original = uploads._Upload.send_request
async def send_request(upload, method, **parameters):
    {statement}
    return await original(upload, method, **parameters)
uploads._Upload.send_request = send_request
"""
# Replaces each presigned `url` with the value of `expression`.
REWRITE_URLS = """
import recell.client.dask.uploads as uploads
create_original = uploads._Upload.create_upload
async def create_upload(upload):
    await create_original(upload)
    url = upload.url
    upload.url = {expression}
uploads._Upload.create_upload = create_upload
"""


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
def project(s3_environment, cluster, tmp_path):
    project = Project(tmp_path)
    project.environment |= s3_environment
    return project


@pytest.fixture
def check_store(s3_environment, s3, path):
    def check_store(factor):
        options = get_storage_options(s3_environment) | {"use_listings_cache": False}
        actual = zarr.open_array(f"s3://{path}", mode="r", storage_options=options)[:]
        np.testing.assert_array_equal(actual, factor * np.arange(4.0)[:, None] * np.ones(2**18))
        uploads = s3.call_s3("list_multipart_uploads", Bucket=BUCKET).get("Uploads", [])
        assert [item for item in uploads if f"{BUCKET}/{item['Key']}".startswith(path)] == []

    return check_store


def build_write(path, source="array"):
    target = (
        f"zarr.create_array('s3://{path}', shape=array.shape, chunks=(1, 2**18), dtype='f8', overwrite=True)"
    )
    return f"da.store({source}, {target}, lock=False);"


def run_script(project, source):
    header = "import dask, recell\ndask.config.set(scheduler=recell.dask_get)\n"
    return project.run_python(project.write_file("script.py", f"{header}{SETUP}\n{source}")).stdout.split()


def test_cell_whose_tasks_uploaded_is_reused_while_its_objects_are_unchanged(project, s3, path, check_store):
    for factor, expected_indexes in [(1, [1, 2]), (1, []), (2, [2]), (1, [2])]:
        assert project.run([SETUP, build_write(path, f"{factor} * array")]).executed == expected_indexes
        check_store(factor)
    assert s3.info(f"{path}/c/1/0")["ETag"].endswith('-1"') and not s3.exists(f"{path}/c/0/0")
    s3.rm_file(f"{path}/c/1/0")
    assert project.run().executed == [2]
    check_store(1)


def test_replay_uploads_the_same_objects(project, path, check_store):
    cells = [SETUP, f"items = (item for item in range(3))\n{build_write(path)}"]
    project.run(cells)
    assert project.run([*cells, "print(list(items))"]).texts[-1] == "[0, 1, 2]\n"
    check_store(1)


@pytest.mark.parametrize("is_reachable", [True, False])
def test_kernel_sends_only_the_chunks_that_workers_cannot(project, path, check_store, is_reachable):
    source = WATCH_REQUESTS.format(statement="print(method + ' ', end='')")
    if not is_reachable:
        source += "uploads.URL_LIFETIME = 0\n"
    methods = run_script(project, source + build_write(path))
    assert methods.count("complete_multipart_upload") == 3
    assert methods.count("upload_part") == (0 if is_reachable else 3)
    check_store(1)


def test_late_attempt_changes_no_object(project, path, check_store):
    """It replaces a part before the first completion, and tries again after the last."""
    source = """
from recell.client.dask.part_uploads import _upload_part
urls = []
def upload_late(upload):
    urls.append(upload.url)
    if len(urls) == 1:
        assert isinstance(_upload_part(upload.url, b"late"), str)
"""
    source += WATCH_REQUESTS.format(statement="method.startswith('complete') and upload_late(upload)")
    source += f"{build_write(path)}\nprint(len(urls), *{{_upload_part(url, b'late') for url in urls}})"
    completion_count, *results = run_script(project, source)
    assert int(completion_count) >= 3 and results == ["b'late'"]
    check_store(1)


def test_graph_is_submitted_again_if_the_server_no_longer_has_a_part(project, path, check_store):
    """AWS keeps only the last attempt's part. SeaweedFS keeps all, so a wrong ETag stands for that."""
    source = """
methods = []
def replace_first_etag(method, parameters):
    methods.append(method)
    if "MultipartUpload" in parameters and methods.count(method) == 1:
        parameters["MultipartUpload"]["Parts"][0]["ETag"] = '"%s"' % ("0" * 32)
"""
    source += WATCH_REQUESTS.format(statement="replace_first_etag(method, parameters)")
    source += f"{build_write(path)}\nprint(methods.count('create_multipart_upload'))"
    assert run_script(project, source) == ["8"]
    check_store(1)


def test_failed_task_leaves_the_objects_and_no_open_upload(project, path, check_store):
    source = f"""{build_write(path)}
def double(block):
    assert block.max() < 3
    return 2 * block
try:
    da.store(array.map_blocks(double, meta=array._meta), zarr.open_array('s3://{path}'), lock=False)
except AssertionError:
    print("failed")
"""
    assert run_script(project, source) == ["failed"]
    check_store(1)


def test_shards_partial_chunks_and_updates_in_place_have_the_right_values(project, path, check_store):
    source = f"""
target = zarr.create_array('s3://{path}', shape=array.shape, chunks=(1, 2**16), shards=(1, 2**18), dtype='f8')
da.store((array + 1).rechunk((2, -1)), target, lock=False)
da.store(da.from_zarr(target, chunks=(1, -1)) - 1, target, lock=False)
da.store(array[1:].rechunk((1, 2**17)) * 3, target, regions=np.s_[1:, :], lock=False)
da.store(array[2:] * 3, target, regions=np.s_[2:, :], lock=False)
"""
    run_script(project, source)
    check_store(3)


def test_verification_accepts_the_uploads_and_keeps_them_reusable(project, path, check_store):
    project.run([SETUP, build_write(path)])
    project.run_command("verify", project.notebook_path, "--name", project.name, "--sample", "1")
    assert project.run().executed == []
    check_store(1)


def test_store_has_no_access_key_id_or_session_token(project, cluster, path, check_store):
    """SeaweedFS issues no session token, so one is added to the URL. It exceeds an inline argument's size."""
    source = REWRITE_URLS.format(expression="url + '&X-Amz-Security-Token=' + 'session'.upper() * 150")
    run_script(project, source + build_write(path))
    check_store(1)
    stored = read_stores(cluster)
    assert (stored.count(b"SESSION" * 2), stored.count(b"dummy-access-key")) == (0, 0)


@pytest.mark.parametrize("is_local", [True, False])
def test_replaced_part_does_not_repeat_an_update_of_another_array(project, path, check_store, is_local):
    """The last completion fails, after the graph has updated `counter` in place."""
    source = f"""
counter = zarr.create_array({"counter" if is_local else f"s3://{path}-counter"!r}, data=np.ones(4))
target = zarr.create_array('s3://{path}', shape=array.shape, chunks=(1, 2**18), dtype='f8')
completions = []
async def replace_last_etag(parameters):
    completions.append(parameters)
    if len(completions) == 3:
        await uploads.asyncio.sleep(0.5)
        parameters["MultipartUpload"]["Parts"][0]["ETag"] = '"%s"' % ("0" * 32)
"""
    statement = "method.startswith('complete') and await replace_last_etag(parameters)"
    source += WATCH_REQUESTS.format(statement=statement)
    source += "da.store([da.from_zarr(counter) + 1, array], [counter, target], lock=False)\nprint(counter[0])"
    assert run_script(project, source) == ["2.0"]
    check_store(1)


def test_worker_is_killed_during_an_upload_and_the_next_cannot_connect(
    project, create_cluster, path, check_store
):
    cluster = create_cluster(stores=1, workers=2)
    project.environment["RECELL_CLUSTER"] = str(cluster.cluster_file)
    with concurrent.futures.ThreadPoolExecutor() as executor:
        with socket.create_server(("127.0.0.1", 0)) as server:
            server.settimeout(120)
            expression = f"'http://127.0.0.1:{server.getsockname()[1]}/' + url.split('/', 3)[3]"
            source = REWRITE_URLS.format(expression=expression) + build_write(path)
            run = executor.submit(run_script, project, source)
            with server.accept()[0]:
                cluster.kill_nodes("worker-1", "worker-2")
        cluster.start_nodes("worker-1")
        run.result()
    check_store(1)


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="listed in docs/known-issues.md")
def test_next_run_aborts_the_uploads_of_a_killed_process(project, path, check_store):
    statement = "method.startswith('complete') and __import__('os')._exit(0)"
    run_script(project, WATCH_REQUESTS.format(statement=statement) + build_write(path))
    run_script(project, build_write(path))
    check_store(1)


def test_workers_upload_the_regions_and_appended_chunks_of_a_dataset(project, path):
    source = f"""import xarray as xr
dataset, url = xr.Dataset({{"tas": (("time", "cell"), array)}}), "s3://{path}"
(dataset[dict(time=slice(2))] + 1).to_zarr(url)
dataset[dict(time=slice(2, 4))].to_zarr(url, append_dim="time")
dataset[dict(time=slice(2))].to_zarr(url, region=dict(time=slice(0, 2)))
assert xr.open_zarr(url).equals(dataset)
"""
    methods = run_script(project, WATCH_REQUESTS.format(statement="print(method + ' ', end='')") + source)
    assert (methods.count("complete_multipart_upload"), methods.count("upload_part")) == (6, 0)
