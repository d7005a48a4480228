"""Decides which observations of a checkpoint an import may assume."""

import contextlib
import os
from collections.abc import Callable, Collection, Iterable, Iterator, Sequence

from msgspec.structs import replace

from recell.formats.assumptions import LOCK_FILE_NAME, FileLayout, ListingNames, find_zarr_directories
from recell.formats.digest import hash_parts
from recell.formats.trace import EffectKind, FileEffect, Observation, ObservationKind
from recell.notebook.checkpoint_records import CheckpointRecords
from recell.tracing.environment.library_inputs import LIBRARY_KINDS
from recell.tracing.files.states import (
    ABSENT,
    ABSENT_OR_DIRECTORY,
    ABSENT_OR_FILE,
    DIRECTORY,
    hash_listing,
    list_directory,
    select_listed_names,
)
from recell.tracing.locations.paths import (
    MODULE_SEARCH_PATTERNS,
    NOTEBOOK_ROOT,
    PathMapper,
    group_by_directory,
    is_covered,
    is_inside_root,
    is_utf8,
    split_listing_subject,
    strip_selector,
)
from recell.tracing.observations.assumptions import PATH_KINDS
from recell.tracing.observations.resolution import create_changed_input_reason
from recell.tracing.observations.unused_entries import count_shapes

# These describe the software and the account, so they are never assumed.
SITE_KINDS = LIBRARY_KINDS | {
    ObservationKind.LIBRARIES,
    ObservationKind.ENVIRONMENT_VARIABLE,
    ObservationKind.LOCATION,
    ObservationKind.IDENTITY,
}
_ABSENT_STATES = (ABSENT, ABSENT_OR_FILE, ABSENT_OR_DIRECTORY)


