"""A secret that a notebook uses, but neither prints nor keeps in a variable, does not leave the site."""

import contextlib
import io
import json
import os
import random
import string
from pathlib import Path

import pytest

from recell.formats.blob import decode_blob
from recell.formats.errors import CorruptDataError
from recell.formats.pack import PACK_HEADER, read_pack
from recell.storage.log import GROUP_HEADER_SIZE
from tests.support.bundles import start_saving_kernel
from tests.support.cluster import read_live_files
from tests.support.http_server import run_http_server
from tests.support.notebooks import Project

SOURCES = {
    "task_variable": "recell.task(lambda: COUNT('') and len(os.environ['API_TOKEN'])).submit().result()",
    "variable_passed_to_program": "os.system('test -n ' + os.environ['API_TOKEN'])",
    "variable_loaded_from_file": "os.environ['CDSAPI_KEY'] = open('.env').read()",
    "dask_option": "import dask\ndask.config.set({'archive.access': os.environ['API_TOKEN']});",
    "credential_file": "open(os.environ['XDG_CONFIG_HOME'] + '/credentials', 'w').write(open('.env').read())",
    "hidden_home_file": "open(os.path.expanduser('~/.archive-login'), 'w').write(open('.env').read())",
    "url_path": "len(fsspec.filesystem('http').cat_file(URL + '/' + os.environ['API_TOKEN']))",
    "url_path_from_file": "len(fsspec.filesystem('http').cat_file(URL + '/' + open('.env').read()))",
    "url_path_in_a_task": (
        "def read(): return fsspec.filesystem('http').cat_file(URL + '/' + os.environ['API_TOKEN'])\n"
        "recell.task(read).submit().result()"
    ),
    "url_path_from_a_variable_that_the_cell_loads": (
        "def read(): return fsspec.filesystem('http').cat_file(URL + '/' + os.environ['DB'])\n"
        "os.environ['DB'] = open('.env').read()\nrecell.task(read).submit().result()"
    ),
    "url_path_without_etag": "fsspec.filesystem('http').cat_file(URL + '/unversioned/' + os.environ['PIN'])",
    "url_query": "len(fsspec.filesystem('http').cat_file(URL + '/t?token=' + os.environ['API_TOKEN']))",
    "url_query_with_any_name": "len(fsspec.filesystem('http').cat_file(URL + '/t?k=' + os.environ['PIN']))",
    "variable_with_any_name": "os.environ['DB'] = 'user=lab;' + open('.env').read()",
    "variable_set_around_an_import": (
        "os.environ['DB'] = open('.env').read()\nimport cftime\ndel os.environ['DB']"
    ),
    "environment_restored_by_mock": (
        "from unittest import mock\nwith mock.patch.dict(os.environ, LEVEL='1'):\n    pass\nimport cftime"
    ),
    "variable_set_in_a_task": (
        "recell.task(lambda: COUNT('') and os.environ.update(DB=open('.env').read())).submit().result()"
    ),
    "dask_option_from_file": "import dask\ndask.config.set({'archive.login': ['lab', open('.env').read()]});",
    "dask_variable": (
        "import dask\ndask.config.set({'archive.region': 'eu'})\nlen(dask.config.get('archive.pin'))"
    ),
    "library_attribute": (
        "import netCDF4\nnetCDF4.default_fillvals['S1'] = open('.env').read()\n"
        "assert recell.task(lambda: COUNT('') and netCDF4.default_fillvals['S1'][0] == 'f').submit().result()"
    ),
    "fsspec_option": (
        "fsspec.config.conf['s3'] = {'key': open('.env').read()}\nstore = fsspec.filesystem('s3')"
    ),
    "fsspec_mapper": "store = fsspec.get_mapper('s3://bucket/tas.zarr')",
    "fsspec_chain": "file = fsspec.open('simplecache::s3://bucket/tas.nc')",
    "fsspec_open_file": "file = fsspec.filesystem('https').open(URL + '/public')",
    "fsspec_task_argument_and_result": (
        "store = recell.task(lambda item: COUNT('') and item).submit(fsspec.filesystem('s3')).result()"
    ),
    "zarr_store": "import zarr\nstore = zarr.storage.FsspecStore.from_url('s3://bucket/tas.zarr')",
}


def read_bundle(directory):
    parts = [path.read_bytes() for path in directory.rglob("*") if path.is_file()]
    for path in directory.rglob("*.pack"):
        with path.open("rb") as stream, contextlib.suppress(CorruptDataError):  # The footer is no record.
            parts.extend(bytes(decode_blob(blob).body) for blob in read_pack(stream))
    return b"".join(parts)


