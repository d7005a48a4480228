"""The maintenance services of one store node."""

from recell.cluster.coordinator import Coordinator
from recell.cluster.gc.collector import Collector
from recell.cluster.gc.schedule import GcSchedule
from recell.cluster.gc.session_monitor import SessionMonitor
from recell.cluster.gc.stamp_transfer import StampTransfer
from recell.cluster.gc.traversal_service import TraversalService
from recell.cluster.store_service import StoreService
from recell.storage.scrub import Scrubber


def create_maintenance_services(store: StoreService, coordinator: Coordinator) -> list[object]:
    return [
        TraversalService(store),
        StampTransfer(store),
        Collector(store, coordinator),
        SessionMonitor(store, coordinator),
        GcSchedule(store, coordinator),
        Scrubber(store.storage),
    ]
