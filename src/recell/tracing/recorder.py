"""Classifies the file operations of one cell or task into inputs and final changes."""

import os
import re
import stat
from collections.abc import Collection

from recell.formats.trace import Observation, ObservationKind
from recell.tracing.access_log import AccessLog, Note, NoteKind
from recell.tracing.file_states import (
    ABSENT,
    DIRECTORY,
    get_directory_signature,
    get_file_id,
    get_metadata_state,
    get_probe_state,
    get_signature,
    get_status,
    guard_racy_read,
    hash_listing,
    read_link,
)
from recell.tracing.output_set import OutputSet
from recell.tracing.overlay import Overlay
from recell.tracing.paths import (
    NOTEBOOK_ROOT,
    is_covered,
    is_notebook_relative,
    is_utf8,
    iterate_ancestors,
    make_listing_subject,
)
from recell.tracing.policy import PathPolicy
from recell.tracing.programs import uses_file_times
from recell.tracing.update_gate import UpdateGate

_PATH_NOTE_KINDS = (NoteKind.READ, NoteKind.PROBE, NoteKind.LINK, NoteKind.GLOB, NoteKind.ANCHOR)
_DNS_PORT = 53
_MAX_LINK_DEPTH = 8
_INSTALLED_MODULE = re.compile(r"/(?:site|dist)-packages/(?!recell/)([A-Za-z]\w*)(?:/__init__)?\.py$")
_SYSTEM_SOCKET = re.compile(
    r"/(nscd|nslcd|sss|uuidd|systemd|dbus|avahi-daemon|\.X11-unix|pymp-\w+)/|^/dev/log$|^@/tmp/dbus-"
)


