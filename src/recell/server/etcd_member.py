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
from pathlib import Path
from typing import Any, NoReturn

import msgspec

from recell.cluster.config import ClusterConfig, NodeConfig
from recell.cluster.coordinator_etcd import GATEWAY_ERRORS, post_request
from recell.cluster.private_files import write_private_file
from recell.formats.errors import ClusterUnavailableError, InvalidInputError
from recell.rpc.address import join_address, split_address
from recell.rpc.credential import Credential, create_tls_context

_REQUEST_TIMEOUT = 2.0
_REJOIN_TIMEOUT = 60.0
_logger = logging.getLogger(__name__)


def prepare_member(config: ClusterConfig, node: NodeConfig, listen_host: str) -> list[str]:
    """Write the member's TLS files, rejoin the cluster if its disk is empty, and return its command."""
    # A remote shell does not activate the conda environment, so its programs are not on PATH.
    executable = shutil.which("etcd") or shutil.which("etcd", path=os.path.dirname(sys.executable))
    if executable is None:
        raise InvalidInputError("etcd is not on PATH; install Debian's etcd-server or conda-forge's etcd")
    data_directory = Path(node.data_dir)
    is_rejoining = not (data_directory / "etcd" / "member" / "wal").exists() and _replace_member(config, node)
    port = split_address(node.address)[1]
    options = {
        "name": node.id,
        "data-dir": data_directory / "etcd",
        "listen-client-urls": f"https://{join_address(listen_host, port)}",
        "listen-peer-urls": f"https://{join_address(listen_host, port + 1)}",
        "advertise-client-urls": f"https://{node.address}",
        "initial-advertise-peer-urls": _get_peer_url(node),
        "initial-cluster": ",".join(f"{member.id}={_get_peer_url(member)}" for member in config.etcd_nodes),
        "initial-cluster-token": config.cluster_id,
        "initial-cluster-state": "existing" if is_rejoining else "new",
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
    return [executable, *(f"--{name}={value}" for name, value in options.items())]


def exec_member(command: list[str]) -> NoReturn:
    environment = dict(os.environ)
    if platform.machine() == "aarch64":
        environment["ETCD_UNSUPPORTED_ARCH"] = "arm64"  # Required by etcd 3.4.
    os.execve(command[0], command, environment)


def is_member_healthy(config: ClusterConfig, node: NodeConfig) -> bool:
    """Return whether the member serves a linearizable read, which needs a quorum."""
    return call_gateway(config, node, "kv/range", {"key": b"/", "count_only": True}) is not None


def _replace_member(config: ClusterConfig, node: NodeConfig) -> bool:
    """Give `node` a new member id if it has run before, because its votes were lost with its disk.

    Returns False while the cluster is being created.
    """
    peer_url = _get_peer_url(node)
    peers = [peer for peer in config.etcd_nodes if peer.id != node.id]
    marker = Path(node.data_dir) / "rejoining"  # Makes the steps resumable after a crash between them.
    deadline = time.monotonic() + _REJOIN_TIMEOUT
    while time.monotonic() < deadline:
        for peer in peers:
            if (response := call_gateway(config, peer, "cluster/member/list", {})) is None:
                continue
            member = next((member for member in response["members"] if peer_url in member["peerURLs"]), None)
            if member is not None and not member.get("clientURLs"):
                return marker.exists()
            write_private_file(marker, "")
            _logger.info("the disk of %s is empty; replacing the member", node.id)
            if member is not None:
                call_gateway(config, peer, "cluster/member/remove", {"ID": member["ID"]})
            else:
                call_gateway(config, peer, "cluster/member/add", {"peerURLs": [peer_url]})
            break
        if not marker.exists():
            return False
        time.sleep(0.5)
    raise ClusterUnavailableError(f"{node.id} cannot rejoin etcd: the other members have no quorum")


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
