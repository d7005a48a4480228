"""Compares recell with plain ipykernel or Python, on the same steps."""

import dataclasses
import hashlib
import json
import os
import re
import shutil
import sys
import textwrap
from pathlib import Path

from tests.support.notebook_format import nbformat
from tests.support.scenarios.processes import PYTHON_MODULE_COMMAND, create_root, get_last_line
from tests.support.scenarios.script import IS_CONTROL, SetupError, exit_with_outcome, require_condition
from tests.support.scenarios.workspace import (
    Workspace,
    assign_new_ids,
    dedent_sources,
    run_in,
    write_notebook,
)

# A cell that ends with this statement takes over 1 s, so recell counts it as expensive.
SLEEP = "\ntime.sleep(1.5)"
KERNEL_PROGRAM = """
import os, sys
sys.modules["rfc3987_syntax"] = None  # See tests/support/notebook_format.py.
import nbclient, nbformat, traitlets.config
socket_prefix = os.path.dirname(sys.argv[2]) + "/k"
config = traitlets.config.Config({"KernelManager": {"transport": "ipc", "ip": socket_prefix}})
notebook = nbformat.read(sys.argv[1], 4)
# ipykernel sometimes logs a ZMQ error of its own, which must not enter the reference notebook's log file.
silencing = "--IPKernelApp.exec_lines=__import__('logging').getLogger('tornado.general').disabled = True"
arguments = [silencing] if sys.argv[3] == "python3" else []
try:
    nbclient.NotebookClient(
        notebook, kernel_name=sys.argv[3], timeout=200, config=config, extra_arguments=arguments
    ).execute()
except nbclient.exceptions.CellExecutionError:
    sys.exit(1)
finally:
    nbformat.write(notebook, sys.argv[2])
"""
# In a reference run, `recell.task` calls the function in the same process.
TASK_STUB = """
from types import SimpleNamespace

def task(function):
    wrap_value = lambda value: SimpleNamespace(result=lambda: value)
    return SimpleNamespace(
        submit=lambda *arguments, **keywords: wrap_value(function(*arguments, **keywords)),
        map=lambda items, **keywords: wrap_value([function(item, **keywords) for item in items]),
    )
"""


@dataclasses.dataclass
class Run:
    """A run of all `cells`. `interface` is "run" (`recell run`), "kernel" (Jupyter) or "script" (python)."""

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
    cell_outputs: dict[str, str]

    def format_answer(self) -> str:
        return f"exit status {self.exit_status}: {self.error[-300:]}" if self.exit_status else self.output


