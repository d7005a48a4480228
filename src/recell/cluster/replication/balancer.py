"""Moves work from saturated store nodes by swapping primaries with their backups, which copies no data."""

import asyncio
import collections
import contextlib
import os
import statistics
import time
from collections.abc import Mapping

import psutil
from msgspec.structs import replace

from recell.cluster.placement import NodeId, Placement
from recell.cluster.replication.messages import LoadSample
from recell.rpc.address import split_address

# A backup's work for a partition, relative to the primary's.
BACKUP_LOAD = 0.3
# A node is saturated if its event loop is this busy while it serves this many index keys per second.
SATURATED_UTILIZATION = 0.85
SATURATED_KEY_RATE = 10_000
CHECK_INTERVAL = 0.5
MIN_SATURATION_DURATION = 2.0
TOLERANCE = 1.05


def sample_load(key_count: int) -> LoadSample:
    """The main thread counts as busy while it runs, waits for a processor or loses it to a hypervisor."""
    busy_time = time.thread_time()
    with contextlib.suppress(OSError), open("/proc/self/schedstat") as file:
        busy_time += int(file.read().split()[1]) / 1e9 + psutil.cpu_times().steal / (os.cpu_count() or 1)
    return LoadSample(asyncio.get_running_loop().time(), busy_time, key_count)


class Balancer:
    """Every map waits for every store node, so the slowest machine limits all of them.

    A swap starts a recovery, which delays GC. So each one doubles the saturation time that the next needs.
    """

    def __init__(self) -> None:
        self._start_time = 0.0
        self._start_samples: Mapping[NodeId, LoadSample] = {}
        self._required_duration = MIN_SATURATION_DURATION

    def plan_placement(
        self, placement: Placement, samples: Mapping[NodeId, LoadSample], now: float
    ) -> Placement:
        """Return the successor of `placement`, or `placement` itself. `samples` are the latest ones."""
        if now < self._start_time + CHECK_INTERVAL:
            return placement
        utilizations, loaded_nodes = {}, []
        for node_id, sample in samples.items():
            start = self._start_samples.get(node_id, sample)
            if (duration := sample.time - start.time) > 0:
                utilizations[node_id] = (sample.busy_time - start.busy_time) / duration
                if sample.key_count - start.key_count > SATURATED_KEY_RATE * duration:
                    loaded_nodes.append(node_id)
        is_saturated = (
            any(utilizations[node_id] > SATURATED_UTILIZATION for node_id in loaded_nodes)
            and placement.is_clean
            and all(utilizations.get(node_id, 0) > 0 for node_id in placement.members)
            and len({split_address(member.address)[0] for member in placement.members.values()}) > 1
        )
        if is_saturated and now < self._start_time + self._required_duration:
            return placement
        self._start_time, self._start_samples = now, samples
        successor = plan_swaps(placement, utilizations) if is_saturated else placement
        if successor is not placement:
            self._required_duration *= 2
        elif not loaded_nodes:
            self._required_duration = MIN_SATURATION_DURATION
        return successor


def plan_swaps(placement: Placement, utilizations: Mapping[NodeId, float]) -> Placement:
    """Swap replicas until no node is predicted to exceed the mean utilization by TOLERANCE."""
    loads: dict[NodeId, float] = collections.defaultdict(float)
    for partition in placement.partitions:
        for node_id in partition.replicas:
            loads[node_id] += 1 if node_id == partition.primary else BACKUP_LOAD
    steps = {node_id: utilizations[node_id] / load * (1 - BACKUP_LOAD) for node_id, load in loads.items()}
    predicted, limit = dict(utilizations), TOLERANCE * statistics.fmean(utilizations.values())
    partitions, version = list(placement.partitions), placement.version + 1
    while swaps := [
        (predicted[partition.replicas[0]], -predicted[backup], index, backup)
        for index, partition in enumerate(partitions)
        for backup in partition.backups
        if partition.is_clean
        and predicted[partition.replicas[0]] > max(limit, predicted[backup] + steps[backup])
    ]:
        *_, index, backup = max(swaps)
        replicas = partitions[index].replicas
        predicted[replicas[0]] -= steps[replicas[0]]
        predicted[backup] += steps[backup]
        replicas = tuple(dict.fromkeys([backup, *replicas]))
        partitions[index] = replace(partitions[index], epoch=version, replicas=replicas, is_clean=False)
    if partitions == placement.partitions:
        return placement
    return replace(placement, version=version, partitions=partitions)
