"""Packages on a shared file system are read ahead of their import."""

import compileall

import pytest

from tests.support.notebooks import Project

MODULE_COUNT = 250
IMPORT_ALL = (
    "import importlib\n"
    f"print(sum(importlib.import_module(f'models.m{{index}}').VALUE for index in range({MODULE_COUNT})))"
)
WAIT_FOR_PREFETCH = f"""\
import time
from recell.formats import untraced_files
results = untraced_files.prefetch.results
while sum("/models/" in path and is_read for path, is_read in list(results)) <= {MODULE_COUNT}:
    time.sleep(0.01)
del results
"""
CHANGES = {
    "none": "",
    "write": "open('{}', 'wb', 0).write(b'VALUE = 1001')",
    "program": "import subprocess; subprocess.run('echo VALUE = 1001 > {}', shell=True)",
}


def create_package(mount):
    (mount.source / "models").mkdir()
    for name in ("__init__", *(f"m{index}" for index in range(MODULE_COUNT))):
        (mount.source / f"models/{name}.py").write_text("VALUE = 1")
    compileall.compile_dir(mount.source, quiet=1)


@pytest.mark.parametrize("change", CHANGES)
def test_prefetched_modules_are_used_until_a_cell_may_change_them(create_mount, cluster, tmp_path, change):
    mount, project = create_mount(name="site-packages"), Project(tmp_path)
    project.environment["PYTHONPATH"] = str(mount.path)
    create_package(mount)
    project.run(["pass", IMPORT_ALL])
    mount.take_request_counts()

    statement = CHANGES[change].format(mount.path / "models/m0.py")
    result = project.run(["pass", f"{WAIT_FOR_PREFETCH}{statement}\n{IMPORT_ALL}"])

    assert result.texts[-1] == f"{MODULE_COUNT + 1000 * bool(statement)}\n"
    assert set(mount.take_request_counts(".pyc")["open"].values()) == {2 if statement else 1}


def test_modules_that_are_loaded_already_are_not_prefetched(create_mount, cluster, tmp_path):
    """A fork of a preload server has most of them."""
    mount, project = create_mount(name="site-packages"), Project(tmp_path)
    project.environment["PYTHONPATH"] = str(mount.path)
    create_package(mount)
    project.run(["pass", IMPORT_ALL])
    (mount.source / "sitecustomize.py").write_text(IMPORT_ALL.replace("print", "int"))
    source = WAIT_FOR_PREFETCH.replace("and is_read", "and not is_read").replace("del results", "")
    source += "print(sum('/models/' in path and is_read for path, is_read in list(results)))"
    assert project.run(["pass", source]).texts[-1] == "0\n"
