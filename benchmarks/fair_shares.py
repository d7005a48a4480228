"""A small edit behind another user's long tasks, the throughput that it costs, and a short-task user's share.

The targets are an edit of under 1 s, for at most 5% of the throughput, and a share of at least 40%. Tasks
sleep, unless `--cpu-bound` makes them compute on workers that are pinned to one core per slot. Every
`--python` runs clusters of its own, in turns.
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

from benchmarks.harness import RECELL_COMMAND, print_record, run_timed, summarize_samples, write_notebook
from tests.support.cluster import LocalCluster, wait_until

SCENARIOS = ("edits", "share", "nested-share", "throughput", "no-op")
# A backlog is cancelled after this many seconds, which limits the wait of an edit behind it.
BACKLOG_TIMEOUT = 70.0
WORK_SOURCE = """
def work(duration):
    with open({log_path!r}, "a") as log:
        print(duration, file=log)
    if not {is_cpu_bound}:
        return time.sleep(duration)
    deadline = time.process_time() + duration
    while time.process_time() < deadline: sum(range(10000))
"""
BACKLOG_SOURCE = """
import json, random, signal, sys, time, recell
{work}

@recell.task
def run_backlog_task(index, duration):
    work(duration)
    return index + {salt}

@recell.task
def run_parent_task(index, duration):
    return run_backlog_task.map(range(40 * index, 40 * index + 40), duration=duration).result()

task_count, duration, spread, timeout = map(float, sys.argv[1:])
generator = random.Random(0)
durations = [duration * generator.uniform(1 - spread, 1 + spread) for _ in range(int(task_count))]
refs = {function_name}.map(range(len(durations)), durations)
start_time = time.perf_counter()
signal.signal(signal.SIGTERM, signal.default_int_handler)
try:
    print("submitted", flush=True)
    refs.wait(timeout)
except (TimeoutError, KeyboardInterrupt):
    pass
seconds = time.perf_counter() - start_time
slot_seconds = sum(item for item, ref in zip(durations, refs) if ref.done())
print(json.dumps({{"seconds": seconds, "slot_seconds": slot_seconds}}), flush=True)
refs.cancel()
time.sleep(0.2)
"""
DEFINITION_SOURCE = """
import time, recell
{work}

@recell.task
def run_plain(index, salt):
    work(0.2)
    return index + salt

@recell.task
def run_xarray(index, salt):
    import xarray
    work(0.2)
    return int(xarray.DataArray([index, salt]).sum())

@recell.task
def run_nested(index, salt):
    return run_plain.map([index], salt=salt).result()[0]
"""
EDITED_SOURCE = """
salt = {salt}
assert run_{kind}.map(range(4), salt=salt).result() == [salt + index for index in range(4)]
"""
TIMED_SOURCE = "{}\nstart_time = time.perf_counter()\n{}\nprint(time.perf_counter() - start_time)"
NO_OP_SOURCE = """
import time, recell

@recell.task
def return_index(index, salt):
    return index

