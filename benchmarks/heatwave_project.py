"""The heatwave example, instrumented to count executions, with an uncached reference that uses no recell."""

import collections
import contextlib
import functools
import hashlib
import io
import json
import multiprocessing
import os
import pickle
import re
import sys
import tempfile
import types
from collections.abc import Sequence
from dataclasses import dataclass
from pathlib import Path

from benchmarks.harness import RECELL_COMMAND, run_timed, write_notebook

NOTEBOOK_PATH = Path(__file__).parent.parent / "examples" / "heatwaves" / "heatwaves.ipynb"
EDITED_CELL = 9

_LOGGING_DECORATOR = """
import functools, os, time

def log_execution(function):
    @functools.wraps(function)
    def wrapper(*args, **kwargs):
        start = time.process_time()
        result = function(*args, **kwargs)
        descriptor = os.open({log_path!r}, os.O_WRONLY | os.O_APPEND)
        os.write(descriptor, b"%s %f\\n" % (function.__name__.encode(), time.process_time() - start))
        os.close(descriptor)
        return result
    return wrapper
"""
_IMPORT_TIMER = """
import importlib.machinery, time

def execute_module(loader, module, original=importlib.machinery.SourceFileLoader.exec_module):
    global import_seconds
    start = time.perf_counter() - import_seconds
    original(loader, module)
    import_seconds = time.perf_counter() - start

import_seconds, importlib.machinery.SourceFileLoader.exec_module = 0.0, execute_module
"""
_LOWER_BOUND_IMPORTS = "import gc, os; gc.disable(); import IPython, click, msgspec, uvloop"
_ANSWER_STATEMENT = "\nnp.save('heatwave_days.npy', heatwave_days)"
_ANSWER_FILES = ("heatwave_days.npy", "heatwave_decades.csv")
_MINIMUM_POOL_CALL_COUNT = 2000

_reference_calls: list[functools.partial] = []


@dataclass
class Run:
    seconds: float
    statuses: list[str]
    answer: list[bytes]
    import_seconds: float = 0.0
    output: str = ""


