"""Runs notebooks, scripts and commands in a temporary directory, with recell and with plain ipykernel as the reference.

In the reference, `recell.task` is a stub that calls the function in the same process.
"""

import contextlib
import dataclasses
import errno
import json
import os
import re
import shutil
import signal
import subprocess
import sys
import tempfile
import textwrap
import time
import traceback
from pathlib import Path

IS_CONTROL = "--control" in sys.argv
TIMEOUT = 240
# A cell that ends with this statement takes over 1 s, so recell counts it as expensive.
SLEEP = "\ntime.sleep(1.5)"
KERNEL_PROGRAM = """
import os, sys, nbclient, nbformat, traitlets.config
config = traitlets.config.Config({"KernelManager": {"transport": "ipc", "ip": os.path.dirname(sys.argv[2]) + "/k"}})
notebook = nbformat.read(sys.argv[1], 4)
try:
    nbclient.NotebookClient(notebook, kernel_name=sys.argv[3], timeout=200, config=config).execute()
except nbclient.exceptions.CellExecutionError:
    sys.exit(1)
finally:
    nbformat.write(notebook, sys.argv[2])
"""
TASK_STUB = """
from types import SimpleNamespace

def task(function):
    wrap_value = lambda value: SimpleNamespace(result=lambda: value)
    return SimpleNamespace(
        submit=lambda *arguments, **keywords: wrap_value(function(*arguments, **keywords)),
        map=lambda items, **keywords: wrap_value([function(item, **keywords) for item in items]),
    )
"""


class SetupError(Exception):
    """The scenario did not reach the state that it checks."""


@dataclasses.dataclass
class Run:
    """A top-to-bottom run of `cells`. `interface` is "run" (`recell run`), "kernel" (Jupyter) or "script" (python)."""

    cells: list[str]
    environment: dict[str, str] = dataclasses.field(default_factory=dict)
    directory: str = "."
    interface: str = "run"


@dataclasses.dataclass
class RunResult:
    exit_status: int
    output: str
    error: str
    log: str
    cell_statuses: list[str]

    def format_answer(self) -> str:
        return f"exit status {self.exit_status}: {self.error[-300:]}" if self.exit_status else self.output


