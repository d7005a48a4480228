"""Real workers that keep sending heartbeats while their mounts or their task processes are faulty."""

import contextlib
import os
import subprocess
import sys
import threading
from collections.abc import Iterator
from pathlib import Path

import psutil

from tests.support.cluster import LocalCluster, wait_until

PRIVATE_MOUNTS_COMMAND = ("unshare", "--user", "--map-current-user", "--keep-caps", "--mount")
THROTTLING_PERIOD = 0.5


def can_create_private_mounts() -> bool:
    with contextlib.suppress(FileNotFoundError):
        return not subprocess.run([*PRIVATE_MOUNTS_COMMAND, "true"], capture_output=True).returncode
    return False


def create_hanging_copy(directory: Path, copy: Path) -> Path:
    """Give `copy` a FIFO for each file of `directory`. Opening one blocks, as on a hung mount."""
    copy.mkdir()
    for name in os.listdir(directory):
        os.mkfifo(copy / name)
    return copy


def restart_with_mount(
    cluster: LocalCluster, node_id: str, source: Path, target: Path, python: str = sys.executable
) -> None:
    """Restart the worker `node_id` in a mount namespace in which `source` hides `target`."""
    cluster.kill_nodes(node_id)
    files = cluster.directory.get_node_file(node_id), "--pid-file", cluster.directory.get_pid_file(node_id)
    script = 'mount --bind "$1" "$2" && shift 2 && exec "$@"'
    command = ["sh", "-c", script, "sh", source, target, python, "-P", "-m", "recell", "node", *files]
    with open(cluster.directory.get_log_file(node_id), "ab") as log:
        process = subprocess.Popen(
            [*PRIVATE_MOUNTS_COMMAND, *command],
            stdout=log,
            stderr=log,
            cwd=cluster.path,
            start_new_session=True,
        )
    threading.Thread(target=process.wait, daemon=True).start()
    wait_until(lambda: cluster.get_pid(node_id), background=process)


@contextlib.contextmanager
def throttle_tasks(cluster: LocalCluster, node_id: str, cpu_share: float) -> Iterator[None]:
    """Let the descendants of the worker `node_id` run for only `cpu_share` of the time, which may be 0."""
    worker, is_finished, stopped = psutil.Process(cluster.get_pid(node_id)), threading.Event(), set()

    def stop_descendants() -> None:
        with contextlib.suppress(psutil.Error):
            for process in worker.children(recursive=True):
                stopped.add(process)
                with contextlib.suppress(psutil.Error):
                    process.suspend()

    def resume_descendants() -> None:
        while stopped:
            with contextlib.suppress(psutil.Error):
                stopped.pop().resume()

    def throttle_descendants() -> None:
        while not is_finished.wait(THROTTLING_PERIOD * (1 - cpu_share)):
            if cpu_share:
                resume_descendants()
                is_finished.wait(THROTTLING_PERIOD * cpu_share)
            stop_descendants()

    stop_descendants()
    thread = threading.Thread(target=throttle_descendants)
    thread.start()
    try:
        yield
    finally:
        is_finished.set()
        thread.join()
        resume_descendants()
