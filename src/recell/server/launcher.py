"""Brings a whole cluster up and down."""

import asyncio
import contextlib
import datetime
import time
from collections.abc import Callable, Sequence
from pathlib import Path

from msgspec.structs import replace

from recell.cluster.config import ClusterConfig, NodeConfig, load_config
from recell.cluster.credentials import get_expiry
from recell.cluster.deployment.directory import ClusterDirectory
from recell.cluster.deployment.locks import hold_lock
from recell.cluster.deployment.processes import get_node_pid, read_last_log_line
from recell.cluster.deployment.provision import save_cluster
from recell.cluster.store_messages import GET_PLACEMENT
from recell.formats.errors import ClusterError, ClusterUnavailableError, InvalidInputError
from recell.rpc.errors import ExpiredPeerError
from recell.rpc.pool import ConnectionPool
from recell.server.administration import (
    call_all_stores,
    check_drain,
    copy_catalog,
    evacuate_stores,
    remove_awaited_store,
    remove_store,
    wait_for_recovery,
    wait_for_stamp_transfers,
)
from recell.server.cluster_status import fetch_cluster_status
from recell.server.etcd_member import is_member_healthy
from recell.server.hosts import Action, control_nodes
from recell.server.status import RUNNING_STATES
from recell.server.store_startup import check_fixed_settings

READY_TIMEOUT = 120.0
_POLL_INTERVAL = 0.05
_WORKER_RESTART_GROUPS = 4


def start_cluster(directory: ClusterDirectory, config: ClusterConfig, timeout: float = READY_TIMEOUT) -> None:
    """Start the nodes that are down, and wait until every node is ready."""
    etcd_nodes, stores, workers = _split_by_role(config)
    _control_groups(directory, config, "start", [etcd_nodes, stores + workers])
    wait_until_ready(directory, config, config.nodes, timeout)


def start_coordinator(directory: ClusterDirectory, config: ClusterConfig, timeout: float) -> None:
    """Make the coordinator available without starting store nodes."""
    if config.coordinator.path:
        Path(config.coordinator.path).parent.mkdir(mode=0o700, parents=True, exist_ok=True)
    elif not any(is_member_healthy(config, node) for node in config.etcd_nodes):
        _control_groups(directory, config, "start", [config.etcd_nodes])
        wait_until_ready(directory, config, config.etcd_nodes, timeout)


def stop_cluster(directory: ClusterDirectory, config: ClusterConfig) -> None:
    """Drain and stop the workers, then the store nodes, then etcd. Data stays on disk."""
    etcd_nodes, stores, workers = _split_by_role(config)
    # An etcd leader waits 7 s to transfer its leadership if the other members stop at the same time.
    _control_groups(directory, config, "stop", [workers, stores, *([node] for node in etcd_nodes)])


def restart_cluster(
    directory: ClusterDirectory, config: ClusterConfig, timeout: float, report: Callable[[str], None]
) -> None:
    """Restart each etcd member and each machine's store nodes in turn, then the workers by quarters."""
    etcd_nodes, stores, workers = _split_by_role(config)
    groups = [[node] for node in etcd_nodes]
    machines = dict.fromkeys(node.machine for node in stores)
    groups += [[node for node in stores if node.machine == machine] for machine in machines]
    groups += [workers[index::_WORKER_RESTART_GROUPS] for index in range(_WORKER_RESTART_GROUPS)]
    try:
        wait_until_ready(directory, config, etcd_nodes + stores, timeout)
    except ExpiredPeerError:
        if get_expiry(config.credential) < datetime.datetime.now(datetime.UTC):
            raise
        report("The certificates of the running nodes have expired, so all nodes restart at once")
        stop_cluster(directory, config)
        start_cluster(directory, config, timeout)
        return
    check_fixed_settings(config, call_all_stores(config, GET_PLACEMENT, None)[0])
    for group in filter(None, groups):
        if "store" in group[0].roles:
            wait_for_stamp_transfers(config)
            asyncio.run(wait_for_recovery(config, report, timeout))
        _control_groups(directory, config, "stop", [group])
        _control_groups(directory, config, "start", [group])
        wait_until_ready(directory, config, etcd_nodes + stores + group, timeout)
        report(f"Restarted {', '.join(node.id for node in group)}")


