"""A cell that waits for tasks performs the deferred imports of later cells, which leave no trace in it."""

import pytest

from tests.support.notebooks import Project

IMPORTS = "import numpy as np, matplotlib.pyplot as plt, recell, sys, time, warnings"
TASK = "@recell.task\ndef wait_and_double(value):\n    time.sleep(3)\n    return 2 * value"
PLOT = "print(plt.rcParams['lines.linewidth'], value, np.array([1 / 3]), np.random.rand())"


@pytest.fixture
def project(cluster, tmp_path):
    project = Project(tmp_path)
    project.run([IMPORTS, TASK])
    return project


def create_wait(project):
    return f"value = len(wait_and_double.submit({str(project.directory.parent.name)!r}).result())"


@pytest.mark.parametrize(
    ("prefix", "expected"), [("", "True\n"), ("with warnings.catch_warnings(): ", "False\n")]
)
def test_later_cells_library_is_imported_during_the_wait(project, prefix, expected):
    source = f"{prefix}{create_wait(project)}\nprint('matplotlib.pyplot' in sys.modules)"
    assert project.run([IMPORTS, TASK, source, PLOT]).texts[2] == expected


@pytest.mark.parametrize("statement", ["np.set_printoptions(precision=2)", "np.pi = 3"])
def test_changes_around_the_wait_are_restored(project, statement):
    source = f"np.random.seed(1)\n{statement}\n{create_wait(project)}\nprint(np.random.rand())"
    project.check([IMPORTS, TASK, source, PLOT])
    project.check([IMPORTS, TASK, source, f"{PLOT}\nprint(np.pi)"])


def test_waiting_cell_does_not_depend_on_the_imported_library(project):
    cells = [
        IMPORTS,
        TASK,
        "plt.rcParams['lines.linewidth'] = 2",
        create_wait(project),
        "print(plt.rcParams['lines.linewidth'])",
    ]
    project.run(cells[:3])
    project.check(cells)
    cells[2] = "plt.rcParams['lines.linewidth'] = 3"
    project.write_file("matplotlibrc", "font.size: 7")
    result = project.run(cells)
    assert (result.statuses[3], result.texts[4]) == ("restored", "3.0\n")


def test_edited_cells_library_is_imported_while_workers_check_files(project):
    for index in range(600):
        project.write_file(f"data/{index}.txt", str(index))
    cells = [IMPORTS, "value = sum(int(open(f'data/{index}.txt').read()) for index in range(600))"]
    project.run(cells)
    project.write_notebook([*cells, "print(value, plt.rcParams['lines.linewidth'])"])
    # The files count as remote, and their check ends only after the import has begun.
    launcher = """
import sys, threading, time
from recell.__main__ import main
from recell.tracing.validation import Validator

def find_changes(self, observations, original=Validator.find_changes):
    while "validation" in threading.current_thread().name and "matplotlib" not in sys.modules:
        time.sleep(0.01)
    return original(self, observations)

Validator.find_changes = find_changes
Validator._has_shared_files = lambda self, frames: print("remote") or True
main()
"""
    [notebook] = project.directory.glob("*.ipynb")
    assert project.run_python("-c", launcher, "run", str(notebook)).stdout == "remote\n179700 1.5\n"
