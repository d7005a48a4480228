"""Substitutes for the cells that depend on their directory only through the paths of a local module.

A partner who executes such a cell gets other paths, and must then execute each cell that uses them.
"""

from collections.abc import Iterator, Sequence

from msgspec.structs import replace

from recell.cluster.content_client import ContentClient
from recell.formats.checkpoint import IndexedEntry
from recell.formats.entry import Entry
from recell.formats.records import encode_record
from recell.formats.trace import Effects, Observation, ObservationKind, compute_variant
from recell.formats.volatility import VolatileReason
from recell.notebook.cell_index import build_candidate
from recell.notebook.checkpoint_records import load_records
from recell.notebook.records import CellRecord, Group
from recell.tracing.locations.paths import NOTEBOOK_ROOT, is_inside_root

_AUTHOR_PATH = VolatileReason("holds a path in the author's directory")


async def build_substitute_entries(
    client: ContentClient, cells: Sequence[CellRecord], entries: Sequence[Entry], effects: Sequence[Effects]
) -> list[IndexedEntry]:
    """Return index entries that restore those cells without their `module_path_names`.

    The records are volatile, so only a site that lacks an input of the cell or of its dependents uses them.
    """
    written_paths = {item.path for record in effects for item in record.files}
    result: list[IndexedEntry] = []
    for index, (cell, entry) in enumerate(zip(cells, entries, strict=True)):
        if not cell.module_path_names or cell.volatile_reasons:
            continue
        if any(cells[position].task_count for position in _iterate_dependents(cells, index)):
            continue
        contents = [entries[position].observations for position in _iterate_dependents(cells, index)]
        records = await load_records(client, [entry.observations, *contents], list[Observation])
        observations = {
            item
            for item in records[entry.observations]
            if (item.kind, item.subject) != (ObservationKind.LOCATION, NOTEBOOK_ROOT)
        }
        observations.update(
            item
            for record in records.values()
            for item in record
            if item.kind is ObservationKind.FILE and is_inside_root(item.subject)
            if item.subject not in written_paths
        )
        groups = [_remove_paths(group, cell.module_path_names) for group in cell.groups]
        substitute = replace(cell, groups=groups, volatile_reasons=[_AUTHOR_PATH])
        record_content, observations_content, _ = await client.put(
            [substitute.encode(), encode_record(sorted(observations)), encode_record(cell.dependencies)]
        )
        variant = compute_variant(observations)
        result += build_candidate(
            substitute,
            replace(entry, variant=variant, result=record_content, observations=observations_content),
        )
    return result


def _iterate_dependents(cells: Sequence[CellRecord], index: int) -> Iterator[int]:
    """Yield the indexes of the cells that use the paths of `cells[index]`, directly or through variables."""
    names = set(cells[index].module_path_names)
    for position, cell in enumerate(cells[index + 1 :], index + 1):
        if not names.isdisjoint(cell.list_read_variables()):
            names.update(cell.list_written_names())
            yield position


def _remove_paths(group: Group, names: list[str]) -> Group:
    if group.variables.keys().isdisjoint(names):
        return group
    return Group({name: replace(item, error=f"it {_AUTHOR_PATH}") for name, item in group.variables.items()})
