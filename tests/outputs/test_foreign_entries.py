"""Work that met another process's change, at a path that is no input of it, is not saved."""

import subprocess
from concurrent.futures import ThreadPoolExecutor

import pytest

from tests.support.cluster import wait_until
from tests.support.notebooks import Project

SETUP = """import glob, os, recell, shutil, time
from pathlib import Path
def wait_for_other():
    Path('{gate}/started').touch()
    while not os.path.exists('{gate}/finished'):
        time.sleep(0.02)"""
CLEAR = "shutil.rmtree('work', ignore_errors=True), os.mkdir('work')"
LINK = "Path('input').unlink(missing_ok=True), os.symlink('a', 'input')"
# What the work does first, what the other process does, what the work prints, and its result when alone.
CASES = {
    "listed tree": (CLEAR, "touch work/x", "os.listdir('work')", "[]"),
    "searched tree": (CLEAR, "touch work/x", "glob.glob('work/*')", "[]"),
    "probed tree": (CLEAR, "touch work/x", "os.path.exists('work/x')", "False"),
    "link": (LINK, "ln -sfn b input", "Path('input').read_text()", "a"),
    "moved link": (
        "os.symlink('a', 'next'), os.replace('next', 'input')",
        "ln -sfn b input",
        "Path('input').read_text()",
        "a",
    ),
    "removed file": ("Path('x').unlink(missing_ok=True)", "touch x", "os.path.exists('x')", "False"),
    "second listing": ("os.listdir('work')", "touch work/x", "os.listdir('work')", "[]"),
}


def run_beside(project, source, command):
    """Run `command` while `source` waits for it, and return the cell's reason."""
    with ThreadPoolExecutor(1) as executor:
        future = executor.submit(project.run, [SETUP.format(gate=project.log_directory), source])
        try:
            wait_until(lambda: (project.log_directory / "started").exists() or future.done())
            subprocess.run(command.split(), cwd=project.directory, check=True)
        finally:
            (project.log_directory / "finished").touch()
        return future.result().get_reason(2)


@pytest.mark.parametrize(
    ("name", "is_task"), [*((name, False) for name in CASES), ("listed tree", True), ("probed tree", True)]
)
def test_work_that_met_a_foreign_entry_executes_again(cluster, tmp_path, name, is_task):
    first, command, expression, expected = CASES[name]
    project = Project(tmp_path)
    (project.directory / "work").mkdir()
    for file_name in "ab":
        project.write_file(file_name, file_name)
    work = f"({first}, wait_for_other(), {expression})[-1]"
    source = f"print(recell.task(lambda: {work}).submit().result())" if is_task else f"print({work})"
    assert "which another process" in run_beside(project, source, command)
    for status in ("executed", "restored"):
        for path in ("x", "work/x", "input"):
            (project.directory / path).unlink(missing_ok=True)
        result = project.run()
        assert (result.statuses[-1], result.texts[-1]) == (status, f"{expected}\n")


@pytest.mark.parametrize(
    ("first", "command", "expression"),
    [
        ("0", "rm work/x", "os.listdir('work')"),
        (CLEAR, "rm work/x", "os.listdir('work')"),
        (CLEAR, "cp a work/x", "Path('work/x').read_text(), shutil.rmtree('work')"),
    ],
)
def test_cell_is_volatile_if_another_process_changed_a_file_of_its_task(
    cluster, tmp_path, first, command, expression
):
    project = Project(tmp_path)
    (project.directory / "work").mkdir()
    project.write_file("a", "a")
    write = "recell.task(lambda: Path('work/x').write_text('1')).submit().result()"
    assert "which another process" in run_beside(
        project, f"{first}\n{write}\nwait_for_other()\n{expression}", command
    )


def test_files_of_the_cells_own_tasks_are_not_foreign(cluster, tmp_path):
    project = Project(tmp_path)
    write = "recell.task(lambda: os.makedirs('work/d') or Path('work/d/x').write_text('1')).submit().result()"
    source = f"{CLEAR}, os.listdir('work')\n{write}\nprint(os.listdir('work'), Path('work/d/x').read_text())"
    project.write_file("work/d/x", "old")
    result = project.run([SETUP.format(gate=project.log_directory), source])
    assert result.texts[-1] == "['d'] 1\n" and "runs every time" not in result.get_reason(2)
