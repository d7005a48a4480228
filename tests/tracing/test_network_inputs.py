import time

import fsspec
import msgspec
import pytest

from tests.support.cluster import wait_until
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
        assert execution.list_reasons()


@pytest.mark.parametrize("client", CLIENTS)
def test_immutable_prefix_covers_only_its_own_urls(base_url, directory, client):
    with TracedProcess(directory, RECELL_IMMUTABLE_URLS=f"{base_url}/unversioned/") as process:
        assert (
            process.execute(f"url = '{base_url}/unversioned/index'; {CLIENTS[client]}").describe_changes()
            == []
        )
        assert process.execute(f"url = '{base_url}/index'; {CLIENTS['urllib']}").list_reasons()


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
    assert "used the network" in process.execute(REQUEST).list_reasons()[0]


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


def test_client_of_the_s3_fixture_does_not_repeat_a_slow_request(s3_environment, base_url, bodies):
    requests = []

    def reply_slowly(request):
        requests.append(request.path)
        time.sleep(16 if len(requests) == 1 else 0)  # The default read timeout of s3fs is 15 s.
        return 200, {"ETag": '"1"'}, b"1"

    bodies["/bucket/a"] = reply_slowly
    fsspec.filesystem("s3", anon=True, endpoint_url=base_url).info("bucket/a")
    assert requests == ["/bucket/a"]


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
    assert process.execute(f"xarray.Dataset({{'t': ('x', [1, 2])}}).to_zarr({store})").list_reasons()
    total = process.execute(f"result = int(xarray.open_zarr({store}, chunks=None).t.sum())")
    assert (total.result, total.describe_changes()) == (3, [])
    s3.pipe_file(f"{BUCKET}/t.zarr/t/c/0", b"rewritten")
    assert f"s3://{BUCKET}/t.zarr/t/c/0 version" in total.describe_changes()


@pytest.mark.parametrize("call", ["ls(prefix)", "glob(prefix + '/*')", "exists(prefix + '/b')"])
def test_cache_of_a_second_s3_instance_is_not_used(s3_environment, process, call):
    options, prefix = get_storage_options(s3_environment), f"{BUCKET}/cached-{call[:2]}"
    s3 = fsspec.filesystem("s3", **options)
    s3.pipe_file(f"{prefix}/a", b"1")
    process.execute(
        f"import s3fs; prefix = {prefix!r}\n"
        f"instances = [s3fs.S3FileSystem(skip_instance_cache=True, **{options!r}) for _ in range(2)]\n"
        "instances[1].ls(prefix)"
    )
    s3.pipe_file(f"{prefix}/b", b"1")
    first, second = process.execute(f"result = [item.{call} for item in instances]").result
    assert first == second


def test_time_of_an_s3_object_is_an_input_of_the_calls_that_return_it(s3_environment, process):
    options, prefix = get_storage_options(s3_environment), f"{BUCKET}/times"
    s3, path = fsspec.filesystem("s3", use_listings_cache=False, **options), f"{prefix}/a"
    s3.pipe_file(path, b"1")
    process.execute(f"import fsspec; s3 = fsspec.filesystem('s3', **{options!r}); prefix = {prefix!r}")
    process.execute(f"path = {path!r}")
    process.execute("import pyarrow.fs as fs; arrow = fs.PyFileSystem(fs.FSSpecHandler(s3))")
    arrow_calls = ["arrow.get_file_info(path)", "arrow.get_file_info(fs.FileSelector(prefix))[0]"]
    detail_calls = [
        *(
            "modified(path)",
            "info(path)",
            "stat(path)",
            "ukey(path)",
            "open(path).details",
            "listdir(prefix)",
        ),
        *("ls(prefix, True)", "find(prefix, detail=True)", "glob(prefix + '/*', detail=True)"),
    ]
    other_calls = [
        *("cat(path)", "open(path).read()", "size(path)", "isfile(path)", "exists(path)", "du(prefix)"),
        *("ls(prefix)", "find(prefix)", "glob(prefix + '/*')"),
    ]
    executions = {call: process.execute(f"s3.{call}") for call in detail_calls + other_calls}
    executions |= {call: process.execute(f"result = {call}.mtime") for call in arrow_calls}
    assert [executions[call].result for call in arrow_calls] == [None, None]
    assert [call for call, item in executions.items() if item.describe_changes()] == []
    initial_time = s3.modified(path)

    def upload_again():
        s3.pipe_file(path, b"1")
        return s3.modified(path) != initial_time

    wait_until(upload_again)
    assert [call for call, item in executions.items() if item.describe_changes()] == detail_calls
    s3.pipe_file(path, b"12")
    assert all(executions[call].describe_changes() for call in arrow_calls)


