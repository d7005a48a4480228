"""Starts and stops node processes on this machine."""

import contextlib
import os
import signal
import subprocess
import sys
import threading
import time
from collections.abc import Sequence

from recell.cluster.deployment.directory import ClusterDirectory
from recell.cluster.deployment.locks import read_pid_file
from recell.formats.errors import ClusterError

START_TIMEOUT = 120.0
STOP_TIMEOUT = 30.0
_POLL_INTERVAL = 0.01
_MAX_LOG_BYTES = 64 << 20


def get_node_pid(directory: ClusterDirectory, node_id: str) -> int | None:
    state = read_pid_file(directory.get_pid_file(node_id))
    return None if state is None else state.pid


def start_nodes(directory: ClusterDirectory, node_ids: Sequence[str], options: Sequence[str] = ()) -> None:
    """Start the stopped nodes as daemons, with `options` for `recell node`, and wait until they listen."""
    starting = {
        node_id: _spawn_node(directory, node_id, options)
        for node_id in node_ids
        if get_node_pid(directory, node_id) is None
    }
    deadline = time.monotonic() + START_TIMEOUT
    for node_id, process in starting.items():
        while not ((state := read_pid_file(directory.get_pid_file(node_id))) and state.is_listening):
            if process.returncode is not None or time.monotonic() > deadline:
                raise ClusterError(f"node {node_id} did not start: {read_last_log_line(directory, node_id)}")
            time.sleep(_POLL_INTERVAL)


def stop_nodes(directory: ClusterDirectory, node_ids: Sequence[str], timeout: float = STOP_TIMEOUT) -> None:
    """Send SIGTERM, then SIGKILL to the nodes that are still draining after `timeout` seconds."""
    for node_id in node_ids:
        signal_node(directory, node_id, signal.SIGTERM)
        signal_node(directory, node_id, signal.SIGCONT)
    deadline = time.monotonic() + timeout
    for node_id in node_ids:
        while get_node_pid(directory, node_id) is not None:
            if time.monotonic() > deadline:
                signal_node(directory, node_id, signal.SIGKILL)
            time.sleep(_POLL_INTERVAL)


def signal_node(directory: ClusterDirectory, node_id: str, signal_number: int) -> None:
    """Signal the node if it is running. Raises ClusterError if its pid is not valid here."""
    if (state := read_pid_file(directory.get_pid_file(node_id))) is not None:
        if not state.is_local:
            raise ClusterError(
                f"node {node_id} runs on another machine or in another container; run this command there"
            )
        with contextlib.suppress(ProcessLookupError):
            os.kill(state.pid, signal_number)


def read_last_log_line(directory: ClusterDirectory, node_id: str) -> str:
    path = directory.get_log_file(node_id)
    lines = path.read_text(errors="replace").strip().splitlines() if path.exists() else []
    return f"{lines[-1] if lines else 'no output'} (log: {path})"


def _spawn_node(
    directory: ClusterDirectory, node_id: str, options: Sequence[str]
) -> "subprocess.Popen[bytes]":
    log_path = directory.get_log_file(node_id)
    log_path.parent.mkdir(mode=0o700, exist_ok=True)
    if log_path.exists() and log_path.stat().st_size > _MAX_LOG_BYTES:
        log_path.replace(f"{log_path}.1")
    environment = dict(os.environ)
    if search_path := environment.get("PYTHONPATH"):
        environment["PYTHONPATH"] = os.pathsep.join(map(os.path.abspath, search_path.split(os.pathsep)))
    node_file, pid_file = directory.get_node_file(node_id), directory.get_pid_file(node_id)
    with open(log_path, "ab") as log:
        process = subprocess.Popen(
            [sys.executable, "-P", "-m", "recell", "node", node_file, "--pid-file", pid_file, *options],
            stdin=subprocess.DEVNULL,
            stdout=log,
            stderr=log,
            cwd=directory.path,
            env=environment,
            start_new_session=True,
        )
    threading.Thread(target=process.wait, name=f"recell-reap-{node_id}", daemon=True).start()
    return process
