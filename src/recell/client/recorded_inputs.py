"""The versions of files that a checkpoint or an import recorded, as bindings (fingerprint/input_binding.py).

Opening a netCDF file observes all of it, but opening a Zarr store observes only its metadata, and Zarr reads
an absent chunk as fill values. Hashing every chunk when a store is opened would cost far more than a notebook
that reads a few. So each read of a chunk is checked instead. A chunk that the run read or wrote must have its
recorded content. Any other chunk, and the directories above it, must not have changed since the commit.
"""

import functools
import os
from collections.abc import Iterable, Sequence
from dataclasses import dataclass
from typing import NamedTuple

from recell.client.file import copy_saved_file
from recell.client.file_view import FileView
from recell.client.live_references import add_holder
from recell.client.pickled_inputs import PickledInputs, UnreadFiles, hash_directory, predates_commit
from recell.cluster.catalog_client import CatalogClient
from recell.cluster.catalog_messages import Run
from recell.cluster.imports import load_import_details
from recell.cluster.process_store import get_process_store
from recell.fingerprint.context import get_decoding_context
from recell.fingerprint.files import get_file_states
from recell.formats.cached_property import cached_property
from recell.formats.checkpoint import Checkpoint
from recell.formats.content import NO_CONTENT, Content, get_digest
from recell.formats.digest import Digest, hash_parts
from recell.formats.entry import Entry
from recell.formats.errors import InputChangedError
from recell.formats.file_content import hash_file
from recell.formats.records import load_record
from recell.formats.task_tree import TaskTable
from recell.formats.trace import EffectKind, Effects, FileEffect, Observation, ObservationKind, View
from recell.formats.volatility import IN_PLACE_KINDS, VolatileKind, VolatileReason
from recell.tracing.files.states import ABSENT, hash_listing, list_directory, select_listed_names
from recell.tracing.hooks.callers import get_library_prefixes
from recell.tracing.locations.paths import (
    MODULE_SEARCH_PATTERNS,
    NOTEBOOK_ROOT,
    PathMapper,
    group_by_directory,
    is_covered,
    iterate_ancestors,
    split_listing_subject,
    strip_selector,
)
from recell.tracing.recording.policy import create_policy
from recell.tracing.scope import make_absolute, mark_volatile, suspend_tracing
from recell.tracing.view import capture_view

# A cell with one of these reasons may have changed files that its effects do not list.
_UPDATE_KINDS = IN_PLACE_KINDS | {VolatileKind.OPEN_FILE}


class _Version(NamedTuple):
    """`state` is a digest or ABSENT. `content` is set if the notebook wrote the file."""

    state: bytes
    content: Content = NO_CONTENT


_UNKNOWN_VERSION = _Version(b"unknown")


