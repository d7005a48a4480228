"""The detection of caught errors reads the interpreter's state, whose layout differs between versions."""

import pytest

from tests.support.notebooks import Project

# Address 0 of a process is unmapped, so reading /proc/self/mem raises EIO.
CELL = "try:\n    open('/proc/self/mem').read()\nexcept OSError as error:\n    print(error.errno)"


@pytest.mark.libraries
def test_cell_that_catches_a_device_error_is_not_reused(cluster, tmp_path):
    project = Project(tmp_path)
    project.run([CELL])
    result = project.run()
    assert result.executed == [1] and "EIO" in result.get_reason(1)


def test_nothing_is_traced_if_errors_cannot_be_observed(tmp_path):
    source = (
        "from recell.tracing import tracer\n"
        "from recell.tracing.hooks import caught_errors\n"
        "caught_errors._find_subclass_table = dict\n"
        "print(tracer._create_tracer(None, None).transport)"
    )
    assert Project(tmp_path).run_python("-c", source).stdout == "None\n"
