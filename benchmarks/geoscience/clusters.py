"""Starts a recell or dask.distributed cluster, and inspects its processes and files."""

import argparse
import contextlib
import json
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import tomllib
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path

import tomli_w

RECELL_EXECUTABLE = str(Path(sys.executable).with_name("recell"))
GIGABYTE = 10**9
DASK_CLUSTER_SOURCE = """import sys
from distributed import LocalCluster
with LocalCluster(
    n_workers=int(sys.argv[1]), threads_per_worker=1, memory_limit=int(sys.argv[2]), host="127.0.0.1",
    dashboard_address=None, scheduler_kwargs={"dashboard": False, "dashboard_address": "127.0.0.1:0"},
) as cluster:
    print(cluster.scheduler_address, flush=True)
    sys.stdin.read()
"""


class RunError(Exception):
    """A command failed, or exceeded the timeout, the memory limit or the disk limit."""


def measure_disk_usage(directory: Path) -> int:
    total = 0
    for parent, _, names in os.walk(directory):
        for name in names:
            with contextlib.suppress(OSError):
                total += os.lstat(os.path.join(parent, name)).st_blocks * 512
    return total


def list_process_tree(pid: int) -> list[int]:
    pids = [pid]
    for parent in pids:
        with contextlib.suppress(OSError):
            for thread in os.listdir(f"/proc/{parent}/task"):
                with contextlib.suppress(OSError), open(f"/proc/{parent}/task/{thread}/children") as file:
                    pids += map(int, file.read().split())
    return pids


def read_process_usage(pid: int) -> tuple[float, int]:
    """Return the CPU seconds and the anonymous resident bytes of `pid`."""
    fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
    _, resident, shared, *_ = map(int, Path(f"/proc/{pid}/statm").read_text().split())
    cpu_seconds = (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")
    return cpu_seconds, (resident - shared) * os.sysconf("SC_PAGE_SIZE")


def kill_process_tree(pid: int) -> None:
    for member in list_process_tree(pid):
        with contextlib.suppress(ProcessLookupError):
            os.kill(member, signal.SIGKILL)


@dataclass
class Cluster:
    """`service_pids` are recell's store nodes or Dask's scheduler, whose children are its workers."""

    system: str
    directory: Path
    environment: dict[str, str]
    service_pids: list[int]
    worker_pids: list[int]

    def list_processes(self) -> dict[str, list[int]]:
        services = [member for pid in self.service_pids for member in list_process_tree(pid)]
        if self.system == "dask":
            return {"services": services[:1], "workers": services[1:]}
        return {
            "services": services,
            "workers": [member for pid in self.worker_pids for member in list_process_tree(pid)],
        }

    def measure_stored_bytes(self) -> int:
        """Return the size of one of the two copies in recell's store nodes."""
        return sum(map(measure_disk_usage, self.directory.glob("cluster/data/store-*/packs"))) // 2


def configure_workers(cluster_directory: Path, settings: dict[str, int]) -> None:
    for path in cluster_directory.glob("nodes/worker-*.toml"):
        configuration = tomllib.loads(path.read_text())
        for node in configuration["nodes"]:
            if "worker" in node["roles"]:
                node.update(settings)
        path.write_text(tomli_w.dumps(configuration))


@contextlib.contextmanager
def start_cluster(system: str, root: Path, options: argparse.Namespace) -> Iterator[Cluster]:
    """Yield a new cluster of `system`. On exit, stop it and delete its files and `root`/project."""
    with contextlib.ExitStack() as stack:
        directory = Path(stack.enter_context(tempfile.TemporaryDirectory(prefix=system, dir=root.parent)))
        (directory / "tmp").mkdir()
        (root / "project").mkdir()
        stack.callback(shutil.rmtree, root / "project")
        environment = {name: value for name, value in os.environ.items() if name != "DASK_SCHEDULER_ADDRESS"}
        environment |= {"TMPDIR": str(directory / "tmp"), "RECELL_HOME": str(directory / "home")}
        environment |= dict.fromkeys(["OMP_NUM_THREADS", "OPENBLAS_NUM_THREADS", "NUMBA_NUM_THREADS"], "1")
        if system == "dask":
            memory_limit = int(
                (options.worker_memory_gb or options.max_memory_gb / options.workers) * GIGABYTE
            )
            process = subprocess.Popen(
                [sys.executable, "-c", DASK_CLUSTER_SOURCE, str(options.workers), str(memory_limit)],
                env=environment,
                cwd=root / "project",
                stdin=subprocess.PIPE,
                stdout=subprocess.PIPE,
                stderr=stack.enter_context(open(directory / "cluster.log", "w")),
                text=True,
            )
            stack.callback(process.wait)
            stack.callback(kill_process_tree, process.pid)
            if not (address := process.stdout.readline().strip()):
                raise RunError(
                    f"LocalCluster did not start: {(directory / 'cluster.log').read_text()[-1000:]}"
                )
            yield Cluster(
                system, directory, environment | {"DASK_SCHEDULER_ADDRESS": address}, [process.pid], []
            )
            return

        def run_cluster_command(*arguments: str) -> str:
            command = [RECELL_EXECUTABLE, "cluster", *arguments, "--dir", str(directory / "cluster")]
            completed = subprocess.run(command, env=environment, capture_output=True, text=True)
            if completed.returncode:
                raise RunError(
                    f"recell cluster {arguments[0]} exited with {completed.returncode}: {completed.stderr}"
                )
            return completed.stdout

        environment["RECELL_CLUSTER"] = str(directory / "cluster" / "cluster.toml")
        run_cluster_command("init", "--stores", "3", "--workers", str(options.workers))
        stack.callback(run_cluster_command, "down")
        limits = {"memory_limit": options.worker_memory_gb, "cache_size": options.worker_cache_gb}
        if settings := {name: int(value * GIGABYTE) for name, value in limits.items() if value}:
            configure_workers(directory / "cluster", settings)
        run_cluster_command("up")
        nodes = json.loads(run_cluster_command("status", "--json"))["nodes"]
        pids = [[node["pid"] for node in nodes if role in node["roles"]] for role in ("store", "worker")]
        yield Cluster(system, directory, environment, *pids)
