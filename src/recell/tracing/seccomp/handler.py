"""Reports each intercepted system call to the recorder, and redirects it to the overlay when staging."""

import contextlib
import errno
import os
import stat
import time
from collections.abc import Callable

import msgspec

from recell.formats.trace import ObservationKind
from recell.formats.volatility import VolatileKind
from recell.tracing.environment.programs import POOL_PROCESS, remove_inherited_arguments
from recell.tracing.files.states import get_status
from recell.tracing.hooks.faults import TERMINATING_SIGNALS
from recell.tracing.locations.paths import is_utf8
from recell.tracing.outputs.accounts import AccountError
from recell.tracing.outputs.orphaned_files import AbandonedFileError
from recell.tracing.outputs.update_gate import RevokedAttemptError
from recell.tracing.recording.access_checks import has_exhausted_descriptors
from recell.tracing.recording.access_log import Note, NoteKind
from recell.tracing.recording.module_searches import ModuleSearches
from recell.tracing.recording.recorder import Recorder
from recell.tracing.recording.tolerance import (
    LIBRARY_CALLERS,
    STRICT_CALLER,
    Caller,
    Tolerance,
    create_command_caller,
)
from recell.tracing.scope import Mode
from recell.tracing.seccomp.call import Call
from recell.tracing.seccomp.directory_streams import DirectoryStreams
from recell.tracing.seccomp.fork_modes import SupervisedModes
from recell.tracing.seccomp.kernel import read_process_fields
from recell.tracing.seccomp.lookups import (
    DIRECTORY_SUFFIXES,
    find_suffix_error,
    follow_links_to_staged,
    materialize_traversed,
)
from recell.tracing.seccomp.protocol import NOTE_PREFIX
from recell.tracing.seccomp.staging_boundary import StagingBoundary
from recell.tracing.seccomp.syscalls import AT_FDCWD, AT_REMOVEDIR, RENAME_NOREPLACE
from recell.tracing.seccomp.tentative_opens import TentativeOpens
from recell.tracing.seccomp.transport import Transport

# In seconds. A process closes its pipes before it reports its exit.
_EXIT_TIMEOUT = 2.0


