"""`load_checkpoint` of a variable that holds an object of a library."""

import pytest

from tests.fuzzing.campaign import create_project
from tests.notebook.test_replay import EXPENSIVE

HOLDER = "import sensors\nsettings = {'offsets': sensors.offsets}"


@pytest.fixture
def project(cluster, tmp_path):
    return create_project(tmp_path)


def load_settings(project, cell=None):
    program = f"import recell; print(recell.load_checkpoint({project.name!r}, {cell})['settings'])"
    process = project.run_python("-c", program, exit_code=None)
    return process.stdout.strip() or process.stderr


def test_object_has_the_changes_that_later_cells_made_through_the_library(project):
    changes = ["sensors.extend(1)", "sensors.calibrate(2)", "sensors.extend(3)", "import sensors_patch"]
    project.run([HOLDER, *changes])
    for cell, values in [(1, [0]), (3, [0, 1]), (5, [0, 1, 3])]:
        assert load_settings(project, cell) == str({"offsets": {"values": values}})


def test_new_holder_reruns_no_expensive_change_and_sees_it(project):
    change = EXPENSIVE + "sensors.extend(1)"
    project.run(["import sensors", change])
    assert project.run([HOLDER, change]).executed == [1]
    assert load_settings(project) == str({"offsets": {"values": [0, 1]}})


def test_object_that_became_unserializable_is_an_error(project):
    project.run([HOLDER, "sensors.extend(x for x in [1])"])
    assert "sensors, which cell 2 may have changed" in load_settings(project)
