"""Checks of this machine and its cluster."""

import asyncio
import collections
import contextlib
import datetime
import os
from collections.abc import Iterator, Sequence

from recell.cluster.config import ClusterConfig
from recell.cluster.coordinator_factory import open_coordinator
from recell.cluster.credentials import get_expiry
from recell.cluster.embedded import get_embedded_directory, get_home_directory, resolve_cluster
from recell.cluster.placement import Placement
from recell.fingerprint.environment import PYTHON, describe_differences, get_installed_versions
from recell.formats.errors import AuthenticationError, RecellError
from recell.notebook.dependencies import join_phrases
from recell.server.administration import call_all_stores
from recell.server.cluster_status import describe_replication, get_cluster_status, get_placement
from recell.server.node_description import get_release
from recell.server.platform_checks import (
    Finding,
    check_accounts,
    check_conda,
    check_file_systems,
    check_libraries,
    check_tracer,
)
from recell.server.status import LIST_ENVIRONMENTS, RUNNING_STATES, NodeStatus

_EXPIRY_WARNING = datetime.timedelta(days=30)
_LOW_DISK_BYTES = 2 << 30


def run_checks() -> Iterator[Finding]:
    """The last check installs a seccomp filter on the calling thread."""
    try:
        config = resolve_cluster()
        yield from _check_cluster_file()
        yield from check_etcd_writes(config)
        nodes = get_cluster_status(config)
        yield from _check_certificates(config, nodes)
        yield from _check_nodes(nodes)
        stores = [node for node in nodes if "store" in node.roles and node.metrics]
        yield from _check_storage(config, stores, get_placement(config, nodes))
        yield _check_environments(config)
        yield from check_accounts(nodes)
    except RecellError as error:
        yield Finding(
            "credential" if isinstance(error, AuthenticationError) else "cluster", "error", str(error)
        )
    yield check_conda()
    yield from check_libraries()
    yield from check_file_systems()
    yield check_tracer()


def check_etcd_writes(config: ClusterConfig) -> Iterator[Finding]:
    """A full etcd still serves the reads that test its members. Only an admin's file can reach it."""
    if config.coordinator.endpoints:
        with contextlib.closing(open_coordinator(config.coordinator, config.cluster_id)) as coordinator:
            try:
                asyncio.run(coordinator.transact({}, {"cluster/write_probe": b""}))
            except RecellError as error:
                yield Finding("cluster", "error", str(error))


def _check_cluster_file() -> Iterator[Finding]:
    if path := os.environ.get("RECELL_CLUSTER"):
        if os.stat(os.path.expanduser(path)).st_mode & 0o077:
            yield Finding(
                "credential", "warning", f"other users can access the private key; run `chmod 600 {path}`"
            )
    elif (directory := get_embedded_directory().path).parent != get_home_directory():
        yield Finding(
            "storage",
            "warning",
            f"RECELL_HOME is on a network file system, so results are kept in {directory}",
        )


def _check_certificates(config: ClusterConfig, nodes: Sequence[NodeStatus]) -> Iterator[Finding]:
    threshold = datetime.datetime.now(datetime.UTC) + _EXPIRY_WARNING
    credential, expiry = config.credential, get_expiry(config.credential)
    message = f"{credential.user} ({credential.role}), valid until {expiry.date()}"
    yield Finding("credential", "warning" if expiry < threshold else "ok", message)
    expiring = [
        node
        for node in nodes
        if node.metrics and node.metrics["certificate_expiry_seconds"] < threshold.timestamp()
    ]
    if expiring:
        message = f"expires soon on {_list_ids(expiring)}; run `recell credential renew`"
        yield Finding("credential", "warning", message)


def _check_nodes(nodes: Sequence[NodeStatus]) -> Iterator[Finding]:
    failed = [node for node in nodes if node.state not in RUNNING_STATES]
    if not any("store" in node.roles and node.state == "up" for node in nodes):
        yield Finding("cluster", "error", f"no store node is up (tried {_list_ids(failed)})")
    elif failed:
        yield Finding("cluster", "warning", f"not up: {_list_ids(failed)}; run `recell cluster up`")
    elif not any(node.reason for node in nodes):
        yield Finding("cluster", "ok", f"all {len(nodes)} nodes are up")
    yield from (Finding("cluster", "warning", f"{node.id}: {node.reason}") for node in nodes if node.reason)
    if different := [node for node in nodes if node.version not in ("", get_release())]:
        yield Finding("cluster", "warning", f"the release on {_list_ids(different)} is not {get_release()}")


def _check_storage(
    config: ClusterConfig, stores: Sequence[NodeStatus], placement: Placement | None
) -> Iterator[Finding]:
    warnings = []
    stores_by_device = collections.defaultdict(list)
    for node in stores:
        assert node.volume is not None
        stores_by_device[node.volume.device].append(node)
        if node.volume.network_type:
            warnings.append(f"{node.id} keeps its data on {node.volume.network_type}; use a local disk")
        if node.metrics["storage_free_bytes"] < _LOW_DISK_BYTES:
            warnings.append(f"{node.id} has under {_LOW_DISK_BYTES >> 30} GiB free; run `recell gc`")
    # The store nodes of one machine never hold two copies of anything.
    machines = {node_id: item.machine for node_id, item in placement.members.items()} if placement else {}
    warnings += [
        f"{_list_ids(nodes)} share one device, whose failure can lose every copy"
        for nodes in stores_by_device.values()
        if len({machines.get(node.id, node.id) for node in nodes}) > 1
    ]
    if config.replicas == 1:
        warnings.append("each result has a single copy")
    if placement and placement.underreplicated_count:
        warnings.append(" ".join(describe_replication(placement)))
    elif any(node.metrics["store_recovering_partitions"] for node in stores):
        warnings.append("some partitions are still being copied to their replicas")
    if any(node.metrics["store_unavailable_partitions"] for node in stores):
        yield Finding("storage", "error", "some partitions are unavailable until a store node returns")
    elif stores and not warnings:
        yield Finding("storage", "ok", f"{config.replicas} copies on separate local devices")
    yield from (Finding("storage", "warning", message) for message in warnings)


def _check_environments(config: ClusterConfig) -> Finding:
    environments = [
        item for response in call_all_stores(config, LIST_ENVIRONMENTS, None) for item in response.items()
    ]
    if not environments:
        return Finding("environment", "warning", "no worker is connected, so tasks wait")
    expected = set(get_installed_versions().items())
    worker_id, closest = min(environments, key=lambda item: len(expected - item[1].items()))
    differences = {name: (version, closest.get(name)) for name, version in sorted(expected - closest.items())}
    if not differences:
        return Finding("environment", "ok", f"{worker_id} has every package of this environment")
    message = f"no worker matches; from here to {worker_id}: {describe_differences(differences)}"
    return Finding("environment", "error" if PYTHON in differences else "warning", message)


def _list_ids(nodes: Sequence[NodeStatus]) -> str:
    return join_phrases([node.id for node in nodes], limit=5)
