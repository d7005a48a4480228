"""The versions of files that a checkpoint or an import recorded, as bindings (fingerprint/input_binding.py).

Opening a netCDF file observes all of it, but opening a Zarr store observes only its metadata, and Zarr reads
an absent chunk as fill values. Hashing every chunk when a store is opened would cost far more than a notebook
that reads a few. So each read is checked instead, by the rule in recorded_files.py.
"""

import os
from collections.abc import Iterable, Sequence

from recell.client.file import copy_saved_file
from recell.client.file_ages import identify_roots
from recell.client.file_view import FileView
from recell.client.live_references import add_holder
from recell.client.recorded_files import (
    UNKNOWN_VERSION,
    Input,
    RecordedDirectory,
    RecordedFile,
    RecordedFiles,
    Version,
    identify_input,
)
from recell.cluster.catalog_messages import Run
from recell.fingerprint.bound_managers import install_manager_hooks
from recell.fingerprint.files import get_file_states
from recell.formats.cached_property import cached_property
from recell.formats.checkpoint import Checkpoint
from recell.formats.content import Content, get_digest
from recell.formats.digest import Digest, hash_parts
from recell.formats.entry import Entry
from recell.formats.records import load_record
from recell.formats.task_tree import TaskTable
from recell.formats.trace import EffectKind, Effects, FileEffect, Observation, ObservationKind, View
from recell.formats.volatility import IN_PLACE_KINDS, VolatileKind, VolatileReason
from recell.tracing.files.states import ABSENT, list_directory
from recell.tracing.hooks.callers import get_library_prefixes
from recell.tracing.locations.paths import NOTEBOOK_ROOT, PathMapper, is_covered
from recell.tracing.recording.policy import PathPolicy, create_policy
from recell.tracing.scope import make_absolute, suspend_tracing

# A cell with one of these reasons may have changed files that its effects do not list.
_UPDATE_KINDS = IN_PLACE_KINDS | {VolatileKind.OPEN_FILE}
# The values that releases up to 0.4.0 saved under `--from-cell` refer to these names.
_Version, _RecordedDirectory = Version, RecordedDirectory


