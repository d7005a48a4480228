"""Creates and connects the services of a store node."""

import asyncio
import gc
import logging
from collections.abc import Awaitable, Callable
from pathlib import Path
from typing import TypeVar

from recell.bundle.service import BundleService
from recell.cluster.catalog_service import CatalogService
from recell.cluster.config import ClusterConfig, NodeConfig
from recell.cluster.coordinator_factory import open_coordinator
from recell.cluster.exchange_service import ExchangeService
from recell.cluster.gc.client import COLLECTOR_NAME
from recell.cluster.gc.services import create_maintenance_services
from recell.cluster.replication.busy_reports import BusyReporter
from recell.cluster.replication.holdings import claim_disk
from recell.cluster.running_cells import RunningCellService
from recell.cluster.store_service import StoreService
from recell.cluster.task_scan import TaskScanService
from recell.execution.profiling.service import ProfileService
from recell.execution.queue_service import QueueService
from recell.formats.errors import ClusterUnavailableError
from recell.server.change_log import ChangeLogService
from recell.server.coordinator_backup import BACKUP_FILE_NAME, BackupService, load_node_backup
from recell.server.coordinator_guard import GuardedCoordinator
from recell.server.coordinator_space import CoordinatorSpaceMonitor
from recell.server.core_time import CoreTimeRecorder
from recell.server.failover_reserve import FailoverReserve
from recell.server.quotas import QuotaService
from recell.server.revocation import RevocationService
from recell.server.service_group import ServiceGroup
from recell.server.status import NodeStatus, StatusService
from recell.server.store_startup import StoreStartup
from recell.storage.node_storage import NodeStorage

# At Python's defaults, each batch triggers cycle collections that traverse millions of keys and find nothing.
_STORE_COLLECTOR_THRESHOLDS = (100_000, 20, 20)

_logger = logging.getLogger(__name__)

Result = TypeVar("Result")


async def add_store_services(
    services: ServiceGroup,
    config: ClusterConfig,
    node: NodeConfig,
    get_status: Callable[[], NodeStatus],
    startup: StoreStartup,
) -> None:
    gc.set_threshold(*_STORE_COLLECTOR_THRESHOLDS)
    unguarded_coordinator = services.add(
        await _retry_until_available(
            lambda: asyncio.to_thread(open_coordinator, config.coordinator, config.cluster_id)
        )
    )
    backup_path = Path(node.data_dir, BACKUP_FILE_NAME)
    backup_records = await _retry_until_available(
        lambda: load_node_backup(unguarded_coordinator, backup_path, config.cluster_id)
    )
    storage = services.add(await asyncio.to_thread(NodeStorage, node.data_dir))
    claim_disk(storage.engine, config.cluster_id, node.id)
    coordinator = GuardedCoordinator(unguarded_coordinator, storage, node.id, backup_path, backup_records)
    backups = services.add(BackupService(coordinator, config.cluster_id, node.id, backup_path))
    revocations = services.add(RevocationService(coordinator, backups.update_backup))

    async def prepare_coordinator() -> None:
        await startup.join_coordinator(config, coordinator, storage.engine)
        await backups.reconcile_backup(backup_records)
        backup_records.clear()
        await revocations.load_serials()

    await _retry_until_available(prepare_coordinator)
    store = services.add(
        StoreService(config, node, coordinator, storage, accepts_any_disk=startup.is_embedded)
    )
    if config.replicas > 1:
        services.add(FailoverReserve(store, storage, Path(node.data_dir)))
        services.add(BusyReporter(unguarded_coordinator, node.id))
    credentials = filter(None, (config.credential, config.coordinator.credential))
    authorities = tuple(item.authority for item in credentials)
    profiles = services.add(ProfileService(Path(node.data_dir, "profiles.sqlite")))
    queue = services.add(
        QueueService(
            store,
            authorities=authorities,
            get_revoked_serials=revocations.get_revoked_serials,
            profiles=profiles,
        )
    )
    services.add(CoreTimeRecorder(coordinator, node.id, queue.get_core_seconds))
    services.add(QuotaService(store, coordinator, backups.update_backup))
    space = services.add(
        CoordinatorSpaceMonitor(unguarded_coordinator, lambda: store.is_primary(COLLECTOR_NAME))
    )
    services.add(ChangeLogService(store, coordinator, backups))
    services.add(
        CatalogService(coordinator, store.client, confirm_records=coordinator.confirm_records, space=space)
    )
    services.add(ExchangeService(store.client))
    services.add(TaskScanService(store))
    for service in create_maintenance_services(store, coordinator):
        services.add(service)
    services.add(BundleService(config, node, coordinator, storage.read_blobs))
    services.add(StatusService(get_status, lambda: store.placement.members))
    services.add(RunningCellService())


async def _retry_until_available(operation: Callable[[], Awaitable[Result]]) -> Result:
    """Nodes may start in any order, so each waits for the nodes that it depends on."""
    delay = 0.02
    while True:
        try:
            return await operation()
        except ClusterUnavailableError as error:
            _logger.info("waiting to start: %s", error)
        await asyncio.sleep(delay)
        delay = min(2 * delay, 1.0)
