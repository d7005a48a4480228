"""Classifies the file operations of one cell or task into inputs and final changes."""

import contextlib
import errno
import os
import re
import resource
import stat
import time
from collections.abc import Sequence
from typing import Protocol

from msgspec.structs import replace

from recell.formats.cached_property import cached_property
from recell.formats.trace import EffectKind, Observation, ObservationKind
from recell.formats.volatility import VolatileKind
from recell.tracing.environment.programs import find_program
from recell.tracing.files.signatures import read_entry_version
from recell.tracing.files.states import (
    ABSENT,
    ABSENT_OR_DIRECTORY,
    ABSENT_OR_FILE,
    LINKED_INODE_FIELD,
    get_metadata_state,
    get_signature,
    get_status,
    hash_file_content,
    read_link,
)
from recell.tracing.locations.paths import MODULE_SEARCH_PATTERNS, is_covered, is_utf8
from recell.tracing.outputs.accounts import UNREACHABLE_ROOT_NAME, AccountError, has_permission, is_foreign
from recell.tracing.outputs.close_watch import CloseWatch
from recell.tracing.outputs.destination_space import DestinationSpace
from recell.tracing.outputs.foreign_entries import describe_foreign_entry
from recell.tracing.outputs.hidden_entries import remove_hidden_entries
from recell.tracing.outputs.input_backups import (
    InputBackups,
    UnloggedBackups,
    get_runs_directory,
    open_input_backups,
)
from recell.tracing.outputs.kept_files import Change, has_other_names
from recell.tracing.outputs.output_set import OutputSet
from recell.tracing.outputs.overlay import Overlay
from recell.tracing.outputs.permissions import REPLACES_ENTRY, WRITTEN_THROUGH
from recell.tracing.outputs.previous_entries import PreviousEntries
from recell.tracing.outputs.staging_area import StagingArea
from recell.tracing.outputs.update_gate import (
    UpdatedFile,
    UpdateGate,
    UpdateRequest,
    describe_file,
    is_write_only_update,
)
from recell.tracing.outputs.updates import add_cell_outputs, hash_before_update, record_zarr_replacement
from recell.tracing.recording.access_checks import AccessChecks
from recell.tracing.recording.access_log import AccessLog, Note, NoteKind
from recell.tracing.recording.import_log import ImportLog
from recell.tracing.recording.input_set import InputSet
from recell.tracing.recording.path_normalizer import PathNormalizer
from recell.tracing.recording.policy import PathPolicy
from recell.tracing.recording.tolerance import LIBRARY_CALLERS, Tolerance

_PATH_NOTE_KINDS = (
    NoteKind.READ,
    NoteKind.PROBE,
    NoteKind.LINK,
    NoteKind.GLOB,
    NoteKind.ANCHOR,
    NoteKind.BEGIN_REPLACEMENT,
    NoteKind.END_REPLACEMENT,
    NoteKind.TREE_REMOVAL,
    NoteKind.OPTIONAL_FILE,
    NoteKind.OPTIONAL_DIRECTORY,
    NoteKind.OPTIONAL_TREE_REMOVAL,
    NoteKind.EXCLUSIVE_DIRECTORY,
)
_DNS_PORT = 53
_WAL_INDEX_SUFFIX = "-shm"  # SQLite derives that file from the write-ahead log, which is an input.
_SYSTEM_SOCKET = re.compile(
    r"/(nscd|nslcd|sss|uuidd|systemd|dbus|avahi-daemon|\.X11-unix|pymp-\w+)/|^/dev/log$|^@/tmp/dbus-"
)


class UpdateListener(Protocol):
    """Is consulted before a real file is changed in place."""

    is_tentative_open: bool

    def can_stage_creation(self, path: str, flags: int) -> bool: ...

    def prepare_update(self, path: str, flags: int) -> None: ...

    def prepare_linked_truncation(self, path: str, flags: int) -> None: ...

    def prepare_mode_change(self, path: str) -> None: ...


