"""Creates or extends a cluster directory to match what an administrator asks for."""

import os
from collections.abc import Callable, Mapping, Sequence
from typing import TypeAlias

import msgspec
from msgspec.structs import replace

from recell.cluster.config import ClusterConfig, LauncherConfig, NodeConfig, NodeRole, load_config
from recell.cluster.deployment import ledger, ports, provision, topology
from recell.cluster.deployment.directory import ClusterDirectory
from recell.cluster.deployment.machine import choose_slot_count, choose_store_count
from recell.cluster.deployment.processes import get_node_pid
from recell.formats.errors import InvalidInputError
from recell.rpc.address import join_address, split_address
from recell.storage.durability import read_file_type

DEFAULT_STORE_COUNT = 3
DEFAULT_REMOTE_SHELL = "ssh -o BatchMode=yes -o ConnectTimeout=10"

# Returns the usable CPUs and bytes of memory of the hosts that it can measure.
HostProbe: TypeAlias = Callable[[LauncherConfig, list[str]], Mapping[str, tuple[int, int]]]


class ClusterRequest(msgspec.Struct, frozen=True, kw_only=True):
    """Either `hosts` or node counts for this machine. None keeps an existing cluster's value."""

    hosts: Sequence[topology.HostSpec] | None = None
    base_port: int | None = None
    store_count: int | None = None
    worker_count: int | None = None
    use_etcd: bool = False
    replicas: int | None = None
    partition_count: int | None = None
    remote_shell: str | None = None
    python: str | None = None


def configure_cluster(
    directory: ClusterDirectory, request: ClusterRequest, probe_hosts: HostProbe = lambda *_: {}
) -> ClusterConfig:
    """Write the files for `request`, without starting nodes. Existing nodes are never removed."""
    if request.hosts is not None and (request.store_count or request.worker_count or request.use_etcd):
        raise InvalidInputError("--hosts cannot be combined with --stores, --workers or --etcd")
    if read_file_type(directory.cluster_file):
        return _extend_cluster(directory, load_config(directory.cluster_file), request, probe_hosts)
    if (directory.path / "nodes").exists():
        raise InvalidInputError(f"{directory.path} has node files but no cluster.toml; restore that file")
    nodes: list[NodeConfig] = []
    launcher = LauncherConfig()
    if request.hosts is not None:
        specs = topology.assign_etcd_members(request.hosts)
        launcher = _update_launcher(LauncherConfig(remote_shell=DEFAULT_REMOTE_SHELL), request)
        store_counts = _choose_store_counts(nodes, specs, launcher, probe_hosts)
        topology.add_host_nodes(nodes, specs, request.base_port or topology.DEFAULT_BASE_PORT, store_counts)
    else:
        worker_count = choose_slot_count() if request.worker_count is None else request.worker_count
        topology.add_local_nodes(nodes, "store", request.store_count or DEFAULT_STORE_COUNT)
        topology.add_local_nodes(nodes, "worker", worker_count)
        topology.add_local_nodes(nodes, "etcd", topology.ETCD_MEMBER_COUNT if request.use_etcd else 0)
    replicas = request.replicas or (1 if request.store_count == 1 else 2)
    return provision.create_cluster(
        directory, nodes, replicas=replicas, partition_count=request.partition_count, launcher=launcher
    )


def replace_occupied_addresses(
    directory: ClusterDirectory, config: ClusterConfig, report: Callable[[str], None]
) -> ClusterConfig:
    """Choose other ports for the new nodes of a single-machine cluster whose ports are no longer free.

    A node that has run keeps its address: users' cluster files and etcd's membership list it.
    """

    def is_occupied(node: NodeConfig) -> bool:
        is_etcd_member, (host, port) = "etcd" in node.roles, split_address(node.address)
        has_run = any(
            os.path.exists(item.data_dir) or get_node_pid(directory, item.id)
            for item in (config.etcd_nodes if is_etcd_member else [node])
        )
        if has_run or host != ports.LOOPBACK_HOST or config.launcher.remote_shell:
            return False
        return not all(
            ports.is_address_free(join_address(host, item)) for item in {port, port + is_etcd_member}
        )

    nodes = list(config.nodes)
    for index, node in enumerate(config.nodes):
        if is_occupied(node):
            nodes[index] = replace(node, address=ports.choose_loopback_address(nodes))
            report(
                f"Another process took a port of {node.id}, which moves from {node.address} to "
                f"{nodes[index].address}. Issue again any credential whose file lists the old address."
            )
    updated = replace(config, nodes=tuple(nodes))
    if updated.etcd_nodes != config.etcd_nodes:
        updated = replace(
            updated, coordinator=replace(config.coordinator, endpoints=provision.list_etcd_endpoints(nodes))
        )
    return config if updated == config else provision.save_cluster(directory, updated)


def _extend_cluster(
    directory: ClusterDirectory, config: ClusterConfig, request: ClusterRequest, probe_hosts: HostProbe
) -> ClusterConfig:
    has_hosts = bool(config.launcher.remote_shell)
    conflicts = {
        "--replicas": request.replicas not in (None, config.replicas),
        "--partitions": request.partition_count not in (None, config.partition_count),
        "--etcd": request.use_etcd and not config.coordinator.endpoints,
        "--hosts": request.hosts is not None and not has_hosts,
        "--stores": request.store_count is not None
        and (has_hosts or config.replicas == 1 < request.store_count),
        "--workers": request.worker_count is not None and has_hosts,
    }
    for option, has_conflict in conflicts.items():
        if has_conflict:
            raise InvalidInputError(
                f"{option} conflicts with how the cluster in {directory.path} was created"
            )
    nodes = list(config.nodes)
    former_ids = {credential.user for credential in ledger.list_credentials(directory)}
    launcher = _update_launcher(config.launcher, request) if has_hosts else config.launcher
    store_counts = _choose_store_counts(nodes, request.hosts or (), launcher, probe_hosts)
    base_port = request.base_port or topology.get_base_port(config.etcd_nodes)
    topology.add_host_nodes(nodes, request.hosts or (), base_port, store_counts, former_ids)
    if sum("etcd" in node.roles for node in nodes) > len(config.etcd_nodes):
        raise InvalidInputError("the etcd members of an existing cluster cannot be changed")
    counts: dict[NodeRole, int | None] = {"store": request.store_count, "worker": request.worker_count}
    for role, count in counts.items():
        topology.add_local_nodes(nodes, role, count or 0)
    updated = replace(config, nodes=tuple(nodes), launcher=launcher)
    if updated != config:
        return provision.save_cluster(directory, updated)
    provision.write_node_files(directory, config)  # Propagates manual edits, and keeps the file's comments.
    return config


def _choose_store_counts(
    nodes: Sequence[NodeConfig],
    specs: Sequence[topology.HostSpec],
    launcher: LauncherConfig,
    probe_hosts: HostProbe,
) -> dict[str, int]:
    hosts = topology.list_unsized_hosts(nodes, specs)
    return {
        host: choose_store_count(*resources, sum(spec.worker for spec in specs if spec.host == host))
        for host, resources in (probe_hosts(launcher, hosts) if hosts else {}).items()
    }


def _update_launcher(launcher: LauncherConfig, request: ClusterRequest) -> LauncherConfig:
    return LauncherConfig(
        remote_shell=request.remote_shell or launcher.remote_shell, python=request.python or launcher.python
    )
