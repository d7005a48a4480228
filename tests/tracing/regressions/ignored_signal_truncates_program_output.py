"""A signal that a cell's program ignores truncates its output, and the truncated result is saved.

Symptom: `python -u export.py | consumer` passes on 65,537 of 1,000,001 bytes. Every exit status is 0, there is no
notice, and later runs restore the result. `recell run` must give the result of a fresh run without recell.

Trigger: the program is blocked in a write to a full pipe when it gets a signal whose action is to ignore it.
  default   SIGCHLD: one of its child processes exits.
  --resize  SIGWINCH: the terminal of `recell run` is resized, which signals the foreground process group.
The control has no signal. PYTHONUNBUFFERED=1, which many container images set, is equivalent to `-u`.

Cause: ptrace was attached to every program. With `--ptrace`, as before Linux 6.15, it still is, and the bug is open. Linux
discards an ignored signal only if the receiver is untraced. In a tracee it interrupts the blocked call, so `write`
returns a short count, which Python's unbuffered `print` does not check. `epoll_wait` returns EINTR likewise.
"""

# cases: default --resize
# requires: pidfd

import os
import signal
import sys

from tests.support.scenarios.script import IS_CONTROL, require_equal, require_within
from tests.support.scenarios.workspace import TaskWorkspace, run_in

IS_RESIZE = "--resize" in sys.argv
SIZE = 1_000_000
WAIT_FOR_FILE = "until [ -e ../ignored/{} ]; do sleep 0.05; done"
CHILD = "" if IS_CONTROL or IS_RESIZE else f"subprocess.Popen({WAIT_FOR_FILE.format('signal')!r}, shell=True)"
EXPORT = f"import subprocess\n{CHILD}\nprint('x' * {SIZE})\n"
# Its first byte shows that the write has begun. It reads the remainder after the signal.
CONSUMER = """
import os, pathlib, sys, time
first_byte = os.read(0, 1)
pathlib.Path("../ignored/blocked").touch()
while not os.path.exists("../ignored/signal"):
    time.sleep(0.05)
time.sleep(3)
print(len(first_byte + sys.stdin.buffer.read()))
"""
CELL = 'import subprocess\nprint(subprocess.getoutput("python -u export.py | python consumer.py"))'


def get_byte_count(workspace, *command):
    for path in workspace.ignored_directory.iterdir():
        path.unlink()
    process = workspace.start_process(*command)
    require_within((workspace.ignored_directory / "blocked").exists, 100)
    if IS_RESIZE and not IS_CONTROL:
        os.killpg(process.pid, signal.SIGWINCH)
    (workspace.ignored_directory / "signal").touch()
    result = workspace.wait_for_process(process)
    require_equal(result.returncode, 0, "the exit status")
    return result.stdout.strip()


def run_scenario(workspace):
    if "--ptrace" in sys.argv:
        workspace.environment["RECELL_TRACER"] = "ptrace"
    workspace.write_file("export.py", EXPORT)
    workspace.write_file("consumer.py", CONSUMER)
    workspace.write_notebook("analysis.ipynb", [CELL])
    expected = get_byte_count(workspace, sys.executable, "-c", CELL)
    require_equal(expected, str(SIZE + 1), "the output of plain Python")
    first_output = get_byte_count(workspace, "recell", "run", "analysis.ipynb")
    return [expected] * 2, [first_output, workspace.get_output("recell", "run", "analysis.ipynb")]


run_in(TaskWorkspace, run_scenario)
