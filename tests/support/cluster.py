"""Real clusters of node processes on this machine, driven through the command line."""

import contextlib
import json
import os
import shutil
import signal
import subprocess
import sys
import time
import urllib.request
from collections.abc import Callable, Iterator, Mapping
from concurrent.futures import Future, wait
from pathlib import Path
from typing import Any, TypeVar

from recell.cluster.config import ClusterConfig, load_config
from recell.cluster.deployment.directory import ClusterDirectory
from recell.cluster.deployment.ports import choose_loopback_address
from recell.cluster.deployment.processes import get_node_pid, signal_node, start_nodes, stop_nodes
from recell.rpc.address import split_address

Result = TypeVar("Result")

RECELL_COMMAND = (sys.executable, "-P", "-m", "recell")


def run_recell(
    *arguments: object,
    env: Mapping[str, object] | None = None,
    cwd: Path | None = None,
    check: bool = True,
    timeout: float = 300,
) -> subprocess.CompletedProcess[str]:
    """Run the command line. `env` overrides this process's variables, and a value of None unsets one."""
    environment = {
        name: str(value) for name, value in {**os.environ, **(env or {})}.items() if value is not None
    }
    result = subprocess.run(
        [*RECELL_COMMAND, *map(str, arguments)],
        env=environment,
        cwd=cwd,
        stdin=subprocess.DEVNULL,
        capture_output=True,
        text=True,
        timeout=timeout,
    )
    if check and result.returncode != 0:
        raise AssertionError(
            f"recell {arguments} exited with {result.returncode}:\n{result.stdout}{result.stderr}"
        )
    return result


def reserve_port() -> int:
    """Return a port for a server. For a minute, no other test or outgoing connection takes it or the next."""
    return split_address(choose_loopback_address())[1]


def wait_until(
    condition: Callable[[], Result], timeout: float = 60, background: Future | subprocess.Popen | None = None
) -> Result:
    """Poll `condition` and return its first truthy result.

    `background` is the work that should make it true. If that ends first, the wait fails with its outcome.
    """
    deadline = time.monotonic() + timeout
    while True:
        has_ended = (
            background.done()
            if isinstance(background, Future)
            else background and background.poll() is not None
        )
        if result := condition():
            return result
        assert not has_ended, (
            f"condition is false, and the background work ended with {_get_outcome(background)}"
        )
        assert time.monotonic() < deadline, f"condition is still false after {timeout} s" + (
            f"; background work: {_get_outcome(background)}" if background else ""
        )
        time.sleep(0.02)


def _get_outcome(background: Future | subprocess.Popen) -> object:
    """Waits for a future until a blocked client gives up, because its error names the cause."""
    if isinstance(background, Future) and wait([background], timeout=120).done:
        return background.exception() or background.result()
    return background


def read_live_files(directory: Path, read: Callable[[Path], Result], pattern: str = "*") -> list[Result]:
    """Call `read` for each file below `directory`, in which running nodes replace index runs and packs."""
    while True:
        with contextlib.suppress(FileNotFoundError):  # Its content is in a file that the listing may lack.
            return [read(path) for path in list(directory.rglob(pattern)) if not path.is_dir()]


class LocalCluster:
    """A cluster directory. Node ids are `store-0`, `worker-0` and, with `--etcd`, `etcd-0` and so on."""

    def __init__(self, path: Path) -> None:
        self.directory = ClusterDirectory(path)
        self.path = self.directory.path
        self.cluster_file = self.directory.cluster_file

    @property
    def config(self) -> ClusterConfig:
        return load_config(self.cluster_file)

    def start(self, *options: object) -> None:
        """Run `recell cluster up`, which also restarts the nodes that are down."""
        run_recell("cluster", "up", "--dir", self.path, *options)

    def stop(self) -> None:
        run_recell("cluster", "down", "--dir", self.path)

    def destroy(self) -> None:
        """End every node and delete its data. The logs remain."""
        if self.cluster_file.exists():
            stop_nodes(self.directory, [path.stem for path in self.path.glob("run/*.pid")], timeout=2)
        shutil.rmtree(self.path / "data", ignore_errors=True)

    def run_recell(self, *arguments: object, **options: Any) -> subprocess.CompletedProcess[str]:
        options["env"] = {"RECELL_CLUSTER": self.cluster_file, **options.get("env", {})}
        return run_recell(*arguments, **options)

    def get_statuses(self) -> dict[str, dict[str, Any]]:
        nodes = json.loads(self.run_recell("cluster", "status", "--json").stdout)["nodes"]
        return {node["id"]: node for node in nodes}

    def fetch_dashboard(self) -> str:
        """Return the HTML of the overview."""
        token = "dashboard-test-token"
        variables = {"RECELL_CLUSTER": str(self.cluster_file), "RECELL_DASHBOARD_TOKEN": token}
        command, environment = [*RECELL_COMMAND, "dashboard"], {**os.environ, **variables}
        with subprocess.Popen(command, env=environment, stdout=subprocess.PIPE, text=True) as process:
            try:
                url = process.stdout.readline().strip().partition("?")[0]
                request = urllib.request.Request(url, headers={"Authorization": f"Bearer {token}"})
                with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request) as response:
                    return response.read().decode()
            finally:
                process.terminate()

    def get_pid(self, node_id: str) -> int | None:
        return get_node_pid(self.directory, node_id)

    def get_data_directory(self, node_id: str) -> Path:
        return Path(self.config.get_node(node_id).data_dir)

    def kill_nodes(self, *node_ids: str) -> None:
        """Send SIGKILL to `node_ids`, or to every node if there are none, and wait for them to exit."""
        node_ids = node_ids or tuple(node.id for node in self.config.nodes)
        for node_id in node_ids:
            signal_node(self.directory, node_id, signal.SIGKILL)
        wait_until(lambda: not any(map(self.get_pid, node_ids)))

    def start_nodes(self, *node_ids: str) -> None:
        """Start only `node_ids`, and return once they listen."""
        start_nodes(self.directory, node_ids)

    def pause_node(self, node_id: str) -> None:
        signal_node(self.directory, node_id, signal.SIGSTOP)

    def resume_node(self, node_id: str) -> None:
        signal_node(self.directory, node_id, signal.SIGCONT)

    def issue_credential(self, user: str, *options: object) -> Path:
        """Return the path of a new cluster file for `user`."""
        path = self.path / "users" / f"{user}.toml"
        run_recell("credential", "issue", user, "--dir", self.path, "-o", path, *options)
        return path


@contextlib.contextmanager
def run_cluster(path: Path, *options: object) -> Iterator[LocalCluster]:
    """Yield a cluster started with the `options` of `cluster up`. Destroy it even if starting fails."""
    cluster = LocalCluster(path)
    try:
        cluster.start(*options)
        yield cluster
    finally:
        cluster.destroy()