def read_stores(cluster):
    """A store node's pack is a series of groups: a header that starts with PACK_HEADER, and records."""
    parts = read_live_files(cluster.path / "data", Path.read_bytes)
    for group in [group for data in parts for group in data.split(PACK_HEADER)[1:]]:
        records = group[GROUP_HEADER_SIZE - len(PACK_HEADER) :]
        with contextlib.suppress(CorruptDataError):  # The changes to the table follow the records.
            parts.extend(
                bytes(decode_blob(blob).body) for blob in read_pack(io.BytesIO(PACK_HEADER + records))
            )
    return b"".join(parts)


@pytest.mark.parametrize("name", SOURCES)
def test_secret_is_neither_saved_nor_exported(cluster, tmp_path, name):
    secret, marker = f"s{os.urandom(16).hex()}", os.urandom(8).hex()
    project = Project(tmp_path)
    project.environment |= dict.fromkeys(
        ["API_TOKEN", "PIN", "DASK_ARCHIVE__PIN", "FSSPEC_S3_SECRET"], secret
    )
    project.environment["XDG_CONFIG_HOME"] = str(project.write_file("../config/empty", "").parent.resolve())
    project.environment["HOME"] = str(project.write_file("../account/empty", "").parent.resolve())
    project.environment["FSSPEC_CONFIG_DIR"] = str(tmp_path / "config/fsspec")
    configuration = {"s3": {"client_kwargs": {"aws_session_token": secret}}}
    if name == "fsspec_open_file":
        configuration["https"] = {"headers": {"Authorization": secret}}
    project.write_file("../config/fsspec/keys.json", json.dumps(configuration))
    project.write_file(".env", file_secret := f"f{os.urandom(16).hex()}")
    paths = [f"t?token={secret}", f"t?k={secret}", "public", secret, file_secret, f"unversioned/{secret}"]
    with run_http_server({f"/{path}": b"data" for path in paths}) as url:
        project.run([f"import fsspec, os, recell\nURL = {url!r}\nmarker = {marker!r} * 5000", SOURCES[name]])
    project.run_command("export", project.name, tmp_path / "bundle", "--with-inputs", "--allow-env=*")
    for data in (read_bundle(tmp_path / "bundle"), read_stores(cluster)):
        assert [text.encode() in data for text in (marker * 5000, secret, file_secret)] == [
            True,
            False,
            False,
        ]


def test_variable_that_is_not_saved_keeps_later_cells_reusable(cluster, tmp_path):
    project = Project(tmp_path)
    cells = [
        "import os\nos.environ['LEVEL'] = 'high'",
        "os.environ['DB'] = open('.env').read()",
        "print(len(os.environ['DB']), os.environ['LEVEL'])",
    ]
    for content, expected_indexes in (
        ("lab:hunter", [1, 2, 3]),
        ("lab:hunter", [2]),
        ("lab:gatherer", [2, 3]),
    ):
        project.write_file(".env", content)
        project.check(cells, executed=expected_indexes)
    assert (
        "possible secrets: cell 2"
        in project.run_command("export", project.name, tmp_path / "bundle", "--allow-env=DB").stderr
    )


@pytest.mark.parametrize(
    "statement",
    [
        "set_seed(SEED)",
        "set_seed(SEED + 1)",
        "open('data/tas.txt').read()\nos.environ['GDAL_CACHEMAX'] = str(4 * 1024)",
        "open('data/tas.txt').read()\nos.environ['PYTHONHASHSEED'] = str(SEED + 1)",
        "os.environ['THREADS'] = str(len(DIRECTORY))",
        "os.environ['INPUT'] = os.path.join(DIRECTORY, 'tas.txt')",
        "os.environ['OUTPUT'] = f'results/member_{SEED % 7}.nc'",
    ],
)
def test_cell_that_computes_a_harmless_value_is_saved(cluster, tmp_path, statement):
    project = Project(tmp_path)
    project.write_file("data/tas.txt", "")
    definitions = (
        "import os\nSEED, DIRECTORY = 20240101, 'data'\n"
        "def set_seed(seed): os.environ['RUN'] = f'seed={seed}'"
    )
    reader = "print(*map(os.getenv, ['RUN', 'THREADS', 'INPUT', 'OUTPUT']), {})"
    project.check([definitions, statement, reader.format(1)])
    project.check([definitions, statement, reader.format(2)], executed=[3])


