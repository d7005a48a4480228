"""Work that uses symbolic links on the way to its outputs leaves the files and the result of a plain call."""

import os
import subprocess
import sys

import pytest

from tests.support.notebooks import Project
from tests.support.scenarios.reference import read_files

IMPORTS = "import os, shutil\nfrom pathlib import Path"
RESET = """rm -rf run1 run2 current next alias staged; mkdir run1 run2
echo one > run1/x; echo two > run2/x; echo two > run2/y
ln -s run1 current; ln -s run2 next; ln -s current alias"""
WRITE, RETARGET = "Path('current/x').write_text('new')", "os.unlink('current'), os.symlink('run2', 'current')"
EXPRESSIONS = {
    "write, retarget": f"{WRITE}, {RETARGET}",
    "delete, retarget": f"os.unlink('current/x'), {RETARGET}",
    "write, unlink": f"{WRITE}, os.unlink('current')",
    "write, move a link over it": f"{WRITE}, os.replace('next', 'current'), Path('current/x').read_text()",
    "write through a chain, retarget": f"Path('alias/x').write_text('new'), {RETARGET}",
    "write, replace by a directory": f"{WRITE}, os.unlink('current'), os.mkdir('current'), {WRITE}",
    "read through the link": "Path('run1/x').write_text('new'), Path('current/x').read_text()",
    "read the target": f"{WRITE}, Path('run1/x').read_text()",
    "read the next target": f"{WRITE}, Path('run2/x').read_text()",
    "list through the link": "Path('run1/z').write_text('new'), sorted(os.listdir('current'))",
    "list the next target": "Path('current/z').write_text('new'), sorted(os.listdir('run2'))",
    "write twice": f"Path('run1/x').write_text('first'), {WRITE}",
    "write the next target": f"Path('run2/x').write_text('first'), {WRITE}",
    "clear, write": f"shutil.rmtree('run1'), os.mkdir('run1'), {WRITE}",
    "write, clear": f"{WRITE}, shutil.rmtree('run1'), os.mkdir('run1')",
    "clear the next target": f"shutil.rmtree('run2'), os.mkdir('run2'), {WRITE}",
    "move a link": "os.replace('current', 'next')",
}


def check_runs(project, reference_directory, cells, plain_source):
    """The first run executes, the second may be restored, and the third has another target."""
    reference_directory.mkdir()
    for command in (RESET, RESET, f"{RESET}; ln -sfn run2 current"):
        for directory in (project.directory, reference_directory):
            subprocess.run(["bash", "-ec", command], cwd=directory, check=True)
        expected = subprocess.check_output(
            [sys.executable, "-c", f"{IMPORTS}\n{plain_source}"], cwd=reference_directory, text=True
        )
        assert project.run([f"{IMPORTS}\nimport recell", *cells]).texts[-1] == expected
        assert read_files(project.directory) == read_files(reference_directory)


@pytest.mark.parametrize("is_task", [False, True], ids=["cell", "task"])
@pytest.mark.parametrize("name", EXPRESSIONS)
def test_work_with_links_equals_a_plain_call(cluster, tmp_path, name, is_task):
    source = f"print(({EXPRESSIONS[name]}))"
    task_source = f"print(recell.task(lambda: ({EXPRESSIONS[name]})).submit().result())"
    check_runs(Project(tmp_path), tmp_path / "reference", [task_source if is_task else source], source)


@pytest.mark.parametrize(
    ("first", "second"),
    [
        (f"run({WRITE})", RETARGET),
        (WRITE, "run(os.unlink('current'))"),
        ("shutil.rmtree('run1'), os.mkdir('run1')", f"run({WRITE})"),
    ],
)
def test_cell_and_task_with_links_equal_plain_calls(cluster, tmp_path, first, second):
    source = f"{first}\n{second}\nprint(1)".replace("run(", "run(lambda: ")
    cells = ["run = lambda function: recell.task(function).submit().result()", source]
    check_runs(Project(tmp_path), tmp_path / "reference", cells, f"run = lambda item: item()\n{source}")


def test_output_directory_that_is_a_link_is_no_input(cluster, tmp_path):
    project = Project(tmp_path)
    cells = [IMPORTS, f"{WRITE}\nprint(Path('current/x').read_text(), Path('next/x').read_text())"]
    subprocess.run(["bash", "-ec", f"{RESET}; mkdir run3"], cwd=project.directory, check=True)
    project.run(cells)
    os.unlink(project.directory / "current")
    os.symlink("run3", project.directory / "current")
    assert project.run(cells).statuses == ["restored"] * 2
    assert (project.directory / "run3/x").read_text() == "new"


def test_going_back_leaves_the_new_target_of_a_link_unchanged(cluster, tmp_path):
    project = Project(tmp_path)
    subprocess.run(["bash", "-ec", RESET], cwd=project.directory, check=True)
    generator = "sample = os.urandom(8)\nitems = (item for item in sample)"
    project.run(cells := [IMPORTS, WRITE, RETARGET, generator])
    subprocess.run(["bash", "-ec", RESET], cwd=project.directory, check=True)
    result = project.run([*cells, "print(len(list(globals()['ite' + 'MS'.lower()])))"])
    assert "The run continues from cell 4" in result.process.stderr
    assert [(project.directory / name / "x").read_text() for name in ("run1", "run2")] == ["new", "two\n"]
