"""The workers that are registered with a task queue."""

import random
from collections.abc import Hashable, Iterator

from msgspec.structs import replace

from recell.execution.protocol import WorkerInfo
from recell.execution.queue.records import Lane, WorkerRecord


class WorkerRegistry:
    """A worker is parked from when it finds this queue empty until the queue wakes it."""

    def __init__(self, generator: random.Random) -> None:
        self.slot_count = 0
        self._generator = generator
        self._workers: dict[Hashable, WorkerRecord] = {}
        self._parked: dict[WorkerRecord, None] = {}
        self._environments: dict[frozenset[tuple[str, str]], frozenset[tuple[str, str]]] = {}

    def __iter__(self) -> Iterator[WorkerRecord]:
        return iter(self._workers.values())

    def get(self, peer: Hashable) -> WorkerRecord | None:
        return self._workers.get(peer)

    def add(self, peer: Hashable, info: WorkerInfo) -> None:
        environment = frozenset(info.environment.items())
        environment = self._environments.setdefault(environment, environment)
        if peer in self._workers:
            self._workers[peer].environment = environment
            return
        self._workers[peer] = WorkerRecord(peer, replace(info, environment={}), environment)
        self.slot_count += info.slot_count

    def remove(self, worker: WorkerRecord) -> None:
        del self._workers[worker.peer]
        self._parked.pop(worker, None)
        self.slot_count -= worker.info.slot_count

    def park_worker(self, worker: WorkerRecord) -> None:
        self._parked[worker] = None

    def unpark_workers(self, lane: Lane, count: int) -> list[Hashable]:
        """Return up to `count` parked peers that can run `lane`.

        The choice is random, so that queues that receive work together wake different workers.
        """
        candidates = list(self._parked)
        peers: list[Hashable] = []
        while candidates and len(peers) < count:
            worker = candidates.pop(self._generator.randrange(len(candidates)))
            if worker.can_run(lane):
                del self._parked[worker]
                peers.append(worker.peer)
        return peers

    def explain_blockage(self, lane: Lane) -> tuple[str, bool] | None:
        """If no worker can run `lane`, return the reason and whether it is an environment mismatch."""
        if any(worker.can_run(lane) for worker in self):
            return None
        candidates = [worker for worker in self if worker.accepts_user(lane.user)]
        if not candidates:
            return f"{lane.group.name} is waiting: no connected worker accepts tasks of {lane.user}", False
        required = set(lane.group.environment.items())
        closest = min(candidates, key=lambda worker: len(required - worker.environment))
        installed = dict(closest.environment)
        differences = "; ".join(
            f"{name} is {installed.get(name, 'not installed')}, expected {version}"
            for name, version in sorted(required - closest.environment)
        )
        return (
            f"No worker has the environment of {lane.group.name}. On {closest.info.node_id}, {differences}",
            True,
        )
