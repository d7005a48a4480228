"""Generates the files of a cluster directory: CAs, the admin's cluster file and one file per node."""

import datetime
import getpass
import os
from collections.abc import Sequence

import msgspec
from msgspec.structs import replace

from recell.cluster.config import (
    ClusterConfig,
    CoordinatorConfig,
    LauncherConfig,
    NodeConfig,
    load_config,
    save_config,
    validate_config,
)
from recell.cluster.credentials import Authority, create_authority
from recell.cluster.deployment.directory import ClusterDirectory
from recell.cluster.deployment.ledger import record_credentials
from recell.cluster.private_files import write_private_file
from recell.formats.errors import InvalidInputError
from recell.rpc.credential import Credential, Role


class _Authorities(msgspec.Struct):
    cluster: Authority
    etcd: Authority


def create_cluster(
    directory: ClusterDirectory,
    nodes: Sequence[NodeConfig],
    *,
    replicas: int,
    partition_count: int | None = None,
    launcher: LauncherConfig | None = None,
) -> ClusterConfig:
    """Create the CAs and every file of a new cluster. It uses etcd if `nodes` has etcd members."""
    cluster_id = os.urandom(8).hex()
    authorities = _Authorities(
        create_authority(f"recell {cluster_id}"), create_authority(f"etcd {cluster_id}")
    )
    coordinator = CoordinatorConfig(path="data/coordinator.sqlite")
    if endpoints := list_etcd_endpoints(nodes):
        credential = authorities.etcd.issue_credential("admin", "admin")
        coordinator = CoordinatorConfig(endpoints=endpoints, credential=credential)
    config = ClusterConfig(
        cluster_id=cluster_id,
        replicas=replicas,
        nodes=tuple(nodes),
        coordinator=coordinator,
        launcher=launcher or LauncherConfig(),
        credential=authorities.cluster.issue_credential(_get_login_name(), "admin"),
    )
    machine_count = len({node.machine or node.host.lower() for node in config.store_nodes})
    if machine_count < replicas:
        raise InvalidInputError(
            f"{replicas} replicas need {replicas} store nodes on different machines, not {machine_count}"
        )
    min_partition_count = max(64, 16 * machine_count, 4 * len(config.store_nodes))
    partition_count = partition_count or min(1 << (min_partition_count - 1).bit_length(), 4096)
    write_private_file(directory.authority_file, msgspec.json.encode(authorities).decode())
    return save_cluster(directory, replace(config, partition_count=partition_count), renew=True)


def list_etcd_endpoints(nodes: Sequence[NodeConfig]) -> tuple[str, ...]:
    return tuple(f"https://{node.address}" for node in nodes if "etcd" in node.roles)


def save_cluster(directory: ClusterDirectory, config: ClusterConfig, *, renew: bool = False) -> ClusterConfig:
    """Write the admin's cluster file and the node files, and return the normalized configuration."""
    validate_config(config)
    save_config(config, directory.cluster_file, directory.path)
    config = load_config(directory.cluster_file)
    write_node_files(directory, config, renew=renew)
    return config


def write_node_files(directory: ClusterDirectory, config: ClusterConfig, *, renew: bool = False) -> None:
    """Bring the node files up to date with `config`. They keep their credentials unless `renew` is set."""
    authorities = _load_authorities(directory)
    credentials = [config.credential]
    for node in config.nodes:
        path = directory.get_node_file(node.id)
        previous = load_config(path) if path.exists() and not renew else None
        peer_role = "etcd" if "etcd" in node.roles else "store"
        coordinator = CoordinatorConfig()
        if node.roles != ("worker",):
            etcd_credential = previous.coordinator.credential if previous else None
            if config.coordinator.endpoints and etcd_credential is None:
                etcd_credential = _issue_etcd_credential(authorities.etcd, node)
            coordinator = replace(config.coordinator, credential=etcd_credential)
        role: Role = "store" if "store" in node.roles else "worker"
        node_config = replace(
            config,
            node_id=node.id,
            directory=os.path.abspath(directory.path),
            nodes=tuple(
                peer for peer in config.nodes if peer is node or {"store", peer_role} & {*peer.roles}
            ),
            coordinator=coordinator,
            launcher=LauncherConfig(),
            credential=previous.credential
            if previous
            else authorities.cluster.issue_credential(node.id, role),
        )
        if node_config != previous:
            save_config(node_config, path, directory.path)
            credentials.append(node_config.credential)
    record_credentials(directory, credentials)


def issue_member_config(
    directory: ClusterDirectory, user: str, role: Role, lifetime: datetime.timedelta
) -> ClusterConfig:
    """Return a cluster file's contents with a new credential, the store addresses and no other secret."""
    config = load_config(directory.cluster_file)
    credential = _load_authorities(directory).cluster.issue_credential(user, role, lifetime=lifetime)
    record_credentials(directory, [credential])
    return replace(
        config,
        directory=os.path.abspath(directory.path),
        nodes=tuple(config.store_nodes),
        coordinator=CoordinatorConfig(),
        launcher=LauncherConfig(),
        credential=credential,
    )


def renew_credentials(directory: ClusterDirectory) -> ClusterConfig:
    """Reissue the credentials of the admin and of every node. Nodes load theirs when they restart."""
    config, authorities = load_config(directory.cluster_file), _load_authorities(directory)
    coordinator = config.coordinator
    if coordinator.endpoints:
        coordinator = replace(coordinator, credential=authorities.etcd.issue_credential("admin", "admin"))
    credential = authorities.cluster.issue_credential(config.credential.user, "admin")
    return save_cluster(
        directory, replace(config, coordinator=coordinator, credential=credential), renew=True
    )


def _issue_etcd_credential(authority: Authority, node: NodeConfig) -> Credential:
    return authority.issue_credential(node.id, "store", hosts=[node.host] if "etcd" in node.roles else [])


def _load_authorities(directory: ClusterDirectory) -> _Authorities:
    try:
        return msgspec.json.decode(directory.authority_file.read_bytes(), type=_Authorities)
    except (OSError, msgspec.DecodeError) as error:
        raise InvalidInputError(f"cannot read the CA file {directory.authority_file}: {error}") from None


def _get_login_name() -> str:
    try:
        return getpass.getuser()
    except (KeyError, OSError):  # Containers often run with a user id that has no name.
        return f"user{os.getuid()}"
