"""Brings a whole cluster up and down."""

import asyncio
import contextlib
import time
from collections.abc import Callable, Sequence

from recell.cluster.config import ClusterConfig, NodeConfig
from recell.cluster.deployment.directory import ClusterDirectory
from recell.cluster.deployment.processes import get_node_pid, read_last_log_line
from recell.formats.errors import ClusterError, ClusterUnavailableError
from recell.rpc.pool import ConnectionPool
from recell.server.cluster_status import fetch_cluster_status
from recell.server.hosts import Action, control_nodes

READY_TIMEOUT = 120.0
_POLL_INTERVAL = 0.05
_WORKER_RESTART_GROUPS = 4


def start_cluster(directory: ClusterDirectory, config: ClusterConfig, timeout: float = READY_TIMEOUT) -> None:
    """Start the nodes that are down, and wait until every node is ready."""
    etcd_nodes, stores, workers = _split_by_role(config)
    _control_groups(directory, config, "start", [etcd_nodes, stores + workers])
    wait_until_ready(directory, config, config.nodes, timeout)


def stop_cluster(directory: ClusterDirectory, config: ClusterConfig) -> None:
    """Drain and stop the workers, then the store nodes, then etcd. Data stays on disk."""
    etcd_nodes, stores, workers = _split_by_role(config)
    # An etcd leader waits 7 s to transfer its leadership if the other members stop at the same time.
    _control_groups(directory, config, "stop", [workers, stores, *([node] for node in etcd_nodes)])


def restart_cluster(
    directory: ClusterDirectory, config: ClusterConfig, timeout: float, report: Callable[[str], None]
) -> None:
    """Restart etcd members and store nodes one at a time, then the workers a quarter at a time."""
    etcd_nodes, stores, workers = _split_by_role(config)
    groups = [[node] for node in etcd_nodes + stores]
    groups += [workers[index::_WORKER_RESTART_GROUPS] for index in range(_WORKER_RESTART_GROUPS)]
    wait_until_ready(directory, config, etcd_nodes + stores, timeout)
    for group in filter(None, groups):
        _control_groups(directory, config, "stop", [group])
        _control_groups(directory, config, "start", [group])
        wait_until_ready(directory, config, etcd_nodes + stores + group, timeout)
        report(f"Restarted {', '.join(node.id for node in group)}")


def wait_until_ready(
    directory: ClusterDirectory, config: ClusterConfig, nodes: Sequence[NodeConfig], timeout: float
) -> None:
    """Wait until `nodes` are up. Fails early if a local node exits."""
    node_ids = {node.id for node in nodes}
    deadline = time.monotonic() + timeout
    with asyncio.Runner() as runner, contextlib.closing(ConnectionPool(config.credential)) as pool:
        while True:
            statuses = runner.run(fetch_cluster_status(config, pool))
            pending = [status for status in statuses if status.id in node_ids and status.state != "up"]
            if not pending:
                return
            for status in pending:
                if not config.launcher.remote_shell and get_node_pid(directory, status.id) is None:
                    raise ClusterError(
                        f"node {status.id} is not running: {read_last_log_line(directory, status.id)}"
                    )
            if time.monotonic() > deadline:
                summary = ", ".join(f"{status.id} is {status.state}" for status in pending[:10])
                raise ClusterUnavailableError(f"the cluster is not ready after {timeout:g} s: {summary}")
            time.sleep(_POLL_INTERVAL)


def _control_groups(
    directory: ClusterDirectory, config: ClusterConfig, action: Action, groups: Sequence[Sequence[NodeConfig]]
) -> None:
    """One unreachable host does not keep the other hosts from starting or stopping."""
    errors = [error for group in groups for error in control_nodes(directory, config.launcher, action, group)]
    if errors:
        raise ClusterError(f"cannot {action} every node:\n  " + "\n  ".join(dict.fromkeys(errors)))


def _split_by_role(config: ClusterConfig) -> list[list[NodeConfig]]:
    return [
        config.etcd_nodes,
        config.store_nodes,
        [node for node in config.nodes if node.roles == ("worker",)],
    ]