start_time = time.perf_counter()
return_index.map(range(40_000), salt=time.time_ns()).wait()
print(40_000 / (time.perf_counter() - start_time))
"""


class Deployment:
    def __init__(self, python: str, root: Path, options: argparse.Namespace) -> None:
        self.python, self._root, self._options = python, root, options
        self._cluster = LocalCluster(root / "cluster")
        self._slot_count = options.workers * options.slots
        (root / "logs").mkdir()
        self._log_path = root / "logs" / "executions"
        self._work = WORK_SOURCE.format(log_path=str(self._log_path), is_cpu_bound=options.cpu_bound)
        self._definition = DEFINITION_SOURCE.format(work=self._work)
        self._stack = contextlib.ExitStack()

    def __enter__(self) -> "Deployment":
        try:
            self._start_cluster()
        except BaseException:
            self._stack.close()
            raise
        return self

    def _start_cluster(self) -> None:
        self._stack.callback(self._cluster.destroy)
        self._run_recell(
            "cluster", "up", "--dir", self._cluster.path, "--stores", self._options.stores, "--workers", 0
        )
        cpus, slots = sorted(os.sched_getaffinity(0)), self._options.slots
        for index in range(self._options.workers):
            command = self._get_command("node", "--slots", slots, "--name", f"worker-{index}")
            if self._options.cpu_bound:
                command = ["taskset", "-c", ",".join(map(str, cpus[index * slots :][:slots])), *command]
            self._stack.enter_context(self._start_process(command, "workers", stderr=subprocess.DEVNULL))
        wait_until(lambda: len(self._list_workers()) == self._options.workers)

    def __exit__(self, *_: object) -> None:
        self._stack.close()

    def measure_edits(self) -> dict[str, object]:
        """Return the times of edits on an idle cluster, behind a backlog, and behind a first-seen map too."""
        cases = [(client, "plain") for client in ("script", "run")]
        cases += [("script", kind) for kind in self._options.kinds]
        results: dict[str, object] = {}
        for case in cases:
            self._measure_edit(*case)
            results["idle {} {}".format(*case)] = self._measure_edit(*case)
        for case in cases:
            with self._start_backlog("alice", 20, self._options.long_seconds):
                time.sleep(1.5)
                results["busy {} {}".format(*case)] = self._measure_edit(*case)
        with self._start_backlog("alice", 20, self._options.long_seconds):
            time.sleep(1.5)
            with self._start_backlog("carol", 2, self._options.long_seconds):
                time.sleep(1)
                results["busy script plain, after a first-seen long map"] = self._measure_edit(
                    "script", "plain"
                )
        with self._start_backlog("alice", 20, self._options.long_seconds, function_name="run_parent_task"):
            time.sleep(2.5)
            results["busy script plain, behind nested tasks"] = self._measure_edit("script", "plain")
        return results

    def measure_share(self, function_name: str = "run_backlog_task") -> dict[str, object]:
        """Run backlogs of 5 s and of 0.1 s tasks for 41 s, and count the tasks that have started."""
        with (
            self._start_backlog("dave", 100, 5, timeout=41, function_name=function_name),
            self._start_backlog("erin", 1000, 0.1, timeout=41) as short_backlog,
        ):
            _read_result(short_backlog)
            durations = self._list_executions()
        short_seconds = sum(duration for duration in durations if duration < 1)
        return {
            "slot_seconds": round(sum(durations), 1),
            "short_share": round(short_seconds / sum(durations), 3),
        }

    def measure_nested_share(self) -> dict[str, object]:
        """As `measure_share`, but each of the first user's tasks submits 40 of those of 5 s."""
        return self.measure_share("run_parent_task")

    def measure_throughput(self) -> dict[str, object]:
        """Time a map of tasks of 1.5 to 4.5 s, while another user edits, with pauses of 3 s."""
        self._measure_edit("script", "plain")
        previous_count, latencies = len(self._list_executions()), []
        with self._start_backlog("frank", 8, 3, spread=0.5, timeout=3600) as backlog:
            while backlog.poll() is None:
                with contextlib.suppress(subprocess.TimeoutExpired):
                    backlog.wait(3)
                latencies.append(self._measure_edit("script", "plain"))
            result = _read_result(backlog)
        return {
            "seconds": round(result["seconds"], 2),
            "utilization": round(result["slot_seconds"] / result["seconds"] / self._slot_count, 3),
            "edit_seconds": summarize_samples(latencies),
            "executions_per_task": (len(self._list_executions()) - previous_count)
            / (8 * self._slot_count + 4 * len(latencies)),
        }

    def measure_no_op(self) -> dict[str, object]:
        rates = [float(self._run_script("grace", NO_OP_SOURCE)) for _ in range(4)]
        return {"tasks_per_second": list(map(round, rates[1:]))}

    def _measure_edit(self, client: str, kind: str) -> float:
        """`client` is "script" for the map alone, or "run" for a whole `recell run` of an edited notebook."""
        edit = EDITED_SOURCE.format(kind=kind, salt=time.time_ns())
        if client == "script":
            return round(float(self._run_script("bob", TIMED_SOURCE.format(self._definition, edit))), 2)
        environment = self._get_environment("bob")
        write_notebook(path := self._root / "bob" / "analysis.ipynb", [self._definition, edit])
        return round(run_timed(self._get_command("run", path), environment, path.parent)[0], 2)

    @contextlib.contextmanager
    def _start_backlog(
        self,
        user: str,
        tasks_per_slot: int,
        duration: float,
        spread: float = 0.0,
        timeout: float = BACKLOG_TIMEOUT,
        function_name: str = "run_backlog_task",
    ) -> Iterator[subprocess.Popen[str]]:
        """The function is new to the cluster. Leaving the context interrupts its tasks."""
        self._get_environment(user)
        path = self._root / user / "backlog.py"
        path.write_text(
            BACKLOG_SOURCE.format(work=self._work, salt=time.time_ns(), function_name=function_name)
        )
        command = [self.python, path, tasks_per_slot * self._slot_count, duration, spread, timeout]
        with self._start_process(command, user, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL) as process:
            process.stdout.readline()
            yield process

    @contextlib.contextmanager
    def _start_process(
        self, command: list[object], user: str, **options: object
    ) -> Iterator[subprocess.Popen[str]]:
        environment = self._get_environment(user)
        with subprocess.Popen(
            list(map(str, command)), env=environment, cwd=self._root / user, text=True, **options
        ) as process:
            try:
                yield process
            finally:
                process.terminate()

    def _list_executions(self) -> list[float]:
        return list(map(float, self._log_path.read_text().split()))

    def _list_workers(self) -> list[dict]:
        nodes = json.loads(self._run_recell("cluster", "status", "--json"))["nodes"]
        return [node for node in nodes if "worker" in node["roles"] and node["state"] == "up"]

    def _get_environment(self, user: str) -> dict[str, str]:
        """Issue the credential of `user` on first use."""
        directory, path = self._root / user, self._cluster.path / "users" / f"{user}.toml"
        if not directory.exists():
            directory.mkdir()
            self._run_recell("credential", "issue", user, "--dir", self._cluster.path, "-o", path)
        paths = {"CLUSTER": path, "HOME": self._root / f"home-{user}", "IGNORE_PATHS": self._log_path.parent}
        return {**os.environ, **{f"RECELL_{name}": str(item) for name, item in paths.items()}}

    def _get_command(self, *arguments: object) -> list[object]:
        return [self.python, *RECELL_COMMAND[1:], *arguments]

    def _run_script(self, user: str, source: str) -> str:
        environment = self._get_environment(user)
        (path := self._root / user / "script.py").write_text(source)
        return run_timed([self.python, path], environment, path.parent)[1]

    def _run_recell(self, *arguments: object) -> str:
        environment = {"RECELL_CLUSTER": self._cluster.cluster_file, "RECELL_HOME": self._root / "home"}
        return run_timed(self._get_command(*arguments), environment)[1]


