"""Work that survives an interrupt, a killed program or an error of the engine is not saved.

A fault occurs while the file "fault" exists. Its directory is ignored, so it is no input of the work.
"""

import contextlib
import platform
import subprocess
import sys

import pytest

from recell.tracing.hooks.caught_errors import memory_errors
from tests.fuzzing.campaign import create_project
from tests.notebook.test_jupyter_kernel import open_kernel, run_cells
from tests.support.cluster import RECELL_COMMAND, LocalCluster
from tests.support.kernel_restrictions import get_command_prefix
from tests.support.kernels import start_kernel
from tests.support.scenarios.collection import describe_unmet_requirement
from tests.support.serialization import install_library

IMPORTS = "import asyncio, contextlib, multiprocessing, os, recell, signal, subprocess, sys, time"
# `trigger()` is true once after each `inject_fault`.
FAULT_LIBRARY = """
import os, signal
def trigger():
    return os.path.exists({path!r}) and not os.remove({path!r})
def interrupt(count=1):
    for _ in range(count * trigger()):
        signal.raise_signal(signal.SIGINT)
"""
LAUNCHES = {
    "escape": "get_ipython().system('sh model.sh')",
    "system": "os.system('sh model.sh')",
    "run": "subprocess.run(['sh', 'model.sh'])",
    "shell status": "subprocess.run('sh model.sh; exit $?', shell=True)",
    "poll": "next(code for code in iter(subprocess.Popen(['sh', 'model.sh']).poll, '') if code is not None)",
}


@pytest.fixture
def project(cluster, tmp_path):
    project = create_project(tmp_path)
    path = str(project.log_directory / "fault")
    install_library(tmp_path / "site-packages", "faults", "1.0", FAULT_LIBRARY.format(path=path))
    project.write_file("model.sh", f"exec > rows.txt; echo 1; rm {path} 2>/dev/null && kill -9 $$; echo 2")
    return project


def inject_fault(project):
    (project.log_directory / "fault").touch()


def open_faulty_kernel(project, target, statement):
    """Start a kernel that executes `statement` before each call of `target`, a "module:Class.method"."""
    module_name, method = target.split(":")
    launcher = project.log_directory / "launcher.py"
    launcher.write_text(
        f"import faults, runpy, sys\nfrom recell.{module_name} import {method.split('.')[0]}\n"
        "from recell.formats.errors import ClusterUnavailableError\n"
        f"def call_with_fault(self, *arguments, original={method}):\n"
        f"    {statement}\n    return original(self, *arguments)\n"
        f"{method} = call_with_fault\n"
        "runpy.run_module(sys.argv.pop(1), run_name='__main__')"
    )
    names = {"RECELL_NAME": project.name, "JPY_SESSION_NAME": str(project.notebook_path)}
    return start_kernel(project.directory, project.environment | names, launcher=launcher)


def check_killed_program(project, statement, signal_name="SIGKILL"):
    inject_fault(project)
    result = project.run([IMPORTS, f"{statement};", "print(open('rows.txt').read().split())"])
    assert result.texts[2] == "['1']\n"
    assert project.run().texts[2] == "['1', '2']\n"
    assert f"killed by {signal_name}" in result.get_reason(2)
    assert project.run().executed == []


@pytest.mark.parametrize("launch", LAUNCHES)
def test_cell_whose_program_was_killed_executes_again(project, launch):
    check_killed_program(project, LAUNCHES[launch])


@pytest.mark.parametrize("launch", ["system", "run"])
def test_task_whose_program_was_killed_executes_again(project, launch):
    del project.environment["PYTHONPATH"]
    check_killed_program(
        project, f"recell.task(lambda: [COUNT('task'), {LAUNCHES[launch]}][0]).submit().result()"
    )


@pytest.fixture(params=["pidfd", "ptrace", "linux-6.1"])
def exit_observer(request, project, monkeypatch):
    """Each way in which the supervisor learns of an exit. The last has notifications, but no pidfd status."""
    if request.param == "ptrace":
        project.environment["RECELL_TRACER"] = "ptrace"
    elif request.param == "linux-6.1":
        if platform.machine() != "x86_64":
            pytest.skip("the restrictions are filters for x86-64")
        run_python, (_, *prefix) = project.run_python, get_command_prefix(request.param)
        monkeypatch.setattr(
            project,
            "run_python",
            lambda *arguments, **options: run_python(*prefix, sys.executable, "-P", *arguments, **options),
        )
    return request.param


