"""The path of a log file is no input of the cells after the one that opens it."""

import pytest

from tests.support.notebooks import Project

pytestmark = pytest.mark.usefixtures("cluster")

IMPORTS = "import logging.handlers, time"


@pytest.mark.parametrize(
    "handler",
    ["logging.FileHandler(f'{time.time_ns()}.log')", "logging.handlers.RotatingFileHandler('run.log')"],
)
def test_colleague_restores_the_cells_below_a_log_file(tmp_path, handler):
    project = Project(tmp_path)
    project.run([IMPORTS, f"logging.basicConfig(handlers=[{handler}])", "total = sum(range(9))"])
    assert project.copy_for_colleague().run().executed == [2]


def test_restored_cell_logs_to_the_file_of_this_run(tmp_path):
    project = Project(tmp_path)
    project.run([IMPORTS, "logging.basicConfig(filename=f'{time.time_ns()}.log')", "logging.error('line')"])
    assert project.run().executed == [2]
    assert [path.read_text() for path in project.directory.glob("*.log")] == ["ERROR:root:line\n"] * 2


def test_one_of_two_logs_does_not_get_the_lines_of_the_other(tmp_path):
    project = Project(tmp_path)
    setup = (
        "logging.getLogger('a').addHandler(logging.FileHandler(f'{time.time_ns()}.log'))\n"
        "logging.getLogger('b').addHandler(logging.FileHandler('other.txt'))"
    )
    project.run([IMPORTS, setup, "logging.getLogger('a').error('line')"])
    project.run()
    assert [path.read_text() for path in project.directory.glob("*.log")] == ["line\n"] * 2
    assert (project.directory / "other.txt").read_text() == ""


def test_log_that_replaces_a_device_gets_the_lines(tmp_path):
    project = Project(tmp_path)
    for path in ("/dev/null", "run.log"):
        project.run([IMPORTS, f"logging.basicConfig(filename={path!r})", "logging.error('line')"])
    assert (project.directory / "run.log").read_text() == "ERROR:root:line\n"


def test_cell_that_reads_the_path_of_a_handler_gets_the_new_name(tmp_path, request):
    project, reader = Project(tmp_path), "print(logging.root.handlers[0].baseFilename[-5:])"
    for name in ("a.log", "b.log"):
        result = project.run([IMPORTS, f"logging.basicConfig(filename={name!r})", reader])
    request.applymarker(pytest.mark.xfail(strict=True, reason="a handler's path is no input"))
    assert result.texts[-1] == "b.log\n"
