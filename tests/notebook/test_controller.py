"""The controller of `recell run` and its cell process: crashes, signals, standard streams and restarts."""

import contextlib
import json
import os
import pty
import select
import signal
import subprocess
import sys

import psutil
import pytest

from recell.notebook import events
from recell.notebook.controller.protocol import SIGNAL_BYTES, read_event_batches, write_message
from recell.notebook.controller.terminal import Terminal
from recell.notebook.records import Message
from tests.support.cluster import wait_until
from tests.support.notebooks import Project

# Writes the id of the cell process, after which a test may signal the run.
REPORT_START = "import os, pathlib, time; pathlib.Path(LOGS, 'pid').write_text(str(os.getpid()))\n"
WAITING_CELL = f"""import time
try:
    {REPORT_START}    print('waiting')
    time.sleep(600)
finally:
    time.sleep(0.5)  # A second signal would end this.
    print('cleaned up')"""


@pytest.fixture
def project(cluster, tmp_path):
    return Project(tmp_path)


class BackgroundRun:
    def __init__(self, project, process):
        self.project, self.process = project, process

    def wait_for_cell_process(self):
        path = self.project.log_directory / "pid"
        wait_until(lambda: path.exists() and path.read_text())
        return psutil.Process(int(path.read_text()))

    def read_file(self, name):
        return json.loads((self.project.log_directory / name).read_text())

    def list_statuses(self):
        return [cell["status"] for cell in self.read_file("report.json")["cells"]]

    def get_text(self, index):
        outputs = self.read_file("output.ipynb")["cells"][index - 1]["outputs"]
        return "".join(output.get("text", "") for output in outputs)


@contextlib.contextmanager
def start_run(project, cells, prefix=(), **options):
    """Start `recell run` in a session of its own. The cells can use LOGS, an ignored directory."""
    logs = project.log_directory
    project.write_notebook([cell.replace("LOGS", repr(str(logs))) for cell in cells])
    arguments = ["--name", project.name, "-o", logs / "output.ipynb", "--report", logs / "report.json"]
    streams = {"stdin": subprocess.DEVNULL, "stdout": subprocess.PIPE, "stderr": subprocess.PIPE}
    with subprocess.Popen(
        [*prefix, sys.executable, "-P", "-m", "recell", "run", project.notebook_path, *arguments],
        env=os.environ | project.environment,
        cwd=project.directory,
        start_new_session=True,
        # A background job of a shell script inherits SIGINT as ignored.
        preexec_fn=lambda: signal.signal(signal.SIGINT, signal.default_int_handler),
        text=True,
        **(streams | options),
    ) as process:
        try:
            yield BackgroundRun(project, process)
        finally:
            with contextlib.suppress(ProcessLookupError):
                os.killpg(process.pid, signal.SIGKILL)


def has_exited(process):
    try:
        return process.status() == psutil.STATUS_ZOMBIE
    except psutil.NoSuchProcess:
        return True


@pytest.mark.parametrize(
    ("statement", "cause"),
    [
        ("os.kill(os.getpid(), 9)", "was killed by signal 9 (Killed), probably for lack of memory"),
        ("ctypes.string_at(0)", "was killed by signal 11 (Segmentation fault)"),
        ("os._exit(0)", "exited with status 0"),
        ("os._exit(3)", "exited with status 3"),
    ],
)
def test_death_of_the_cell_process_names_the_cell_and_the_cause(project, statement, cause):
    first_cell = "import ctypes, os\nx = 1\nprint(x)"
    result = project.run([first_cell, f"print('partial')\n{statement}", "x"], exit_code=1)
    message = f"The process of cell 2 {cause}"
    assert f"Error: {message}" in result.process.stderr
    assert (result.statuses, result.texts) == (["executed", "failed", "skipped"], ["1\n", "partial\n", ""])
    assert message in result.report["cells"][1]["error"] and message in result.outputs[1][-1]["evalue"]
    project.check([first_cell, "x + 1"], executed=[2])


def test_last_native_output_and_the_line_of_a_crash_are_shown_once(project):
    statements = ["os.write(2, b'early\\n')", "print(1, file=sys.stderr)", "os.write(2, b'last\\n')"]
    result = project.run(["\n".join(["import os, sys", *statements, "os.abort()"])], exit_code=1)
    for text in (result.process.stderr, result.outputs[0][0]["text"]):
        assert text.startswith("early\n1\nlast\nFatal Python error: Aborted") and "line 6 in <module>" in text


def test_report_holds_an_error_that_is_not_unicode(project):
    result = project.run(["import os\nraise ValueError(os.fsdecode(b'\\xff'))"], exit_code=1)
    assert result.report["cells"][0]["error"] == "ValueError: \udcff"


def test_death_is_reported_while_a_fork_of_the_cell_process_lives(project):
    cell = "import os, time\nif not os.fork():\n    time.sleep(600)\nos._exit(1)"
    with start_run(project, [cell]) as run:
        assert run.process.wait(60) == 1
        assert run.list_statuses() == ["failed"]


