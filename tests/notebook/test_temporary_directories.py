"""Restoring a cell that created a TemporaryDirectory, or called `mkdtemp`."""

import os
from pathlib import Path

import pytest

from tests.notebook.test_jupyter_kernel import open_kernel, run_cells
from tests.support.notebooks import Project


def test_other_directory_at_the_saved_path_is_kept(cluster, tmp_path):
    project = Project(tmp_path)
    project.environment["TMPDIR"] = str(project.write_file("scratch/.keep", "").parent)
    directory = Path(
        project.run(["import tempfile\nscratch = tempfile.TemporaryDirectory()\nprint(scratch.name)"])
        .texts[0]
        .strip()
    )
    assert project.run().executed == []
    directory.mkdir(0o700)
    (directory / "data").write_text("1")
    assert project.run().get_reason(1) == f"its temporary directory {directory} is not available"
    assert (directory / "data").read_text() == "1"


def build_cells(creation, names):
    return [
        f"import os, pathlib, recell, tempfile\n{creation}",
        f"for name in {names!r}:\n    pathlib.Path(path, name).write_text('1')",
        "print(*sorted(os.listdir(path)))",
    ]


@pytest.fixture
def project(cluster, tmp_path):
    project = Project(tmp_path)
    (project.directory / "scratch").mkdir()
    return project


@pytest.mark.parametrize("directory", ["'scratch'", "os.path.abspath('scratch')"])
def test_restored_mkdtemp_is_empty_and_keeps_the_earlier_files(project, directory):
    creation = f"path = tempfile.mkdtemp(dir={directory})"
    project.run(build_cells(creation, "abc"))
    result = project.run(build_cells(creation, "ab"))
    assert (result.texts[-1], result.executed) == ("a b\n", [2, 3])
    assert project.run().executed == []
    listings = ["".join(sorted(os.listdir(path))) for path in (project.directory / "scratch").iterdir()]
    assert sorted(listings) == ["ab", "ab", "abc"]


def test_mkdtemp_of_a_running_kernel_is_not_shared(project):
    cells = build_cells("path = tempfile.mkdtemp(dir='scratch')", "abc")
    with open_kernel(project) as kernel:
        run_cells(kernel, project, cells[:2])
        assert project.run([cells[0], cells[2]]).texts[-1] == "\n"
        assert kernel.execute_cell("print(len(os.listdir(path)))", "count").text == "3\n"


def test_mkdtemp_of_a_task_has_no_files_of_an_earlier_run(project):
    creation = (
        "path = recell.task(lambda: COUNT('task') and tempfile.mkdtemp(dir='scratch')).submit().result()"
    )
    project.run(build_cells(creation, ""))
    assert not project.run(build_cells(creation, "abc")).counts
    assert project.run(build_cells(creation, "ab")).texts[-1] == "a b\n"


@pytest.mark.parametrize("holder", ["scratch", "[scratch, (item for item in 'a')]"])
def test_temporary_directory_in_a_given_parent_is_restored_and_removed(project, holder):
    creation = f"scratch = tempfile.TemporaryDirectory(dir='scratch')\npath = scratch.name\nheld = {holder}"
    cells = build_cells(creation, "ab")
    project.run(cells)
    for user in (project, project.copy_for_colleague()):
        result = user.run(
            [*cells[:2], f"print(len(os.listdir(scratch.name)))  # {user.name}\n{user.name!r};"]
        )
        assert result.texts[-1] == "2\n" and (holder != "scratch" or result.executed == [3])
        assert not os.listdir(user.directory / "scratch")


def test_directory_locks_take_no_descriptor_each_and_change_no_mode(project):
    cells = [
        "import os, tempfile\nscratch = tempfile.TemporaryDirectory(dir='scratch')",
        "paths = [tempfile.mkdtemp(dir='scratch') for _ in range(120)]",
        "print(len(os.listdir('/proc/self/fd')) < 120, oct(os.stat(scratch.name).st_mode & 0o1777))",
    ]
    assert project.run(cells).texts[-1] == "True 0o700\n"
    result = project.run([*cells[:2], f"pass\n{cells[2]}"])
    assert (result.texts[-1], result.executed) == ("True 0o700\n", [3])


def test_directory_of_a_killed_run_is_taken_over(project):
    creation = "import os, tempfile\nscratch = tempfile.TemporaryDirectory(dir='scratch')"
    project.run([creation])
    project.write_notebook([creation, "os.mkdir(scratch.name + '/old')\nos.kill(os.getpid(), 9)"])
    project.run_command("run", project.notebook_path, exit_code=1)
    result = project.run([creation, "print(os.listdir(scratch.name))"])
    assert (result.texts[-1], result.executed) == ("[]\n", [2])