class Recorder:
    """Is told of each operation before it takes effect, by a tracked path from `paths.normalize_path`."""

    overlay_class = Overlay

    def __init__(
        self, policy: PathPolicy, staging_directory: str = "", gate: UpdateGate | None = None
    ) -> None:
        self.policy = policy
        self._area = StagingArea(staging_directory, policy.staging_directory)
        self._account = policy.account if staging_directory else None
        self.overlay = self.overlay_class(self._area, self._account, self._authorize_materialization)
        previous_entries = None
        if policy.previous_entry_directory and not staging_directory:
            previous_entries = PreviousEntries(policy.previous_entry_directory, policy.notebook_prefix)
        self.outputs = OutputSet(self.overlay, policy.temporary_prefix, previous_entries)
        self.log = AccessLog()
        self.paths = PathNormalizer(policy, self.outputs, self.log, self.record_link_read)
        self.inputs = InputSet(policy, self.overlay, self.outputs, self.log)
        self.outputs.on_link_use = self._record_followed_links
        self.outputs.foreign_entries.is_ignored = lambda path: not policy.is_tracked(path)
        self._imports = ImportLog(self.log, self.outputs)
        self.paths.on_library_file = self._record_library_file
        if not staging_directory:  # A task would find its worker's home directory.
            self.paths.on_library_directory = self._record_library_directory
        if policy.input_backup_directory and not staging_directory:
            self.inputs.on_read = self._log_input
        self.gate = gate
        self.update_listener: UpdateListener | None = None
        self._last_request: UpdateRequest | None = None
        self.signatures_before_update: dict[str, bytes] = {}
        self._announced_paths: set[str] = set()
        self._replaced_paths: set[str] = set()
        # The outputs whose first change would have followed a symbolic link.
        self._written_through_paths: set[str] = set()
        self._materialized_directories: list[str] = []
        self._foreign_signatures: dict[str, bytes] = {}
        self._own_sockets: set[str] = set()
        self._space = DestinationSpace()
        self._access_checks = AccessChecks(self._account)

    @property
    def keeps_changes_staged(self) -> bool:
        """Whether the work is a replay, which must change no real file."""
        return Note(NoteKind.KEEP_STAGED) in self.log.notes

    def record_note(self, note: Note) -> None:
        if note.kind in (NoteKind.IGNORE_READS, NoteKind.RECORD_READS):
            self.inputs.ignore_depth += 1 if note.kind == NoteKind.IGNORE_READS else -1
            self.log.notes.add(note)
        elif note.kind in (NoteKind.BEGIN_IMPORT, NoteKind.END_IMPORT):
            self._imports.record_note(note)
        elif note.kind == NoteKind.OWN_ACCOUNT:
            self.log.denied_path = self.log.denied_path or note.subject
        elif note.kind == NoteKind.COPY_BEFORE_CHANGE:
            self.outputs.copy_destinations[note.subject] = note.detail
        elif note.kind == NoteKind.KEEP_STAGED:
            self.log.notes.add(note)
        elif note.kind == NoteKind.POOL_PROGRAM:
            self.log.notes.add(note)
            self.log.commands.append([note.subject])
        elif self.inputs.ignore_depth:
            return
        elif note.kind == NoteKind.WORKING_DIRECTORY:
            self.log.knows_location = True
        elif note.kind == NoteKind.VOLATILE:
            self.log.mark_volatile(note.subject, VolatileKind(note.detail))
        elif note.kind == NoteKind.LIBRARY_FILE:
            self._record_library_file(note.subject)
        elif note.kind == NoteKind.LIBRARY_LISTING:
            if not self.policy.is_tracked(note.subject):
                self._record_library_listing(note.subject, "*")
        elif note.kind not in _PATH_NOTE_KINDS:
            self.log.notes.add(note)
        elif path := self.paths.normalize_path(note.subject, note.working_directory):
            if note.kind == NoteKind.READ:
                self.record_read(path)
            elif note.kind == NoteKind.PROBE and self._is_hidden_module(path):
                self._assume_absence(path)
            elif note.kind == NoteKind.PROBE:
                self.record_probe(path)
            elif note.kind == NoteKind.LINK:
                self.record_link_read(path)
            elif note.kind == NoteKind.GLOB:
                self.inputs.add_directory_open(path)
                self.check_access(path, os.R_OK)
                self.record_listing(path, "*" if note.detail in MODULE_SEARCH_PATTERNS else note.detail)
            elif note.kind == NoteKind.TREE_REMOVAL and self._close_watch:
                self.outputs.change_times[path + "/"] = time.monotonic()
                for backups in self._input_backups:
                    if not (isinstance(backups, InputBackups) and backups.directory == note.detail):
                        backups.save_tree(path)
                self.outputs.add_untraced_removal(path)
                self._close_watch.add_tree_removal(self.outputs.resolve_parents(path))
            elif note.kind == NoteKind.OPTIONAL_FILE:
                self.inputs.add_weak_probe(path, ABSENT_OR_FILE)
            elif note.kind in (NoteKind.OPTIONAL_DIRECTORY, NoteKind.OPTIONAL_TREE_REMOVAL):
                self.inputs.add_weak_probe(path, ABSENT_OR_DIRECTORY)
                is_absent = not os.path.lexists(self.outputs.locate(path))
                if note.kind == NoteKind.OPTIONAL_TREE_REMOVAL and is_absent:
                    self.outputs.clear_tree(path)
            elif note.kind == NoteKind.EXCLUSIVE_DIRECTORY:
                self.inputs.exclusive_directories |= {path, self.outputs.resolve_parents(path)}
            elif note.kind == NoteKind.BEGIN_REPLACEMENT:
                self._replaced_paths.add(path)
            elif note.kind == NoteKind.END_REPLACEMENT:
                self._replaced_paths.discard(path)
            else:
                self.log.anchors[path + "/"] = note.detail
        elif note.kind == NoteKind.GLOB:
            self._record_library_listing(os.path.normpath(note.subject), note.detail)

    def record_probe(self, path: str) -> None:
        if self.paths.unreachable_paths and self._can_assume_absence(path):
            self._assume_absence(self.paths.unreachable_paths.pop())
            return
        path = self.paths.follow_own_links(path)
        self.paths.add_probe(path)
        self.inputs.add_directory_open(path)
        self.log.probe_times.setdefault(path, time.monotonic())
        self.inputs.add_probe(path)
        self._imports.add_path(path)

    def record_read(self, path: str) -> None:
        if path in self._replaced_paths:
            return
        path = self.paths.follow_own_links(path)
        self.paths.add_input(path)
        self.inputs.add_read(path)
        self._imports.add_path(path, is_read=True)
        if self.outputs.is_determined(path) and self._close_watch:
            self._close_watch.add_read(physical_path := self.outputs.resolve_parents(path))
            if physical_path in self.outputs.foreign_entries.unchanged_paths and os.path.isfile(
                physical_path
            ):
                self._hash_foreign_file(physical_path)
        if not self.inputs.has_read(path):
            self.log.probe_times.setdefault(path, time.monotonic())

    def record_listing(self, path: str, pattern: str = "*") -> None:
        path = self.paths.follow_own_links(path)
        self.paths.add_input(path)
        self.inputs.add_listing(path, pattern)
        self._imports.add_path(path)

    def record_link_read(self, path: str) -> None:
        if not self.policy.contains_root(path) and not self.outputs.is_determined(path):
            self.inputs.add_input(ObservationKind.LINK, path, read_link(path))

    def record_execution(self, path: str, arguments: list[str]) -> None:
        """Record an attempt to execute the absolute `path`, which need not be tracked."""
        directory, name = os.path.split(path)
        # A program that was searched for gets the bare name as its first argument.
        is_searched = arguments[:1] == [name]
        if is_searched or directory in self.policy.search_path:
            self.inputs.add_input(ObservationKind.PROGRAM, name)
        if self.policy.is_tracked(path) and not (is_searched and self._is_covered_by_search(path)):
            self.record_read(path)
        if os.path.isfile(path):
            self.log.commands.append([path, *filter(is_utf8, arguments)])

    def record_open(self, path: str, flags: int) -> str | None:
        """Record an open with `flags`. If it replaces a file's content, return that file's path."""
        self.paths.add_open(path, flags)
        if not flags & (os.O_ACCMODE | os.O_CREAT):
            self.record_read(path)
            return None
        if os.path.islink(self.outputs.locate(path)):
            self.record_link_read(path)
            target = self.paths.normalize_link_target(path)
            return self.record_open(target, flags) if target else None
        status = self.inputs.get_status(path)
        is_exclusive = flags & os.O_CREAT and flags & os.O_EXCL
        if status and not stat.S_ISREG(status.st_mode):
            self.record_read(path)
        elif is_exclusive if status else not flags & os.O_CREAT:
            self.record_probe(path)
        elif self._check_writable(path if status else os.path.dirname(path)):
            if flags & os.O_TRUNC and self.update_listener and self._is_linked_file(path, status):
                self.update_listener.prepare_linked_truncation(path, flags)
            if flags & os.O_TRUNC:  # This may replace the inode, which the watch must not take for a write.
                self._prepare_replacement(path, status, Change.TRUNCATION)
            if flags & os.O_TRUNC or not status:
                self._log_output(path)
            if self._close_watch and flags & os.O_ACCMODE:
                self._space.add_write(self.outputs.resolve_parents(path))
                self._close_watch.add_open(self.outputs.resolve_parents(path))
            is_replacement = flags & os.O_TRUNC or is_exclusive or self.outputs.is_determined(path)
            listener = self.update_listener
            if not (is_replacement or status) and listener and listener.can_stage_creation(path, flags):
                self.record_probe(path)
                is_replacement = True
            if is_replacement:
                if is_exclusive or not flags & os.O_CREAT:
                    self.record_probe(path)
                self.inputs.weaken_probe(path, Tolerance.FILE, ABSENT_OR_FILE)
                self.signatures_before_update.pop(path, None)
                if not (is_exclusive or self.outputs.is_determined(path)):
                    self._written_through_paths |= {path, self.outputs.resolve_parents(path)}
                self.outputs.add_entry(path, is_new=status is None)
                return path
            if not flags & os.O_APPEND or flags & os.O_ACCMODE != os.O_WRONLY:
                self.record_read(path)
            else:
                self.record_probe(path)  # The descriptor's position reveals the size.
            self._authorize_real_change(path, is_creation=status is None)
            if flags & os.O_CREAT and (not (status and status.st_size) or path.endswith(_WAL_INDEX_SUFFIX)):
                self.log.transient_paths.add(path)
            if listener:
                listener.prepare_update(path, flags)
            request = (
                UpdateRequest.IRREVERSIBLE_CHANGE if is_write_only_update(flags) else UpdateRequest.CHANGE
            )
            if request == UpdateRequest.CHANGE and not (listener and listener.is_tentative_open):
                self.announce_update(path)
            if self._last_request is None or self._last_request < request:
                self.request_permission(request)
            if status and path not in self.log.versions_before_update and not self.is_created_in_place(path):
                self.back_up_input(path, status, Change.APPEND if flags & os.O_APPEND else Change.UPDATE)
                self.outputs.add_update(path, status)
                self.log.versions_before_update[path] = (
                    get_signature(status),
                    b"" if self.overlay.directory else hash_before_update(path, status),
                )
            self.outputs.on_change(path)
            self.signatures_before_update.setdefault(path, get_signature(status) if status else ABSENT)
        return None

    def record_directory_creation(self, path: str) -> None:
        status = self.inputs.get_status(path)
        is_file = status is not None and not stat.S_ISDIR(status.st_mode)
        if is_file or Tolerance.DIRECTORY not in self.inputs.caller.tolerance:
            self.record_probe(path)
        if is_file:
            return
        if not self.policy.contains_root(path) if status else self._check_writable(os.path.dirname(path)):
            self.inputs.weaken_probe(path, Tolerance.DIRECTORY, ABSENT_OR_DIRECTORY)
            self.outputs.add_directory(path)
            if status is None and not self.overlay.directory:
                self._space.add_creation(self.outputs.resolve_parents(path))

    def record_removal(self, path: str, is_directory: bool) -> None:
        """Record an unlink or rmdir. A recursive removal would have removed any other entries too."""
        is_recursive = Tolerance.TREE in self.inputs.caller.tolerance
        status = get_status(self.outputs.locate(path), follow_symlinks=False)
        if stat.S_ISDIR(status.st_mode) != is_directory if status else is_directory:
            self.record_probe(path)
        elif status and not self._check_writable(os.path.dirname(path)):
            return
        elif not is_directory:
            self._prepare_replacement(path, status, Change.UNLINK)
            # Unlike `shutil.rmtree`, `rm -rf` removes an entry of any type.
            if is_recursive and self.inputs.caller not in LIBRARY_CALLERS.values():
                self.inputs.weaken_probe(path, Tolerance.TREE, None)
                self.outputs.clear_tree(path)
            elif not is_recursive:
                self._record_removed_file(path, status)
            self.outputs.add_removal(path)
            if self._close_watch:
                self._close_watch.add_removal(self.outputs.resolve_parents(path))
            if status:
                self._space.add_removal(self.outputs.resolve_parents(path))
                self._space.check_before_deletion(path, status)
        elif self.overlay.list_directory(self.outputs.resolve_directory(path)):
            self.record_listing(path)
        else:
            if not is_recursive:
                self.record_probe(path)
                self.record_listing(path)
            self.inputs.weaken_probe(path, Tolerance.TREE, None)
            self.outputs.clear_tree(path)
            if self._close_watch:
                self._space.add_removal(self.outputs.resolve_parents(path))
                self._close_watch.forget_directory(self.outputs.resolve_parents(path))
                remove_hidden_entries(path)

    def record_link(self, source: str | None, destination: str, target: str = "") -> None:
        """Record a hard link to `source`, or a symbolic link to `target` if `source` is None."""
        if source:
            self.record_read(source)
        self.record_probe(destination)
        self.record_link_read(destination)  # A probe takes a dangling link for absent.
        self.paths.has_made_symlinks |= source is None
        if not os.path.lexists(self.outputs.locate(destination)):
            self.outputs.add_entry(destination)
            self.outputs.has_made_hard_links |= source is not None
            if target:
                self.outputs.foreign_entries.add_link(
                    self.outputs.resolve_parents(destination), os.fsencode(target)
                )
            if source and self._close_watch:
                self._close_watch.add_link(*map(self.outputs.resolve_parents, (source, destination)))

    def record_rename(self, source: str, destination: str) -> None:
        """Record a rename. Either absolute path may be untracked."""
        physical_source = self.outputs.resolve_parents(source)
        tree = {
            path.removeprefix(physical_source): kind for path, kind in self.overlay.list_tree(physical_source)
        }
        if not is_utf8("".join(tree)):
            self.log.mark_volatile(f"moved {source}, which has a name that is not valid UTF-8")
            tree = {suffix: kind for suffix, kind in tree.items() if is_utf8(suffix)}
        is_source_tracked = self.policy.is_tracked(source)
        links = {
            item: link for item in tree if (link := read_link(self.overlay.locate(physical_source + item)))
        }
        for suffix in links if is_source_tracked else ():
            self.record_link_read(source + suffix)
        if is_source_tracked:
            self.record_read(source)
            for suffix, is_directory in tree.items():
                (self.record_listing if is_directory else self.record_read)(source + suffix)
                self._record_moved_mode(source + suffix)
        if not tree or source == destination or destination.startswith(source + "/"):
            return
        if self.policy.is_tracked(destination):
            if not self._check_rename_destination(destination, is_directory=tree[""]):
                return
            if not tree[""]:
                status = self.inputs.get_status(destination)
                self._prepare_replacement(destination, status, Change.UNLINK)
                if status and not self.overlay.directory and not self.outputs.is_determined(destination):
                    record_zarr_replacement(self.log, destination, status, self.inputs.has_read)
                self.inputs.weaken_probe(destination, Tolerance.FILE, ABSENT_OR_FILE)
            for suffix in tree:
                self.outputs.add_entry(destination + suffix)
            for suffix, target in links.items():
                self.outputs.foreign_entries.add_link(
                    self.outputs.resolve_parents(destination) + suffix, target, physical_source + suffix
                )
            for backups in self._input_backups if self._writes_in_place() else ():
                suffixes = [suffix for suffix, is_directory in tree.items() if not is_directory]
                backups.add_move(physical_source, self.outputs.resolve_parents(destination), suffixes)
        self.paths.has_made_symlinks |= bool(links)
        for suffix in tree if is_source_tracked else ():
            self.outputs.add_removal(source + suffix)
            self._space.add_removal(physical_source + suffix)
        if self._close_watch:
            self._close_watch.add_rename(physical_source, self.outputs.resolve_parents(destination), tree)

    def record_mode_change(self, path: str, mode: int) -> None:
        self.record_probe(path)
        status = self.inputs.get_status(path)
        if status and self.outputs.is_determined(path):
            self.outputs.add_mode_change(status, mode)
        elif status and stat.S_IMODE(status.st_mode ^ mode):
            self._authorize_real_change(path, is_creation=True)
            if self.update_listener:
                self.update_listener.prepare_mode_change(path)
            self.outputs.on_change(path)
            self.log.mark_volatile(f"changed the mode of {path}")
        elif status:
            self.inputs.add_input(ObservationKind.METADATA, path, get_metadata_state(status, "st_mode"))

    def check_access(self, path: str, mode: int) -> bool:
        """Make the work volatile if it is denied `mode` for `path`, because it may catch the error.

        Under a service account, return False if either account is. The call must then fail, and the user's
        own account runs the task.
        """
        if self.inputs.ignore_depth or self.outputs.is_determined(path) or UNREACHABLE_ROOT_NAME in path:
            return True
        is_hashed = mode == os.R_OK and self.inputs.has_read(path)  # Hashing the file reveals a denial.
        if (is_hashed and not is_foreign(self._account)) or not self._access_checks.is_denied(path, mode):
            return True
        self.log.mark_volatile(f"was denied access to {path}")
        if is_foreign(self._account):
            self.log.denied_path = self.log.denied_path or path
        return not is_foreign(self._account)

    def record_irreversible_change(self, path: str) -> None:
        """Record that a task is about to replace or remove the real file `path`, on which it depends."""
        if not self.log.modified_in_place:
            self.request_permission(UpdateRequest.IRREVERSIBLE_CHANGE)
            self.log.modified_in_place.append(path)

    def back_up_input(self, path: str, status: os.stat_result | None, change: Change) -> None:
        """The real file `path` is about to undergo `change`."""
        for backups in self._input_backups if status else ():
            backups.save_file(path, status, change, self.inputs.has_read(path))

    def log_applied_changes(self) -> None:
        """The staged files have become real ones."""
        for backups in self._input_backups:
            backups.add_outputs(map(self.outputs.resolve_parents, self.outputs.change_times))

    def record_transient_removal(self, path: str) -> None:
        """Record the unlink of a file that `is_created_in_place`. It is no output."""
        if self._close_watch:
            self._close_watch.add_removal(self.outputs.resolve_parents(path))

    def sample_free_space(self) -> None:
        """Call this before the work may free space, also in an untracked directory."""
        self._space.take_samples()

    def announce_update(self, path: str) -> None:
        """Return once the worker has recorded the signature of `path`, and no earlier attempt changed it.

        A SQLite query writes the index of its write-ahead log, which is no change.
        """
        if self.gate and path not in self._announced_paths and not path.endswith(_WAL_INDEX_SUFFIX):
            self._announced_paths.add(path)
            self.request_permission(UpdateRequest.CHANGE, describe_file(path, self.inputs.get_status(path)))

    def request_permission(self, request: UpdateRequest, file: UpdatedFile | None = None) -> None:
        """Return once the worker allows `request`."""
        if self.gate:
            self.gate.wait_for_permission(request, file)
        if request < UpdateRequest.RESTART:
            self._last_request = max(request, self._last_request or request)

    def check_unstaging(self) -> None:
        """Raise AccountError if the work may not make its changes on the real file system."""
        if self.keeps_changes_staged:
            self.log.has_denied_effect = True
            raise AccountError(errno.EACCES, os.strerror(errno.EACCES))
        self._authorize_real_change(self.policy.working_directory, is_creation=True)

    def list_consumed_paths(self) -> list[str]:
        """Return the physical paths that the work read and then changed, by the time of the last change."""
        times = self.outputs.change_times
        paths = sorted(filter(self.inputs.has_read, times), key=times.__getitem__)
        return list(map(self.outputs.resolve_parents, paths))

    def is_created_in_place(self, path: str) -> bool:
        """Return whether the work created `path` with an open that would have kept existing content."""
        return self.signatures_before_update.get(path) == ABSENT

    def record_socket_creation(self, path: str) -> None:
        self._own_sockets.add(path)

    def record_connection(self, address: str, port: int) -> None:
        """Record a connection to an IP address, or to a Unix socket if `port` is 0."""
        if (
            address
            and not self.inputs.ignore_depth
            and port != _DNS_PORT
            and address not in self._own_sockets
            and not _SYSTEM_SOCKET.search(address)
        ):
            if self.gate and not self.log.connections:
                self.gate.wait_for_permission(UpdateRequest.CONNECTION)
            self.outputs.on_change("")
            self.log.connections.add((address, port))

    def finish_log(self) -> AccessLog:
        """Return the log. Call it once, after the last operation has taken effect."""
        self.overlay.is_writing = False
        self._classify_updates()
        for backups in vars(self).pop("_input_backups", ()):
            backups.close_log()
        log = self.log
        log.writes = [
            replace(write, mode=write.mode | WRITTEN_THROUGH)
            if (write.kind in (EffectKind.DELETE, EffectKind.SYMLINK) or write.mode & REPLACES_ENTRY)
            and write.path in self._written_through_paths
            else write
            for write in self.outputs.list_writes(self.list_consumed_paths(), self.inputs.has_set_attributes)
        ]
        own_paths = map(self.outputs.resolve_parents, self.signatures_before_update)
        log.foreign_paths = self.outputs.foreign_entries.paths.difference(own_paths)
        if self.gate and log.foreign_paths:  # Only the client knows what a cell's tasks have changed.
            log.mark_volatile(describe_foreign_entry(min(log.foreign_paths)), VolatileKind.CONCURRENT_CHANGE)
        if resource.getrlimit(resource.RLIMIT_FSIZE)[0] in self.outputs.file_sizes:
            log.mark_volatile(
                "wrote a file up to the limit on file sizes (ulimit -f)", VolatileKind.EXTERNAL_ACCESS
            )
        for link in self.outputs.list_retargeted_links() if log.writes else ():
            log.mark_volatile(
                f"followed the link {link!a}, which another process then changed",
                VolatileKind.CONCURRENT_CHANGE,
            )
        for path, status in self.outputs.list_hard_links().items():
            state = get_metadata_state(status, LINKED_INODE_FIELD)
            self.inputs.add_input(ObservationKind.METADATA, path, state)
        for write in log.writes:  # Publishing such a file would replace a link, and skip the first write.
            if (
                write.kind == EffectKind.WRITE
                and write.mode & REPLACES_ENTRY
                and write.path in self._written_through_paths
            ):
                self.inputs.add_input(ObservationKind.LINK, write.path)
        if self.overlay.directory and log.transient_paths:
            # Such a deletion could only remove a lock that another process has taken since.
            created_paths = self.outputs.list_created_paths()
            pairs = ((path, self.outputs.resolve_parents(path)) for path in log.transient_paths)
            paths = {path for pair in pairs if pair[1] in created_paths for path in pair}
            log.writes = [
                item for item in log.writes if item.kind != EffectKind.DELETE or item.path not in paths
            ]
        self._check_staged_files() if self.overlay.directory else self._check_files_in_place()
        if not self.overlay.directory and not self.paths.has_made_symlinks:
            log.new_paths = self.outputs.list_new_paths()
            log.creation_times = {path: self.outputs.creation_times[path] for path in log.new_paths}
            log.temporary_trees = list(filter(self.outputs.is_temporary, log.new_paths))
        log.knows_location |= bool(log.commands)
        self.paths.complete_log()
        self.inputs.complete_log()
        return log

    def discard_changes(self) -> None:
        """Remove the staged files, instead of `finish_log` or after it failed."""
        self.overlay.discard()

    @cached_property
    def _close_watch(self) -> CloseWatch | None:
        """No other process can write to a staged file."""
        return None if self.overlay.directory else CloseWatch()

    @cached_property
    def _input_backups(self) -> Sequence[InputBackups | UnloggedBackups]:
        """A task does not know its run, so it serves all that are unfinished in its notebook's directory."""
        if not self.gate:
            return open_input_backups(filter(None, [self.policy.input_backup_directory]))
        parent = get_runs_directory(self.policy.home_directory, self.policy.notebook_prefix)
        with contextlib.suppress(OSError):
            if backups := open_input_backups(f"{parent}/{name}" for name in os.listdir(parent)):
                return backups
        return list(map(UnloggedBackups, filter(None, [self.policy.kept_files_directory])))

    def _record_followed_links(self, path: str, physical_path: str) -> None:
        """The links decide where an output is, so they are inputs also while reads are ignored."""
        depth, self.inputs.ignore_depth = self.inputs.ignore_depth, 0
        self.paths.add_followed_links(path, physical_path)
        self.inputs.ignore_depth = depth

    def _hash_foreign_file(self, path: str) -> None:
        """The cell reads the physical `path`, which is no input. The client compares it with its tasks'."""
        signature = read_entry_version(path)
        if self._foreign_signatures.get(path) != signature:
            self._foreign_signatures[path] = signature
            self.log.foreign_reads.append((path, time.monotonic(), hash_file_content(path)))

    def _log_input(self, observation: Observation) -> None:
        for backups in self._input_backups:
            backups.add_inputs([observation])

    def _is_linked_file(self, path: str, status: os.stat_result | None) -> bool:
        """Return whether `path`, which the work has not changed yet, has several hard links."""
        if status is None or status.st_nlink < 2 or self.outputs.is_determined(path):
            return False
        return has_other_names(status, (backups.directory for backups in self._input_backups))

    def _prepare_replacement(self, path: str, status: os.stat_result | None, change: Change) -> None:
        if self._writes_in_place():
            self.back_up_input(path, status, change)

    def _log_output(self, path: str) -> None:
        for backups in self._input_backups if self._writes_in_place() else ():
            backups.add_outputs([self.outputs.resolve_parents(path)])

    def _writes_in_place(self) -> bool:
        return self.log.is_unstaged or not self.overlay.directory

    def _is_covered_by_search(self, path: str) -> bool:
        """Return whether the PROGRAM input of its name checks `path`, though the work may have set PATH."""
        directory, name = os.path.split(path)
        return directory in self.policy.program_directories and (
            not os.path.isfile(path)
            or find_program(name, {"PATH": ":".join(self.policy.search_path)}) == path
        )

    def _record_moved_mode(self, path: str) -> None:
        """The mode of the renamed `path` becomes that of an output."""
        if not self.outputs.is_determined(path) and (status := self.inputs.get_status(path)):
            self.inputs.add_input(ObservationKind.METADATA, path, get_metadata_state(status, "st_mode"))

    def _record_removed_file(self, path: str, status: os.stat_result | None) -> None:
        """Record what the result of unlinking `path`, whose own status is `status`, reveals."""
        if self.outputs.is_determined(path):
            return
        if status and stat.S_ISLNK(status.st_mode):
            self.record_link_read(path)
        else:
            self.record_probe(path)
            self.inputs.weaken_probe(path, Tolerance.FILE, ABSENT_OR_FILE)

    def _record_library_file(self, path: str) -> None:
        self.inputs.add_library_file(path)
        self._imports.add_path(path)

    def _record_library_directory(self, path: str) -> None:
        """A library that finds no directory of its own would read the files in a new one."""
        self.log.library_directories.add(path)
        self._record_library_file(path)

    def _record_library_listing(self, path: str, pattern: str) -> None:
        if self.policy.is_library_file(f"{path}/"):
            self.inputs.add_listing(path, pattern)
            self._imports.add_path(path)
            if not self.overlay.directory:
                self.log.library_directories.add(path)

    def _can_assume_absence(self, path: str) -> bool:
        """Libraries test for optional files in the working directory. The client confirms their absence."""
        real_path = self.paths.unreachable_paths[-1]
        is_substitute = path.endswith(UNREACHABLE_ROOT_NAME + real_path) and not os.path.lexists(path)
        return is_substitute and real_path.startswith(self.policy.notebook_prefix)

    def _is_hidden_module(self, path: str) -> bool:
        """An import passes over a notebook's directory that this account cannot enter."""
        prefix = self.policy.notebook_prefix
        is_local_module = path.startswith(prefix) and path.endswith(".py")
        return is_local_module and is_foreign(self._account) and not os.access(prefix, os.X_OK)

    def _assume_absence(self, path: str) -> None:
        self.log.unverified_path = path
        self.inputs.add_input(ObservationKind.PROBE, path, ABSENT)

    def _check_materialized_directories(self) -> None:
        """A task that found a directory absent and created it for real has invalidated its own result."""
        paths = {self.outputs.resolve_parents(path): path for path in self.inputs.list_absent_paths()}
        for directory in reversed(self._materialized_directories):
            if is_covered(directory, paths) and not os.path.lexists(self.overlay.locate(directory)):
                with contextlib.suppress(OSError):
                    os.rmdir(directory)
            if directory in paths and os.path.lexists(directory):
                self.inputs.discard_input(ObservationKind.PROBE, paths[directory])
                self.log.mark_volatile(f"created and entered {directory}, which it had found absent")

    def _check_staged_files(self) -> None:
        if self._materialized_directories:
            self._check_materialized_directories()
        self.overlay.check_files()
        self.log.staged_paths, self.log.staging_failure = self._area.close(), self._area.failure
        self.log.staging_directory = self._area.directory if self.log.staged_paths else ""
        if self._area.failure:
            self.log.mark_volatile(f"wrote files, and their {self._area.failure}")

    def _check_files_in_place(self) -> None:
        log = self.log
        add_cell_outputs(log)
        log.change_times = self.outputs.change_times
        log.link_change_times = {
            path: when for path, when in self.outputs.link_change_times.items() if is_utf8(path)
        }
        log.previous_entries = self.outputs.get_previous_entries(log.modified_in_place)
        if close_watch := vars(self).get("_close_watch"):
            log.overwritten_paths, log.closed_versions = close_watch.close()
            if close_watch.failure:
                log.mark_volatile(close_watch.failure, VolatileKind.EXTERNAL_ACCESS)
        existing_paths = (
            write.source or write.path for write in log.writes if write.kind != EffectKind.DELETE
        )
        # The removal of a lock file or a journal is not recorded.
        for path in filter(self.is_created_in_place, self.signatures_before_update):
            self._space.add_removal(self.outputs.resolve_parents(path))
        tree_removal_times = {
            self.outputs.resolve_parents(key[:-1]): when
            for key, when in log.change_times.items()
            if key[-1] == "/"
        }
        if reason := self._space.finish(existing_paths, tree_removal_times):
            log.mark_volatile(reason, VolatileKind.EXTERNAL_ACCESS)
            return
        suspects = self.outputs.suspect_directories
        for device, directory in (self.outputs.directories_by_device | suspects).items():
            if reason := self._space.find_shortage(device, directory, should_probe=device in suspects):
                log.mark_volatile(reason, VolatileKind.EXTERNAL_ACCESS)
                break

    def _authorize_materialization(self, directory: str) -> None:
        """`directory` is about to be created for real."""
        self._authorize_real_change(directory, is_creation=True)
        if not os.path.lexists(directory):
            self._materialized_directories.append(directory)

    def _authorize_real_change(self, path: str, is_creation: bool) -> None:
        """Raise AccountError if the user's own process would make an unstaged change of `path` differently.

        An attempt that will be repeated under that account must not change anything either.
        """
        if is_foreign(self._account) and not self.log.denied_path:
            is_temporary = os.path.dirname(path) + "/" == self.policy.temporary_prefix or bool(
                self.outputs.find_temporary_tree(path)
            )
            if not (is_temporary if is_creation else os.access(path, os.W_OK)):
                self.log.denied_path = path
        if self.log.denied_path or self.paths.unreachable_paths:
            raise AccountError(errno.EACCES, os.strerror(errno.EACCES), path)

    def _classify_updates(self) -> None:
        self.log.updatable_inputs = set(filter(self.inputs.has_read, self.log.versions_before_update))
        for path, signature in self.signatures_before_update.items():
            status = self.inputs.get_status(path)
            if status is None or self.outputs.is_determined(path):
                if not signature:
                    self.inputs.add_input(ObservationKind.PROBE, path, ABSENT)
            elif not signature and not status.st_size:
                self.inputs.add_input(ObservationKind.PROBE, path, ABSENT)
                self.outputs.add_entry(path)
            elif get_signature(status) != signature:
                self.inputs.discard_input(ObservationKind.FILE, path)
                self.inputs.discard_input(ObservationKind.PROBE, path)
                self.log.modified_in_place.append(path)
        self.log.opened_for_update = list(self.signatures_before_update)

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
        physical_path = self.outputs.resolve_parents(path) if self.outputs else path
        location = self.overlay.locate(physical_path)
        if has_permission(self._account if location == physical_path else None, location, os.W_OK):
            return True
        if self.inputs.get_status(path):
            self._authorize_real_change(path, is_creation=True)
            self.log.mark_volatile(f"was denied write access to {path}")
        self.record_probe(path)
        return False
