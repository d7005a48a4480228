"""A map while one of 8 workers lacks the input mount, hangs on it, or runs its tasks at 5%.

The target is no failure, and at most twice the time of the 7 healthy workers alone. Each fault gets a new
worker process, so it starts without a quarantine. Every `--python` runs a cluster of its own, in turns.
"""

import argparse
import contextlib
import json
import os
import subprocess
import sys
import tempfile
import time
from collections.abc import Iterator
from pathlib import Path

from benchmarks.harness import RECELL_COMMAND, print_record, run_timed, write_notebook
from tests.support.cluster import LocalCluster, wait_until
from tests.support.sick_workers import create_hanging_copy, restart_with_mount, throttle_tasks

WORKER_COUNT = 8
SICK_WORKER = f"worker-{WORKER_COUNT - 1}"
# "absent" is the baseline of 7 workers, and "none" has 8 healthy ones.
FAULTS = ("absent", "none", "missing", "missing-caught", "hung", "slow")
DEFINITION_SOURCE = """
import os, time, recell

@recell.task(cache={is_cached})
def read_input(index, salt):
    log = os.open({log_path!r}, os.O_WRONLY | os.O_APPEND)
    os.write(log, b"x")
    os.close(log)
    try:
        with open(f"{input_directory}/{{index}}") as file:
            value = int(file.read())
    except {caught_errors}:
        return None
    for _ in range({step_count}):
        time.sleep(0.005)
    return value + salt
"""
EDITED_SOURCE = """
salt = {salt}
assert read_input.map(range({task_count}), salt=salt).result() == [salt + i for i in range({task_count})]
"""


class Deployment:
    def __init__(self, python: str, root: Path, options: argparse.Namespace) -> None:
        self.python, self._root, self._options = python, root, options
        self._cluster = LocalCluster(root / "cluster")
        for name in ("inputs", "empty", "logs", "project"):
            (root / name).mkdir()
        for index in range(options.tasks):
            (root / "inputs" / str(index)).write_text(str(index))
        create_hanging_copy(root / "inputs", root / "fifos")

    def __enter__(self) -> "Deployment":
        self._run_recell(
            "cluster", "up", "--dir", self._cluster.path, "--stores", 3, "--workers", WORKER_COUNT
        )
        return self

    def __exit__(self, *_: object) -> None:
        self._cluster.destroy()

    def measure_fault(self, fault: str, client: str) -> dict[str, object]:
        """`client` is "script", or "edit" for a whole `recell run` after a change of the last cell."""
        log_path, project = self._root / "logs" / "executions", self._root / "project"
        definition = DEFINITION_SOURCE.format(
            is_cached=fault != "missing-caught",
            caught_errors="FileNotFoundError" if fault == "missing-caught" else "()",
            log_path=str(log_path),
            input_directory=self._root / "inputs",
            step_count=round(self._options.task_seconds * 200),
        )
        edit = EDITED_SOURCE.format(salt=time.time_ns(), task_count=self._options.tasks)
        (project / "script.py").write_text(definition + edit)
        write_notebook(project / "analysis.ipynb", [definition, edit])
        arguments = ["script.py"] if client == "script" else [*RECELL_COMMAND[1:], "run", "analysis.ipynb"]
        log_path.write_text("")
        with self._inject_fault(fault):
            start_time, outcome = time.perf_counter(), "ok"
            try:
                options = {"env": self._get_environment(), "timeout": self._options.timeout, "cwd": project}
                subprocess.run([self.python, *arguments], capture_output=True, check=True, **options)
            except subprocess.TimeoutExpired:
                outcome = "unfinished"
            except subprocess.CalledProcessError as error:
                outcome = f"failed: {error.stderr.decode().strip()[-200:]}"
            seconds = time.perf_counter() - start_time
            reasons = {node["id"]: node["reason"] for node in self._list_workers() if node.get("reason")}
        executions = round(log_path.stat().st_size / self._options.tasks, 3)
        return {
            "seconds": round(seconds, 2),
            "outcome": outcome,
            "executions": executions,
            "reasons": reasons,
        }

    @contextlib.contextmanager
    def _inject_fault(self, fault: str) -> Iterator[None]:
        if fault == "absent":
            self._cluster.kill_nodes(SICK_WORKER)
        else:
            source = {"missing": "empty", "missing-caught": "empty", "hung": "fifos"}.get(fault, "inputs")
            restart_with_mount(
                self._cluster, SICK_WORKER, self._root / source, self._root / "inputs", self.python
            )
        expected_count = WORKER_COUNT - (fault == "absent")
        wait_until(lambda: sum(node["state"] == "up" for node in self._list_workers()) == expected_count)
        # Tasks of an earlier run that failed may still be running.
        wait_until(lambda: not any(node["metrics"].get("worker_busy_slots") for node in self._list_workers()))
        with (
            throttle_tasks(self._cluster, SICK_WORKER, 0.05) if fault == "slow" else contextlib.nullcontext()
        ):
            yield

    def _list_workers(self) -> list[dict]:
        nodes = json.loads(self._run_recell("cluster", "status", "--json"))["nodes"]
        return [node for node in nodes if "worker" in node["roles"]]

    def _get_environment(self) -> dict[str, str]:
        paths = {
            "CLUSTER": self._cluster.cluster_file,
            "IGNORE_PATHS": self._root / "logs",
            "HOME": self._root / "home",
        }
        return {**os.environ, **{f"RECELL_{name}": str(path) for name, path in paths.items()}}

    def _run_recell(self, *arguments: object) -> str:
        return run_timed([self.python, *RECELL_COMMAND[1:], *arguments], self._get_environment())[1]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--python", nargs="+", default=[sys.executable], help="each with recell installed")
    parser.add_argument("--faults", nargs="+", choices=FAULTS, default=FAULTS)
    parser.add_argument("--clients", nargs="+", choices=("script", "edit"), default=("script", "edit"))
    parser.add_argument("--tasks", type=int, default=56)
    parser.add_argument("--task-seconds", type=float, default=1.0)
    parser.add_argument(
        "--timeout", type=float, default=45.0, help="seconds until a run counts as unfinished"
    )
    parser.add_argument("--repeats", type=int, default=3)
    options = parser.parse_args()
    with contextlib.ExitStack() as stack:
        roots = [
            stack.enter_context(tempfile.TemporaryDirectory(prefix="recell-sick-")) for _ in options.python
        ]
        deployments = [
            stack.enter_context(Deployment(python, Path(root), options))
            for python, root in zip(options.python, roots, strict=True)
        ]
        for _ in range(options.repeats):
            for client in options.clients:
                for fault in options.faults:
                    for deployment in deployments:
                        result = deployment.measure_fault(fault, client)
                        print_record(
                            "sick_workers", python=deployment.python, client=client, fault=fault, **result
                        )


if __name__ == "__main__":
    main()