@pytest.mark.parametrize(
    ("head_etag", "get_etag", "call", "is_volatile"),
    [
        ('"1"', '"1"', "cat_file", False),
        ('"1"', '"2"', "cat_file", True),
        ('"1"', '"1"', "metadata", True),
        *((etag, etag, "cat_file", True) for etag in ("", '""', 'W/"1"')),
    ],
)
def test_s3_reply_that_no_etag_covers_is_volatile(
    base_url, bodies, directory, head_etag, get_etag, call, is_volatile
):
    etags = {"HEAD": head_etag, "GET": get_etag}
    bodies["/bucket/a"] = lambda request: (200, {"ETag": etags[request.command]}, b"1")
    source = (
        f"import fsspec; fsspec.filesystem('s3', anon=True, endpoint_url='{base_url}').{call}('bucket/a')"
    )
    with TracedProcess(directory, AWS_EC2_METADATA_DISABLED="true") as process:
        assert [bool(process.execute(source).list_reasons()) for _ in range(2)] == [is_volatile] * 2


@pytest.mark.parametrize("call", ["connect(name)", "sendto(b'', name)", "sendmsg([b''], [], 0, name)"])
def test_abstract_socket_and_datagram_are_volatile(process, call):
    source = (
        "import socket; server, client = (socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM) for _ in 'ab')\n"
        f"server.bind(''); name = server.getsockname(); client.{call}"
    )
    assert process.execute(source).list_reasons()


@pytest.mark.parametrize("call", ["connect(name)", "sendto(b'', name)", "sendmsg([b''], [], 0, name)"])
def test_abstract_socket_and_datagram_of_compiled_code_are_volatile(directory, call):
    source = (
        "from _socket import *; server, client = (socket(AF_UNIX, SOCK_DGRAM) for _ in 'ab')\n"
        f"server.bind(''); name = server.getsockname(); client.{call}"
    )
    with TracedProcess(directory) as process:
        assert process.execute(source).list_reasons()


def catch_errors(source):
    return f"try: exec({source!r})\nexcept Exception: pass"


@pytest.mark.parametrize("status", [403, 404, 429, 503])
@pytest.mark.parametrize("call", ["exists(url)", "cat(url)", "open(url).read()", "isdir(url)"])
def test_failed_read_of_a_versioned_url_is_volatile(base_url, bodies, process, status, call):
    bodies["/a"] = lambda request: (status if request.command == "GET" else 200, {"ETag": '"1"'}, b"1")
    source = f"import fsspec; url = '{base_url}/a'; fsspec.filesystem('http').{call}"
    assert process.execute(catch_errors(source)).list_reasons()


def test_truncated_response_is_volatile(base_url, bodies, process):
    bodies["/a"] = lambda request: (200, {"ETag": '"1"', "Content-Length": "9", "Connection": "close"}, b"1")
    source = f"url = '{base_url}/a'; {CLIENTS['fsspec cat']}"
    assert process.execute(catch_errors(source)).list_reasons()