def test_crash_in_an_exit_handler_fails_the_run(project):
    result = project.run(["import atexit, ctypes\natexit.register(ctypes.string_at, 0);"], exit_code=1)
    assert "After the run, the cell process was killed by signal 11" in result.process.stderr
    assert result.statuses == ["executed"]


@pytest.mark.parametrize("send_signal", [os.kill, os.killpg])
def test_cell_receives_an_interrupt_once(project, send_signal):
    with start_run(project, ["x = 1", WAITING_CELL]) as run:
        run.wait_for_cell_process()
        send_signal(run.process.pid, signal.SIGINT)
        stdout, stderr = run.process.communicate(timeout=60)
        assert run.process.returncode == 1 and "Interrupted" in stderr
        assert stdout.endswith("cleaned up\n") and run.get_text(2) == stdout


@pytest.mark.parametrize("send_signal", [os.kill, os.killpg])
@pytest.mark.parametrize("number", [signal.SIGTERM, signal.SIGUSR1])
def test_handler_of_a_cell_runs_once(project, send_signal, number):
    cell = f"""import signal
numbers = []
signal.signal({number:d}, lambda number, frame: numbers.append(number))
{REPORT_START}while not numbers: pass
time.sleep(0.5)
print(numbers)"""
    with start_run(project, [cell]) as run:
        run.wait_for_cell_process()
        send_signal(run.process.pid, number)
        assert (run.process.communicate(timeout=60)[0], run.process.returncode) == (f"[{number:d}]\n", 0)


def test_full_disk_for_standard_output_fails_the_run_at_its_end(project):
    cells = ["print('x' * 100_000)", "print(2)"]
    with open("/dev/full", "w") as full_device, start_run(project, cells, stdout=full_device) as run:
        _, stderr = run.process.communicate(timeout=60)
        assert run.process.returncode == 1 and "Traceback" not in stderr
        assert stderr.endswith("Error: Cannot write to standard output: No space left on device\n")
        assert (run.list_statuses(), run.get_text(2)) == (["executed", "executed"], "2\n")


@pytest.mark.parametrize("number", [signal.SIGTERM, signal.SIGHUP])
def test_terminated_run_writes_its_files_and_dies_of_the_signal(project, number):
    with start_run(project, ["print(1)", WAITING_CELL]) as run:
        cell_process = run.wait_for_cell_process()
        run.process.send_signal(number)
        _, stderr = run.process.communicate(timeout=60)
        assert run.process.returncode == -number and has_exited(cell_process)
        assert f"cell 2 was killed by signal {number:d}" in stderr
        assert (run.list_statuses(), run.get_text(1)) == (["executed", "failed"], "1\n")


def test_terminated_run_exits_although_nobody_reads_its_output(project):
    with start_run(project, [f"{REPORT_START}while True: print('x' * 10_000)"]) as run:
        cell_process = run.wait_for_cell_process()
        select.select([run.process.stdout], [], [], 60)
        wait_until(lambda: {cell_process.status(), psutil.Process(run.process.pid).status()} == {"sleeping"})
        run.process.terminate()
        assert run.process.wait(60) == -signal.SIGTERM
        assert run.list_statuses() == ["failed"]


def test_cell_can_handle_a_signal_and_nohup_is_respected(project):
    handler = (
        "import signal\nnumbers = []\nsignal.signal(signal.SIGTERM, lambda *item: numbers.append(item[0]))\n"
    )
    cell = f"{handler}{REPORT_START}while not numbers: time.sleep(0.01)\nprint(numbers)"
    with start_run(project, [cell], prefix=["nohup"]) as run:
        run.wait_for_cell_process()
        os.killpg(run.process.pid, signal.SIGHUP)
        run.process.terminate()
        assert (run.process.communicate(timeout=60)[0], run.process.returncode) == ("[15]\n", 0)


def test_cell_process_dies_with_the_controller_while_it_holds_the_gil(project):
    with start_run(project, [f"import ctypes\n{REPORT_START}ctypes.PyDLL(None).sleep(600)"]) as run:
        cell_process = run.wait_for_cell_process()
        assert cell_process.pid != run.process.pid
        run.process.kill()
        wait_until(lambda: has_exited(cell_process))


def test_cell_reads_standard_input(project):
    with start_run(project, ["print(input().upper())"], stdin=subprocess.PIPE) as run:
        assert run.process.communicate("text\n", timeout=60)[0] == "TEXT\n"


@pytest.mark.parametrize(
    "expressions",
    [
        ["sys.stdin.readline()", "input()", "next(sys.stdin)", "sys.stdin.read()"],
        ["os.read(0, 2).decode()", "next(sys.stdin.buffer).decode()", "sys.stdin.buffer.read().decode()"],
        ["open(0, closefd=False).read()"],
        ["open('/dev/stdin').read()"],
    ],
)
def test_cells_that_read_standard_input_get_new_input(project, expressions):
    cells = ["import os, sys", *(f"print({expression}.strip())" for expression in expressions)]
    for character in "ab":
        text = f"{character}\n" * len(expressions)
        with start_run(project, cells, stdin=subprocess.PIPE) as run:
            assert run.process.communicate(text, timeout=60)[0] == text


