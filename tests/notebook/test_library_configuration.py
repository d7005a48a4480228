"""Cells and tasks follow the configuration that a library reads at import, and save none of it."""

import json

import pytest

from tests.support.notebooks import Project

# The file below the home directory or else the variable, its content, an import and an expression.
CONFIGURATIONS = {
    "dask_file": (
        ".config/dask/study.yml",
        "study: {limit: %d}",
        "import dask",
        "dask.config.get('study.limit', 0)",
    ),
    "dask_variable": ("DASK_STUDY__LIMIT", "%d", "import dask", "dask.config.get('study.limit', 0)"),
    "matplotlibrc": (
        ".config/matplotlib/matplotlibrc",
        "lines.linewidth: %d  # points",
        "import matplotlib",
        "matplotlib.rcParams['lines.linewidth']",
    ),
    "fsspec_file": (
        ".config/fsspec/study.json",
        '{"http": {"block_size": %d}}',
        "import fsspec",
        "fsspec.filesystem('http').block_size",
    ),
    "fsspec_variable": (
        "FSSPEC_HTTP",
        '{"block_size": %d}',
        "import fsspec",
        "fsspec.filesystem('http').block_size",
    ),
}


@pytest.fixture
def project(cluster, tmp_path):
    project = Project(tmp_path)
    project.environment |= {"HOME": str(tmp_path / "home"), "XDG_CONFIG_HOME": "", "MPLCONFIGDIR": ""}
    return project


def configure_library(project, name, content):
    if name.isupper():
        project.environment[name] = content
    else:
        project.write_file(f"../home/{name}", content)


@pytest.mark.parametrize("is_task", [False, True])
@pytest.mark.parametrize("case", CONFIGURATIONS)
def test_work_follows_the_configuration(project, case, is_task):
    name, template, statement, expression = CONFIGURATIONS[case]
    definition = (
        f"import recell\ndef read_option():\n    COUNT('call')\n    {statement}\n    return {expression}"
    )
    cells = [
        definition,
        f"print({'recell.task(read_option).submit().result' if is_task else 'read_option'}())",
    ]
    initial_text = project.run(cells).texts[-1]
    for value in (3, 4):
        configure_library(project, name, template % value)
        assert float(project.run(cells).texts[-1]) == value
    assert project.run(cells).counts["call"] == 0
    configure_library(project, name, "{}" if name == "FSSPEC_HTTP" or name.endswith(".json") else "")
    project.environment.pop(name, None)
    assert project.run(cells).texts[-1] == initial_text


def test_cell_follows_the_configuration_of_a_file_system_in_a_variable(project):
    cells = ["import fsspec\nfile_system = fsspec.filesystem('http')", "print(file_system.block_size)"]
    for size in (3, 4):
        project.environment["FSSPEC_HTTP"] = json.dumps({"block_size": size})
        assert project.run(cells).texts[-1] == f"{size}\n"


def test_credentials_and_unused_sections_rerun_nothing(project):
    cells = [
        "import dask.array, fsspec, recell\nfile_system = fsspec.filesystem('s3')",
        "print(dask.array.ones(9).sum().compute())",
        "get_length = recell.task(lambda item: COUNT('task') and len(item.storage_options['secret']))",
        "print(get_length.submit(file_system).result())",
    ]
    project.environment["FSSPEC_S3_SECRET"] = "first"
    assert project.run(cells).texts[-1] == "5\n"
    project.environment |= {"FSSPEC_S3_SECRET": "other", "DASK_DISTRIBUTED__DASHBOARD__LINK": "/"}
    configure_library(project, ".config/dask/jobqueue.yaml", "jobqueue: {slurm: {cores: 4}}")
    configure_library(project, ".config/matplotlib/matplotlibrc", "hist.bins: 4")
    assert project.run(cells).executed == []


@pytest.mark.parametrize(
    ("context", "expression"),
    [
        ("decimal.localcontext(prec=SETTING)", "str(decimal.Decimal(1) / 3)"),
        ("numpy.printoptions(precision=SETTING)", "str(numpy.ones(1) / 3)"),
        ("numpy.errstate(divide='raise' if SETTING == 3 else 'warn')", "numpy.geterr()['divide']"),
    ],
)
def test_nested_task_adopts_the_options_of_its_parent(project, context, expression):
    for setting in (3, 5):
        definitions = f"""
import decimal, numpy, recell
read_option = recell.task(lambda: COUNT('') and {expression})
@recell.task
def call_nested():
    with {context.replace("SETTING", str(setting))}:
        return COUNT('parent') and read_option.submit().result() == read_option()
"""
        assert project.run([definitions, "print(call_nested.submit().result())"]).texts[-1] == "True\n"
    result = project.run([definitions, "print(not call_nested.submit().result())"])
    assert (result.texts[-1], result.counts["parent"]) == ("False\n", 0)


@pytest.mark.parametrize("directory", [".config", ".local/share"])
def test_file_in_the_user_directory_of_a_library_is_an_input_unless_it_is_written(
    cluster, tmp_path, directory
):
    project = Project(tmp_path)
    project.environment["HOME"] = str(tmp_path / "home")
    (library_directory := tmp_path / "home" / directory / "nbformat").mkdir(parents=True)
    cells = [
        "import os, pathlib, recell\n"
        f"get_path = lambda name: pathlib.Path('~/{directory}/nbformat', name).expanduser()",
        "read_unit = lambda: COUNT('') and get_path('unit').exists() and get_path('unit').read_text()",
        "get_path('session').write_bytes(os.urandom(4))\nprint(read_unit())",
        "print(recell.task(read_unit).submit().result())",
    ]
    assert project.run(cells).texts[2:] == ["False\n"] * 2
    for unit in ("kelvin", "celsius"):
        (library_directory / "unit").write_text(unit)
        assert project.run().texts[2:] == [f"{unit}\n"] * 2
    (library_directory / "session").unlink()
    assert project.run().executed == []
    assert not (library_directory / "session").exists()