@pytest.mark.parametrize("command", ["sh model.sh; true", "sh model.sh | cat"])
def test_killed_program_whose_status_the_shell_discards(project, command, exit_observer):
    check_killed_program(project, f"os.system({command!r})")


@pytest.mark.parametrize("restriction", ["none", "linux-6.1"])
def test_task_whose_shell_discards_the_status_executes_again(project, restriction, tmp_path):
    del project.environment["PYTHONPATH"]
    with contextlib.ExitStack() as stack:
        if restriction != "none":
            stack.callback((cluster := LocalCluster(tmp_path / "cluster")).destroy)
            options = ["cluster", "up", "--dir", cluster.path, "--stores", "1", "--workers", "1"]
            subprocess.run([*get_command_prefix(restriction), *RECELL_COMMAND, *options], check=True)
            project.environment["RECELL_CLUSTER"] = str(cluster.cluster_file)
        task = "recell.task(lambda: [COUNT('task'), os.system('sh model.sh; true')][0])"
        check_killed_program(project, f"{task}.submit().result()")


@pytest.mark.parametrize("name", ["TERM", "HUP", "XCPU"])
def test_program_that_stops_early_on_a_signal_and_succeeds_executes_again(
    project, name, exit_observer, request
):
    if exit_observer == "pidfd" and not describe_unmet_requirement("pidfd"):
        request.applymarker(
            pytest.mark.xfail(strict=True, raises=AssertionError, reason="a pidfd shows no signal")
        )
    source = (project.directory / "model.sh").read_text().replace("kill -9", f"kill -{name}")
    project.write_file("model.sh", f"trap 'exit 0' {name}; {source}")
    check_killed_program(project, "subprocess.run(['sh', 'model.sh'], check=True)", f"SIG{name}")


def test_cell_that_stops_early_on_sigterm_executes_again(project, exit_observer):
    cell = (
        "signals = []\nold = signal.signal(15, lambda *_: signals.append(1))\n"
        "signal.siginterrupt(15, False)\n"
        "if faults.trigger(): signal.raise_signal(15)\nsignal.signal(15, old); del old\nprint(len(signals))"
    )
    inject_fault(project)
    assert project.run([f"{IMPORTS}, faults", cell]).texts[1] == "1\n"
    assert project.run().texts[1] == "0\n"
    assert project.run().executed == []


# Each raises an error if `fails`, whatever the machine has.
EXHAUSTIONS = {
    "memory": "bytearray(2**60 * fails)",
    "numpy": "np.zeros(2**57 * fails)",
    "arrow": "pa.allocate_buffer(2**60 * fails)",
    "mapping": "mmap.mmap(-1, 2**60 * fails or 1).close()",
    "disk": "fails and pathlib.Path('/dev/full').write_text('a')",
    "thread": "threading.stack_size(2**50 * fails); (t := threading.Thread()).start(); t.join()",
}


@pytest.mark.parametrize(
    ("name", "call"),
    [*((name, "compute()") for name in EXHAUSTIONS), ("memory", "recell.task(compute).submit().result()")],
)
def test_work_that_catches_the_exhaustion_of_a_resource_executes_again(project, name, call):
    del project.environment["PYTHONPATH"]
    function = f"""def compute():
    COUNT('compute')
    fails = os.path.exists({str(project.log_directory / "fault")!r})
    try:
        {EXHAUSTIONS[name]}
    except Exception:
        return 'skipped'
    finally:
        {"threading.stack_size(0)" if name == "thread" else "pass"}
    return 'complete'"""
    imports = f"{IMPORTS}, mmap, pathlib, threading, numpy as np, pyarrow as pa"
    inject_fault(project)
    result = project.run([imports, function, f"print({call})"])
    assert result.texts[2] == "skipped\n" and "a resource ran out" in result.get_reason(3)
    (project.log_directory / "fault").unlink()
    assert project.run().texts[2] == "complete\n"
    assert project.run().counts == {}


