"""Checks recorded observations against the present state of one view."""

import errno
import functools
import itertools
import os
from collections.abc import Callable, Iterable, Sequence
from concurrent.futures import ThreadPoolExecutor
from typing import TypeVar

import msgspec

from recell.fingerprint.binaries import list_shared_libraries
from recell.formats.cached_property import cached_property
from recell.formats.content import Content, ContentStore, get_size
from recell.formats.digest import Buffer, hash_parts
from recell.formats.errors import InvalidInputError
from recell.formats.idle_work import run_idle_work
from recell.formats.records import decode_record
from recell.formats.trace import Observation, ObservationKind, View
from recell.tracing.dates.readings import get_date_state
from recell.tracing.environment.library_inputs import (
    LIBRARY_KINDS,
    VARIABLE_KINDS,
    LibraryInputs,
    find_binaries,
    pack_observations,
    unpack_observations,
)
from recell.tracing.environment.programs import find_program
from recell.tracing.environment.variables import get_variable_state, withheld_variables
from recell.tracing.files.checks import UNAVAILABLE, convert_to_probe_state, make_listing_path
from recell.tracing.files.delegation import MIN_SHARD_LENGTH
from recell.tracing.files.digests import FileDigests
from recell.tracing.files.local_records import (
    MIN_PARALLEL_RECORD_SIZE,
    decode_unproven_observations,
)
from recell.tracing.files.mounts import get_mount_table
from recell.tracing.files.record_checks import MIN_DELEGATED_RECORD_SIZE
from recell.tracing.files.snapshot import FileSnapshot
from recell.tracing.files.states import (
    ABSENT,
    SITE_FIELDS,
    get_directory_signature,
    get_metadata_state,
    hash_listing,
    list_directory,
    matches_probe_state,
    read_link,
)
from recell.tracing.files.status import StatusReader
from recell.tracing.files.threads import map_file_operation
from recell.tracing.locations.paths import (
    MODULE_SEARCH_PATTERNS,
    NOTEBOOK_ROOT,
    PathMapper,
    format_subject,
    split_listing_subject,
    strip_selector,
)
from recell.tracing.observations.assumptions import Assumptions
from recell.tracing.observations.identity import WHOLE_GLOBALS, hash_location, observe_identity
from recell.tracing.observations.sealed_urls import open_subject
from recell.tracing.observations.site_fields import is_equivalent_mode
from recell.tracing.observations.urls import (
    UnverifiableResponseError,
    VersionUnavailableError,
    fetch_version,
    get_url,
    is_output_subject,
)
from recell.tracing.observations.withheld import LIBRARY_READER_KINDS, add_withheld_variables
from recell.tracing.outputs.accounts import AccountError, find_denied_input, is_foreign
from recell.tracing.recording.access_log import NoteKind
from recell.tracing.scope import add_note, suspend_tracing

_CONTENT_KINDS = (ObservationKind.FILE, ObservationKind.PROGRAM)
_STAMPED_KINDS = frozenset({*_CONTENT_KINDS, ObservationKind.PROBE})
_SAMPLE_COUNT = 16
# Unlike UNAVAILABLE, an import does not take this state for an absent input.
_UNVERIFIABLE_VERSION = b"unverifiable version"

T = TypeVar("T")


