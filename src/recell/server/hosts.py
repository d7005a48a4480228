"""Starts and stops nodes on their hosts. The remote shell runs this module on each host."""

import shlex
import subprocess
import sys
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor
from typing import Literal

import msgspec

from recell.cluster.config import LauncherConfig, NodeConfig
from recell.cluster.deployment.directory import ClusterDirectory
from recell.cluster.deployment.processes import START_TIMEOUT, start_nodes, stop_nodes
from recell.cluster.private_files import write_private_file
from recell.formats.errors import ClusterError, RecellError

_MAX_PARALLEL_HOSTS = 32

Action = Literal["start", "stop"]


class _HostRequest(msgspec.Struct):
    action: Action
    directory: str
    node_files: dict[str, str]
    """File contents by node id. A host receives only the keys of its own nodes."""


def control_nodes(
    directory: ClusterDirectory, launcher: LauncherConfig, action: Action, nodes: Sequence[NodeConfig]
) -> list[str]:
    """Apply `action` to `nodes` on all hosts in parallel. Returns a message for each host that failed."""
    requests: dict[str, _HostRequest] = {}
    for node in nodes:
        request = requests.setdefault(node.host, _HostRequest(action, str(directory.path), {}))
        request.node_files[node.id] = (
            directory.get_node_file(node.id).read_text("utf-8") if action == "start" else ""
        )

    def send_request(host: str) -> str | None:
        try:
            if launcher.remote_shell:
                _run_remote_shell(launcher, host, requests[host])
            else:
                _apply_request(requests[host])
        except (OSError, RecellError, subprocess.TimeoutExpired) as error:
            return f"{host}: {error}"
        return None

    with ThreadPoolExecutor(_MAX_PARALLEL_HOSTS) as executor:
        return [message for message in executor.map(send_request, requests) if message]


def _run_remote_shell(launcher: LauncherConfig, host: str, request: _HostRequest) -> None:
    remote_command = shlex.join([launcher.python or sys.executable, "-P", "-m", "recell.server.hosts"])
    result = subprocess.run(
        [*shlex.split(launcher.remote_shell), host, remote_command],
        input=msgspec.json.encode(request),
        capture_output=True,
        timeout=2 * START_TIMEOUT,
    )
    if result.returncode != 0:
        lines = result.stderr.decode(errors="replace").strip().splitlines()
        raise ClusterError(lines[-1] if lines else f"remote shell exited with status {result.returncode}")


def _apply_request(request: _HostRequest) -> None:
    directory = ClusterDirectory(request.directory)
    if request.action == "stop":
        stop_nodes(directory, list(request.node_files))
        return
    for node_id, text in request.node_files.items():
        path = directory.get_node_file(node_id)
        if not path.exists() or path.read_text("utf-8") != text:
            write_private_file(path, text)
    start_nodes(directory, list(request.node_files))


if __name__ == "__main__":
    try:
        _apply_request(msgspec.json.decode(sys.stdin.buffer.read(), type=_HostRequest))
    except RecellError as failure:
        sys.exit(str(failure))
