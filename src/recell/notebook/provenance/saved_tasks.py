"""The tasks that wrote files, from the index. Those of scripts and failed cells are in no checkpoint."""

from typing import NamedTuple

from recell.cluster.blocking_store import BlockingStore
from recell.cluster.task_scan_client import scan_tasks
from recell.formats.content import Content
from recell.formats.records import load_available_records
from recell.formats.trace import EffectKind, Effects, Observation, ObservationKind
from recell.tracing.files.states import ABSENT


class SavedTask(NamedTuple):
    """`writes` has the content of each file, by subject."""

    observations: list[Observation]
    writes: dict[str, Content]

    def get_reads(self) -> dict[str, bytes]:
        return {
            item.subject: item.state
            for item in self.observations
            if item.kind is ObservationKind.FILE and item.state != ABSENT
        }


class SavedTasks(NamedTuple):
    """`gaps` describe what could not be searched."""

    tasks: list[SavedTask]
    gaps: list[str]


def load_saved_tasks(store: BlockingStore) -> SavedTasks:
    entries, partition_count = store.run(scan_tasks(store.client))
    effects = load_available_records(store, [entry.effects for entry in entries], Effects)
    writes = {
        content: {item.path: item.content for item in record.files if item.kind is EffectKind.WRITE}
        for content, record in effects.items()
    }
    writers = [entry for entry in entries if writes.get(entry.effects)]
    contents = [entry.observations for entry in writers if entry.observations]
    observations = load_available_records(store, contents, list[Observation])
    lost_count = sum(entry.effects not in effects for entry in entries)
    lost_count += sum(content not in observations for content in contents)
    gaps = [f"the tasks of {partition_count} partition(s) that are down or recovering"] * bool(
        partition_count
    )
    gaps += [f"{lost_count:,} task(s) whose records the store lacks"] * bool(lost_count)
    tasks = [SavedTask(observations.get(entry.observations, []), writes[entry.effects]) for entry in writers]
    return SavedTasks(tasks, gaps)
