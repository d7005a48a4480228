"""Turns an access log into observations: hashes the inputs, rechecks them and makes paths root-relative."""

import contextlib
import os
import re
import time
from collections.abc import Iterable, Sequence

import msgspec

from recell.formats.digest import Buffer
from recell.formats.file_locks import open_preserving_locks
from recell.formats.trace import EffectKind, Observation, ObservationKind, View
from recell.formats.volatility import VolatileKind, VolatileReason
from recell.tracing.dates.readings import observe_date
from recell.tracing.environment.library_graph import resolve_providers
from recell.tracing.environment.library_inputs import PROGRAM_PREFIX, SOURCE_PREFIX, LibraryInputs
from recell.tracing.environment.programs import find_program, find_variable_subjects, uses_location
from recell.tracing.environment.variables import get_variable_state
from recell.tracing.files.delegation import MIN_SHARD_LENGTH
from recell.tracing.files.digests import FileDigests
from recell.tracing.files.hashing import FileVersion
from recell.tracing.files.signatures import get_change_time
from recell.tracing.files.snapshot import FileSnapshot
from recell.tracing.locations.paths import (
    HOME_ROOT,
    NOTEBOOK_ROOT,
    PathMapper,
    format_subject,
    iterate_ancestors,
    make_listing_subject,
    split_listing_subject,
)
from recell.tracing.observations.identity import hash_location, observe_identity
from recell.tracing.observations.urls import find_mutable_urls, is_immutable_peer
from recell.tracing.observations.validation import Validator
from recell.tracing.recording.access_log import AccessLog, Note, NoteKind, Write
from recell.tracing.scope import suspend_tracing

_SEARCH_BLOCK_SIZE = 2**20
_URL_KINDS = {NoteKind.URL: ObservationKind.URL, NoteKind.URL_LISTING: ObservationKind.URL_LISTING}


class Trace(msgspec.Struct):
    """What one cell or task read and wrote. The paths of `writes` are subjects.

    Work with `volatile_reasons` must not be indexed. The next four fields are those of AccessLog, with
    subjects for the new paths and temporary trees. `changed_inputs` changed after the work opened them.
    """

    observations: list[Observation] = []
    writes: list[Write] = []
    volatile_reasons: list[VolatileReason] = []
    knows_location: bool = False
    derived_paths: dict[str, str] = {}
    new_paths: set[str] = set()
    temporary_trees: set[str] = set()
    changed_inputs: list[str] = []


def resolve_trace(
    log: AccessLog | None,
    view: View,
    digests: FileDigests,
    outputs: Sequence[Buffer] | None = None,
    mapper: PathMapper | None = None,
) -> Trace:
    """Return the trace of `log`, which was recorded under `view` on this machine.

    An input that changed after the work opened it makes the work volatile. Work that made a path
    absolute depends on the notebook's location, unless its serialized `outputs` are given and do
    not contain that location. The tasks of one lease may share a `mapper` of `view`.
    """
    if log is None:
        return Trace()
    with suspend_tracing():
        return _Resolver(log, view, digests, mapper or PathMapper(view)).resolve_log(outputs)


def name_path(path: str, log: AccessLog, view: View) -> list[str]:
    """Return the subjects under which the trace of `log` has the absolute `path`."""
    return _Resolver(log, view, FileDigests(), PathMapper(view)).list_subjects(path)


def is_written(texts: Iterable[str], writes: Iterable[Write]) -> bool:
    """Return whether a written file or the target of a new link contains one of `texts`."""
    patterns = list(map(os.fsencode, texts))
    for write in writes:
        if write.kind is EffectKind.SYMLINK and any(item in os.fsencode(write.source) for item in patterns):
            return True
        if write.kind is EffectKind.WRITE:
            with contextlib.suppress(OSError), open_preserving_locks(write.source) as file:
                data = b""
                while block := file.read(_SEARCH_BLOCK_SIZE):
                    data = data[-max(map(len, patterns)) :] + block
                    if any(item in data for item in patterns):
                        return True
    return False


def observe_location(view: View, root: str = NOTEBOOK_ROOT) -> Observation:
    directory = os.fsencode(view.directory) if root == NOTEBOOK_ROOT else b""
    return Observation(ObservationKind.LOCATION, root, hash_location(view, root), directory)


def create_changed_input_reason(subject: str) -> VolatileReason:
    return VolatileReason(format_subject(subject), VolatileKind.CHANGED_INPUT)


