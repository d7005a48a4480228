"""Runs notebooks through the command line and judges them from outside the engine.

    project = Project(tmp_path)
    project.check(["x = 1", "y = 2", "print(x)"], executed=[1, 2, 3])
    project.check(["x = 5", "y = 2", "print(x)"], executed=[1, 3])

Every cell gets a first statement that appends to a log in an ignored directory. It also makes the
cell unique to its Project, so tests that share a cluster never restore each other's cells. To count
and isolate a task in the same way, write `COUNT("label")` in its body.
"""

import contextlib
import hashlib
import json
import os
import re
import shutil
import subprocess
import sys
import tempfile
import time
from collections import Counter
from collections.abc import Iterator, Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import NamedTuple

from tests.support.preloading import wait_for_servers
from tests.support.reference_runner import hash_images

_REFERENCE_RUNNER = Path(__file__).with_name("reference_runner.py")
_COUNT_CALL = re.compile(r"\bCOUNT\(")
_PYTHON_MAGIC_HEADERS = re.compile(r"(%%(time|capture)\b.*\n)*")
_CELL_LABEL = "cell:"
# In seconds. That of zip archives is the coarsest.
_TIMESTAMP_RESOLUTION = 2


class Reference(NamedTuple):
    """A fresh run: the text and the image digests of each cell, and the digest of each file that it wrote."""

    texts: list[str]
    images: list[list[str]]
    files: dict[str, str | None]


@dataclass
class RunResult:
    """`executed` and `replayed` have cell indexes, from 1, in order. `counts` has the COUNT labels."""

    process: subprocess.CompletedProcess
    report: dict
    outputs: list[list[dict]]
    executed: list[int]
    replayed: list[int]
    counts: Counter

    @property
    def texts(self) -> list[str]:
        """The standard output and plain-text displays of each cell."""
        return ["".join(_get_output_text(output) for output in outputs) for outputs in self.outputs]

    @property
    def images(self) -> list[list[str]]:
        """The digests of the images that each cell displayed."""
        return [
            [item for output in outputs for item in hash_images(output.get("data", {}))]
            for outputs in self.outputs
        ]

    @property
    def statuses(self) -> list[str]:
        return [cell["status"] for cell in self.report["cells"]]

    def get_reason(self, index: int) -> str:
        return self.report["cells"][index - 1]["reason"]