def test_cells_that_leave_standard_input_unread_are_restored(project):
    cells = [
        "import subprocess, sys\nsubprocess.run(['true']).returncode",
        "stream = sys.stdin\nstream.isatty(), stream.fileno(), stream.encoding, stream.read(0)",
        "!true",
    ]
    for status in ("executed", "restored"):
        with start_run(project, cells, stdin=subprocess.PIPE) as run:
            run.process.communicate(status, timeout=60)
            assert run.list_statuses() == [status] * len(cells)


@pytest.mark.parametrize("redirection", ['exec "$@" <"$0"', 'cat "$0" | "$@"'])
@pytest.mark.parametrize(
    "source",
    [
        "import subprocess\nsubprocess.run(['cat']);",
        "import ctypes\nprint(chr(ctypes.CDLL(None).getchar()), end='')",
    ],
)
def test_only_the_cell_whose_native_code_reads_standard_input_executes(project, redirection, source):
    path = project.log_directory / "input.txt"
    for text, status in [("a", "executed"), ("b", "restored")]:
        path.write_text(text)
        with start_run(project, ["!true", source, "!true again"], ["sh", "-c", redirection, path]) as run:
            assert run.process.communicate(timeout=60)[0] == text
            assert run.list_statuses() == [status, "executed", status]


def test_cell_that_reads_from_the_buffer_of_libc_executes(project):
    cells = [f"import ctypes\nprint(chr(ctypes.CDLL(None).getchar()), end={end!r})" for end in "-."]
    for text in ("ab", "ac"):
        with start_run(project, cells, stdin=subprocess.PIPE) as run:
            assert run.process.communicate(text, timeout=60)[0] == f"{text[0]}-{text[1]}."


def test_program_that_inherits_standard_input_gets_new_input(project):
    for text in ("first", "second"):
        with start_run(
            project, ["import subprocess\nsubprocess.run(['cat']);"], stdin=subprocess.PIPE
        ) as run:
            assert run.process.communicate(text, timeout=60)[0] == text


def test_closed_standard_input_is_empty(project):
    prefix = ["sh", "-c", 'exec "$@" <&-', "sh"]
    with start_run(project, ["import sys\nsys.stdin.read()"], prefix) as run:
        assert run.process.communicate(timeout=60)[0] == "''\n"


def test_terminal_shows_a_prompt_and_progress_and_sends_one_interrupt(project):
    master, slave = pty.openpty()
    transcript = bytearray()

    def wait_for_text(text):
        while text not in transcript:
            assert select.select([master], [], [], 60)[0], transcript
            transcript.extend(os.read(master, 4096))

    # A session leader acquires the first terminal that it opens.
    prefix = ["sh", "-c", f'exec "$@" <>{os.ttyname(slave)} >&0 2>&0', "sh"]
    try:
        with start_run(project, ["print(input('Name? ').upper())", WAITING_CELL], prefix) as run:
            wait_for_text(b"Name? ")
            os.write(master, b"ann\n")
            wait_for_text(b"ANN")
            wait_for_text(b"waiting")
            wait_for_text(b"[2/2] running for")
            os.write(master, b"\x03")
            wait_for_text(b"Interrupted")
            assert run.process.wait(60) == 1 and b"cleaned up" in transcript
    finally:
        os.close(master)
        os.close(slave)


def test_progress_is_not_shown_after_the_end_of_the_run(capfd):
    terminal = Terminal(1, shows_outputs=True)
    for event in (
        events.ProgressUpdated(1, "early"),
        events.RunEnded("interrupted"),
        events.ProgressUpdated(1, "late"),
    ):
        terminal.handle_event(event)
    terminal.flush_streams()
    assert capfd.readouterr().err == "[1/1] early\n"


def test_exit_handler_finds_the_output_notebook(project):
    cell = (
        "import atexit, os\natexit.register(lambda: print(os.path.exists(LOGS + '/output.ipynb')))\nprint(1)"
    )
    with start_run(project, [cell]) as run:
        assert run.process.communicate(timeout=60)[0] == "1\nTrue\n"


def test_events_survive_an_incomplete_line_and_an_interrupt_inside_a_line():
    reader, writer = os.pipe()
    event = events.OutputProduced(Message("stream", {"text": "\udc80\x03\n", "size": 2**70}))
    os.write(writer, b'\n{"event":"Notice","te')
    write_message(writer, event)
    os.write(writer, b'\n{"event":"Notice",' + SIGNAL_BYTES[signal.SIGUSR1] + b'"text":"a"}\n')
    write_message(writer, events.Notice("\udc80"))
    os.close(writer)
    received = [item for batch in read_event_batches(reader) for item in batch]
    os.close(reader)
    assert received == [
        events.SignalHandled(signal.SIGUSR1),
        event,
        events.Notice("a"),
        events.Notice("\udc80"),
    ]
