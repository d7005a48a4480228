"""Rewriting records so that exclusions and the values of earlier runs do not leave the site."""

import asyncio
import fnmatch
from collections.abc import Container, Iterable, Sequence

from msgspec.structs import replace

from recell.bundle.loaded_variables import find_loaded_values, list_unsaved_states
from recell.bundle.module_paths import build_substitute_entries
from recell.bundle.paths import is_confined
from recell.bundle.private_urls import PrivateUrls
from recell.bundle.staging import StagingStore
from recell.bundle.variable_disclosure import VariableDisclosure
from recell.cluster.reachability import find_missing_contents, load_task_tables
from recell.formats.checkpoint import IndexedEntry, encode_checkpoint
from recell.formats.content import NO_CONTENT, Content, get_digest
from recell.formats.digest import Digest
from recell.formats.entry import Entry, EntryKind
from recell.formats.errors import ContentMissingError, InvalidInputError
from recell.formats.records import encode_record
from recell.formats.trace import (
    EffectKind,
    Effects,
    FileEffect,
    Observation,
    ObservationKind,
    View,
    compute_variant,
    encode_effects,
)
from recell.formats.volatility import VolatileKind, VolatileReason
from recell.notebook.cell_index import build_candidate
from recell.notebook.checkpoint_records import CheckpointRecords, load_record, load_records
from recell.notebook.records import (
    CellRecord,
    Dependency,
    Group,
    NotebookSource,
    ReadKind,
    Variable,
    split_part_name,
)
from recell.tracing.files.states import ABSENT
from recell.tracing.locations.paths import NOTEBOOK_ROOT, format_subject, is_inside_root, iterate_ancestors
from recell.tracing.observations.omitted_outputs import OMITTED_WRITE

EXCLUDED = "it was excluded from the bundle"