class Project:
    """A directory with one notebook. Needs RECELL_CLUSTER, which the `cluster` fixture sets."""

    def __init__(self, root: Path, directory_name: str = "project") -> None:
        self.root = root
        self.directory = root / directory_name
        self.notebook_path = self.directory / "analysis.ipynb"
        self.name = f"tester/{os.urandom(8).hex()}"
        self.log_directory = root / "logs"
        self.environment = {"RECELL_IGNORE_PATHS": str(self.log_directory)}
        self._log_path = self.log_directory / "executions.log"
        self._sources: list[str] = []
        self.directory.mkdir(parents=True, exist_ok=True)
        self.log_directory.mkdir(exist_ok=True)

    def copy_for_colleague(self, directory_name: str = "colleague") -> "Project":
        """Return a copy at another path, with another name and an empty client cache."""
        colleague = Project(self.root, directory_name)
        shutil.copytree(self.directory, colleague.directory, symlinks=True, dirs_exist_ok=True)
        home = self.root / f"{directory_name}-home"
        colleague.environment = {**self.environment, "RECELL_HOME": str(home), "USER": directory_name}
        colleague._sources = self._sources
        return colleague

    def write_file(self, relative_path: str, content: str | bytes) -> Path:
        """Write a data file or a local module. Text may use COUNT."""
        path = self.directory / relative_path
        path.parent.mkdir(parents=True, exist_ok=True)
        path.write_bytes(self._expand_counts(content).encode() if isinstance(content, str) else content)
        return path

    def write_notebook(self, cells: Sequence[str]) -> None:
        self._sources = [self.instrument_cell(cell) for cell in cells]
        self.notebook_path.write_text(json.dumps(build_notebook(self._sources)))

    def instrument_cell(self, source: str) -> str:
        """Return `source` with the statement that logs its executions."""
        headers = _PYTHON_MAGIC_HEADERS.match(source)[0]
        body = source.removeprefix(headers)
        if body.startswith("%%"):
            return source
        counter = f"COUNT('{_CELL_LABEL}%d' % (get_ipython().execution_count - 1));"
        return self._expand_counts(f"{headers}{counter}\n{body}")

    def run_command(self, *arguments: str, exit_code: int | None = 0) -> subprocess.CompletedProcess:
        """Run `recell` with `arguments` in the project's directory."""
        return self.run_python("-m", "recell", *arguments, exit_code=exit_code)

    @contextlib.contextmanager
    def start_command(self, *arguments: str) -> Iterator[subprocess.Popen]:
        """As `run_command`, with pipes. The process is killed if it outlives the block."""
        with subprocess.Popen(
            [sys.executable, "-P", "-m", "recell", *map(str, arguments)],
            cwd=self.directory,
            env={**os.environ, **self.environment},
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            stderr=subprocess.PIPE,
            text=True,
        ) as process:
            try:
                yield process
            finally:
                process.kill()

    def run_python(self, *arguments: str, exit_code: int | None = 0) -> subprocess.CompletedProcess:
        process = subprocess.run(
            [sys.executable, "-P", *map(str, arguments)],
            cwd=self.directory,
            env={**os.environ, **self.environment},
            stdin=subprocess.DEVNULL,
            capture_output=True,
            text=True,
            timeout=300,
        )
        assert exit_code in (None, process.returncode), process.stdout + process.stderr
        return process

    def run(self, cells: Sequence[str] | None = None, *arguments: str, exit_code: int = 0) -> RunResult:
        """Write `cells`, if given, and run the notebook with `recell run` and further `arguments`."""
        if cells is not None:
            self.write_notebook(cells)
        report_path = self.log_directory / f"{self.directory.name}-report.json"
        output_path = self.log_directory / f"{self.directory.name}-output.ipynb"
        self.take_counts()
        options = ["--name", self.name, "--report", report_path, "-o", output_path]
        if os.environ.get("RECELL_PRELOAD") == "libraries":  # The last run's server must not be skipped.
            wait_for_servers()
        process = self.run_command("run", self.notebook_path, *options, *arguments, exit_code=exit_code)
        output_cells = json.loads(output_path.read_text())["cells"]
        outputs = [cell["outputs"] for cell in output_cells if cell["cell_type"] == "code"]
        report, (indexes, counts) = json.loads(report_path.read_text()), self.take_counts()
        replayed_indexes = {cell["index"] for cell in report["cells"] if cell["status"] == "replayed"}
        executed = [index for index in indexes if index not in replayed_indexes]
        replayed = [index for index in indexes if index in replayed_indexes]
        return RunResult(process, report, outputs, executed, replayed, counts)

    def take_counts(self) -> tuple[list[int], Counter]:
        """Return the executed cell indexes and the COUNT labels logged since the last call."""
        labels = self._log_path.read_text().splitlines() if self._log_path.exists() else []
        self._log_path.write_text("")
        indexes = [int(label.removeprefix(_CELL_LABEL)) for label in labels if label.startswith(_CELL_LABEL)]
        return indexes, Counter(label for label in labels if not label.startswith(_CELL_LABEL))

    def run_reference(self) -> list[str]:
        """Return the text of each cell from plain IPython, run in a copy of the directory."""
        return self._record_reference(self.directory).texts

    def _record_reference(self, initial_directory: Path) -> Reference:
        with tempfile.TemporaryDirectory(dir=self.root) as directory:
            shutil.copytree(
                initial_directory, directory, symlinks=True, dirs_exist_ok=True, ignore=_ignore_caches
            )
            exchange_path = self.log_directory / "reference.json"
            exchange_path.write_text(json.dumps(self._sources))
            earlier_versions = _list_file_versions(Path(directory))
            self.run_python(_REFERENCE_RUNNER, directory, exchange_path)
            paths = {path for path, _ in earlier_versions ^ _list_file_versions(Path(directory))}
            return Reference(*json.loads(exchange_path.read_text()), _hash_files(Path(directory), paths))

    def check(
        self,
        cells: Sequence[str] | None = None,
        executed: Sequence[int] | None = None,
        replayed: Sequence[int] = (),
    ) -> RunResult:
        """Assert that the notebook's outputs and files equal a fresh run's.

        If `executed` is given, no cell may run except those and the `replayed` ones.
        """
        if cells is not None:
            self.write_notebook(cells)
        with tempfile.TemporaryDirectory(dir=self.log_directory) as directory:
            initial_directory = shutil.copytree(self.directory, Path(directory, "copy"), symlinks=True)
            expected, expected_images, expected_files = self._record_reference(initial_directory)
            result = self.run()
            wrong_files = expected_files.items() - _hash_files(self.directory, expected_files).items()
            if wrong_files:
                # A file that two fresh runs write differently, as one with a timestamp, has no right content.
                time.sleep(_TIMESTAMP_RESOLUTION)
                other_files = self._record_reference(initial_directory).files
                has_random_names = other_files.keys() != expected_files.keys()
                wrong_files = {
                    (name, digest)
                    for name, digest in wrong_files
                    if name in other_files
                    and not (digest is None and has_random_names)
                    and (other_files[name] == digest or not (self.directory / name).exists())
                }
        reasons = {cell["index"]: cell["reason"] for cell in result.report["cells"] if cell["reason"]}
        assert result.texts == expected, f"outputs {result.texts}, expected {expected}; reasons: {reasons}"
        assert result.images == expected_images, f"figures differ from a fresh run's; reasons: {reasons}"
        assert not wrong_files, f"files differ from a fresh run's {wrong_files}; reasons: {reasons}"
        if executed is not None:
            assert result.executed == list(executed), f"executed {result.executed}, not {executed}: {reasons}"
            assert result.replayed == list(replayed), f"replayed {result.replayed}, not {replayed}: {reasons}"
        return result

    def _expand_counts(self, source: str) -> str:
        append = f"(lambda label: open({str(self._log_path)!r}, 'ab', 0).write(b'%s\\n' % label.encode()))("
        return _COUNT_CALL.sub(lambda match: append, source)