class AssumptionSelector:
    """`cell_observations` and `cell_directories`, from `get_observed_directory`, are parallel to the cells.

    `inputs` has the last version that the run saw of each input. The output of an earlier cell is no input:
    restoring that cell writes it, and it is rightly absent if an edited cell does not. The first
    cell that has one of `omitted_outputs` wrote it. It is an input of the later ones.
    `rewritten_inputs` are the files that a cell found before a later cell wrote them. They stay inputs.
    """

    def __init__(
        self,
        records: CheckpointRecords,
        cell_observations: Sequence[list[Observation]],
        omitted_outputs: Iterable[Observation],
        cell_directories: Sequence[str],
    ) -> None:
        self._source = records.source
        self._effects: list[FileEffect] = []
        self._absent_paths: set[str] = set()
        self._empty_listings: set[str] = set()
        self.updated_paths: set[str] = set()
        self.rewritten_inputs: set[str] = set()
        self.omitted_paths_by_cell: list[set[str]] = []
        # By kind, subject, and the outputs that a listing included.
        self._latest: dict[tuple[ObservationKind, str, tuple[str, ...]], list[Observation]] = {}
        positions = records.source.cell_positions
        current_positions = set(range(len(cell_observations)) if positions is None else positions)
        outputs: dict[str, set[str]] = {}
        found_files, changed_paths = set[str](), set[str]()
        unwritten = set(omitted_outputs)
        omitted_paths = {item.subject for item in unwritten}
        self.notebook_prefix = _find_notebook_prefix([item for items in cell_observations for item in items])
        locations = _find_cell_locations(records, cell_directories)
        for position, observations in enumerate(cell_observations):
            # A path that the author's code derived from its location is another one at the partner.
            relocated = [
                replace(item, subject=f"{NOTEBOOK_ROOT}/{item.subject.removeprefix(self.notebook_prefix)}")
                for item in (observations if self.notebook_prefix else ())
                if strip_selector(item.subject).startswith(self.notebook_prefix)
                and item.subject not in omitted_paths
            ]
            relocated += _relocate_outer_paths(
                (item for item in observations if item.subject not in omitted_paths), locations[position]
            )
            self._add_observations(
                [item for item in observations if item not in unwritten] + relocated, outputs
            )
            self.omitted_paths_by_cell.append({item.subject for item in unwritten.intersection(observations)})
            unwritten.difference_update(observations)
            if position in current_positions:
                reasons = set(records.cells[position].volatile_reasons)
                self.updated_paths.update(
                    item.path
                    for item in (records.effects[position].files if reasons else ())
                    if create_changed_input_reason(item.path) in reasons
                    and not _contains_path(outputs, item.path)
                )
                paths = {item.path for item in records.effects[position].files}
                # The order of a volatile task's read and its cell's write is unknown.
                volatile_reads = records.cells[position].volatile_inputs
                volatile_paths = {
                    item.subject for item in volatile_reads if item.kind is ObservationKind.FILE
                }
                volatile_paths &= {
                    item.subject
                    for item in observations
                    if volatile_paths and item.kind is ObservationKind.FILE
                }
                self.rewritten_inputs |= (found_files & paths) | ((volatile_paths & paths) - changed_paths)
                changed_paths |= paths
                found_files.update(
                    item.subject
                    for item in observations
                    if item.kind in (ObservationKind.FILE, ObservationKind.PROBE)
                    and item.state not in (*_ABSENT_STATES, DIRECTORY)
                    and item.subject not in changed_paths
                )
                self._effects += records.effects[position].files
                _apply_effects(outputs, records.effects[position].files)
        self.inputs = sorted({item for items in self._latest.values() for item in items})

    def describe_layout(
        self,
        mapper: PathMapper,
        included_paths: Sequence[str],
        written_paths: Collection[str],
        earlier_output_paths: Collection[str],
        is_excluded: Callable[[str], bool],
        commit_time: float,
        withheld_paths: Collection[str] = (),
    ) -> FileLayout:
        """`included_paths` are the inputs that the bundle holds. This blocks.

        `written_paths` include the outputs that it does not hold. Earlier runs wrote `earlier_output_paths`.
        That one cell found one of `withheld_paths` absent does not hold for the others.
        """
        source = self._source
        extracted = [
            f"{NOTEBOOK_ROOT}/{path}" for path in (source.file_name, LOCK_FILE_NAME, *source.modules)
        ]
        input_paths = {item.subject for item in self.inputs if item.kind in PATH_KINDS}
        directories = [path for path in self._list_found_directories(written_paths) if not is_excluded(path)]
        known_names = group_by_directory(
            [*input_paths, *included_paths, *extracted, *(f"{path}/" for path in directories)]
        )
        extracted_names = group_by_directory(extracted)
        changed_names = group_by_directory(item.path for item in self._effects)
        listings, listed_paths = [], set[str]()
        for (kind, subject, output_names), observations in sorted(self._latest.items()):
            for item in observations if kind is ObservationKind.LISTING else ():
                directory = split_listing_subject(subject)[0].rstrip("/")
                later_names = changed_names.get(directory, set()).difference(output_names)
                recovered = _recover_names(item, later_names, mapper, commit_time)
                # A listing of outputs or of the notebook has another digest after a partner's run.
                has_unknown_names = not (
                    recovered
                    or _select_names(changed_names, subject)
                    or _select_names(extracted_names, subject)
                    or _has_only_known_names(item, known_names)
                )
                names = {name for name in recovered if not is_excluded(f"{directory}/{name}")}
                if split_listing_subject(subject)[1] not in MODULE_SEARCH_PATTERNS:
                    listed_paths.update(f"{directory}/{name}" for name in names)
                names |= _select_names(known_names, subject)
                listings.append(
                    ListingNames(
                        item, list(output_names), sorted(names.difference(output_names)), has_unknown_names
                    )
                )
        deleted_trees = {item.path for item in self._effects if item.kind is EffectKind.DELETE}
        output_paths = [
            path
            for path in sorted(input_paths | listed_paths)
            if _contains_path(changed_names, path) or is_covered(path, deleted_trees)
            if path not in self.rewritten_inputs
        ]
        unread_paths = sorted(listed_paths.difference(input_paths, extracted))
        # Every listing of an absent input directory fails, which a listing of an empty one may not.
        read_paths = {item.subject for item in self.inputs if item.kind is ObservationKind.FILE}
        input_directories = group_by_directory(
            (read_paths | listed_paths).difference(output_paths)
            | {strip_selector(item.observation.subject) + "/" for item in listings if item.has_unknown_names}
        )
        used_paths = [*listed_paths, *input_paths, *included_paths, *extracted, *directories]
        used_names = group_by_directory([*used_paths, *written_paths, *earlier_output_paths])
        found_inputs = (read_paths | listed_paths).difference(output_paths, extracted)
        unused_shapes = _count_unused_shapes(
            self._list_used_directories(found_inputs, written_paths), used_names, is_excluded, mapper
        )
        unseen_directories = [
            f"{directory}/"
            for directory in sorted(group_by_directory(filter(is_inside_root, found_inputs)))
            if not any(
                os.path.lexists(mapper.to_path(f"{directory}/{name}") or "")
                for name in known_names.get(directory) or used_names[directory]
            )
        ]
        known_paths = [
            f"{directory}/{name}"
            for directory, names in group_by_directory([*extracted, *written_paths, *directories]).items()
            if f"{directory}/" in unused_shapes
            for name in names
            if not is_excluded(f"{directory}/{name}")
        ]
        withheld_names = group_by_directory(withheld_paths)
        return FileLayout(
            listings,
            unread_paths,
            output_paths,
            sorted(path for path in self._absent_paths if not _contains_path(withheld_names, path)),
            output_listings=[
                subject
                for item in listings
                if _select_names(changed_names, subject := item.observation.subject)
            ],
            listed_directories=[path for path in unread_paths if os.path.isdir(mapper.require_path(path))],
            empty_listings=sorted(self._empty_listings),
            updated_paths=sorted(self.updated_paths),
            required_directories=[path for path in directories if path not in input_directories],
            unused_shapes=unused_shapes,
            known_paths=sorted(known_paths),
            unseen_directories=unseen_directories,
            withheld_paths=sorted(withheld_paths),
        )

    def _list_used_directories(self, input_paths: Collection[str], written_paths: Iterable[str]) -> set[str]:
        """Return the directories in which a wider pattern may select entries that the run never saw.

        Outside the roots, the parents of every system file would count, so a directory must be listed, or be
        reached from the notebook's directory.
        """
        listings = [item.subject for item in self.inputs if item.kind is ObservationKind.LISTING]
        listed = {
            directory.rstrip("/")
            for directory, pattern, _ in map(split_listing_subject, [*listings, *self._empty_listings])
            if pattern not in MODULE_SEARCH_PATTERNS
        }
        outputs = set(filter(is_inside_root, written_paths))
        stores = find_zarr_directories(outputs)
        written = {
            item for item in group_by_directory(outputs) if "/" in item and not is_covered(item, stores)
        }
        inputs = (
            path for path in input_paths if is_inside_root(path) or path.startswith(f"{NOTEBOOK_ROOT}/")
        )
        return listed | written | {item for item in group_by_directory(inputs) if not item.endswith("/..")}

    def _list_found_directories(self, written_paths: Iterable[str]) -> list[str]:
        """Return the notebook's subdirectories that the run did not create, and wrote to or found empty."""
        empty_directories = {strip_selector(item) for item in self._empty_listings if item.endswith("//*")}
        empty_directories &= {item.subject for item in self.inputs if item.state == DIRECTORY}
        changed_paths = self._absent_paths.union(item.path for item in self._effects)
        return sorted(
            path
            for path in group_by_directory([*written_paths, *(f"{item}/" for item in empty_directories)])
            if path.startswith(f"{NOTEBOOK_ROOT}/") and is_inside_root(path)
            if not is_covered(path, changed_paths)
        )

    def _add_observations(self, observations: list[Observation], outputs: dict[str, set[str]]) -> None:
        versions: dict[tuple[ObservationKind, str, tuple[str, ...]], list[Observation]] = {}
        for item in observations:
            if item.state in _ABSENT_STATES:
                if item.kind is ObservationKind.PROBE and item.state == ABSENT:
                    self._absent_paths.add(item.subject)
                elif item.kind is ObservationKind.LISTING:
                    self._empty_listings.add(item.subject)
            elif item.kind is ObservationKind.LISTING:
                output_names = tuple(sorted(_select_names(outputs, item.subject)))
                versions.setdefault((item.kind, item.subject, output_names), []).append(item)
            elif item.kind not in PATH_KINDS or not _contains_path(outputs, item.subject):
                versions.setdefault((item.kind, item.subject, ()), []).append(item)
        self._latest |= versions


