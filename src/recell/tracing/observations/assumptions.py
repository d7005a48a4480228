"""The inputs that an import takes as unchanged where this site lacks them.

Saved work that used such an input is reusable. Work that found it absent has another answer than it would
have at the author's site, so it must fail.
"""

import contextlib
import fnmatch
import glob
import heapq
import os
import re
from collections.abc import Collection, Iterable, Mapping, Sequence

from msgspec.structs import replace

from recell.formats.assumptions import FileLayout, ListingNames, find_zarr_directories
from recell.formats.cached_property import cached_property
from recell.formats.content import INLINE_TAG, get_digest
from recell.formats.errors import RecellError
from recell.formats.trace import Observation, ObservationKind, View
from recell.libraries.configuration_files import MATPLOTLIB_FILE_NAME
from recell.tracing.environment.variables import withheld_variables
from recell.tracing.files.checks import UNAVAILABLE
from recell.tracing.files.states import (
    ABSENT,
    DIRECTORY,
    get_status,
    hash_file_content,
    hash_listing,
    list_directory,
    select_listed_names,
)
from recell.tracing.locations.paths import (
    HOME_ROOT,
    MODULE_SEARCH_PATTERNS,
    NOTEBOOK_ROOT,
    PathMapper,
    group_by_directory,
    is_covered,
    iterate_ancestors,
    split_listing_subject,
)
from recell.tracing.observations.failed_requests import URL_KINDS, is_created_since, is_failed_request
from recell.tracing.observations.identity import COPIED_PATH, split_copied_path
from recell.tracing.observations.included_inputs import IncludedInputs
from recell.tracing.observations.omitted_outputs import AUTHOR_ABSENCE, OMITTED_WRITE, OmittedOutputs
from recell.tracing.observations.sealed_urls import open_subject
from recell.tracing.observations.unused_entries import count_shapes, format_shape, select_shapes
from recell.tracing.observations.urls import EMPTY_LISTING_VERSION, VersionUnavailableError, get_url
from recell.tracing.observations.withheld import READER_KINDS, find_withheld_variables
from recell.tracing.scope import suspend_tracing

PATH_KINDS = (ObservationKind.FILE, ObservationKind.PROBE, ObservationKind.LINK, ObservationKind.METADATA)
# Every task carries the assumed entries.
MAX_ASSUMED_ENTRY_COUNT = 4096
MAX_ADDED_ENTRY_COUNT = 64
# Names, separated by colons, the paths and withheld variables that a partner takes as they are at its site.
ACCEPTED_INPUTS_VARIABLE = "RECELL_ACCEPTED_INPUTS"
_MODULE_SUFFIXES = (".py", ".pyc", ".so")


class AbsentInputError(RecellError):
    """Work under an import used an input that this site lacks or has in part, as the first argument says.

    The error of a task also has the observation that missed it.
    """

    def __str__(self) -> str:
        return f"The result is not valid: {self.args[0]}"


