"""A cell depends on what a pool reads for it, also if an earlier cell started the pool's processes."""

import multiprocessing

import pytest

from tests.support.notebooks import Project
from tests.support.serialization import install_library

HELPERS = """
import importlib, os
def read_inputs(name): return os.environ.get('LEVEL'), importlib.import_module(name).value
def check_level(level): return level > 0
"""
BUSY_THREAD = """import threading, time
def poll_forever():
    while True: time.sleep(0.01)
threading.Thread(target=poll_forever, daemon=True).start()"""
CALLS = {
    "forkserver": (
        "with multiprocessing.get_context('forkserver').Pool(1) as pool_{index}:\n"
        "    print(pool_{index}.map({function}, [{argument}]))\ndel pool_{index}"
    ),
    "loky": "print({index}, joblib.Parallel(2)(joblib.delayed({function})({argument}) for _ in range(4)))",
}


@pytest.mark.parametrize("method", CALLS)
def test_later_cells_depend_on_the_variables_and_imports_of_a_pool(tmp_path, site_directory, cluster, method):
    install_library(site_directory, "solver", "1.0", "value = 1")
    project = Project(tmp_path)
    project.write_file("helpers.py", HELPERS)
    calls = [("abs", 1), ("helpers.read_inputs", "'solver'"), ("helpers.read_inputs", "'solver'")]
    cells = [
        "import helpers, joblib, multiprocessing",
        *(
            CALLS[method].format(index=index, function=function, argument=argument)
            for index, (function, argument) in enumerate(calls)
        ),
    ]
    project.check(cells)
    # Where "forkserver" is not the default, each worker may list the notebook's directory.
    if method in ("loky", multiprocessing.get_all_start_methods()[0]):
        project.write_file("notes.txt", "unrelated")
        project.copy_for_colleague().check([*cells, "print(1)"], executed=[5])
    project.check([*cells, "print(2)"], executed=[5])
    project.environment["LEVEL"] = "5"
    project.check()
    install_library(site_directory, "solver", "2.0", "value = 22")
    project.check()


@pytest.mark.parametrize("job_cells", [[], [BUSY_THREAD]], ids=["observed", "beside_a_thread"])
def test_cell_depends_on_the_imports_of_a_pool_that_a_replay_started(
    tmp_path, site_directory, cluster, job_cells
):
    install_library(site_directory, "solver", "1.0", "value = 1")
    project = Project(tmp_path)
    project.write_file("helpers.py", HELPERS)
    cells = [
        "import helpers, joblib",
        "values = (item for item in joblib.Parallel(2)(joblib.delayed(abs)(1) for _ in range(4)))",
    ]
    project.run(cells)
    call = CALLS["loky"].format(index="next(values)", function="helpers.read_inputs", argument="'solver'")
    assert 2 in project.run([*cells, *job_cells, call]).replayed
    install_library(site_directory, "solver", "2.0", "value = 22")
    project.check()


@pytest.mark.xfail(strict=True, reason="A worker's search for modules is taken for a listing by user code")
def test_new_file_does_not_rerun_a_pool_whose_directory_has_changed(tmp_path, cluster):
    project = Project(tmp_path)
    project.write_file("helpers.py", HELPERS)
    cells = [
        "import helpers, multiprocessing",
        CALLS["forkserver"].format(index=0, function="abs", argument=1),
        "open('output.txt', 'w').close()",
        CALLS["forkserver"].format(index=1, function="helpers.check_level", argument=1),
    ]
    project.run(cells)
    project.write_file("notes.txt", "unrelated")
    assert project.run().executed == []
