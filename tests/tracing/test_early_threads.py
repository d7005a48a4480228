"""Threads that are older than the tracer have no seccomp filter."""

import pytest

from tests.support.notebooks import Project

STARTUP = """
import ctypes, os, sys
from concurrent.futures import ThreadPoolExecutor

pool = ThreadPoolExecutor(1, "early")
pool.submit(int).result()
nested_pool = ThreadPoolExecutor(1, "nested")

def read_natively():
    return os.read(ctypes.CDLL(None).open(b"input.txt", 0), 10).decode()
"""
# `threading` does not know this thread.
NATIVE_STARTUP = """
import _thread, queue

requests, responses = queue.SimpleQueue(), queue.SimpleQueue()
_thread.start_new_thread(lambda: [responses.put(open(path).read()) for path in iter(requests.get, None)], ())

def read_on_thread():
    requests.put("input.txt")
    return responses.get()
"""


@pytest.fixture
def project(cluster, tmp_path):
    project = Project(tmp_path)
    startup = project.write_file("../startup/sitecustomize.py", STARTUP)
    project.environment["PYTHONPATH"] = str(startup.parent)
    return project


def test_cell_that_leaves_an_early_thread_idle_is_restored(project):
    cells = ["import numpy", "print((numpy.ones((500, 500)) @ numpy.ones((500, 500))).sum())"]
    project.run(cells)
    assert project.run(cells).executed == []


@pytest.mark.parametrize("pool", ["pool", "nested_pool"])
def test_native_read_on_an_early_thread_or_its_descendant_is_never_stale(project, pool):
    cells = [
        "import sitecustomize as startup",
        "startup.pool.submit(startup.nested_pool.submit, int).result().result();",
        f"print(startup.{pool}.submit(startup.read_natively).result())",
    ]
    for text in "12":
        project.write_file("input.txt", text)
        assert project.run(cells).texts[-1] == f"{text}\n"


def test_read_on_an_early_native_thread_is_never_stale(project):
    project.write_file("../startup/sitecustomize.py", NATIVE_STARTUP)
    cells = ["import sitecustomize as startup", "print(startup.read_on_thread())"]
    for text in "12":
        project.write_file("input.txt", text)
        assert project.run(cells).texts[-1] == f"{text}\n"