class ReferenceSite(Workspace):
    """A project with its own HOME and site-packages.

    `{root}` in a cell or an environment value stands for `root`. In a shell command it is $ROOT.
    """

    timeout = 240

    def __init__(self, root):
        super().__init__(root)
        self.environment = {
            name: value for name, value in self.environment.items() if not name.startswith("XDG_")
        }
        self.environment |= {
            "HOME": str(root / "user"),
            "RECELL_HOME": str(root / "recell"),
            "IPYTHONDIR": str(root / "user/.ipython"),
            "PYTHONPATH": str(root / "site-packages"),
            "PYTHONHASHSEED": "0",
            **dict.fromkeys(("OMP_NUM_THREADS", "OPENBLAS_NUM_THREADS", "POLARS_MAX_THREADS"), "1"),
        }
        (root / "stub").mkdir()
        (root / "stub/recell.py").write_text(TASK_STUB)
        self.reset_directories()

    def create_partner(self):
        partner = ReferenceSite(self.cleanup.enter_context(create_root()))
        self.cleanup.enter_context(partner.cleanup)
        return partner

    def reset_directories(self) -> None:
        for name in ("project", "tmp", "user", "archive", "site-packages"):
            shutil.rmtree(self.root / name, ignore_errors=True)
            (self.root / name).mkdir()

    def start_process(self, *arguments, cwd=None, **variables):
        variables = {name: str(value).replace("{root}", str(self.root)) for name, value in variables.items()}
        return super().start_process(*arguments, cwd=cwd, **variables)

    def run_shell(self, command: str) -> None:
        self.require_process("bash", "-ec", command, ROOT=self.root)

    def write_cells(self, run: Run) -> list[str]:
        sources = [source.replace("{root}", str(self.root)) for source in dedent_sources(run.cells)]
        write_notebook(self.directory / run.directory / "analysis.ipynb", sources)
        return sources

    def execute_run(self, run: Run, uses_recell: bool = True) -> RunResult:
        sources, directory = self.write_cells(run), self.directory / run.directory
        (output_path := self.root / "output.ipynb").unlink(missing_ok=True)
        options = {"cwd": directory, **run.environment}
        if not uses_recell:
            options["PYTHONPATH"] = "{root}/stub:{root}/site-packages"
        if run.interface == "script":
            (directory / "analysis.py").write_text("\n".join(sources))
            process = self.run_python("analysis.py", **options)
        elif uses_recell and run.interface == "run":
            process = self.run_with_report("analysis.ipynb", "-q", "-o", output_path, **options)
        else:
            kernel_name = "recell" if uses_recell else "python3"
            process = self.run_python(
                "-P", "-c", KERNEL_PROGRAM, "analysis.ipynb", output_path, kernel_name, **options
            )
        output, error = process.stdout * (run.interface == "script"), get_last_line(process.stderr)
        for cell in json.loads(output_path.read_text())["cells"] if output_path.exists() else ():
            for item in cell["outputs"]:
                if item.get("name") == "stdout":
                    output += "".join(item["text"])
                elif item["output_type"] == "error":
                    error = f"{item['ename']}: {item['evalue']}"
        return RunResult(
            process.returncode,
            re.sub("\r+\n", "\n", output).strip(),
            error,
            process.stderr,
            [cell["status"] for cell in getattr(process, "cells", [])],
            read_outputs(output_path) if output_path.exists() else {},
        )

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


class FileSite(ReferenceSite):
    """Records the outputs and the files after each run. Each run gives its cells new ids."""

    timeout, embedded_worker_count = 200, None

    def write_cells(self, run: Run) -> list[str]:
        write_notebook(self.directory / run.directory / "analysis.ipynb", assign_new_ids(run.cells))
        return run.cells

    def record_steps(self, steps: list[str | Run], uses_recell: bool) -> dict[str, object]:
        self.reset_directories()
        observations, run_count = {}, 0
        for step in steps:
            if isinstance(step, str):
                self.run_shell(step)
                continue
            result, run_count = self.execute_run(step, uses_recell), run_count + 1
            state = {"exit status": result.exit_status} | result.cell_outputs | read_files(self.directory)
            observations |= {f"run {run_count}, {key}": value for key, value in state.items()}
        return observations


class DaskProject(Workspace):
    """Runs cells that report values as `list_results` expects, with recell in `directory` or without it."""

    IMPORTS = "import os\nimport dask, dask.array as da, numpy as np, pandas as pd, xarray as xr, zarr"
    timeout, embedded_worker_count, recell_command = 240, 4, PYTHON_MODULE_COMMAND

    def __init__(self, root):
        super().__init__(root, "recell")
        self.plain_directory = root / "plain"
        self.plain_directory.mkdir()

    def run_plain(self, cells, directory=None):
        """Run `cells` as one script without recell, and return its results."""
        source = "\n".join([self.IMPORTS, *map(textwrap.dedent, cells)])
        return list_results(
            self.require_process(sys.executable, "-c", source, cwd=directory or self.plain_directory)
        )

    def write_inputs(self, source):
        """Run `source` without recell in both directories."""
        for directory in (self.directory, self.plain_directory):
            self.run_plain([source], directory)

    def run_notebook(self, cells, name="analysis"):
        self.write_notebook(f"{name}.ipynb", [self.IMPORTS, *cells])
        return list_results(self.run_command("run", f"{name}.ipynb"))


def list_results(process) -> list[str]:
    """Return the rest of each output line that starts with "RESULT", then the error of a failed process."""
    results = [
        line.removeprefix("RESULT").strip()
        for line in process.stdout.splitlines()
        if line.startswith("RESULT")
    ]
    if process.returncode:
        failures = [line[:260] for line in process.stderr.splitlines() if "failed in" in line]
        results.append(
            f"exit status {process.returncode}: {failures[-1] if failures else process.stderr[-300:]}"
        )
    return results


