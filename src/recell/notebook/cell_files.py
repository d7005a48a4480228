"""Puts back the files of restored cells, one cell after another.

`to_zarr(mode="w", compute=False)` empties a store, and a later cell fills it. Restoring the two in turn would
delete and download terabytes that are already right. So a run from top to bottom only notes which existing
paths a restored cell deletes. A later cell that writes such a path takes it off the list. The rest are
deleted as soon as anything could see them: before a cell executes, before the run ends, and before a lookup
counts that missed or that examined one of them.
"""

import contextlib
import functools
import os
import stat
from collections.abc import Iterable
from typing import Any

from msgspec.structs import replace

from recell.client.session import Session
from recell.formats.content import Content, get_digest
from recell.formats.errors import ContentMissingError
from recell.formats.records import load_record
from recell.formats.trace import EffectKind, Effects, FileEffect, Observation, ObservationKind
from recell.notebook.cell_index import Miss, SavedCell
from recell.notebook.read_handles import find_replaced_file
from recell.tracing.locations.paths import PathMapper, is_covered, strip_selector
from recell.tracing.outputs.errors import OutputConflictError
from recell.tracing.outputs.log_files import get_handler, resolve_log_path, write_log_text


class CellFiles:
    """Deletions are postponed only if `postpones_deletions`, whose setter must call `apply_deletions`."""

    def __init__(self, session: Session) -> None:
        self.postpones_deletions = False
        self._session = session
        self._obsolete_paths: set[str] = set()
        # By a cell's code and effects, where the subjects that passed through links were at its turn.
        self._physical_paths: dict[tuple[bytes, Content], dict[str, str]] = {}

    def install_effects(self, cells: Iterable[SavedCell]) -> None:
        """Bring the files to the state after `cells`, with nothing postponed."""
        self.apply_deletions()
        if effects := self.load_effects(cells):
            self._session.file_view.install_effects(effects)

    def locate_outputs(self, cell: SavedCell) -> None:
        """Note where the outputs of the last `cell` are. A later one may retarget a link that leads there."""
        if cell.entry.effects:
            from recell.tracing.outputs.aliases import LinkResolver

            with contextlib.suppress(ContentMissingError):  # `reinstall_effects` would raise it too.
                resolver = LinkResolver(self._create_mapper(), self.load_effects([cell]))
                resolver.prefetch_parents(item.path for item in self.load_effects([cell]))
                paths = (
                    (item.path, *resolver.resolve_entry(item.path)) for item in self.load_effects([cell])
                )
                self._physical_paths[cell.record.code, cell.entry.effects] = {
                    subject: physical_path for subject, path, physical_path in paths if path != physical_path
                }

    def check_aliases(self, cell: SavedCell) -> None:
        """Raise OutputConflictError if links now lead an output of `cell` to another path that it used."""
        if not cell.entry.effects:
            return
        from recell.tracing.outputs.aliases import LinkResolver, changes_existence, check_aliases
        from recell.tracing.outputs.trees import map_requests

        resolver = LinkResolver(self._create_mapper(), effects := self.load_effects([cell]))
        resolver.prefetch_parents(item.path for item in effects)
        entries = {resolver.resolve_entry(item.path): item for item in effects}
        parents = {os.path.dirname(physical_path) for _, physical_path in entries}
        leaves = [paths for paths in entries if paths[1] not in parents]
        # The observations may be many, and describe the files after a cell whose outputs are all in place.
        if any(path != physical_path for path, physical_path in entries) or any(
            map_requests(lambda paths: changes_existence(paths[1], entries[paths]), leaves)
        ):
            observations = load_record(self._session.store, cell.entry.observations, list[Observation])
            check_aliases(effects, observations, resolver)

    def reinstall_effects(self, cells: list[SavedCell]) -> None:
        """As `install_effects`, for `cells` of this run. Their log files keep their content."""
        self.apply_deletions()
        mapper = self._create_mapper()
        subjects = {subject for cell in cells for subject in cell.record.logged_texts}
        paths = {resolve_log_path(mapper.require_path(subject)) for subject in subjects}
        effects = []
        for cell in cells:
            locations = self._physical_paths.get((cell.record.code, cell.entry.effects), {})
            effects += [
                replace(item, path=locations.get(item.path, item.path)) for item in self.load_effects([cell])
            ]
        if effects:
            self._session.file_view.install_effects([*effects, *self._save_files(paths)])

    def save_updated_outputs(
        self, cells: Iterable[SavedCell], effects: list[FileEffect], updated_paths: Iterable[str]
    ) -> list[FileEffect]:
        """Return effects for the updates in place that installing `cells` and `effects` would discard.

        `effects` and `updated_paths` are those of the next cell. Its tasks may have updated other files.
        """
        from recell.tracing.outputs.effects import collapse_effects

        entries, trees = collapse_effects([*self.load_effects(cells), *effects], self._create_mapper())
        files = {path: item for path, item in entries.items() if item.kind is EffectKind.WRITE}
        versions = zip(files, self._session.file_view.digests.get_versions(list(files)), strict=True)
        paths = {path for path, item in versions if item and item.digest != get_digest(files[path].content)}
        return self._save_files(paths | {path for path in updated_paths if is_covered(path, trees)})

    def _save_files(self, paths: set[str]) -> list[FileEffect]:
        mapper = self._create_mapper()
        subjects = {path: mapper.to_subject(path) for path in sorted(paths) if os.path.isfile(path)}
        return [
            FileEffect(EffectKind.WRITE, subject, self._session.store.put_file(path), 0o666)
            for path, subject in subjects.items()
        ]

    def claim_directories(self, cell: SavedCell) -> str | None:
        """Take the temporary directories of `cell` for this run. Return one that is not available."""
        if not (cell.record.temporary_directories or cell.record.exclusive_directories):
            return None
        from recell.notebook.temporary_directories import claim_directories

        path = claim_directories(cell.record, self._session.file_view.get_view())
        if cell.record.exclusive_directories:
            self._session.file_view.files.invalidate_all()
        return path

    def find_open_output(self, cell: SavedCell) -> str | None:
        """Return a file that this process has open for reading, and that restoring `cell` would replace."""
        if not cell.entry.effects:
            return None
        return find_replaced_file(
            self.load_effects([cell]), self._session.file_view.get_view(), self._session.file_view.digests
        )

    def restore_files(self, cell: SavedCell) -> None:
        if not cell.entry.effects:
            return
        try:
            self._restore_postponing_deletions(cell)
        except OutputConflictError:  # The entry in the way may be one whose deletion is postponed.
            self.install_effects([cell])

    def _restore_postponing_deletions(self, cell: SavedCell) -> None:
        from recell.tracing.outputs.destinations import check_deletions, find_type_changes, mark_replacement
        from recell.tracing.outputs.effects import collapse_effects
        from recell.tracing.outputs.trees import list_kept_paths, list_removals

        mapper = self._create_mapper()
        entries, deleted_trees = collapse_effects(check_deletions(self.load_effects([cell]), mapper), mapper)
        kept_paths = list_kept_paths(entries)
        types = list_removals(deleted_trees, ())
        removals = types.keys() - kept_paths
        # A later cell must not write through a link that should be gone.
        has_links = any(types[path] == stat.S_IFLNK for path in removals)
        if has_links or (removals and not self.postpones_deletions) or find_type_changes(entries, types):
            self.install_effects([cell])
            return
        resolve_directory = functools.cache(os.path.realpath)
        for parent, name in map(os.path.split, entries if self._obsolete_paths else ()):
            if os.path.join(resolve_directory(parent), name) in self._obsolete_paths:
                entries[os.path.join(parent, name)] = mark_replacement(entries[os.path.join(parent, name)])
        if entries:
            self._session.file_view.install_effects(list(entries.values()))
        if removals or self._obsolete_paths:
            self._obsolete_paths |= _resolve_parents(removals)
            self._obsolete_paths -= list_kept_paths(_resolve_parents(kept_paths))

    def apply_deletions(self) -> None:
        paths, self._obsolete_paths = self._obsolete_paths, set()
        if paths:
            self._session.file_view.install_effects(
                [FileEffect(EffectKind.DELETE, path) for path in sorted(paths)[::-1]]
            )
            self._session.file_view.files.invalidate_all()

    def apply_deletions_seen_by(self, outcome: SavedCell | Miss) -> bool:
        """Return True, after `apply_deletions`, if the lookup that gave `outcome` must be repeated."""
        if not self._obsolete_paths or (isinstance(outcome, SavedCell) and not self._has_examined(outcome)):
            return False
        self.apply_deletions()
        return True

    def get_outputs(self, cells: Iterable[SavedCell]) -> dict[str, FileEffect]:
        """Return the entries that `cells` leave, by path."""
        from recell.tracing.outputs.effects import collapse_effects

        try:
            return collapse_effects(self.load_effects(cells), self._create_mapper())[0]
        except ContentMissingError:
            return {}

    def can_restore_logs(self, cell: SavedCell) -> bool:
        return all(handler for handler, _ in self._pair_log_texts(cell))

    def restore_logs(self, cell: SavedCell) -> None:
        for handler, text in self._pair_log_texts(cell):
            write_log_text(handler, text)
            self._session.file_view.files.invalidate([handler.baseFilename])

    def _pair_log_texts(self, cell: SavedCell) -> list[tuple[Any, str]]:
        return [
            (get_handler(resolve_log_path(self._create_mapper().to_path(subject) or "")), text)
            for subject, text in cell.record.logged_texts.items()
        ]

    def _has_examined(self, cell: SavedCell) -> bool:
        mapper, listed_paths, paths = self._create_mapper(), set[str](), set[str]()
        for item in load_record(self._session.store, cell.entry.observations, list[Observation]):
            if "/" in item.subject and (path := mapper.to_path(strip_selector(item.subject))):
                (listed_paths if item.kind is ObservationKind.LISTING else paths).add(path)
        parents = {os.path.dirname(path) for path in self._obsolete_paths}
        return not parents.isdisjoint(
            map(os.path.realpath, listed_paths)
        ) or not self._obsolete_paths.isdisjoint(_resolve_links(paths | listed_paths))

    def load_effects(self, cells: Iterable[SavedCell]) -> list[FileEffect]:
        store = self._session.store
        return [item for cell in cells for item in load_record(store, cell.entry.effects, Effects).files]

    def _create_mapper(self) -> PathMapper:
        return PathMapper(self._session.file_view.get_view())


def _resolve_parents(paths: Iterable[str]) -> set[str]:
    resolve_directory = functools.cache(os.path.realpath)
    return {os.path.join(resolve_directory(parent), name) for parent, name in map(os.path.split, paths)}


def _resolve_links(paths: Iterable[str]) -> set[str]:
    """As `realpath` of each path, with one listing per directory instead of one `lstat` per file."""
    paths, links = _resolve_parents(paths), set[str]()
    for directory in set(map(os.path.dirname, paths)):
        with contextlib.suppress(OSError), os.scandir(directory) as entries:
            links.update(entry.path for entry in entries if entry.is_symlink())
    return {os.path.realpath(path) if path in links else path for path in paths}