def remove_nodes(
    directory: ClusterDirectory, node_ids: Sequence[str], force: bool, report: Callable[[str], None]
) -> None:
    """Move the nodes' data and work to the other nodes, stop them and delete them from the cluster file.

    They drain together, or the data of a machine's first store node would move to its other ones.
    With `force`, store nodes are stopped first, and data that only they hold is given up. The directory is
    not locked while data moves, because that may wait for `recell cluster up`.
    The only store node stays: `force` gives up the disk for which it is waiting, and it joins as a new node.
    """
    config, nodes = load_config(directory.cluster_file), []
    for node_id in dict.fromkeys(node_ids):
        if (
            force
            and all(node.id != node_id for node in config.nodes)
            and remove_awaited_store(config, node_id)
        ):
            report(f"Removed {node_id}.")
        else:
            nodes.append(config.get_node(node_id))
    if force and len(nodes) == 1 and config.store_nodes == nodes:
        asyncio.run(remove_store(config, nodes[0].id))
        report(f"Gave up the former disk of {nodes[0].id}, which continues with its present data directory.")
        return
    for node in nodes:
        if "etcd" in node.roles or config.store_nodes == [node]:
            raise InvalidInputError(
                f"{node.id} cannot be removed: it is an etcd member or the only store node"
            )
    store_ids = [node.id for node in nodes if "store" in node.roles]
    if store_ids:
        check_drain(config, store_ids)
    if force:
        control_nodes(directory, config.launcher, "stop", nodes)  # Their hosts may be unreachable.
        store_ids = [node_id for node_id in store_ids if not remove_awaited_store(config, node_id)]
    if store_ids:
        asyncio.run(evacuate_stores(config, store_ids, force, report))
        # The nodes may have the only copies of recent commits, besides the coordinator's.
        with contextlib.suppress(ClusterError) if force else contextlib.nullcontext():
            asyncio.run(copy_catalog(config))
    with hold_lock(directory.lock_file):
        for node in nodes:
            config = load_config(directory.cluster_file)
            if node.id in store_ids:
                asyncio.run(remove_store(config, node.id))
            for error in control_nodes(directory, config.launcher, "stop", [node]):
                report(f"Could not stop {node.id}: {error}")
            remaining_nodes = tuple(other for other in config.nodes if other.id != node.id)
            save_cluster(directory, replace(config, nodes=remaining_nodes))
            directory.get_node_file(node.id).unlink(missing_ok=True)
            report(f"Removed {node.id}.")


def wait_until_ready(
    directory: ClusterDirectory, config: ClusterConfig, nodes: Sequence[NodeConfig], timeout: float
) -> None:
    """Wait until `nodes` are up, slow or quarantined. Fails early if a local node exits."""
    node_ids = {node.id for node in nodes}
    deadline = time.monotonic() + timeout
    with asyncio.Runner() as runner, contextlib.closing(ConnectionPool(config.credential)) as pool:
        while True:
            statuses = runner.run(fetch_cluster_status(config, pool))
            pending = [
                status for status in statuses if status.id in node_ids and status.state not in RUNNING_STATES
            ]
            if not pending:
                return
            for status in pending:
                if not config.launcher.remote_shell and get_node_pid(directory, status.id) is None:
                    raise ClusterError(
                        f"node {status.id} is not running: {read_last_log_line(directory, status.id)}"
                    )
            if time.monotonic() > deadline:
                summary = ", ".join(f"{status.id} is {status.state}" for status in pending[:10])
                detail = f"see {directory.get_log_file(pending[0].id)} on its host"
                if not config.launcher.remote_shell:
                    detail = read_last_log_line(directory, pending[0].id)
                raise ClusterUnavailableError(
                    f"the cluster is not ready after {timeout:g} s: {summary}; {detail}"
                )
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
