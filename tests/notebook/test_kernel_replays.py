"""A kernel cannot start again in a new process, so it has to replay every deterministic cell."""

import shutil

import pytest

from recell.notebook.cell_execution import MAX_SPECULATIVE_DURATION
from tests.fuzzing.campaign import create_project, encode_file
from tests.notebook.test_jupyter_kernel import open_kernel, run_cells
from tests.notebook.test_replay import EXPENSIVE

# No analysis predicts this read, so the replay starts while the cell is running.
LATE_READ = "print(list(globals()['item' + 's']))"
WRITER = "Path('level.txt').write_text('first')\nitems = (x for x in [Path('level.txt').read_text()])"


@pytest.fixture
def project(cluster, tmp_path):
    project = create_project(tmp_path)
    project.write_file("data.nc", encode_file("data.nc", "1"))
    return project


def restore_and_execute(project, saved_cells, new_cells):
    """Return the executions of `new_cells` in a kernel that has restored `saved_cells`."""
    project.run(saved_cells)
    with open_kernel(project) as kernel:
        executions = run_cells(kernel, project, [*saved_cells, *new_cells])
    assert {item.status for item in executions[: len(saved_cells)]} == {"restored"}
    return executions[len(saved_cells) :]


def find_refusal(project, saved_cells, new_cells):
    project.run(saved_cells)
    with open_kernel(project) as kernel:
        run_cells(kernel, project, [*saved_cells, *new_cells[:-1]])
        return kernel.execute_cell(new_cells[-1], expected_status="error").reply["evalue"]


@pytest.mark.parametrize("tracer", ["seccomp", "ptrace"])
def test_replay_in_a_running_cell_writes_privately_and_keeps_that_cell_observed(project, tracer):
    project.environment["RECELL_TRACER"] = tracer
    saved_cells = ["from pathlib import Path", WRITER]
    reader = (
        f"Path('level.txt').write_text(Path('a.txt').read_text())\n{LATE_READ}\n"
        "Path('copy.txt').write_text(Path('level.txt').read_text() + Path('b.txt').read_text());"
    )
    for name in "ab":
        project.write_file(f"{name}.txt", name)
    assert restore_and_execute(project, saved_cells, [reader])[0].text == "['first']\n"
    assert (project.directory / "copy.txt").read_text() == "ab"
    for name in ("level.txt", "copy.txt"):
        (project.directory / name).unlink()
    project.check([*saved_cells, reader], executed=[])
    for name in "ab":
        project.write_file(f"{name}.txt", name.upper())
        project.check(executed=[3], replayed=[2])


@pytest.mark.parametrize(
    ("start", "writer"),
    [
        (
            "threading.Thread(target=lambda: time.sleep(300), name='saver', daemon=True).start()",
            "thread saver",
        ),
        ("process = subprocess.Popen(['cat'], stdin=subprocess.PIPE)", "program cat"),
    ],
)
def test_replay_discards_no_files_of_concurrent_work(project, start, writer):
    saved_cells = ["import subprocess, threading, time\nfrom pathlib import Path", WRITER]
    assert writer in find_refusal(project, saved_cells, [f"{start}\n{LATE_READ}"])


@pytest.mark.parametrize(
    "statement",
    [
        "with tempfile.TemporaryDirectory() as path: open(path + '/part', 'w').close()",
        "descriptor, path = tempfile.mkstemp()\nos.close(descriptor); os.remove(path); del descriptor",
        "scratch = tempfile.TemporaryDirectory()\npath = scratch.name",
    ],
)
def test_replay_draws_the_saved_temporary_names(project, statement):
    saved_cells = ["import os, tempfile", f"{statement}\nitems = (x for x in [path, os.path.exists(path)])"]
    reader = "list(items) == [path, os.path.exists(path)]"
    assert restore_and_execute(project, saved_cells, [reader])[0].text == "True"


