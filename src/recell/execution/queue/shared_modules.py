"""Tells all workers which libraries the tasks of any worker have imported.

A worker's first task waits seconds for its imports. Among hundreds of workers, a new one takes part in
nearly every map, and the map waits for it. Workers therefore import those libraries before they get a task.
"""

from collections.abc import Hashable, Iterable

from recell.execution.queue.workers import WorkerRegistry

# Fewer workers all import a library during the first map that uses it.
MIN_PRELOADING_WORKER_COUNT = 16
MAX_MODULE_COUNT = 10_000


class SharedModules:
    def __init__(self, workers: WorkerRegistry) -> None:
        self._workers = workers
        self._names: list[str] = []

    def add_modules(self, names: Iterable[str]) -> None:
        self._names = list(dict.fromkeys([*self._names, *names]))[:MAX_MODULE_COUNT]

    def take_unsent_modules(self) -> dict[Hashable, list[str]]:
        """Return, by peer, the names that this queue's home workers have not received."""
        unsent = {}
        for worker in self._workers if len(self._workers) >= MIN_PRELOADING_WORKER_COUNT else ():
            if worker.module_count < len(self._names):
                if worker.info.owner is None and self._workers.is_home(worker.info.node_id):
                    unsent[worker.peer] = self._names[worker.module_count :]
                worker.module_count = len(self._names)
        return unsent
