"""Finds the input files that a partner needs: earlier outputs, what editable cells read, and whole stores."""

import functools
import os
from collections.abc import Collection, Container, Iterable, Sequence

from recell.client.dask.summaries.records import (
    LOCAL_READS_TABLE_NAME,
    SUMMARY_TABLE_NAME,
    Page,
    SummaryRecord,
    Table,
)
from recell.cluster.catalog_client import CatalogClient
from recell.cluster.catalog_messages import Run
from recell.cluster.content_client import ContentClient
from recell.cluster.store_client import StoreClient
from recell.fingerprint.files import restore_file
from recell.formats.assumptions import find_zarr_directories
from recell.formats.checkpoint import Checkpoint
from recell.formats.content import Content, get_digest
from recell.formats.digest import Digest
from recell.formats.module_names import get_package
from recell.formats.task_tree import TaskTable
from recell.formats.trace import EffectKind, Effects, FileEffect, Observation, ObservationKind
from recell.libraries.configuration_files import MATPLOTLIB_FILE_NAME
from recell.notebook.checkpoint_records import CheckpointRecords, load_checkpoint_records, load_records
from recell.notebook.records import CellRecord, Variable
from recell.notebook.replay.decision import Progress, plan_replay
from recell.notebook.replay.lineage import is_state_setting
from recell.notebook.state import State
from recell.tracing.files.states import get_status, hash_file_content, read_link
from recell.tracing.locations.paths import (
    NOTEBOOK_ROOT,
    PathMapper,
    group_by_directory,
    is_covered,
    is_inside_root,
    iterate_ancestors,
)

_JOURNAL_SUFFIXES = ("-journal", "-wal", "-shm")  # SQLite keeps these files beside a database.


async def load_earlier_effects(
    store: StoreClient, run: Run, pinned_checkpoints: Sequence[Content]
) -> list[Effects]:
    """Return the effects of the cells of all saved runs of the notebook, oldest first.

    `pinned_checkpoints` are those of runs that may have been pruned since the export began.
    """
    contents = ContentClient(store)
    runs = [] if pinned_checkpoints else await CatalogClient(store).get_log(run.name)
    runs.sort(key=lambda item: item.committed_at)
    checkpoints = await load_records(
        contents, [*pinned_checkpoints] or [item.checkpoint for item in runs], Checkpoint
    )
    cells = [cell for checkpoint in checkpoints.values() for cell in checkpoint.cells]
    return list((await load_records(contents, (cell.effects for cell in cells), Effects)).values())


def find_earlier_outputs(
    earlier_effects: Sequence[Effects], inputs: Sequence[Observation], mapper: PathMapper
) -> tuple[list[FileEffect], set[str]]:
    """Return the files among `inputs` that earlier runs of the notebook wrote. This blocks.

    A cell that writes an intermediate only if it is absent reads it as an input from its second run on.
    The unread files of its Zarr store are added if they are still on disk. The second result has the unread
    files of the stores that are not found, which nothing can confirm.
    """
    hash_subject = functools.cache(lambda subject: hash_file_content(mapper.to_path(subject) or ""))
    unconfirmed_paths = set[str]()
    states = {item.subject: item.state for item in inputs}
    outputs: dict[str, FileEffect] = {}
    for effects in earlier_effects:
        files = [item for item in effects.files if item.kind is EffectKind.WRITE]
        matches = {
            item.path: states[item.path] == get_digest(item.content) for item in files if item.path in states
        }
        stores = find_zarr_stores(matches)
        stores = {
            root
            for root in stores
            if all(is_equal for path, is_equal in matches.items() if path.startswith(f"{root}/"))
        }
        absent_stores = {root for root in stores if not os.path.isdir(mapper.to_path(root) or "")}
        for item in files:
            if item.path in states or not is_covered(item.path, stores):
                is_current = matches.get(item.path, False)
            elif is_covered(item.path, absent_stores):
                is_current = False
                unconfirmed_paths.add(item.path)
            else:
                is_current = hash_subject(item.path) == get_digest(item.content)
            if is_current:
                outputs[item.path] = item
    return list(outputs.values()), unconfirmed_paths


def select_topmost_paths(paths: Iterable[str], other_paths: Iterable[str]) -> set[str]:
    """Return, for each of `paths`, the highest entry that is or holds it and none of `other_paths`."""
    other_names = group_by_directory(other_paths)
    return {
        f"{directory}/{name}"
        for directory, names in group_by_directory(paths).items()
        if directory in other_names
        for name in names - other_names[directory]
    }


async def find_updated_inputs(
    store: StoreClient,
    run: Run,
    records: CheckpointRecords,
    read_files: Container[str],
    pinned_checkpoints: Sequence[Content],
) -> set[str]:
    """Return the files that `records` read and modified in place, and that no saved run created."""
    opened = {subject for cell in records.cells for subject in cell.updatable_inputs}
    opened.update(item for cell in records.cells for item in cell.appended_files if item in read_files)
    subjects = {
        subject
        for subject in opened & records.list_in_place_outputs()
        if is_inside_root(subject)
        if not (subject.endswith(_JOURNAL_SUFFIXES) and subject.rpartition("-")[0] in opened)
    }
    if subjects:
        checkpoints = pinned_checkpoints or [
            item.checkpoint for item in await CatalogClient(store).get_log(run.name)
        ]
        for checkpoint in {run.checkpoint, *checkpoints}:
            subjects -= _list_created_files(await load_checkpoint_records(ContentClient(store), checkpoint))
    return subjects


