"""Decides which observations of a checkpoint an import may assume."""

import contextlib
import os
from collections.abc import Callable, Iterable, Sequence

from recell.bundle.environment import LOCK_FILE_NAME
from recell.bundle.records import CheckpointRecords
from recell.formats.assumptions import FileLayout, ListingNames
from recell.formats.trace import EffectKind, FileEffect, Observation, ObservationKind
from recell.tracing.files.states import (
    ABSENT,
    ABSENT_OR_DIRECTORY,
    ABSENT_OR_FILE,
    hash_listing,
    list_directory,
    select_listed_names,
)
from recell.tracing.locations.paths import (
    MODULE_SEARCH_PATTERN,
    NOTEBOOK_ROOT,
    PathMapper,
    is_covered,
    is_utf8,
    split_listing_subject,
)
from recell.tracing.observations.assumptions import PATH_KINDS, group_by_directory

_ABSENT_STATES = (ABSENT, ABSENT_OR_FILE, ABSENT_OR_DIRECTORY)


class AssumptionSelector:
    """`cell_observations` is parallel to `records.cells`.

    `inputs` has the last version that the run saw of each input. The output of an earlier cell is no input:
    restoring that cell writes it, and it is rightly absent if an edited cell does not. The first
    cell that has one of `omitted_outputs` wrote it. It is an input of the later ones.
    """

    def __init__(
        self,
        records: CheckpointRecords,
        cell_observations: Sequence[list[Observation]],
        omitted_outputs: Iterable[Observation],
    ) -> None:
        self._source = records.source
        self._effects: list[FileEffect] = []
        self._absent_paths: set[str] = set()
        # By kind, subject, and the outputs that a listing included.
        self._latest: dict[tuple[ObservationKind, str, tuple[str, ...]], list[Observation]] = {}
        positions = records.source.cell_positions
        current_positions = set(range(len(cell_observations)) if positions is None else positions)
        outputs: dict[str, set[str]] = {}
        unwritten = set(omitted_outputs)
        for position, observations in enumerate(cell_observations):
            self._add_observations([item for item in observations if item not in unwritten], outputs)
            unwritten.difference_update(observations)
            if position in current_positions:
                self._effects += records.effects[position].files
                _apply_effects(outputs, records.effects[position].files)
        self.inputs = sorted({item for items in self._latest.values() for item in items})

    def describe_layout(
        self, mapper: PathMapper, included_paths: Iterable[str], is_excluded: Callable[[str], bool]
    ) -> FileLayout:
        """`included_paths` are the inputs that the bundle holds. This blocks."""
        source = self._source
        extracted = [
            f"{NOTEBOOK_ROOT}/{path}" for path in (source.file_name, LOCK_FILE_NAME, *source.modules)
        ]
        input_paths = {item.subject for item in self.inputs if item.kind in PATH_KINDS}
        known_names = group_by_directory([*input_paths, *included_paths, *extracted])
        changed_names = group_by_directory(item.path for item in self._effects)
        listings, listed_paths = [], set[str]()
        for (kind, subject, output_names), observations in sorted(self._latest.items()):
            for item in observations if kind is ObservationKind.LISTING else ():
                directory = split_listing_subject(subject)[0].rstrip("/")
                later_names = changed_names.get(directory, set()).difference(output_names)
                names = _recover_names(item, later_names, mapper)
                names = {name for name in names if not is_excluded(f"{directory}/{name}")}
                if split_listing_subject(subject)[1] != MODULE_SEARCH_PATTERN:
                    listed_paths.update(f"{directory}/{name}" for name in names)
                names |= _select_names(known_names, subject)
                listings.append(
                    ListingNames(item, list(output_names), sorted(names.difference(output_names)))
                )
        deleted_trees = {item.path for item in self._effects if item.kind is EffectKind.DELETE}
        output_paths = [
            path
            for path in sorted(input_paths | listed_paths)
            if _contains_path(changed_names, path) or is_covered(path, deleted_trees)
        ]
        unread_paths = sorted(listed_paths.difference(input_paths, extracted))
        return FileLayout(
            listings,
            unread_paths,
            output_paths,
            sorted(self._absent_paths),
            output_listings=[
                subject
                for item in listings
                if _select_names(changed_names, subject := item.observation.subject)
            ],
            listed_directories=[path for path in unread_paths if os.path.isdir(mapper.require_path(path))],
        )

    def _add_observations(self, observations: list[Observation], outputs: dict[str, set[str]]) -> None:
        versions: dict[tuple[ObservationKind, str, tuple[str, ...]], list[Observation]] = {}
        for item in observations:
            if item.state in _ABSENT_STATES:
                if item.kind is ObservationKind.PROBE and item.state == ABSENT:
                    self._absent_paths.add(item.subject)
            elif item.kind is ObservationKind.LISTING:
                output_names = tuple(sorted(_select_names(outputs, item.subject)))
                versions.setdefault((item.kind, item.subject, output_names), []).append(item)
            elif item.kind not in PATH_KINDS or not _contains_path(outputs, item.subject):
                versions.setdefault((item.kind, item.subject, ()), []).append(item)
        self._latest |= versions


def _apply_effects(names: dict[str, set[str]], effects: list[FileEffect]) -> None:
    """Update `names`, a result of `group_by_directory`, to the outputs that exist after `effects`."""

    def remove_tree(path: str) -> None:
        for name in names.pop(path, ()):
            remove_tree(f"{path}/{name}")

    for effect in effects:
        if effect.kind is EffectKind.DELETE:
            directory, _, name = effect.path.rpartition("/")
            names.get(directory, set()).discard(name)
            remove_tree(effect.path)
        else:
            for directory, added_names in group_by_directory([effect.path]).items():
                names.setdefault(directory, set()).update(added_names)


def _contains_path(names: dict[str, set[str]], path: str) -> bool:
    directory, _, name = path.rpartition("/")
    return name in names.get(directory, ())


def _select_names(names: dict[str, set[str]], listing_subject: str) -> set[str]:
    directory, pattern, excluded_names = split_listing_subject(listing_subject)
    return select_listed_names(names.get(directory.rstrip("/"), ()), pattern, excluded_names)


def _recover_names(listing: Observation, later_names: set[str], mapper: PathMapper) -> set[str]:
    """Return the names behind the digest of `listing`, or none if its directory has other names today.

    The run may have created `later_names` after the listing.
    """
    directory, pattern, excluded_names = split_listing_subject(listing.subject)
    with contextlib.suppress(OSError):
        entries = list_directory(mapper.to_path(directory) or "")
        for skipped_names in (excluded_names, [*excluded_names, *later_names]):
            if hash_listing(entries, pattern, skipped_names) == listing.state:
                return set(filter(is_utf8, select_listed_names(entries, pattern, skipped_names)))
    return set()