@dataclass
class _RecordedDirectory:
    """The paths are relative. `versions` has every file under the `complete_directories`."""

    versions: dict[str, _Version]
    complete_directories: set[str]
    commit_time: float

    def get_replacement(self, root: str, relative_path: str) -> bytes | None:
        path, name = os.path.join(root, relative_path), f"./{relative_path}"
        version = self.versions.get(name)
        if version is None and is_covered(name, self.complete_directories):
            version = _Version(ABSENT)
        if version is None:
            if all(
                predates_commit(os.path.join(root, item), self.commit_time)
                for item in (name, *iterate_ancestors(name))
            ):
                return None
            raise InputChangedError(path)
        if (get_digest(hash_file(path)) if os.path.isfile(path) else ABSENT) == version.state:
            return None if version.state else b""
        if version.state != ABSENT and not version.content:
            raise InputChangedError(path)
        mark_volatile(f"read a saved version of {root}", VolatileKind.EXTERNAL_ACCESS)
        return bytes(get_process_store().get([version.content])[0][0]) if version.content else b""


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
        catalog: CatalogClient,
        run: Run,
        cells: Sequence[tuple[Entry, Sequence[VolatileReason]]],
        *,
        accepts_updates: bool = True,
    ) -> None:
        self._accepts_updates, self._last_update_index = accepts_updates, -1
        self._store, self._mapper = file_view.store, PathMapper(file_view.get_view())
        self._catalog = catalog
        self.namespace, self._create_validator = run.namespace, file_view.create_validator
        later_cells = load_record(file_view.store, run.checkpoint, Checkpoint).cells
        entries, self._reasons = [entry for entry, _ in cells], [reasons for _, reasons in cells]
        self._cells = [*entries, *(cell for cell in later_cells if cell not in entries)]
        # The times of this site's files say nothing about a run at another site.
        self._commit_time = 0.0 if run.namespace else run.committed_at
        self._complete_directories: set[str] = set()
        self._deleted_later: set[str] = set()
        digest = hash_parts(run.checkpoint, b"%d" % len(cells), os.fsencode(file_view.get_view().directory))
        self.name_suffix = f"-{digest[:8].hex()}{'' if accepts_updates else '0'}"
        add_holder(self)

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

    def locate_file(self, path: str) -> str:
        version = self._versions.get(path) or self._versions.get(os.path.realpath(path))
        if version is None or get_file_states([path]) == [version.state]:
            return path  # Only an ignored path can be open without having been observed.
        if not version.content:
            # An error now would leave the holder of the path half built, and its `__del__` would fail.
            get_decoding_context().finalizers.append(functools.partial(refuse_file, path))
            return path
        return copy_saved_file(os.path.basename(path), version.content)

    def find_directory(self, path: str) -> _RecordedDirectory | None:
        path = os.path.normpath(make_absolute(path))
        versions = _select_versions(self._versions, path) or _select_versions(
            self._versions, os.path.realpath(path)
        )
        directories = {
            f".{item.removeprefix(path)}" for item in self._complete_directories if is_covered(item, {path})
        }
        if is_covered(path, self._complete_directories):
            directories = {"."}
        # Times cannot show a change that the later cells made before the commit.
        is_deleted = is_covered(path, self._deleted_later) or any(
            is_covered(item, {path}) for item in self._deleted_later
        )
        commit_time = 0.0 if is_deleted else self._commit_time
        return _RecordedDirectory(versions, directories, commit_time) if versions else None

    @cached_property
    def task_tables(self) -> list[TaskTable]:
        return [
            table for cell in self._cells for table in load_record(self._store, cell.tasks, list[TaskTable])
        ]

    @cached_property
    def _versions(self) -> dict[str, _Version]:
        """By absolute path. What a later cell read is what there was before, unless a later cell wrote it.

        A file that another process changed during the run has an unknown version, because the run's lazy
        values may have read either.
        """
        versions: dict[str, _Version] = {}
        updatable_paths: set[str] = set()  # A cell may have updated these since they were last observed.
        for index, cell in enumerate(self._cells):
            is_later = index >= len(self._reasons)
            reasons = () if is_later else self._reasons[index]
            has_updates = any(item.kind in _UPDATE_KINDS for item in reasons)
            observations = load_record(self._store, cell.observations, list[Observation])
            for path, version in _list_versions(observations, self._mapper).items():
                previous = versions.setdefault(path, version)
                if previous.state != version.state and not is_later:
                    is_explained = previous.state == ABSENT or _is_written_through_link(
                        versions, path, version
                    )
                    if not is_explained and (has_updates or path in updatable_paths):
                        is_explained, self._last_update_index = self._accepts_updates, index
                    versions[path] = version if is_explained else _UNKNOWN_VERSION
                updatable_paths.discard(path)
            if has_updates:
                updatable_paths.update(versions)
            else:
                versions.update(dict.fromkeys(self._list_changed_inputs(reasons), _UNKNOWN_VERSION))
            for effect in load_record(self._store, cell.effects, Effects).files:
                if (path := self._mapper.to_path(effect.path) or "") and not is_later:
                    self._apply_effect(versions, path, effect)
                    updatable_paths.update([path] * has_updates)
                    if effect.kind is EffectKind.SYMLINK:
                        updatable_paths.update(item for item in versions if is_covered(item, {path}))
                elif path:
                    versions.setdefault(path, _UNKNOWN_VERSION)
                    self._deleted_later.update([path] * (effect.kind is EffectKind.DELETE))
        return versions

    def _list_changed_inputs(self, reasons: Sequence[VolatileReason]) -> list[str]:
        """A cell has no observation of these. `format_subject` omits the root of the notebook's directory."""
        subjects = [item.subject for item in reasons if item.kind is VolatileKind.CHANGED_INPUT]
        to_path = self._mapper.to_path
        return [path for item in subjects if (path := to_path(item) or to_path(f"{NOTEBOOK_ROOT}/{item}"))]

    def _apply_effect(self, versions: dict[str, _Version], path: str, effect: FileEffect) -> None:
        if effect.kind is EffectKind.WRITE:
            versions[path] = _Version(get_digest(effect.content), effect.content)
        elif effect.kind is EffectKind.DELETE:
            deleted = (
                [path]
                if versions.get(path, _Version(ABSENT)).state
                else [item for item in versions if item.startswith(f"{path}/")]
            )
            versions.update(dict.fromkeys(deleted, _Version(ABSENT)))
        # An export may have left out some of the written files.
        if effect.kind in (EffectKind.DELETE, EffectKind.MAKE_DIRECTORY) and self._commit_time:
            self._complete_directories.add(path)


