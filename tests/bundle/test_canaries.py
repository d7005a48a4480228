"""A canary that reaches a checkpoint by any route is in no bundle that withholds its origin."""

import os

import pytest

from tests.support.bundles import start_saving_kernel
from tests.support.http_server import run_http_server
from tests.support.scenarios.bundle_exchange import read_bundle

IMPORTS = "import gzip, json, os, pathlib, shutil, recell"
WRITER = "write = recell.task(lambda path: pathlib.Path(path).write_text(open('raw.txt').read() * 40))"
LAZY_VARIABLE = (
    "import dask, dask.array, numpy\n"
    "patients = dask.array.from_delayed(dask.delayed(numpy.fromfile)('raw.txt', 'u1'), (32,), 'u1')"
)
FUNCTION = "def smooth(value):\n    return value / 2"
MODULE = """
import recell
PASSWORD = 'CANARY'

@recell.task
def download(year, password='CANARY'):
    return year
"""
# The cells of a run, which reads the canary from one of the files, and the exclusion that withholds it.
EXCLUDED_ROUTES = {
    "temporary_name": ("write.submit('a.tmp').result()\nos.rename('a.tmp', 'out.csv')", "-file=out.csv"),
    "later_rename": ("write.submit('a.tmp').result()", "os.rename('a.tmp', 'out.csv')", "-file=out.csv"),
    "compressed_intermediate": (
        "write.submit('a.tmp').result()\n"
        "open('out.gz', 'wb').write(gzip.compress(open('a.tmp', 'rb').read()))\nos.remove('a.tmp')",
        "-file=out.gz",
    ),
    "copy": ("write.submit('out.csv').result()", "shutil.copy('out.csv', 'copy.csv')", "-file=out.csv"),
    "hard_link": ("write.submit('out.csv').result()\nos.link('out.csv', 'link.csv')", "-file=out.csv"),
    "copy_of_input": ("shutil.copy('raw.txt', 'copy.txt')", "-file=raw.txt"),
    "copy_of_module": ("import archive\nshutil.copy('archive.py', 'copy.txt')", "-file=archive.py"),
    "function_of_module": ("from archive import download", "methods = [download]", "-file=archive.py"),
    "global_of_module": (
        "import archive",
        "archive.PASSWORD += '!'",
        "len(archive.PASSWORD)",
        "-file=archive.py",
    ),
    "lazy_variable": (LAZY_VARIABLE, "patients.max().compute()", "-variable=patients"),
    "lazy_data_array": (
        f"{LAZY_VARIABLE}\nimport xarray\npatients = xarray.DataArray(patients)",
        "float(patients.mean())",
        "-variable=patients",
    ),
    "derived_lazy_variable": (
        LAZY_VARIABLE,
        "view = patients[:]",
        "top = view.max()",
        "top.compute()",
        "-variable=patients",
    ),
    "secret_source": (
        "login = open('raw.txt').read()\nos.environ['LOGIN'] = login",
        "-variable=login",
    ),
}
# The cells of each run. No option is needed to withhold the canary.
PRIVATE_ROUTES = {
    "earlier_output": (["open('.token', 'w').write(open('raw.txt').read())"], ["len(open('.token').read())"]),
    "link_to_hidden_file": (["len(open('token.txt').read())"],),
    "copy_of_hidden_file": (["shutil.copy('.env', 'copy.txt')"],),
    "copy_by_task": (["recell.task(lambda: shutil.copy('.env', 'copy.txt')).submit().result()"],),
    "rewritten_hidden_file": (["pathlib.Path('.env').write_text(open('.env').read() + '#')"],),
    "hidden_file_in_store": (["len(open('tas.zarr/zarr.json').read())"],),
    "earlier_statement": tuple(
        [source, "methods = [smooth]"] for source in (f"key = 'CANARY'\n{FUNCTION}", FUNCTION)
    ),
    "earlier_statement_on_same_line": tuple(
        [source, "methods = [half]"]
        for source in ("key = 'CANARY'; half = lambda x: x / 2", "half = lambda x: x / 2")
    ),
    "earlier_comment": ([f"{FUNCTION}  # CANARY"], [FUNCTION]),
    "earlier_comment_in_class": tuple(
        [f"class Model:\n    {comment}\n    def fit(self): pass", "model = Model()"]
        for comment in ("# CANARY", "")
    ),
    "dependency_of_guarded_file": tuple(
        [
            f"key = '{key}'",
            "if not os.path.exists('size.txt'):\n    open('size.txt', 'w').write(str(len(key)))",
        ]
        for key in ("CANARY", "")
    ),
}


@pytest.fixture
def canary(author):
    """Is planted in several files of the author's."""
    text = f"c{os.urandom(16).hex()[1:]}"
    for name in ("raw.txt", ".env", "../.login", "tas.zarr/.login"):
        author.write_file(name, text)
    author.write_file("tas.zarr/zarr.json", "{}")
    author.write_file("archive.py", MODULE.replace("CANARY", text))
    (author.directory / "token.txt").symlink_to("../.login")
    return text


