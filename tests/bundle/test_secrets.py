"""A secret that a notebook uses, but neither prints nor keeps in a variable, does not leave the site."""

import contextlib
import os

import pytest

from recell.formats.blob import decode_blob
from recell.formats.errors import CorruptDataError
from recell.formats.pack import read_pack
from tests.support.bundles import start_saving_kernel
from tests.support.http_server import run_http_server
from tests.support.notebooks import Project

SOURCES = {
    "task_variable": "recell.task(lambda: COUNT('') and len(os.environ['API_TOKEN'])).submit().result()",
    "variable_passed_to_program": "os.system('test -n ' + os.environ['API_TOKEN'])",
    "variable_loaded_from_file": "os.environ['CDSAPI_KEY'] = open('.env').read()",
    "dask_option": "import dask\ndask.config.set({'archive.access': os.environ['API_TOKEN']});",
    "credential_file": "open(os.environ['XDG_CONFIG_HOME'] + '/credentials', 'w').write(open('.env').read())",
    "url_query": "len(fsspec.filesystem('http').cat_file(URL + '/t?token=' + os.environ['API_TOKEN']))",
}


def read_bundle(directory):
    parts = [path.read_bytes() for path in directory.rglob("*") if path.is_file()]
    for path in directory.rglob("*.pack"):
        with path.open("rb") as stream, contextlib.suppress(CorruptDataError):  # The footer is no record.
            parts.extend(bytes(decode_blob(blob).body) for blob in read_pack(stream))
    return b"".join(parts)


@pytest.mark.parametrize("name", SOURCES)
def test_secret_is_not_exported(cluster, tmp_path, name):
    secret = os.urandom(16).hex()
    project = Project(tmp_path)
    project.environment["API_TOKEN"] = secret
    project.environment["XDG_CONFIG_HOME"] = str(project.write_file("../config/empty", "").parent.resolve())
    project.write_file(".env", secret)
    with run_http_server({f"/t?token={secret}": b"data"}) as url:
        project.run([f"import fsspec, os, recell\nURL = {url!r}\nmarker = 'ab' * 5000", SOURCES[name]])
    project.run_command("export", project.name, tmp_path / "bundle")
    exported = read_bundle(tmp_path / "bundle")
    assert (b"ab" * 5000 in exported, secret.encode() in exported) == (True, False)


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