@pytest.mark.parametrize("is_removed", [False, True])
@pytest.mark.parametrize(
    "statement",
    [
        "with tempfile.TemporaryDirectory() as path: open(path + '/part', 'w').close()",
        "with tempfile.NamedTemporaryFile() as file: path = file.name; print(path)\ndel file",
    ],
)
def test_replay_gets_the_temporary_root_of_the_saved_execution(project, statement, is_removed):
    cells = ["import os, tempfile", f"{statement}\nitems = (x for x in [path])"]
    first_root, second_root = (project.root / name / "tmp" for name in ("job1", "job2"))
    for root in (first_root, second_root):
        root.mkdir(parents=True)
    project.environment["TMPDIR"] = str(first_root)
    project.run(cells)
    if is_removed:
        shutil.rmtree(first_root.parent)
    project.environment["TMPDIR"] = str(second_root)
    with open_kernel(project) as kernel:
        executions = run_cells(
            kernel, project, [*cells, "print(list(items) == [path], tempfile.gettempdir())"]
        )
    assert (executions[1].status, executions[2].text) == ("restored", f"True {second_root}\n")
    assert first_root.parent.exists() != is_removed


@pytest.mark.parametrize(
    "manager",
    [
        "contextlib.redirect_stdout(text), contextlib.redirect_stderr(text), capture_output() as captured",
        "warnings.catch_warnings(record=True, action='always') as caught",
        "decimal.localcontext(prec=3), np.errstate(all='raise'), np.printoptions(precision=2)",
        "pd.option_context('display.precision', 2)",
    ],
)
def test_replay_is_outside_the_blocks_of_the_running_cell(project, manager):
    cells = [
        "import contextlib, decimal, io, sys, warnings, numpy as np, pandas as pd\n"
        "from IPython.utils.capture import capture_output",
        "print('a'); print('b', file=sys.stderr); warnings.warn('c'); display(4)\n"
        "texts = (str(x) for x in [decimal.Decimal(1) / 3, np.ones(2) / [3, 0], repr(pd.Series([1 / 3]))])\n"
        "items = (x for x in list(texts))",
        f"text, caught, captured = io.StringIO(), [], None\nwith {manager}:\n"
        "    values = list(globals()['item' + 's'])\n"
        "print(values, text.getvalue(), caught, captured and (captured.outputs, captured.stdout))",
    ]
    project.write_notebook(cells)
    expected = project.run_reference()[-1]
    assert restore_and_execute(project, cells[:2], cells[2:])[0].text == expected
    project.check([*cells[:2], cells[2] + ";"], executed=[3], replayed=[2])


def test_replay_does_not_call_the_mock_of_the_running_cell(project):
    cells = ["import math\nfrom unittest import mock", "items = (x for x in [math.sqrt(4)])"]
    reader = f"with mock.patch('math.sqrt', lambda x: 0): {LATE_READ}; print(math.sqrt(4))"
    executions = restore_and_execute(project, cells, [reader, "print(math.sqrt(4))"])
    assert [item.text for item in executions] == ["[2.0]\n0\n", "2.0\n"]
    project.check([*cells, reader + "; print(1)"], executed=[3], replayed=[2])


def test_patch_that_outlasts_a_replay_stays_recorded(project):
    cells = ["import math", "items = (x for x in [math.cbrt(8)])"]
    project.run(cells)
    for value in (5, 6):
        project.check([*cells, f"math.cbrt = lambda x: {value}\n{LATE_READ}", "print(math.cbrt(8))"])


@pytest.mark.parametrize(
    "lookup",
    [
        "importlib.import_module(name)",
        "__import__(name)",
        "sys.modules[name]",
        "look_up(name)",
        "get_module(name)",
        "registry.get_module(name)",
        "import_table()[name]",
    ],
)
def test_library_that_is_looked_up_by_name_is_used(project, lookup):
    imports = "import importlib, sensors, sys\nname = 'sensors'\ndef look_up(name): return __import__(name)"
    imports += (
        "\ndef get_module(name): return sys.modules[name]"
        "\ndef import_table():\n    from sys import modules\n    return modules"
        "\nclass Registry:\n    def get_module(self, name): return sys.modules.get(name)"
        "\nregistry = Registry()"
    )
    reader = f"print({lookup}.measure(1))"
    assert restore_and_execute(project, [imports, "sensors.calibrate(2)"], [reader])[0].text == "2\n"
    project.check([imports, "sensors.calibrate(3)", reader])
    project.check([imports, "sensors.calibrate(3)", reader + ";"], executed=[3], replayed=[2])


