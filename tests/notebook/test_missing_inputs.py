"""Continuing a notebook whose inputs were deleted, with `--from-cell` or `--missing-inputs=assume`."""

import shutil

import pytest

from tests.support.notebooks import Project

ASSUME = "--missing-inputs=assume"
CELLS = [
    "import glob, recell",
    "paths = sorted(glob.glob('data/*.txt'))\nassert paths",
    "@recell.task\ndef read_value(path):\n    COUNT('read')\n    return int(open(path).read())\n"
    "values = read_value.map(paths).result()",
    "print(sum(value > 1 for value in values))",
]
EDITED_CELLS = [*CELLS[:3], CELLS[3].replace("> 1", "> 0")]


@pytest.fixture
def project(tmp_path, cluster):
    project = Project(tmp_path)
    for index in range(4):
        project.write_file(f"data/{index}.txt", str(index))
    project.run(CELLS)
    return project


def test_from_cell_skips_the_runs_that_failed_before_it(project):
    shutil.rmtree(project.directory / "data")
    project.run(exit_code=1)
    result = project.run(EDITED_CELLS, "--from-cell", "4")
    assert (result.executed, result.texts[-1]) == ([4], "3\n")
    assert "The last checkpoint ends before cell 3" in result.process.stderr


def test_from_cell_takes_nothing_from_before_a_finished_run(project):
    project.run(CELLS[:1])
    project.write_notebook(CELLS)
    process = project.run_command(
        "run", "analysis.ipynb", "--name", project.name, "--from-cell", "4", exit_code=2
    )
    assert "has no cell 3" in process.stderr


def test_assumed_inputs_keep_their_results_and_mark_the_checkpoint(project):
    (project.directory / "data/3.txt").unlink()
    plan = project.run_command("plan", "analysis.ipynb", "--name", project.name, ASSUME).stdout
    assert plan.split()[1::2] == ["restore"] * 4
    result = project.run(EDITED_CELLS, ASSUME)
    assert (result.executed, result.texts[-1]) == ([4], "3\n")
    assert "taken at their recorded digests: data/*.txt, data/3.txt" in result.process.stderr
    for command in ("show", "log"):
        assert "missing inputs were assumed" in project.run_command(command, project.name).stdout
    # A cell that executes takes the saved task of the missing file.
    result = project.run([*CELLS[:2], CELLS[2] + "\nprint(values)", CELLS[3]], ASSUME)
    assert (result.executed, result.texts[2], result.counts["read"]) == ([3], "[0, 1, 2, 3]\n", 0)
    project.check(executed=[2, 3, 4])
    assert "assumed" not in project.run_command("show", project.name).stdout
    assert "No cell lacked an input" in project.run(None, ASSUME).process.stderr
    result = project.run(CELLS, ASSUME, "--checkpoint", f"{project.name}~2")
    assert (result.executed, result.texts[-1]) == ([], "2\n")


def test_changed_and_new_inputs_still_count(project):
    (project.directory / "data/3.txt").unlink()
    project.write_file("data/0.txt", "9")
    result = project.run(None, ASSUME)
    assert (result.texts[-1], result.counts["read"]) == ("3\n", 1)
    # The answer would lack the missing file.
    project.write_file("data/4.txt", "9")
    assert "data/3.txt, a missing input" in project.run(None, ASSUME, exit_code=1).process.stderr


@pytest.mark.parametrize(
    "source",
    [
        "print(len(glob.glob('data/*.txt')))",
        "import os; print(os.path.exists('data/3.txt'))",
        "import os; print(recell.task(lambda: os.path.exists('data/3.txt')).submit().result())",
    ],
    ids=["listing", "probe", "task"],
)
def test_work_that_misses_an_assumed_input_fails(project, source):
    (project.directory / "data/3.txt").unlink()
    result = project.run([*CELLS, source], ASSUME, exit_code=1)
    assert result.statuses[-1] == "failed" and "data/3.txt, a missing input" in result.process.stderr


def test_checkpoint_is_marked_if_only_tasks_were_reused(project):
    (project.directory / "data/3.txt").unlink()
    cells = [CELLS[0], "paths = [f'data/{index}.txt' for index in range(4)]", CELLS[2] + "\nprint(values)"]
    result = project.run(cells, ASSUME)
    assert (result.executed, result.texts[-1], result.counts["read"]) == ([2, 3], "[0, 1, 2, 3]\n", 0)
    assert "missing inputs were assumed" in project.run_command("show", project.name).stdout


def test_assuming_needs_a_checkpoint(tmp_path, cluster):
    project = Project(tmp_path)
    project.write_notebook(CELLS)
    process = project.run_command("run", "analysis.ipynb", "--name", project.name, ASSUME, exit_code=2)
    assert "--missing-inputs=assume needs a checkpoint" in process.stderr
