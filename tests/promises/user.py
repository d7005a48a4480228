"""One user's operations. Each is a new process on the public interface, recorded in the history."""

import contextlib
import dataclasses
import json
import os
import shutil
import signal
import subprocess
import sys
import threading
from collections.abc import Callable, Sequence
from pathlib import Path
from typing import Any

from tests.promises.history import History
from tests.promises.tasks import OPERATION_VARIABLE
from tests.support.cluster import RECELL_COMMAND

OPERATION_TIMEOUT = 300
CELLS = (
    "import json\nimport tasks",
    "topic = {topic}\nindexes = range(tasks.choose_sample_count(topic))",
    "samples = tasks.draw_sample.map(indexes, topic=topic)",
    "state = tasks.create_value('state/%d' % topic, size=tasks.choose_state_size(topic))",
    "variant = {variant}",
    "transformed = tasks.transform_sample.map(indexes, samples, topic=topic, variant=variant)\n"
    "combined = tasks.combine_values.submit(transformed, topic, variant)",
    "summary = tasks.create_value('summary/%d/%d' % (topic, variant), [state, combined.result()])",
    "print(json.dumps(tasks.describe_values(\n"
    "    samples.result(), transformed.result(), combined.result(), state, summary)))",
)
SAMPLE_CELL_NUMBER = 3
NESTED_CELLS = (
    *CELLS[:2],
    "samples = tasks.submit_samples.submit(topic).result()",
    *CELLS[3:5],
    "transformed = tasks.submit_transforms.submit(topic, variant).result()\n"
    "combined = tasks.combine_topic.submit(topic, variant)",
    *CELLS[6:],
)
# A preload server imports only the libraries that precede every local module.
LIBRARY_CELL = "import dask.array, numpy"
# The slices of the rechunk are transient values. A new `edit` makes the cell look up its tasks.
SHUFFLE_CELLS = (
    LIBRARY_CELL,
    "import json\nimport shuffle_tasks",
    "topic, meta = {topic}, numpy.empty((0, 0, 0), '<i8')",
    "noise = dask.array.arange(shuffle_tasks.BLOCK_COUNT, chunks=1).map_blocks(\n"
    "    shuffle_tasks.draw_block, topic, new_axis=[1, 2], chunks=shuffle_tasks.BLOCK_SHAPE, meta=meta)",
    "variant, edit = {variant}, {edit}\n"
    "bands = noise.rechunk(shuffle_tasks.BAND_SHAPE, threshold=10**6).map_blocks(\n"
    "    shuffle_tasks.reduce_band, topic, variant, chunks=(shuffle_tasks.BLOCK_COUNT, 1, 2), meta=meta)\n"
    "report = shuffle_tasks.describe_bands(bands.compute().tolist(), topic, variant)",
    "print(json.dumps(report))",
)

Result = dict[str, Any]
Interference = Callable[[subprocess.Popen], object]