class Assumptions:
    """`observations` are the assumed ones. Without arguments, nothing is assumed.

    `included_subjects` are the inputs that the bundle holds. Unless it `is_import`, there is no bundle, and
    the observations are those of a checkpoint.
    """

    def __init__(
        self,
        observations: Sequence[Observation] = (),
        layout: FileLayout | None = None,
        included_subjects: Collection[str] = (),
        is_import: bool = True,
    ) -> None:
        self._is_import = is_import
        self._layout = layout = layout or FileLayout()
        self._states: dict[tuple[ObservationKind, str], list[bytes]] = {}
        for item in observations:
            self._states.setdefault((item.kind, item.subject), []).append(item.state)
        self._listings: dict[str, list[ListingNames]] = {}
        for listing in layout.listings:
            self._listings.setdefault(listing.observation.subject, []).append(listing)
        self._urls = {
            get_url(item.subject)
            for item in observations
            if item.kind in URL_KINDS and not is_failed_request(item)
        }
        self.included_inputs = IncludedInputs(self._states, layout, included_subjects)
        self._included_subjects = included_subjects
        self.omitted_outputs = OmittedOutputs(layout)
        self.omitted_output_writers = layout.omitted_output_writers
        self._paths_by_roots: dict[tuple[tuple[str, str], ...], list[_InputPaths]] = {}

    def __bool__(self) -> bool:
        return bool(
            self._states or self.omitted_outputs or self._layout.updated_paths or self._layout.withheld_paths
        )

    def describe_absent_file(self, path: str) -> str:
        """Return the first argument of an AbsentInputError."""
        if self._is_import:
            return (
                f"it depends on {path}, an input of the imported notebook that is missing here. "
                "Provide that input, or ask the author for `recell export --with-inputs`"
            )
        return (
            f"it depends on {path}, a missing input that only saved work can do without. "
            "Restore that input, or run without --missing-inputs=assume"
        )

    def list_states(
        self, observation: Observation, present_state: bytes, view: View, mapper: PathMapper
    ) -> list[bytes]:
        """Return the states at which the input of `observation` is taken, given its `present_state`."""
        is_listing = observation.kind is ObservationKind.LISTING
        is_absent = present_state in (ABSENT, UNAVAILABLE) or (
            observation.kind is ObservationKind.URL_LISTING
            and present_state == EMPTY_LISTING_VERSION.encode()
        )
        if self and is_absent and observation.kind is ObservationKind.ENVIRONMENT_VARIABLE:
            return list(filter(None, [withheld_variables.get(observation.subject)]))
        if (
            self
            and observation.kind is ObservationKind.IDENTITY
            and observation.subject.startswith(COPIED_PATH)
        ):
            path, relative_path = split_copied_path(observation.subject)
            is_input = any(subject.startswith(f"{path}/") for _, subject in self._states)
            return (
                [observation.state] if is_input and not self._has_used_entries(relative_path, mapper) else []
            )
        if self._is_assumed(observation) and self.included_inputs.is_input_time(observation, mapper):
            return [] if _is_accepted(mapper.to_path(observation.subject), view) else [observation.state]
        if not (is_listing and observation.subject in self._listings):
            return self._states.get((observation.kind, observation.subject), []) if is_absent else []
        directory, pattern, excluded_names = split_listing_subject(observation.subject)
        with suspend_tracing():
            entries = {} if is_absent else list_directory(mapper.require_path(directory))
        names = select_listed_names(entries, pattern, excluded_names)
        return [
            item.observation.state
            for item in self._listings[observation.subject]
            if names.difference(item.other_names) == set(item.output_names)
        ]

    def select_absent_files(self, states: Mapping[Observation, bytes]) -> list[Observation]:
        """Return the files among `states` that are absent, and whose recorded content is assumed.

        `list_states` gives the same answer for each.
        """
        file_kind, assumed_states = ObservationKind.FILE, self._states
        return [
            item
            for item, state in (states.items() if assumed_states else ())
            if state == ABSENT
            and item.kind is file_kind
            and item.state in assumed_states.get((file_kind, item.subject), ())
        ]

    def find_assumed_entries(self, mapper: PathMapper) -> dict[str, dict[str, bool]]:
        """Return `View.assumed_entries`: what the author's run only listed, in the directories that exist.

        A name that only a narrower pattern than "*" matched counts as an input.
        """
        layout, entries = self._layout, dict[str, dict[str, bool]]()
        directories = set(layout.listed_directories)
        used_names = group_by_directory(subject for kind, subject in self._states if kind in PATH_KINDS)
        subjects = set[str]()
        for listing in layout.listings:
            parent, pattern, _ = split_listing_subject(listing.observation.subject)
            subjects.update(f"{parent.rstrip('/')}/{name}" for name in listing.other_names if pattern == "*")
        for subject in subjects.intersection(layout.listed_paths).difference(layout.output_paths):
            parent, _, name = subject.rpartition("/")
            if name not in used_names.get(parent, ()) and (directory := mapper.to_path(parent + "/")):
                entries.setdefault(directory, {})[name] = subject in directories
        absent_entries, count = {}, 0
        with suspend_tracing():
            for directory in sorted(
                filter(os.path.isdir, entries), key=lambda item: (len(entries[item]), item)
            ):
                names = entries[directory].keys() - list_directory(directory).keys()
                if names and (count := count + len(names)) <= MAX_ASSUMED_ENTRY_COUNT:
                    absent_entries[directory] = {name: entries[directory][name] for name in sorted(names)}
        return absent_entries

    def has_absent_file(self, mapper: PathMapper) -> bool:
        subjects = (subject for kind, subject in self._states if kind is ObservationKind.FILE)
        with suspend_tracing():
            return not all(os.path.exists(mapper.to_path(subject) or "") for subject in subjects)

    def select_unused_home_directories(self, paths: Iterable[str], mapper: PathMapper) -> set[str]:
        """Return the `paths` that were hidden directories in the author's HOME, with no entry in use."""
        return {
            path
            for path in paths
            if (subject := mapper.to_subject(path, HOME_ROOT)).startswith(f"{HOME_ROOT}/.")
            and not subject.startswith(f"{HOME_ROOT}/../")
            and set(self._states.get((ObservationKind.PROBE, subject), ())) == {DIRECTORY}
            and not any(item.startswith(f"{subject}/") for _, item in self._states)
        }

    def list_url_observations(self) -> list[Observation]:
        return [Observation(*key, states[0]) for key, states in self._states.items() if key[0] in URL_KINDS]

    def find_missed_inputs(self, observations: Iterable[Observation], view: View) -> dict[Observation, str]:
        """Return those of `observations` that missed a part of the author's inputs, which is still absent.

        Each comes with the first argument of an AbsentInputError. The subjects may be absolute paths.
        """
        if not self:
            return {}
        mapper, missed = PathMapper(view), {}
        roots = tuple(mapper.root_directories.items())
        if roots not in self._paths_by_roots:
            subjects = [subject for kind, subject in self._states if kind in PATH_KINDS]
            subjects += [*self._included_subjects, *self._layout.input_times]
            views = [replace(view, roots=view.roots | item) for item in self._layout.root_directories]
            self._paths_by_roots[roots] = [
                _InputPaths(subjects, self._list_input_listings(), self._layout, item)
                for item in (mapper, *map(PathMapper, views))
            ]
        with suspend_tracing():
            for item in observations:
                if item.kind is ObservationKind.FILE or item.signature in (AUTHOR_ABSENCE, OMITTED_WRITE):
                    continue
                if description := self._describe_miss(item, self._paths_by_roots[roots], mapper, view):
                    missed[item] = description
        return missed

    def _describe_miss(
        self, item: Observation, input_paths: list["_InputPaths"], mapper: PathMapper, view: View
    ) -> str | None:
        if item.kind is ObservationKind.PROBE and item.state == ABSENT:
            for paths in input_paths:
                path = paths.find_probed_input(mapper.to_path(item.subject))
                path = path or self._find_replaced_input(item.subject, mapper)
                if path and not self._is_moved_root(path, view):
                    return self.describe_absent_file(path)
                if description := paths.describe_probed_entry(mapper.to_path(item.subject) or "", view):
                    return (
                        None if self._is_moved_root(mapper.require_path(item.subject), view) else description
                    )
        elif item.kind is ObservationKind.LISTING and not self._is_assumed(item):
            for paths in input_paths:
                if path := paths.find_unlisted_input(item, mapper, view):
                    return self.describe_absent_file(path)
                if description := paths.describe_unused_entries(item, mapper, view):
                    return description
        elif item.kind in READER_KINDS:
            if name := min(find_withheld_variables(item, view).difference(_list_accepted(view)), default=""):
                return (
                    f"it depends on the environment variable {name}, whose value the imported notebook did "
                    "not save. Set the author's value, or provide the input from which a cell loads it"
                    + _describe_acceptance(name)
                )
        elif is_failed_request(item):
            with contextlib.suppress(VersionUnavailableError):
                item = replace(item, subject=open_subject(item.subject, view))
            url = get_url(item.subject)
            if url in self._urls and not (self._is_assumed(item) or is_created_since(item)):
                return (
                    f"it depends on {url}, an input of the imported notebook that its server lacks, denies "
                    "or does not deliver. Restore the access, or read the data from another location"
                )
        elif item.kind in (ObservationKind.METADATA, ObservationKind.LINK) and not self._is_assumed(item):
            path = mapper.to_path(item.subject) or ""
            if not _is_accepted(path, view) and (
                description := self.included_inputs.describe_difference(item, mapper)
            ):
                return description + _describe_acceptance(path)
        return None

    def _find_replaced_input(self, subject: str, mapper: PathMapper) -> str | None:
        """Return the path of an input that the bundle lacks, if it now has other content than the author's.

        The work that found it absent has then written a default.
        """
        if not (path := mapper.to_path(subject)):
            return None
        subject, layout = mapper.to_subject(path, NOTEBOOK_ROOT), self._layout
        digests = self._states.get((ObservationKind.FILE, subject))
        if not (self._is_import and digests and os.path.isfile(path)) or subject in self._included_subjects:
            return None
        outputs = (
            layout.output_paths,
            layout.absent_paths,
            layout.withheld_paths,
            layout.in_place_outputs or (),
        )
        return (
            None if any(subject in item for item in outputs) or hash_file_content(path) in digests else path
        )

    def select_recreated_inputs(self, paths: Iterable[str], view: View) -> list[str]:
        """Return the new `paths` that are updated inputs, or that the author only read with other bytes."""
        layout, mapper = self._layout, PathMapper(view)
        if layout.in_place_outputs is None:
            return []
        outputs, recreated = {*layout.in_place_outputs, *layout.output_paths}, []
        for path in sorted(paths):
            subjects = {path, mapper.to_subject(path, NOTEBOOK_ROOT)}
            digests = {
                item for name in subjects for item in self._states.get((ObservationKind.FILE, name), ())
            }
            digests.discard(get_digest(INLINE_TAG))  # An empty file may be a lock.
            if subjects.intersection(layout.updated_inputs) or (
                digests and outputs.isdisjoint(subjects) and hash_file_content(path) not in digests
            ):
                recreated.append(path)
        return recreated

    def _has_used_entries(self, relative_path: str, mapper: PathMapper) -> bool:
        """Return whether this site has anything in `relative_path` that the author's run looked for."""
        tree, layout = f"{NOTEBOOK_ROOT}/{relative_path}", self._layout
        paths = [subject for kind, subject in self._states if kind in PATH_KINDS]
        listings = [subject for kind, subject in self._states if kind is ObservationKind.LISTING]
        with suspend_tracing():
            return (
                not os.path.isdir(mapper.require_path(tree))
                or any(
                    path.startswith(f"{tree}/") and os.path.lexists(mapper.require_path(path))
                    for path in paths + layout.absent_paths
                )
                or any(
                    select_listed_names(list_directory(mapper.require_path(directory)), pattern, ())
                    for directory, pattern, _ in map(
                        split_listing_subject, listings + (layout.empty_listings or [])
                    )
                    if is_covered(directory, {tree})
                )
            )

    def _is_moved_root(self, path: str, view: View) -> bool:
        """Return whether `path` is or contains a root of the author's that this site has elsewhere.

        Code may test for it in order to choose between the sites.
        """
        return any(
            is_covered(directory, {path}) and name in view.roots and list_directory(view.roots[name])
            for roots in self._layout.root_directories
            for name, directory in roots.items()
        )

    def _list_input_listings(self) -> list[str]:
        """Return the subjects of the listings in which the author found something, and no output."""
        output_listings = set(self._layout.output_listings)
        return [
            subject
            for (kind, subject), states in self._states.items()
            if kind is ObservationKind.LISTING and ABSENT not in states and subject not in output_listings
        ]

    def _is_assumed(self, observation: Observation) -> bool:
        return observation.state in self._states.get((observation.kind, observation.subject), ())