def get_observed_directory(observations: Iterable[Observation]) -> str:
    """Return the notebook's directory if the work of `observations` may have derived a path from it."""
    kinds = (ObservationKind.LOCATION, ObservationKind.IDENTITY)
    return os.fsdecode(max((item.signature for item in observations if item.kind in kinds), default=b""))


def _count_unused_shapes(
    directories: Iterable[str],
    known_names: dict[str, set[str]],
    is_excluded: Callable[[str], bool],
    mapper: PathMapper,
) -> dict[str, dict[str, int]]:
    """Return `FileLayout.unused_shapes` for `directories`."""
    shapes = {}
    for directory in sorted(directories):
        with contextlib.suppress(OSError):
            entries = list_directory(mapper.to_path(f"{directory}/") or "")
            names = filter(is_utf8, entries.keys() - known_names.get(directory, ()))
            if counts := count_shapes(name for name in names if not is_excluded(f"{directory}/{name}")):
                shapes[f"{directory}/"] = counts
    return shapes


def _find_cell_locations(records: CheckpointRecords, cell_directories: Sequence[str]) -> list[str]:
    """Return `cell_directories`, extended to the cells that use the variables of such a cell."""
    locations, by_variable = [], dict[str, str]()
    for cell, directory in zip(records.cells, cell_directories, strict=True):
        inherited = (by_variable.get(name, "") for name in cell.list_read_variables())
        locations.append(directory or max(inherited, default=""))
        by_variable |= dict.fromkeys(cell.list_written_names(), locations[-1])
    return locations