class LoadedInputs(CheckpointInputs):
    """The binding of `load_checkpoint`. Its values rename their layers, and check reads by path."""

    # The strings of the loaded graphs that have a user function, or None if there is no such graph.
    function_texts: frozenset[str] | None = None

    def add_function_texts(self, texts: frozenset[str] | None) -> None:
        if texts is not None:
            self.function_texts = texts.union(self.function_texts or ())

    def select_changed_files(self, paths: list[str]) -> list[str]:
        """Return those of `paths` that may have changed, apart from the files in `list_files`."""
        return self.select_unread_files(paths, (), None).list_changed_files()

    def list_changed_files(self) -> list[str]:
        """Return the files that cells read while they used Dask, and that are not as recorded.

        An import is expected to lack files, whose readers then fail by themselves. The listed directories
        with other entries follow, each with a trailing slash.
        """
        files = [item for item in self._dask_observations if item.kind is ObservationKind.FILE]
        with suspend_tracing():
            paths = sorted(_list_versions(files, self._mapper))
            pairs = zip(paths, get_file_states(paths), strict=True)
            paths = [path for path, state in pairs if state != self._versions[path].state]
            return (
                [*filter(os.path.exists, paths), *self._list_changed_import_directories()]
                if self.namespace
                else paths + self._list_changed_directories()
            )

    def create_pickled_inputs(self) -> PickledInputs:
        """A directory that `list_changed_files` accepts now must keep its present entries."""
        files = [item for item in self._dask_observations if item.kind is ObservationKind.FILE]
        with suspend_tracing():
            changed = (
                self._list_changed_import_directories()
                if self.namespace
                else self._list_changed_directories()
            )
            listings = [
                (path, item.subject, b"" if f"{path}/" in changed else hash_directory(path, item.subject))
                for item in self._dask_observations
                if item.kind is ObservationKind.LISTING
                and (path := self._mapper.to_path(strip_selector(item.subject)))
            ]
            states = [(path, self._versions[path].state) for path in _list_versions(files, self._mapper)]
        unread_files = UnreadFiles((), self._commit_time, self.function_texts)
        return PickledInputs(
            tuple(sorted(states)), tuple(sorted(listings)), bool(self.namespace), unread_files
        )

    def list_files(self) -> list[str]:
        files = [item for item in self._dask_observations if item.kind is ObservationKind.FILE]
        return list(_list_versions(files, self._mapper))

    def select_unread_files(
        self, opened_paths: Iterable[str], texts: Iterable[str], function_texts: frozenset[str] | None
    ) -> PickledInputs:
        """Return the files of one loaded value that the run's Dask cells never read.

        The value is certain to read `opened_paths`. One of its `texts` counts if the run found a file there,
        and one of its `function_texts` if there is a file now.
        """
        probe_states = {
            path: item.state
            for item in self._dask_observations
            if item.kind is ObservationKind.PROBE
            and item.state[1:].isdigit()  # The state of a file ends with its size.
            and (path := self._mapper.to_path(item.subject))
        }
        with suspend_tracing():
            named_paths = select_tracked_files(map(os.path.abspath, function_texts or ()))
            paths = (probe_states.keys() & texts).union(opened_paths, named_paths)
            versions = {
                path: self._versions.get(path) or self._versions.get(os.path.realpath(path))
                for path in sorted(paths.difference(self.list_files()))
            }
        files = tuple((path, version.state) for path, version in versions.items() if version)
        states = tuple((path, probe_states.get(path, b"")) for path, item in versions.items() if not item)
        unread_files = UnreadFiles(states, self._commit_time, function_texts)
        return PickledInputs(files, (), bool(self.namespace), unread_files)

    def _list_changed_directories(self) -> list[str]:
        """The run's own later outputs change listings too, but not after its commit."""
        directories = {
            item: path
            for item in self._dask_observations
            if item.kind is ObservationKind.LISTING
            and (path := self._mapper.to_path(strip_selector(item.subject)))
            and not predates_commit(path, self._commit_time)
        }
        return sorted(
            {f"{directories[item]}/" for item in self._create_validator().find_changes(directories)}
        )

    def _list_changed_import_directories(self) -> list[str]:
        """Return those that have an entry which the author's did not, or lack one that the run used."""
        used_names = group_by_directory(path for path, version in self._versions.items() if version.state)
        directories = set()
        for item in self._dask_observations:
            subject, pattern, excluded_names = split_listing_subject(item.subject)
            if item.kind is not ObservationKind.LISTING or pattern in MODULE_SEARCH_PATTERNS:
                continue
            path = self._mapper.to_path(subject) or ""
            entries = list_directory(path)
            if hash_listing(entries, pattern, excluded_names) != item.state:
                names = select_listed_names(entries, pattern, excluded_names)
                listed, used = self._listed_names.get(item.subject, set()), used_names.get(path, set())
                if names - listed - used or (listed & used) - names:
                    directories.add(f"{path}/")
        return sorted(directories)

    @cached_property
    def _listed_names(self) -> dict[str, set[str]]:
        """The inputs that the author of the import found, by the subject of the listing."""
        details = self._store.run(load_import_details(self._catalog, self._store.contents, self.namespace))
        listings = details.layout.listings if details.layout else []
        return {item.observation.subject: set(item.other_names) for item in listings}

    @cached_property
    def _dask_observations(self) -> set[Observation]:
        found: set[Observation] = set()
        for cell in self._cells:
            observations = load_record(self._store, cell.observations, list[Observation])
            if any(
                (item.kind, item.subject) == (ObservationKind.DISTRIBUTION, "dask") for item in observations
            ):
                found.update(observations)
        return found