@pytest.mark.parametrize(
    "expression",
    [
        "open('.env').read()[4:]",
        "os.environ['PIN']",
        "os.environ['REVERSED_PIN'][::-1]",
        "bytes.fromhex(open('.pin.hex').read()).decode()",
        "open('pin.txt').read()",
        "logins.PIN",
    ],
)
def test_copied_digits_are_neither_saved_nor_exported(cluster, author, tmp_path, expression):
    author.environment["PIN"] = pin = f"73914628{len(expression)}"
    author.environment["REVERSED_PIN"] = pin[::-1]
    author.write_file(".env", f"PIN={pin}")
    author.write_file("pin.txt", pin)
    author.write_file(".pin.hex", pin.encode().hex())
    author.write_file("logins.py", "PIN = open('.env').read()[4:]")
    author.run(["import logins, os", f"os.environ['LOGIN'] = {expression}"])
    author.run_command("export", author.name, tmp_path / "bundle", "--allow-env=*")
    assert (read_bundle(tmp_path / "bundle") + read_stores(cluster)).count(pin.encode()) == 0


@pytest.mark.parametrize(
    ("source", "name"),
    [
        ("print(len(os.environ['PIN']))", "PIN"),
        ("os.system('test -n $PIN')", "PIN"),
        ("import netCDF4\nnetCDF4.default_fillvals['i1']", "NETCDF_PIN"),
        ("os.system('tar --version')", "TAR_PIN"),
        ("os.environ['LOGIN'] = open('.env').read()", "LOGIN"),
        ("os.environ['LOGIN'] = bytes.fromhex(open('pin.hex').read()).decode()", "LOGIN"),
        (
            "os.environ['LOGIN'] = open('.env').read()\n"
            "recell.task(lambda: len(os.environ['LOGIN'])).submit().result()\ndel os.environ['LOGIN']",
            "LOGIN",
        ),
    ],
    ids=["python", "shell", "library", "prefix", "loaded", "decoded", "task"],
)
def test_export_that_would_reveal_a_pin_is_refused(author, bundle_path, source, name):
    author.environment |= {name: "7391"} if name != "LOGIN" else {}
    author.write_file(".env", "7391")
    author.write_file("pin.hex", b"7391462850".hex())
    author.run(["import os, recell", source])
    command = ("export", author.name, bundle_path)
    assert author.run_command(*command, exit_code=2).stderr.endswith(f" with --allow-env {name}\n")
    assert not any(bundle_path.glob("*/*"))
    assert author.name not in author.run_command("export", "--list").stdout
    assert "needs --allow-env" in author.run_command("export", author.name, "--dry-run").stdout
    author.run_command(*command, "--allow-env", name)


def test_export_needs_no_option_for_public_environment_variables(author, bundle_path):
    author.environment |= {"SCRATCH": str(author.root), "LEVEL": "2", "TZ": "Europe/Paris", "UNREAD": "7391"}
    reader = (
        "[os.getenv(name) for name in ('SCRATCH', 'LEVEL', 'HOME', 'USER', 'SCENARIO', 'SEED', 'ABSENT')]"
    )
    author.run(
        [
            "import os, recell, netCDF4, xarray\nseed = 1000 + 234",
            "os.environ['SCENARIO'], os.environ['SEED'] = 'ssp585', str(seed)",
            f"{reader}, recell.task(lambda: {reader}).submit().result(), os.system('ls | sort')",
        ]
    )
    author.run_command("export", author.name, bundle_path)


def test_hidden_home_file_is_an_input_of_its_writer(author):
    author.environment["HOME"] = str(home := author.write_file("../account/empty", "").parent.resolve())
    author.write_file(".env", "correct-horse")
    cells = ["from pathlib import Path\n(Path.home() / '.login').write_text(open('.env').read())"]
    assert [author.run(cells).executed for _ in range(2)] == [[1], []]
    (home / ".login").unlink()
    assert (author.run().executed, (home / ".login").read_text()) == ([1], "correct-horse")


def test_hidden_home_file_with_known_text_is_an_output(author):
    author.environment["HOME"] = str(home := author.write_file("../account/empty", "").parent.resolve())
    cells = [
        "from pathlib import Path\npath, scenario = Path.home() / '.modelrc', 'overshoot'",
        "path.write_text('scenario: historical\\nmembers: 3\\n');",
        "path.write_text(f'scenario: {scenario}');",
    ]
    assert [author.run(cells).executed for _ in range(2)] == [[1, 2, 3], []]
    assert (home / ".modelrc").read_text() == "scenario: overshoot"


