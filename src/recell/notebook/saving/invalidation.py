"""Discarding the saved results of a cell."""

import contextlib
from collections.abc import Collection, Iterable

from recell.client.dask.summaries.records import SUMMARY_TABLE_NAME
from recell.client.lost_results import load_task_results
from recell.client.session import Session
from recell.cluster.imports import wait_for_task_entries
from recell.cluster.reachability import load_task_tables
from recell.cluster.variants import lookup_variants
from recell.formats.digest import Digest
from recell.formats.entry import (
    SHARED_NAMESPACE,
    Entry,
    EntryKind,
    Key,
    get_base_variant,
    is_alternate_variant,
    make_key,
)
from recell.formats.errors import ContentMissingError
from recell.formats.records import load_record
from recell.formats.task_tree import PICKLED_TABLE_NAMES, TaskTable
from recell.formats.trace import EffectKind, Effects
from recell.notebook.cell_index import CellIndex, SavedCell
from recell.notebook.checkpoints import StoredCheckpoint
from recell.notebook.records import CellRecord
from recell.notebook.state import State
from recell.tracing.files.states import ABSENT
from recell.tracing.locations.paths import is_covered


def invalidate_cell(
    session: Session,
    cell: SavedCell,
    kept_tasks: Collection[tuple[Digest, bytes]] = (),
) -> set[tuple[Digest, bytes]]:
    """Remove `cell` and the tasks that it used, except `kept_tasks`, from the index. Return those tasks.

    Committed checkpoints keep their values. The tasks go first, so that a concurrent run cannot
    rebuild the cell from them.
    """
    store = session.store
    tables = store.run(load_task_tables(store.contents, [cell.entry.tasks]))
    tasks = _list_tasks(table for table in tables if table.name != SUMMARY_TABLE_NAME).difference(kept_tasks)
    namespaces = {session.namespace, SHARED_NAMESPACE}
    cells = [
        (item.fingerprint, item.entry.variant) for item in cell.index_entries if item.kind is EntryKind.CELL
    ]
    # The index may hold other results of the same work than the checkpoint, which used other tasks.
    cell_entries = store.run(_find_entries(session, EntryKind.CELL, cells, namespaces))
    visited, entries = set(kept_tasks), cell_entries
    task_entries: list[list[tuple[Key, Entry]]] = []
    while True:
        with contextlib.suppress(ContentMissingError):
            tables += store.run(load_task_tables(store.contents, [entry.tasks for _, entry in entries]))
        if not (pending := _list_tasks(tables) - visited):
            break
        entries = store.run(_find_entries(session, EntryKind.TASK, pending, namespaces))
        task_entries.append(entries)
        tables, visited = [], visited | pending
    for entries in (*task_entries, cell_entries):
        store.run(store.client.discard(entries))
    CellIndex(session).discard_cell(cell)
    return tasks


def invalidate_file_writers(
    session: Session, checkpoint: StoredCheckpoint, index: int
) -> set[tuple[Digest, bytes]]:
    """Apply `invalidate_cell` to the executions that wrote the guarded files which the cell at `index` kept.

    They would otherwise restore the old content once such a file is deleted.
    """
    _, cell = checkpoint.list_cells(index)[-1]
    tasks = _invalidate_logged_writers(session, checkpoint, cell)
    state = checkpoint.build_state(index - 1) if index > 1 else State()
    cells, code = CellIndex(session), cell.record.code
    # The index also has the executions of pruned runs and of other notebooks.
    for candidate in cells.list_candidates(code, cells.resolve_read_sets(code, state)):
        with contextlib.suppress(ContentMissingError):
            entry = candidate.cell.entry
            paths = {item.subject for item in cells.load_observations(entry) if item.state == ABSENT}
            paths &= {item.subject for item in cells.load_observations(cell.entry) if item.state != ABSENT}
            if _has_written_file(session, entry, paths):
                record = load_record(session.store, entry.result, CellRecord)
                tasks |= invalidate_cell(session, SavedCell(record, entry, [candidate.cell]))
    return tasks


def _has_written_file(session: Session, entry: Entry, paths: set[str]) -> bool:
    files = load_record(session.store, entry.effects, Effects).files if paths else []
    return any(item.kind is EffectKind.WRITE and is_covered(item.path, paths) for item in files)


def _invalidate_logged_writers(
    session: Session, checkpoint: StoredCheckpoint, cell: SavedCell
) -> set[tuple[Digest, bytes]]:
    """Search the notebook's log, which has the writers with an earlier source or other upstream values."""
    paths = {item.path for item in checkpoint.notebook.guarded_files if item.code == cell.record.code}
    if not paths:
        return set()
    other_codes = {item.record.code for item in checkpoint.cells} - {cell.record.code}
    tasks, visited = set[tuple[Digest, bytes]](), {cell.entry}
    for run in session.store.run(session.catalog.get_log(checkpoint.run.name)):
        with contextlib.suppress(ContentMissingError):
            earlier_cells = StoredCheckpoint(session.store, run).cells
            new_codes = other_codes - {item.record.code for item in earlier_cells}
            new_trees = [item.entry.tasks for item in checkpoint.cells if item.record.code in new_codes]
            for earlier in earlier_cells:
                if earlier.entry in visited or earlier.record.code in other_codes:
                    continue
                visited.add(earlier.entry)
                if _has_written_file(session, earlier.entry, paths):
                    # An edit may have moved calls of `earlier` to other cells, which keep their results.
                    trees = [] if earlier.record.code == cell.record.code else new_trees
                    moved_tasks = session.store.run(load_task_results(session.store.contents, trees))
                    tasks |= invalidate_cell(session, earlier, moved_tasks)
    return tasks


def _list_tasks(tables: Iterable[TaskTable]) -> set[tuple[Digest, bytes]]:
    """A pickled value is no computation, and other cells may have pickled it too."""
    tables = (table for table in tables if table.name not in PICKLED_TABLE_NAMES)
    return {(fingerprint, variant) for table in tables for fingerprint, variant, _ in table.iterate_rows()}


async def _find_entries(
    session: Session, kind: EntryKind, work: Collection[tuple[Digest, bytes]], namespaces: set[str]
) -> list[tuple[Key, Entry]]:
    """Return the entries for the inputs of each (fingerprint, variant) in `work`, whatever their results."""
    client = session.store.client
    await wait_for_task_entries(client, session.namespace)
    names = list(
        {
            (make_key(kind, fingerprint, name), get_base_variant(variant))
            for name in namespaces
            for fingerprint, variant in work
        }
    )
    archived, lists = await lookup_variants(client, names), await client.lookup([key for key, _ in names])
    return [
        (key, entry)
        for (key, variant), base, entries in zip(names, archived, lists, strict=True)
        for entry in (base, *(item for item in entries if is_alternate_variant(item.variant)))
        if entry and get_base_variant(entry.variant) == variant
    ]
