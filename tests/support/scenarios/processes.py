"""Runs recell's commands and other programs with a private environment."""

import contextlib
import json
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import textwrap
import time
from pathlib import Path

from tests.support.scenarios.script import SetupError, require_condition

TIMEOUT_STATUS = 124
PYTHON_MODULE_COMMAND = (sys.executable, "-m", "recell")


class ProcessResult(subprocess.CompletedProcess):
    duration = 0.0

    def get_summary(self):
        """Return the last line of standard output, or a description of the failure."""
        prefix = f"exit status {self.returncode}: " if self.returncode else ""
        return prefix + get_last_line(self)[:600]


def get_last_line(output):
    """Return the last line of a text, or of a result's stdout, or of its stderr if the process failed."""
    if not isinstance(output, str):
        output = output.stderr if output.returncode else output.stdout
    return (output.strip().splitlines() or [""])[-1].strip()


@contextlib.contextmanager
def create_root():
    """Yield a temporary directory. Unlike pytest's, it is short enough for the paths of Unix sockets."""
    root = Path(tempfile.mkdtemp(prefix="recell-")).resolve()
    try:
        yield root
    finally:
        shutil.rmtree(root, ignore_errors=True)


def kill_process_group(process):
    if process.poll() is None:
        with contextlib.suppress(ProcessLookupError):
            os.killpg(process.pid, signal.SIGKILL)
        process.wait()


class ProcessRunner:
    """Keeps RECELL_HOME, TMPDIR and the directories of IPython and Jupyter in `state_directory`.

    A subclass has a `working_directory`. `cleanup` is an ExitStack that ends everything that was started.
    """

    timeout = 200
    # The exit status that a timeout gives. With None, it raises SetupError.
    timeout_status = None
    recell_command = ("recell",)
    stdin = subprocess.DEVNULL

    def __init__(self, root, state_directory=None):
        self.root, self.state_directory = root, state_directory or root
        self.home, self.ignored_directory = self.state_directory / "home", root / "ignored"
        for path in (self.ignored_directory, self.state_directory / "tmp"):
            path.mkdir(parents=True, exist_ok=True)
        self.environment = {
            name: value for name, value in os.environ.items() if not name.startswith("RECELL_")
        }
        self.environment |= {
            "RECELL_HOME": str(self.home),
            "RECELL_IGNORE_PATHS": str(self.ignored_directory),
            "TMPDIR": str(self.state_directory / "tmp"),
            "IPYTHONDIR": str(self.state_directory / "ipython"),
            **{
                f"JUPYTER_{name}_DIR": str(self.state_directory / "jupyter")
                for name in ("CONFIG", "DATA", "RUNTIME")
            },
        }
        self.cleanup = contextlib.ExitStack()

    def start_process(self, *arguments, cwd=None, log_file=None, **variables):
        """Start a process group. Its output goes to pipes, or to `log_file`."""
        process = subprocess.Popen(
            list(map(str, arguments)),
            cwd=cwd or self.working_directory,
            env=self.environment | {name: str(value) for name, value in variables.items()},
            stdin=self.stdin,
            stdout=log_file or subprocess.PIPE,
            stderr=log_file or subprocess.PIPE,
            text=True,
            errors="replace",
            start_new_session=True,
        )
        process.start_time = time.monotonic()
        self.cleanup.callback(kill_process_group, process)
        return process

    def start_logged_process(self, log_name, *arguments, **options):
        """Start a process that may write more than a pipe holds. `read_log` returns its output."""
        with open(self.root / f"{log_name}.log", "a") as log_file:
            return self.start_process(*arguments, log_file=log_file, **options)

    def read_log(self, log_name):
        return (self.root / f"{log_name}.log").read_text(errors="replace").replace(f"{self.root}/", "")

    def wait_for_process(self, process, timeout=None):
        timeout = self.timeout if timeout is None else timeout
        try:
            stdout, stderr = process.communicate(timeout=timeout)
            result = ProcessResult(process.args, process.returncode, stdout or "", stderr or "")
        except subprocess.TimeoutExpired as error:
            kill_process_group(process)
            stdout, stderr = ((data or b"").decode(errors="replace") for data in (error.stdout, error.stderr))
            stderr += f"\nno exit within timeout={timeout} s"
            if self.timeout_status is None:
                raise SetupError(f"{process.args}: {stdout[-1000:]}{stderr[-2000:]}") from None
            result = ProcessResult(process.args, self.timeout_status, stdout, stderr)
        result.duration = time.monotonic() - process.start_time
        # Scenarios poll `cluster status`.
        if "status" not in result.args:
            output = result.stderr[-1800:] + result.stdout[-600:]
            text = f"{' '.join(result.args)[:300]} -> {result.returncode}\n{output}"
            print("$", textwrap.indent(text.replace(f"{self.root}/", ""), "    ").strip(), flush=True)
        return result

    def run_process(self, *arguments, timeout=None, **options):
        return self.wait_for_process(self.start_process(*arguments, **options), timeout)

    def require_process(self, *arguments, **options):
        result = self.run_process(*arguments, **options)
        require_condition(
            not result.returncode, f"{arguments} exited with {result.returncode}: {result.stderr[-2000:]}"
        )
        return result

    def get_output(self, *arguments, may_fail=False, **options):
        """Return the stripped standard output. Unless `may_fail`, a failure raises SetupError."""
        return (self.run_process if may_fail else self.require_process)(*arguments, **options).stdout.strip()

    def run_python(self, *arguments, **options):
        return self.run_process(sys.executable, *arguments, **options)

    def get_python_output(self, *arguments, **options):
        return self.get_output(sys.executable, *arguments, **options)

    def run_command(self, *arguments, **options):
        return self.run_process(*self.recell_command, *arguments, **options)

    def require_command(self, *arguments, **options):
        return self.require_process(*self.recell_command, *arguments, **options)

    def read_json(self, *arguments):
        return json.loads(self.get_output(*self.recell_command, *arguments, "--json"))

    def run_with_report(self, *arguments, **options):
        """Return the result of `recell run`, with the cells of its report as `cells`."""
        report_path = self.state_directory / "report.json"
        report_path.unlink(missing_ok=True)
        result = self.run_command("run", *arguments, "--report", report_path, **options)
        result.cells = json.loads(report_path.read_text())["cells"] if report_path.exists() else []
        return result

    def list_notebooks(self):
        return sorted(notebook["name"] for notebook in self.read_json("list")["notebooks"])