@pytest.mark.parametrize("expression", ["open('.env').read()", "os.environ['API_TOKEN']"])
def test_task_that_writes_a_credential_file_fails_before_its_upload(cluster, author, expression):
    author.environment["HOME"] = str(home := author.write_file("../account/empty", "").parent.resolve())
    author.environment["API_TOKEN"] = secret = f"s{os.urandom(16).hex()}"
    author.write_file(".env", secret)
    cells = [
        "import os, recell\nfrom pathlib import Path\npath = Path.home() / '.archive-login'",
        f"recell.task(lambda: COUNT('') and path.write_text({expression})).submit().result()",
    ]
    assert f"wrote {home}/.archive-login, a hidden file" in author.run(cells, exit_code=1).process.stderr
    author.environment["RECELL_IGNORE_PATHS"] = str(home / ".archive-login")
    author.run()
    assert (home / ".archive-login").read_text() == secret
    assert secret.encode() not in read_stores(cluster)


def test_hidden_home_file_of_a_task_is_an_output_unless_it_may_hold_a_credential(author):
    author.environment["HOME"] = str(home := author.write_file("../account/empty", "").parent.resolve())
    cells = [
        "import recell\nfrom pathlib import Path\nhome = Path.home()",
        "recell.task(lambda name: COUNT('a') and (home / '.modelrc').write_text(name)).map('aa').result()",
        "copy = recell.task(lambda path, n: path.write_bytes(Path('data/1.bin').read_bytes()[:1] * n))\n"
        "copy.submit(home / '.mask.nc', 10).result(), copy.submit(home / '.kernels', 70_000).result()",
    ]
    author.run(cells)
    for name in (".modelrc", ".mask.nc", ".kernels"):
        (home / name).unlink()
    assert author.run([*cells, "print(1)"]).executed == [4]
    assert [(home / name).stat().st_size for name in (".modelrc", ".mask.nc", ".kernels")] == [1, 10, 70_000]


def test_task_may_keep_a_cache_in_a_hidden_home_directory(author, request):
    author.environment["HOME"] = str(author.write_file("../account/empty", "").parent.resolve())
    cells = [
        "import recell\nfrom pathlib import Path\n(cache := Path.home() / '.mylib').mkdir(exist_ok=True)",
        "recell.task(lambda: (cache / 'index').write_text(open('stations.txt').read())).submit().result()",
    ]
    author.write_file("stations.txt", "Oslo")
    author.run(cells[:1])
    request.applymarker(pytest.mark.xfail(strict=True, reason="the file counts as a possible credential"))
    author.run(cells)


def test_digits_of_a_saved_variable_are_no_secret(author):
    author.write_file("config.json", f'{{"title": "{"x" * 200}", "seed": 1234}}')
    source = "config = json.load(open('config.json'))\nos.environ['SEED'] = str(config['seed'])"
    assert [author.run(["import json, os", source]).executed for _ in range(2)] == [[1, 2], []]


READ_URL = "fsspec.filesystem('http').cat_file(open('url.txt').read())"


@pytest.mark.parametrize(
    ("source", "is_public"),
    [
        (f"print({READ_URL})", False),
        (f"print(recell.task(lambda: {READ_URL}).submit().result())", False),
        (f"urls = ['x' * 500, open('url.txt').read()]\nprint({READ_URL})", True),
    ],
    ids=["cell", "task", "variable"],
)
def test_url_is_exported_only_if_the_bundle_shows_it(author, partner, bundle_path, source, is_public):
    secret = f"s{os.urandom(16).hex()}"
    with run_http_server(bodies := {f"/{secret}/mean.txt": b"14.2"}) as url:
        for project in (author, partner):
            project.write_file("url.txt", f"{url}/{secret}/mean.txt")
        expected = author.run(["import fsspec, recell", source]).texts
        warnings = author.run_command("export", author.name, bundle_path).stderr
        assert (secret.encode() in read_bundle(bundle_path), "URLs" in warnings) == (is_public, not is_public)
        partner.run_command("import", bundle_path, "--name", partner.name, "-o", partner.directory)
        result = partner.run()
        assert (result.texts, result.executed) == (expected, [] if is_public else [2])
        bodies[f"/{secret}/mean.txt"] = b"15.0"
        assert partner.run().texts[-1] == "b'15.0'\n"


