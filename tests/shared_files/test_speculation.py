"""An edit executes while the inputs above it are checked, and has no effect until they are confirmed.

The check is held up by a file whose status the mount does not return. Code shows how far it has come by
probing a name on the mount, which is a read.
"""

import contextlib
import json
import os
import signal
import socket
import subprocess
import sys
import time
from pathlib import Path

import pytest

from recell.tracing.seccomp.kernel import read_process_fields
from tests.support.cluster import wait_until
from tests.support.notebooks import Project, build_notebook
from tests.support.serialization import install_library

FILE_COUNT = 100
READ_INPUTS = """\
import ctypes, glob, os, pathlib, recell, socket, subprocess, sys

def report(label):
    os.path.exists(f"{mount}/progress/{{label}}")

total = sum(int(pathlib.Path(path).read_text()) for path in sorted(glob.glob("{mount}/data/*")))
"""
CHANGES = {
    "none": (lambda data: None, FILE_COUNT),
    "touched": (lambda data: (data / "1").write_text("1"), FILE_COUNT),
    "rewritten": (lambda data: (data / "1").write_text("5"), FILE_COUNT + 4),
    "added": (lambda data: (data / "new").write_text("7"), FILE_COUNT + 7),
    "removed": (lambda data: (data / "1").unlink(), FILE_COUNT - 1),
}
# Each creates or appends to the file `path`.
EFFECTS = {
    "append": "print(end='x', file=open(path, 'a'), flush=True)",
    "program": "subprocess.run(f'printf x >> {path}', shell=True, check=True)",
    "suppressed error": "ctypes.CDLL(None).system(f'printf x >> {path}'.encode())",
}


class Archive:
    """A notebook whose first cell has summed the files in `data`."""

    def __init__(self, mount, project, last_statement=""):
        self.mount, self.project, self.data = mount, project, mount.source / "data"
        for name in ("data", "progress"):
            (mount.source / name).mkdir()
        for index in range(FILE_COUNT):
            (self.data / str(index)).write_text("1")
        self._first_cell = READ_INPUTS.format(mount=mount.path) + last_statement
        self._write_notebook([])
        project.run()

    @contextlib.contextmanager
    def run_edit(self, *cells, exit_code=0, input_text=""):
        """Run with further `cells`. The check cannot finish within this context, which yields the process."""
        self._write_notebook(cells)
        project = self.project
        command = [sys.executable, "-P", "-m", "recell", "run", project.notebook_path, "--name", project.name]
        with (
            open(project.log_directory / "output", "w") as output,
            subprocess.Popen(
                [*command, "-o", project.log_directory / "output.ipynb"],
                env=os.environ | project.environment,
                stdin=subprocess.PIPE,
                stdout=output,
                stderr=output,
                text=True,
            ) as process,
        ):
            try:
                with contextlib.ExitStack() as pause:
                    pause.enter_context(self.mount.pause_requests("data/0"))
                    self.resume_check = pause.close
                    process.stdin.write(input_text)
                    process.stdin.close()
                    yield process
                assert process.wait(300) == exit_code, self.read_output()
            finally:
                process.kill()

    def wait_for_report(self, label):
        wait_until(lambda: self.mount.was_requested(f"progress/{label}"), timeout=120)

    def read_output(self):
        return (self.project.log_directory / "output").read_text()

    def list_results(self):
        return [line for line in self.read_output().splitlines() if line.startswith("result")]

    def read_effects(self):
        return {path.name: path.read_text() for path in self.project.root.glob("*/effect-*")}

    def _write_notebook(self, cells):
        sources = [f"{self.project.name!r}\n{cell}" for cell in (self._first_cell, *cells)]  # All are new.
        self.project.notebook_path.write_text(json.dumps(build_notebook(sources)))


@pytest.fixture
def archive(create_mount, cluster, tmp_path):
    return Archive(create_mount(), Project(tmp_path))


