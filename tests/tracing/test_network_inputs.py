import fsspec
import msgspec
import pytest

from tests.support.http_server import run_http_server
from tests.support.notebooks import Project
from tests.support.s3_server import BUCKET, get_storage_options, run_s3_server
from tests.support.traced_process import TracedProcess

CLIENTS = {
    "urllib": "import urllib.request; result = urllib.request.urlopen(url).read()",
    "requests": "import requests; result = requests.get(url).content",
    "fsspec open": "import fsspec\nwith fsspec.open(url) as stream: result = stream.read()",
    "fsspec cat": "import fsspec; result = fsspec.filesystem('http').cat(url)",
}
CONNECT = "import http.client; connection = http.client.HTTPConnection({!r}); "
REQUEST = "connection.request('GET', '/index'); connection.getresponse().read()"


@pytest.fixture
def bodies():
    return {"/index": b"1", "/unversioned/index": b"1"}


@pytest.fixture
def base_url(bodies, monkeypatch):
    monkeypatch.setenv("no_proxy", "127.0.0.1")
    with run_http_server(bodies) as url:
        yield url


@pytest.fixture(scope="module")
def s3_environment(tmp_path_factory):
    with run_s3_server(tmp_path_factory.mktemp("s3")) as environment:
        yield environment


@pytest.mark.parametrize("client", CLIENTS)
def test_read_with_no_version_is_volatile(base_url, any_process, client):
    for _ in range(2):
        execution = any_process.execute(f"url = '{base_url}/unversioned/index'; {CLIENTS[client]}")
        assert execution.result == b"1"
        assert execution.trace.volatile_reasons


@pytest.mark.parametrize("client", CLIENTS)
def test_immutable_prefix_covers_only_its_own_urls(base_url, directory, client):
    with TracedProcess(directory, RECELL_IMMUTABLE_URLS=f"{base_url}/unversioned/") as process:
        assert (
            process.execute(f"url = '{base_url}/unversioned/index'; {CLIENTS[client]}").describe_changes()
            == []
        )
        assert process.execute(f"url = '{base_url}/index'; {CLIENTS['urllib']}").trace.volatile_reasons


def test_immutable_server_covers_any_client(base_url, directory):
    with TracedProcess(directory, RECELL_IMMUTABLE_URLS=f"{base_url}/") as process:
        assert (
            process.execute(CONNECT.format(base_url.removeprefix("http://")) + REQUEST).describe_changes()
            == []
        )


@pytest.mark.parametrize("client", ["fsspec open", "fsspec cat"])
def test_http_etag_is_an_input(base_url, bodies, any_process, client):
    executions = [any_process.execute(f"url = '{base_url}/index'; {CLIENTS[client]}") for _ in range(2)]
    assert [execution.describe_changes() for execution in executions] == [[], []]
    bodies["/index"] = b"2"
    assert all(execution.describe_changes() == [f"{base_url}/index version"] for execution in executions)


def test_use_of_a_connection_opened_by_earlier_work_is_volatile(base_url, process):
    process.execute(CONNECT.format(base_url.removeprefix("http://")) + REQUEST)
    assert process.execute("pass").log is None
    assert "used the network" in process.execute(REQUEST).trace.volatile_reasons[0]


@pytest.mark.parametrize("call", ["ls('{}')", "find('{}', 1, True)", "glob('{}/*')"])
def test_s3_listing_depends_only_on_the_levels_that_it_covers(s3_environment, process, call):
    options, prefix = get_storage_options(s3_environment), f"{BUCKET}/{call[:2]}"
    s3 = fsspec.filesystem("s3", **options)
    s3.pipe_file(f"{prefix}/tas/1990", b"1")
    listing = process.execute(f"import fsspec; fsspec.filesystem('s3', **{options!r}).{call.format(prefix)}")
    s3.pipe_file(f"{prefix}/tas/1991", b"1")
    assert listing.describe_changes() == []
    s3.pipe_file(f"{prefix}/pr/1990", b"1")
    assert listing.describe_changes() == [f"s3://{prefix} listing"]


def test_concurrent_s3_reads_finish_and_are_saved_after_a_change(s3_environment, cluster, tmp_path):
    options = get_storage_options(s3_environment)
    s3, paths = fsspec.filesystem("s3", **options), [f"{BUCKET}/parts/{index}" for index in range(64)]
    s3.pipe(dict.fromkeys(paths, b"1"))
    project = Project(tmp_path)
    project.environment |= s3_environment
    cells = [f"import fsspec\nprint(sum(map(int, fsspec.filesystem('s3').cat({paths}).values())))"]
    assert project.run(cells).texts == ["64\n"]
    s3.pipe_file(paths[0], b"2")
    assert project.run(cells).texts == ["65\n"]
    assert project.run(cells).statuses == ["restored"]


def test_s3_objects_listings_and_zarr_chunks_are_inputs(s3_environment, process):
    options = get_storage_options(s3_environment)
    s3 = fsspec.filesystem("s3", **options)
    s3.pipe_file(f"{BUCKET}/years/1990", b"1")
    process.execute(f"import fsspec, xarray; options = {options!r}; s3 = fsspec.filesystem('s3', **options)")

    read = process.execute(f"result = s3.open('{BUCKET}/years/1990').read()")
    listing = process.execute(f"s3.glob('{BUCKET}/years/*')")
    probe = process.execute(f"s3.exists('{BUCKET}/years/1991')")
    assert options["secret"].encode() not in msgspec.msgpack.encode(read.trace)
    s3.pipe_file(f"{BUCKET}/years/1990", b"1")
    assert read.describe_changes() == listing.describe_changes() == probe.describe_changes() == []
    s3.pipe({f"{BUCKET}/years/1990": b"22", f"{BUCKET}/years/1991": b"3"})
    assert read.describe_changes() == [f"s3://{BUCKET}/years/1990 version"]
    assert listing.describe_changes()
    assert probe.describe_changes()
    assert process.execute(f"result = s3.open('{BUCKET}/years/1990').read()").result == b"22"

    store = f"'s3://{BUCKET}/t.zarr', storage_options=options"
    assert process.execute(f"xarray.Dataset({{'t': ('x', [1, 2])}}).to_zarr({store})").trace.volatile_reasons
    total = process.execute(f"result = int(xarray.open_zarr({store}, chunks=None).t.sum())")
    assert (total.result, total.describe_changes()) == (3, [])
    s3.pipe_file(f"{BUCKET}/t.zarr/t/c/0", b"rewritten")
    assert f"s3://{BUCKET}/t.zarr/t/c/0 version" in total.describe_changes()


@pytest.mark.parametrize("call", ["connect(name)", "sendto(b'', name)", "sendmsg([b''], [], 0, name)"])
def test_abstract_socket_and_datagram_are_volatile(process, call):
    source = (
        "import socket; server, client = (socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM) for _ in 'ab')\n"
        f"server.bind(''); name = server.getsockname(); client.{call}"
    )
    assert process.execute(source).trace.volatile_reasons


@pytest.mark.parametrize("call", ["connect(name)", "sendto(b'', name)", "sendmsg([b''], [], 0, name)"])
def test_abstract_socket_and_datagram_of_compiled_code_are_volatile(directory, call):
    source = (
        "from _socket import *; server, client = (socket(AF_UNIX, SOCK_DGRAM) for _ in 'ab')\n"
        f"server.bind(''); name = server.getsockname(); client.{call}"
    )
    with TracedProcess(directory) as process:
        assert process.execute(source).trace.volatile_reasons