class Site:
    """A project directory with its own HOME and RECELL_HOME, and therefore its own embedded cluster.

    `{root}` in a cell or an environment value stands for `root`. In a shell command it is $ROOT.
    """

    def __init__(self) -> None:
        self.root = Path(tempfile.mkdtemp(prefix="site-")).resolve()
        self.project = self.root / "project"
        self.cleanup = contextlib.ExitStack()
        inherited = {name: value for name, value in os.environ.items() if not name.startswith(("RECELL_", "XDG_"))}
        self.environment = inherited | {
            "HOME": str(self.root / "user"),
            "RECELL_HOME": str(self.root / "recell"),
            "RECELL_WORKERS": "2",
            "TMPDIR": str(self.root / "tmp"),
            "IPYTHONDIR": str(self.root / "user/.ipython"),
            **dict.fromkeys(
                ("JUPYTER_DATA_DIR", "JUPYTER_CONFIG_DIR", "JUPYTER_RUNTIME_DIR"), str(self.root / "jupyter")
            ),
            "PYTHONPATH": str(self.root / "site-packages"),
            "PYTHONHASHSEED": "0",
            **dict.fromkeys(("OMP_NUM_THREADS", "OPENBLAS_NUM_THREADS", "POLARS_MAX_THREADS"), "1"),
        }
        (self.root / "stub").mkdir()
        (self.root / "stub/recell.py").write_text(TASK_STUB)
        self.reset_directories()
        self.cleanup.callback(shutil.rmtree, self.root, ignore_errors=True)
        self.cleanup.callback(self.run_command, "recell", "cluster", "down")

    def reset_directories(self) -> None:
        for name in ("project", "tmp", "user", "archive", "site-packages"):
            shutil.rmtree(self.root / name, ignore_errors=True)
            (self.root / name).mkdir()

    def run_command(self, *arguments, directory=".", **environment) -> subprocess.CompletedProcess:
        environment = {name: str(value).replace("{root}", str(self.root)) for name, value in environment.items()}
        return subprocess.run(
            list(map(str, arguments)),
            cwd=self.project / directory,
            env=self.environment | environment,
            stdin=subprocess.DEVNULL,
            capture_output=True,
            text=True,
            timeout=TIMEOUT,
        )

    def require_command(self, *arguments, **environment) -> str:
        process = self.run_command(*arguments, **environment)
        if process.returncode:
            raise SetupError(f"{arguments} exited with {process.returncode}: {process.stdout}{process.stderr}")
        return process.stdout

    def run_shell(self, command: str) -> None:
        self.require_command("bash", "-ec", command, ROOT=self.root)

    def write_notebook(self, cells: list[str], directory: str = ".") -> list[str]:
        import nbformat

        sources = [textwrap.dedent(cell).strip().replace("{root}", str(self.root)) for cell in cells]
        nodes = [nbformat.v4.new_code_cell(source, id=f"cell-{index}") for index, source in enumerate(sources)]
        nbformat.write(nbformat.v4.new_notebook(cells=nodes), self.project / directory / "analysis.ipynb")
        return sources

    def execute_run(self, run: Run, uses_recell: bool = True) -> RunResult:
        sources = self.write_notebook(run.cells, run.directory)
        output_path, report_path = self.root / "output.ipynb", self.root / "report.json"
        for path in (output_path, report_path):
            path.unlink(missing_ok=True)
        environment = run.environment | ({} if uses_recell else {"PYTHONPATH": "{root}/stub:{root}/site-packages"})
        if run.interface == "script":
            (self.project / run.directory / "analysis.py").write_text("\n".join(sources))
            command = [sys.executable, "analysis.py"]
        elif uses_recell and run.interface == "run":
            command = ["recell", "run", "analysis.ipynb", "-q", "-o", output_path, "--report", report_path]
        else:
            command = [sys.executable, "-P", "-c", KERNEL_PROGRAM, "analysis.ipynb", output_path]
            command.append("recell" if uses_recell else "python3")
        process = self.run_command(*command, directory=run.directory, **environment)
        output, error = (
            process.stdout * (run.interface == "script"),
            process.stderr.strip().rpartition("\n")[2],
        )
        for cell in json.loads(output_path.read_text())["cells"] if output_path.exists() else ():
            for item in cell["outputs"]:
                if item.get("name") == "stdout":
                    output += "".join(item["text"])
                elif item["output_type"] == "error":
                    error = f"{item['ename']}: {item['evalue']}"
        statuses = (
            [cell["status"] for cell in json.loads(report_path.read_text())["cells"]] if report_path.exists() else []
        )
        return RunResult(process.returncode, re.sub("\r+\n", "\n", output).strip(), error, process.stderr, statuses)

    def require_run(self, run: Run, uses_recell: bool = True) -> RunResult:
        if (result := self.execute_run(run, uses_recell)).exit_status:
            raise SetupError(f"a run with uses_recell={uses_recell} failed: {result.error}")
        return result

    def apply_steps(self, steps: list, uses_recell: bool) -> list[RunResult]:
        """A step is a Run, a shell command, or a function of the site."""
        self.reset_directories()
        results = []
        for step in steps:
            if isinstance(step, Run):
                results.append(self.execute_run(step) if uses_recell else self.require_run(step, False))
            elif isinstance(step, str):
                self.run_shell(step)
            else:
                step(self)
        return results

    def mount_fuse(self, name: str, latency: float = 0.0) -> Path:
        """Mount `root/name-server` at `root/name`.

        While `root/name-quota` exists, creating a file gives EDQUOT. While `root/name-slow` exists, `stat` takes `latency` s.
        """  # noqa: E501
        path = self.root / name
        for directory in (path, Path(f"{path}-server")):
            directory.mkdir(exist_ok=True)
        server = subprocess.Popen([sys.executable, __file__, path, str(latency)])
        self.cleanup.callback(server.wait)
        self.cleanup.callback(server.kill)
        self.cleanup.callback(subprocess.run, ["umount", "--lazy", path])
        wait_until(path.is_mount)
        return path


