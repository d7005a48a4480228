"""A readable account of what one saved cell read and wrote."""

from collections.abc import Iterable

from recell.formats.content import ContentStore
from recell.formats.records import load_record
from recell.formats.task_tree import TaskTable
from recell.formats.trace import Effects, Observation, ObservationKind
from recell.formats.volatility import format_reasons
from recell.notebook.cell_index import SavedCell
from recell.notebook.dependencies import join_phrases
from recell.notebook.records import ReadKind
from recell.notebook.report import format_duration
from recell.tracing.locations.paths import format_subject
from recell.tracing.observations.urls import get_url

MAX_LISTED_ITEMS = 12


def describe_cell(store: ContentStore, cell: SavedCell) -> list[str]:
    """Return one indented line per kind of input and output that `cell` has."""
    record, entry = cell.record, cell.entry
    observations = load_record(store, entry.observations, list[Observation])

    def list_dependencies(kind: ReadKind) -> list[str]:
        present = [item for item in record.dependencies if item.read.kind is kind and item.state]
        return [f"{item.read.name} = {item.preview}" if item.preview else item.read.name for item in present]

    def list_subjects(*kinds: ObservationKind) -> list[str]:
        return [
            format_subject(get_url(item.subject) if item.kind is ObservationKind.URL else item.subject)
            for item in observations
            if item.kind in kinds
        ]

    distributions = [item for item in observations if item.kind is ObservationKind.DISTRIBUTION]
    tables = load_record(store, entry.tasks, list[TaskTable])
    sections = {
        "reads": list_dependencies(ReadKind.VALUE) + list_dependencies(ReadKind.PART),
        "reads settings": list_dependencies(ReadKind.SETTING),
        "reads modules": list_dependencies(ReadKind.LOCAL_MODULE),
        "reads files": list_subjects(ObservationKind.FILE, ObservationKind.URL, ObservationKind.PROGRAM),
        "reads environment": list_subjects(ObservationKind.ENVIRONMENT_VARIABLE),
        "uses": [f"{item.subject} {item.state.decode()}" for item in distributions],
        "tasks": [f"{table.name} ({len(table.fingerprints):,})" for table in tables],
        "writes": [*record.list_written_names(), *record.settings],
        "writes files": [
            format_subject(item.path) for item in load_record(store, entry.effects, Effects).files
        ],
        "runs every time": format_reasons(record.volatile_reasons),
        "took": [format_duration(entry.duration)],
    }
    return [f"  {title}: {_join_items(items)}" for title, items in sections.items() if items]


def _join_items(items: Iterable[str]) -> str:
    return join_phrases(list(dict.fromkeys(items)), limit=MAX_LISTED_ITEMS)
