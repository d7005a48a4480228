"""The inputs of one cell or task: the first state that it saw of each path."""

import os
import stat
import time
from collections.abc import Callable, Collection

from recell.formats.trace import EffectKind, Observation, ObservationKind
from recell.formats.volatility import VolatileKind
from recell.tracing.environment.programs import uses_file_times
from recell.tracing.files.change_feed import (
    Event,
    FileOpened,
    PathChanging,
    PeerContacted,
    WorkEnded,
    append_event,
)
from recell.tracing.files.mounts import find_device_mount
from recell.tracing.files.states import (
    ABSENT,
    ABSENT_OR_DIRECTORY,
    ABSENT_OR_FILE,
    COPIED_MODE_FIELD,
    DIRECTORY,
    LIBRARY_TIME_FIELDS,
    get_directory_signature,
    get_file_id,
    get_library_field,
    get_metadata_state,
    get_probe_state,
    get_signature,
    get_status,
    guard_racy_read,
    hash_file_content,
    hash_listing,
    matches_probe_state,
    read_link,
    select_listed_names,
)
from recell.tracing.files.status import StatusReader
from recell.tracing.locations.paths import is_covered, is_utf8, make_listing_subject
from recell.tracing.outputs.output_set import OutputSet
from recell.tracing.outputs.overlay import Overlay
from recell.tracing.recording.access_log import AccessLog, NoteKind
from recell.tracing.recording.policy import PathPolicy
from recell.tracing.recording.tolerance import STRICT_CALLER, Caller, Tolerance

# If a write changes a file's times late, a signature does not prove what the work read. Inputs within these
# limits are hashed when they are opened and when the work ends. Beyond them, the last check awaits the times.
MAX_REHASHED_SIZE = 4 * 2**20
MAX_REHASHED_COUNT = 32