class Exclusions:
    """Matches shell patterns. Written files outside every root are always excluded.

    `contents` collects the contents that rewriting removed, and `unconfined_paths` those files.
    `omitted_outputs` has the digests of the latter, and `task_trees` the trees of the cells that assigned an
    excluded variable. `file_aliases` has the subjects that name an excluded file through a link.
    """

    def __init__(
        self,
        staging: StagingStore,
        variable_patterns: Sequence[str],
        file_patterns: Sequence[str],
        disclosure: VariableDisclosure,
    ) -> None:
        self.contents: list[Content] = []
        self.variables: list[tuple[str, Variable]] = []
        self.unconfined_paths: set[str] = set()
        self.omitted_outputs: set[Observation] = set()
        self.task_trees: list[Content] = []
        self.file_aliases: Container[str] = ()
        self.private_urls = PrivateUrls(staging.store)
        self._disclosure = disclosure
        self._store = staging.store
        self._client = staging.contents
        self._variable_patterns = variable_patterns
        self._file_patterns = [pattern.removeprefix("./").rstrip("/") for pattern in file_patterns]
        self._unused_patterns = {*self._variable_patterns, *self._file_patterns}

    def is_file_excluded(self, subject: str) -> bool:
        return self.matches_file_pattern(subject) or subject in self.file_aliases

    def matches_file_pattern(self, subject: str) -> bool:
        if not self._file_patterns:
            return False
        path = format_subject(subject)
        return self._match_patterns([path, *iterate_ancestors(path)], self._file_patterns)

    def check_patterns(self, input_subjects: Iterable[str]) -> None:
        """Refuse a pattern that matched nothing, because a typing error would publish what it names."""
        for subject in input_subjects:
            self.matches_file_pattern(subject)
        if self._unused_patterns:
            raise InvalidInputError(
                f"No variable or file matches the exclusion {min(self._unused_patterns)!r}"
            )

    async def rewrite_checkpoint(self, records: CheckpointRecords, view: View) -> Content | None:
        """Return the checkpoint to export under the exporter's `view`, or None if it needs no change."""
        checkpoint, source = records.checkpoint, records.source
        cells = [replace(cell, groups=list(map(self._rewrite_group, cell.groups))) for cell in records.cells]
        cells = self._remove_library_objects(list(map(self._remove_copies, cells)))
        cells = list(map(self._remove_logged_texts, cells))
        rewritten_source = self._rewrite_source(source, cells)
        exported = CheckpointRecords(checkpoint, rewritten_source, cells, [])
        self.private_urls.add_known_texts(exported)
        self.private_urls.add_written_files(records.effects)
        self._disclosure.add_cells(exported)
        self.private_urls.views = await self._list_decrypting_views(records, view)
        cells = [await self.private_urls.redact_reasons(cell) for cell in cells]
        for item in rewritten_source.guarded_files:
            item.inputs = await self._redact_observations(item.inputs)
        results = [
            entry.result if cell == original else (await self._client.put([cell.encode()]))[0]
            for entry, original, cell in zip(checkpoint.cells, records.cells, cells, strict=True)
        ]
        entries = await self.rewrite_effects(
            [replace(entry, result=result) for entry, result in zip(checkpoint.cells, results, strict=True)],
            are_cells=True,
        )
        entries = list(map(self._remove_tasks, entries, records.cells, records.effects))
        entries = await self._remove_shared_tasks(checkpoint.cells, entries)
        if rewritten_source != source:
            (content,) = await self._client.put([encode_record(rewritten_source)])
            checkpoint = replace(checkpoint, source=content)
        index_entries = await self._rewrite_index_entries(records, cells, entries)
        if (entries, index_entries) != (checkpoint.cells, checkpoint.index_entries):
            checkpoint = replace(checkpoint, cells=entries, index_entries=index_entries)
        if checkpoint is records.checkpoint:
            return None
        return (await self._client.put([encode_checkpoint(checkpoint)]))[0]

    async def rewrite_effects(self, entries: list[Entry], are_cells: bool = False) -> list[Entry]:
        """Turn each omitted write into an observation, so that a hit cannot leave another version in place.

        Private URLs are withheld. A task keeps its variant, by which task trees name it.
        """
        records = await load_records(self._client, (entry.effects for entry in entries), Effects)
        payloads, conditions = {}, {}
        for content, effects in records.items():
            files = list(filter(self._keep_file, effects.files))
            if files != effects.files:
                payloads[content] = encode_effects(replace(effects, files=files))
                conditions[content] = self._observe_omitted_files(effects.files, set(files))
                if not are_cells:
                    conditions[content] = [
                        replace(item, signature=OMITTED_WRITE) for item in conditions[content]
                    ]
        rewritten = dict(zip(payloads, await self._client.put(list(payloads.values())), strict=True))
        stored = await self._load_observations(
            entries, [item.observations for item in entries if item.effects in rewritten]
        )
        redacted = {
            content: observations
            for content, record in stored.items()
            if (observations := await self._redact_observations(record)) != record
        }
        stored |= redacted
        affected = [item for item in entries if item.effects in rewritten or item.observations in redacted]
        lists = [
            sorted({*stored.get(item.observations, ()), *conditions.get(item.effects, ())})
            for item in affected
        ]
        contents = await self._client.put([encode_record(observations) for observations in lists])
        replacements = {
            item: replace(
                item,
                variant=compute_variant(observations) if are_cells else item.variant,
                observations=content,
                effects=rewritten.get(item.effects, item.effects),
            )
            for item, observations, content in zip(affected, lists, contents, strict=True)
        }
        return [replacements.get(item, item) for item in entries]

    async def _list_decrypting_views(self, records: CheckpointRecords, view: View) -> list[View]:
        """Return the exporter's `view` with each environment that the run's work may have had."""
        view, environs = replace(view, roots=records.source.roots | view.roots), self._disclosure.environs
        pairs = zip(records.checkpoint.cells, records.cells, strict=True)
        loaders = [(entry, cell) for entry, cell in pairs if list_unsaved_states(cell)]
        stored = await self._load_observations([entry for entry, _ in loaders], [])
        changes: list[dict[str, str]] = [{}]
        for entry, cell in loaders:
            observations = stored.get(entry.observations, ())
            if values := await asyncio.to_thread(find_loaded_values, cell, observations, view):
                changes.append(changes[-1] | values)
        return [replace(view, environ=environ | values) for values in changes for environ in environs]

    async def _load_observations(
        self, entries: list[Entry], required: list[Content]
    ) -> dict[Content, list[Observation]]:
        contents = list(filter(None, dict.fromkeys(item.observations for item in entries)))
        try:
            return await load_records(self._client, contents, list[Observation])
        except ContentMissingError:  # The selection leaves out the entries of lost records.
            lost = set(await find_missing_contents(self._store, contents))
            if not lost.isdisjoint(required):
                raise
            return await load_records(self._client, set(contents) - lost, list[Observation])

    async def _redact_observations(self, observations: list[Observation]) -> list[Observation]:
        self._disclosure.add_observations(observations)
        return await self.private_urls.redact_observations(observations)

    def _observe_omitted_files(self, effects: list[FileEffect], kept: set[FileEffect]) -> list[Observation]:
        """An excluded file must be absent, because its digest could reveal its content."""
        observations = []
        for path, effect in {item.path: item for item in effects if item not in kept}.items():
            if effect.kind is EffectKind.WRITE and not self.is_file_excluded(path):
                observations.append(Observation(ObservationKind.FILE, path, get_digest(effect.content)))
                self.omitted_outputs.add(observations[-1])
            elif effect.kind is not EffectKind.MAKE_DIRECTORY:
                observations.append(Observation(ObservationKind.PROBE, path, ABSENT))
        return observations

    def _remove_tasks(self, entry: Entry, cell: CellRecord, effects: Effects) -> Entry:
        """The results, output and inline entries of its tasks may hold what a cell wrote."""
        if self._assigns_excluded_variable(cell):
            self.task_trees.append(entry.tasks)
        elif not any(self.is_file_excluded(item.path) for item in effects.files):
            return entry
        return replace(entry, tasks=NO_CONTENT)

    async def _remove_shared_tasks(self, originals: list[Entry], entries: list[Entry]) -> list[Entry]:
        """Remove each tree that has a task of a removed one, and so its result, output and files."""

        async def list_tasks(trees: Iterable[Content]) -> set[Digest]:
            return {
                item for table in await load_task_tables(self._client, trees) for item in table.fingerprints
            }

        pairs = zip(originals, entries, strict=True)
        removed_tasks = await list_tasks(original.tasks for original, entry in pairs if not entry.tasks)
        return [
            replace(entry, tasks=NO_CONTENT)
            if removed_tasks and removed_tasks & await list_tasks([entry.tasks])
            else entry
            for entry in entries
        ]

    def _assigns_excluded_variable(self, cell: CellRecord) -> bool:
        names = [name for group in cell.groups for name in group.variables]
        return self._match_patterns(names, self._variable_patterns)

    def _remove_logged_texts(self, cell: CellRecord) -> CellRecord:
        paths = [path for path in cell.logged_texts if not self.is_file_excluded(path)]
        self.unconfined_paths.update(path for path in paths if not is_inside_root(path))
        return replace(
            cell, logged_texts={path: cell.logged_texts[path] for path in filter(is_inside_root, paths)}
        )

    def _rewrite_source(self, source: NotebookSource, cells: list[CellRecord]) -> NotebookSource:
        """A kernel also keeps the source of executions that the notebook does not show."""
        texts = list(source.cells)
        if source.cell_positions is not None:
            for position in set(range(len(texts))).difference(source.cell_positions):
                if self._assigns_excluded_variable(cells[position]):
                    texts[position] = ""
        return replace(
            source,
            cells=texts,
            modules={
                path: data
                for path, data in source.modules.items()
                if not self.is_file_excluded(f"{NOTEBOOK_ROOT}/{path}")
            },
            guarded_files=[
                replace(item, dependencies=self._remove_previews(item.dependencies))
                for item in source.guarded_files
            ],
        )

    def _remove_previews(self, dependencies: list[Dependency]) -> list[Dependency]:
        names = {name for name, _ in self.variables}
        return [
            replace(item, preview="")
            if not names.isdisjoint([item.read.name, split_part_name(item.read.name)[0]])
            or (names and item.read.kind is ReadKind.SETTING)
            else item
            for item in dependencies
        ]

    def _keep_file(self, effect: FileEffect) -> bool:
        if not self.is_file_excluded(effect.path):
            if is_confined(effect):
                return True
            self.unconfined_paths.add(effect.path)
        self.contents.append(effect.content)
        return False

    def _rewrite_group(self, group: Group) -> Group:
        """A group is one content, so the variables that share objects with an excluded one go too."""
        if not self._match_patterns(list(group.variables), self._variable_patterns):
            return group
        self.contents.append(group.content)
        self.variables += group.variables.items()
        return _clear_group(group)

    def _remove_copies(self, cell: CellRecord) -> CellRecord:
        """Remove previews of excluded variables, and the process state of a cell that could copy one."""
        names = {name for name, _ in self.variables}
        if not names:
            return cell
        earlier_groups = [
            (group if names.isdisjoint(group.variables) else _clear_group(group), members)
            for group, members in cell.earlier_groups
        ]
        cell = replace(
            cell, dependencies=self._remove_previews(cell.dependencies), earlier_groups=earlier_groups
        )
        used_names = [*cell.list_written_names(), *(item.read.name for item in cell.dependencies)]
        used_names += [split_part_name(name)[0] for name in cell.list_reads(ReadKind.PART)]
        if names.isdisjoint(used_names) or not cell.settings:
            return cell
        return replace(
            cell,
            settings={},
            imports=[],
            library_changes={},
            volatile_reasons=[VolatileReason("uses an excluded variable")],
        )

    def _remove_library_objects(self, cells: list[CellRecord]) -> list[CellRecord]:
        """Keep the copy of a library's object only if a variable holds it and no variable is excluded."""
        variables = (item for cell in cells for group in cell.groups for item in group.variables.values())
        held_keys = set() if self.variables else {key for item in variables for key in item.global_names}

        def filter_groups(groups: dict[str, Group]) -> dict[str, Group]:
            return {key: group if key in held_keys else Group({}) for key, group in groups.items()}

        return [
            replace(
                cell,
                library_objects={name: filter_groups(item) for name, item in cell.library_objects.items()},
            )
            for cell in cells
        ]

    async def _rewrite_index_entries(
        self, records: CheckpointRecords, cells: list[CellRecord], entries: list[Entry]
    ) -> list[IndexedEntry]:
        reusable = [index for index, cell in enumerate(cells) if not cell.volatile_reasons]
        rewritten = {records.checkpoint.cells[index]: entries[index] for index in reusable}
        examples = {_identify_reads(cell.code, cell.dependencies): cell.dependencies for cell in cells}
        result = []
        for item in records.checkpoint.index_entries:
            if item.kind is EntryKind.CELL_READS:
                # The stored example is from the first execution of this source, and previews its values.
                stored = await load_record(self._client, item.entry.result, list[Dependency])
                example = examples[_identify_reads(item.fingerprint, stored)]
                (content,) = await self._client.put([encode_record(example)])
                result.append(replace(item, entry=replace(item.entry, result=content)))
            elif item.entry in rewritten:
                result.append(replace(item, entry=rewritten[item.entry]))
        # A partner who lacks the file from which a cell loaded a secret restores it without that value.
        for cell, entry in zip(cells, entries, strict=True):
            if {reason.kind for reason in cell.volatile_reasons} == {VolatileKind.UNSAVED_VARIABLE}:
                await self._client.put([encode_record(cell.dependencies)])
                result += build_candidate(cell, entry)
        return result + await build_substitute_entries(self._client, cells, entries, records.effects)

    def _match_patterns(self, names: Sequence[str], patterns: Sequence[str]) -> bool:
        matched = {pattern for pattern in patterns for name in names if fnmatch.fnmatchcase(name, pattern)}
        self._unused_patterns -= matched
        return bool(matched)


def _clear_group(group: Group) -> Group:
    variables = group.variables.items()
    return Group(
        {name: replace(item, size=0, preview="", parts={}, error=EXCLUDED) for name, item in variables}
    )


def _identify_reads(code: Digest, dependencies: list[Dependency]) -> tuple[object, ...]:
    return (code, *(item.read for item in dependencies))
