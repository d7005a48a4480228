"""Faults of the node processes on this machine."""

import asyncio
import contextlib
import os
import random
import shutil
import threading
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor

from recell.cluster.config import ClusterConfig, NodeConfig
from recell.formats.errors import ClusterError
from recell.server.administration import wait_for_recovery
from recell.server.cluster_status import get_cluster_status
from recell.server.etcd_member import call_gateway, is_member_healthy
from tests.promises import disks
from tests.promises.defects import WORKER_TMPDIR
from tests.promises.history import History
from tests.promises.slowness import slow_down_node
from tests.support.cluster import LocalCluster, wait_until
from tests.support.sick_workers import throttle_tasks

TARGETS = ("store", "worker", "etcd", "controller", "etcd-leader")
ACTIONS = ("kill", "pause", "replace-disk", "corrupt-disk", "corrupt-index", "fill-disk", "flap")
ACTIONS += (
    "copy-disk",
    "revert-disk",
    "slow-disk",
    "slow-cpu",
    "slow-link",
    "freeze-tasks",
    "throttle-tasks",
)
TASK_CPU_SHARES = {"freeze-tasks": 0.0, "throttle-tasks": 0.05}
SLOW_DELAYS = {"disk": 2.0, "cpu": 0.9, "link": 0.4}
FLAPPING_DOWNTIME, FLAPPING_UPTIME = 2, 5
RECOVERY_TIMEOUT = 12