@pytest.mark.parametrize("change", CHANGES)
def test_cells_and_tasks_execute_during_the_check_and_show_only_confirmed_results(archive, change):
    apply_change, expected_total = CHANGES[change]
    apply_change(archive.data)
    history = archive.project.run_command("log", archive.project.name, "--json").stdout
    with archive.run_edit(
        "doubled = recell.task(lambda value: report('task') or 2 * value).submit(total).result()",
        "print('result', doubled); os.write(1, b'result %d\\n' % total)",
        "report(doubled)",
    ):
        archive.wait_for_report(2 * FILE_COUNT)
        assert archive.project.run_command("log", archive.project.name, "--json").stdout == history
        assert not any(word in archive.read_output() for word in ("result", "restored", "executed"))
    assert archive.list_results() == [f"result {2 * expected_total}", f"result {expected_total}"]
    assert ("[1/4] restored" in archive.read_output()) == (expected_total == FILE_COUNT)
    assert archive.project.run().statuses == ["restored"] * 4


@pytest.mark.parametrize("change", ["none", "rewritten"])
@pytest.mark.parametrize(
    ("effect", "directory", "caller"),
    [
        *((effect, ".", caller) for effect in EFFECTS for caller in ("cell", "task")),
        ("append", "../logs", "cell"),
        ("append", "../logs", "task"),
        ("append", ".", "nested task"),
        ("append", ".", "cell under ptrace"),
    ],
)
def test_effect_happens_once_and_with_confirmed_values(archive, change, effect, directory, caller):
    apply_change, expected_total = CHANGES[change]
    apply_change(archive.data)
    archive.project.environment |= {"RECELL_TRACER": "ptrace"} if "ptrace" in caller else {}
    calls = {
        "task": "recell.task(lambda: report('effect') or act(total)).submit().result()",
        "nested task": (
            "recell.task(lambda: report('effect') or recell.task(act).submit(total).result())"
            ".submit().result()"
        ),
    }
    with archive.run_edit(
        f"def act(value):\n    path = f'{directory}/effect-{{value}}'\n    {EFFECTS[effect]}",
        calls.get(caller, "report('effect'); act(total)"),
    ):
        archive.wait_for_report("effect")
        assert not archive.read_effects()
    assert archive.read_effects() == {f"effect-{expected_total}": "x"}


def test_connection_waits_for_the_check(archive):
    CHANGES["rewritten"][0](archive.data)
    with socket.create_server(("127.0.0.1", 0)) as server:
        statement = f"socket.create_connection({server.getsockname()}).sendall(b'%d' % total)"
        with archive.run_edit(f"report('effect'); {statement}"):
            archive.wait_for_report("effect")
            time.sleep(0.5)
        with server.accept()[0] as connection:
            assert connection.recv(100) == b"%d" % (FILE_COUNT + 4)


def test_signal_waits_for_the_check(archive):
    CHANGES["rewritten"][0](archive.data)
    with subprocess.Popen(["sleep", "600"]) as target:
        try:
            with archive.run_edit(f"report('effect'); os.kill({target.pid}, 9 * (total == {FILE_COUNT}))"):
                archive.wait_for_report("effect")
                time.sleep(0.5)
            assert target.poll() is None
        finally:
            target.kill()


def test_call_that_keeps_the_gil_is_repeated_in_another_process(archive):
    cell = "report('effect'); print('result', ctypes.PyDLL(None).creat(b'effect-native', 0o644) > 0)"
    with archive.run_edit(cell) as process:
        archive.wait_for_report("effect")
        wait_for_main_thread_exit(process)
        assert not archive.read_effects()
    assert (archive.list_results(), archive.read_effects()) == (["result True"], {"effect-native": ""})


@pytest.mark.parametrize(
    "statement",
    [
        "while total == 100: pass",
        "assert total != 100",
        "import signal; signal.signal(14, lambda *_: None); signal.setitimer(0, 0.01 * (total == 100), 0.01)",
        "import resource; resource.setrlimit(resource.RLIMIT_NOFILE, (total * 10, total * 10))",
        "import threading; threading.Timer(0.1, os.write, [1, b'result\\n' * (total == 100)]).start()",
        "if total == 100: sys.exit(0)",
        "recell.task(lambda value: 1 / (value - 100)).submit(total).result()",
        "recell.task(lambda value: __import__('time').sleep(600 * (value == 100))).submit(total).result()",
    ],
)
def test_failure_on_outdated_values_is_not_shown(archive, statement):
    CHANGES["rewritten"][0](archive.data)
    with archive.run_edit(f"report(total)\n{statement}", "print('result', total)"):
        archive.wait_for_report(FILE_COUNT)
        time.sleep(0.5)
    assert archive.list_results() == [f"result {FILE_COUNT + 4}"]
    assert "Error" not in archive.read_output()