def _read_result(backlog: subprocess.Popen[str]) -> dict[str, float]:
    return json.loads(backlog.stdout.readline())


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--python", nargs="+", default=[sys.executable], help="each with recell installed")
    parser.add_argument("--scenarios", nargs="+", choices=SCENARIOS, default=SCENARIOS)
    parser.add_argument(
        "--kinds", nargs="*", choices=("xarray", "nested"), default=("xarray", "nested"), help="further edits"
    )
    parser.add_argument("--stores", type=int, default=3)
    parser.add_argument("--workers", type=int, default=8)
    parser.add_argument("--slots", type=int, default=1, help="per worker")
    parser.add_argument("--long-seconds", type=float, default=30.0)
    parser.add_argument("--cpu-bound", action="store_true")
    parser.add_argument("--repeats", type=int, default=3)
    options = parser.parse_args()
    for _ in range(options.repeats):
        for scenario in options.scenarios:
            for python in options.python:
                with (
                    tempfile.TemporaryDirectory(prefix="recell-shares-") as root,
                    Deployment(python, Path(root), options) as deployment,
                ):
                    result = getattr(deployment, f"measure_{scenario.replace('-', '_')}")()
                print_record("fair_shares", python=python, scenario=scenario, **result)


if __name__ == "__main__":
    main()
