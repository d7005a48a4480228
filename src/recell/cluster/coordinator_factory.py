"""Chooses the implementation of the coordinator, and imports only that one."""

from recell.cluster.config import CoordinatorConfig
from recell.cluster.coordinator import Coordinator
from recell.formats.errors import InvalidInputError


def open_coordinator(config: CoordinatorConfig, cluster_id: str) -> Coordinator:
    """Return the coordinator that `config` describes. Clusters that share an etcd differ in `cluster_id`."""
    if config.endpoints:
        from recell.cluster.coordinator_etcd import EtcdCoordinator

        return EtcdCoordinator(config.endpoints, config.credential, f"/recell/{cluster_id}/")
    if config.path:
        from recell.cluster.coordinator_sqlite import SqliteCoordinator

        return SqliteCoordinator(config.path)
    raise InvalidInputError(
        "the cluster file has no [coordinator] section; use a store node's or the admin's"
    )
