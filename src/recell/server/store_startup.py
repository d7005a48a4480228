"""What a store node checks before it uses its disk and the coordinator."""

import contextlib
import dataclasses
from collections.abc import Callable
from pathlib import Path

from recell.cluster.config import ClusterConfig
from recell.cluster.placement import Placement, decode_placement
from recell.cluster.private_files import write_private_file
from recell.cluster.replication.tracker import PLACEMENT_KEY, has_saved_placement
from recell.formats.errors import ClusterError, ClusterUnavailableError
from recell.server.coordinator_guard import GuardedCoordinator
from recell.storage.durability import read_file_type
from recell.storage.engine import StorageEngine


@dataclasses.dataclass(frozen=True)
class StoreStartup:
    marker_file: Path | None = None
    """Records, outside the data directory, that the node has run."""
    on_waiting: Callable[[], None] = lambda: None
    """Called while the node waits for the other store nodes, which its launcher may not have started yet."""
    is_embedded: bool = False
    """The embedded cluster has no operator, so its node never waits for a former disk."""

    async def join_coordinator(
        self, config: ClusterConfig, coordinator: GuardedCoordinator, engine: StorageEngine
    ) -> None:
        """Raise ClusterUnavailableError if the node must wait, and ClusterError if it must not run."""
        has_marker = self.marker_file is not None and bool(read_file_type(self.marker_file))
        has_run = has_marker or coordinator.knows_instance or has_saved_placement(engine)
        store_ids = [node.id for node in config.store_nodes]
        if not has_run and (missing_ids := await coordinator.create_instance(store_ids)):
            self.on_waiting()
            raise ClusterUnavailableError(
                f"the coordinator is empty, and a new cluster needs {', '.join(missing_ids)} to start "
                "with an empty disk too"
            )
        await coordinator.verify_coordinator()
        if encoded := (await coordinator.read(PLACEMENT_KEY)).get_value(PLACEMENT_KEY):
            check_fixed_settings(config, decode_placement(encoded))
        if self.marker_file is not None and not has_marker:
            with contextlib.suppress(OSError):  # The directory of the node file may be read-only.
                write_private_file(self.marker_file, "")


def check_fixed_settings(config: ClusterConfig, placement: Placement) -> None:
    if (config.replicas, config.partition_count) != (placement.replica_count, len(placement.partitions)):
        raise ClusterError(
            f"the cluster was created with replicas = {placement.replica_count} and "
            f"partition_count = {len(placement.partitions)}, which cannot change; correct cluster.toml"
        )