def test_memory_error_counts_while_it_is_alive_and_after_its_release():
    counts = [memory_errors.get_count(), memory_errors.get_count()]
    errors = []
    for _ in range(40):  # More than the free list holds.
        with pytest.raises(MemoryError) as caught:
            bytearray(2**60)
        errors.append(caught.value)
    counts += [memory_errors.get_count(), memory_errors.get_count()]
    assert all(vars(error) == {} for error in errors)
    with contextlib.suppress(MemoryError):
        bytearray(2**60)
    counts.append(memory_errors.get_count())
    assert [count - counts[0] for count in counts] == [0, 0, 1, 1, 2]


def test_signals_that_are_part_of_the_work_do_not_prevent_reuse(project, exit_observer):
    project.run(
        [
            IMPORTS,
            "with subprocess.Popen(['sleep', '600']) as process:\n    process.terminate()\ndel process",
            "subprocess.run(['bash', '-o', 'pipefail', '-c', 'yes | head -n 1']);",
            "os.system('exit 3');",
            "os.system('yes | head -n 1 > first.txt');",
            "os.system('sleep 0.2 & kill -STOP $!; kill -CONT $!; wait');",
        ]
    )
    assert project.run().executed == []


def test_program_that_is_terminated_during_a_system_call_does_not_prevent_reuse(project):
    cell = (
        "for _ in range(300):\n"
        "    with subprocess.Popen(['sleep', '600']) as process:\n"
        "        process.terminate()\n"
        "del process"
    )
    project.run([IMPORTS, cell])
    assert project.run().executed == []


@pytest.mark.parametrize(
    "statement",
    [
        "with contextlib.suppress(KeyboardInterrupt): faults.interrupt()",
        "old = signal.signal(2, lambda *_: None); faults.interrupt(); signal.signal(2, old); del old",
        "os.system('kill -INT $$' * faults.trigger());",
    ],
)
def test_hidden_interrupt_ends_the_run_and_is_not_saved(project, statement):
    setup = f"{IMPORTS}, faults\nsignal.signal(signal.SIGINT, signal.default_int_handler);"
    inject_fault(project)
    assert project.run([setup, statement, "print(1)"], exit_code=1).executed == [1, 2]
    assert project.run().executed == [2, 3]
    assert project.run().executed == []


def test_interrupt_that_a_library_turns_into_exit_fails_the_run_and_cancels_tasks(project):
    del project.environment["PYTHONPATH"]
    project.write_file("batch.py", "import signal, sys\nsignal.signal(signal.SIGINT, lambda *_: sys.exit())")
    cell = "ref = recell.task(lambda: time.sleep(600)).submit()\nsignal.raise_signal(signal.SIGINT)"
    assert "Interrupted" in project.run([f"{IMPORTS}, batch", cell], exit_code=1).process.stderr


def test_kernel_does_not_save_a_cell_that_caught_its_interrupt(project):
    cell = "count = 0\nwith contextlib.suppress(KeyboardInterrupt): faults.interrupt(); count = 6\ncount"
    with open_kernel(project) as kernel:
        inject_fault(project)
        executions = run_cells(kernel, project, [f"{IMPORTS}, faults", cell, cell])
    assert [item.text for item in executions[1:]] == ["0", "6"]
    assert "was interrupted" in executions[1].status_text


@pytest.mark.parametrize("handler", ["raise", "pass"])
def test_user_of_a_library_whose_replay_was_interrupted_is_not_saved(project, handler):
    install_library(project.root / "site-packages", "table", "1.0", "rows = []")
    writer = "table.rows.append(1)\ntry: faults.interrupt(); table.rows.append(2)\n"
    writer += f"except BaseException: {handler}"
    cells = ["import faults, table", writer, "print(table.rows)"]
    project.run(cells[:2])
    with open_kernel(project) as kernel:
        run_cells(kernel, project, cells[:2])
        inject_fault(project)
        query = project.instrument_cell(cells[2])
        kernel.execute_cell(query, expected_status="error")
        assert "Restart the kernel" in kernel.execute_cell(query).status_text
    assert project.run(cells).texts[2] == "[1, 2]\n"