@pytest.mark.parametrize(
    "definition",
    [
        "from sys import modules as table\ndef get_module(name): return table[name]",
        "def get_module(name, owner=sys): return owner.modules[name]",
        "get_module = lambda name: getattr(sys, 'modules')[name]",
        "from registry import get_module",
    ],
)
def test_module_table_is_reached_indirectly(project, definition):
    project.write_file("registry.py", "import sys\ndef get_module(name): return sys.modules[name]")
    imports, reader = f"import sensors, sys\n{definition}", "print(get_module('sensors').measure(1))"
    project.run([imports, "sensors.calibrate(2)", reader])
    project.check([imports, "sensors.calibrate(3)", reader])
    project.check([imports, "sensors.calibrate(3)", reader + ";"])


@pytest.mark.parametrize("lookup", ["sys.modules['settings']", "get_module('settings')"])
def test_local_module_that_is_looked_up_by_name_is_used(project, lookup):
    imports = "import settings, sys\ndef get_module(name): return sys.modules.get(name)"
    reader = f"print({lookup}.LEVELS)"
    for level in (1, 22):
        project.write_file("settings.py", f"LEVELS = [{level}]")
        project.check([imports, reader])
    cells = [imports, f"{lookup}.LEVELS.append(3)"]
    project.check([*cells, reader])
    project.check([*cells, "print(settings.LEVELS)"], executed=[3])


def test_second_attempt_at_a_failed_replay_repeats_no_library_change(project):
    cells = [
        "import os, sensors",
        "sensors.extend(10)\nitems = (x for x in [1, 2])",
        "level = next(items) + os.getpid()",
    ]
    project.run(cells)
    with open_kernel(project) as kernel:
        run_cells(kernel, project, cells)
        for _ in range(2):
            reply = kernel.execute_cell("next(items)", expected_status="error").reply
            assert "cannot be replayed" in reply["evalue"]
        assert kernel.execute_cell("sensors.measure(1)").text == "11"


@pytest.mark.parametrize(
    "change",
    ["sensors.extend(10 * int(os.path.getsize('level.txt')))", "sensors.extend(os.getpid())"],
)
def test_user_of_a_library_whose_replay_failed_is_not_saved(project, change):
    cells = ["import os, sensors", change]
    project.write_file("level.txt", "1")
    project.run(cells)
    with open_kernel(project) as kernel:
        run_cells(kernel, project, cells)
        project.write_file("level.txt", "22")
        kernel.execute_cell("sensors.measure(1)", expected_status="error")
        kernel.execute_cell(
            "level = sensors.measure(1)", expected_status="ok" if "getpid" in change else "error"
        )
    project.write_file("level.txt", "1")
    project.take_counts()
    with open_kernel(project) as kernel:
        run_cells(kernel, project, cells)
        status = "error" if "getpid" in change else "ok"
        assert kernel.execute_cell("level = sensors.measure(1)", expected_status=status).status != "restored"


def test_replay_needs_no_earlier_value_of_a_name_that_its_statement_binds(project):
    cells = ["source = (x for x in [1])", "for source in [[2]]: items = (x for x in source)"]
    project.run(cells)
    project.check([*cells, "print(*items)"], executed=[3], replayed=[2])


def test_replay_that_cannot_stay_private_overwrites_no_later_file(project):
    script = "Path('tool').write_text('#!/bin/sh'); Path('tool').chmod(0o700); subprocess.run('./tool');"
    cells = [
        "import subprocess\nfrom pathlib import Path",
        f"{WRITER}\n{script}",
        "Path('level.txt').write_text('later');",
    ]
    assert "Cell 2 cannot be replayed" in find_refusal(project, cells, ["next(items)"])
    assert (project.directory / "level.txt").read_text() == "later"
    project.check([*cells, "print(*items)"])