@dataclasses.dataclass(frozen=True)
class User:
    """`site` names the cluster in the history. An operation returns None if it fails."""

    name: str
    site: str
    cluster_file: Path
    directory: Path
    home_directory: Path
    history: History

    def __post_init__(self) -> None:
        self.directory.mkdir(parents=True, exist_ok=True)
        for file_name in ("tasks.py", "file_tasks.py", "shuffle_tasks.py", "script.py"):
            shutil.copy(Path(__file__).with_name(file_name), self.directory)

    def compute_topic(
        self, topic: int, variants: Sequence[int], interfere: Interference | None = None
    ) -> Result | None:
        command = [sys.executable, "script.py", "compute", topic, *variants]
        return self.run_process("compute", command, interfere, topic=topic, variants=variants)

    def load_checkpoint(self, name: str, checkpoint: str) -> Result | None:
        command = [sys.executable, "script.py", "load", f"{name}@{checkpoint}"]
        return self.run_process("load", command, name=name, checkpoint=checkpoint)

    def run_notebook(
        self, name: str, topic: int, variant: int, interfere: Interference | None = None
    ) -> Result | None:
        return self.run_cells(name, format_cells(topic, variant), interfere, topic=topic, variants=[variant])

    def run_nested_notebook(
        self, name: str, topic: int, variant: int, interfere: Interference | None = None
    ) -> Result | None:
        cells = format_cells(topic, variant, NESTED_CELLS)
        return self.run_cells(name, cells, interfere, topic=topic, variants=[variant], is_nested=True)

    def run_shuffle(
        self, name: str, topic: int, variant: int, interfere: Interference | None = None
    ) -> Result | None:
        edit = int.from_bytes(os.urandom(4))
        cells = [source.format(topic=topic, variant=variant, edit=edit) for source in SHUFFLE_CELLS]
        return self.run_cells(name, cells, interfere, topic=topic, variants=[variant], is_shuffle=True)

    def invalidate_samples(self, name: str, run: Result) -> Result | None:
        """Discard the samples of `run`, which is the last run of `name`."""
        samples = {key: nonce for key, nonce in run["values"].items() if key.startswith("sample/")}
        command = [*RECELL_COMMAND, "invalidate", name, "--cell", SAMPLE_CELL_NUMBER]
        return self.run_process("invalidate", command, name=name, discarded=samples)

    def hold_session(self, action: Callable[[], object]) -> Result | None:
        """Call `action` while a script has a session open, in which it uses nothing."""
        command = [sys.executable, "script.py", "connect"]
        return self.run_process("connect", command, lambda process: process.stdout.readline() and action())

    def run_cluster_command(self, name: str, *arguments: object) -> Result | None:
        return self.run_process(f"cluster {name}", [*RECELL_COMMAND, "cluster", name, *arguments])

    def run_cells(
        self, name: str, cells: Sequence[str], interfere: Interference | None = None, **arguments: object
    ) -> Result | None:
        path = self.directory / "analysis.ipynb"
        write_notebook(path, cells)
        return self.run_notebook_file(name, path, interfere, **arguments)

    def run_kernel(
        self,
        name: str,
        cells: Sequence[str],
        steps: Sequence[Callable[[], object]],
        should_restart: bool = False,
        **arguments: object,
    ) -> Result | None:
        """Run `cells` in a Jupyter kernel, and again after each of `steps`, perhaps in a new one."""

        def run_steps(process: subprocess.Popen) -> None:
            for step in steps:
                if "idle\n" in process.stdout:
                    step()
                    print(file=process.stdin, flush=True)

        command = [sys.executable, Path(__file__).with_name("kernel_script.py"), json.dumps(cells)]
        variables = {"RECELL_NAME": name}
        if should_restart:  # A preload server takes its libraries from the saved notebook.
            write_notebook(path := self.directory / "kernel.ipynb", cells)
            command, variables = [*command, "--restart"], variables | {"JPY_SESSION_NAME": str(path)}
        return self.run_process("kernel", command, run_steps, variables=variables, **arguments)

    def run_notebook_file(
        self, name: str, path: Path, interfere: Interference | None = None, **arguments: object
    ) -> Result | None:
        output, report = path.with_name("output.ipynb"), path.with_name("report.json")

        def read_result(stdout: str) -> Result:
            outputs = json.loads(output.read_text())["cells"][-1]["outputs"]
            text = "".join("".join(item["text"]) for item in outputs if item["name"] == "stdout")
            return {"checkpoint": json.loads(report.read_text())["checkpoint"], **json.loads(text)}

        command = [*RECELL_COMMAND, "run", path, "--name", name, "-o", output, "--report", report]
        return self.run_process("run", command, interfere, read_result, name=name, **arguments)

    def show_checkpoint(self, name: str, checkpoint: str) -> Result | None:
        def read_result(stdout: str) -> Result:
            return {"digests": {key: item["digest"] for key, item in json.loads(stdout)["variables"].items()}}

        command = [*RECELL_COMMAND, "show", f"{name}@{checkpoint}", "--json"]
        return self.run_process("show", command, None, read_result, name=name, checkpoint=checkpoint)

    def list_notebooks(self) -> Result | None:
        def read_result(stdout: str) -> Result:
            return {"heads": {item["name"]: item["checkpoint"] for item in json.loads(stdout)["notebooks"]}}

        return self.run_process("list", [*RECELL_COMMAND, "list", "--json"], None, read_result)

    def delete_notebook(self, name: str) -> Result | None:
        return self.run_process("delete", [*RECELL_COMMAND, "delete", name], name=name)

    def prune_notebook(self, name: str) -> Result | None:
        return self.run_process("prune", [*RECELL_COMMAND, "prune", name, "--keep", 1], name=name)

    def collect_garbage(self, keep_unused: str, mode: str = "automatic") -> Result | None:
        command = [*RECELL_COMMAND, "gc", "--keep-unused", keep_unused, "--mode", mode, "--json"]
        return self.run_process("gc", command, None, json.loads, keep_unused=keep_unused)

    def check_store(self) -> Result | None:
        return self.run_process("fsck", [*RECELL_COMMAND, "fsck", "--json"], None, json.loads)

    def export_bundle(
        self, name: str, checkpoint: str, bundle: Path, interfere: Interference | None = None
    ) -> Result | None:
        command = [*RECELL_COMMAND, "export", f"{name}@{checkpoint}", bundle, "--json"]
        return self.run_process("export", command, interfere, json.loads, name=name, checkpoint=checkpoint)

    def import_bundle(
        self, name: str, export: Result, output_directory: Path, should_attach: bool = False
    ) -> Result | None:
        command = [*RECELL_COMMAND, "import", export["location"], "--name", name, "-o", output_directory]
        command += ["--expect-digest", export["digest"], "--json", *(["--attach"] if should_attach else [])]
        report_lines = []

        def read_report(process: subprocess.Popen) -> None:
            """End an attached import after its report, so that the caller uses the pending checkpoint."""
            for line in process.stdout:
                report_lines.append(line)
                if line == "}\n" and json.loads("".join(report_lines))["is_attached"]:
                    process.terminate()

        return self.run_process(
            "import",
            command,
            read_report,
            lambda stdout: json.loads("".join(report_lines)),
            success_statuses=(0, -signal.SIGTERM),
            name=name,
            checkpoint=export["checkpoint"],
        )

    def wait_for_imports(self) -> Result | None:
        return self.run_process("wait", [*RECELL_COMMAND, "import", "--wait"])

    def run_process(
        self,
        action: str,
        command: Sequence[object],
        interfere: Interference | None = None,
        read_result: Callable[[str], Result] = lambda stdout: {},
        variables: dict[str, str] | None = None,
        success_statuses: Sequence[int] = (0,),
        **arguments: object,
    ) -> Result | None:
        operation_id = os.urandom(6).hex()
        environment = os.environ | {
            "RECELL_CLUSTER": str(self.cluster_file),
            "RECELL_HOME": str(self.home_directory),
            "RECELL_IGNORE_PATHS": str(self.history.path.parent),
            "PROMISE_HISTORY": str(self.history.path),
            OPERATION_VARIABLE: operation_id,
            **(variables or {}),
        }
        self.history.append(
            "invocation", id=operation_id, action=action, user=self.name, site=self.site, **arguments
        )
        with subprocess.Popen(
            list(map(str, command)),
            cwd=self.directory,
            env=environment,
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            stderr=subprocess.PIPE,
            text=True,
        ) as process:
            # `interfere` may block on the process too.
            timed_out = threading.Event()
            watchdog = threading.Timer(OPERATION_TIMEOUT, lambda: (timed_out.set(), process.kill()))
            watchdog.start()
            try:
                if interfere:
                    interfere(process)
                stdout, stderr = process.communicate(timeout=OPERATION_TIMEOUT)
                status = process.returncode
            except subprocess.TimeoutExpired:
                timed_out.set()
            finally:
                watchdog.cancel()
                process.kill()
        if timed_out.is_set():
            status, stdout, stderr = None, "", f"no response within {OPERATION_TIMEOUT} s"
        if status not in success_statuses:
            output = stdout + stderr if action == "fsck" else (stdout + stderr)[-3000:]
            self.history.append("failure", id=operation_id, status=status, output=output)
            return None
        result = read_result(stdout)
        self.history.append("success", id=operation_id, **result)
        return result


def format_cells(topic: int, variant: int, cells: Sequence[str] = CELLS) -> list[str]:
    return [source.format(topic=topic, variant=variant) for source in cells]


def write_notebook(path: Path, sources: Sequence[str]) -> None:
    empty_cell = {"cell_type": "code", "metadata": {}, "outputs": [], "execution_count": None}
    cells = [{**empty_cell, "source": source} for source in sources]
    path.write_text(json.dumps({"nbformat": 4, "nbformat_minor": 4, "metadata": {}, "cells": cells}))


def is_running_after(process: subprocess.Popen, delay: float) -> bool:
    with contextlib.suppress(subprocess.TimeoutExpired):
        process.wait(delay)
    return process.returncode is None
