"""Checks recorded observations against the present state of one view."""

import os
from collections.abc import Callable, Iterable

from recell.formats.digest import Buffer, hash_parts
from recell.formats.errors import InvalidInputError
from recell.formats.trace import Observation, ObservationKind, View
from recell.tracing.binaries import list_shared_libraries
from recell.tracing.environment_variables import get_variable_state
from recell.tracing.file_digests import FileDigests, map_file_operation
from recell.tracing.file_states import (
    ABSENT,
    get_directory_signature,
    get_metadata_state,
    get_probe_state,
    get_status,
    hash_listing,
    list_directory,
    read_link,
)
from recell.tracing.identity import hash_location, observe_identity
from recell.tracing.library_inputs import (
    LIBRARY_KINDS,
    VARIABLE_KINDS,
    LibraryInputs,
    find_binaries,
    pack_observations,
    unpack_observations,
)
from recell.tracing.paths import NOTEBOOK_ROOT, PathMapper, format_subject, split_listing_subject
from recell.tracing.programs import find_program
from recell.tracing.scope import suspend_tracing
from recell.tracing.signatures import (
    MIN_PARALLEL_RECORD_SIZE,
    decode_unproven_observations,
    skip_untouched_files,
)
from recell.tracing.urls import VersionUnavailableError, fetch_version, get_url

# The state of an input that cannot be examined. It equals no recorded state.
_UNAVAILABLE = b"unavailable"
_CONTENT_KINDS = (ObservationKind.FILE, ObservationKind.PROGRAM)


class Validator:
    """Blocking and batched. It caches no file state, so every call sees the present one.

    An `assumed` observation counts as unchanged where its input is absent; `used_assumptions`
    collects those that did.
    """

    def __init__(self, view: View, digests: FileDigests, assumed: Iterable[Observation] = ()) -> None:
        self.used_assumptions: set[Observation] = set()
        self._view = view
        self._digests = digests
        self._mapper = PathMapper(view)
        self._libraries = LibraryInputs(view)
        self._assumed_states: dict[tuple[ObservationKind, str], list[bytes]] = {}
        for item in assumed:
            self._assumed_states.setdefault((item.kind, item.subject), []).append(item.state)

    def find_changes(self, observations: Iterable[Observation]) -> list[Observation]:
        """Return the distinct `observations` that no longer hold or cannot be checked."""
        observations = list(observations)
        self._digests.add_observations(observations)
        with suspend_tracing():
            unproven = list(dict.fromkeys(skip_untouched_files(observations, self._mapper.root_directories)))
            if not unproven:
                return []
            files = [item for item in unproven if item.kind in _CONTENT_KINDS]
            others = [item for item in unproven if item.kind not in _CONTENT_KINDS]
            states = self._get_content_states(files) + map_file_operation(self._get_state, others)
        pairs = zip(files + others, states, strict=True)
        return [
            item for item, state in pairs if state != item.state and not self._apply_assumption(item, state)
        ]

    def find_record_changes(self, frames: list[Buffer], on_wait: Callable[[], object]) -> list[Observation]:
        """As `find_changes`, for an encoded record. `on_wait` is called while subprocesses check it."""
        if len(frames[0]) >= MIN_PARALLEL_RECORD_SIZE:
            self._digests.add_record(frames)
        return self.find_changes(decode_unproven_observations(frames, self._mapper.root_directories, on_wait))

    def observe_again(self, changes: list[Observation]) -> list[Observation]:
        """Return, for each of `changes`, the observation of the same input that holds in this view."""
        files = [item for item in changes if item.kind in _CONTENT_KINDS]
        others = [item for item in changes if item.kind not in _CONTENT_KINDS]
        with suspend_tracing():
            states = self._get_content_states(files) + map_file_operation(self._get_state, others)
        present = {}
        for item, state in zip(files + others, states, strict=True):
            assumed = state in (ABSENT, _UNAVAILABLE) and self._assumed_states.get((item.kind, item.subject))
            present[item] = Observation(item.kind, item.subject, assumed[0] if assumed else state)
        return [present[item] for item in changes]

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
                return f"{format_subject(os.path.join(directory, pattern))} listing"
            case ObservationKind.LINK:
                return f"{format_subject(subject)} link target"
            case ObservationKind.METADATA:
                return f"{format_subject(subject)} {_get_field(observation).split('_')[1]}"
            case ObservationKind.IDENTITY:
                return subject
            case ObservationKind.PROGRAM:
                return f"program {subject}"
            case ObservationKind.ENVIRONMENT_VARIABLE:
                return f"environment variable {subject}"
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
        digests = [version.digest for version in self._digests.get_versions(paths) if version]
        return hash_parts(*digests) if digests else ABSENT

    def _find_member_changes(self, observation: Observation) -> list[Observation]:
        with suspend_tracing():
            return [item for item in unpack_observations(observation) if self._get_state(item) != item.state]

    def _get_content_states(self, observations: list[Observation]) -> list[bytes]:
        paths = [self._find_file(item) or "" for item in observations]
        return [
            version.digest if version else _UNAVAILABLE if os.path.exists(path) else ABSENT
            for path, version in zip(paths, self._digests.get_versions(paths), strict=True)
        ]

    def _find_file(self, observation: Observation) -> str | None:
        if observation.kind == ObservationKind.PROGRAM:
            return find_program(observation.subject, self._view.environ)
        return self._mapper.to_path(observation.subject)

    def _get_state(self, observation: Observation) -> bytes:
        kind, subject = observation.kind, observation.subject
        try:
            match kind:
                case ObservationKind.PROBE:
                    return get_probe_state(get_status(self._mapper.require_path(subject)))
                case ObservationKind.LISTING:
                    directory, pattern, excluded_names = split_listing_subject(subject)
                    path = self._mapper.require_path(directory)
                    if observation.signature and observation.signature == get_directory_signature(path):
                        return observation.state
                    return hash_listing(list_directory(path), pattern, excluded_names)
                case ObservationKind.LINK:
                    return read_link(self._mapper.require_path(subject))
                case ObservationKind.ENVIRONMENT_VARIABLE:
                    return get_variable_state(subject, self._view.environ)
                case ObservationKind.METADATA:
                    status = get_status(self._mapper.require_path(subject))
                    return get_metadata_state(status, _get_field(observation))
                case ObservationKind.IDENTITY:
                    return observe_identity(subject, self._view).state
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
                    return self._libraries.get_state(kind, subject)
                case _:
                    return fetch_version(subject, kind == ObservationKind.URL_LISTING).encode()
        except (OSError, InvalidInputError, VersionUnavailableError):
            return _UNAVAILABLE

    def _apply_assumption(self, observation: Observation, state: bytes) -> bool:
        assumed_states = self._assumed_states.get((observation.kind, observation.subject), ())
        if state in (ABSENT, _UNAVAILABLE) and observation.state in assumed_states:
            self.used_assumptions.add(observation)
            return True
        return False


def _get_field(observation: Observation) -> str:
    return observation.state.partition(b"=")[0].decode()