@pytest.mark.parametrize("call", [READ_URL, f"recell.task(lambda: {READ_URL}).submit().result()"])
def test_url_with_a_copied_token_is_checked(author, call):
    cells = ["import fsspec, recell", f"print({call}.decode())"]
    with run_http_server(bodies := {"/first-token": b"1", "/second-token": b"2"}) as url:
        for token, body, expected_indexes in (
            ("first-token", "1", [1, 2]),
            ("first-token", "1", []),
            ("second-token", "2", [2]),
            ("first-token", "1", []),
            ("first-token", "3", [2]),
        ):
            bodies[f"/{token}"] = body.encode()
            author.write_file("url.txt", f"{url}/{token}")
            result = author.run(cells)
            assert (result.texts[-1], result.executed) == (f"{body}\n", expected_indexes)


def test_decoded_token_in_a_url_is_not_saved(cluster, tmp_path):
    project, secret = Project(tmp_path), f"s{os.urandom(16).hex()}"
    project.write_file("token.txt", secret[::-1])
    with run_http_server({f"/{secret}": b"data"}) as url:
        source = f"fsspec.filesystem('http').cat_file('{url}/' + open('token.txt').read()[::-1])"
        project.run(["import fsspec", source])
    assert read_stores(cluster).count(secret.encode()) == 0


@pytest.mark.parametrize(
    "source",
    [
        f"print({READ_URL})",
        f"print(recell.task(lambda: {READ_URL}).submit().result())",
        "Path('copy.txt').write_text(open('url.txt').read()[::-1])\n"  # A written file is saved as it is.
        "read = lambda: fsspec.filesystem('http').cat_file(open('copy.txt').read()[::-1])\n"
        "print(recell.task(read).submit().result())",
    ],
    ids=["cell", "task", "written_source"],
)
def test_colleague_with_equal_inputs_checks_a_sealed_url(cluster, author, source):
    secret, cells = f"s{os.urandom(16).hex()}", ["import fsspec, recell\nfrom pathlib import Path", source]
    with run_http_server(bodies := {f"/{secret}": b"1"}) as url:
        author.write_file("url.txt", f"{url}/{secret}")
        author.run([*cells, "threshold = 1"])
        colleague = author.copy_for_colleague()
        (colleague.directory / "copy.txt").unlink(missing_ok=True)
        assert colleague.run([*cells, "threshold = 2"]).executed == [3]
        bodies[f"/{secret}"] = b"2"
        assert colleague.run().texts[1] == "b'2'\n"
    assert secret.encode() not in read_stores(cluster)


@pytest.mark.parametrize(
    ("token_source", "call"),
    [
        ("os.environ['API_TOKEN']", "read()"),
        ("os.environ['API_TOKEN']", "recell.task(read).submit().result()"),
        ("open('token.txt').read()", "read()"),
        ("open('token.txt').read()", "recell.task(read).submit().result()"),
    ],
    ids=["cell", "task", "file", "file_and_task"],
)
@pytest.mark.parametrize("is_passphrase", [False, True], ids=["hexadecimal", "passphrase"])
def test_token_that_a_module_read_at_import_is_not_saved(cluster, author, token_source, call, is_passphrase):
    passphrase = "-".join("".join(random.choices(string.ascii_lowercase, k=6)) for _ in range(4))
    secret = passphrase if is_passphrase else f"s{os.urandom(16).hex()}"
    author.environment["API_TOKEN"] = secret if "environ" in token_source else ""
    author.write_file("token.txt", secret)
    author.write_file("settings.py", f"import os\nTOKEN = {token_source}")
    with run_http_server(bodies := {f"/{secret}": b"1"}) as url:
        reader = f"def read(): return fsspec.filesystem('http').cat_file('{url}/' + settings.TOKEN)"
        cells = ["import fsspec, recell, settings", reader, f"print({call})"]
        author.run([*cells, "threshold = 1"])
        colleague = author.copy_for_colleague()
        assert colleague.run([*cells, "threshold = 2"]).executed == [4]
        bodies[f"/{secret}"] = b"2"
        assert colleague.run().texts[2] == "b'2'\n"
    assert read_stores(cluster).count(secret.encode()) == 0