class Recorder:
    """Is told of each operation before it takes effect, by a tracked path from `normalize_path`.

    The first state seen of a path is the input. A path whose state the work has already determined
    is not an input.
    """

    def __init__(
        self, policy: PathPolicy, staging_directory: str = "", gate: UpdateGate | None = None
    ) -> None:
        self.policy = policy
        self.overlay = Overlay(staging_directory)
        self.outputs = OutputSet(self.overlay, policy.temporary_prefix)
        self.log = AccessLog()
        self._inputs: dict[tuple[ObservationKind, str], Observation] = {}
        self._listings: dict[tuple[str, str], Observation] = {}
        self._gate = gate
        self.signatures_before_update: dict[str, bytes] = {}
        self._first_statuses: dict[str, os.stat_result] = {}
        self._is_overwriting: dict[str, bool] = {}
        self._own_sockets: set[str] = set()
        self._ignore_depth = 0
        self._has_made_symlinks = False
        self._absolute_paths: set[str] = set()
        self._relative_paths: set[str] = set()
        self._latest_literal = ""
        self._literal_inputs: set[str] = set()
        self._natively_opened_paths: set[str] = set()

    def normalize_path(self, path: str, working_directory: str = "") -> str | None:
        """Return the normalized absolute form of `path`, or None if it is not tracked."""
        normalized = self._normalize_path(path, working_directory)
        if normalized and self._has_made_symlinks:
            return self._follow_own_links(normalized, follows_last=False)
        return normalized

    def _normalize_path(self, path: str, working_directory: str) -> str | None:
        is_relative = not path.startswith("/")
        if is_relative:
            path = f"{working_directory}/{path}"
        if "/.." in path:
            prefix, separator, suffix = (path + "/").rpartition("/../")
            path = f"{os.path.realpath(prefix + separator)}/{suffix}" if separator else path
        path = os.path.normpath(path).replace("//", "/")
        if not self.policy.is_tracked(path):
            if self.log.commands and (match := _INSTALLED_MODULE.search(path)):
                # A Python subprocess has no import hooks.
                self.record_note(Note(NoteKind.SUBPROCESS_IMPORT, match[1]))
            return None
        if not is_utf8(path):
            self.mark_volatile(f"used the path {path!a}, which is not valid UTF-8")
            return None
        is_literal = not is_relative or (
            working_directory in self._absolute_paths
            and working_directory.startswith(self.policy.notebook_prefix)
        )
        (self._absolute_paths if is_literal else self._relative_paths).add(path)
        self._latest_literal = path if is_literal else ""
        if is_relative and not path.startswith(self.policy.notebook_prefix):
            policy = self.policy
            if working_directory in self.log.anchors or is_notebook_relative(
                working_directory, policy.notebook_prefix, policy.working_directory
            ):
                self.log.anchors[path] = NOTEBOOK_ROOT
        return path

    def mark_volatile(self, reason: str) -> None:
        if reason not in self.log.volatile_reasons:
            self.log.volatile_reasons.append(reason)

    def record_note(self, note: Note) -> None:
        if note.kind in (NoteKind.IGNORE_READS, NoteKind.RECORD_READS):
            self._ignore_depth += 1 if note.kind == NoteKind.IGNORE_READS else -1
            self.log.notes.add(note)
        elif self._ignore_depth:
            return
        elif note.kind == NoteKind.WORKING_DIRECTORY:
            self.log.knows_location = True
        elif note.kind == NoteKind.VOLATILE:
            self.mark_volatile(note.subject)
        elif note.kind not in _PATH_NOTE_KINDS:
            self.log.notes.add(note)
        elif path := self.normalize_path(note.subject, note.working_directory):
            if note.kind == NoteKind.READ:
                self.record_read(path)
            elif note.kind == NoteKind.PROBE:
                self.record_probe(path)
            elif note.kind == NoteKind.LINK:
                self.record_link_read(path)
            elif note.kind == NoteKind.GLOB:
                self.record_listing(path, note.detail)
            else:
                self.log.anchors[path + "/"] = note.detail

    def record_probe(self, path: str, is_overwriting: bool = False) -> None:
        """If `is_overwriting` for every probe of `path`, it is an input unless it becomes an output."""
        path = self._follow_own_links(path)
        if not self.outputs.is_determined(path):
            self._is_overwriting[path] = is_overwriting and self._is_overwriting.get(path, True)
        # HDF5 examines the absolute form of the relative path that it opened, and of its parents.
        if path not in self._natively_opened_paths:
            self._add_literal_input(path)
        key = (ObservationKind.PROBE, path)
        directory, name = os.path.split(path)
        if directory in self.policy.program_directories:
            self._add_input(ObservationKind.PROGRAM, name)
        elif key not in self._inputs and not self.outputs.is_determined(path):
            state = get_probe_state(self._get_input_status(path))
            if state != DIRECTORY or not self.policy.contains_root(path):
                self._add_input(*key, state)

    def record_link_read(self, path: str) -> None:
        if not self.policy.contains_root(path) and not self.outputs.is_determined(path):
            self._add_input(ObservationKind.LINK, path, read_link(path))

    def record_read(self, path: str) -> None:
        path = self._follow_own_links(path)
        self._add_literal_input(path)
        if self.has_read(path) or self.outputs.is_determined(path):
            return
        status = self._get_input_status(path)
        if status is None or stat.S_ISDIR(status.st_mode):
            self.record_probe(path)
        elif stat.S_ISREG(status.st_mode):
            digest = b"" if self._ignore_depth else guard_racy_read(path, status)
            self._add_input(ObservationKind.FILE, path, digest, get_signature(status))
        else:
            self.mark_volatile(f"opened {path}, which is not a regular file")

    def has_read(self, path: str) -> bool:
        return (ObservationKind.FILE, path) in self._inputs

    def has_probed(self, path: str) -> bool:
        return (ObservationKind.PROBE, path) in self._inputs

    def has_found_absent(self, path: str) -> bool:
        probe = self._inputs.get((ObservationKind.PROBE, path))
        return probe is not None and probe.state == ABSENT and not self.outputs.is_determined(path)

    def discard_input(self, kind: ObservationKind, path: str) -> None:
        self._inputs.pop((kind, path), None)

    def record_listing(self, path: str, pattern: str = "*") -> None:
        path = self._follow_own_links(path)
        self._add_literal_input(path)
        if self._ignore_depth or (path, pattern) in self._listings or self.outputs.is_cleared(path):
            return
        try:
            signature = b"" if self.outputs else get_directory_signature(path)
            entries = self.overlay.list_directory(self.outputs.resolve_directory(path))
        except OSError as error:
            self.mark_volatile(f"could not list {path}: {error.strerror}")
            return
        self._listings[path, pattern] = _observe_listing(
            path, entries, pattern, self.outputs.get_names(path), signature
        )

    def record_execution(self, path: str, arguments: list[str]) -> None:
        """Record an attempt to execute the absolute `path`, which need not be tracked."""
        directory, name = os.path.split(path)
        if directory in self.policy.program_directories:
            self._add_input(ObservationKind.PROGRAM, name)
        elif self.policy.is_tracked(path):
            self.record_read(path)
        if os.path.isfile(path):
            self.log.commands.append([path, *filter(is_utf8, arguments)])

    def record_open(self, path: str, flags: int, is_overwriting: bool = False) -> str | None:
        """Record an open with `flags`. If it replaces a file's content, return that file's path."""
        self._add_literal_input(path)
        if not flags & os.O_CLOEXEC:  # Python always sets it.
            self._natively_opened_paths.update([path], iterate_ancestors(path))
        if not flags & (os.O_ACCMODE | os.O_CREAT):
            self.record_read(path)
            return None
        if os.path.islink(self.outputs.locate(path)):
            self.record_link_read(path)
            target = self.normalize_path(os.path.realpath(path))
            return self.record_open(target, flags) if target and not os.path.islink(target) else None
        status = self.get_status(path)
        is_exclusive = flags & os.O_CREAT and flags & os.O_EXCL
        if status and not stat.S_ISREG(status.st_mode):
            self.record_read(path)
        elif is_exclusive if status else not flags & os.O_CREAT:
            self.record_probe(path, is_overwriting)
        elif self._check_writable(path if status else os.path.dirname(path)):
            if flags & os.O_TRUNC or is_exclusive or self.outputs.is_determined(path):
                if is_exclusive or not flags & os.O_CREAT:
                    self.record_probe(path, is_overwriting)
                self.signatures_before_update.pop(path, None)
                self.outputs.add_entry(path)
                return path
            if not flags & os.O_APPEND or flags & os.O_ACCMODE != os.O_WRONLY:
                self.record_read(path)
            if self._gate:
                self._gate.wait_for_permission()
                self._gate = None
            self.signatures_before_update.setdefault(path, get_signature(status) if status else ABSENT)
        return None

    def record_directory_creation(self, path: str) -> None:
        status = self.get_status(path)
        if status and not stat.S_ISDIR(status.st_mode):
            self.record_probe(path)
        elif not self.policy.contains_root(path) if status else self._check_writable(os.path.dirname(path)):
            self.outputs.add_directory(path)

    def record_removal(self, path: str, is_directory: bool, is_recursive: bool) -> None:
        """Record an unlink or rmdir. A recursive removal would have removed any other entries too."""
        status = get_status(self.outputs.locate(path), follow_symlinks=False)
        if stat.S_ISDIR(status.st_mode) != is_directory if status else is_directory:
            self.record_probe(path)
        elif status and not self._check_writable(os.path.dirname(path)):
            return
        elif not is_directory:
            self.outputs.add_removal(path)
        elif self.overlay.list_directory(self.outputs.resolve_directory(path)):
            self.record_listing(path)
        else:
            if not is_recursive:
                self.record_listing(path)
            self.outputs.clear_tree(path)

    def record_link(self, source: str | None, destination: str) -> None:
        """Record a hard link to `source`, or a symbolic link if `source` is None."""
        if source:
            self.record_read(source)
        self.record_probe(destination)
        self._has_made_symlinks |= source is None
        if not os.path.lexists(self.outputs.locate(destination)):
            self.outputs.add_entry(destination)

    def record_rename(self, source: str, destination: str) -> None:
        """Record a rename. Either absolute path may be untracked."""
        physical_source = self.outputs.resolve_parents(source)
        tree = {
            path.removeprefix(physical_source): kind for path, kind in self.overlay.list_tree(physical_source)
        }
        is_source_tracked = self.policy.is_tracked(source)
        if is_source_tracked:
            self.record_read(source)
            for suffix, is_directory in tree.items():
                (self.record_listing if is_directory else self.record_read)(source + suffix)
        if not tree or source == destination or destination.startswith(source + "/"):
            return
        if self.policy.is_tracked(destination):
            if not self._check_rename_destination(destination, is_directory=tree[""]):
                return
            for suffix in tree:
                self.outputs.add_entry(destination + suffix)
        for suffix in tree if is_source_tracked else ():
            self.outputs.add_removal(source + suffix)

    def record_mode_change(self, path: str, mode: int) -> None:
        self.record_probe(path)
        status = self.get_status(path)
        if status and stat.S_IMODE(status.st_mode ^ mode) and not self.outputs.is_determined(path):
            self.mark_volatile(f"changed the mode of {path}")

    def is_created_in_place(self, path: str) -> bool:
        """Return whether the work created `path` with an open that would have kept existing content."""
        return self.signatures_before_update.get(path) == ABSENT

    def record_socket_creation(self, path: str) -> None:
        self._own_sockets.add(path)

    def record_connection(self, address: str, port: int) -> None:
        """Record a connection to an IP address, or to a Unix socket if `port` is 0."""
        if (
            address
            and not self._ignore_depth
            and port != _DNS_PORT
            and address not in self._own_sockets
            and not _SYSTEM_SOCKET.search(address)
        ):
            self.log.connections.add((address, port))

    def get_status(self, path: str) -> os.stat_result | None:
        """Return the status that the work sees. An I/O error makes the work volatile."""
        try:
            return get_status(self.outputs.locate(path))
        except OSError as error:
            self.mark_volatile(f"could not access {path}: {error.strerror}")
            return None

    def finish_log(self) -> AccessLog:
        """Return the log. Call it once, after the last operation has taken effect."""
        self._classify_updates()
        log = self.log
        log.writes = self.outputs.list_writes()
        log.staging_directory = self.overlay.directory if self.outputs else ""
        if not self.overlay.directory and not self._has_made_symlinks:
            log.new_paths = self.outputs.list_new_paths()
            log.temporary_trees = list(filter(self.outputs.is_temporary, log.new_paths))
        log.knows_location |= bool(log.commands)
        literal_paths = self._absolute_paths - self._relative_paths
        log.literal_paths = {path for path in literal_paths if path.startswith(self.policy.notebook_prefix)}
        log.dual_paths = self._literal_inputs & self._relative_paths
        parents = {parent for write in log.writes for parent in iterate_ancestors(write.path)}
        reduced_inputs = (self._reduce_input(item, parents) for item in self._inputs.values())
        log.inputs = [item for item in reduced_inputs if item]
        if trees := set(log.temporary_trees):  # Tasks may have written these files.
            log.inputs = [item for item in log.inputs if not is_covered(item.subject, trees)]
        log.inputs += [
            item for (path, _), item in self._listings.items() if not self.outputs.is_temporary(path)
        ]
        log.inputs += self._observe_metadata()
        return log

    def _observe_metadata(self) -> list[Observation]:
        """Find the files whose stat fields were read. The times of the work's own outputs are its clock."""
        fields_by_file: dict[str, set[str]] = {}
        for note in self.log.notes:
            if note.kind == NoteKind.METADATA:
                fields_by_file.setdefault(note.subject, set()).add(note.detail)
        common_fields = {"st_mtime_ns"} if uses_file_times(self.log.commands) else set()
        if not fields_by_file and not common_fields:
            return []
        observations = [
            Observation(ObservationKind.METADATA, path, get_metadata_state(status, field))
            for path, status in self._first_statuses.items()
            for field in common_fields.union(fields_by_file.get(get_file_id(status), ()))
        ]
        statuses = [*self._first_statuses.values(), *(self.get_status(item.path) for item in self.log.writes)]
        if fields_by_file.keys() - map(get_file_id, filter(None, statuses)):
            self.mark_volatile("read the status of a file that it did not examine itself")
        return observations

    def _follow_own_links(self, path: str, follows_last: bool = True) -> str:
        """Replace the symbolic links in `path` that the work made. They may not exist before its next run."""
        for _ in range(_MAX_LINK_DEPTH * self._has_made_symlinks):
            own_paths = filter(self.outputs.is_determined, (*[path] * follows_last, *iterate_ancestors(path)))
            if not (
                link := next((item for item in own_paths if os.path.islink(self.outputs.locate(item))), "")
            ):
                break
            target = os.readlink(self.outputs.locate(link)) + path.removeprefix(link)
            if not (target_path := self._normalize_path(target, os.path.dirname(link))):
                break
            path = target_path
        return path

    def _add_literal_input(self, path: str) -> None:
        if path == self._latest_literal:
            self._literal_inputs.add(path)

    def _get_input_status(self, path: str) -> os.stat_result | None:
        if status := self.get_status(path):
            self._first_statuses.setdefault(path, status)
        return status

    def _classify_updates(self) -> None:
        for path, signature in self.signatures_before_update.items():
            status = self.get_status(path)
            if status is None or self.outputs.is_determined(path):
                if not signature:
                    self.discard_input(ObservationKind.PROBE, path)
            elif not signature and not status.st_size:
                self._add_input(ObservationKind.PROBE, path, ABSENT)
                self.outputs.add_entry(path)
            elif get_signature(status) != signature:
                self.discard_input(ObservationKind.FILE, path)
                self.discard_input(ObservationKind.PROBE, path)
                self.log.modified_in_place.append(path)
        self.log.opened_for_update = list(self.signatures_before_update)

    def _reduce_input(self, item: Observation, output_parents: Collection[str]) -> Observation | None:
        """Weaken or drop a probe that the work's own outputs would invalidate for no reason."""
        path = item.subject
        if item.kind != ObservationKind.PROBE:
            return item
        if (item.state != ABSENT and self.has_read(path)) or self.outputs.is_temporary(path):
            return None
        if (
            self._is_overwriting.get(path)
            and self.outputs.is_determined(path)
            and os.path.isfile(self.outputs.locate(path))
        ):
            return None
        if item.state == DIRECTORY:
            return None if path in output_parents or self.outputs.is_determined(path) else item
        if (
            item.state == ABSENT
            and self.outputs.is_determined(path)
            and os.path.isdir(self.outputs.locate(path))
        ):
            # Had the directory existed, the work might have emptied it first.
            return _observe_listing(path, {}, "*", self.outputs.get_names(path))
        return item

    def _check_rename_destination(self, path: str, is_directory: bool) -> bool:
        status = get_status(self.outputs.locate(path), follow_symlinks=False)
        if status and stat.S_ISDIR(status.st_mode) != is_directory:
            self.record_probe(path)
            return False
        if is_directory:
            self.record_listing(path)
            if self.overlay.list_directory(self.outputs.resolve_directory(path)):
                return False
        return self._check_writable(os.path.dirname(path))

    def _check_writable(self, path: str) -> bool:
        if os.access(self.outputs.locate(path), os.W_OK):
            return True
        if self.get_status(path):
            self.mark_volatile(f"was denied write access to {path}")
        self.record_probe(path)
        return False

    def _add_input(
        self, kind: ObservationKind, subject: str, state: bytes = b"", signature: bytes = b""
    ) -> None:
        if not self._ignore_depth:
            self._inputs.setdefault((kind, subject), Observation(kind, subject, state, signature))


def _observe_listing(
    path: str, entries: dict[str, bool], pattern: str, own_names: Collection[str], signature: bytes = b""
) -> Observation:
    subject = make_listing_subject(path, pattern, own_names)
    return Observation(ObservationKind.LISTING, subject, hash_listing(entries, pattern, own_names), signature)