def test_replay_does_not_see_later_files_in_its_temporary_directory(project):
    cells = [
        "import os, tempfile\nscratch = tempfile.TemporaryDirectory()\n"
        "items = (x for x in os.listdir(scratch.name))",
        "open(scratch.name + '/part', 'w').close()",
    ]
    project.run(cells)
    project.check([*cells, "print(list(items))"])


@pytest.mark.parametrize(
    "expression",
    [
        "xr.apply_ufunc(lambda block: block + 1, opened, dask='parallelized')",
        "xr.open_dataset('data.nc', chunks=3).t.map_blocks(lambda block: block + 1)",
        "dask.delayed(lambda block: block + 1)(np.arange(6))",
    ],
)
def test_replay_may_give_a_graph_other_keys(project, expression):
    saved_cells = [
        "import dask, numpy as np, xarray as xr\nopened = xr.open_dataset('data.nc', chunks=2).t",
        f"lazy = {expression}\nitems = (x for x in [1])",
    ]
    reader = "next(items), int(lazy.sum().compute())"
    assert restore_and_execute(project, saved_cells, [reader])[0].text == "(1, 21)"


@pytest.mark.parametrize(
    "cell",
    [
        "lazy = dask.delayed(abs)(os.getpid())\nitems = (x for x in [1])",
        "lazy = dask.delayed(os.urandom)(8)\nitems = (x for x in [lazy[:]])",
    ],
)
def test_other_graph_or_one_that_an_unsaved_object_holds_is_refused(project, cell):
    assert "gives other values" in find_refusal(project, ["import dask, os", cell], ["next(items)"])


def test_replay_from_loaded_inputs_equals_an_execution_from_live_ones(project):
    saved_cells = [
        "import xarray as xr\ndataset = xr.open_dataset('data.nc')\ndataset.t.values[0] = 8",
        "dataset.attrs['level'] = 1\nitems = (x for x in [int(dataset.t[0])])",
    ]
    assert restore_and_execute(project, saved_cells, [LATE_READ])[0].text == "[8]\n"


@pytest.mark.parametrize("is_change_saved", [False, True])
@pytest.mark.parametrize(
    ("prefix", "change"),
    [(EXPENSIVE, "sensors.calibrate(5)"), (EXPENSIVE, "import sensors_patch"), ("", "import sensors_patch")],
)
def test_object_is_rebuilt_before_its_library_changes(project, prefix, change, is_change_saved):
    cells = [
        "import sensors",
        prefix + "items = (x for x in [0, sensors.measure(1)])",
        "next(items)",
        change,
        LATE_READ,
    ]
    saved_count = 3 + is_change_saved
    assert restore_and_execute(project, cells[:saved_count], cells[saved_count:])[-1].text == "[1]\n"


def test_second_import_of_a_patch_does_not_precede_the_replay_of_the_first(project):
    user = "sensors.calibrate(2)\nitems = (x for x in [sensors.measure(1)])"
    saved_cells = ["import sensors", user, "import sensors_patch", "import sensors_patch, os"]
    assert restore_and_execute(project, saved_cells, [LATE_READ])[0].text == "[2]\n"
    project.check([*saved_cells, "print(*items)"])


def test_long_cell_is_replayed_only_on_demand_and_never_after_its_library_changed(project):
    long_cell = f"time.sleep({MAX_SPECULATIVE_DURATION})\nitems = (x for x in [sensors.measure(1)])"
    cells = ["import sensors, time", long_cell, "sensors.calibrate(5)", LATE_READ]
    assert "kernel restart" in find_refusal(project, cells[:2], cells[2:])
    assert project.take_counts()[0] == [3]
    with open_kernel(project) as kernel:
        assert run_cells(kernel, project, cells)[-1].text == "[1]\n"


def test_unsaved_object_puts_no_expensive_cell_into_the_lineage_of_the_debugger(project):
    cells = [
        "import sqlite3\nfirst = sqlite3.connect(':memory:')",
        "items = (x for x in [1, 2])",
        EXPENSIVE + "first.execute('select 1');",
    ]
    for reader in ("next(items)", "list(items)"):
        project.take_counts()
        with open_kernel(project) as kernel:
            run_cells(kernel, project, [*cells, reader])
    assert project.take_counts()[0] == [2, 4]
