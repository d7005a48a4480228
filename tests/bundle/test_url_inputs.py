"""An import assumes the recorded version of a URL only while the URL is absent, denied or unreachable."""

import fsspec
import pytest

from tests.bundle.test_assumed_inputs import share_notebook
from tests.support.http_server import run_http_server
from tests.support.s3_server import BUCKET, run_s3_server

READER = """import fsspec, recell
def read_mean(offset):
    try:
        return int(fsspec.filesystem('http').cat_file('BASE_URL/mean.txt')) + offset
    except Exception:
        return -1"""
CALLS = {"cell": "print(read_mean(0))", "task": "print(recell.task(read_mean).submit(0).result())"}


@pytest.fixture(params=CALLS)
def imported_notebook(request, author, partner, bundle_path):
    """Yield the cells that the partner imported, and the server's responses by path."""
    with run_http_server(bodies := {"/mean.txt": b"14"}) as base_url:
        cells = [READER.replace("BASE_URL", base_url), CALLS[request.param]]
        author.run(cells)
        author.run_command("export", author.name, bundle_path)
        partner.run_command("import", bundle_path, "--name", partner.name, "-o", partner.directory)
        yield cells, bodies


@pytest.mark.parametrize(("status", "expected"), [(503, "-1\n"), (200, "15\n")])
def test_url_with_a_server_error_or_no_etag_is_not_absent(imported_notebook, partner, status, expected):
    _, bodies = imported_notebook
    bodies["/mean.txt"] = lambda handler: (status, {}, b"15")
    assert partner.run().texts[-1] == expected
    bodies["/mean.txt"] = b"14"
    result = partner.run()
    assert (result.texts[-1], result.executed) == ("14\n", [])


def test_absent_url_is_assumed_and_fails_work_that_reads_it(imported_notebook, partner):
    cells, bodies = imported_notebook
    for status in (403, 404):
        bodies["/mean.txt"] = lambda handler, status=status: (status, {}, b"")
        result = partner.run()
        assert (result.texts[-1], result.executed) == ("14\n", [])
    for _ in range(2):
        result = partner.run([cells[0], cells[1].replace("(0)", "(1)")], exit_code=1)
        assert "mean.txt, an input of the imported notebook that its server" in result.process.stderr
    bodies["/mean.txt"] = b"14"
    assert partner.run().texts[-1] == "15\n"


def test_denied_url_fails_work_that_reads_it(imported_notebook, partner):
    cells, bodies = imported_notebook
    bodies["/mean.txt"] = lambda handler: (403, {}, b"")
    result = partner.run([cells[0], cells[1].replace("(0)", "(1)")], exit_code=1)
    assert "mean.txt, an input of the imported notebook" in result.process.stderr


def test_unreachable_url_fails_work_that_reads_it_through_any_client(author, partner):
    with run_http_server({"/mean.txt": b"14"}) as base_url:
        cells = [READER.replace("BASE_URL", base_url), CALLS["cell"]]
        author.run(cells)
    share_notebook(author, partner)
    fallback = (
        "import contextlib, urllib.request\nwith contextlib.suppress(OSError): urllib.request.urlopen({!r})"
    )
    for source in ("read_mean(1)", fallback.format(f"{base_url}/mean.txt")):
        assert "mean.txt, an input of" in partner.run([*cells, source], exit_code=1).process.stderr
    assert partner.run([*cells, fallback.format(f"{base_url}/other.txt")]).executed == [3]


def test_absent_s3_object_fails_work_unless_it_writes_the_object(author, partner, tmp_path):
    (tmp_path / "s3").mkdir()
    with run_s3_server(tmp_path / "s3") as environment:
        for project in (author, partner):
            project.environment |= environment
        (file_system := fsspec.filesystem("s3")).pipe_file(path := f"{BUCKET}/data/mean.txt", b"14")
        cells = [
            f"import fsspec\npath = {path!r}",
            "print(fsspec.filesystem('s3').cat_file(path), fsspec.filesystem('s3').find(path[:-9]))",
        ]
        expected = author.run(cells).texts
        share_notebook(author, partner)
        file_system.rm_file(path)
        result = partner.run()
        assert (result.texts, result.executed) == (expected, [])
        for source in ("fsspec.filesystem('s3').exists(path)", "fsspec.filesystem('s3').find(path[:-9])"):
            assert "an input of the imported" in partner.run([*cells, source], exit_code=1).process.stderr
        partner.run(
            [*cells, "if not fsspec.filesystem('s3').exists(path): fsspec.filesystem('s3').pipe(path, b'1')"]
        )