class AssumedInputs:
    """Restricts a directory to its recorded files if the site lacks one that an import assumes."""

    __recell_immutable__ = True

    def __init__(self, view: View, assumed: Sequence[Observation]) -> None:
        self._mapper, self._assumed = PathMapper(view), assumed

    @cached_property
    def _versions(self) -> dict[str, _Version]:
        return _list_versions(self._assumed, self._mapper)

    def locate_file(self, path: str) -> str:
        return path

    def find_directory(self, path: str) -> _RecordedDirectory | None:
        path = os.path.normpath(make_absolute(path))
        versions = _select_versions(self._versions, path)
        parents = {os.path.join(path, os.path.dirname(name)) for name in versions}
        with suspend_tracing():
            present = {os.path.join(parent, name) for parent in parents for name in list_directory(parent)}
            if not os.path.isdir(path):
                return None  # A store refuses an absent root, and its tasks keep their fingerprints.
        is_complete = all(os.path.join(path, name) in present for name in versions)
        return None if is_complete else _RecordedDirectory(versions, set(), 0.0)


def select_tracked_files(paths: Iterable[str]) -> list[str]:
    """Return those of the absolute `paths` that are regular files and would be inputs of a run."""
    if not (files := list(filter(os.path.isfile, paths))):
        return []
    return list(filter(create_policy(capture_view("."), get_library_prefixes()).is_tracked, files))


def refuse_file(path: str) -> None:
    raise InputChangedError(path)


def _is_written_through_link(versions: dict[str, _Version], path: str, version: _Version) -> bool:
    """Return whether the notebook wrote `version` to the file at `path`. Effects have resolved paths."""
    with suspend_tracing():
        written = versions.get(os.path.realpath(path))
    return written is not None and bool(written.content) and written.state == version.state


def _list_versions(observations: Sequence[Observation], mapper: PathMapper) -> dict[str, _Version]:
    return {
        path: _Version(item.state)
        for item in observations
        if (
            item.kind is ObservationKind.FILE or (item.kind is ObservationKind.PROBE and item.state == ABSENT)
        )
        and (path := mapper.to_path(item.subject))
    }


def _select_versions(versions: dict[str, _Version], directory: str) -> dict[str, _Version]:
    prefix = f"{directory}/"
    return {
        f"./{path.removeprefix(prefix)}": item for path, item in versions.items() if path.startswith(prefix)
    }