def test_long_task_is_repeated_before_it_is_denied_an_effect(archive):
    definition = (
        "from recell.execution.task_context import get_task_context\n"
        "@recell.task\n"
        "def write_late():\n"
        "    report('task')\n"
        "    __import__('time').sleep(600 * get_task_context().view.is_speculative)\n"
        "    pathlib.Path('effect-late').write_text('x')"
    )
    with archive.run_edit(definition, "write_late.submit().result()"):
        archive.wait_for_report("task")
    assert archive.read_effects() == {"effect-late": "x"}


def test_restored_cell_writes_its_files_only_with_confirmed_values(archive):
    writer = "pathlib.Path(f'effect-{total}').write_text('x')"
    with archive.run_edit(writer):
        pass
    (archive.project.directory / f"effect-{FILE_COUNT}").unlink()
    CHANGES["rewritten"][0](archive.data)
    with archive.run_edit(writer, "print('result')"):
        wait_until(lambda: "checking" in archive.read_output(), timeout=120)
    assert archive.read_effects() == {f"effect-{FILE_COUNT + 4}": "x"}


@pytest.mark.parametrize("submission", ["ThreadPoolExecutor().submit(write)", "recell.task(write).submit()"])
def test_timeout_does_not_expire_during_the_check(archive, submission):
    cell = (
        "from concurrent.futures import ThreadPoolExecutor\n"
        "write = lambda: pathlib.Path('effect-timed').write_text('x')\n"
        f"report('start'); future = {submission}\n"
        "try: future.result(timeout=0.01)\n"
        "except TimeoutError: report('timeout'); future.result()"
    )
    with archive.run_edit(cell):
        archive.wait_for_report("start")
        time.sleep(1)
        assert not archive.mount.was_requested("progress/timeout")
    assert archive.read_effects() == {"effect-timed": "x"}


@pytest.mark.parametrize("expression", ["open({!r})", "(line for line in list(open({!r})))"])
def test_value_rebuilt_from_a_changed_file_leaves_no_saved_cell(create_mount, cluster, tmp_path, expression):
    mount = create_mount()
    table = mount.source / "table"  # The paused request locks the directory "data".
    table.write_text("1")
    archive = Archive(mount, Project(tmp_path), f"size = len(open('{mount.path}/table').read())")
    definition = "lines = " + expression.format(f"{mount.path}/table")
    with archive.run_edit(definition):
        pass
    table.write_text("5")
    with archive.run_edit(definition, "print('result', next(lines))", "report('end')"):
        archive.wait_for_report("end")
    assert archive.list_results() == ["result 5"]
    table.write_text("1")
    assert archive.project.run().texts[2] == "result 1\n"


def test_run_that_loses_a_race_shows_only_the_winners_value(archive):
    colleague = Project(archive.project.root, "colleague")
    with archive.run_edit(
        "token = __import__('os').urandom(8).hex()", "print('result', token); report('end')"
    ):
        archive.wait_for_report("end")
        source = json.loads(archive.project.notebook_path.read_text())["cells"][1]["source"]
        colleague.notebook_path.write_text(json.dumps(build_notebook([source, "print('result', token)"])))
        expected = colleague.run().texts[1]
    assert archive.list_results() == expected.splitlines()


def test_cell_is_committed_at_the_confirmation(archive):
    script = f"import recell; print(recell.load_checkpoint({archive.project.name!r}).get('doubled'))"
    with archive.run_edit(
        "doubled = 2 * total", "report('loop')\n__import__('time').sleep(600)", exit_code=1
    ) as process:
        archive.wait_for_report("loop")
        archive.resume_check()
        wait_until(lambda: archive.project.run_python("-c", script).stdout == "200\n", timeout=120)
        process.send_signal(signal.SIGINT)


