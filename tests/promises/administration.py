"""An administrator's changes to a cluster on one machine. Each command is an operation of the history."""

import dataclasses
import shutil

from tests.promises.faults import FaultInjector
from tests.promises.history import read_events
from tests.promises.operations import group_operations
from tests.promises.user import User
from tests.support.cluster import LocalCluster


@dataclasses.dataclass
class Administrator:
    cluster: LocalCluster
    user: User
    injector: FaultInjector

    def add_node(self, role: str) -> None:
        count = sum(role in node.roles for node in self.cluster.config.nodes)
        with self.injector.record_fault(f"add {role}"):
            self._run_command("up", "--dir", self.cluster.path, f"--{role}s", count + 1)

    def drain_node(self, node_id: str) -> None:
        """The node's disk is erased afterwards, so that nothing can depend on it."""
        data_directory = self.cluster.get_data_directory(node_id)
        with self.injector.record_fault(f"drain {node_id}"):
            self._run_command("drain", node_id)
            if node_id.startswith("store"):
                shutil.rmtree(data_directory)

    def restore_coordinator(self) -> None:
        """Erase every copy of the coordinator, and restore a backup.

        The store nodes die before the backup is taken, so that it must have every acknowledged commit.
        """
        cluster, backup = self.cluster, self.user.directory / "backup.json"
        with self.injector.record_fault("restore coordinator"):
            cluster.kill_nodes(*(node.id for node in cluster.config.store_nodes))
            self._run_command("backup", backup)
            cluster.kill_nodes()
            for path in cluster.path.glob("data/etcd-*"):
                shutil.rmtree(path)
            for path in cluster.path.glob("data/coordinator.sqlite*"):
                path.unlink()
            self._run_command("restore", backup)
            self._run_command("up", "--dir", cluster.path)

    def _run_command(self, name: str, *arguments: object) -> None:
        if self.user.run_cluster_command(name, *arguments) is None:
            operations = group_operations(read_events(self.user.history.path)).values()
            operation = [item for item in operations if item["action"] == f"cluster {name}"][-1]
            raise AssertionError(f"{operation} failed: {operation.failure['output']}")
