"""Runs an etcd member from a node file, and probes members."""

import http.client
import logging
import os
import platform
import re
import shutil
import subprocess
import sys
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any, NoReturn

import msgspec

from recell.cluster.config import ClusterConfig, NodeConfig
from recell.cluster.coordinator_etcd import GATEWAY_ERRORS, post_request
from recell.cluster.private_files import write_private_file
from recell.formats.errors import InvalidInputError
from recell.rpc.address import join_address, split_address
from recell.rpc.credential import Credential, create_tls_context
from recell.server.etcd_formation import FORMATION_PATH, Formation, serve_formation
from recell.storage.durability import list_files, read_file_type

_OWNER_NAME = "owner"
_REQUEST_TIMEOUT = 2.0
_POLL_INTERVAL = 0.1
_REPORT_INTERVAL = 5.0
_logger = logging.getLogger(__name__)


def prepare_member(
    config: ClusterConfig, node: NodeConfig, listen_host: str, on_waiting: Callable[[], None]
) -> list[str]:
    """Write the member's TLS files, wait for a new identity if its disk is empty, and return its command."""
    # A remote shell does not activate the conda environment, so its programs are not on PATH.
    executable = shutil.which("etcd") or shutil.which("etcd", path=os.path.dirname(sys.executable))
    if executable is None:
        raise InvalidInputError("etcd is not on PATH; install Debian's etcd-server or conda-forge's etcd")
    data_directory = Path(node.data_dir)
    port = split_address(node.address)[1]
    options = {
        "name": node.id,
        "data-dir": data_directory / "etcd",
        "listen-client-urls": f"https://{join_address(listen_host, port)}",
        "listen-peer-urls": f"https://{join_address(listen_host, port + 1)}",
        "advertise-client-urls": f"https://{node.address}",
        "initial-advertise-peer-urls": _get_peer_url(node),
        "initial-cluster": _format_members(config.etcd_nodes),
        "initial-cluster-token": config.cluster_id,
        "initial-cluster-state": "existing",
        "auto-compaction-mode": "revision",
        "auto-compaction-retention": 1000,
        "snapshot-count": 10_000,
        "pre-vote": "true",
        "logger": "zap",
    }
    credential = _get_credential(config)
    pem_files = {
        "cert": credential.certificate,
        "key": credential.private_key,
        "trusted-ca": credential.authority,
    }
    _claim_directory(config, node)
    for name, text in pem_files.items():
        write_private_file(data_directory / f"{name}.pem", text)
    for prefix in ("", "peer-"):
        options[f"{prefix}client-cert-auth"] = "true"
        options |= {f"{prefix}{name}-file": data_directory / f"{name}.pem" for name in pem_files}
    # The dedicated CA authenticates members. etcd's additional check of their source addresses fails on
    # hosts with several interfaces. The option's name depends on the release.
    usage = subprocess.run([executable, "--help"], capture_output=True, text=True)
    for name in re.findall(r"--([\w-]*peer-skip-client-san-verification)", usage.stdout + usage.stderr)[:1]:
        options[name] = "true"
    if not list_files(data_directory / "etcd/member/wal", ".wal"):
        options |= _wait_for_identity(config, node, listen_host, on_waiting)
    return [executable, *(f"--{name}={value}" for name, value in options.items())]


def _claim_directory(config: ClusterConfig, node: NodeConfig) -> None:
    """Raise InvalidInputError if the data directory belongs to another member, which may be running."""
    owner, path = f"node {node.id} of cluster {config.cluster_id}", Path(node.data_dir, _OWNER_NAME)
    try:
        recorded_owner = path.read_text(errors="replace")
    except FileNotFoundError:
        # Releases up to 0.3.0 recorded no owner, but each cluster has its own CA.
        authority_path = path.with_name("trusted-ca.pem")
        if read_file_type(authority_path) and authority_path.read_text() != _get_credential(config).authority:
            recorded_owner = "another cluster"
        else:
            write_private_file(path, recorded_owner := owner)
    if recorded_owner != owner:
        raise InvalidInputError(
            f"{node.data_dir} belongs to {recorded_owner}, not to {owner}; correct its data_dir"
        )


def exec_member(command: list[str]) -> NoReturn:
    environment = dict(os.environ)
    if platform.machine() == "aarch64":
        environment["ETCD_UNSUPPORTED_ARCH"] = "arm64"  # Required by etcd 3.4.
    os.execve(command[0], command, environment)


