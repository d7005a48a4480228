"""A file that a task moved, or could not copy onto itself, stays an input."""

import os

import pytest

from tests.support.notebooks import Project

ARCHIVE_TASK = """import os, recell
from pathlib import Path
@recell.task
def archive_text(index):
    text = Path('inbox/a.txt').read_text()
    os.replace('inbox/a.txt', f'archive-{index}.txt')
    return text
"""


@pytest.fixture
def project(cluster, tmp_path):
    return Project(tmp_path)


@pytest.mark.parametrize("statement", ["", "os.rmdir('inbox')\nos.mkdir('inbox')"], ids=["file", "directory"])
def test_recreated_file_is_an_input_of_the_cell(project, statement):
    source = f"print(archive_text.submit(0).result())\n{statement}\nPath('inbox/a.txt').write_text('');"
    for text in ("first", "second"):
        project.write_file("inbox/a.txt", text)
        assert project.run([ARCHIVE_TASK, source]).texts[-1] == f"{text}\n"
        assert (project.directory / "archive-0.txt").read_text() == text


def test_file_that_the_cell_creates_for_each_task_is_no_input(project):
    source = (
        "for index in range(2):\n    Path('inbox/a.txt').write_text(str(index))\n"
        "    print(archive_text.submit(index).result())\nPath('inbox/a.txt').write_text('');"
    )
    (project.directory / "inbox").mkdir()
    assert project.run([ARCHIVE_TASK, source]).texts[-1] == "0\n1\n"
    result = project.run()
    assert result.executed == [], result.process.stderr


@pytest.mark.parametrize("function", ["copyfile", "copy2"])
@pytest.mark.parametrize("create_link", [os.symlink, os.link])
def test_caught_same_file_error_depends_on_the_link(project, function, create_link):
    cells = [
        "import contextlib, shutil, recell\n@recell.task\ndef copy_grid():\n"
        f"    with contextlib.suppress(shutil.SameFileError): shutil.{function}('grid.txt', 'copy.txt')",
        "copy_grid.submit().result()",
    ]
    destination = project.directory / "copy.txt"
    # Each case has its own input, so that it cannot reuse another case's successful copy.
    create_link(project.write_file("grid.txt", project.name), destination)
    project.run(cells)
    assert bool(project.run().executed) == (create_link is os.link)
    destination.unlink()
    destination.write_text("old")
    project.run()
    assert destination.read_text() == project.name
