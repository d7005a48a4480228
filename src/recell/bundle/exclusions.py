"""Rewriting records so that exclusions and the values of earlier runs do not leave the site."""

import asyncio
import fnmatch
import importlib.util
import itertools
from collections.abc import Iterable, Sequence

from msgspec.structs import replace

from recell.bundle.gate import ExportGate, list_removed_writes
from recell.bundle.inputs import is_lazy
from recell.bundle.loaded_variables import find_loaded_values, list_unsaved_states
from recell.bundle.module_paths import build_substitute_entries
from recell.bundle.paths import is_confined
from recell.bundle.private_urls import PrivateUrls, create_withheld_observation
from recell.bundle.sources import ExportedSources, remove_outdated_sources
from recell.bundle.staging import StagingStore
from recell.bundle.variable_disclosure import VariableDisclosure
from recell.cluster.reachability import find_missing_contents, load_task_tables
from recell.fingerprint.code import read_sidecar_sources, replace_sidecar_sources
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
    Message,
    NotebookSource,
    ReadKind,
    Variable,
    get_owner_module,
    split_part_name,
)
from recell.tracing.files.states import ABSENT
from recell.tracing.locations.paths import (
    NOTEBOOK_ROOT,
    format_subject,
    is_inside_root,
    iterate_ancestors,
    strip_selector,
)
from recell.tracing.observations.omitted_outputs import AUTHOR_ABSENCE, OMITTED_WRITE

EXCLUDED = "it was excluded from the bundle"


