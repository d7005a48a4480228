"""A release of a core library that is newer than the tested ones keeps its reuse if it passes a self-test."""

import importlib.metadata
import subprocess
import sys

import pytest

from recell.libraries.core import TESTED_VERSIONS
from tests.support.notebooks import Project

pytestmark = pytest.mark.libraries

CELLS = [
    "import numpy as np",
    "values = np.arange(4.0).cumsum()",
    "limit = 2",
    "print(np.sum(values > limit))",
]
# It makes every process see a later release of numpy, in which `change` has been made.
NEXT_RELEASE = """
from recell.libraries.import_hooks import call_after_import
from recell.libraries import core
def change_numpy(numpy):
    {change}
call_after_import("numpy", change_numpy)
core.TESTED_VERSIONS["numpy"] = ((1, 0), (1, 1))
"""


def create_project(tmp_path, change):
    project = Project(tmp_path)
    (tmp_path / "site").mkdir()
    (tmp_path / "site/sitecustomize.py").write_text(NEXT_RELEASE.format(change=change))
    project.environment |= {"PYTHONPATH": str(tmp_path / "site"), "RECELL_HOME": str(tmp_path / "home")}
    project.environment["RECELL_IGNORE_PATHS"] += f":{tmp_path / 'site'}"
    return project


@pytest.mark.parametrize("package", TESTED_VERSIONS)
def test_installed_release_passes(package):
    command = [sys.executable, "-P", "-m", "recell.tracing.self_test", package]
    assert subprocess.check_output([*command, importlib.metadata.version(package)]).strip() == b""


def test_edit_replays_nothing_with_a_release_that_passes(cluster, tmp_path):
    project = create_project(tmp_path, "pass")
    assert project.run(CELLS).report["notices"] == []
    (marker_path,) = (tmp_path / "home/self-tests").iterdir()
    test_time = marker_path.stat().st_mtime_ns
    result = project.run([cell.replace("= 2", "= 4") for cell in CELLS])
    assert (result.executed, result.replayed, result.texts[-1]) == ([3, 4], [], "1\n")
    assert marker_path.stat().st_mtime_ns == test_time


def test_run_and_doctor_name_what_a_release_fails(cluster, tmp_path):
    project = create_project(tmp_path, "numpy.set_printoptions = lambda **options: None")
    cause = "`m.set_printoptions(precision=3)`: AssertionError: the changed option is not found"
    (notice,) = project.run(CELLS).report["notices"]
    assert notice.startswith("numpy ") and cause in notice
    assert cause in " ".join(project.run_command("doctor", exit_code=None).stdout.split())
    assert project.run([cell.replace("= 2", "= 4") for cell in CELLS]).replayed == [2]
