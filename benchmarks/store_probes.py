"""A cluster whose store nodes can be slowed, and two users who time small work on it in closed loops."""

import contextlib
import os
import subprocess
import sys
import tempfile
import threading
import time
from collections.abc import Callable, Iterator
from pathlib import Path
from unittest import mock

from benchmarks.harness import RECELL_COMMAND, check_equal, run_timed, summarize_samples, write_notebook
from tests.promises import slowness
from tests.support.cluster import LocalCluster, wait_until

PAUSE_DURATION = 0.2

TASK_SOURCE = """
import recell

@recell.task
def create_result(index, salt):
    return (b"%d %r" % (index, salt)).ljust(1200)

def check_map(salt):
    assert create_result.map(range(40), salt=salt).result() == [create_result(i, salt) for i in range(40)]
"""
SCRIPT_SOURCE = f"""{TASK_SOURCE}
import sys

for line in sys.stdin:
    check_map(line)
    print("done", flush=True)
"""


@contextlib.contextmanager
def start_patched_cluster(store_count: int, worker_count: int) -> Iterator[LocalCluster]:
    with tempfile.TemporaryDirectory(prefix="recell-benchmark-") as root, mock.patch.dict(os.environ):
        cluster, patches = LocalCluster(Path(root, "cluster")), Path(root, "patches")
        patches.mkdir()
        (patches / "slowness.py").symlink_to(slowness.__file__)
        (patches / "sitecustomize.py").write_text("import slowness\nslowness.patch_store_node()\n")
        os.environ |= {"PYTHONPATH": str(patches), "RECELL_CLUSTER": str(cluster.cluster_file)}
        os.environ["RECELL_HOME"] = str(Path(root, "home"))
        try:
            cluster.start("--stores", store_count, "--workers", worker_count)
            yield cluster
        finally:
            cluster.destroy()


class Probe:
    def __init__(self, operation: Callable[[], None]) -> None:
        operation()
        self._samples: list[tuple[float, float]] = []
        self._is_stopped = threading.Event()
        self._thread = threading.Thread(target=self._repeat_operation, args=[operation])
        self._thread.start()

    def summarize_interval(self, start_time: float, end_time: float) -> dict[str, float]:
        """Return the milliseconds of the operations that started in the interval, or else of the last one."""
        wait_until(
            lambda: not self._thread.is_alive() or (self._samples and self._samples[-1][1] > end_time), 300
        )
        check_equal("the probe is running", self._thread.is_alive(), True)
        samples = [item for item in self._samples if start_time <= item[0] < end_time]
        samples = samples or [next(item for item in self._samples if item[1] > end_time)]
        return summarize_samples([round(1000 * (end - start)) for start, end in samples])

    def close(self) -> None:
        self._is_stopped.set()
        self._thread.join()

    def _repeat_operation(self, operation: Callable[[], None]) -> None:
        while not self._is_stopped.wait(PAUSE_DURATION):
            start_time = time.monotonic()
            operation()
            self._samples.append((start_time, time.monotonic()))


@contextlib.contextmanager
def start_probes(cluster: LocalCluster) -> Iterator[dict[str, Probe]]:
    """Yield a script that maps 40 new tasks, and a `recell run` whose edited last cell does the same."""
    directory = cluster.path.parent / "work"
    directory.mkdir()
    (directory / "probe.py").write_text(SCRIPT_SOURCE)
    options = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "text": True, "cwd": directory}

    def run_map() -> None:
        print(time.time(), file=script.stdin, flush=True)
        check_equal("the script's output", script.stdout.readline(), "done\n")

    def run_edit() -> None:
        write_notebook(directory / "edit.ipynb", [TASK_SOURCE, f"check_map({time.time()})"])
        run_timed([*RECELL_COMMAND, "run", "edit.ipynb"], {}, directory)

    with (
        subprocess.Popen([sys.executable, "probe.py"], **options) as script,
        contextlib.closing(Probe(run_map)) as map_probe,
        contextlib.closing(Probe(run_edit)) as edit_probe,
    ):
        yield {"map_ms": map_probe, "edit_ms": edit_probe}


def get_store_statuses(cluster: LocalCluster) -> dict[str, dict]:
    return {node_id: node for node_id, node in cluster.get_statuses().items() if "store" in node["roles"]}