def build_notebook(sources: Sequence[str]) -> dict:
    cells = [
        {"cell_type": "code", "source": source, "metadata": {}, "outputs": [], "execution_count": None}
        for source in sources
    ]
    return {"cells": cells, "metadata": {}, "nbformat": 4, "nbformat_minor": 4}


def _list_file_versions(directory: Path) -> set[tuple[str, int]]:
    paths = (path for path in directory.rglob("*") if path.is_file() and "__pycache__" not in path.parts)
    return {(str(path.relative_to(directory)), path.stat().st_ctime_ns) for path in paths}


def _hash_files(directory: Path, relative_paths) -> dict[str, str | None]:
    """Return the digest of each file, or None if it is absent. A file may name its `directory`."""
    digests = dict.fromkeys(relative_paths)
    for name in digests:
        if (path := directory / name).is_file():
            digests[name] = hashlib.sha256(path.read_bytes().replace(bytes(directory), b"")).hexdigest()
    return digests


def _ignore_caches(directory: str, names: list[str]) -> list[str]:
    return ["__pycache__"]


def _get_output_text(output: dict) -> str:
    if output["output_type"] == "stream":
        return "".join(output["text"]) if output["name"] == "stdout" else ""
    text = output.get("data", {}).get("text/plain")
    return "".join(text) + "\n" if text else ""
