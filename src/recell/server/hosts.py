"""Measures hosts, and starts and stops their nodes. The remote shell runs this module on each host."""

import shlex
import subprocess
import sys
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor
from typing import Literal

import msgspec

from recell.cluster.config import LauncherConfig, NodeConfig
from recell.cluster.deployment.directory import ClusterDirectory
from recell.cluster.deployment.machine import count_usable_cpus, get_usable_memory
from recell.cluster.deployment.processes import START_TIMEOUT, start_nodes, stop_nodes
from recell.cluster.private_files import write_private_file
from recell.formats.errors import ClusterError, RecellError

_MAX_PARALLEL_HOSTS = 32

Action = Literal["start", "stop"]


class _HostRequest(msgspec.Struct):
    action: Action | Literal["measure"]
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


def measure_hosts(launcher: LauncherConfig, hosts: list[str]) -> dict[str, tuple[int, int]]:
    """Return the usable CPUs and bytes of memory of each host. Raises ClusterError if one does not answer."""

    def measure_host(host: str) -> tuple[int, int]:
        try:
            output = _run_remote_shell(launcher, host, _HostRequest("measure", "", {}))
            # The remote shell's startup files may print before it.
            return msgspec.json.decode(output.strip().rpartition(b"\n")[2], type=tuple[int, int])
        except (OSError, RecellError, subprocess.TimeoutExpired, msgspec.DecodeError) as error:
            raise ClusterError(
                f"cannot measure {host} to choose its number of store processes ({error}); "
                "make it reachable, or write store=N in the host list"
            ) from None

    with ThreadPoolExecutor(_MAX_PARALLEL_HOSTS) as executor:
        return dict(zip(hosts, executor.map(measure_host, hosts), strict=True))


def _run_remote_shell(launcher: LauncherConfig, host: str, request: _HostRequest) -> bytes:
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
    return result.stdout


def _apply_request(request: _HostRequest) -> None:
    if request.action == "measure":
        print(f"\n[{count_usable_cpus()}, {get_usable_memory()}]")
        return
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