@pytest.mark.parametrize("client", CLIENTS)
def test_failed_read_of_an_immutable_url_is_volatile(base_url, bodies, directory, client):
    bodies["/busy"] = lambda request: (503, {}, b"")
    with TracedProcess(directory, RECELL_IMMUTABLE_URLS=f"{base_url}/") as process:
        for name, is_volatile in [("busy", True), ("absent", False)]:
            execution = process.execute(catch_errors(f"url = '{base_url}/{name}'; {CLIENTS[client]}"))
            assert bool(execution.list_reasons()) == is_volatile


def test_failed_s3_read_is_volatile(base_url, bodies, directory):
    bodies["/bucket/a"] = lambda request: (403 if request.command == "GET" else 200, {"ETag": '"1"'}, b"1")
    source = (
        f"import fsspec; fsspec.filesystem('s3', anon=True, endpoint_url='{base_url}').cat_file('bucket/a')"
    )
    with TracedProcess(directory, AWS_EC2_METADATA_DISABLED="true") as process:
        assert "PermissionError" in str(process.execute(catch_errors(source)).list_reasons())


@pytest.mark.parametrize(
    "call",
    [
        "filesystem('http', client_kwargs={'headers': {'X-Key': '1'}}).exists(url)",
        "filesystem('http', client_kwargs={'cookies': {'session': '1'}}).exists(url)",
        "filesystem('http').exists(url, headers={'Authorization': 'Bearer 1'})",
        "filesystem('http').exists(url, params={'year': 1990})",
    ],
)
def test_request_that_the_check_cannot_repeat_is_volatile(base_url, process, call):
    assert process.execute(f"import fsspec; url = '{base_url}/absent'; fsspec.{call}").list_reasons()


def test_version_on_a_server_without_head_is_an_input(base_url, bodies, process):
    headers = {"ETag": '"1"'}
    bodies["/a"] = lambda request: (200 if request.command == "GET" else 404, headers, b"1")
    execution = process.execute(f"url = '{base_url}/a'; {CLIENTS['fsspec cat']}")
    assert execution.describe_changes() == []
    headers["ETag"] = '"2"'
    assert execution.describe_changes() == [f"{base_url}/a version"]


def test_target_of_a_redirect_is_an_input(base_url, bodies, process):
    headers = {"Location": "/index?signature=1"}
    bodies |= dict.fromkeys(["/index?signature=1", "/index?signature=2", "/other"], b"1")
    bodies["/latest"] = lambda request: (302, headers, b"")
    execution = process.execute(f"url = '{base_url}/latest'; {CLIENTS['fsspec cat']}")
    headers["Location"] = "/index?signature=2"
    assert execution.describe_changes() == []
    headers["Location"] = "/other"
    assert execution.describe_changes() == [f"{base_url}/latest version"]


def test_each_page_of_an_http_search_is_an_input(base_url, bodies, process):
    bodies |= dict.fromkeys(["/data", "/data/"], b'<a href="/data/1990/">1990</a>')
    bodies |= dict.fromkeys(["/data/1990", "/data/1990/"], b'<a href="/data/1990/a.csv">a</a>')
    execution = process.execute(f"import fsspec; result = fsspec.filesystem('http').find('{base_url}/data/')")
    assert (execution.result, execution.describe_changes()) == ([f"{base_url}/data/1990/a.csv"], [])
    bodies |= dict.fromkeys(["/data/1990", "/data/1990/"], b'<a href="/data/1990/b.csv">b</a>')
    assert execution.describe_changes()


def test_program_that_names_another_host_at_an_immutable_address_is_volatile(base_url, directory):
    immutable_url = base_url.replace("127.0.0.1", "localhost")
    program = "import sys, urllib.request; urllib.request.urlopen(sys.argv[1])"
    with TracedProcess(directory, RECELL_IMMUTABLE_URLS=f"{immutable_url}/", no_proxy="*") as process:
        for url, is_volatile in [(immutable_url, False), (base_url, True)]:
            execution = process.execute(
                f"subprocess.check_call([sys.executable, '-c', {program!r}, '{url}/index'])"
            )
            assert bool(execution.list_reasons()) == is_volatile