class HeatwaveProject:
    """Input files are in `root/data`. Each user runs a copy of the notebook in `root/<user>`."""

    def __init__(self, root: Path, cluster_directory: Path) -> None:
        self.root = root
        self.data_directory = root / "data"
        self._cluster_directory = cluster_directory
        self._log_path = root / "logs" / "executions.log"
        self._log_path.parent.mkdir()
        self._log_path.touch()
        self._sources = load_sources()
        self._reference_namespace: dict[str, object] = {}

    def add_user(self, user: str) -> None:
        """Give `user` a credential and a directory of their own."""
        (self.root / user).mkdir()
        (self.root / user / "data").symlink_to(self.data_directory)
        options = ("--dir", self._cluster_directory, "-o", self.root / f"{user}.toml")
        run_timed([*RECELL_COMMAND, "credential", "issue", user, *options], {})

    def write_notebook(self, user: str, threshold: float, comment: str = "") -> list[str]:
        """Return the sources of its cells."""
        sources = [re.sub("@recell.task\n", r"\g<0>@log_execution\n", source) for source in self._sources]
        sources[0] += _LOGGING_DECORATOR.format(log_path=str(self._log_path))
        sources[EDITED_CELL - 1] = f"threshold = {threshold}"
        sources = [comment + source for source in sources]
        write_notebook(self.root / user / "heatwaves.ipynb", sources)
        return sources

    def create_environment(self, user: str, preload_mode: str) -> dict[str, object]:
        """Return the variables of a client with a new, empty cache."""
        return {
            "RECELL_CLUSTER": self.root / f"{user}.toml",
            "RECELL_HOME": tempfile.mkdtemp(dir=self._log_path.parent),
            "RECELL_IGNORE_PATHS": self._log_path.parent,
            "RECELL_PRELOAD": preload_mode,
        }

    def run_notebook(
        self,
        user: str,
        threshold: float,
        comment: str = "",
        program: Sequence[object] = RECELL_COMMAND,
        preload_mode: str = "libraries",
    ) -> Run:
        """Run with an empty client cache. `comment` is added to every cell."""
        self.write_notebook(user, threshold, comment)
        directory, environment = self.root / user, self.create_environment(user, preload_mode)
        report_path = self._log_path.with_name(f"{user}.json")
        command = [*program, "run", "heatwaves.ipynb", "--report", report_path]
        seconds, output = run_timed(command, environment, directory)
        report = json.loads(report_path.read_text())
        statuses = [cell["status"] for cell in report["cells"]]
        return Run(seconds, statuses, read_answer(directory), report.get("import_s", 0.0), output)

    def take_executions(self) -> dict[str, list[float]]:
        """Return the CPU seconds of each execution since the last call, by function, from the tasks' log."""
        executions = collections.defaultdict(list)
        for name, seconds in map(str.split, self._log_path.read_text().splitlines()):
            executions[name].append(float(seconds))
        os.truncate(self._log_path, 0)
        return executions

    def prepare_reference(self) -> None:
        """Execute the cells above the edit with no cache. Call this again after changing input files."""
        os.environ["MPLBACKEND"] = "agg"
        self._reference_namespace = {"recell": types.SimpleNamespace(task=_ReferenceTask)}
        self._execute_reference(self._sources[: EDITED_CELL - 1], self.root)
        del os.environ["MPLBACKEND"]

    def compute_answer(self, threshold: float) -> list[bytes]:
        """Return the expected `Run.answer`, from the reference."""
        with tempfile.TemporaryDirectory(dir=self.root) as directory:
            self._execute_reference([f"threshold = {threshold}", *self._sources[EDITED_CELL:-1]], directory)
            return read_answer(Path(directory))

    def compute_answers(self, thresholds: list[float]) -> list[list[bytes]]:
        return _call_in_processes([functools.partial(self.compute_answer, item) for item in thresholds])

    def time_local_cells(self, is_lower_bound: bool = False) -> tuple[float, float]:
        """Run the cells after the last fan-out in plain Python. Return the wall time, and that of imports."""
        names = ("years", "coordinates", "threshold")
        variables = {name: self._reference_namespace[name] for name in names}
        variables["day_counts"] = types.SimpleNamespace(
            result=list(self._reference_namespace["day_counts"]).copy
        )
        (self.root / "variables.pickle").write_bytes(pickle.dumps(variables))
        sources = [
            _IMPORT_TIMER,
            "import io, pickle, matplotlib.pyplot as plt, numpy as np, pandas as pd, xarray as xr",
            "globals().update(pickle.load(open('variables.pickle', 'rb')))",
            *self._sources[EDITED_CELL + 1 :],
            "figure.savefig(io.BytesIO(), bbox_inches='tight')",
            "print(import_seconds, flush=True)",
        ]
        if is_lower_bound:
            sources = [_LOWER_BOUND_IMPORTS, *sources, "os._exit(0)"]
        seconds, output = run_timed(
            [sys.executable, "-c", "\n".join(sources)], {"MPLBACKEND": "agg"}, self.root
        )
        return seconds, float(output.split()[-1])

    def _execute_reference(self, sources: list[str], directory: Path | str) -> None:
        with contextlib.chdir(directory), contextlib.redirect_stdout(io.StringIO()):
            for source in sources:
                exec(source.replace("import recell", ""), self._reference_namespace)


def load_sources() -> list[str]:
    """Return the example's code cells, which also write the files of `read_answer`."""
    cells = json.loads(NOTEBOOK_PATH.read_text())["cells"]
    sources = ["".join(cell["source"]) for cell in cells if cell["cell_type"] == "code"]
    sources[10] += _ANSWER_STATEMENT
    return sources


class _Values(list):
    def result(self) -> list:
        return self


class _ReferenceTask:
    """An uncached map. A large one runs on a process pool."""

    def __init__(self, function) -> None:
        self._function = function

    def map(self, *iterables, **kwargs) -> _Values:
        rows = zip(*iterables, strict=True)
        calls = [functools.partial(self._function, *arguments, **kwargs) for arguments in rows]
        if len(calls) < _MINIMUM_POOL_CALL_COUNT:
            return _Values(call() for call in calls)
        return _Values(_call_in_processes(calls))


def _call_in_processes(calls: list[functools.partial]) -> list:
    """Return the results of `calls` from a process pool, which inherits them by fork."""
    _reference_calls[:] = calls
    with multiprocessing.get_context("fork").Pool(len(os.sched_getaffinity(0))) as pool:
        return pool.map(_run_reference_call, range(len(calls)))


def _run_reference_call(index: int) -> object:
    return _reference_calls[index]()


def read_answer(directory: Path) -> list[bytes]:
    return [hashlib.sha256((directory / name).read_bytes()).digest() for name in _ANSWER_FILES]