class FaultInjector:
    """Acts on the nodes of `cluster` whose address is on `host`."""

    def __init__(self, cluster: LocalCluster, host: str, history: History, seed: int | None = None) -> None:
        self._cluster = cluster
        self._host = host
        self._history = history
        self._random = random.Random(seed)

    @property
    def _config(self) -> ClusterConfig:
        return self._cluster.config

    @property
    def _nodes(self) -> list[NodeConfig]:
        return [node for node in self._config.nodes if node.host == self._host]

    def start_nodes(self) -> None:
        self._cluster.start_nodes(*(node.id for node in self._nodes))

    def inject_fault(
        self,
        action: str,
        target: str,
        duration: float,
        recovery_timeout: float = RECOVERY_TIMEOUT,
        affects_all: bool = False,
    ) -> None:
        """Apply `action` for `duration` seconds to one local node that matches `target`, or to all.

        A store node's disk is replaced or reverted only if every partition has all replicas within
        `recovery_timeout`. `revert-disk` needs an earlier `copy-disk` of the same node.
        """
        if not (nodes := [node for node in self._nodes if self._is_target(node, target)]):
            return
        if (
            action in ("replace-disk", "revert-disk")
            and "store" in nodes[0].roles
            and not self.wait_for_replicas(recovery_timeout)
        ):
            self._history.append("skipped-fault", fault=f"{action} {target}")
            return

        def inject_into_node(node: NodeConfig) -> None:
            if self._cluster.get_pid(node.id) is not None:
                with self.record_fault(f"{action} {target}", node=node.id, duration=duration):
                    self._apply_fault(action, node.id, duration)

        with ThreadPoolExecutor(len(nodes)) as executor:
            list(executor.map(inject_into_node, nodes if affects_all else [self._random.choice(nodes)]))

    @contextlib.contextmanager
    def record_fault(self, fault: str, **fields: object) -> Iterator[None]:
        fault_id = os.urandom(6).hex()
        self._history.append("fault", fault=fault, fault_id=fault_id, **fields)
        try:
            yield
        finally:
            self._history.append("fault-end", fault_id=fault_id)

    def _apply_fault(self, action: str, node_id: str, duration: float) -> None:
        cluster, deadline = self._cluster, time.monotonic() + duration
        data_directory, is_worker = cluster.get_data_directory(node_id), node_id.startswith("worker")
        scratch_directory = cluster.path / WORKER_TMPDIR
        if action == "pause":
            cluster.pause_node(node_id)
            time.sleep(duration)
            cluster.resume_node(node_id)
        elif action.startswith("slow-"):
            resource = action.removeprefix("slow-")
            with slow_down_node(cluster, node_id, resource, SLOW_DELAYS[resource]):
                time.sleep(duration)
        elif action in TASK_CPU_SHARES:
            with throttle_tasks(cluster, node_id, TASK_CPU_SHARES[action]):
                time.sleep(duration)
        elif action == "flap":
            while time.monotonic() < deadline:
                self._apply_fault("kill", node_id, FLAPPING_DOWNTIME)
                time.sleep(FLAPPING_UPTIME)
        elif action == "fill-disk":
            with disks.fill_volume(scratch_directory) if is_worker else disks.fill_store(cluster, node_id):
                time.sleep(duration)
        elif action == "corrupt-disk":
            corrupt = disks.corrupt_cache_files if is_worker else disks.corrupt_packs
            count = corrupt(scratch_directory if is_worker else data_directory, self._random)
            self._history.append("damage", node=node_id, count=count)
        elif action == "revert-disk":
            self._revert_disk(self._config.get_node(node_id), duration)
        else:
            cluster.kill_nodes(node_id)
            if action == "replace-disk":
                shutil.rmtree(data_directory)
            elif action == "copy-disk":
                shutil.rmtree(f"{data_directory}.old", ignore_errors=True)
                shutil.copytree(data_directory, f"{data_directory}.old")
            elif action == "corrupt-index":
                for path in sorted(data_directory.glob("index/*.run")):
                    disks.flip_bits(path, self._random)
            time.sleep(duration)
            self._start_node(node_id, may_exit=action == "corrupt-index")

    def _revert_disk(self, node: NodeConfig, duration: float) -> None:
        """etcd exits if its leader knows of a longer log. After `duration`, such a member starts empty."""
        self._cluster.kill_nodes(node.id)
        shutil.rmtree(node.data_dir)
        os.rename(f"{node.data_dir}.old", node.data_dir)
        if "etcd" in node.roles:
            with contextlib.suppress(ClusterError):
                self._cluster.start_nodes(node.id)
            time.sleep(duration)
            if not is_member_healthy(self._config, node):
                self._apply_fault("replace-disk", node.id, 0)
        else:
            self._cluster.start_nodes(node.id)

    def wait_for_etcd_members(self) -> None:
        members = [node for node in self._config.nodes if "etcd" in node.roles]
        wait_until(lambda: all(is_member_healthy(self._config, node) for node in members), timeout=120)

    def _start_node(self, node_id: str, may_exit: bool) -> None:
        """A node that finds its index corrupt exits, and rebuilds it at the next start."""
        if may_exit:
            with contextlib.suppress(ClusterError):
                self._cluster.start_nodes(node_id)
        self._cluster.start_nodes(node_id)

    def inject_random_faults(self, mean_interval: float, max_duration: float, stop: threading.Event) -> None:
        """Kill and pause nodes. Machines do this independently, so their faults overlap."""
        while not stop.wait(self._random.expovariate(1 / mean_interval)):
            action, target = self._random.choice(["kill", "pause"]), self._random.choice(TARGETS)
            self.inject_fault(action, target, self._random.uniform(0, max_duration))

    def wait_for_replicas(self, timeout: float) -> bool:
        try:
            asyncio.run(asyncio.wait_for(wait_for_recovery(self._config, print), timeout))
        except (TimeoutError, ClusterError):
            return False
        return True

    def _is_target(self, node: NodeConfig, target: str) -> bool:
        if target == "controller" and "store" in node.roles:
            statuses = get_cluster_status(self._config)
            return any(item.id == node.id and item.metrics.get("store_is_controller") for item in statuses)
        if target == "etcd-leader" and "etcd" in node.roles:
            status = call_gateway(self._config, node, "maintenance/status", {})
            return status is not None and status.get("leader") == status["header"]["member_id"]
        return target in (node.id, *node.roles)