class Exclusions:
    """Matches shell patterns, and removes what `gate` refuses and the written files outside every root.

    `contents` collects the contents that rewriting removed, and `unconfined_paths` the latter files.
    `omitted_outputs` has the digests of the removed files that are not excluded, and `task_trees` the trees
    of the cells that assigned an excluded variable or computed its blocks. `withheld_paths` are the removed
    modules, and the removed files that outlast their cell.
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
        self.withheld_paths: set[str] = set()
        self.withheld_paths_by_cell: list[set[str]] = []
        self._withheld_entries: set[str] = set()
        self.private_urls = PrivateUrls(staging.store)
        self.gate = ExportGate(self.matches_file_pattern, self.private_urls)
        self._disclosure = disclosure
        self._store = staging.store
        self._client = staging.contents
        self._variable_patterns = variable_patterns
        self._file_patterns = [pattern.removeprefix("./").rstrip("/") for pattern in file_patterns]
        self._unused_patterns = {*self._variable_patterns, *self._file_patterns}
        self._sources = ExportedSources(())
        self._withheld_modules: dict[str, bytes] = {}
        self.withheld_module_names: set[str] = set()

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

    async def rewrite_checkpoint(
        self,
        records: CheckpointRecords,
        inventory: list[list[Observation]],
        earlier_paths: set[str],
        view: View,
    ) -> Content | None:
        """Return the checkpoint to export under the exporter's `view`, or None if it needs no change.

        Earlier runs wrote `earlier_paths`.
        """
        checkpoint, source = records.checkpoint, records.source
        self._find_withheld_modules(records)
        cells = [replace(cell, groups=list(map(self._rewrite_group, cell.groups))) for cell in records.cells]
        cells = self._remove_library_objects(list(map(self._remove_copies, cells)))
        rewritten_source = self._rewrite_source(remove_outdated_sources(source, records.cells), cells)
        texts = [*rewritten_source.cells, *map(_decode_module, rewritten_source.modules.values())]
        self._sources = ExportedSources(texts)
        cells = await self._redact_outputs([_redact_sources(cell, self._sources) for cell in cells])
        exported = CheckpointRecords(checkpoint, rewritten_source, cells, [])
        self.private_urls.add_known_texts(exported)
        self.private_urls.add_written_files(records.effects)
        self._disclosure.add_cells(exported)
        self.private_urls.views = await self._list_decrypting_views(records, view)
        written_paths = (item.path for effects in records.effects for item in effects.files)
        await self.private_urls.add_paths(
            itertools.chain(*inventory, *(item.inputs for item in source.guarded_files)),
            records.list_in_place_outputs().union(written_paths, earlier_paths),
        )
        self._find_withheld_paths(records.effects)
        cells = [await self._redact_paths(self._remove_logged_texts(cell)) for cell in cells]
        rewritten_source.guarded_files = [
            replace(item, inputs=await self._redact_observations(item.inputs))
            for item in rewritten_source.guarded_files
            if not self.private_urls.find_path_host(item.path)
        ]
        results = [
            entry.result if cell == original else (await self._client.put([cell.encode()]))[0]
            for entry, original, cell in zip(checkpoint.cells, records.cells, cells, strict=True)
        ]
        entries = await self.rewrite_effects(
            [replace(entry, result=result) for entry, result in zip(checkpoint.cells, results, strict=True)],
            are_cells=True,
        )
        holders = self._find_block_holders(records.cells)
        entries = list(map(self._remove_tasks, entries, holders, records.effects))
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
            stderr = self._sources.remove_quoted_comments(effects.stderr)
            if (files, stderr) != (effects.files, effects.stderr):
                payloads[content] = encode_effects(replace(effects, files=files, stderr=stderr))
                conditions[content] = self._observe_omitted_files(effects.files, set(files))
                conditions[content] = (
                    self._mark_absences(conditions[content])
                    if are_cells
                    else [replace(item, signature=OMITTED_WRITE) for item in conditions[content]]
                )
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
        return self._mark_absences(await self.private_urls.redact_observations(observations))

    def _find_withheld_paths(self, records: list[Effects]) -> None:
        self.withheld_paths.update(f"{NOTEBOOK_ROOT}/{path}" for path in self._withheld_modules)
        for effects in records:
            removed = set(list_removed_writes(effects.files))
            paths = {
                item.path
                for item in effects.files
                if item.kind in (EffectKind.WRITE, EffectKind.SYMLINK) and item not in removed
                if not (self._keep_file(item) or self.private_urls.find_path_host(item.path))
            }
            self.withheld_paths_by_cell.append(paths)
            self.withheld_paths |= paths
        self._withheld_entries = self.withheld_paths.union(*map(iterate_ancestors, self.withheld_paths))

    def _mark_absences(self, observations: list[Observation]) -> list[Observation]:
        """Only the author's own work may find a withheld output absent."""
        if not self.withheld_paths:
            return observations
        return [
            replace(item, signature=AUTHOR_ABSENCE)
            if item.kind in (ObservationKind.PROBE, ObservationKind.LISTING)
            and item.state == ABSENT
            and (strip_selector(item.subject).rstrip("/") in self._withheld_entries)
            else item
            for item in observations
        ]

    async def _redact_outputs(self, cells: list[CellRecord]) -> list[CellRecord]:
        def redact_message(message: Message) -> Message:
            if message.type != "stream" or not isinstance(text := message.content.get("text"), str):
                return message
            return replace(
                message, content=message.content | {"text": self._sources.remove_quoted_comments(text)}
            )

        stored = await load_records(self._client, (cell.outputs for cell in cells), list[Message])
        payloads = {
            content: encode_record(redacted)
            for content, messages in stored.items()
            if (redacted := list(map(redact_message, messages))) != messages
        }
        contents = dict(zip(payloads, await self._client.put(list(payloads.values())), strict=True))
        return [replace(cell, outputs=contents.get(cell.outputs, cell.outputs)) for cell in cells]

    async def _redact_paths(self, cell: CellRecord) -> CellRecord:
        def select_paths(paths: list[str]) -> list[str]:
            return [path for path in paths if not self.private_urls.find_path_host(path)]

        return replace(
            await self.private_urls.redact_reasons(cell),
            volatile_inputs=await self._redact_observations(cell.volatile_inputs),
            updated_files=select_paths(cell.updated_files),
            import_inputs=select_paths(cell.import_inputs),
            import_subjects={name: select_paths(paths) for name, paths in cell.import_subjects.items()},
            updatable_inputs=select_paths(cell.updatable_inputs),
            appended_files=select_paths(cell.appended_files),
        )

    def _observe_omitted_files(self, effects: list[FileEffect], kept: set[FileEffect]) -> list[Observation]:
        """An excluded file must be absent, because its digest could reveal its content."""
        observations = []
        for path, effect in {item.path: item for item in effects if item not in kept}.items():
            if host := self.private_urls.find_path_host(path):
                observations.append(create_withheld_observation(host))
            elif effect.kind is EffectKind.WRITE and not self._is_excluded(effect):
                observations.append(Observation(ObservationKind.FILE, path, get_digest(effect.content)))
                self.omitted_outputs.add(observations[-1])
            elif effect.kind is not EffectKind.MAKE_DIRECTORY:
                observations.append(Observation(ObservationKind.PROBE, path, ABSENT))
        return observations

    def _is_excluded(self, effect: FileEffect) -> bool:
        return self.gate.has_excluded_content(effect.path, get_digest(effect.content))

    def _find_block_holders(self, cells: list[CellRecord]) -> list[bool]:
        """Return, for each cell, whether its tasks may have computed a part of an excluded variable.

        The blocks of a lazy variable are saved by the cells that compute it, or a lazy value derived from it.
        """
        holders, lazy_names = [], set[str]()
        for cell in cells:
            is_derived = not lazy_names.isdisjoint(cell.list_read_variables())
            holders.append(is_derived or self._assigns_excluded_variable(cell))
            lazy_names.difference_update(cell.list_written_names())
            for group in cell.groups:
                if is_derived or self._match_patterns(list(group.variables), self._variable_patterns):
                    lazy_names.update(name for name, item in group.variables.items() if is_lazy(item))
        return holders

    def _remove_tasks(self, entry: Entry, holds_excluded_value: bool, effects: Effects) -> Entry:
        """The results, output and inline entries of its tasks may hold what a cell wrote."""
        if holds_excluded_value:
            self.task_trees.append(entry.tasks)
        elif not any(map(self._is_excluded, effects.files)):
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
        paths = [path for path in cell.logged_texts if self.gate.admits_log(path)]
        self.unconfined_paths.update(path for path in paths if not is_inside_root(path))
        return replace(
            cell, logged_texts={path: cell.logged_texts[path] for path in filter(is_inside_root, paths)}
        )

    def _find_withheld_modules(self, records: CheckpointRecords) -> None:
        self._withheld_modules = {
            path: data
            for path, data in records.source.modules.items()
            if not self.gate.admits_module(f"{NOTEBOOK_ROOT}/{path}", data)
        }
        reads = (name for cell in records.cells for name in cell.list_reads(ReadKind.LOCAL_MODULE))
        self.withheld_module_names = {
            name
            for name in (item.partition(" ")[0] for item in reads)
            for path in self._withheld_modules
            if f".{path.removesuffix('.py').removesuffix('/__init__').replace('/', '.')}".endswith(f".{name}")
        }

    def _holds_withheld_module(self, group: Group) -> bool:
        """Return whether `group` has a global of an excluded module, or its compiled code and constants."""
        if not self.withheld_module_names.isdisjoint(map(get_owner_module, group.variables)):
            return True
        return any(
            name.endswith(f"/{path}") or (text and text == _decode_module(data))
            for path, data in self._withheld_modules.items()
            for name, text in read_sidecar_sources(group.sidecar).items()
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
                path: data for path, data in source.modules.items() if path not in self._withheld_modules
            },
            # Their dependencies are those of an earlier run.
            guarded_files=[
                replace(item, dependencies=[replace(each, preview="") for each in item.dependencies])
                for item in source.guarded_files
            ],
        )

    def _remove_previews(self, dependencies: list[Dependency]) -> list[Dependency]:
        names = {name for name, _ in self.variables}
        return [
            replace(item, preview="")
            if not names.isdisjoint([item.read.name, split_part_name(item.read.name)[0]])
            or get_owner_module(item.read.name) in self.withheld_module_names
            or (names and item.read.kind is ReadKind.SETTING)
            else item
            for item in dependencies
        ]

    def _keep_file(self, effect: FileEffect) -> bool:
        if self.gate.admits_effect(effect):
            if is_confined(effect):
                return True
            self.unconfined_paths.add(effect.path)
        self.contents.append(effect.content)
        return False

    def _rewrite_group(self, group: Group) -> Group:
        """A group is one content, so the variables that share objects with an excluded one go too."""
        is_match = self._match_patterns(list(group.variables), self._variable_patterns)
        if not (is_match or self._holds_withheld_module(group)):
            return group
        self.contents.append(group.content)
        self.variables += group.variables.items()
        return _clear_group(group)

    def _remove_copies(self, cell: CellRecord) -> CellRecord:
        """Remove previews of excluded variables, and the process state of a cell that could copy one."""
        names = {name for name, _ in self.variables}
        if not names and not self._withheld_modules:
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
        held_keys = (
            set()
            if self.variables or self._withheld_modules
            else {key for item in variables for key in item.global_names}
        )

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


def _decode_module(data: bytes) -> str:
    try:
        return importlib.util.decode_source(data)
    except (SyntaxError, ValueError):  # It is compiled, or its file changed after the import.
        return ""


def _redact_sources(cell: CellRecord, sources: ExportedSources) -> CellRecord:
    def redact_group(group: Group) -> Group:
        stored = read_sidecar_sources(group.sidecar)
        redacted = {name: sources.redact_source(text) for name, text in stored.items()}
        if redacted == stored:
            return group
        return replace(group, sidecar=replace_sidecar_sources(group.sidecar, redacted))

    return replace(
        cell,
        groups=list(map(redact_group, cell.groups)),
        earlier_groups=[(redact_group(group), members) for group, members in cell.earlier_groups],
        library_objects={
            name: {key: redact_group(group) for key, group in groups.items()}
            for name, groups in cell.library_objects.items()
        },
    )


def _clear_group(group: Group) -> Group:
    variables = group.variables.items()
    return Group(
        {name: replace(item, size=0, preview="", parts={}, error=EXCLUDED) for name, item in variables}
    )


def _identify_reads(code: Digest, dependencies: list[Dependency]) -> tuple[object, ...]:
    return (code, *(item.read for item in dependencies))