def _relocate_outer_paths(observations: Iterable[Observation], directory: str) -> Iterator[Observation]:
    """Yield, relative to the author's `directory`, the absolute paths that share only an ancestor with it."""
    top_prefix = "/".join(directory.split("/")[:2]) + "/"
    for item in observations if directory else ():
        path = strip_selector(item.subject)
        is_outer = path.startswith(top_prefix) and not is_covered(path, {directory})
        if is_outer and (
            item.kind is ObservationKind.LISTING
            or (item.kind in PATH_KINDS and not is_covered(directory, {path}))
        ):
            subject = f"{NOTEBOOK_ROOT}/{os.path.relpath(path, directory)}"
            yield replace(item, subject=subject + item.subject.removeprefix(path))


def _find_notebook_prefix(observations: list[Observation]) -> str:
    """Return the author's directory and a slash, if the run derived absolute paths from it, or ""."""
    states = {
        item.state
        for item in observations
        if (item.kind, item.subject) == (ObservationKind.LOCATION, NOTEBOOK_ROOT)
    }
    directories = group_by_directory(
        item.subject for item in observations if states and item.subject[:1] == "/"
    )
    return next((f"{path}/" for path in directories if hash_parts(os.fsencode(path)) in states), "")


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


def _has_only_known_names(listing: Observation, known_names: dict[str, set[str]]) -> bool:
    directory, pattern, excluded_names = split_listing_subject(listing.subject)
    names = _select_names(known_names, listing.subject)
    entries = {name: f"{directory.rstrip('/')}/{name}" in known_names for name in names}
    return (
        pattern in MODULE_SEARCH_PATTERNS or hash_listing(entries, pattern, excluded_names) == listing.state
    )


def _recover_names(
    listing: Observation, later_names: set[str], mapper: PathMapper, commit_time: float
) -> set[str]:
    """Return the names behind the digest of `listing`, or none if its directory no longer shows them.

    The run may have created `later_names` after the listing, and others may have arrived after `commit_time`.
    """
    directory, pattern, excluded_names = split_listing_subject(listing.subject)
    with contextlib.suppress(OSError):
        for entries in _iterate_earlier_entries(mapper.to_path(directory) or "", commit_time):
            for skipped_names in (excluded_names, [*excluded_names, *later_names]):
                if hash_listing(entries, pattern, skipped_names) == listing.state:
                    return set(filter(is_utf8, select_listed_names(entries, pattern, skipped_names)))
    return set()


def _iterate_earlier_entries(directory: str, commit_time: float) -> Iterator[dict[str, bool]]:
    """Yield all entries of `directory`, and then those that have not changed since `commit_time`."""
    yield (entries := list_directory(directory))
    yield {name: entries[name] for name in entries if os.lstat(f"{directory}/{name}").st_ctime < commit_time}
