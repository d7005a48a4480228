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


@pytest.mark.parametrize(
    "reader",
    [
        "print(logging.root.handlers[0].baseFilename[-5:])",
        "print(repr(logging.root.handlers[0]).split()[1][-5:])",
    ],
)
@pytest.mark.parametrize("delay", [False, True])
def test_only_the_cell_that_reads_the_path_of_a_handler_executes_after_a_rename(tmp_path, reader, delay):
    project = Project(tmp_path)
    for name in ("a.log", "b.log"):
        setup = f"logging.basicConfig(handlers=[logging.FileHandler({name!r}, delay={delay})])"
        result = project.run([IMPORTS, setup, reader, "logging.info('line')\ntotal = sum(range(9))"])
    assert (result.texts[2], result.executed) == ("b.log\n", [2, 3])


def test_colleague_restores_the_callers_of_a_function_that_compares_the_path(tmp_path):
    project = Project(tmp_path)
    setup = (
        "def get_logger():\n"
        "    logger = logging.getLogger('analysis')\n"
        "    if not any(item.baseFilename.endswith('run.log') for item in logger.handlers):\n"
        "        logger.addHandler(logging.FileHandler('run.log'))\n"
        "    return logger\n"
        "get_logger().error('start')"
    )
    project.run([IMPORTS, setup, "get_logger().error('line')\ntotal = sum(range(9))"])
    assert project.run().executed == [2]
    assert project.copy_for_colleague().run().executed == [2]