class InputSet:
    """A path that is among `outputs` is no input, and neither is any while `ignore_depth` is positive.

    `caller` is making the system call that is being recorded. `creation_modes` are the arguments with which
    the work created files, and it `has_set_attributes` if it changed any through a descriptor.
    """

    def __init__(self, policy: PathPolicy, overlay: Overlay, outputs: OutputSet, log: AccessLog) -> None:
        self.ignore_depth = 0
        self.on_read: Callable[[Observation], None] = lambda observation: None
        self.caller = STRICT_CALLER
        self.exclusive_directories: set[str] = set()
        self.creation_modes: set[int] = set()
        self.has_set_attributes = False
        self._policy, self._overlay, self._outputs, self._log = policy, overlay, outputs, log
        self._inputs: dict[tuple[ObservationKind, str], Observation] = {}
        self._listings: dict[tuple[str, str], Observation] = {}
        self._listed_names: dict[tuple[str, str], set[str]] = {}
        self._listing_signatures: dict[tuple[str, str], bytes] = {}
        self._opened_directories: set[str] = set()  # One listing takes several system calls.
        self._first_statuses: dict[str, os.stat_result] = {}
        # For each probed path, the only caller that probed it, or else STRICT_CALLER.
        self._probing_callers: dict[str, Caller] = {}
        # The Python sources that were probed after a program had started, by module name.
        self._probed_sources: dict[str, set[str]] = {}
        self._library_signatures: dict[str, bytes | None] = {}
        self._reader = StatusReader()
        self._rehashed_size = 0
        self._recheck_delay = 0.0
        outputs.on_change = lambda path: self._report_event(PathChanging(path) if path else PeerContacted())

    def add_probe(self, path: str) -> None:
        if self._probing_callers.setdefault(path, self.caller) is not self.caller:
            self._probing_callers[path] = STRICT_CALLER
        key = (ObservationKind.PROBE, path)
        directory, name = os.path.split(path)
        if self._log.commands and name.endswith(".py"):
            self._probed_sources.setdefault(name.partition(".")[0], set()).add(path)
        if directory in self._policy.program_directories:
            self.add_input(ObservationKind.PROGRAM, name)
        elif not (self._has_exact_probe(path) or self.has_read(path) or self._outputs.is_determined(path)):
            state = get_probe_state(self._get_input_status(path))
            if not self.ignore_depth and (state != DIRECTORY or not self._policy.contains_root(path)):
                self._inputs[key] = Observation(*key, state)
            # With another target, a dangling link could lead to an output.
            if state == ABSENT and self._outputs and (target := read_link(self._outputs.locate(path))):
                self.add_input(ObservationKind.LINK, path, target)

    def add_weak_probe(self, path: str, state: bytes) -> None:
        """Add a probe that has `state` if `path` matches that, and was not probed before."""
        was_probed = self._has_exact_probe(path)
        self.add_probe(path)
        if not was_probed:
            self._replace_probe_state(path, state)

    def weaken_probe(self, path: str, tolerance: Tolerance, state: bytes | None) -> None:
        """Give the probe of `path` the `state`, or drop it for None, if only `caller` has made it.

        `caller` must be about to change `path`. Unless it has `tolerance`, the probe stays as it is.
        """
        if tolerance in self.caller.tolerance and self._probing_callers.get(path) is self.caller:
            if state is None:
                self.discard_input(ObservationKind.PROBE, path)
            else:
                self._replace_probe_state(path, state)

    def add_bytecode_read(self, path: str) -> None:
        """Python opens the cached bytecode at `path` instead of a source that it has just probed."""
        for source in self._probed_sources.pop(os.path.basename(path).partition(".")[0], ()):
            self.add_read(source)

    def add_read(self, path: str) -> None:
        if self.has_read(path) or self._outputs.is_determined(path):
            return
        status = self._get_input_status(path)
        if status is None or stat.S_ISDIR(status.st_mode):
            self.add_probe(path)
        elif stat.S_ISREG(status.st_mode):
            digest = b"" if self.ignore_depth else self._guard_read(path, status)
            self.add_input(ObservationKind.FILE, path, digest, get_signature(status))
            self.on_read(Observation(ObservationKind.FILE, path, b"", get_signature(status)))
            if not find_device_mount(status.st_dev).is_local:
                self._report_event(FileOpened(path, get_signature(status)))
        else:
            self._log.mark_volatile(f"opened {path}, which is not a regular file")

    def add_library_file(self, path: str) -> None:
        """Make `path` an input unless the work changes it. It may be a credential, so it is no output."""
        if not self.ignore_depth and path not in self._library_signatures:
            self._library_signatures[path] = _read_file_signature(path)

    def add_directory_open(self, path: str) -> None:
        """Record that the next listing of `path` is a new one."""
        self._opened_directories.add(path)

    def add_listing(self, path: str, pattern: str = "*") -> None:
        is_new_listing, is_cleared = path in self._opened_directories, self._outputs.is_cleared(path)
        self._opened_directories.discard(path)
        is_repeated = (path, pattern) in self._listings
        if self.ignore_depth or ((is_repeated or is_cleared) and not is_new_listing):
            return
        try:
            signature = get_directory_signature(path, self._get_reader())
            previous_signature = self._listing_signatures.get((path, pattern))
            self._listing_signatures[path, pattern] = signature
            if is_cleared or is_repeated:
                if not signature or signature != previous_signature:
                    self._check_listing(path, pattern, is_cleared)
                return
            signature = b"" if self._outputs else signature
            entries = self._list_directory(self._outputs.resolve_directory(path))
        except OSError as error:
            self._log.mark_volatile(f"could not list {path}: {error.strerror}")
            return
        if not self._overlay.directory:
            self._listed_names[path, pattern] = select_listed_names(entries, pattern, ())
        if assumed_entries := self._policy.assumed_entries.get(path):
            entries, signature = assumed_entries | entries, b""
        self._listings[path, pattern] = _observe_listing(
            path, entries, pattern, self._outputs.get_names(path), signature
        )

    def add_input(
        self, kind: ObservationKind, subject: str, state: bytes = b"", signature: bytes = b""
    ) -> None:
        if not self.ignore_depth:
            self._inputs.setdefault((kind, subject), Observation(kind, subject, state, signature))

    def discard_input(self, kind: ObservationKind, path: str) -> None:
        self._inputs.pop((kind, path), None)

    def has_read(self, path: str) -> bool:
        return (ObservationKind.FILE, path) in self._inputs

    def is_outdated(self, path: str) -> bool:
        """Return whether the real file at `path`, which the work has read, has changed since."""
        status = get_status(path)
        return status is None or get_signature(status) != self._inputs[ObservationKind.FILE, path].signature

    def has_probed(self, path: str) -> bool:
        return (ObservationKind.PROBE, path) in self._inputs

    def has_found_absent(self, path: str) -> bool:
        probe = self._inputs.get((ObservationKind.PROBE, path))
        return probe is not None and probe.state == ABSENT and not self._outputs.is_determined(path)

    def list_read_paths(self) -> list[str]:
        return [path for kind, path in self._inputs if kind == ObservationKind.FILE]

    def list_absent_paths(self) -> list[str]:
        probes = (item for item in self._inputs.values() if item.kind == ObservationKind.PROBE)
        return [item.subject for item in probes if item.state == ABSENT]

    def get_status(self, path: str) -> os.stat_result | None:
        """Return the status that the work sees. An I/O error makes the work volatile."""
        try:
            return self._get_reader().get_status(self._outputs.locate(path))
        except OSError as error:
            self._log.mark_volatile(f"could not access {path}: {error.strerror}")
            return None

    def complete_log(self) -> None:
        """Add the inputs to the log, which already has its writes."""
        log = self._log
        for path, signature in self._library_signatures.items():
            if signature is not None and signature == _read_file_signature(path):
                self.add_read(path)
        log.inputs = [item for item in self._inputs.values() if not self._is_redundant(item)]
        if trees := set(log.temporary_trees):  # Tasks may have written these files.
            log.inputs = [item for item in log.inputs if not is_covered(item.subject, trees)]
        log.inputs += [
            item for (path, _), item in self._listings.items() if not self._outputs.is_temporary(path)
        ]
        log.inputs += [
            _observe_listing(write.path, {}, "*", self._outputs.get_names(write.path))
            for write in log.writes
            if write.kind is EffectKind.MAKE_DIRECTORY and write.path in self.exclusive_directories
        ]
        log.inputs += self._observe_metadata() + self._observe_copied_modes()
        if self._recheck_delay:
            log.rehashed_paths, log.recheck_time = set(), time.monotonic() + self._recheck_delay
        self._report_event(WorkEnded(is_volatile=bool(log.volatile_reasons or log.connections)))

    def _list_directory(self, directory: str) -> dict[str, bool]:
        start_time, entries = time.monotonic(), self._overlay.list_directory(directory)
        if not self._overlay.directory and is_utf8(directory):
            self._log.listed_names[directory] = start_time, set(filter(is_utf8, entries))
        return entries

    def _check_listing(self, path: str, pattern: str, is_cleared: bool) -> None:
        """Find the entries of `path` that neither the work's own changes nor its first listing explain."""
        if is_cleared or (path, pattern) in self._listed_names:
            directory = self._outputs.resolve_directory(path)
            names = select_listed_names(self._list_directory(directory), pattern, ())
            if is_cleared:
                self._outputs.check_entries(directory, names)
                return
            for name in (names ^ self._listed_names[path, pattern]) - self._outputs.get_names(path):
                self._outputs.foreign_entries.add_path(f"{directory.rstrip('/')}/{name}")

    def _guard_read(self, path: str, status: os.stat_result) -> bytes:
        """As `guard_racy_read`, and also for a write whose times have not reached the server."""
        if delay := find_device_mount(status.st_dev).timestamp_delay:
            self._rehashed_size += status.st_size
            if self._rehashed_size < MAX_REHASHED_SIZE and len(self._log.rehashed_paths) < MAX_REHASHED_COUNT:
                self._log.rehashed_paths.add(path)
                return hash_file_content(path)
            self._recheck_delay = max(self._recheck_delay, delay)
        return guard_racy_read(path, status)

    def _report_event(self, event: Event) -> None:
        if self._policy.change_feed_path:
            append_event(self._policy.change_feed_path, event)

    def _observe_metadata(self) -> list[Observation]:
        """Find the files whose stat fields were read. The times of the work's own outputs are its clock.

        A library also examines its lock files and its installation, so its reads count only for inputs.
        """
        fields_by_file: dict[str, set[str]] = {}
        for note in self._log.notes:
            if note.kind == NoteKind.METADATA:
                fields_by_file.setdefault(note.subject, set()).add(note.detail)
        common_fields = (
            {"st_mtime_ns"} if uses_file_times(self._log.commands, self._first_statuses) else set()
        )
        if not fields_by_file and not common_fields:
            return []
        library_fields = {get_library_field(field): field for field in LIBRARY_TIME_FIELDS}
        written_paths = {item.path for item in self._log.writes}
        observations = [
            Observation(ObservationKind.METADATA, path, get_metadata_state(status, field))
            for path, status in self._first_statuses.items()
            for field in common_fields.union(
                library_fields.get(detail, detail)
                for detail in fields_by_file.get(get_file_id(status), ())
                if detail not in library_fields or path not in written_paths
            )
        ]
        statuses = [
            *self._first_statuses.values(),
            *(self.get_status(item.path) for item in self._log.writes),
        ]
        file_ids = {file_id for file_id, fields in fields_by_file.items() if fields - library_fields.keys()}
        if file_ids.difference(map(get_file_id, filter(None, statuses))):
            self._log.mark_volatile(
                "read the status of a file that it did not examine itself", VolatileKind.EXTERNAL_ACCESS
            )
        return observations

    def _observe_copied_modes(self) -> list[Observation]:
        """Find the files whose permissions an output may have got.

        Native code reports no copy. So a file counts if the work read it, requested its permissions for
        another, and replaced it or left an output of its size. The size does not matter if a program, such as
        `gzip`, set those permissions through a descriptor.
        """
        outputs, observations = self._outputs, []
        file_ids = {note.subject for note in self._log.notes if note.kind == NoteKind.MODE_COPY}
        for path, status in self._first_statuses.items() if outputs.file_modes else ():
            mode = stat.S_IMODE(status.st_mode)
            is_final = mode in outputs.file_modes and stat.S_ISREG(status.st_mode)
            is_requested = mode in self.creation_modes or (is_final and self.has_set_attributes)
            is_set_by_program = is_final and self.has_set_attributes and bool(self._log.commands)
            if (is_final and get_file_id(status) in file_ids) or (
                is_requested
                and self.has_read(path)
                and (
                    is_set_by_program or status.st_size in outputs.file_sizes or path in outputs.change_times
                )
            ):
                state = get_metadata_state(status, COPIED_MODE_FIELD)
                observations.append(Observation(ObservationKind.METADATA, path, state))
        return observations

    def _get_reader(self) -> StatusReader:
        """A reader remembers directories, which the work may replace once it writes."""
        return StatusReader() if self._outputs else self._reader

    def _get_input_status(self, path: str) -> os.stat_result | None:
        if status := self.get_status(path):
            self._first_statuses.setdefault(path, status)
        return status

    def _has_exact_probe(self, path: str) -> bool:
        """A weak probe answers for the library call that follows it, but not for another caller's test."""
        probe = self._inputs.get((ObservationKind.PROBE, path))
        is_weak = probe is not None and probe.state in (ABSENT_OR_FILE, ABSENT_OR_DIRECTORY)
        return probe is not None and (not is_weak or Tolerance.TREE in self.caller.tolerance)

    def _replace_probe_state(self, path: str, state: bytes) -> None:
        key = (ObservationKind.PROBE, path)
        if key in self._inputs and matches_probe_state(state, self._inputs[key].state):
            self._inputs[key] = Observation(*key, state)

    def _is_redundant(self, item: Observation) -> bool:
        return item.kind == ObservationKind.PROBE and (
            (item.state != ABSENT and self.has_read(item.subject)) or self._outputs.is_temporary(item.subject)
        )


def _read_file_signature(path: str) -> bytes | None:
    """Return the signature of the readable regular file `path`, ABSENT if there is no entry, or else None."""
    try:
        status = os.stat(path)
    except OSError as error:
        return ABSENT if isinstance(error, FileNotFoundError) else None
    return get_signature(status) if stat.S_ISREG(status.st_mode) and os.access(path, os.R_OK) else None


def _observe_listing(
    path: str, entries: dict[str, bool], pattern: str, own_names: Collection[str], signature: bytes = b""
) -> Observation:
    subject = make_listing_subject(path, pattern, own_names)
    return Observation(ObservationKind.LISTING, subject, hash_listing(entries, pattern, own_names), signature)
