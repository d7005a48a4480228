"""Deciding what a bundle holds: records, task entries, blobs, inputs and the environment."""

import asyncio
import contextlib
import itertools
from collections import Counter
from collections.abc import AsyncGenerator, Iterable, Sequence
from dataclasses import dataclass

from msgspec.structs import replace

from recell.bundle.environment import describe_decisions
from recell.bundle.exclusions import Exclusions
from recell.bundle.inputs import (
    find_copied_links,
    find_earlier_outputs,
    find_file_openers,
    find_input_links,
    find_replayed_cells,
    find_summarized_tasks,
    find_updated_inputs,
    is_unchanged_configuration,
    list_unread_chunks,
    load_earlier_effects,
    read_input_times,
    select_store_files,
    select_topmost_paths,
)
from recell.bundle.private_urls import WITHHELD_VERSION
from recell.bundle.sources import list_unsaved_names
from recell.bundle.staging import StagingStore, estimate_root_size, list_required_contents
from recell.bundle.variable_disclosure import VariableDisclosure
from recell.client.dask.summaries.records import SUMMARY_TABLE_NAME
from recell.client.file import File
from recell.cluster.catalog_messages import Run
from recell.cluster.content_client import ContentClient
from recell.cluster.imports import wait_for_task_entries
from recell.cluster.pipeline import map_concurrently
from recell.cluster.reachability import (
    find_missing_contents,
    load_pickled_contents,
    load_task_tables,
    load_unlinked_contents,
)
from recell.cluster.store_client import StoreClient
from recell.cluster.variants import lookup_variants
from recell.fingerprint.environment import PYTHON, PYTHON_VERSION
from recell.formats.assumptions import FileLayout
from recell.formats.checkpoint import IndexedEntry, encode_checkpoint
from recell.formats.content import Content, get_digest, is_stored
from recell.formats.digest import Digest
from recell.formats.entry import DIGEST_ONLY, SHARED_NAMESPACE, Entry, EntryKind, make_key
from recell.formats.errors import ContentMissingError, InvalidInputError
from recell.formats.task_tree import PICKLED_TABLE_NAMES
from recell.formats.trace import EffectKind, FileEffect, Observation, ObservationKind, View
from recell.formats.volatility import VolatileKind
from recell.notebook.assumption_selector import SITE_KINDS, AssumptionSelector, get_observed_directory
from recell.notebook.checkpoint_records import CheckpointRecords, load_checkpoint_records, load_records
from recell.notebook.dependencies import join_phrases
from recell.notebook.inventory import load_inventory
from recell.notebook.records import compute_rebase_fingerprint
from recell.tracing.files.states import hash_file_content
from recell.tracing.locations.paths import PathMapper, format_subject, is_inside_root

ENTRY_BATCH_SIZE = 16384
_MIN_SEARCHED_LENGTH = 6


@dataclass(frozen=True)
class ExportOptions:
    """`base_urls` are earlier bundles whose blobs are left out. Exclusions are shell patterns.

    With `first_editable_cell`, the bundle holds what that cell and the later ones read.
    `allowed_environment_variables` are patterns for `VariableDisclosure`.
    """

    is_thin: bool = False
    with_inputs: bool = False
    base_urls: Sequence[str] = ()
    excluded_variables: Sequence[str] = ()
    excluded_files: Sequence[str] = ()
    first_editable_cell: int | None = None
    allowed_environment_variables: Sequence[str] = ()