class CheckpointInputs:
    """The files as they were after `cells`, which are the entries of the first cells of `run`.

    Each entry comes with its volatile reasons. `name_suffix` is unique to those versions.
    `accepts_updates` is false for values that were saved before `last_update_index`.
    The caller must have protected the checkpoint from GC.
    """

    __recell_immutable__ = True

    def __init__(
        self,
        file_view: FileView,
        run: Run,
        cells: Sequence[tuple[Entry, Sequence[VolatileReason]]],
        *,
        accepts_updates: bool = True,
    ) -> None:
        self._accepts_updates, self._last_update_index = accepts_updates, -1
        self._store, self._mapper = file_view.store, PathMapper(file_view.get_view())
        self.namespace, self._view = run.namespace, file_view.get_view()
        with suspend_tracing():
            self._notebook_directory = os.path.realpath(self._view.directory)
        later_cells = load_record(file_view.store, run.checkpoint, Checkpoint).cells
        entries, self._reasons = [entry for entry, _ in cells], [reasons for _, reasons in cells]
        self._cells = [*entries, *(cell for cell in later_cells if cell not in entries)]
        # The times of this site's files say nothing about a run at another site.
        self._commit_time = 0.0 if run.namespace else run.committed_at
        roots = identify_roots(self._view).items() if run.root_ids else ()  # Earlier releases saved none.
        self._other_roots = tuple(os.path.normpath(path) for path, item in roots if item not in run.root_ids)
        self._deleted_later: set[str] = set()
        digest = hash_parts(run.checkpoint, b"%d" % len(cells), os.fsencode(file_view.get_view().directory))
        self.name_suffix = f"-{digest[:8].hex()}{'' if accepts_updates else '0'}"
        add_holder(self)

    def bind_values(self, values: Iterable[object]) -> None:
        """Under `--from-cell`, other steps than the reads of netCDF and Zarr see the present files."""

    def list_references(self) -> list[Entry]:
        return self._cells

    @cached_property
    def task_results(self) -> dict[tuple[Digest, bytes], Content]:
        """The result of each task of the checkpoint, by fingerprint and variant."""
        return {row[:2]: row[2] for table in self.task_tables for row in table.iterate_rows()}

    @cached_property
    def last_update_index(self) -> int:
        """The last cell that found another content of a file after an update in place or a new link, or -1.

        No record has the content that such an update left, so another process may have changed it too.
        """
        may_have_updates = any(
            item.kind in _UPDATE_KINDS for items in self._reasons for item in items
        ) or any(
            file.kind is EffectKind.SYMLINK
            for cell in self._cells
            for file in load_record(self._store, cell.effects, Effects).files
        )
        return self._last_update_index if may_have_updates and self._versions else -1

    def is_outdated(self, observation: Observation) -> bool:
        """Return whether a task of the run that made `observation` saw another version of its file."""
        versions = _list_versions([observation], self._mapper).items()
        return any(self._versions.get(path, version).state != version.state for path, version in versions)

    @cached_property
    def files(self) -> RecordedFiles:
        versions = self._versions
        states: dict[Input, bytes] = {}
        for index, cell in enumerate(self._cells):
            for item in self._load_observations(cell):
                if item.kind is not ObservationKind.FILE and (found := identify_input(item, self._mapper)):
                    is_later = index >= len(self._reasons)
                    states[found] = states.get(found, item.state) if is_later else item.state
        return RecordedFiles(versions, self._commit_time, self._notebook_directory, self._other_roots, states)

    def locate_file(self, path: str, expected_state: bytes | None) -> str | RecordedFile | None:
        """A run compares `expected_state` itself, because it can replay the cell after a mismatch."""
        if expected_state is not None or (version := self.files.find_version(path)) is None:
            return None
        if get_file_states([path]) == [version.state]:  # Its tasks keep their fingerprints.
            return None
        return self._bind_file(path, version)

    def _bind_file(self, path: str, version: Version | None) -> str | RecordedFile:
        if version and version.content and get_file_states([path]) != [version.state]:
            return copy_saved_file(os.path.basename(path), version.content)
        install_manager_hooks()
        return self.create_file_check(path, version)

    def create_file_check(self, path: str, version: Version | None) -> RecordedFile:
        versions = {path: Version(version.state, signature=version.signature)} if version else {}
        commit_time = self._get_commit_time(path)
        return RecordedFile(
            path, RecordedFiles(versions, commit_time, self._notebook_directory, self._other_roots)
        )

    def find_directory(self, path: str) -> RecordedDirectory | None:
        path = os.path.normpath(make_absolute(path))
        versions = _select_versions(self._versions, self.files.resolve_links(path))
        versions |= _select_versions(self._versions, path)
        if not (versions or self._policy.is_tracked(path)):
            return None
        is_in_other_root = is_covered(path, self._other_roots)
        return RecordedDirectory(
            versions, self._get_commit_time(path), self._notebook_directory, is_in_other_root
        )

    def _get_commit_time(self, path: str) -> float:
        """Times cannot show a change that the later cells made before the commit."""
        is_deleted = is_covered(path, self._deleted_later) or any(
            is_covered(item, {path}) for item in self._deleted_later
        )
        return 0.0 if is_deleted else self._commit_time

    @cached_property
    def _policy(self) -> PathPolicy:
        with suspend_tracing():
            return create_policy(self._view, get_library_prefixes())

    def _load_observations(self, cell: Entry) -> list[Observation]:
        """An export replaces the excluded outputs of a cell by absences, and removes that cell's tasks."""
        observations = load_record(self._store, cell.observations, list[Observation])
        if self.namespace and not cell.tasks:
            return [
                item for item in observations if (item.kind, item.state) != (ObservationKind.PROBE, ABSENT)
            ]
        return observations

    @cached_property
    def task_tables(self) -> list[TaskTable]:
        return [
            table for cell in self._cells for table in load_record(self._store, cell.tasks, list[TaskTable])
        ]

    @cached_property
    def _versions(self) -> dict[str, Version]:
        """By absolute path. What a later cell read is what there was before, unless a later cell wrote it.

        A file that another process changed during the run has an unknown version, because the run's lazy
        values may have read either.
        """
        versions: dict[str, Version] = {}
        updatable_paths: set[str] = set()  # A cell may have updated these since they were last observed.
        for index, cell in enumerate(self._cells):
            is_later = index >= len(self._reasons)
            reasons = () if is_later else self._reasons[index]
            has_updates = any(item.kind in _UPDATE_KINDS for item in reasons)
            if reasons:  # The effects of a volatile cell may lack files that it created.
                versions = {path: item for path, item in versions.items() if item.state != ABSENT}
            for path, version in _list_versions(self._load_observations(cell), self._mapper).items():
                previous = versions.setdefault(path, version)
                if previous.state == version.state and not is_later:
                    versions[path] = previous._replace(signature=version.signature)
                if previous.state != version.state and not is_later:
                    is_explained = previous.state == ABSENT or _is_written_through_link(
                        versions, path, version
                    )
                    if not is_explained and (has_updates or path in updatable_paths):
                        is_explained, self._last_update_index = self._accepts_updates, index
                    versions[path] = version if is_explained else UNKNOWN_VERSION
                updatable_paths.discard(path)
            if has_updates:
                updatable_paths.update(versions)
            else:
                versions.update(dict.fromkeys(self._list_changed_inputs(reasons), UNKNOWN_VERSION))
            for effect in load_record(self._store, cell.effects, Effects).files:
                if (path := self._mapper.to_path(effect.path) or "") and not is_later:
                    self._apply_effect(versions, path, effect)
                    updatable_paths.update([path] * has_updates)
                    if effect.kind is EffectKind.SYMLINK:
                        updatable_paths.update(item for item in versions if is_covered(item, {path}))
                elif path:
                    if versions.get(path, Version(ABSENT)).state == ABSENT:
                        versions[path] = UNKNOWN_VERSION
                    self._deleted_later.update([path] * (effect.kind is EffectKind.DELETE))
        return versions

    def _list_changed_inputs(self, reasons: Sequence[VolatileReason]) -> list[str]:
        """A cell has no observation of these. `format_subject` omits the root of the notebook's directory."""
        subjects = [item.subject for item in reasons if item.kind is VolatileKind.CHANGED_INPUT]
        to_path = self._mapper.to_path
        return [path for item in subjects if (path := to_path(item) or to_path(f"{NOTEBOOK_ROOT}/{item}"))]

    def _apply_effect(self, versions: dict[str, Version], path: str, effect: FileEffect) -> None:
        """The files of a deleted tree become unrecorded, because anything may have written them again."""
        if effect.kind is EffectKind.WRITE:
            versions[path] = Version(get_digest(effect.content), effect.content)
        elif effect.kind is EffectKind.DELETE:
            is_file = path in versions and versions[path].state != ABSENT
            for item in [] if is_file else [item for item in versions if item.startswith(f"{path}/")]:
                del versions[item]
            versions[path] = Version(ABSENT)