def test_restart_leaves_no_ptrace_supervisor(archive):
    archive.project.environment["RECELL_TRACER"] = "ptrace"
    CHANGES["rewritten"][0](archive.data)
    with archive.run_edit("report('cell')") as process:
        archive.wait_for_report("cell")
        tracer_id = read_process_fields(process.pid, "status")["TracerPid"]
        arguments = Path(f"/proc/{int(tracer_id)}/cmdline").read_text().split("\0")
        [staging_root] = (Path(item) for item in arguments if "recell-staging-" in item)
        assert staging_root.exists()
    wait_until(lambda: not staging_root.exists(), timeout=120)  # A supervisor removes it when it exits.


def test_standard_input_is_not_consumed(archive):
    with archive.run_edit("line = input()", "print('result', line)", input_text="typed\n") as process:
        wait_for_main_thread_exit(process)
    assert archive.list_results() == ["result typed"]


def test_named_pipe_is_not_consumed(archive):
    CHANGES["rewritten"][0](archive.data)
    os.mkfifo(path := archive.project.directory / "pipe")
    with open(path, "r+b", 0) as pipe:
        pipe.write(b"ab")
        with archive.run_edit("report('read'); print('result', open('pipe', 'rb', 0).read(1))"):
            archive.wait_for_report("read")
            time.sleep(0.5)
    assert archive.list_results() == ["result b'a'"]


def test_task_writes_no_outdated_value_to_a_file_that_an_import_opened(
    create_mount, create_cluster, tmp_path, monkeypatch
):
    log_path, site_directory = tmp_path / "logs" / "library.log", tmp_path / "site-packages"
    source = f"import os\nLOG = os.open({str(log_path)!r}, os.O_WRONLY | os.O_APPEND | os.O_CREAT)"
    install_library(site_directory, "audit_log", "1.0", source)
    monkeypatch.setenv("PYTHONPATH", str(site_directory), prepend=os.pathsep)
    monkeypatch.setenv("RECELL_CLUSTER", str(create_cluster(stores=1, workers=1).cluster_file))
    definition = (
        "@recell.task\n"
        "def log_value(value):\n"
        "    import audit_log\n"
        "    os.write(audit_log.LOG, b'%d ' % value)\n"
        "log_value.submit(0).result()"
    )
    archive = Archive(create_mount(), Project(tmp_path), definition)
    CHANGES["rewritten"][0](archive.data)
    with archive.run_edit("ref = log_value.submit(total); report('submitted'); ref.result()"):
        archive.wait_for_report("submitted")
        time.sleep(2)
    assert log_path.read_text().split() == ["0", str(FILE_COUNT + 4)]


@pytest.mark.parametrize("statement", ["while True: pass", "open('effect-held', 'w')"])
def test_interrupt_shows_nothing_unconfirmed(archive, statement):
    cells = ["print('result', total)", f"report('loop')\n{statement}"]
    with archive.run_edit(*cells, exit_code=1) as process:
        archive.wait_for_report("loop")
        process.send_signal(signal.SIGINT)
        wait_for_main_thread_exit(process)
    assert (
        "Interrupted" in archive.read_output() and not archive.list_results() and not archive.read_effects()
    )
    output_cells = json.loads((archive.project.log_directory / "output.ipynb").read_text())["cells"]
    assert not any(cell["outputs"] for cell in output_cells)


def test_crash_on_outdated_values_is_not_repeated(archive):
    CHANGES["rewritten"][0](archive.data)
    with archive.run_edit("if total == 100: os._exit(7)", "print(total)", exit_code=7) as process:
        wait_for_main_thread_exit(process)
    assert archive.project.run().texts[2] == f"{FILE_COUNT + 4}\n"


def wait_for_main_thread_exit(process):
    """An `exec` or exit cannot complete while another thread waits for the mount."""

    def has_exited():
        directory = Path(f"/proc/{process.pid}")
        with contextlib.suppress(ProcessLookupError):
            is_zombie = "(zombie)" in (directory / "status").read_text()
            return is_zombie or b"_RECELL_RESTART" in (directory / "environ").read_bytes()
        return False

    wait_until(has_exited, timeout=120)