def is_member_healthy(config: ClusterConfig, node: NodeConfig) -> bool:
    """Return whether the member serves a linearizable read, which needs a quorum."""
    return call_gateway(config, node, "kv/range", {"key": b"/", "count_only": True}) is not None


def _wait_for_identity(
    config: ClusterConfig, node: NodeConfig, listen_host: str, on_waiting: Callable[[], None]
) -> dict[str, str]:
    """Return the options that give `node` an unused member id, because its votes were lost with its disk.

    Either a quorum of the other members admits it, or all members are empty and form a new cluster.
    """
    peers = [peer for peer in config.etcd_nodes if peer.id != node.id]
    is_initiator = all(node.id < peer.id for peer in peers)
    report_time = time.monotonic()
    with serve_formation(_get_credential(config), listen_host, split_address(node.address)[1]) as server:
        on_waiting()
        while True:
            formation = _form_cluster(config, peers, server.nonce) if is_initiator else server.formation
            if formation is not None:
                # etcd derives the member ids and the cluster id from the token.
                token = "-".join([config.cluster_id, *formation.nonces])
                return {"initial-cluster-state": "new", "initial-cluster-token": token}
            for peer in peers:
                if server.formation is None and (members := _replace_member(config, node, peer)):
                    return {"initial-cluster": _format_members(members)}
            if time.monotonic() - report_time > _REPORT_INTERVAL:
                report_time = time.monotonic()
                _logger.warning(
                    "waiting to join: %s is empty, so %s needs a quorum of the other members, or all of "
                    "them running with empty disks",
                    node.data_dir,
                    node.id,
                )
            time.sleep(_POLL_INTERVAL)


def _form_cluster(config: ClusterConfig, peers: list[NodeConfig], nonce: str) -> Formation | None:
    """If all `peers` are waiting with empty disks, have them start a new cluster."""
    formation = Formation([nonce])
    for peer in peers:
        if (response := call_gateway(config, peer, FORMATION_PATH, Formation())) is None:
            return None
        formation.nonces.append(response["nonce"])
    for peer in peers:  # A peer that misses this is admitted by the others.
        call_gateway(config, peer, FORMATION_PATH, formation)
    return formation


def _replace_member(config: ClusterConfig, node: NodeConfig, peer: NodeConfig) -> list[NodeConfig]:
    """Have `peer` give `node` a new member id. Returns the members afterwards, or none on any failure."""
    peer_url = _get_peer_url(node)
    if (response := call_gateway(config, peer, "cluster/member/list", {})) is None:
        return []
    for member in response["members"]:
        # A member that has not started has no name, and one that moves to another host has another URL.
        if peer_url in member["peerURLs"] or member.get("name") == node.id:
            call_gateway(config, peer, "cluster/member/remove", {"ID": member["ID"]})
    if (response := call_gateway(config, peer, "cluster/member/add", {"peerURLs": [peer_url]})) is None:
        return []
    _logger.info("the disk of %s is empty; replaced the member", node.id)
    peer_urls = {url for member in response["members"] for url in member["peerURLs"]}
    return [member for member in config.etcd_nodes if _get_peer_url(member) in peer_urls]


def _format_members(members: list[NodeConfig]) -> str:
    return ",".join(f"{member.id}={_get_peer_url(member)}" for member in members)


def call_gateway(
    config: ClusterConfig, node: NodeConfig, path: str, request: object
) -> dict[str, Any] | None:
    """Send `request` to one member. Returns None on any failure."""
    context = create_tls_context(_get_credential(config), False)
    connection = http.client.HTTPSConnection(node.address, timeout=_REQUEST_TIMEOUT, context=context)
    try:
        connection.connect()
        return post_request(connection, path, msgspec.json.encode(request), _REQUEST_TIMEOUT)
    except GATEWAY_ERRORS:
        return None
    finally:
        connection.close()


def _get_credential(config: ClusterConfig) -> Credential:
    if config.coordinator.credential is None:
        raise InvalidInputError("the cluster file has etcd nodes but no [coordinator.credential] section")
    return config.coordinator.credential


def _get_peer_url(node: NodeConfig) -> str:
    return f"https://{join_address(node.host, split_address(node.address)[1] + 1)}"
