"""Code that tolerates an absent input must not give a partner another answer than the author's."""

import pytest

from tests.support.http_server import run_http_server

DEFINITIONS = """
import fsspec, os, pathlib, recell
def read_offset():
    if not os.path.exists('offset.txt'):
        pathlib.Path('offset.txt').write_text('0')
    return int(open('offset.txt').read())
def reject_offset():
    raise ValueError(int(open('offset.txt').read()) if os.path.exists('offset.txt') else 0)
def catch_offset():
    try:
        recell.task(reject_offset).submit().result()
    except ValueError as error:
        return error.args[0]
def download_offset(url):
    try:
        return int(fsspec.filesystem('http').cat_file(url))
    except FileNotFoundError:
        return 0
"""
READERS = {
    "default_file": "read_offset()",
    "default_file_in_task": "recell.task(read_offset, cache=False).submit().result()",
    "failed_task": "catch_offset()",
    "url_in_volatile_task": "recell.task(download_offset, cache=False).submit('URL/offset.txt').result()",
}


@pytest.mark.parametrize("name", READERS)
def test_partner_without_the_input_gets_no_other_answer(author, partner, bundle_path, name):
    author.write_file("offset.txt", "5")
    with run_http_server(bodies := {"/offset.txt": b"5"}) as url:
        reader = READERS[name].replace("URL", url)
        assert author.run([DEFINITIONS, f"print(1 + {reader})"]).texts[-1] == "6\n"
        author.run_command("export", author.name, bundle_path, "--allow-env=*")
        partner.run_command("import", bundle_path, "--name", partner.name, "-o", partner.directory)
        bodies.clear()
        result = partner.run([DEFINITIONS, f"print(2 + {reader})"], exit_code=1)
    assert "offset.txt, an input of the imported notebook" in result.process.stderr
    assert not (partner.directory / "offset.txt").exists()