def has_canary(author, canary, *options):
    path = author.root / os.urandom(8).hex()
    author.run_command("export", author.name, path, "--allow-env=*", *options)
    return canary.encode() in read_bundle(path)


@pytest.mark.parametrize("route", EXCLUDED_ROUTES)
def test_excluded_canary_is_not_exported(author, canary, route):
    *cells, exclusion = EXCLUDED_ROUTES[route]
    author.run([IMPORTS, WRITER, *cells])
    assert has_canary(author, canary)
    options = ["--with-inputs"] if route in ("copy_of_input", "secret_source") else []
    # Only the records show links and copies to an export from another directory.
    options = options or [f"--notebook-directory={author.log_directory}"]
    assert not has_canary(author, canary, f"--exclude{exclusion}", *options)


@pytest.mark.parametrize("route", PRIVATE_ROUTES)
def test_private_canary_is_not_exported(author, canary, route):
    for cells in PRIVATE_ROUTES[route]:
        author.run([IMPORTS, *(cell.replace("CANARY", canary) for cell in cells)])
    assert not has_canary(author, canary)
    assert not has_canary(author, canary, "--with-inputs")


@pytest.mark.parametrize(
    "expression",
    [
        "os.path.exists(URL)",
        "recell.task(lambda: os.path.exists(URL)).submit().result()",
        "numpy.loadtxt(URL)",
    ],
)
def test_url_that_became_a_path_is_not_exported(author, canary, expression):
    author.environment["TOKEN"] = canary
    with run_http_server({f"/{canary}/tas.txt": b"3"}) as url:
        source = expression.replace("URL", f"'{url}/' + os.environ['TOKEN'] + '/tas.txt'")
        for _ in range(2):  # numpy's second run reads only its copy.
            author.run([f"{IMPORTS}, numpy", source, source])
            assert not has_canary(author, canary, "--with-inputs")


def test_source_that_a_kernels_notebook_no_longer_shows_is_not_exported(author, canary):
    with start_saving_kernel(author) as run_cells:
        run_cells([f"import os\nos.umask(0o22)  # {canary}\nfirst = 1", f"second = 2  # {canary}", "first"])
        run_cells(["import os\nthird = 3", "second = 2", "second"])
    assert not has_canary(author, canary)


def test_value_that_references_an_excluded_file_refuses_the_export(author, bundle_path):
    author.run(["import recell\nattachment = recell.File('data/1.bin')"])
    command = ("export", author.name, bundle_path, "--exclude-file=data/1.bin")
    assert "holds data/1.bin" in author.run_command(*command, exit_code=2).stderr
    author.run_command(*command, "--exclude-variable=attachment")


def test_annexed_input_is_no_secret(author, canary):
    author.write_file(".git/annex/objects/key", f"public {canary}")
    (author.directory / "stations.txt").symlink_to(".git/annex/objects/key")
    author.run(["import recell\nattachment = recell.File('stations.txt')"])
    assert has_canary(author, canary, "--with-inputs")


def test_store_keeps_the_coordinates_that_an_excluded_store_has_too(author, partner, bundle_path):
    writer = (
        "for name, value in (('private', 1), ('public', 2)):\n"
        "    zarr.open_group(f'{name}.zarr').create_array('lat', data=numpy.arange(1, 4))\n"
        "    zarr.open_group(f'{name}.zarr').create_array('tas', data=numpy.full(3, value))"
    )
    cells = ["import numpy, zarr", writer]
    author.run(cells)
    export = author.run_command("export", author.name, bundle_path, "--exclude-file=private.zarr")
    assert "are included: public.zarr/lat/c/0" in export.stderr
    partner.run_command("import", bundle_path, "--name", partner.name, "-o", partner.directory)
    result = partner.run([*cells, "print(zarr.open_group('public.zarr', mode='r')['lat'][:])"])
    assert (result.texts[-1], result.executed) == ("[1 2 3]\n", [3])


def test_partner_reuses_a_task_whose_cell_lost_a_comment(author, partner, bundle_path):
    definition = (
        "import recell\n@recell.task\ndef load(path):\n    '''Reads a file.'''\n    COUNT('load')\n"
        "    return len(open(path, 'rb').read())"
    )
    caller = "print(load.submit('data/1.bin').result() > {})"
    for comment in ("  # A private comment", ""):
        author.run([definition + comment, caller.format(1)])
    author.run_command("export", author.name, bundle_path)
    assert b"private comment" not in read_bundle(bundle_path)
    partner.run_command("import", bundle_path, "--name", partner.name, "-o", partner.directory)
    result = partner.run([definition, caller.format(2)])
    assert (result.texts[-1], result.executed, result.counts["load"]) == ("True\n", [2], 0)