class _InputPaths:
    """The absolute paths, under the roots of `mapper`, that existed at the author's site before the run."""

    def __init__(
        self, subjects: list[str], listings: list[str], layout: FileLayout, mapper: PathMapper
    ) -> None:
        self._listed_patterns: dict[str | None, set[str]] = {}
        for directory, pattern, _ in map(split_listing_subject, listings):
            if pattern not in MODULE_SEARCH_PATTERNS:
                self._listed_patterns.setdefault(mapper.to_path(directory), set()).add(pattern)
        self._unnamed_listings: dict[str | None, list[ListingNames]] = {}
        for listing in (item for item in layout.listings if item.has_unknown_names):
            path = mapper.to_path(split_listing_subject(listing.observation.subject)[0])
            self._unnamed_listings.setdefault(path, []).append(listing)
        self._unused_shapes = {mapper.to_path(name): item for name, item in layout.unused_shapes.items()}
        self._partial_directories = [
            (mapper.to_path(item.directory), item) for item in layout.partial_directories
        ]
        self._author_patterns: dict[str | None, list[str]] = {}
        all_listings = [*listings, *layout.output_listings, *(layout.empty_listings or ())]
        for directory, pattern, _ in map(split_listing_subject, all_listings):
            self._author_patterns.setdefault(mapper.to_path(directory), []).append(pattern)
        omitted = [item.subject for item in layout.omitted_outputs]
        self._subjects = {*subjects, *layout.listed_paths, *omitted}.difference(layout.output_paths)
        self._subjects.update(layout.updated_paths, layout.withheld_paths)
        self._known_names = group_by_directory(filter(None, map(mapper.to_path, layout.known_paths)))
        self._unseen_directories = set(map(mapper.to_path, layout.unseen_directories))
        self._absent_paths = set(map(mapper.to_path, layout.absent_paths))
        self._output_paths = set(map(mapper.to_path, layout.output_paths))
        self._updated_paths = set(map(mapper.to_path, layout.updated_paths))
        self._empty_listings = (
            None
            if layout.empty_listings is None
            else {
                (mapper.to_path(directory), pattern)
                for directory, pattern, _ in map(split_listing_subject, layout.empty_listings)
            }
        )
        self._mapper = mapper
        self._complete_stores: set[str] = set()

    def find_probed_input(self, path: str | None) -> str | None:
        if path is None or path in self._absent_paths:
            return None
        if path in self._updated_paths:
            return path
        directory, name = os.path.split(path)
        # Zarr reads an absent chunk as fill values, and the author may not have read this one.
        is_input = name in self._names.get(directory, ()) or any(
            map(self._is_incomplete_store, iterate_ancestors(path))
        )
        return path if is_input and not os.path.exists(path) else None

    def find_unlisted_input(self, listing: Observation, site_mapper: PathMapper, view: View) -> str | None:
        directory, pattern, excluded_names = split_listing_subject(listing.subject)
        directory = site_mapper.to_path(directory) or ""
        names = select_listed_names(self._names.get(directory, ()), pattern, excluded_names)
        if pattern in MODULE_SEARCH_PATTERNS:
            names = {name for name in names if self._is_module(f"{directory}/{name}")}
        missing = names and names.difference(
            list_directory(directory), view.assumed_entries.get(directory, ())
        )
        if missing:
            return os.path.join(directory, min(missing))
        # Without its names, only the digest shows that this site has all entries of the author's listing.
        for unnamed in (
            self._unnamed_listings.get(directory, ()) if pattern not in MODULE_SEARCH_PATTERNS else ()
        ):
            if not _has_listed_entries(directory, unnamed.observation, view):
                return os.path.join(directory, split_listing_subject(unnamed.observation.subject)[1])
        # A bundle may have only the digest of a listing, which still shows that it was not empty.
        patterns = self._listed_patterns.get(directory)
        if patterns and listing.state == ABSENT and pattern not in MODULE_SEARCH_PATTERNS:
            entries = list_directory(directory)
            if not any(
                select_listed_names(entries, item, excluded_names)
                for item in patterns & {pattern} or patterns
            ):
                return os.path.join(directory, min(patterns & {pattern} or patterns))
        return self._find_absent_directory(directory, pattern) if listing.state == ABSENT else None

    def describe_unused_entries(
        self, listing: Observation, site_mapper: PathMapper, view: View
    ) -> str | None:
        """Describe the entries that `listing` may select at the author's site, whose run never saw them."""
        subject, pattern, _ = split_listing_subject(listing.subject)
        directory = site_mapper.to_path(subject) or ""
        if pattern in MODULE_SEARCH_PATTERNS or _is_accepted(directory, view):
            return None
        if any(_is_subpattern(pattern, item) for item in self._author_patterns.get(directory, ())):
            return None
        parent, selector = directory, pattern
        while parent.strip("/") and parent not in self._absent_paths and not os.path.exists(parent):
            parent, name = os.path.split(parent)
            selector = glob.escape(name)
        if parent == directory and any(
            path == directory and item.may_match(pattern) for path, item in self._partial_directories
        ):
            entries = "entries"
        elif parent in self._unseen_directories:
            return (
                f"it lists {os.path.join(directory, pattern)}, and the export did not find {parent}, so the "
                "author's other entries are unknown. Ask for an export from the notebook's directory"
                + _describe_acceptance(directory)
            )
        elif shapes := self._find_absent_shapes(parent, selector):
            entries = f"entries such as {os.path.join(parent, format_shape(shapes[0]))}"
        else:
            return None
        return (
            f"it lists {os.path.join(directory, pattern)}, and the author has {entries} that the exported "
            f"run did not use. Provide those, or narrow the pattern{_describe_acceptance(directory)}"
        )

    def describe_probed_entry(self, path: str, view: View) -> str | None:
        """Describe the unused entry of the author's that may be or hold `path`, which work found absent.

        A `path` that exists by now passes, so that the guard of a new output does. So do the probes of
        every import for a local module, and that of matplotlib for its configuration.
        """
        if path.endswith((*_MODULE_SUFFIXES, f"/{MATPLOTLIB_FILE_NAME}")):
            return None
        entry = None
        for item in (path, *iterate_ancestors(path)):
            # An absent directory of the author's may have unused entries too.
            if os.path.lexists(item) or (item in self._names and item not in self._absent_paths):
                break
            if item in self._absent_paths or item in self._output_paths:
                return None
            entry = item
        if entry is None or _is_accepted(path, view):
            return None
        directory, name = os.path.split(entry)
        if name in self._names.get(directory, ()) or not (
            any(self._find_absent_shapes(directory, glob.escape(shape)) for shape in count_shapes([name]))
            or any(path == directory and item.may_have_name(name) for path, item in self._partial_directories)
            or (
                directory in self._unseen_directories
                and count_shapes([name]).keys() & count_shapes(self._names.get(directory, ()))
            )
        ):
            return None
        return (
            f"it looks for {path}, and {name} may be one of the author's entries that the exported "
            f"run did not use. Provide those{_describe_acceptance(directory)}"
        )

    def _find_absent_shapes(self, directory: str, pattern: str) -> list[str]:
        """Return the shapes that `pattern` may select, and of which this site has fewer unused entries."""
        counts = self._unused_shapes.get(directory, {})
        if not (shapes := select_shapes(counts, pattern)):
            return []
        known_names = {*self._names.get(directory, ()), *self._known_names.get(directory, ())}
        present_counts = count_shapes(list_directory(directory).keys() - known_names)
        return [shape for shape in shapes if present_counts.get(shape, 0) < counts[shape]]

    def _find_absent_directory(self, directory: str, pattern: str) -> str | None:
        """Return the absent input that is or holds `directory`, unless the author's listing was empty."""
        if (
            self._empty_listings is None
            or pattern in MODULE_SEARCH_PATTERNS
            or (directory, pattern) in self._empty_listings
        ):
            return None
        for path in (directory, *iterate_ancestors(directory)):
            if path in self._absent_paths or os.path.exists(path):
                break
            if os.path.basename(path) in self._names.get(os.path.dirname(path), ()):
                return path
        return None

    @cached_property
    def _names(self) -> dict[str, set[str]]:
        names = group_by_directory(filter(None, map(self._mapper.to_path, self._subjects)))
        return {directory or "/": items for directory, items in names.items()}

    @cached_property
    def _stores(self) -> set[str | None]:
        return set(map(self._mapper.to_path, find_zarr_directories(self._subjects)))

    def _is_module(self, path: str) -> bool:
        """Return whether `path` is a module, or a directory that has one at any depth."""
        names = self._names.get(path, ())
        return path.endswith(_MODULE_SUFFIXES) or any(self._is_module(f"{path}/{name}") for name in names)

    def _is_incomplete_store(self, directory: str) -> bool:
        if directory not in self._stores or directory in self._complete_stores:
            return False
        if self._is_complete(directory):
            self._complete_stores.add(directory)
        return directory not in self._complete_stores

    def _is_complete(self, directory: str) -> bool:
        names = self._names.get(directory)
        return not names or (
            names.issubset(list_directory(directory))
            and all(self._is_complete(f"{directory}/{name}") for name in names)
        )