@pytest.mark.parametrize("padding_length", [0, 100_000])
def test_key_among_the_globals_of_a_task_is_not_saved(cluster, author, padding_length):
    secret = author.environment["API_KEY"] = f"s{os.urandom(16).hex()}"
    author.write_file(
        "settings.py",
        f"import os\nKEY, PADDING = os.environ['API_KEY'], 'x' * {padding_length}\n"
        "def measure_key(): return len(KEY + PADDING)",
    )
    cells = [
        "import dask, recell, settings",
        "print(recell.task(settings.measure_key).submit().result())",
        "print(dask.delayed(settings.measure_key)().compute())",
    ]
    assert author.run([*cells, "threshold = 1"]).texts[1:3] == [f"{33 + padding_length}\n"] * 2
    assert author.copy_for_colleague().run([*cells, "threshold = 2"]).executed == [4]
    script = "import recell\nfrom settings import KEY\nprint(recell.task(lambda: len(KEY)).submit().result())"
    assert author.run_python("-c", f"import sys; sys.path.append('.')\n{script}").stdout == "33\n"
    assert read_stores(cluster).count(secret.encode()) == 0


def test_unquoted_file_of_an_import_is_no_source_of_a_url(author):
    author.write_file("token.txt", f"s{os.urandom(16).hex()}")
    author.write_file("settings.py", "TOKEN = open('token.txt').read()")
    with run_http_server({"/public/stations/mean.txt": b"1"}) as url:
        reader = f"fsspec.filesystem('http').cat_file('{url}/public/stations/mean.txt')"
        cells = ["import fsspec", "import settings", reader]
        author.run([*cells, "threshold = 1"])
        colleague = author.copy_for_colleague()
        colleague.write_file("token.txt", f"s{os.urandom(16).hex()}")
        assert colleague.run([*cells, "threshold = 2"]).executed == [2, 4]


def test_threshold_in_the_file_of_a_url_repeats_no_download(cluster, author):
    secret = f"s{os.urandom(16).hex()}"
    author.write_file("settings.py", "import json\nCONFIG = json.load(open('config.json'))")
    cells = [
        "import fsspec, recell, settings",
        "@recell.task\ndef download():\n    COUNT('download')\n"
        "    return fsspec.filesystem('http').cat_file(settings.CONFIG['url'])",
        "print(download.submit().result(), settings.CONFIG['threshold'])",
    ]
    bodies = {f"/stations/{secret}": b"1"}
    with run_http_server(bodies) as url:
        for threshold, body, expected_count in ((1, b"1", 1), (20, b"1", 0), (20, b"2", 1)):
            bodies[f"/stations/{secret}"] = body
            config = {"url": f"{url}/stations/{secret}", "threshold": threshold}
            author.write_file("config.json", json.dumps(config))
            result = author.run(cells)
            assert (result.texts[2], result.counts["download"]) == (f"{body} {threshold}\n", expected_count)
    assert secret.encode() not in read_stores(cluster)


def test_unread_variable_that_names_a_part_of_a_url_is_no_input(author):
    project_name = author.environment["PROJECT"] = "era5-surface-temperature"
    with run_http_server({f"/{project_name}/mean.txt": b"1"}) as url:
        cells = ["import fsspec", f"fsspec.filesystem('http').cat_file('{url}/{project_name}/mean.txt')"]
        author.run([*cells, "threshold = 1"])
        colleague = author.copy_for_colleague()
        del colleague.environment["PROJECT"]
        assert colleague.run([*cells, "threshold = 2"]).executed == [3]


def test_public_url_of_a_cell_that_reads_a_loaded_key_is_exported(author, partner, bundle_path):
    secret = f"s{os.urandom(16).hex()}=="
    author.write_file(".env", f"# Keys\nexport ARCHIVE_KEY='{secret}'  # until May\n")
    with run_http_server({"/mean.txt": b"1"}) as url:
        cells = [
            "import fsspec, os\nos.environ['ARCHIVE_KEY'] = open('.env').read().split(chr(39))[1]",
            f"assert os.environ['ARCHIVE_KEY']\nprint(fsspec.filesystem('http').cat_file('{url}/mean.txt'))",
        ]
        author.run(cells)
        author.run_command("export", author.name, bundle_path, "--allow-env=ARCHIVE_KEY")
        partner.run_command("import", bundle_path, "--name", partner.name, "-o", partner.directory)
        assert partner.run().executed == []
    assert read_bundle(bundle_path).count(secret.encode()) == 0