def _is_version_read(item: Observation, version: FileVersion) -> bool:
    """Return whether `version` is the one whose signature, and perhaps digest, `item` took at the open.

    MooseFS may still advance the modification time of a new file after its writer has closed it.
    """
    if item.state:
        return item.state == version.digest and get_change_time(item.signature) == get_change_time(
            version.signature
        )
    return version.signature.startswith(item.signature)


class _Resolver:
    def __init__(self, log: AccessLog, view: View, digests: FileDigests, mapper: PathMapper) -> None:
        self._log = log
        self._view = view
        self._digests = digests
        self._mapper = mapper
        self._reasons = list(log.volatile_reasons)
        self._changed_inputs: list[str] = []

    def resolve_log(self, outputs: Sequence[Buffer] | None) -> Trace:
        log, view = self._log, self._view
        observations = [*self._resolve_contents(), *self._resolve_metadata(), *self._resolve_urls()]
        observations += self._resolve_libraries(observations)
        names = {note.subject for note in log.notes if note.kind == NoteKind.VARIABLE}
        read_paths = (item.subject for item in log.inputs if item.kind is ObservationKind.FILE)
        observations += [
            Observation(ObservationKind.ENVIRONMENT_VARIABLE, name, get_variable_state(name, view.environ))
            for name in names | find_variable_subjects(log.commands, read_paths)
        ]
        observations += [
            observe_identity(note.subject, view) for note in log.notes if note.kind == NoteKind.IDENTITY
        ]
        observations += {
            (item.subject, item.state): item  # The first reading of each date.
            for item in sorted(
                (observe_date(note.subject, note.detail) for note in log.notes if note.kind == NoteKind.DATE),
                reverse=True,
            )
        }.values()
        if self._depends_on_location(outputs):
            observations.append(observe_location(view))
        self._reasons += [
            VolatileReason(format_subject(self._to_subject(path)), VolatileKind.MODIFIED_FILE)
            for path in log.modified_in_place
        ]
        # Several host names can share an address, so a connection alone does not tell which one was used.
        texts = [argument for command in log.commands for argument in command]
        texts += [note.subject for note in log.notes if note.kind == NoteKind.NATIVE_URL]
        names_other_url = bool(log.connections and find_mutable_urls(texts, view.immutable_url_prefixes))
        self._reasons += [
            VolatileReason(
                f"used the network ({address}:{port})" if port else f"connected to {address}",
                VolatileKind.EXTERNAL_ACCESS,
            )
            for address, port in sorted(log.connections)
            if names_other_url or not is_immutable_peer(address, port, view.immutable_url_prefixes)
        ]
        writes = []
        for write in log.writes:
            subject = self._to_subject(write.path)
            if write.kind is EffectKind.WRITE and not os.path.isfile(write.source):
                description = f"wrote {format_subject(subject)}, which was removed before it was saved"
                self._reasons.append(VolatileReason(description, VolatileKind.EXTERNAL_ACCESS))
            else:
                writes.append(msgspec.structs.replace(write, path=subject))
        return Trace(
            sorted(observations),
            writes,
            self._reasons,
            log.knows_location,
            log.derived_paths,
            {subject for path in log.new_paths for subject in (path, self._to_subject(path))},
            set(map(self._to_subject, log.temporary_trees)),
            self._changed_inputs,
        )

    def _resolve_contents(self) -> list[Observation]:
        observations, files = [], []
        for item in self._log.inputs:
            if item.kind == ObservationKind.FILE:
                files.append((item, self._to_subject(item.subject), item.subject))
            elif item.kind == ObservationKind.PROGRAM:
                if path := find_program(item.subject, self._view.environ):
                    files.append((item, item.subject, path))
                else:
                    observations.append(item)
        if (delay := self._log.recheck_time - time.monotonic()) > 0:
            time.sleep(delay)
        rehashed = {path: item.signature for item, _, path in files if path in self._log.rehashed_paths}
        opened_digests = {path: item.state for item, _, path in files if path in rehashed}
        versions = self._digests.hash_files(rehashed, opened_digests) if rehashed else {}
        if remaining := {
            path: b"" if item.state else item.signature for item, _, path in files if not versions.get(path)
        }:
            versions |= self._get_versions(remaining)
        for item, subject, path in files:
            version = versions[path]
            if version and _is_version_read(item, version):
                signature = version.signature if version.is_settled else b""
                subjects = (
                    self.list_subjects(item.subject) if item.kind == ObservationKind.FILE else [subject]
                )
                observations += [Observation(item.kind, name, version.digest, signature) for name in subjects]
            else:
                self._changed_inputs.append(subject)
                self._reasons.append(create_changed_input_reason(subject))
        return observations

    def _get_versions(self, signatures: dict[str, bytes]) -> dict[str, FileVersion | None]:
        """Return the present version of each file. `signatures` are those that the work saw, or empty."""
        if all(signatures.values()) and self._digests.is_cheaper_to_read(signatures):
            return self._digests.hash_files(signatures)
        # Workers can check the many inputs of a cell. A client checks the directories of a task's inputs.
        files = (
            FileSnapshot(self._digests, awaits_timestamps=False)
            if len(signatures) >= MIN_SHARD_LENGTH
            else self._digests
        )
        return dict(zip(signatures, files.get_versions(list(signatures)), strict=True))

    def _resolve_metadata(self) -> list[Observation]:
        observations = []
        for item in self._log.inputs:
            if item.kind == ObservationKind.LISTING:
                path, pattern, excluded_names = split_listing_subject(item.subject)
                observations += [
                    Observation(
                        item.kind,
                        make_listing_subject(subject, pattern, excluded_names),
                        item.state,
                        item.signature,
                    )
                    for subject in self.list_subjects(path)
                ]
            elif item.kind in (ObservationKind.PROBE, ObservationKind.LINK, ObservationKind.METADATA):
                observations += [
                    Observation(item.kind, subject, item.state)
                    for subject in self.list_subjects(item.subject)
                ]
        return observations

    def _resolve_urls(self) -> list[Observation]:
        return [
            Observation(_URL_KINDS[note.kind], note.subject, note.detail.encode())
            for note in self._log.notes
            if note.kind in _URL_KINDS
        ]

    def _resolve_libraries(self, observations: list[Observation]) -> list[Observation]:
        """Observe what the work searched the installation for, and the inputs of its binaries."""
        if not observations and not self._log.notes:
            return []
        notes = (note for note in self._log.notes if note.kind == NoteKind.LIBRARY_INPUT)
        subjects = {(ObservationKind[note.detail], note.subject) for note in notes}
        for note in self._log.notes:
            if note.kind == NoteKind.SUBPROCESS_IMPORT:
                subjects.add((ObservationKind.MODULE, note.subject))
                subjects.add((ObservationKind.BINARY_VARIABLES, SOURCE_PREFIX + note.subject))
        subjects = set(resolve_providers(subjects))
        programs = {command[0] for command in self._log.commands}
        names = {*map(os.path.basename, programs), *map(self._to_subject, programs)}
        binaries = {subject for kind, subject in subjects if kind is ObservationKind.BINARY_VARIABLES}
        for item in observations:
            if item.kind is ObservationKind.PROGRAM and item.subject in names:
                binaries.add(PROGRAM_PREFIX + item.subject)
            elif item.kind is ObservationKind.FILE and (item.subject in names or ".so" in item.subject[-12:]):
                binaries.add(item.subject)
        if not subjects and not binaries:
            return []
        subjects.update((ObservationKind.BINARY_VARIABLES, subject) for subject in binaries)
        hash_libraries = Validator(self._view, self._digests).hash_shared_libraries
        return LibraryInputs(self._view).observe_subjects(subjects) + [
            Observation(ObservationKind.SHARED_LIBRARIES, subject, hash_libraries(subject))
            for subject in binaries
            if not subject.startswith(SOURCE_PREFIX)
        ]

    def _depends_on_location(self, outputs: Sequence[Buffer] | None) -> bool:
        if Note(NoteKind.LOCATION) in self._log.notes:
            return True
        if any(len(self.list_subjects(write.path)) > 1 for write in self._log.writes):
            return True
        if uses_location(self._log.commands):
            return True
        names = [note.subject for note in self._log.notes if note.kind == NoteKind.ABSOLUTE_PATH]
        if not names:
            return False
        location = re.compile(b"|".join(re.escape(os.fsencode(name)) for name in names))
        return outputs is None or any(map(location.search, outputs)) or is_written(names, self._log.writes)

    def list_subjects(self, path: str) -> list[str]:
        """Return two subjects for a path that may be a literal, derived from a root, or both."""
        subject = self._to_subject(path)
        if path in self._log.dual_paths and subject.partition("/")[0] in (NOTEBOOK_ROOT, HOME_ROOT):
            return [subject, path]
        if self._log.knows_location and subject == path and path in self._log.literal_paths:
            return [subject, self._mapper.to_subject(path)]
        return [subject]

    def _to_subject(self, path: str) -> str:
        anchors = self._log.anchors
        keys = [path, path + "/", *(parent + "/" for parent in iterate_ancestors(path))] if anchors else []
        subject = self._mapper.to_subject(path, next(filter(None, map(anchors.get, keys)), ""))
        return (
            path if path in self._log.literal_paths and subject.startswith(NOTEBOOK_ROOT + "/") else subject
        )