def serve_fuse(mount_path: str, latency: float) -> None:
    import mfusepy

    source = f"{mount_path}-server"

    class Operations(mfusepy.Operations):
        use_ns = True

        def getattr(self, path, fh=None):
            time.sleep(latency if os.path.isfile(source + path) and os.path.exists(f"{mount_path}-slow") else 0)
            status = os.lstat(source + path)
            fields = {name: getattr(status, name) for name in ("st_mode", "st_ino", "st_nlink", "st_size")}
            return fields | {"st_mtime": status.st_mtime_ns, "st_ctime": status.st_ctime_ns}

        def readdir(self, path, fh):
            entries = os.scandir(source + path)
            return [(item.name, {"st_mode": item.stat().st_mode, "st_ino": item.inode()}, 0) for item in entries]

        def open(self, path, flags):
            return os.open(source + path, flags)

        def create(self, path, mode, fi=None):
            if os.path.exists(f"{mount_path}-quota"):
                raise OSError(errno.EDQUOT, path)
            return os.open(source + path, os.O_RDWR | os.O_CREAT, mode)

        def read(self, path, size, offset, fh):
            return os.pread(fh, size, offset)

        def write(self, path, data, offset, fh):
            return os.pwrite(fh, data, offset)

        def release(self, path, fh):
            os.close(fh)

        def truncate(self, path, length, fh=None):
            os.truncate(source + path, length)

        def chmod(self, path, mode):
            os.chmod(source + path, mode)

        def unlink(self, path):
            os.unlink(source + path)

        def rename(self, old, new):
            os.rename(source + old, source + new)

    mfusepy.FUSE(Operations(), mount_path, foreground=True, use_ino=True, attr_timeout=0, entry_timeout=0)


def install_library(name: str, source: str):
    """Return a step that installs the one-module distribution `name`."""

    def write_files(site: Site) -> None:
        (metadata := site.root / f"site-packages/{name}-1.0.dist-info").mkdir(exist_ok=True)
        (metadata / "METADATA").write_text(f"Metadata-Version: 2.1\nName: {name}\nVersion: 1.0\n")
        (metadata / "RECORD").write_text(f"{name}.py,,\n")
        (metadata.parent / f"{name}.py").write_text(textwrap.dedent(source))

    return write_files


def select_case(cases: dict):
    """Return the value of `cases` whose key is a command-line argument."""
    (option,) = cases.keys() & sys.argv
    return cases[option]


def enter_mount_namespace() -> None:
    if "--in-namespace" not in sys.argv:
        if subprocess.run(["unshare", "--mount", "true"]).returncode:
            sys.exit(2)
        os.execvp("unshare", ["unshare", "--mount", sys.executable, *sys.argv, "--in-namespace"])


def wait_until(predicate, timeout: float = 120) -> None:
    deadline = time.monotonic() + timeout
    while not predicate():
        if time.monotonic() > deadline:
            raise SetupError(f"condition not met within timeout={timeout} s")
        time.sleep(0.02)


def run_scenario(get_results) -> None:
    """`get_results(site)` returns the expected and the actual value."""
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    try:
        with (site := Site()).cleanup:
            expected, actual = get_results(site)
    except Exception:
        traceback.print_exc()
        sys.exit(2)
    print(f"expected: {expected!r}\nactual: {actual!r}")
    sys.exit(0 if expected == actual else 1)


def compare_with_reference(*steps, refusal_pattern: str = "") -> None:
    """Compare the standard output of each Run among `steps`.

    A run that fails with a message that matches `refusal_pattern` is right too, except under --control.
    """

    def get_results(site: Site):
        expected = [result.output for result in site.apply_steps(steps, uses_recell=False)]
        actual = []
        for answer, result in zip(expected, site.apply_steps(steps, uses_recell=True), strict=True):
            print(result.log[-1200:])
            may_be_refused = refusal_pattern and not IS_CONTROL and result.exit_status == 1
            is_refused = may_be_refused and re.search(refusal_pattern, result.error)
            if is_refused:
                print(f"The run was refused, which is accepted: {result.error[-300:]}")
            actual.append(answer if is_refused else result.format_answer())
        return expected, actual

    run_scenario(get_results)


def check_cell_is_restored(cells: list[str], edited_cell: str, index: int, shell_command: str = "") -> None:
    """Replace the last of `cells` with `edited_cell`. The cell `index`, counted from 1, must not run again."""

    def get_results(site: Site):
        site.run_shell(shell_command)
        edit = Run([*cells[:-1], edited_cell])
        site.require_run(Run(cells))
        result = site.require_run(edit)
        print(result.log)
        return (site.require_run(edit, False).output, "restored"), (
            result.output,
            result.cell_statuses[index - 1],
        )

    run_scenario(get_results)


if __name__ == "__main__":
    serve_fuse(sys.argv[1], float(sys.argv[2]))