def test_url_from_a_deleted_intermediate_is_planned_shown_and_exported(author, partner, bundle_path):
    with run_http_server({"/mean.txt": b"1"}) as url:
        writer = f"import fsspec, os, pathlib\npathlib.Path('url.txt').write_text('{url}/mean.txt');"
        author.run([writer, f"print({READ_URL})", "os.remove('url.txt')"])
        assert "execute" not in author.run_command("plan", author.notebook_path).stdout
        assert f"{url}/...\n  reads env" in author.run_command("show", author.name, "--cell", 2).stdout
        author.run_command("export", author.name, bundle_path)
        partner.run_command("import", bundle_path, "--name", partner.name, "-o", partner.directory)
        assert partner.run().executed == []


def test_export_without_the_source_of_a_sealed_url_withholds_it(author, bundle_path):
    with run_http_server({"/mean.txt": b"1"}) as url:
        path = author.write_file("url.txt", f"{url}/mean.txt")
        author.run(["import fsspec", f"print({READ_URL})"])
    assert "decrypting" not in author.run_command("export", author.name, "--dry-run").stdout
    path.unlink()
    assert "decrypting its URLs" in author.run_command("export", author.name, bundle_path).stderr


def test_partner_restores_a_cell_that_loaded_secrets(author, partner, bundle_path):
    author.write_file(".env", "DB_PASS=correct-horse REGION=northern")
    cells = [
        "import os, recell\nos.environ.update(item.split('=') for item in open('.env').read().split())",
        "region = os.environ['REGION']",
    ]
    author.run([*cells, "print(region)"])
    author.run_command("export", author.name, bundle_path, "--allow-env=*")
    assert read_bundle(bundle_path).count(b"horse") == 0
    partner.run_command("import", bundle_path, "--name", partner.name, "-o", partner.directory)
    assert partner.run().executed == []
    result = partner.run([*cells, "print(region.upper())"])
    assert (result.texts[-1], result.executed) == ("NORTHERN\n", [3])
    for reader in ("os.getenv('DB_PASS')", "recell.task(lambda: os.getenv('DB_PASS')).submit().result()"):
        result = partner.run([*cells, f"print({reader})"], exit_code=1)
        assert "depends on the environment variable DB_PASS" in result.process.stderr
    partner.write_file(".env", (author.directory / ".env").read_text())
    result = partner.run()
    assert (result.texts[-1], result.executed) == ("correct-horse\n", [1, 3])


@pytest.mark.parametrize(
    "expression",
    [
        "netCDF4.default_fillvals['i1']",
        "recell.task(lambda n: netCDF4.default_fillvals['i1']).submit(factor).result()",
        "ctypes.CFUNCTYPE(ctypes.c_char_p, ctypes.c_char_p)(('getenv', ctypes.CDLL(None)))(b'ABSENT')",
    ],
    ids=["library", "task", "ctypes"],
)
def test_compiled_code_needs_a_withheld_variable(author, partner, bundle_path, expression):
    author.write_file(".env", "correct-horse")
    cells = ["import ctypes, netCDF4, os, recell", "os.environ['NETCDF_LOGIN'] = open('.env').read()"]
    author.run([*cells, f"factor = 1\nprint({expression})"])
    author.run_command("export", author.name, bundle_path, "--allow-env=*")
    partner.run_command("import", bundle_path, "--name", partner.name, "-o", partner.directory)
    if "ctypes" not in expression:  # `getenv` depends on all variables, and those of the two sites differ.
        assert partner.run().executed == []
    assert partner.run([*cells, "import numpy\nprint(numpy.ones(2).sum())"]).texts[-1] == "2.0\n"
    result = partner.run([*cells, f"factor = 2\nprint({expression})"], exit_code=1)
    assert "depends on the environment variable NETCDF_LOGIN" in result.process.stderr
    partner.write_file(".env", "battery-staple")
    assert partner.run().executed == [2, 3]


@pytest.mark.parametrize("expression", ["run_ls()", "recell.task(run_ls).submit().result()"])
def test_program_needs_a_withheld_variable_that_it_names(author, partner, bundle_path, expression):
    author.write_file(".env", "correct-horse")
    cells = ["import os, recell, subprocess", "os.environ['TIME_STYLE'] = open('.env').read()"]
    author.run([*cells, "print(1)"])
    author.run_command("export", author.name, bundle_path, "--allow-env=*")
    partner.run_command("import", bundle_path, "--name", partner.name, "-o", partner.directory)
    source = f"run_ls = lambda: subprocess.call(['ls', '-d', '/'])\nprint({expression})"
    assert partner.run([*cells, source.replace("'ls', '-d', '/'", "'true'")]).texts[-1] == "0\n"
    assert "environment variable TIME_STYLE" in partner.run([*cells, source], exit_code=1).process.stderr
    partner.environment["RECELL_ACCEPTED_INPUTS"] = "TIME_STYLE"
    assert partner.run().texts[-1].endswith("0\n")


