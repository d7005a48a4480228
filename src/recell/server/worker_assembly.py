"""Creates and connects the services of a worker."""

from collections.abc import Callable

from recell.cluster.config import ClusterConfig, NodeConfig
from recell.cluster.store_client import StoreClient
from recell.execution.worker.service import Worker, WorkerOptions
from recell.formats.resources import parse_named_resources
from recell.server.service_group import ServiceGroup
from recell.server.status import NodeStatus, StatusReporter


async def add_worker_services(
    services: ServiceGroup, config: ClusterConfig, node: NodeConfig, get_status: Callable[[], NodeStatus]
) -> None:
    store = services.add(StoreClient(config))
    store.is_for_tasks = True
    store.start_watching()
    services.add(
        Worker(
            store,
            WorkerOptions(
                node.id,
                node.data_dir,
                node.slots,
                node.memory_limit,
                node.owner,
                node.address,
                node.cache_size,
                node.threads,
                parse_named_resources(node.resources or {}),
                node.time_limit,
            ),
        )
    )
    if "store" not in node.roles:
        services.add(StatusReporter(store, get_status))
