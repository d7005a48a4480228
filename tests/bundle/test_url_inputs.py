"""An import assumes the recorded version of a URL only while the URL is absent, denied or unreachable."""

import pytest

from tests.support.http_server import run_http_server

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


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="a failed version request leaves no observation"
)
@pytest.mark.parametrize("imported_notebook", ["cell"], indirect=True)
def test_denied_url_fails_work_that_reads_it(imported_notebook, partner):
    cells, bodies = imported_notebook
    bodies["/mean.txt"] = lambda handler: (403, {}, b"")
    partner.run([*cells, "print(read_mean(1))"], exit_code=1)