def test_kernel_loads_withheld_secrets_once_their_file_exists(author, partner, bundle_path):
    author.write_file(".env", "correct-horse")
    source = "import os\nos.environ.setdefault('DB_PASS', open('.env').read());"
    author.run([source])
    author.run_command("export", author.name, bundle_path, "--allow-env=*")
    partner.run_command("import", bundle_path, "--name", partner.name, "-o", partner.directory)
    with start_saving_kernel(partner) as run_cells:
        run_cells([partner.instrument_cell(source)])
        partner.write_file(".env", "battery-staple")
        run_cells([partner.instrument_cell(source), "assert len(os.environ['DB_PASS']) == 14"])


READ_TASK = "read = recell.task(lambda count: open('private.csv').read() * count)"
VARIABLE_EXCLUSION, FILE_EXCLUSION = "--exclude-variable=records", "--exclude-file=run.log"
EXCLUDED_ROUTES = {
    "task_result": (VARIABLE_EXCLUSION, "records = read.submit(100).result()"),
    "inline_task_result": (VARIABLE_EXCLUSION, "records = read.submit(1).result()"),
    "task_of_two_cells": (
        VARIABLE_EXCLUSION,
        "records = read.submit(100).result()",
        "len(read.submit(100).result())",
    ),
    "inline_task_of_two_cells": (
        VARIABLE_EXCLUSION,
        "records = read.submit(1).result()",
        "len(read.submit(1).result())",
    ),
    "written_task_of_two_cells": (
        FILE_EXCLUSION,
        "len(recell.task(lambda: read.submit(100).result()).submit().result())",
        "open('run.log', 'w').write(read.submit(100).result())",
    ),
    "mutated_part": (
        VARIABLE_EXCLUSION,
        "records = {'a': open('private.csv').read()}",
        "len(records['a'])",
        "records['b'] = 1\nalias = [records]",
    ),
    "written_task_result": (FILE_EXCLUSION, "open('run.log', 'w').write(read.submit(100).result())"),
    "logged_text": (
        FILE_EXCLUSION,
        "logging.basicConfig(filename='run.log')",
        "logging.warning(open('private.csv').read())",
    ),
}


@pytest.mark.parametrize("route", EXCLUDED_ROUTES)
def test_excluded_value_is_not_exported(author, tmp_path, route):
    marker = os.urandom(8).hex().encode()
    option, *cells = EXCLUDED_ROUTES[route]
    author.write_file("private.csv", marker)
    author.run(["import logging, recell", READ_TASK, *cells])
    author.run_command("export", author.name, tmp_path / "full")
    author.run_command("export", author.name, tmp_path / "bundle", option)
    assert [marker in read_bundle(tmp_path / name) for name in ("full", "bundle")] == [True, False]


def test_replaced_source_of_an_excluded_variable_is_not_exported(author, tmp_path):
    marker = os.urandom(8).hex().encode()
    with start_saving_kernel(author) as run_cells:
        for source in (f"api_token = token = {marker!r}", "token = b''"):
            run_cells([source, "print(len(token))"])
    author.run_command("export", author.name, tmp_path / "full")
    author.run_command("export", author.name, tmp_path / "bundle", "--exclude-variable=*token")
    assert [marker in read_bundle(tmp_path / name) for name in ("full", "bundle")] == [True, False]


def test_program_needs_no_withheld_variable_that_only_starts_with_its_name(author, partner, bundle_path):
    author.write_file(".env", "correct-horse")
    cells = [
        "import os, subprocess",
        "os.environ['SORT_LOGIN'] = os.environ['TAR_OPTIONS'] = open('.env').read()",
    ]
    author.run([*cells, "print(1)"])
    author.run_command("export", author.name, bundle_path, "--allow-env=*")
    partner.run_command("import", bundle_path, "--name", partner.name, "-o", partner.directory)
    assert partner.run([*cells, "print(subprocess.call(['sort', os.devnull]))"]).texts[-1] == "0\n"
    result = partner.run([*cells, "subprocess.call(['tar', '--version'])"], exit_code=1)
    assert "TAR_OPTIONS" in result.process.stderr