def _list_created_files(records: CheckpointRecords) -> set[str]:
    """Return the files that a cell changed before any cell had opened them as existing ones."""
    existing, created = set[str](), set[str]()
    for cell, effects in zip(records.cells, records.effects, strict=True):
        existing.update(cell.updatable_inputs, cell.appended_files)
        created |= records.list_in_place_outputs([cell]).union(item.path for item in effects.files) - existing
    return created


def list_unread_chunks(input_paths: Iterable[str], mapper: PathMapper) -> list[Observation]:
    """Return, with empty states, the other files of the Zarr stores among `input_paths`.

    The partner would otherwise read them as fill values.
    """
    subjects = set(input_paths)
    found: set[str] = set()
    for root in find_zarr_stores(subjects):
        path = mapper.to_path(root) or ""
        for directory, _, names in os.walk(path):
            found.update(root + os.path.join(directory, name).removeprefix(path) for name in names)
    return [Observation(ObservationKind.FILE, subject, b"") for subject in sorted(found - subjects)]


def find_input_links(subjects: Collection[str], mapper: PathMapper) -> dict[str, str]:
    """Return the target of each of `subjects` that links to another one in or below its own directory."""
    targets = {subject: os.fsdecode(read_link(mapper.to_path(subject) or "")) for subject in subjects}
    return {
        subject: target
        for subject, target in targets.items()
        if f"{os.path.dirname(subject)}/{target}" in targets
    }


def find_copied_links(subjects: Collection[str], kept_links: Container[str], mapper: PathMapper) -> list[str]:
    """Return the links among `subjects` and their parents that an import replaces by copies.

    One that leaves the roots is omitted: it only says where the author's site keeps the data.
    """
    entries = (f"{parent}/{name}" for parent, names in group_by_directory(subjects).items() for name in names)
    return sorted(
        subject
        for subject in entries
        if subject not in kept_links and os.path.islink(path := mapper.to_path(subject) or "")
        if is_inside_root(mapper.to_subject(os.path.realpath(path)))
    )


def read_input_times(subjects: Collection[str], mapper: PathMapper) -> dict[str, int]:
    statuses = {subject: get_status(mapper.to_path(subject) or "") for subject in subjects}
    return {subject: status.st_mtime_ns for subject, status in statuses.items() if status}


def is_unchanged_configuration(item: Observation, mapper: PathMapper) -> bool:
    """Return whether `item` is the file beside the notebook that every import of matplotlib reads."""
    is_configuration = item.subject == f"{NOTEBOOK_ROOT}/{MATPLOTLIB_FILE_NAME}"
    return is_configuration and hash_file_content(mapper.require_path(item.subject)) == item.state


def select_store_files(subjects: Collection[str], selected: Collection[str]) -> set[str]:
    """Return the `subjects` in each Zarr store that has one of `selected`."""
    ancestors = {ancestor for subject in selected for ancestor in iterate_ancestors(subject)}
    roots = find_zarr_stores(subjects) & ancestors
    return {subject for subject in subjects if is_covered(subject, roots)}


def find_replayed_cells(state: State, positions: Collection[int]) -> set[int]:
    """Return the positions of the other cells of `state` without whose replay those at `positions` fail."""
    origins, last_position = [], max(positions)
    while origin := state.last_origin:
        if origin.position in positions or (origin.record.is_setup and origin.position < last_position):
            origins.append(origin)
        state = origin.state
    plan = plan_replay(state, Progress((), set()), origins=origins)
    inputs = (item for origin in plan for item in origin.list_inputs() if origin.state.is_unsaved(item))
    required = {item.origin for item in inputs}
    required.update(origin for origin in plan if any(map(is_state_setting, origin.record.library_changes)))
    return {origin.position for origin in required}.difference(positions)


def find_file_openers(cells: Sequence[CellRecord], positions: Iterable[int]) -> set[int]:
    """Return the positions of the cells that made the file-backed variables which those at `positions` read.

    Loading such a variable, as a memory map, needs its file. A Dask collection has saved blocks instead.
    """
    openers, pending = set[int](), list(positions)
    while pending:
        cell = cells[position := pending.pop()]
        names = set(cell.list_read_variables())
        for earlier in reversed(range(position)):
            for group in cells[earlier].groups:
                if names.isdisjoint(group.variables):
                    continue
                names -= group.variables.keys()
                if earlier not in openers and any(map(_is_file_backed, group.variables.values())):
                    openers.add(earlier)
                    pending.append(earlier)
    return openers


def is_lazy(variable: Variable) -> bool:
    return "dask" in map(get_package, variable.modules)


def _is_file_backed(variable: Variable) -> bool:
    return restore_file.__module__ in variable.modules and not is_lazy(variable) and not variable.error


def find_zarr_stores(subjects: Iterable[str]) -> set[str]:
    roots = find_zarr_directories(subjects)
    return {root for root in roots if not is_covered(os.path.dirname(root), roots)}


async def find_summarized_tasks(
    contents: ContentClient, tables: Collection[TaskTable], blob_digests: Container[Digest]
) -> set[tuple[Digest, bytes]]:
    """Return the tasks in a cell's `tables` that stand behind the saved blocks of earlier lazy variables.

    `blob_digests` has the blobs of those variables. An edit of the cell needs no input of these tasks.
    """
    if any(table.name == LOCAL_READS_TABLE_NAME for table in tables):
        return set()
    roots = [content for table in tables if table.name == SUMMARY_TABLE_NAME for content in table.results]
    summaries = (await load_records(contents, roots, SummaryRecord)).values()
    earlier = [
        table for summary in summaries if summary.pack_digest in blob_digests for table in summary.tables
    ]
    pages = [
        page for table in (await load_records(contents, earlier, Table)).values() for page in table.pages
    ]
    return {
        (row.fingerprint, row.variant)
        for page in (await load_records(contents, pages, Page)).values()
        for row in page.rows
    }
