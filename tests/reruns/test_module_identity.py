"""A local module counts by the file that was loaded, however its cell found it and whatever has its name."""

import os
import shutil
import subprocess
import sysconfig

import pytest

from tests.support.notebooks import Project

SOURCE = "def get_factor():\n    return {}\n"
# Each loads wet/config.py, and leaves a search path that leads to config.py instead.
IMPORTS = {
    "run": "%run wet/model.py",
    "chdir": "import os\nos.chdir('wet')\nimport config\nos.chdir('..')",
    "pop": "import sys\nsys.path.insert(0, 'wet')\nimport config\ndel sys.path[0]",
    "helper": "import selector\nconfig = selector.import_config('wet')",
}
SELECTOR = """
import importlib, os, sys
def import_config(directory):
    sys.path.insert(0, os.path.join(os.path.dirname(__file__), directory))
    try:
        return importlib.import_module("config")
    finally:
        del sys.path[0]
"""
EXTENSION_SOURCE = """
#include <Python.h>
long get_albedo(void);
static PyObject *call(PyObject *self, PyObject *arguments) { return PyLong_FromLong(get_albedo()); }
static PyMethodDef methods[] = {{"get_albedo", call, METH_NOARGS, NULL}, {NULL}};
static struct PyModuleDef definition = {PyModuleDef_HEAD_INIT, "model", NULL, -1, methods};
PyMODINIT_FUNC PyInit_model(void) { return PyModule_Create(&definition); }
"""
INCLUDE_DIRECTORY = sysconfig.get_path("include")


@pytest.fixture
def project(cluster, tmp_path):
    project = Project(tmp_path)
    for path in ("config.py", "wet/config.py"):
        project.write_file(path, SOURCE.format(1))
    project.write_file("dry/config.py", SOURCE.format(5))
    project.write_file("wet/model.py", "import config")
    project.write_file("selector.py", SELECTOR)
    return project


@pytest.mark.parametrize("name", IMPORTS)
def test_only_the_loaded_file_counts(project, name):
    cells = [
        IMPORTS[name],
        "import config as loaded\nprint(loaded.get_factor())",
        "print(config.get_factor())",
    ]
    project.run(cells)
    project.write_file("config.py", SOURCE.format(2))
    cells[2] = "print(10 * config.get_factor())"
    result = project.run(cells)
    assert (result.executed, result.texts[1:]) == ([3], ["1\n", "10\n"])
    project.write_file("config.py", SOURCE.format(1))
    colleague = project.copy_for_colleague()
    colleague.write_file("wet/config.py", SOURCE.format(3))
    assert colleague.run(cells).texts[1:] == ["3\n", "30\n"]


def test_later_import_depends_on_the_file_that_an_earlier_cell_selected(project):
    cells = [IMPORTS["pop"], "import config as loaded\nprint(loaded.get_factor())"]
    project.run(cells)
    cells[0] = cells[0].replace("wet", "dry")
    assert project.run(cells).texts[1] == "5\n"


def test_new_file_on_a_temporary_search_path_is_noticed(project):
    cells = [IMPORTS["pop"].replace("wet", "cold") + "\nprint(config.get_factor())"]
    project.write_file("cold/notes.txt", "")
    project.run(cells)
    project.write_file("cold/config.py", SOURCE.format(7))
    assert project.run(cells).texts == ["7\n"]


def test_cell_that_loads_two_modules_of_one_name_is_restored(project):
    cells = [
        "import sys\nimport config as default\ndel sys.modules['config']\n"
        "sys.path.insert(0, 'dry')\nimport config as dry",
        "print(default.get_factor(), dry.get_factor())",
    ]
    project.run(cells)
    cells[1] += "\nprint()"
    result = project.run(cells)
    assert (result.executed, result.texts[1]) == ([2], "1 5\n\n")
    project.write_file("config.py", SOURCE.format(2))
    assert project.run(cells).texts[1] == "2 5\n\n"


def build_library(project, name, source, *options):
    project.write_file("source.c", source)
    command = ["gcc", "-shared", "-fPIC", f"-I{INCLUDE_DIRECTORY}", "-o", "next.so", "source.c", *options]
    subprocess.run(command, cwd=project.directory, check=True)
    (project.directory / "next.so").replace(project.directory / name)


@pytest.mark.skipif(
    not (shutil.which("gcc") and os.path.exists(f"{INCLUDE_DIRECTORY}/Python.h")),
    reason="needs gcc and Python.h",
)
def test_library_that_an_extension_module_links_counts(project):
    build_library(project, "libphysics.so", "long get_albedo(void) { return 30; }")
    build_library(project, "model.so", EXTENSION_SOURCE, "-L.", "-lphysics", "-Wl,-rpath,$ORIGIN")
    cells = [
        "import model, recell",
        "print(model.get_albedo())",
        "print(recell.task(lambda: model.get_albedo()).submit().result())",
    ]
    project.run(cells)
    assert project.run(cells).executed == []
    for albedo, site in enumerate([project.copy_for_colleague(), project], 31):
        build_library(site, "libphysics.so", f"long get_albedo(void) {{ return {albedo}; }}")
        assert site.run(cells).texts[1:] == [f"{albedo}\n"] * 2