def _has_listed_entries(directory: str, listing: Observation, view: View) -> bool:
    """Return whether `directory` matches `listing`, without up to MAX_ADDED_ENTRY_COUNT newest entries."""
    _, pattern, excluded_names = split_listing_subject(listing.subject)
    entries = list_directory(directory) | view.assumed_entries.get(directory, {})
    if hash_listing(entries, pattern, excluded_names) == listing.state:
        return True
    names = select_listed_names(entries, pattern, excluded_names)
    versions = [(status.st_ctime_ns, name) for name in names if (status := get_status(f"{directory}/{name}"))]
    for _, name in heapq.nlargest(MAX_ADDED_ENTRY_COUNT, versions):
        del entries[name]
        if hash_listing(entries, pattern, excluded_names) == listing.state:
            return True
    return False


def _list_accepted(view: View) -> list[str]:
    return list(filter(None, view.environ.get(ACCEPTED_INPUTS_VARIABLE, "").split(":")))


def _is_accepted(path: str | None, view: View) -> bool:
    trees = {os.path.normpath(os.path.join(view.directory, item)) for item in _list_accepted(view)}
    return is_covered(path or "", trees)


def _describe_acceptance(name: str) -> str:
    return f". To accept what this site has, add {name} to {ACCEPTED_INPUTS_VARIABLE}"


def _is_subpattern(pattern: str, other_pattern: str) -> bool:
    """Return True only if `other_pattern` selects every name that `pattern` does."""
    example = re.sub(r"[*?]|\[!?.[^]]*]", "\0", pattern)
    if example != pattern and re.search(r"[?[]", other_pattern):
        return pattern == other_pattern
    return other_pattern not in MODULE_SEARCH_PATTERNS and fnmatch.fnmatchcase(example, other_pattern)


def select_searches(observations: Iterable[Observation]) -> list[Observation]:
    """Return the `observations` that `Assumptions.find_missed_inputs` can report."""
    return [
        item
        for item in observations
        if item.kind in (ObservationKind.LISTING, ObservationKind.METADATA, ObservationKind.LINK)
        or item.kind in READER_KINDS
        or (item.kind is ObservationKind.PROBE and item.state == ABSENT)
        or is_failed_request(item)
    ]