class SyscallHandler:
    """Handles the calls of one observation. `_handle_<operation>` serves each `Syscall.operation`."""

    def __init__(self, recorder: Recorder, transport: Transport, thread_modes: SupervisedModes) -> None:
        self.recorder = recorder
        self._overlay = recorder.overlay
        self._resolve_parents = recorder.outputs.resolve_parents
        self._transport = transport
        self._thread_modes = thread_modes
        self._boundary = recorder.update_listener = StagingBoundary(recorder)
        self._streams = DirectoryStreams(recorder.overlay, transport)
        self._tentative_opens = TentativeOpens(recorder.inputs)
        self._module_searches = ModuleSearches()
        self._programs: dict[int, str] = {}
        self._keeps_removed_files = False
        self._kept_paths: set[str] = set()
        self._command_callers: dict[int, Caller] = {}
        # The kernel reports a descriptor's physical path; this is the path by which it was opened.
        self._logical_directories: dict[str, str] = {}

    def has_staged_entries(self) -> bool:
        return self._boundary.is_staging and bool(self.recorder.outputs)

    def finish_observation(self) -> None:
        """Call this before `finish_log`. A running program is unobserved from now on."""
        self._boundary.finish_attempt()
        for name in self.list_running_programs():
            self.recorder.log.mark_volatile(f"left the program {name!a} running")

    def list_running_programs(self) -> list[str]:
        """Wait for the statuses of programs that are exiting. One that does not report in time counts."""
        deadline = time.monotonic() + _EXIT_TIMEOUT
        while True:
            self._transport.collect_exits()
            programs = {key: name for key, name in self._programs.items() if os.path.exists(f"/proc/{key}")}
            if all(map(_is_running, programs)) or time.monotonic() > deadline:
                return list(programs.values())
            time.sleep(0.001)

    def handle_call(self, call: Call) -> int | None:
        """Return the call's result or negative errno, or None if the kernel is to run it."""
        self._overlay.is_writing = call.syscall.operation == "mkdir"
        caller = LIBRARY_CALLERS.get(call.mode) or self._command_callers.get(call.thread_id, STRICT_CALLER)
        self.recorder.inputs.caller = caller
        self._boundary.thread_id = call.thread_id
        self._boundary.open_files.thread_ids.add(call.thread_id)
        self.recorder.paths.is_suspended = call.mode == Mode.SUSPENDED
        try:
            if call.syscall.operation == "open":
                path = "" if call.mode == Mode.SUSPENDED else call.read_path(0)[0]
                if self._module_searches.add_open(call.thread_id, path):
                    return -errno.ENOTDIR
            if call.mode == Mode.SUSPENDED:
                return self._redirect_unrecorded(call)
            if call.thread_id in self._module_searches and call.syscall.operation != "list":
                path = call.read_path(0)[0] if call.syscall.operation in ("open", "probe") else ""
                self._module_searches.add_call(call.thread_id, call.syscall.operation, path)
            if _may_free_space(call):
                self.recorder.sample_free_space()
            if self._creates_cached_copy_entry(call):
                return -errno.EROFS
            if error_number := self._prepare_lookups(call):
                return -error_number
            result: int | None = getattr(self, "_handle_" + call.syscall.operation)(call)
        except (AccountError, RevokedAttemptError):
            return -errno.EACCES
        except AbandonedFileError as error:
            self.recorder.log.refusal = ascii(error.strerror)[1:-1]
            self.recorder.log.mark_volatile("could not change a file that an interrupted run has open")
            return -errno.EBUSY
        except Exception as error:
            if isinstance(error, ProcessLookupError | FileNotFoundError) and not _is_running(call.thread_id):
                return -errno.ESRCH  # The kernel does not run the call of a thread that was killed.
            if not (isinstance(error, OSError) and error.errno == errno.EFAULT):
                return self._release_unobserved(f"made a system call that could not be observed ({error!a})")
            return None
        return result

    def _prepare_lookups(self, call: Call) -> int:
        """Return the errno with which `call` fails although it would not with normalized paths, or 0."""
        for index in call.list_path_indices():
            raw_path, directory = call.read_path(index)
            if self.has_staged_entries() and raw_path:
                if self._is_in_staging_area(directory):
                    path = self._read_any_path(call, index)
                    if not self._is_staged(path) and os.path.lexists(path):
                        self._stop_staging(f"reached {path} through a descriptor of a new directory")
                elif ".." in raw_path and not self._is_staged(self._read_any_path(call, index)):
                    materialize_traversed(self.recorder, raw_path, directory)
            if raw_path.endswith(DIRECTORY_SUFFIXES) and (
                path := self._normalize_path(raw_path, directory) or ""
            ):
                is_destination = index and call.syscall.operation == "rename"
                source = self._normalize_path(*call.read_path(0)) if is_destination else None
                if error_number := find_suffix_error(self.recorder, call, raw_path, path, source):
                    for examined_path in filter(None, (path, source)):
                        self.recorder.record_probe(examined_path)
                    return error_number
        return 0

    def _is_in_staging_area(self, directory: str) -> bool:
        return directory.startswith(self._overlay.directory + "/")

    def _creates_cached_copy_entry(self, call: Call) -> bool:
        """Return whether `call` would add to the copy of a `recell.File`, which other work shares."""
        match call.syscall.operation:
            case "open" if call.options[0] & os.O_CREAT:
                index = 0
            case "create" | "mkdir" | "mknod":
                index = 0
            case "symlink":
                index = 1
            case "link" | "rename":
                index = 1 + call.syscall.is_at
            case _:
                return False
        path, directory = call.read_path(index)
        path = os.path.normpath(os.path.join(directory, path))
        return path.startswith(self.recorder.policy.file_cache_prefixes) and not os.path.lexists(path)

    def _release_unobserved(self, reason: str) -> int | None:
        """The kernel runs a call that cannot be decoded, so it must find the staged files in place."""
        self.recorder.log.mark_volatile(reason, VolatileKind.UNTRACKED_CHANGE)
        return self._stage_change(lambda: self._stop_staging(reason)) or None

    def _redirect_unrecorded(self, call: Call) -> int | None:
        """Let a suspended thread read what the work has staged."""
        operation = call.syscall.operation
        if operation == "list":
            return self._list_staged(call, self._get_listed_directory(call))
        if operation in ("open", "probe") and (path := self._read_path(call)) and self._is_staged(path):
            if operation == "probe":
                return self._redirect_call(call, path)
            return self._open_staged(call, path, *call.options[:2])
        return None

    def _handle_foreign(self, call: Call) -> int | None:
        return self._release_unobserved("ran a program of another architecture, which cannot be observed")

    def _handle_probe(self, call: Call) -> int | None:
        raw_path = call.read_path(0)[0]
        if raw_path.startswith(NOTE_PREFIX):
            encoded_note = bytes.fromhex(raw_path.removeprefix(NOTE_PREFIX))
            self._handle_note(msgspec.msgpack.decode(encoded_note, type=Note))
            return 0
        path = self._read_path(call)
        if path and call.mode == Mode.RECORD:
            self._tentative_opens.add_probe(path)
            self._boundary.add_probe(path)
            self.recorder.record_probe(path)
        elif not path:
            self._record_ignored_lookup(call)
        return self._redirect_call(call, path)

    def _record_ignored_lookup(self, call: Call) -> None:
        prefixes = self.recorder.policy.user_ignored_prefixes
        if prefixes and call.mode == Mode.RECORD and self._boundary.is_staging and call.read_path(0)[0]:
            path = self._read_any_path(call, 0)
            if f"{path}/".startswith(prefixes) and not os.path.lexists(path):
                self.recorder.log.notes.add(Note(NoteKind.ABSENT_IGNORED_PATH, path))

    def _record_package_data(self, call: Call, flags: int) -> None:
        """`resolve_package_data` replaces this note by one about the package."""
        raw_path, directory = call.read_path(0)
        path = os.path.normpath(os.path.join(directory, raw_path))
        if not flags & os.O_DIRECTORY and self.recorder.policy.is_package_data(path) and is_utf8(path):
            self.recorder.log.notes.add(Note(NoteKind.LIBRARY_INPUT, path, ObservationKind.FILE.name))

    def _handle_metadata(self, call: Call) -> int | None:
        if self.recorder.keeps_changes_staged and self._names_real_entry(call):
            return 0
        if (path := self._read_path(call)) and not self._is_staged(path):
            self._boundary.prepare_metadata_change(path)
        return self._handle_probe(call)

    def _handle_descriptor_metadata(self, call: Call) -> int | None:
        self.recorder.inputs.has_set_attributes = True
        if self.recorder.keeps_changes_staged or self.recorder.policy.has_sandbox:
            with contextlib.suppress(FileNotFoundError):  # The kernel reports a bad descriptor.
                return 0 if self._is_real_entry(call.get_descriptor_path(call.arguments[0]), "/") else None
        return None

    def _names_real_entry(self, call: Call) -> bool:
        """Return whether `call` changes the times, owner, mode or attributes of a tracked, unstaged entry.

        A replay skips such a call: the saved execution has made it, and later work may have made another.
        """
        raw_path, directory = call.read_path(0)
        if not raw_path and call.syscall.is_at:  # As for `futimens`.
            raw_path = call.get_descriptor_path(call.arguments[0])
        return self._is_real_entry(raw_path, directory)

    def _is_real_entry(self, raw_path: str, directory: str) -> bool:
        path = self._normalize_path(raw_path, directory)
        return path is not None and not self._is_staged(path) and os.path.lexists(path)

    def _handle_note(self, note: Note) -> None:
        if note.kind == NoteKind.UNSTAGE:
            self._stop_staging("", VolatileKind.UNSTAGED_ATTEMPT)
        elif note.kind in (NoteKind.KEEP_REMOVED_FILES, NoteKind.ALLOW_REMOVALS):
            self._keeps_removed_files = note.kind == NoteKind.KEEP_REMOVED_FILES
        elif note.kind == NoteKind.SUBMISSION:
            if self._boundary.is_staging and self.recorder.outputs.has_visible_changes():
                self._boundary.stop_staging("wrote files before it submitted tasks", can_keep_open=True)
            self._boundary.has_submitted_tasks = True
        else:
            self.recorder.record_note(note)

    def _handle_readlink(self, call: Call) -> int | None:
        path = self._read_path(call)
        if path and self._is_staged(path):
            return -errno.EINVAL if self.recorder.inputs.get_status(path) else -errno.ENOENT
        if path and os.path.islink(path):
            self.recorder.record_link_read(path)
        elif not path:
            self._record_ignored_lookup(call)
        return None

    def _handle_xattr(self, call: Call) -> int | None:
        path = self._read_path(call)
        return -errno.ENOTSUP if path and self._is_staged(path) else None

    def _handle_set_xattr(self, call: Call) -> int | None:
        if self.recorder.keeps_changes_staged and self._names_real_entry(call):
            return 0
        return self._handle_xattr(call)

    def _handle_chmod(self, call: Call) -> int | None:
        if self.recorder.keeps_changes_staged and self._names_real_entry(call):
            return 0
        if path := self._read_path(call):
            self.recorder.record_mode_change(path, call.options[0] & 0o7777)
        return self._redirect_call(call, path)

    def _handle_truncate(self, call: Call) -> int | None:
        if path := self._read_path(call):
            self._boundary.prepare_open(path, os.O_WRONLY)
            self.recorder.record_open(path, os.O_WRONLY)
        return self._redirect_call(call, path)

    def _handle_open(self, call: Call) -> int | None:
        return self._open_file(call, call.options[0] & 0xFFFFFFFF, call.options[1])

    def _handle_create(self, call: Call) -> int | None:
        return self._open_file(call, os.O_WRONLY | os.O_CREAT | os.O_TRUNC, call.options[0])

    def _handle_list(self, call: Call) -> int | None:
        path = self._get_listed_directory(call)
        if path and Tolerance.TREE not in self.recorder.inputs.caller.tolerance:
            self.recorder.record_listing(path, self._module_searches.get_listing_pattern(call.thread_id))
            if entries := self.recorder.policy.assumed_entries.get(path):
                return self._streams.read_entries(
                    call, self.recorder.outputs.resolve_directory(path), entries
                )
        return self._list_staged(call, path)

    def _handle_getcwd(self, call: Call) -> None:
        self.recorder.log.knows_location = True
        if self.has_staged_entries() and self._is_in_staging_area(call.get_descriptor_path(AT_FDCWD)):
            self._stop_staging("entered a new directory through its descriptor")

    def _handle_chdir(self, call: Call) -> None:
        raw_path, directory = call.read_path(0)
        self.recorder.paths.add_directory_change(raw_path, self._get_logical_directory(directory))
        if path := self._read_path(call):
            self.recorder.record_probe(path)
            self._overlay.materialize_directory(self._add_logical_directory(path))
        else:
            self._record_ignored_lookup(call)

    def _handle_execute(self, call: Call) -> None:
        if self._thread_modes.is_recorded_program(call.thread_id):
            path = self._read_any_path(call, 0)
            if self.has_staged_entries() and self._is_staged(self._read_path(call) or path):
                self._stop_staging(f"executed {path}, which it had written")
            if self.recorder.policy.is_tracked(path):
                self._require_access(path, os.X_OK)
            else:
                self._record_ignored_lookup(call)
            arguments = remove_inherited_arguments(call.read_program_arguments())
            self.recorder.record_execution(path, arguments)
            self._command_callers[call.thread_id] = create_command_caller(path, arguments)
            directory = call.get_descriptor_path(AT_FDCWD)
            self._module_searches.add_execution(call.thread_id, path, arguments, directory)
            if not POOL_PROCESS.search(" ".join(arguments)):
                self._watch_program(call.thread_id)
                self._programs[call.thread_id] = os.path.basename(path)

    def _watch_program(self, process_id: int) -> None:
        """Record a death by signal, which a shell hides in `a | b`, and a handled terminating signal."""
        killed_programs, group_id = self.recorder.log.killed_programs, os.getpgid(process_id)

        def record_status(status: int) -> None:
            if os.WIFSTOPPED(status):
                if (number := os.WSTOPSIG(status)) in TERMINATING_SIGNALS and _has_handler(
                    process_id, number
                ):
                    killed_programs.append((process_id, group_id, number, True))
                return
            if os.WIFSIGNALED(status):
                killed_programs.append((process_id, group_id, os.WTERMSIG(status), False))
            # An unrelated process may get the id.
            self._programs.pop(process_id, None)
            self._command_callers.pop(process_id, None)

        try:
            self._transport.watch_exit(process_id, record_status)
        except ProcessLookupError:
            raise
        except OSError as error:
            self.recorder.log.mark_volatile(f"ran a program whose exit cannot be observed ({error.strerror})")

    def _handle_mkdir(self, call: Call) -> int | None:
        if not (path := self._read_path(call)):
            if Tolerance.DIRECTORY not in self.recorder.inputs.caller.tolerance:
                self._boundary.add_ignored_creation(self._read_any_path(call, 0))
            self._handle_mknod(call)
            return None
        if self._lacks_parent(path):
            return -errno.ENOENT
        was_absent = self.recorder.inputs.has_found_absent(path)
        is_new = not os.path.lexists(self.recorder.outputs.locate(path))
        if is_new:
            self._boundary.prepare_change()
        self.recorder.record_directory_creation(path)
        self._adopt_umask(call)
        mode = call.options[0] & 0o7777
        is_exclusive = Tolerance.DIRECTORY not in self.recorder.inputs.caller.tolerance
        if is_exclusive and (is_new or was_absent):
            self._boundary.add_exclusive_creation(path, is_owner_only=mode == 0o700)
        elif is_exclusive and self._boundary.is_staging:
            return -errno.EEXIST  # If another task has just removed it, it must not become a private lock.
        return self._stage_change(
            lambda: self._overlay.make_directory(self._resolve_parents(path), mode, was_absent)
        )

    def _handle_unlink(self, call: Call) -> int | None:
        if not (path := self._read_path(call)):
            self._boundary.discard_ignored_creation(self._read_any_path(call, 0))
            return None
        flags = call.options[0] if call.syscall.is_at else 0
        is_directory = call.syscall.operation == "rmdir" or bool(flags & AT_REMOVEDIR)
        if self.recorder.is_created_in_place(path) and not self._is_staged(path):
            # Lock files and journals are shared with other processes, so their removal is too.
            self.recorder.record_transient_removal(path)
            return None
        if self._keeps_removed_files and not (is_directory or self._overlay.directory):
            status = get_status(path, follow_symlinks=False)
            if status and stat.S_ISREG(status.st_mode) and status.st_size:
                return self._keep_file(path)
        self._boundary.prepare_removal(path)
        self.recorder.record_removal(path, is_directory)
        return self._stage_change(
            lambda: self._overlay.remove_entry(self._resolve_parents(path), is_directory)
        )

    _handle_rmdir = _handle_unlink

    def _keep_file(self, path: str) -> int:
        """Rename `path` instead of unlinking it. A loop that empties its directory must end."""
        if path in self._kept_paths:
            return -errno.EPERM
        self._kept_paths.add(destination := f"{path}-{os.urandom(4).hex()}")
        self.recorder.log.mark_volatile(
            f"removed {path}, which was kept as {destination}", VolatileKind.UNTRACKED_CHANGE
        )
        self.recorder.record_rename(path, destination)
        try:
            os.rename(path, destination)
        except OSError as error:
            return -(error.errno or errno.EIO)
        return 0

    def _handle_rename(self, call: Call) -> int | None:
        flags = 0 if call.syscall.flags_index is None else call.options[call.syscall.flags_index] & 0xFF
        self._boundary.discard_ignored_creation(self._read_any_path(call, 0))
        if not (paths := self._read_path_pair(call)):
            return None
        self._boundary.prepare_rename(*paths)
        is_staged_file = self._is_staged(paths[0]) and os.path.isfile(self.recorder.outputs.locate(paths[0]))
        self._overlay.is_writing = is_staged_file and not flags
        if flags & ~RENAME_NOREPLACE:
            self._stop_staging(f"exchanged {paths[0]} and {paths[1]}")
        if flags:
            self.recorder.record_probe(paths[1])
        if not flags or not self.recorder.inputs.get_status(paths[1]):
            self.recorder.record_rename(*paths)
        elif self.recorder.policy.is_tracked(paths[0]):  # The error tells whether the source exists.
            self.recorder.record_probe(paths[0])
        source, destination = map(self._resolve_parents, paths)
        return self._stage_change(lambda: self._overlay.rename_entry(source, destination, not flags))

    def _handle_link(self, call: Call) -> int | None:
        if not (paths := self._read_path_pair(call)):
            return None
        self._boundary.prepare_change()
        self._boundary.add_link(*map(self._resolve_parents, paths))
        self.recorder.record_link(*paths)
        return self._stage_change(lambda: self._overlay.link_file(*map(self._resolve_parents, paths)))

    def _handle_symlink(self, call: Call) -> None:
        if path := self._read_path(call, 1):
            if self._boundary.is_staging:
                self._stop_staging(f"created the symbolic link {path}")
            self.recorder.record_link(None, path, call.read_link_target())

    def _handle_mknod(self, call: Call) -> None:
        if self.has_staged_entries():
            self._materialize_parent(self._read_any_path(call, 0))

    def _handle_lock(self, call: Call) -> None:
        if not self.has_staged_entries():
            return
        with contextlib.suppress(FileNotFoundError):  # The kernel reports a bad descriptor.
            location = call.get_descriptor_path(descriptor := call.arguments[0] & 0xFFFFFFFF)
            flags = int(read_process_fields(call.thread_id, f"fdinfo/{descriptor}")["flags"], 8)
            is_hdf5 = self._tentative_opens.may_be_tentative(
                call.thread_id, flags & (os.O_ACCMODE | os.O_CLOEXEC)
            )
            self._boundary.prepare_lock(location, is_hdf5)

    def _handle_bind(self, call: Call) -> None:
        address, _ = call.read_socket_address()
        if address.startswith("/"):
            self.recorder.record_socket_creation(address)
            self._materialize_parent(address)

    def _handle_connect(self, call: Call) -> None:
        self.recorder.record_connection(*call.read_socket_address())

    _handle_message = _handle_connect

    def _open_file(self, call: Call, flags: int, mode: int) -> int | None:
        if has_exhausted_descriptors(call.thread_id):
            self.recorder.log.mark_volatile("could not open a file, because too many were open")
        if self._command_callers and (raw_path := call.read_path(0)[0]).endswith(".pyc"):
            self.recorder.inputs.add_bytecode_read(raw_path)
        if not (path := self._read_path(call)):
            if flags & os.O_EXCL:
                self._boundary.add_ignored_creation(self._read_any_path(call, 0))
            if flags & os.O_CREAT:
                self._handle_mknod(call)
            else:
                self._record_ignored_lookup(call)
                self._record_package_data(call, flags)
            return None
        self._overlay.is_writing = bool(flags & os.O_CREAT and flags & os.O_TRUNC and not flags & os.O_EXCL)
        if flags & os.O_CREAT and self._lacks_parent(path):
            return -errno.ENOENT
        replaced_path = None
        if flags & (os.O_PATH | os.O_DIRECTORY):
            self.recorder.record_probe(path)
        else:
            self._tentative_opens.add_open(call.thread_id, path, flags)
            if flags & (os.O_ACCMODE | os.O_CREAT):
                self._boundary.is_tentative_open = self._tentative_opens.may_be_tentative(
                    call.thread_id, flags
                )
                self._boundary.prepare_open(path, flags)
            replaced_path = self.recorder.record_open(path, flags)
            if replaced_path and flags & os.O_CREAT and mode & 0o777 != 0o666:
                self.recorder.inputs.creation_modes.add(mode & 0o777)
            if replaced_path and flags & os.O_EXCL:
                self._boundary.add_exclusive_creation(path, mode == 0o600 and bool(flags & os.O_RDWR))
        if not (replaced_path or flags & os.O_PATH or flags & os.O_ACCMODE == os.O_WRONLY):
            self._require_access(path, os.R_OK)
        if not replaced_path and not self.recorder.inputs.has_read(path):
            self._add_logical_directory(path)
        if self._boundary.is_staging and (replaced_path or self._is_staged(path)):
            return self._open_staged(call, replaced_path or path, flags, mode)
        if flags & os.O_CREAT:
            self._materialize_parent(path)
        return None

    def _require_access(self, path: str, mode: int) -> None:
        if not self.recorder.check_access(path, mode):
            raise AccountError(errno.EACCES, os.strerror(errno.EACCES), path)

    def _lacks_parent(self, path: str) -> bool:
        """The caller must fail the call: another task may create the parent before the kernel runs it."""
        parent = os.path.dirname(path)
        try:
            os.stat(self.recorder.outputs.locate(parent))
        except OSError as error:
            self.recorder.record_probe(parent)
            return error.errno == errno.ENOENT
        return False

    def _open_staged(self, call: Call, path: str, flags: int, mode: int) -> int | None:
        if flags & os.O_PATH:  # A seccomp listener cannot install such a descriptor.
            flags &= os.O_DIRECTORY | os.O_CLOEXEC

        def open_file() -> int:
            if flags & os.O_CREAT:
                self._adopt_umask(call)
            descriptor = self._overlay.open_file(
                self._resolve_parents(path), flags & 0x7FFFFFFF, mode & 0o7777
            )
            return self._transport.transfer_descriptor(call.notification_id, descriptor, flags)

        return self._stage_change(open_file)

    def _adopt_umask(self, call: Call) -> None:
        if self._boundary.is_staging:
            self._overlay.umask = call.read_umask()

    def _list_staged(self, call: Call, path: str | None) -> int | None:
        if path:
            directory = self.recorder.outputs.resolve_directory(path)
            if directory in self._streams.emulated_directories or self._overlay.has_changed_entries(
                directory
            ):
                return self._streams.read_entries(call, directory, {})
        return None

    def _redirect_call(self, call: Call, path: str | None) -> int | None:
        if path and self._is_staged(path):
            return self._stage_change(lambda: call.redirect_to(self.recorder.outputs.locate(path)))
        return None

    def _stage_change(self, operation: Callable[[], int | None]) -> int | None:
        """When staging, run `operation` instead of the system call and return the call's result."""
        if not self._boundary.is_staging:
            return None
        try:
            return operation() or 0
        except AbandonedFileError:
            raise
        except OSError as error:
            if error.errno in (errno.ENOSPC, errno.EDQUOT, errno.EIO, errno.EMFILE, None):
                self.recorder.log.mark_volatile(f"could not stage a file ({error!a})")
            return -(error.errno or errno.EIO)

    def _stop_staging(self, subject: str, kind: VolatileKind = VolatileKind.UNTRACKED_CHANGE) -> None:
        """Continue on the real file system, for an operation that the overlay cannot represent."""
        self._boundary.stop_staging(subject, kind)

    def _is_staged(self, path: str) -> bool:
        return self.has_staged_entries() and self._resolve_parents(path) in self._overlay

    def _materialize_parent(self, path: str) -> None:
        if self.has_staged_entries():
            self._overlay.materialize_directory(os.path.dirname(self._resolve_parents(path)))

    def _add_logical_directory(self, path: str) -> str:
        physical_path = self.recorder.outputs.resolve_directory(path)
        self._logical_directories[physical_path] = path
        return physical_path

    def _get_listed_directory(self, call: Call) -> str | None:
        return self._normalize_path(".", call.get_descriptor_path(call.arguments[0]))

    def _read_path(self, call: Call, index: int = 0) -> str | None:
        """Return a normalized path argument, or None if it is not tracked.

        If the call would follow a real link to a staged file, return the path of that file.
        """
        path = self._normalize_path(*call.read_path(index))
        if path and self.has_staged_entries() and call.follows_link():
            return follow_links_to_staged(self.recorder, path, should_record=call.mode != Mode.SUSPENDED)
        return path

    def _read_any_path(self, call: Call, index: int) -> str:
        path, directory = call.read_path(index)
        untracked_path = os.path.join(directory.removeprefix(self._overlay.directory), path)
        return self._normalize_path(path, directory) or os.path.normpath(untracked_path)

    def _read_path_pair(self, call: Call) -> tuple[str, str] | None:
        """Return the source and destination of a rename or link, or None if neither is tracked."""
        source, destination = self._read_any_path(call, 0), self._read_any_path(call, 1 + call.syscall.is_at)
        is_tracked = self.recorder.policy.is_tracked
        if not is_tracked(source) and not is_tracked(destination):
            return None
        if self._boundary.is_staging:
            tree = self._overlay.list_tree(self._resolve_parents(source))
            can_copy = all(_can_copy(self._overlay.locate(path)) for path, _ in tree)
            if not can_copy or not is_tracked(source) or not is_tracked(destination):
                self._stop_staging(f"moved or linked {source} to {destination}")
        return source, destination

    def _normalize_path(self, path: str, directory: str) -> str | None:
        directory = self._get_logical_directory(directory)
        return self.recorder.paths.normalize_path(path, directory) if path else None

    def _get_logical_directory(self, directory: str) -> str:
        directory = directory.removeprefix(self._overlay.directory)
        return self._logical_directories.get(directory, directory)


def _is_running(thread_id: int) -> bool:
    return os.path.exists(f"/proc/{thread_id}/exe")


def _has_handler(process_id: int, signal_number: int) -> bool:
    """A tracer also gets the signals that a process ignores. One that was killed meanwhile has no handler."""
    try:
        return bool(int(read_process_fields(process_id, "status")["SigCgt"], 16) >> (signal_number - 1) & 1)
    except (FileNotFoundError, ProcessLookupError):
        return False


def _may_free_space(call: Call) -> bool:
    if call.syscall.operation == "open":
        return bool(call.options[0] & os.O_TRUNC)
    return call.syscall.operation in ("create", "truncate", "unlink", "rename")


def _can_copy(location: str) -> bool:
    """Return whether staging can move the entry at `location`, which it does by a copy and a deletion."""
    mode = os.lstat(location).st_mode
    is_supported = stat.S_ISREG(mode) or (stat.S_ISDIR(mode) and bool(mode & stat.S_IWUSR))
    return is_supported and is_utf8(location) and os.access(location, os.R_OK)