class LoadedInputs(CheckpointInputs):
    """The binding of `load_checkpoint`. Its values rename their layers, and load without their files."""

    # Set by the mapping, from `list_counted_functions`.
    random_functions: frozenset[str] = frozenset()

    def has_drawn(self, function: Digest) -> bool:
        """Return whether the Dask function with this digest drew unseeded random numbers in the run."""
        return function[:8].hex() in self.random_functions

    def locate_file(self, path: str, expected_state: bytes | None) -> str | RecordedFile | None:
        version = self.files.find_version(path)
        if expected_state is not None and (version is None or version.state != expected_state):
            version = Version(expected_state)
        with suspend_tracing():
            if os.path.isdir(path) or not (version or self._policy.is_tracked(path)):
                return None
        return self._bind_file(path, version)


class AssumedInputs:
    """Restricts a directory to its recorded files if the site lacks one that an import assumes."""

    __recell_immutable__ = True

    def __init__(self, view: View, assumed: Sequence[Observation]) -> None:
        self._mapper, self._assumed = PathMapper(view), assumed

    @cached_property
    def _versions(self) -> dict[str, Version]:
        return _list_versions(self._assumed, self._mapper)

    def bind_values(self, values: Iterable[object]) -> None:
        """They need nothing more."""

    def locate_file(self, path: str, expected_state: bytes | None) -> None:
        return None

    def find_directory(self, path: str) -> RecordedDirectory | None:
        path = os.path.normpath(make_absolute(path))
        versions = _select_versions(self._versions, path)
        parents = {os.path.join(path, os.path.dirname(name)) for name in versions}
        with suspend_tracing():
            present = {os.path.join(parent, name) for parent in parents for name in list_directory(parent)}
            if not os.path.isdir(path):
                return None  # A store refuses an absent root, and its tasks keep their fingerprints.
        is_complete = all(os.path.join(path, name) in present for name in versions)
        return None if is_complete else RecordedDirectory(versions, 0.0)


def _is_written_through_link(versions: dict[str, Version], path: str, version: Version) -> bool:
    """Return whether the notebook wrote `version` to the file at `path`. Effects have resolved paths."""
    with suspend_tracing():
        written = versions.get(os.path.realpath(path))
    return written is not None and bool(written.content) and written.state == version.state


def _list_versions(observations: Sequence[Observation], mapper: PathMapper) -> dict[str, Version]:
    return {
        path: Version(item.state, signature=item.signature)
        for item in observations
        if (
            item.kind is ObservationKind.FILE or (item.kind is ObservationKind.PROBE and item.state == ABSENT)
        )
        and (path := mapper.to_path(item.subject))
    }


def _select_versions(versions: dict[str, Version], directory: str) -> dict[str, Version]:
    prefix = f"{directory}/"
    return {
        f"./{path.removeprefix(prefix)}": item for path, item in versions.items() if path.startswith(prefix)
    }
