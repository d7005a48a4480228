"""How many tasks a saved cell used, and how much core time they took, for `recell plan`."""

import random
from typing import NamedTuple

from recell.cluster.blocking_store import BlockingStore
from recell.formats.entry import SELECTOR, Entry, EntryKind, make_key
from recell.formats.records import load_available_records
from recell.formats.task_tree import TaskTable
from recell.notebook.records import CellRecord

# The durations of a function with more tasks are estimated from a sample of this size.
MAX_SAMPLE_SIZE = 20_000


class TaskEstimate(NamedTuple):
    """`core_time` is in seconds. It is None if the store has lost all results of one of the functions."""

    task_count: int
    core_time: float | None


def estimate_tasks(store: BlockingStore, cell: Entry, record: CellRecord, namespace: str) -> TaskEstimate:
    """Count nested tasks too, and equal calls once."""
    variants_by_function: dict[str, dict[bytes, bytes]] = {}
    trees = visited = {cell.tasks} - {b""}
    while trees:
        tables = [
            item for items in load_available_records(store, trees, list[TaskTable]).values() for item in items
        ]
        for table in tables:
            if table.fingerprints:
                rows = zip(table.fingerprints, table.variants, strict=True)
                variants_by_function.setdefault(table.name, {}).update(rows)
        trees = {tree for table in tables for tree in table.subtrees} - visited
        visited = visited | trees
    task_count = sum(map(len, variants_by_function.values()))
    if not task_count:  # Volatile tasks have no entries.
        return TaskEstimate(record.task_count, None if record.task_count else 0.0)
    core_time = 0.0
    for name, variants in variants_by_function.items():
        if not (durations := _sample_durations(store, variants, namespace)):
            return TaskEstimate(task_count, None)
        if not any(durations):  # These entries hold values, such as summaries of Dask layers.
            task_count -= len(variants)
        core_time += sum(durations) / len(durations) * len(variants) * record.task_cpus.get(name, 1)
    return TaskEstimate(task_count, core_time)


def _sample_durations(store: BlockingStore, variants: dict[bytes, bytes], namespace: str) -> list[float]:
    """An entry of other inputs stands in for one that has been moved to its key's history."""
    fingerprints = random.Random(0).sample(list(variants), min(len(variants), MAX_SAMPLE_SIZE))
    durations: dict[bytes, float] = {}
    for scope in {"", namespace}:
        entry_lists = store.lookup([make_key(EntryKind.TASK, item, scope) for item in fingerprints])
        for fingerprint, entries in zip(fingerprints, entry_lists, strict=True):
            for entry in entries:
                is_exact = entry.variant == variants[fingerprint]
                if not entry.flags & SELECTOR and (is_exact or fingerprint not in durations):
                    durations[fingerprint] = entry.duration
    return list(durations.values())
