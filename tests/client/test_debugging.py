"""`recell debug`"""

import stat

import pytest

from tests.support.notebooks import Project

DEFINITIONS = """
import os, recell, helpers
os.environ['REGION'] = 'alps'
scale = 10

@recell.task
def load_values(count):
    return list(range(count))

@recell.task
def check_value(index, values, *, limit):
    open('result.txt', 'w').write('partial')
    total = helpers.add(values[index] * scale, len(values))
    assert index not in limit or os.path.exists('repaired')
"""
FAILING_CELL = "check_value.map(range(5), [load_values.submit(50_000)] * 5, limit={%s}).result()"


@pytest.fixture
def project(cluster, tmp_path):
    project = Project(tmp_path)
    project.environment["RECELL_HOME"] = str(tmp_path / "home")
    project.write_file("helpers.py", "def add(first, second):\n    return first + second")
    return project


def run_debugger(project, commands, *arguments, exit_code=1):
    with project.start_command("debug", *arguments) as process:
        stdout, stderr = process.communicate(commands, timeout=120)
    assert process.returncode == exit_code, stdout + stderr
    return stdout + stderr


def test_failed_task_is_repeated_with_its_state_and_changes_no_file(project, tmp_path):
    assert "No task of" in run_debugger(project, "", project.name, exit_code=2)
    project.run([DEFINITIONS, FAILING_CELL % "1, 2"], exit_code=1)
    result = project.run([DEFINITIONS, FAILING_CELL % "3"], exit_code=1)
    assert f"recell debug {project.name}" in result.process.stderr
    (failure,) = project.run_command("debug", project.name, "--list").stdout.splitlines()[1:]
    assert "check_value(3, [0, 1, " in failure and "AssertionError" in failure
    assert {stat.S_IMODE(path.stat().st_mode) for path in (tmp_path / "home/failures").iterdir()} == {0o600}
    assert "has 1 task(s)" in run_debugger(project, "", project.name, "2", exit_code=2)

    path = project.write_file("result.txt", "complete")
    commands = "p total, os.environ['REGION'], open('result.txt').read()\n"
    assert "(50030, 'alps', 'partial')" in run_debugger(project, commands, project.name)
    project.write_file("repaired", "")
    assert "succeeded here" in run_debugger(project, "", project.name, exit_code=0)
    assert path.read_text() == "complete"


def test_crashed_task_is_stepped_and_a_nested_failure_is_reached_through_its_parent(project):
    source = """import os, recell
@recell.task
def crash(code):
    os._exit(code)
@recell.task
def invert(value):
    return 1 / value
@recell.task
def submit_nested(value):
    return invert.submit(value - 1).result()
crash.submit(9).result(errors='return')
submit_nested.submit(1).result()"""
    project.run_python(project.write_file("model.py", source), exit_code=1)
    assert "-> os._exit(code)\n(Pdb) 9\n" in run_debugger(project, "n\np code\nq\n", "model.py", "--step")
    assert "-> return invert.submit(" in run_debugger(project, "w\n", "model", "2")
    assert "-> return 1 / value\n(Pdb) 0\n" in run_debugger(project, "p value\n", "model")
    assert len(project.run_command("debug", "model", "--list").stdout.splitlines()) == 1 + 3
