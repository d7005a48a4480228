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


def run_with_remote_check(project, cells, awaited_module, setup="", delay=0):
    """Run `cells`, with a check of data/ that ends `delay` s after `awaited_module` begins to import."""
    project.write_notebook(cells)
    launcher = f"""
import sys, threading, time
from recell.__main__ import main
from recell.tracing.observations.validation import Validator
{setup}
def find_changes(self, observations, original=Validator.find_changes):
    while "validation" in threading.current_thread().name and {awaited_module!r} not in sys.modules:
        time.sleep(0.01)
    time.sleep({delay} * ("validation" in threading.current_thread().name))
    return original(self, observations)

Validator.find_changes = find_changes
Validator._count_shared_files = lambda self, frames: b"data/" in bytes(frames[0]) and not print("remote")
main()
"""
    [notebook] = project.directory.glob("*.ipynb")
    return project.run_python("-c", launcher, "run", str(notebook)).stdout


def test_edited_cells_library_is_imported_while_workers_check_files(project):
    for index in range(600):
        project.write_file(f"data/{index}.txt", str(index))
    cells = [IMPORTS, "value = sum(int(open(f'data/{index}.txt').read()) for index in range(600))"]
    project.run(cells)
    cells.append("print(value, plt.rcParams['lines.linewidth'])")
    assert run_with_remote_check(project, cells, "matplotlib") == "remote\n179700 1.5\n"


@pytest.mark.parametrize("size", [3, 40])
def test_modules_of_variables_below_the_checked_cell_are_imported(project, size):
    project.write_file("data/size.txt", "3")
    cells = [
        "import scipy",
        "size = int(open('data/size.txt').read())",
        "from scipy.sparse import eye\nmatrix = eye(size)",
    ]
    project.run(cells)
    project.write_file("data/size.txt", str(size))
    output = run_with_remote_check(project, [*cells, "print(matrix.sum())"], "scipy.sparse")
    assert output.startswith("remote\n") and output.endswith(f"\n{size}.0\n")


def test_module_is_not_imported_before_the_setting_that_preceded_it(project):
    project.write_file("data/size.txt", "3")
    cells = [
        "import os, scipy, pandas",
        "size = int(open('data/size.txt').read())",
        "os.environ['SCIPY_ARRAY_API'] = '1'",
        "import scipy._lib._array_api as array_api",
    ]
    project.run(cells)
    cells.append("print(array_api.SCIPY_ARRAY_API, pandas.NA)")
    assert run_with_remote_check(project, cells, "pandas") == "remote\n1 <NA>\n"


def test_library_of_a_later_cell_is_imported_during_a_long_check(project):
    project.write_file("data/size.txt", "3")
    cells = ["import scipy, pandas", "size = int(open('data/size.txt').read())"]
    project.run(cells)
    cells += ["print(scipy.__name__)", "print(pandas.NA)"]
    assert run_with_remote_check(project, cells, "pandas") == "remote\nscipy\n<NA>\n"


def test_library_of_a_later_cell_does_not_delay_a_short_check(project):
    project.write_file("data/size.txt", "3")
    cells = ["import sys, scipy, pandas", "size = int(open('data/size.txt').read())"]
    project.run(cells)
    cells += ["print(scipy.__name__, 'pandas' in sys.modules)", "print(pandas.NA)"]
    setup = """
from recell.libraries.import_hooks import call_after_import
constants = {"LATER_IMPORT_DELAY": 600, "MIN_SLOW_IMPORT_DURATION": 0}
call_after_import("recell.notebook.runner", lambda module: vars(module).update(constants))
"""
    assert run_with_remote_check(project, cells, "scipy", setup, 2) == "remote\nscipy False\n<NA>\n"


@pytest.mark.parametrize(("suffix", "expected"), [("", "True"), ("; sys.setrecursionlimit(1234)", "False")])
def test_next_cells_library_is_imported_while_a_new_cell_is_saved(project, suffix, expected):
    project.run(["import sys, pandas"])
    project.write_notebook(["import sys, pandas", f"size = 3{suffix}", "print(size, pandas.NA)"])
    launcher = """
import sys
from recell.__main__ import main
from recell.notebook.cell_index import CellIndex

def save_contents(*arguments, original=CellIndex.save_contents):
    held_count = original(*arguments)
    print("pandas" in sys.modules, flush=True)
    return held_count

CellIndex.save_contents = save_contents
main()
"""
    project.environment |= {"RECELL_PRELOAD": "off"}
    output = project.run_python("-c", launcher, "run", str(project.notebook_path)).stdout
    assert next(word for word in output.split() if word in ("True", "False")) == expected
    assert "3 <NA>" in output


def test_deferred_import_is_exempt_from_collection_but_no_variable_is(project):
    project.environment |= {"RECELL_PRELOAD": "off"}
    imports = "import gc, weakref, pandas, matplotlib.pyplot as plt"
    project.run([imports])
    cells = [
        "pandas.NA\nprint(gc.get_freeze_count() > 50_000)",
        "class Node: pass\nnode = Node()\nnode.cycle = node",
        "plt.rcParams\nprint(gc.get_freeze_count() > 50_000, any(item is node for item in gc.get_objects()))",
    ]
    texts = project.run([imports, *cells]).texts
    assert (texts[1], texts[3]) == ("True\n", "True True\n")


def test_xarray_imports_dask_array_only_once_it_is_used(project):
    cells = ["import sys, numpy as np, xarray as xr", "field = xr.DataArray(np.ones(4))\nprint(field)"]
    assert project.run([*cells, "print('dask.array' in sys.modules)"]).texts[2] == "False\n"
    assert (
        project.run([cells[0], "xr.DataArray(np.ones(2)) + 1\nprint('dask' in sys.modules)"]).texts[1]
        == "False\n"
    )
    project.check([*cells, "print(field + 1, field.chunk(2).chunks, field.chunk(2).sum().compute())"])
    project.check(
        [*cells, "xr.DataArray(np.ones(2))\nimport dask\nprint(dask.array.ones(3).sum().compute())"]
    )
