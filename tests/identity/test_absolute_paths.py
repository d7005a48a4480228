"""Absolute paths in a colleague's copy of a notebook."""

import shutil

import pytest
import xarray as xr

from tests.support.notebooks import Project

pytestmark = pytest.mark.usefixtures("cluster")

PRELUDE = "import os, recell, subprocess\nfrom pathlib import Path\nDATA = Path.cwd() / 'data'"


def write_datasets(directory, value):
    dataset = xr.Dataset({"t": ("x", [value])})
    dataset.to_netcdf(directory / "t.nc")
    dataset.to_zarr(directory / "t.zarr", mode="w", consolidated=False)


def test_file_with_a_literal_and_a_relative_name_is_two_inputs(tmp_path):
    author = Project(tmp_path)
    literal = author.directory
    expressions = [
        f"open('a.txt').read(), open('{literal}/a.txt').read()",
        f"open('a.txt').read(), os.path.getsize('{literal}/a.txt')",
        f"open(os.path.abspath('a.txt')).read(), open('{literal}/a.txt').read()",
        f"subprocess.check_output(['cat', 'a.txt', '{literal}/a.txt'])",
        f"xr.load_dataset('t.nc').t.values, xr.load_dataset('{literal}/t.nc').t.values",
    ]
    cells = ["import os, recell, subprocess, xarray as xr"]
    for expression in expressions:
        cells += [f"print({expression})", f"print(recell.task(lambda: ({expression})).submit().result())"]
    cells += [
        f"a, b = (xr.open_zarr(name, chunks=None) for name in ('t.zarr', '{literal}/t.zarr'))",
        "print(b.t[:1].values)",
    ]
    author.write_file("a.txt", "1")
    write_datasets(author.directory, 1)
    author.run(cells)
    colleague = author.copy_for_colleague()
    author.write_file("a.txt", "22")
    write_datasets(author.directory, 2)
    colleague.check(cells)


def test_tasks_that_only_open_their_absolute_paths_are_reused(tmp_path):
    author = Project(tmp_path)
    for name in "abc":
        author.write_file(f"data/{name}.txt", name)
    cells = [
        PRELUDE,
        "@recell.task\ndef read(path): COUNT('argument'); return os.path.basename(path), open(path).read()",
        "@recell.task\ndef copy(name): COUNT('global'); "
        "(DATA / name).write_text((DATA / f'{name}.txt').read_text())",
        "print(read.map(sorted(DATA.glob('*.txt'))).result())\n"
        "print(copy.map('abc').result(), open('data/b').read())",
    ]
    colleague = author.copy_for_colleague()
    author.run(cells)
    shutil.rmtree(author.directory)
    colleague.write_file("data/a.txt", "changed")
    assert colleague.check(cells).counts == {"argument": 1, "global": 1}


def test_tasks_follow_a_data_root_to_another_mount(tmp_path):
    project = Project(tmp_path)
    tasks = (
        "import recell\nread = recell.task(lambda path: COUNT('read') and open(path).read())\n"
        "get_name = recell.task(lambda path: COUNT('name') and open(path).name)"
    )
    for mount in ("first", "second"):
        path = project.write_file(f"../{mount}/a.txt", "1").resolve()
        project.environment["RECELL_DATA_ROOTS"] = f"era5={path.parent}"
        result = project.check(
            [tasks, f"print(read.submit('{path}').result(), get_name.submit('{path}').result())"]
        )
    assert result.counts == {"name": 1}


def test_tasks_that_can_see_their_location_rerun(tmp_path):
    author = Project(tmp_path, "author/project")
    expressions = [
        "len(str(path))",
        "open(path).name",
        "path.with_suffix('.csv').read_text()",
        "(DATA / '../../outer.txt').read_text()",
    ]
    calls = [f"recell.task(lambda path: COUNT('') and {item}).submit(DATA / 'a.txt')" for item in expressions]
    cells = [PRELUDE, *(f"print({call}.result())" for call in calls)]
    for index, project in enumerate([author, author.copy_for_colleague("colleague/copy/project")]):
        path = project.write_file("data/a.txt", "")
        project.write_file("data/a.csv", str(index))
        project.write_file("../outer.txt", str(index))
        assert project.run(cells).texts[1:] == [
            f"{value}\n" for value in (len(str(path)), path, index, index)
        ]


def test_task_that_returns_a_file_status_reruns(tmp_path):
    project = Project(tmp_path)
    cells = [PRELUDE, "print(tuple(recell.task(lambda: COUNT('') and os.stat('a')).submit().result())[0])"]
    for mode in (0o600, 0o700):
        project.write_file("a", "").chmod(mode)
        project.check(cells)


def test_task_that_leaves_the_root_of_a_global_path_reads_its_own_sites_file(cluster, tmp_path):
    source = (
        "import os, recell\nROOT = os.getcwd()\n"
        "print(recell.task(lambda: open(os.path.join(ROOT, '..', 'input.txt')).read()).submit().result())"
    )
    for name in ("first", "second"):
        (tmp_path / name).mkdir()
        (tmp_path / name / "input.txt").write_text(name)
        project = Project(tmp_path / name)
        assert project.run_python(project.write_file("script.py", source)).stdout == f"{name}\n"