class Selection:
    """Call `load_checkpoint`, then exhaust `iterate_entries`. `blob_sizes` then has every blob to export."""

    checkpoint: Content
    records: CheckpointRecords
    _assumptions: AssumptionSelector

    def __init__(self, store: StoreClient, run: Run, options: ExportOptions, view: View) -> None:
        self.staging = StagingStore(store)
        self.blob_sizes: dict[Digest, int] = {}
        self.task_count = 0
        self.omitted_result_count = 0
        self.earlier_outputs: list[FileEffect] = []
        # The files to include from disk. An empty state accepts any content.
        self.input_files: list[Observation] = []
        self._inventory: list[list[Observation]] = []
        self._editable_subjects: set[str] = set()
        self._import_inputs: set[str] = set()
        # The task results that a thin bundle includes, although no variable links them.
        self._required_results: set[Content] = set()
        self._run = run
        self._options = options
        self._view = view
        self._output_paths: set[str] = set()
        self._earlier_output_paths: set[str] = set()
        self._replaced_inputs: set[str] = set()
        self._unconfirmed_chunks: set[str] = set()
        self._in_place_outputs: set[str] = set()
        self._updated_inputs: set[str] = set()
        self.disclosure = VariableDisclosure(options.allowed_environment_variables, view.environ)
        self._exclusions = Exclusions(
            self.staging, options.excluded_variables, options.excluded_files, self.disclosure
        )
        self.gate = self._exclusions.gate
        self._excluded_digests: set[Digest] = set()
        self._observations: list[Observation] = []
        self._lost_result_count = 0
        self._invalidated_cell_count = 0
        self._original_trees: list[Content] = []
        self._unsaved_names: list[str] = []
        self._visible_names: list[str] = []

    async def load_checkpoint(self, pinned_checkpoints: Sequence[Content] = ()) -> None:
        contents = self.staging.contents
        original = await load_checkpoint_records(contents, self._run.checkpoint)
        self._original_trees = [entry.tasks for entry in original.checkpoint.cells]
        self._unsaved_names = list_unsaved_names(original)
        self._in_place_outputs = original.list_in_place_outputs()
        self._output_paths = self._in_place_outputs.union(
            item.path
            for effects in original.effects
            for item in effects.files
            if item.kind is not EffectKind.DELETE
        )
        inventory, earlier_effects = await asyncio.gather(
            load_inventory(contents, original),
            load_earlier_effects(self.staging.store, self._run, pinned_checkpoints),
        )
        mapper = PathMapper(replace(self._view, roots=original.source.roots | self._view.roots))
        await asyncio.to_thread(
            self.gate.add_run,
            original,
            inventory,
            earlier_effects,
            mapper,
            bool(self._options.excluded_files),
        )
        self._earlier_output_paths = {item.path for effects in earlier_effects for item in effects.files}
        rewritten = await self._exclusions.rewrite_checkpoint(
            original, inventory, self._earlier_output_paths, self._view
        )
        self.checkpoint = rewritten or self._run.checkpoint
        self.records = await load_checkpoint_records(contents, self.checkpoint)
        checkpoint = self.records.checkpoint
        self.gate.check_record((self.records.cells, self.records.source))
        self._inventory, outputs, _ = await asyncio.gather(
            load_inventory(contents, self.records),
            contents.get([cell.outputs for cell in self.records.cells]),
            contents.get([item.entry.result for item in checkpoint.index_entries]),
        )
        cell_observations = [[replace(item, signature=b"") for item in items] for items in self._inventory]
        self._observations = sorted(set(itertools.chain(*cell_observations)))
        self._assumptions = AssumptionSelector(
            self.records,
            cell_observations,
            self._exclusions.omitted_outputs,
            list(map(get_observed_directory, self._inventory)),
        )
        read_files = {item.subject for item in self._observations if item.kind is ObservationKind.FILE}
        self._updated_inputs = await find_updated_inputs(
            self.staging.store, self._run, original, read_files, pinned_checkpoints
        )
        self._assumptions.updated_paths |= self._updated_inputs
        source = self.records.source
        sources = [source.notebook, *map(str.encode, source.cells), *source.modules.values()]
        self._find_visible_names([*sources, *(bytes(frames[0]) for frames in outputs)])
        files, self._unconfirmed_chunks = await asyncio.to_thread(
            find_earlier_outputs, earlier_effects, self._list_unwritten_files(), mapper
        )
        self.earlier_outputs = await asyncio.to_thread(list, filter(self.gate.admits_effect, files))
        self.blob_sizes, missing = await self.staging.walk_contents(
            [self.checkpoint, *(item.content for item in self.earlier_outputs)]
        )
        if missing:
            raise ContentMissingError(
                f"The store lacks {len(missing)} blob(s) of {self._run.name}. If it is an attached import, "
                "wait until it is durable; otherwise run the notebook again"
            )
        unlinked = await load_unlinked_contents(contents, checkpoint.cells)
        unlinked += await load_pickled_contents(contents, checkpoint.cells)
        sizes, missing = await self.staging.walk_contents(unlinked, self.blob_sizes)
        self.blob_sizes |= {digest: sizes[digest] for digest in sorted(sizes.keys() - missing)}
        tables = await load_task_tables(contents, self._exclusions.task_trees)
        results = [result for table in tables for result in table.results]
        excluded, _ = await self.staging.walk_contents(self._exclusions.contents + results, self.blob_sizes)
        self._excluded_digests = set(excluded)
        if self._options.first_editable_cell is not None:
            await self._select_editable_inputs(self._options.first_editable_cell, original)
        self.input_files = await asyncio.to_thread(self._select_input_files, PathMapper(self._view))
        self._exclusions.check_patterns(item.subject for item in self._observations)
        await asyncio.to_thread(self.gate.check_blobs, self.blob_sizes)
        await self._check_values(
            group.content
            for cell in self.records.cells
            for group in cell.groups
            if any(File.__module__ in item.modules for item in group.variables.values())
        )

    async def _check_values(self, values: Iterable[Content]) -> None:
        """Only the start of a large value is read. Its pickle precedes its buffers."""
        contents, module_names = ContentClient(self.staging.store), self._exclusions.withheld_module_names

        async def read_start(value: Content) -> bytes:
            if not is_stored(value):
                return value
            async with contextlib.aclosing(contents.iterate_available_bytes(value)) as parts:
                return await anext(parts, b"")

        async for data in map_concurrently(read_start, values):
            self.gate.check_value(data, module_names)

    async def iterate_entries(self) -> AsyncGenerator[list[IndexedEntry]]:
        """Yield the entries of the checkpoint's tasks. Volatile and invalidated tasks have none.

        Afterwards `checkpoint` does not index the cells that used an invalidated task. The partner would
        otherwise combine such a cell with another result of the same task.
        """
        incomplete_trees = set()
        for tree in filter(None, dict.fromkeys(entry.tasks for entry in self.records.checkpoint.cells)):
            tables = await load_task_tables(self.staging.contents, [tree])
            tasks = (task for table in tables for task in table.iterate_rows())
            summaries = {
                task for table in tables if table.name == SUMMARY_TABLE_NAME for task in table.iterate_rows()
            }
            self._required_results.update(
                result for table in tables if table.name in PICKLED_TABLE_NAMES for result in table.results
            )
            while task_batch := list(itertools.islice(tasks, ENTRY_BATCH_SIZE)):
                found = await self._find_entries(task_batch)
                if set(task_batch).difference(found, summaries):
                    incomplete_trees.add(tree)
                entries = await self._select_contents(
                    await self._exclusions.rewrite_effects(list(found.values()))
                )
                pairs = zip(found, entries, strict=True)
                if batch := [IndexedEntry(EntryKind.TASK, task[0], entry) for task, entry in pairs if entry]:
                    self.task_count += len(batch)
                    self.omitted_result_count += sum(bool(item.entry.flags & DIGEST_ONLY) for item in batch)
                    yield batch
        await self._remove_cell_entries(incomplete_trees)
        if self._exclusions.withheld_module_names:
            tables = await load_task_tables(self.staging.contents, self._original_trees)
            results = {result for table in tables for result in table.results}
            await self._check_values(item for item in results if get_digest(item) in self.blob_sizes)
        await asyncio.to_thread(self.gate.check_blobs, self.blob_sizes)

    async def _remove_cell_entries(self, trees: set[Content]) -> None:
        """Remove the index entries of the cells whose task tree is in `trees`."""
        checkpoint = self.records.checkpoint
        entries = [item for item in checkpoint.index_entries if item.entry.tasks not in trees]
        if entries != checkpoint.index_entries:
            self._invalidated_cell_count = sum(cell.tasks in trees for cell in checkpoint.cells)
            self.blob_sizes.pop(get_digest(self.checkpoint), None)
            payload = encode_checkpoint(replace(checkpoint, index_entries=entries))
            (self.checkpoint,) = await self.staging.contents.put([payload])
            self.blob_sizes |= (await self.staging.walk_contents([self.checkpoint], self.blob_sizes))[0]

    def list_excluded_variables(self) -> list[str]:
        return sorted({name for name, _ in self._exclusions.variables})

    def get_environment(self) -> dict[str, str]:
        """Return the versions that the cells and tasks ran with."""
        used = [
            item for item in self._observations if item.kind == ObservationKind.DISTRIBUTION and item.state
        ]
        # Of two versions, the accepted one executed only what was edited since.
        changes = acceptance.changes if (acceptance := self.records.source.acceptance) else ()
        accepted = {(item.subject, item.state) for item in changes}
        used.sort(key=lambda item: (item.subject, item.state) not in accepted)
        return {PYTHON: PYTHON_VERSION} | {item.subject: item.state.decode() for item in used}

    def list_assumed_inputs(self) -> list[Observation]:
        return [
            item
            for item in self._assumptions.inputs
            if item.kind not in SITE_KINDS and item.state != WITHHELD_VERSION
        ]

    def describe_layout(
        self, mapper: PathMapper, included_paths: list[str], imported: FileLayout | None
    ) -> FileLayout:
        """`included_paths` lack the inputs that a base bundle holds. `imported` is the run's import's."""
        all_included_paths = sorted({*included_paths, *(item.subject for item in self.input_files)})
        input_links = find_input_links(included_paths, mapper)
        layout = self._assumptions.describe_layout(
            mapper,
            included_paths,
            self._output_paths,
            self._earlier_output_paths,
            self.gate.is_excluded,
            self._run.committed_at,
            {
                *self._exclusions.withheld_paths,
                *self._list_withheld_chunks(all_included_paths, mapper),
                *(imported.withheld_paths if imported else ()),
            },
        )
        if imported:  # This site may lack the first author's other entries.
            layout = _merge_unused_entries(layout, imported)
        return replace(
            layout,
            omitted_outputs=sorted(self._exclusions.omitted_outputs),
            in_place_outputs=sorted(self._in_place_outputs),
            updated_inputs=sorted(self._updated_inputs),
            input_links=input_links,
            copied_links=find_copied_links(all_included_paths, input_links, mapper),
            input_times=read_input_times(all_included_paths, mapper),
            omitted_output_writers=[
                (compute_rebase_fingerprint(cell.code, cell.dependencies), sorted(omitted | withheld))
                for cell, omitted, withheld in zip(
                    self.records.cells,
                    self._assumptions.omitted_paths_by_cell,
                    self._exclusions.withheld_paths_by_cell,
                    strict=True,
                )
                if omitted or withheld
            ],
        )

    def _list_withheld_chunks(self, included_paths: list[str], mapper: PathMapper) -> set[str]:
        """Return what the included Zarr stores lack, which the partner would read as fill values."""
        present_paths = [*included_paths, *self._list_written_paths()]
        chunks = {item.subject for item in list_unread_chunks(included_paths, mapper)}
        absent_chunks = (chunks | self._unconfirmed_chunks).difference(present_paths, self.gate.private_paths)
        return select_topmost_paths(absent_chunks, present_paths)

    def list_site_inputs(self) -> list[Observation]:
        kinds = SITE_KINDS | {ObservationKind.PROGRAM, ObservationKind.SHARED_LIBRARIES}
        return [item for item in self._observations if item.kind in kinds]

    def _select_input_files(self, mapper: PathMapper) -> list[Observation]:
        stored = {item.path for item in self.earlier_outputs}
        files = [
            item
            for item in self._list_unwritten_files()
            if (self._is_requested(item) or is_unchanged_configuration(item, mapper))
            and item.subject not in self._updated_inputs
        ]
        rewritten = self._assumptions.rewritten_inputs - stored
        self._replaced_inputs = {
            item.subject
            for item in files
            if item.subject in rewritten
            and hash_file_content(mapper.require_path(item.subject)) != item.state
        }
        chunks = list_unread_chunks([item.subject for item in files], mapper)
        skipped = stored | self._replaced_inputs | (self._list_written_paths() - rewritten)
        return [
            item
            for item in (*files, *chunks)
            if item.subject not in skipped and self.gate.admits_file(item.subject, item.state)
        ]

    def _is_requested(self, item: Observation) -> bool:
        return self._options.with_inputs or item.subject in self._editable_subjects

    def _list_written_paths(self) -> set[str]:
        return {item.path for effects in self.records.effects for item in effects.files}

    def _list_unwritten_files(self) -> list[Observation]:
        """Return the files inside a root that this run read before it wrote any, except excluded ones."""
        written = self._list_written_paths() - self._assumptions.rewritten_inputs
        files = [
            item
            for item in self.list_assumed_inputs()
            if item.kind == ObservationKind.FILE and not self.gate.is_excluded(item.subject)
        ]
        return [item for item in files if is_inside_root(item.subject) and item.subject not in written]

    async def _select_editable_inputs(self, first_cell: int, original: CheckpointRecords) -> None:
        """`original` precedes the exclusions, which must not add the inputs of an excluded variable."""
        all_cells, positions = self.records.checkpoint.cells, self.records.source.cell_positions
        positions = list(range(len(all_cells))) if positions is None else positions
        cells = [all_cells[position] for position in positions]
        if not 1 <= first_cell <= len(cells):
            raise InvalidInputError(
                f"{self._run.name} has no cell {first_cell}; its checkpoint has {len(cells)} code cells"
            )
        contents = self.staging.contents
        earlier_blobs, _ = await self.staging.walk_contents(cell.result for cell in cells[: first_cell - 1])
        for position in positions[first_cell - 1 :]:
            cell = all_cells[position]
            tables = await load_task_tables(contents, [cell.tasks])
            entries = await self._find_entries([row for table in tables for row in table.iterate_rows()])
            self._required_results.update(entry.result for entry in entries.values())
            summarized = await find_summarized_tasks(contents, tables, earlier_blobs)
            upstream = await self._list_read_files(
                entry for task, entry in entries.items() if task[:2] in summarized
            )
            self._editable_subjects |= self._list_cell_files([position]) - upstream
            if upstream:
                self._editable_subjects |= await self._list_read_files(
                    entry for task, entry in entries.items() if task[:2] not in summarized
                )
        editable_positions = set(positions[first_cell - 1 :])
        # A volatile cell executes at the partner, even without an edit.
        editable_positions.update(
            position
            for position in positions
            if any(
                reason.kind is not VolatileKind.UNSAVED_VARIABLE
                for reason in original.cells[position].volatile_reasons
            )
        )
        replayed = find_replayed_cells(original.build_state(), editable_positions)
        openers = replayed | find_file_openers(self.records.cells, editable_positions | replayed)
        volatile_positions = editable_positions.difference(positions[first_cell - 1 :])
        self._editable_subjects |= self._list_cell_files(openers | volatile_positions)
        for record in self.records.cells[: max(editable_positions)]:
            self._import_inputs.update(record.import_inputs)
        subjects = {item.subject for item in self._observations}
        self._editable_subjects |= select_store_files(subjects, self._editable_subjects)

    def _list_cell_files(self, positions: Iterable[int]) -> set[str]:
        observations = (item for position in positions for item in self._inventory[position])
        return {item.subject for item in observations if item.kind is ObservationKind.FILE}

    async def _list_read_files(self, entries: Iterable[Entry]) -> set[str]:
        records = await load_records(
            self.staging.contents, (item.observations for item in entries), list[Observation]
        )
        return {
            item.subject for items in records.values() for item in items if item.kind is ObservationKind.FILE
        }

    def list_warnings(self) -> list[str]:
        exclusions = self._exclusions
        outside_inputs = [
            item.subject
            for item in filter(self._is_requested, self.list_assumed_inputs())
            if item.kind == ObservationKind.FILE and not is_inside_root(item.subject)
            if not (prefix := self._assumptions.notebook_prefix) or not item.subject.startswith(prefix)
        ]
        lists = {
            "The export needs --allow-env for these environment variables, whose values it may reveal": (
                self.disclosure.list_refused_names()
            ),
            "Written files outside the notebook's directory and the data roots are left out": sorted(
                exclusions.unconfined_paths
            ),
            "Inputs outside the notebook's directory and the data roots are left out": outside_inputs,
            "Inputs that may hold secrets are left out, so send them separately if they are public": sorted(
                map(format_subject, filter(is_inside_root, self.gate.private_paths))
            ),
            "Files with the content of an excluded file are left out too": sorted(
                map(format_subject, self.gate.withheld_copies)
            ),
            "These chunks of other Zarr stores equal an excluded file, and are included": sorted(
                map(format_subject, self.gate.shared_chunks)
            ),
            "Edits need these files, which local modules read at import; they may hold secrets, so send "
            "them separately": sorted(map(format_subject, self._import_inputs - self._editable_subjects)),
            "The partner needs these inputs, which the run changed and no bundle holds": sorted(
                map(format_subject, self._assumptions.updated_paths | self._replaced_inputs)
            ),
            "The saved notebook lacks the code that set these variables, so the partner's run will not give "
            "their values; save the notebook and run all cells": self._unsaved_names,
            "The notebook's source or outputs still show the value of": self._visible_names,
            "The partner repeats the work that read from these servers, because its URLs may hold secrets "
            "and are left out; keep a public URL in the source or in a variable": sorted(
                exclusions.private_urls.hosts
            ),
            "The partner repeats the work that read from these servers, because decrypting its URLs "
            "needs the files and environment variables that it read; export where those are": sorted(
                exclusions.private_urls.sealed_hosts
            ),
            "The partner does not get the environment variables that these cells set to possible secrets": [
                f"cell {index}"
                for index, cell in enumerate(self.records.cells, 1)
                if cell.has_volatile_kind(VolatileKind.UNSAVED_VARIABLE)
            ],
        }
        warnings = [f"{text}: {join_phrases(items)}" for text, items in lists.items() if items]
        warnings += describe_decisions(self.records.source)
        if self._lost_result_count:
            warnings.append(
                f"The store lacks the results of {self._lost_result_count} task(s), which are left out"
            )
        if self._invalidated_cell_count:
            warnings.append(
                f"{self._invalidated_cell_count} cell(s) used task results that have been invalidated or "
                "replaced, and will execute again at the partner"
            )
        return warnings

    def _find_visible_names(self, documents: list[bytes]) -> None:
        for name, variable in self._exclusions.variables:
            text = variable.preview.strip("'\".…").encode()
            if len(text) >= _MIN_SEARCHED_LENGTH and any(text in document for document in documents):
                self._visible_names.append(name)

    async def _find_entries(
        self, tasks: list[tuple[Digest, bytes, Content]]
    ) -> dict[tuple[Digest, bytes, Content], Entry]:
        found = {}
        await wait_for_task_entries(self.staging.store, self._run.namespace)
        for namespace in dict.fromkeys([self._run.namespace, SHARED_NAMESPACE]):
            names = [(make_key(EntryKind.TASK, task[0], namespace), task[1]) for task in tasks]
            for task, entry in zip(tasks, await lookup_variants(self.staging.store, names), strict=True):
                if entry and entry.result == task[2] and (task not in found or not entry.flags & DIGEST_ONLY):
                    found[task] = entry
        return found

    async def _select_contents(self, entries: list[Entry]) -> list[Entry | None]:
        """Add the blobs of `entries`. Flag the entries whose result is left out, and drop unusable ones."""
        selected: list[Entry | None] = [
            _omit_result(item) if self._is_omitted(item.result) else item for item in entries
        ]
        contents = [content for entry in selected if entry for content in list_required_contents(entry)]
        sizes, missing = await self.staging.walk_contents(contents, self.blob_sizes)
        if missing:
            stored = [item for item in contents if get_digest(item) not in self.staging.staged_blobs]
            lost = set(await find_missing_contents(self.staging.store, stored))
            for index, entry in enumerate(selected):
                if entry and not lost.isdisjoint(list_required_contents(entry)):
                    self._lost_result_count += 1
                    entry = _omit_result(entry)
                    selected[index] = entry if lost.isdisjoint(list_required_contents(entry)) else None
            sizes, _ = await self.staging.walk_contents(
                (item for item in contents if item not in lost), self.blob_sizes
            )
        self.blob_sizes |= sizes
        # A result that the walk reached through a link has only an upper bound as its size.
        for content in filter(is_stored, contents):
            if (digest := get_digest(content)) in self.blob_sizes:
                self.blob_sizes[digest] = estimate_root_size(content)
        return selected

    def _is_omitted(self, result: Content) -> bool:
        if not is_stored(result) or (digest := get_digest(result)) in self.blob_sizes:
            return False
        is_thin = self._options.is_thin and result not in self._required_results
        return is_thin or digest in self._excluded_digests


def _merge_unused_entries(layout: FileLayout, imported: FileLayout) -> FileLayout:
    shapes = {
        directory: dict(Counter(layout.unused_shapes.get(directory)) | Counter(counts))
        for directory, counts in imported.unused_shapes.items()
    }
    return replace(
        layout,
        unused_shapes=layout.unused_shapes | shapes,
        known_paths=sorted({*layout.known_paths, *imported.known_paths}),
        unseen_directories=imported.unseen_directories,
        partial_directories=imported.partial_directories,
    )


def _omit_result(entry: Entry) -> Entry:
    return replace(entry, flags=entry.flags | DIGEST_ONLY)