@pytest.mark.parametrize("interrupt_count", [1, 2])
def test_interrupted_load_keeps_the_variable(project, interrupt_count):
    project.run(cells := ["rows = [1, 2]"])
    target = "notebook.variables.shared_indexes:SharedIndexes.attach_loaded_values"
    with open_faulty_kernel(project, target, f"faults.interrupt({interrupt_count})") as kernel:
        run_cells(kernel, project, cells)
        inject_fault(project)
        kernel.execute_cell(query := project.instrument_cell("rows"), expected_status="error")
        assert kernel.execute_cell(query).text == "[1, 2]"


def test_interrupt_waits_for_a_deferred_import(project):
    # This stands in for a deferred package. Like a native module, it cannot be initialized twice.
    source = "import faults\nassert not hasattr(faults, 'is_used')\nfaults.is_used = 1\nfaults.interrupt()\n"
    source += "del faults.is_used\nsize, __version__ = 3, '1.0'"
    install_library(project.root / "site-packages", "h5py", "1.0", source)
    (project.root / "site-packages/h5py-1.0.dist-info/METADATA").write_text("Name: h5py\nVersion: 1.0")
    project.run(cells := ["import h5py"])
    with open_kernel(project) as kernel:
        run_cells(kernel, project, cells)
        inject_fault(project)
        kernel.execute_cell(query := project.instrument_cell("h5py.size"), expected_status="error")
        assert kernel.execute_cell(query).text == "3"


def test_cell_that_catches_the_failure_of_a_load_is_not_saved(project):
    reader = "try: count = len(globals()['row' + 's'])\nexcept Exception: count = 0\nprint(count)"
    project.run(cells := ["rows = [1, 2]"])
    target = "notebook.interpreter_state:InterpreterState.take_replayed_values"
    with open_faulty_kernel(project, target, "if faults.trigger(): raise ClusterUnavailableError") as kernel:
        run_cells(kernel, project, cells)
        inject_fault(project)
        assert kernel.execute_cell(project.instrument_cell(reader)).text == "0\n"
    assert project.run([*cells, reader]).texts[1] == "2\n"


@pytest.mark.parametrize("statement", ["faults.interrupt()", "raise ClusterUnavailableError('outage')"])
def test_fault_during_the_upload_keeps_the_variables_of_a_cell_with_running_tasks(
    project, statement, request
):
    # The task outlives its kernel, and must not keep a slot of the shared cluster after this test.
    (path := project.log_directory / "running").touch()
    request.addfinalizer(path.unlink)
    cell = f"def block():\n    while os.path.exists({str(path)!r}): time.sleep(0.05)\n"
    cell += "rows = [1, 2]\nref = recell.task(block).submit()"
    with open_faulty_kernel(project, "notebook.cell_recorder:CellRecorder.save_values", statement) as kernel:
        inject_fault(project)
        assert run_cells(kernel, project, [IMPORTS, cell, "rows"])[2].text == "[1, 2]"


POLLED_TASK = """import concurrent.futures
@recell.task
def fetch_mean():
    COUNT('task')
    while os.path.exists({path!r}):
        time.sleep(0.01)
    return 14.2
def release_task():
    with contextlib.suppress(FileNotFoundError):
        os.remove({path!r})"""
POLLS = {
    "ref": ("fetch_mean.submit()", "future.done()"),
    "list": ("recell.RefList([fetch_mean.submit()])", "future.wait(0)"),
    "future": ("executor.submit(fetch_mean)", "future.done()"),
    "wait": ("executor.submit(fetch_mean)", "bool(concurrent.futures.wait([future], 0.01).done)"),
}


@pytest.mark.parametrize("gives_up", [True, False])
@pytest.mark.parametrize("poll", POLLS)
def test_cell_that_polls_is_saved_only_if_it_then_waits(project, poll, gives_up):
    del project.environment["PYTHONPATH"]
    inject_fault(project)
    submission, is_done = POLLS[poll]
    lines = [f"future = {submission}", f"print({is_done})", "release_task()"]
    lines += [] if gives_up else [f"while not {is_done}: time.sleep(0.01)", "future.result()"]
    cell = "\n    ".join(["with recell.Executor() as executor:", *lines]) + "\ndel executor, future"
    definitions = POLLED_TASK.format(path=str(project.log_directory / "fault"))
    assert project.run([IMPORTS, definitions, cell]).texts[2] == "False\n"
    assert project.run().executed == [3] * gives_up
