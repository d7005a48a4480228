"""`%%recell force` executes the tasks of a cell, whether or not the cell has a saved execution."""

import json

import pytest

from tests.support.notebooks import Project

DEFINITIONS = """import dask.array as da, recell
def read_level(offset=0):
    COUNT('read')
    return int(open({path!r}).read()) + offset
read = recell.task(read_level)
@recell.task
def read_nested(): return read.submit().result()
@recell.task(cache=False)
def read_uncached(): return read.submit().result()
@recell.task
def read_with_input(): return read_level(len(open('empty.txt').read()))"""


@pytest.fixture
def project(cluster, tmp_path):
    project = Project(tmp_path)
    project.write_file("empty.txt", "")
    return project


def save_and_change_level(project, source):
    """Return the first cell of a notebook that has run, and whose unobserved input has changed since."""
    path = project.log_directory / "level.txt"
    definitions = DEFINITIONS.format(path=str(path))
    path.write_text("1")
    assert project.run([definitions, source]).texts[1] == "1\n"
    path.write_text("2")
    project.take_counts()
    return definitions


@pytest.mark.parametrize(
    "expression",
    [
        "read.submit().result()",
        "min(read.map([0, 0]).result() + [read.submit(0).result()])",
        "read_nested.submit().result()",
        "read_uncached.submit().result()",
        "read_with_input.submit().result()",
        "da.zeros(4, chunks=2, dtype=int).map_blocks(read_level, dtype=int).max().compute()",
    ],
)
def test_edited_cell_replaces_the_results_of_its_tasks(project, expression):
    definitions = save_and_change_level(project, f"print({expression})")
    assert project.run([definitions, f"%%recell force\nx = 1\nprint({expression})"]).texts[1] == "2\n"
    (project.log_directory / "level.txt").write_text("3")
    assert project.run([definitions, f"x = 2\nprint({expression})"]).texts[1] == "2\n"


def test_volatile_cell_replaces_the_results_inside_its_volatile_tasks(project):
    source = "%%recell force\nprint(read_uncached.submit().result())"
    definitions = save_and_change_level(project, source)
    assert project.run([definitions, source]).texts[1] == "2\n"


def test_volatile_parents_share_the_new_result_of_their_task(project):
    definitions = save_and_change_level(project, "print(read.submit().result())")
    source = "%%recell force\nprint([read_uncached.submit().result() for _ in range(3)])"
    result = project.run([definitions, source])
    assert result.texts[1] == "[2, 2, 2]\n"
    assert result.counts == {"read": 1}


def test_plan_says_that_a_forced_cell_executes(project):
    project.run(["%%recell force\nx = 1", "print(x)"])
    plan = json.loads(
        project.run_command("plan", project.notebook_path, "--name", project.name, "--json").stdout
    )
    expected = [("execute", "forced"), ("uncertain", "depends on x of cell 1")]
    assert [(cell["status"], cell["reason"]) for cell in plan["cells"]] == expected