class Validator:
    """Blocking and batched. The states of files are those of `files`, or the present ones for a FileDigests.

    An `assumed` observation counts as unchanged where its input is absent; `used_assumptions`
    collects those that did. A cell's observation that lacked an assumed input counts as changed.
    `date_readings` collects the observations of the date that were checked.
    A WHOLE_GLOBALS observation holds only if the caller has set `globals_digest` to that of its task.
    """

    def __init__(
        self, view: View, files: FileSnapshot | FileDigests, assumed: Assumptions | None = None
    ) -> None:
        self.used_assumptions: set[Observation] = set()
        self.date_readings: list[Observation] = []
        self.globals_digest = b""
        self._view = view
        self._files = (
            files if isinstance(files, FileSnapshot) else FileSnapshot(files, awaits_timestamps=False)
        )
        self._reader = StatusReader()
        self._mapper = PathMapper(view)
        self._libraries = LibraryInputs(view)
        self._assumptions = assumed or Assumptions()

    def find_changes(self, observations: Iterable[Observation]) -> list[Observation]:
        """Return the distinct `observations` that no longer hold or cannot be checked."""
        observations = list(observations)
        if is_foreign(self._view.account):
            self._require_access(observations)
        self._files.digests.add_observations(observations)
        states = self._find_changed_states(observations)
        self.used_assumptions.update(assumed_files := set(self._assumptions.select_absent_files(states)))
        changes = (
            itertools.filterfalse(assumed_files.__contains__, states)
            if len(assumed_files) < len(states)
            else ()
        )
        return [item for item in changes if not self._apply_assumption(item, states[item])]

    def start_record_checks(self, records: Iterable[Content], store: ContentStore) -> None:
        """Have workers begin to check the large ones of `records`, which cell lookups are likely to need."""
        self._files.start_record_checks(filter(self._is_delegated, records), self._mapper, store)

    def find_record_changes(
        self, record: Content, store: ContentStore, on_wait: Callable[[], object]
    ) -> list[Observation]:
        """As `find_changes`, for a cell's `record`. `on_wait` is called while other processes check it."""
        self._libraries = LibraryInputs(self._view, self._files.package_edits)

        def load_observations() -> list[Observation]:
            return self._files.tables.load_tables(store, [record])[0].decode_observations()

        unproven = None
        if self._is_delegated(record):
            unproven = _call_while_waiting(
                lambda: self._files.find_unproven_observations(record, self._mapper, store),
                on_wait,
            )
        if unproven is None:
            changes = self._check_record(store.get([record])[0], on_wait)
        else:
            self._files.digests.add_record(load_observations, get_size(record))
            changes = self.find_changes(unproven)
        if changes or not self._assumptions:
            return changes
        return list(self._assumptions.find_missed_inputs(load_observations(), self._view))

    def _is_delegated(self, record: Content) -> bool:
        return get_size(record) >= MIN_DELEGATED_RECORD_SIZE and not is_foreign(self._view.account)

    def _check_record(self, frames: list[Buffer], on_wait: Callable[[], object]) -> list[Observation]:
        decode_observations = functools.partial(decode_record, frames, list[Observation])
        if self._count_shared_files(frames):
            return _call_while_waiting(functools.partial(self.find_changes, decode_observations()), on_wait)
        if len(frames[0]) < MIN_PARALLEL_RECORD_SIZE:
            return self.find_changes(decode_observations())
        self._files.digests.add_record(decode_observations, len(frames[0]))
        return self.find_changes(decode_unproven_observations(frames, self._mapper.root_directories, on_wait))

    def observe_again(self, changes: list[Observation]) -> list[Observation]:
        """Return, for each of `changes`, the observation of the same input that holds in this view."""
        states, present = self._find_changed_states(changes), []
        for item in changes:
            state = states.get(item, item.state)
            assumed = self._list_assumed_states(item, state)
            present.append(Observation(item.kind, item.subject, assumed[0] if assumed else state))
        return present

    def describe_change(self, observation: Observation) -> str:
        """Return a short phrase for a changed observation, such as "data/1998.nc content"."""
        kind, subject = observation.kind, observation.subject
        match kind:
            case ObservationKind.FILE | ObservationKind.PROBE:
                with suspend_tracing():
                    is_present = os.path.exists(self._mapper.to_path(subject) or "")
                change = "content" if kind == ObservationKind.FILE else "size or type"
                change = "created" if observation.state == ABSENT else change
                return f"{format_subject(subject)} {change if is_present else 'missing'}"
            case ObservationKind.LISTING:
                directory, pattern, _ = split_listing_subject(subject)
                pattern = "*" if pattern in MODULE_SEARCH_PATTERNS else pattern
                return f"{format_subject(os.path.join(directory, pattern))} listing"
            case ObservationKind.LINK:
                return f"{format_subject(subject)} link target"
            case ObservationKind.METADATA:
                return f"{format_subject(subject)} {_get_field(observation).split('_')[1]}"
            case ObservationKind.IDENTITY:
                return subject
            case ObservationKind.DATE:
                return f"the date (was {observation.state.decode()})"
            case ObservationKind.PROGRAM:
                return f"program {subject}"
            case ObservationKind.ENVIRONMENT_VARIABLE:
                return f"environment variable {subject}"
            case ObservationKind.URL_LISTING if is_output_subject(subject):
                return f"output {get_url(subject)}"
            case ObservationKind.URL | ObservationKind.URL_LISTING:
                return f"{get_url(subject)} {'version' if kind == ObservationKind.URL else 'listing'}"
            case ObservationKind.LOCATION:
                return "absolute path of the " + (
                    "notebook directory" if subject == NOTEBOOK_ROOT else f"data root {subject}"
                )
            case ObservationKind.SHARED_LIBRARIES:
                return f"shared libraries of {format_subject(subject)}"
            case ObservationKind.LIBRARIES:
                return ", ".join(map(self.describe_change, self._find_member_changes(observation)))
        with suspend_tracing():
            return self._libraries.describe_change(observation)

    def hash_shared_libraries(self, subject: str) -> bytes:
        """Return the state of a SHARED_LIBRARIES observation."""
        paths = list_shared_libraries(find_binaries(subject, self._view), self._view.environ)
        digests = [version.digest for version in self._files.get_versions(paths) if version]
        return hash_parts(*digests) if digests else ABSENT

    def _require_access(self, observations: list[Observation]) -> None:
        """In a task under another account, raise AccountError if its user may not read an input."""
        with suspend_tracing():
            inputs = [
                Observation(item.kind, alias, item.state)
                for item in observations
                if (path := self._mapper.to_path(strip_selector(item.subject)))
                for alias in {path, os.path.realpath(path)}
            ]
            denied_path = find_denied_input(inputs, self._view.account)
        if denied_path:
            add_note(NoteKind.OWN_ACCOUNT, denied_path)
            raise AccountError(errno.EACCES, os.strerror(errno.EACCES), denied_path)

    def _count_shared_files(self, frames: list[Buffer]) -> int:
        """Estimate from a sample, because decoding a large record would delay the check of local files."""
        if not get_mount_table().has_shared_mounts:
            return 0
        items, reader = decode_record(frames, list[msgspec.Raw]), StatusReader()
        step = len(items) // _SAMPLE_COUNT + 1
        sample = [msgspec.msgpack.decode(item, type=Observation) for item in items[::step]]
        paths = self._find_paths([item for item in sample if item.kind in _STAMPED_KINDS])
        return sum(step for path in paths if reader.locate_directory(path.rpartition("/")[0])[1])

    def _find_member_changes(self, observation: Observation) -> list[Observation]:
        with suspend_tracing():
            return [item for item in unpack_observations(observation) if self._get_state(item) != item.state]

    def _find_changed_states(self, observations: list[Observation]) -> dict[Observation, bytes]:
        """Return the present state of each of `observations` that has another one."""
        with suspend_tracing():
            changes = self._find_changed_files([item for item in observations if item.kind in _STAMPED_KINDS])
            others = list(dict.fromkeys(item for item in observations if item.kind not in _STAMPED_KINDS))
            states = self._check_shared_listings(others)
            others = [item for item in others if item not in states]
            self._reader = self._files.get_reader()
            states.update(zip(others, map_file_operation(self._get_state, others), strict=True))
        return changes | {item: state for item, state in states.items() if state != item.state}

    def _check_shared_listings(self, observations: list[Observation]) -> dict[Observation, bytes]:
        """Return the states of the listings on shared mounts, if there are enough for the workers."""
        listings = [item for item in observations if item.kind is ObservationKind.LISTING]
        if len(listings) < MIN_SHARD_LENGTH or not get_mount_table().has_shared_mounts:
            return {}
        paths, reader = {}, StatusReader()
        for item in listings:
            subject, pattern, excluded_names = split_listing_subject(item.subject)
            directory = self._mapper.to_path(subject)
            if (
                directory
                and directory not in self._view.assumed_entries
                and reader.locate_directory(directory)[1]
            ):
                paths[item] = make_listing_path(directory, pattern, excluded_names)
        stamps = self._files.check_listings(list(paths.values()))
        return {item: stamps[path] for item, path in paths.items()}

    def _find_changed_files(self, observations: list[Observation]) -> dict[Observation, bytes]:
        """A task may have seen a file later than the snapshot did, so a new disagreement is checked again."""
        paths = self._find_paths(observations)
        remembered = self._files.select_remembered(paths)
        changes = self._compare_files(observations, paths)
        doubted = self._files.select_new_disagreements(changes)
        pairs = [
            pair for pair in zip(doubted, self._find_paths(doubted), strict=True) if pair[1] in remembered
        ]
        if pairs:
            self._files.discard_stamps(path for _, path in pairs)
            for item, _ in pairs:
                del changes[item]
            changes |= self._compare_files(*zip(*pairs, strict=True))
        return changes

    def _compare_files(
        self, observations: Sequence[Observation], paths: Sequence[str]
    ) -> dict[Observation, bytes]:
        unproven = [
            (item, path, stamp)
            for item, path, stamp in zip(observations, paths, self._files.get_stamps(paths), strict=True)
            if not stamp or stamp != item.signature
        ]
        files = {path: stamp for item, path, stamp in unproven if item.kind in _CONTENT_KINDS}
        versions = dict(zip(files, self._files.find_versions(list(files), list(files.values())), strict=True))
        states = {
            item: version.digest if (version := versions[path]) else UNAVAILABLE if stamp else ABSENT
            for item, path, stamp in unproven
            if item.kind in _CONTENT_KINDS
        }
        for item, path, stamp in unproven:
            if item.kind not in _CONTENT_KINDS:
                state = convert_to_probe_state(stamp) if path else UNAVAILABLE
                states[item] = item.state if matches_probe_state(item.state, state) else state
        return {item: state for item, state in states.items() if state != item.state}

    def _find_paths(self, observations: list[Observation]) -> list[str]:
        """Return the path of each of `observations`, or "" if it has none. Each directory is mapped once."""
        paths, directories, program_kind = [], dict[str, str](), ObservationKind.PROGRAM
        for item in observations:
            directory, _, name = item.subject.rpartition("/")
            if item.kind is program_kind:
                paths.append(find_program(item.subject, self._view.environ) or "")
            elif name in ("", ".", ".."):
                paths.append(self._mapper.to_path(item.subject) or "")
            else:
                if directory not in directories:
                    path = self._mapper.to_path(directory + "/")
                    directories[directory] = os.path.join(path or "", "")
                paths.append(directories[directory] and directories[directory] + name)
        return paths

    def _get_state(self, observation: Observation) -> bytes:
        kind, subject = observation.kind, observation.subject
        try:
            match kind:
                case ObservationKind.LISTING:
                    directory, pattern, excluded_names = split_listing_subject(subject)
                    path = self._mapper.require_path(directory)
                    signature = get_directory_signature(path, self._reader)
                    assumed_entries = self._view.assumed_entries.get(path, {})
                    if signature and not assumed_entries and signature == observation.signature:
                        return observation.state
                    if assumed_entries:
                        return hash_listing(assumed_entries | list_directory(path), pattern, excluded_names)
                    return self._files.digests.find_listing_state(path, signature, pattern, excluded_names)
                case ObservationKind.LINK:
                    return read_link(self._mapper.require_path(subject))
                case ObservationKind.ENVIRONMENT_VARIABLE:
                    return get_variable_state(subject, self._view.environ)
                case ObservationKind.METADATA:
                    status = self._reader.get_status(self._mapper.require_path(subject))
                    return get_metadata_state(status, _get_field(observation))
                case ObservationKind.IDENTITY if (kind, subject) == WHOLE_GLOBALS:
                    return self.globals_digest or UNAVAILABLE
                case ObservationKind.IDENTITY:
                    return observe_identity(subject, self._view).state
                case ObservationKind.DATE:
                    self.date_readings.append(observation)
                    return get_date_state(observation)
                case ObservationKind.LOCATION:
                    return hash_location(self._view, subject)
                case ObservationKind.SHARED_LIBRARIES:
                    return self.hash_shared_libraries(subject)
                case ObservationKind.LIBRARIES:
                    members = unpack_observations(observation)
                    return pack_observations(
                        [Observation(item.kind, item.subject, self._get_state(item)) for item in members]
                    ).state
                case _ if kind in VARIABLE_KINDS and observation.signature == self._libraries.signature:
                    return observation.state
                case _ if kind in LIBRARY_KINDS:
                    return self._libraries.get_present_state(observation)
                case _:
                    subject = open_subject(subject, self._view)
                    return fetch_version(subject, kind == ObservationKind.URL_LISTING).encode()
        except UnverifiableResponseError:
            return _UNVERIFIABLE_VERSION
        except (OSError, InvalidInputError, VersionUnavailableError):
            return UNAVAILABLE

    def _list_assumed_states(self, observation: Observation, state: bytes) -> list[bytes]:
        if observation.kind is ObservationKind.DATE and self._assumptions and self._lacks_imported_file:
            state = UNAVAILABLE  # Work that executed for another date would fail.
        is_metadata = observation.kind is ObservationKind.METADATA
        if self._view.namespace and is_metadata and _get_field(observation) in SITE_FIELDS:
            umask = self._view.account.umask if self._view.account else 0
            is_assumed = is_equivalent_mode(observation.state, state, umask) or self._lacks_imported_file
            return [observation.state] if is_assumed else []
        if (
            self._assumptions
            and withheld_variables
            and observation.kind in LIBRARY_READER_KINDS
            and state != UNAVAILABLE
        ):
            with suspend_tracing():
                return [
                    add_withheld_variables(
                        Observation(observation.kind, observation.subject, state), self._view
                    ).state
                ]
        return self._assumptions.list_states(observation, state, self._view, self._mapper)

    @cached_property
    def _lacks_imported_file(self) -> bool:
        """Whether work that executes again may fail for an absent input."""
        with suspend_tracing():
            return self._assumptions.has_absent_file(self._mapper) or any(
                self._get_state(item) in (ABSENT, UNAVAILABLE)
                for item in self._assumptions.list_url_observations()
            )

    def _apply_assumption(self, observation: Observation, state: bytes) -> bool:
        if observation.state in self._list_assumed_states(observation, state):
            self.used_assumptions.add(observation)
            return True
        return self._assumptions.omitted_outputs.is_absent(observation, state)


def _call_while_waiting(check: Callable[[], T], on_wait: Callable[[], object]) -> T:
    """Return `check()`, which mostly waits. This thread calls `on_wait` and does idle work meanwhile."""
    with ThreadPoolExecutor(1, "recell-validation") as pool:
        outcome = pool.submit(check)
        on_wait()
        run_idle_work(outcome.done)
        return outcome.result()


def _get_field(observation: Observation) -> str:
    return observation.state.partition(b"=")[0].decode()
