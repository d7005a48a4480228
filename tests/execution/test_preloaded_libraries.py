"""A task's result does not depend on what its worker imported earlier."""

import os

import pytest

from recell.fingerprint.packed_settings import MAX_DATA_SIZE, join_settings, split_settings
from tests.support.notebooks import Project

LIBRARY = """
import os
path = os.path.expanduser("~/.config/nbformat/unit")
unit = open(path).read() if os.path.exists(path) else "default"
"""
LISTING_LIBRARY = """
import os
path = os.path.join(os.path.expanduser("~"), ".config", "nbformat")
unit = max(os.listdir(path)) if os.path.exists(path) else "default"
"""
SCRIPT = """
import recell, stations
print(recell.task(lambda: COUNT("") and stations.unit).submit().result())
"""
OPTIONAL_IMPORT = """
import recell

@recell.task
def select_backend():
    try:
        import uninstalled_backend
    except ImportError:
        return "fallback"

print(select_backend.submit().result(timeout=120))
"""


@pytest.mark.parametrize("package", ["stations", "eofs"], ids=["unaudited", "audited"])
def test_file_that_a_library_reads_at_import_is_an_input(tmp_path, create_cluster, monkeypatch, package):
    monkeypatch.setenv("HOME", str(tmp_path / "user"))
    monkeypatch.setenv("PYTHONPATH", str(tmp_path / "project/site-packages"), prepend=os.pathsep)
    project = Project(tmp_path, "project")
    project.write_file(f"site-packages/{package}.py", LIBRARY)
    monkeypatch.setenv("RECELL_CLUSTER", str(create_cluster(stores=1, workers=1).cluster_file))
    (directory := tmp_path / "user/.config/nbformat").mkdir(parents=True)
    path = project.write_file("script.py", SCRIPT.replace("stations", package))
    for unit, task_count in [("default", 1), ("kelvin", 1), ("celsius", 1), ("celsius", 0)]:
        if unit != "default":
            (directory / "unit").write_text(unit)
        assert project.run_python(path).stdout == f"{unit}\n"
        assert project.take_counts()[1].total() == task_count


def test_directory_that_a_library_lists_at_import_is_an_input(tmp_path, create_cluster, monkeypatch):
    monkeypatch.setenv("HOME", str(tmp_path / "user"))
    monkeypatch.setenv("PYTHONPATH", str(tmp_path / "project/site-packages"), prepend=os.pathsep)
    project = Project(tmp_path, "project")
    project.write_file("site-packages/stations.py", LISTING_LIBRARY)
    monkeypatch.setenv("RECELL_CLUSTER", str(create_cluster(stores=1, workers=1).cluster_file))
    path = project.write_file("script.py", SCRIPT)
    for unit, task_count in [("default", 1), ("celsius", 1), ("kelvin", 1), ("kelvin", 0)]:
        if unit != "default":
            project.write_file(f"../user/.config/nbformat/{unit}", "")
        assert project.run_python(path).stdout == f"{unit}\n"
        assert project.take_counts()[1].total() == task_count
    project.environment["HOME"] = str(tmp_path / "colleague")
    assert (project.run_python(path).stdout, project.take_counts()[1].total()) == ("default\n", 0)


def test_local_module_replaces_the_library_of_another_task(tmp_path, create_cluster, monkeypatch):
    monkeypatch.setenv("RECELL_CLUSTER", str(create_cluster(stores=1, workers=1).cluster_file))
    project, other = Project(tmp_path, "project"), Project(tmp_path, "other")
    template = "import recell, {}\nprint(recell.task(lambda: {}).submit().result())"
    for value in range(3):
        path = other.write_file("script.py", template.format("statistics", f"statistics.mean([{value}])"))
        assert other.run_python(path).stdout == f"{value}\n"
        project.write_file("statistics.py", f"THRESHOLD = {value}")
        source = template.format("importlib", "importlib.import_module('statistics').THRESHOLD")
        assert project.run_python(project.write_file("script.py", source)).stdout == f"{value}\n"


def test_task_with_an_uninstalled_optional_import_finishes(tmp_path, create_cluster, monkeypatch):
    monkeypatch.setenv("RECELL_CLUSTER", str(create_cluster(stores=1, workers=1).cluster_file))
    project = Project(tmp_path, "project")
    assert project.run_python(project.write_file("script.py", OPTIONAL_IMPORT)).stdout == "fallback\n"


def test_stored_part_of_large_settings_is_encrypted():
    data = b"secret" * (MAX_DATA_SIZE // 5)
    key, ciphertext = split_settings(data)
    assert b"secret" not in ciphertext
    assert join_settings(key, ciphertext) == data