def read_files(root: Path) -> dict[str, str]:
    files = {}
    for path in sorted(root.rglob("*")):
        if "__pycache__" in path.parts or path.suffix == ".ipynb":
            continue
        if path.is_symlink():
            content = f"<link to {os.readlink(path)}>"
        elif path.is_dir():
            content = "<directory>"
        else:
            data = path.read_bytes()
            content = (
                data.decode() if len(data) < 200 and data.isascii() else hashlib.sha256(data).hexdigest()[:12]
            )
            content += " <executable>" if path.stat().st_mode & 0o100 else ""
        files[f"file {path.relative_to(root)}"] = content
    return files


def read_outputs(path: Path) -> dict[str, str]:
    outputs = {}
    for index, cell in enumerate(nbformat.read(path, 4).cells, 1):
        text = ""
        for output in cell.outputs:
            if output.output_type == "stream":
                text += output.text if output.name == "stdout" else ""
            elif output.output_type == "error":
                text += f"{output.ename}: {output.evalue}"
            else:
                text += output.data.get("text/plain", "")
        outputs[f"cell {index}"] = re.sub(r"0x[0-9a-f]{6,}", "0x", text.replace("\r\n", "\n"))
    return outputs


def install_library(name: str, source: str):
    """Return a step that installs the one-module distribution `name`."""

    def write_files(site: ReferenceSite) -> None:
        (metadata := site.root / f"site-packages/{name}-1.0.dist-info").mkdir(exist_ok=True)
        (metadata / "METADATA").write_text(f"Metadata-Version: 2.1\nName: {name}\nVersion: 1.0\n")
        (metadata / "RECORD").write_text(f"{name}.py,,\n")
        (metadata.parent / f"{name}.py").write_text(textwrap.dedent(source))

    return write_files


def compare_with_reference(*steps, refusal_pattern: str = "") -> None:
    """Compare the standard output of each Run among `steps`.

    A run that fails with a message that matches `refusal_pattern` is right too, except under --control.
    """

    def get_results(site: ReferenceSite):
        expected = [result.output for result in site.apply_steps(steps, uses_recell=False)]
        actual = []
        for answer, result in zip(expected, site.apply_steps(steps, uses_recell=True), strict=True):
            may_be_refused = refusal_pattern and not IS_CONTROL and result.exit_status == 1
            is_refused = may_be_refused and re.search(refusal_pattern, result.error)
            if is_refused:
                print(f"The run was refused, which is accepted: {result.error[-300:]}")
            actual.append(answer if is_refused else result.format_answer())
        return expected, actual

    run_in(ReferenceSite, get_results)


def check_cell_is_restored(cells: list[str], edited_cell: str, index: int, shell_command: str = "") -> None:
    """Replace the last of `cells` with `edited_cell`. Cell `index`, counted from 1, must not run again."""

    def get_results(site: ReferenceSite):
        site.run_shell(shell_command)
        edit = Run([*cells[:-1], edited_cell])
        site.require_run(Run(cells))
        result = site.require_run(edit)
        return (site.require_run(edit, False).output, "restored"), (
            result.output,
            result.cell_statuses[index - 1],
        )

    run_in(ReferenceSite, get_results)


def check_scenarios(scenarios: dict[str, list[str | Run]]) -> None:
    """After each run, compare the exit status, the outputs and the files with ipykernel's."""

    def get_differences():
        expected, actual = {}, {}
        for name, steps in scenarios.items():
            with create_root() as root, (site := FileSite(root)).cleanup:
                reference, observed = site.record_steps(steps, False), site.record_steps(steps, True)
            require_condition(not reference["run 1, exit status"], f"{name}: the first ipykernel run failed")
            for key in reference | observed:
                if reference.get(key) != observed.get(key):
                    expected[f"{name}: {key}"], actual[f"{name}: {key}"] = (
                        reference.get(key),
                        observed.get(key),
                    )
        return expected, actual

    exit_with_outcome(get_differences)
