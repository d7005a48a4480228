"""Decides when a task's attempt stops staging, so that its changes take effect in the order of its calls.

An attempt that changes a real file first applies what it has staged, and stages nothing afterwards. If that
would differ from never having staged, as it does for a lock on a staged file, the attempt starts again
without staging. An open with O_RDWR may only read, as a SQLite query does. It ends staging at the first later
change that finds its file modified or locked, or when the attempt ends.
"""

import contextlib
import os
import stat
import time
from collections.abc import Collection

from recell.formats.volatility import VolatileKind, VolatileReason
from recell.tracing.files.states import ABSENT, get_signature, get_status
from recell.tracing.outputs.accounts import AccountError, is_foreign
from recell.tracing.outputs.hidden_entries import remove_directory
from recell.tracing.outputs.kept_files import Change, get_publication_change
from recell.tracing.outputs.orphaned_files import check_abandoned_files, detach_orphaned_writer
from recell.tracing.outputs.update_gate import UpdateRequest, is_write_only_update
from recell.tracing.recording.recorder import Recorder
from recell.tracing.seccomp.kernel import read_process_fields
from recell.tracing.seccomp.open_files import OpenFiles

TAIL_SIZE = 256


class StagingBoundary:
    """Is told of each change before `recorder` is. Implements its `UpdateListener`.

    `is_tentative_open` says that the present call may be HDF5's test of a file that it will truncate.
    """

    def __init__(self, recorder: Recorder) -> None:
        self.is_staging = bool(recorder.overlay.directory)
        self.is_tentative_open = False
        self.has_submitted_tasks = False
        self._has_used_lock = False
        self._start_time_ns = time.time_ns()
        # Why the changes were applied, while some open files are still staged.
        self._partial_reason: VolatileReason | None = None
        self.thread_id = 0  # That of the present call.
        self._write_count = ""  # That of the thread which made the last staged change.
        self.open_files = OpenFiles()
        self._recorder, self._overlay, self._log = recorder, recorder.overlay, recorder.log
        self._updates = recorder.signatures_before_update
        self._write_only_paths: set[str] = set()
        self._tentative_paths: set[str] = set()
        # Those opened with O_RDWR alone. SQLite adds O_CREAT, and needs no lock besides its own.
        self._read_write_paths: set[str] = set()
        # Physical paths. An exclusive creation may be a lock, and a staged link to a real file is a copy.
        self._exclusive_paths: set[str] = set()
        self._linked_paths: set[str] = set()
        self._recreated_paths: set[str] = set()  # The attempt had removed the real entry.
        self._lock_locations: set[str] = set()
        self._ignored_creations: set[str] = set()
        # By path, the offset and the bytes of the file's end at the last open for appending.
        self._tails: dict[str, tuple[int, bytes]] = {}

    def stop_staging(
        self,
        subject: str,
        kind: VolatileKind = VolatileKind.UNTRACKED_CHANGE,
        *,
        can_postpone: bool = False,
        can_keep_open: bool = False,
        needs_lock: bool = False,
    ) -> None:
        """Continue on the real file system.

        If `can_postpone`, the present call also works with staging. If `can_keep_open`, it needs only the
        closed files, so an open one that cannot be moved stays staged until a later change finds it closed.
        If it `needs_lock`, it reads and then changes a file, so a private lock would lose updates.
        """
        self._log.mark_volatile(subject, kind)
        if not self.is_staging:
            return
        self._recorder.check_unstaging()
        if self._recorder.gate and self._overlay.has_changes():
            has_changed_files = any(map(self._is_modified, self._updates))
            pinned_paths = self._overlay.list_pinned_paths(self.open_files.list_open_paths())
            can_keep_open &= all(os.path.isfile(self._overlay.locate(path)) for path in pinned_paths)
            is_pinned = bool(pinned_paths) and not (can_keep_open and self.has_submitted_tasks)
            if not (has_changed_files or self._partial_reason) and self._needs_restart(
                is_pinned, can_postpone
            ):
                self._request_restart()
                if needs_lock and not self._acquire_real_locks(can_apply=not pinned_paths):
                    self._require_restart()
            if pinned_paths and can_postpone:
                return
            if pinned_paths and not can_keep_open:
                self._recorder.request_permission(UpdateRequest.FAIL)
            self._partial_reason = VolatileReason(subject, kind) if pinned_paths else None
            self._apply_changes(pinned_paths)
        else:
            self._apply_changes()

    def can_stage_creation(self, path: str, flags: int) -> bool:
        """Return whether the absent `path` is private, although the open would have kept its content."""
        if not (self.is_staging and self._is_enabled()):
            return False
        if self._recorder.outputs.find_temporary_tree(self._recorder.outputs.resolve_parents(path)):
            return True
        if flags & os.O_APPEND:
            return False
        # The journal of a staged database is created under a lock on that database.
        return is_write_only_update(flags) or (not self._updates and self._has_locked_staged_file())

    def prepare_update(self, path: str, flags: int) -> None:
        """The real file `path` is about to be opened with `flags`, and keeps its content."""
        if not (self.is_staging and self._is_enabled()):
            return
        if self.is_tentative_open:
            self._tentative_paths.add(path)
            return
        is_write_only = is_write_only_update(flags)
        can_apply = self._overlay.has_changes() and not self._must_stay_staged()
        if can_apply and (is_write_only or self._holds_staged_lock()):
            needs_lock = self._recorder.inputs.has_read(path) and (is_write_only or not flags & os.O_CREAT)
            self.stop_staging(path, VolatileKind.INTERLEAVED_UPDATE, can_postpone=True, needs_lock=needs_lock)
        if is_write_only:
            self._write_only_paths.add(path)
        elif not flags & os.O_CREAT:
            self._read_write_paths.add(self._recorder.outputs.resolve_parents(path))

    def prepare_linked_truncation(self, path: str, flags: int) -> None:
        """Publishing `path` by a rename would leave the old content under its other hard links."""
        if self.is_staging and self._is_enabled():
            self.stop_staging(f"rewrote {path}, which has several hard links")
            self.prepare_open(path, flags)  # Its checks differ for a real file.

    def prepare_mode_change(self, path: str) -> None:
        if self._is_enabled():
            self.stop_staging(f"changed the mode of {path}", can_postpone=True)

    def prepare_metadata_change(self, path: str) -> None:
        """New times would make the attempt's own input look changed, and so fail its publication."""
        if self._is_enabled() and self._recorder.inputs.has_read(path):
            self.stop_staging(f"changed the times or owner of {path}, which it had read", can_postpone=True)

    def add_probe(self, path: str) -> None:
        """HDF5 probes a file that it has opened only if it goes on to use the descriptor."""
        if path in self._tentative_paths and path in self._updates:
            self._tentative_paths.remove(path)
            self.is_tentative_open = False
            # HDF5 has written nothing yet, so a change since the open is another process's.
            self._updates[path] = _read_signature(path)
            self.prepare_update(path, os.O_RDWR)
        if path in self._updates and path not in self._write_only_paths:
            self._recorder.announce_update(path)

    def prepare_open(self, path: str, flags: int) -> None:
        """`path` is about to be opened with `flags`, which allow a change."""
        if self._linked_paths and self._recorder.outputs.resolve_parents(path) in self._linked_paths:
            self.stop_staging(f"changed {path} after it linked that file")
        files = self._recorder.policy.abandoned_files
        if flags & os.O_TRUNC:
            if self.is_staging and path in self._updates and self._is_unused(path):
                del self._updates[path]
            self.prepare_change(path)
            if not (self.is_staging or flags & os.O_EXCL or self._recorder.outputs.is_determined(path)):
                detach_orphaned_writer(path, () if path in self._updates else files)
        elif flags & os.O_EXCL or self._recorder.outputs.is_determined(path) or is_write_only_update(flags):
            self.prepare_change()
        if self._recorder.gate and flags & os.O_APPEND and not flags & os.O_TRUNC and self._is_enabled():
            self._prepare_append(path)
        if files and flags & os.O_ACCMODE and not (self.is_tentative_open or flags & os.O_EXCL):
            is_staged = self.is_staging and (flags & os.O_TRUNC or self._recorder.outputs.is_determined(path))
            check_abandoned_files(path, flags, () if is_staged else files)

    def prepare_change(self, *paths: str) -> None:
        """A call is about to change the file system, and to remove or replace the trees at `paths`."""
        if not self._is_enabled():
            return
        if self.is_staging and self._partial_reason:
            self.stop_staging(self._partial_reason.subject, self._partial_reason.kind, can_postpone=True)
        if self.is_staging and self._updates:
            self._write_count = self._count_writes() if self._read_write_paths else ""
            if path := self._find_updated_path(paths):
                self.stop_staging(path, VolatileKind.INTERLEAVED_UPDATE)
            elif path := self._find_active_update():
                self.stop_staging(path, VolatileKind.INTERLEAVED_UPDATE, can_postpone=True)
        if self._log.is_unstaged:
            has_read = self._recorder.inputs.has_read
            if path := self._find_updated_path(paths) or next(filter(has_read, paths), ""):
                self._recorder.record_irreversible_change(path)
            if any(map(self._may_be_later_output, paths)):
                self._recorder.request_permission(UpdateRequest.CHANGE)

    def prepare_removal(self, path: str) -> None:
        """`path` is about to be unlinked, which releases it if it is a lock."""
        self.prepare_change(path)
        if self._exclusive_paths and self._recorder.outputs.resolve_parents(path) in self._exclusive_paths:
            self._has_used_lock = True
            self._log.transient_paths.add(path)

    def prepare_rename(self, source: str, destination: str) -> None:
        self.prepare_change(source, destination)
        outputs = self._recorder.outputs
        if self._log.is_unstaged and os.path.lexists(source) and not outputs.is_determined(source):
            self._recorder.record_irreversible_change(source)

    def add_exclusive_creation(self, path: str, is_owner_only: bool = False) -> None:
        """`mkstemp` and `mkdtemp` create entries that are `is_owner_only`. In TMPDIR, those are no locks."""
        physical_path = self._recorder.outputs.resolve_parents(path)
        tree = self._recorder.outputs.find_temporary_tree(physical_path)
        if self.is_staging and (tree is None or (tree == physical_path and not is_owner_only)):
            if self._is_enabled() and (updated_path := self._find_open_update()):  # The lock may guard it.
                self.stop_staging(updated_path, VolatileKind.INTERLEAVED_UPDATE, can_postpone=True)
            if physical_path not in self._exclusive_paths and physical_path in self._overlay:
                self._recreated_paths.add(physical_path)
            self._exclusive_paths.add(physical_path)

    def add_ignored_creation(self, path: str) -> None:
        """The untracked `path` is about to be created exclusively."""
        if path.startswith(self._recorder.policy.user_ignored_prefixes) and not os.path.lexists(path):
            self._ignored_creations.add(path)

    def discard_ignored_creation(self, path: str) -> None:
        """The untracked `path` is about to be removed or renamed. A later entry is another process's."""
        self._ignored_creations.discard(path)

    def prepare_lock(self, location: str, is_hdf5: bool) -> None:
        """The physical `location` is about to be locked. HDF5 locks every file that it goes on to use."""
        if not (self._overlay.has_changes() and self._is_enabled()):
            return
        if not location.startswith(self._get_prefixes()):
            for path in list(self._tentative_paths):
                if self._recorder.outputs.resolve_parents(path) == location:
                    self.add_probe(path)
        elif not is_hdf5:
            self._has_used_lock = True
            self._lock_locations.add(location)
            if self._recorder.gate and self._find_open_update():
                is_own_change = self._count_writes() != self._write_count
                if is_own_change and any(map(self._is_modified, self._updates)):
                    self._recorder.request_permission(UpdateRequest.FAIL)
                self._request_restart()
                if self._has_locked_shared_path(location):
                    self._require_restart()

    def add_link(self, source: str, destination: str) -> None:
        """The physical `destination` is about to be a hard link to the physical `source`."""
        if self.is_staging and self._is_enabled():
            if source in self._linked_paths or (source not in self._overlay and os.path.isfile(source)):
                if self._recorder.outputs.find_temporary_tree(os.path.dirname(destination)) is None:
                    self.stop_staging(f"created a hard link to {source}", can_postpone=True)
                if self.is_staging:
                    self._linked_paths |= {source, destination}
            else:
                self.add_exclusive_creation(destination)

    def finish_attempt(self) -> None:
        """Apply the staged changes of an attempt that has changed a real file, whether or not it failed.

        An attempt starts again if it needed the lock that it held privately.
        """
        if self.is_staging and self._partial_reason:
            self._apply_changes()
        can_restart = self.is_staging and self._recorder.gate and self._is_enabled()
        if self._has_used_lock and can_restart and self._has_unguarded_input():
            self._request_restart()
        if not (self.is_staging and self._is_enabled()) or self._must_stay_staged():
            return
        if path := min(self._recorder.outputs.list_hard_links(), default=""):  # Publishing would copy it.
            self._log.mark_volatile(f"created the hard link {path}", VolatileKind.UNTRACKED_CHANGE)
            with contextlib.suppress(AccountError):  # The user's own account repeats the attempt.
                self._recorder.check_unstaging()
                self._apply_changes()
        elif path := next(filter(self._is_modified, self._updates), ""):
            if self._overlay.has_changes():
                self._log.mark_volatile(path, VolatileKind.INTERLEAVED_UPDATE)
                self._apply_changes()
            elif self._updates[path] == ABSENT and not os.path.getsize(path):
                self._log.mark_volatile(path, VolatileKind.CREATED_FILE)
                self._apply_changes()

    def _request_restart(self) -> None:
        """Return only if the attempt must continue. The next one could not take a real lock that it holds."""
        if not any(map(os.path.lexists, self._ignored_creations)):
            self._recorder.request_permission(UpdateRequest.RESTART)

    def _require_restart(self) -> None:
        """Start again or fail. Empty locks in ignored directories are released for the next attempt."""
        paths = list(filter(os.path.lexists, self._ignored_creations))
        if not any(os.listdir(path) if os.path.isdir(path) else os.lstat(path).st_size for path in paths):
            for path in paths:
                _remove_empty_entry(path)
            self._recorder.request_permission(UpdateRequest.RESTART)
        self._recorder.request_permission(UpdateRequest.FAIL)

    def _acquire_real_locks(self, can_apply: bool) -> bool:
        """Return False if a staged file is locked, or another process has one of the exclusive files.

        If the attempt `can_apply` its changes now, those files are first created exclusively for real.
        """
        locations = self.open_files.list_locked_paths(self._get_prefixes(), includes_shared=True)
        if any(map(self._has_locked_shared_path, self._lock_locations.intersection(locations))):
            return False
        created_paths: list[str] = []
        for path in set(self._list_exclusive_entries()) - self._recreated_paths:
            mode = os.lstat(location := self._overlay.locate(path)).st_mode
            if (stat.S_ISDIR(mode) and os.listdir(location)) or not os.path.isdir(os.path.dirname(path)):
                continue
            if not (_create_exclusively(path, mode) if can_apply else not os.path.lexists(path)):
                for created_path in created_paths:
                    _remove_empty_entry(created_path)
                return False
            created_paths += [path] * can_apply
        return True

    def _has_locked_shared_path(self, location: str) -> bool:
        """Return whether the staged `location` is outside the attempt's own temporary trees."""
        path = self._overlay.find_staged_path(location)
        return path is not None and self._recorder.outputs.find_temporary_tree(path) in (None, path)

    def _find_open_update(self) -> str:
        """Return a real file that the attempt has open for reading and writing, which a lock may guard."""
        if not self._read_write_paths or self._must_stay_staged():
            return ""
        return min(self._read_write_paths.intersection(self.open_files.list_open_paths()), default="")

    def _count_writes(self) -> str:
        """Return the present thread's number of writes, or "" if the kernel does not count them."""
        try:
            return read_process_fields(self.thread_id, f"task/{self.thread_id}/io")["syscw"]
        except OSError:
            return ""

    def _needs_restart(self, is_pinned: bool, is_update: bool) -> bool:
        """If `is_pinned`, an open entry cannot be moved. A restart repeats requests and nested tasks."""
        if self._linked_paths or self._has_lost_race():
            return True
        if not (self._log.connections or self.has_submitted_tasks):
            return is_pinned or self._holds_staged_lock()
        if is_update:
            return self._holds_staged_lock()
        return is_pinned or any(map(os.path.lexists, self._list_exclusive_entries()))

    def _apply_changes(self, kept_paths: Collection[str] = ()) -> None:
        recorder = self._recorder
        if path := self._find_consumed_path():
            recorder.record_irreversible_change(path)
        else:
            recorder.request_permission(UpdateRequest.CHANGE)
        for path in recorder.outputs.change_times:
            if status := get_status(path, follow_symlinks=False):
                if (change := get_publication_change(path, status)) is Change.OVERWRITE:
                    check_abandoned_files(path, os.O_TRUNC, recorder.policy.abandoned_files)
                if path not in kept_paths and recorder.outputs.is_determined(path):
                    recorder.back_up_input(path, status, change)
        self._overlay.materialize_all(
            recorder.list_consumed_paths(), recorder.outputs.list_created_paths(), kept_paths
        )
        self.is_staging, self._log.is_unstaged = bool(kept_paths), not kept_paths
        recorder.outputs.discard_tree_removals()
        recorder.log_applied_changes()

    def _has_unguarded_input(self) -> bool:
        """Return whether an input has changed, or the client would change one without holding the lock."""
        inputs = self._recorder.inputs
        if self._log.connections or any(map(self._is_modified, self._updates)):
            return False
        return bool(self._find_consumed_path()) or any(map(inputs.is_outdated, inputs.list_read_paths()))

    def _has_lost_race(self) -> bool:
        """Return whether another process has changed a file that the attempt read, and would replace."""
        inputs = self._recorder.inputs
        paths = filter(inputs.has_read, self._recorder.outputs.change_times)
        return any(inputs.is_outdated(path) for path in paths if path not in self._updates)

    def _find_consumed_path(self) -> str:
        """Return a real file that the attempt has read, and whose replacement or removal is staged."""
        return next((path for path in self._recorder.list_consumed_paths() if path in self._overlay), "")

    def _may_be_later_output(self, path: str) -> bool:
        """Return whether other work has written the file `path` since this attempt began."""
        status = None if self._recorder.outputs.is_determined(path) else get_status(path)
        return bool(
            status
            and stat.S_ISREG(status.st_mode)
            and status.st_size
            and status.st_ctime_ns > self._start_time_ns
            and path not in self._updates
        )

    def _prepare_append(self, path: str) -> None:
        """Confirm the claim again, as at the first append, if other work may have written `path` anew."""
        if self.is_staging and self._recorder.outputs.is_determined(path):
            return
        if path in self._tails:
            offset, tail = self._tails[path]
            is_rewritten = not tail or not _read_tail(path, offset)[1].startswith(tail)
        else:
            is_rewritten = bool(self._tails) and self._may_be_later_output(path)
        if is_rewritten and (status := get_status(path)) and status.st_size:
            self._recorder.request_permission(UpdateRequest.CHANGE)
        if path in self._tails:  # A rewrite can have equal bytes.
            self._recorder.request_permission(UpdateRequest.REPEATED_APPEND)
        self._tails[path] = _read_tail(path)

    def _is_unused(self, path: str) -> bool:
        """Return whether the earlier opens of `path` for update are closed, and have changed nothing."""
        if path in self._tentative_paths and not self._recorder.inputs.has_read(path):
            return True
        physical_path = self._recorder.outputs.resolve_parents(path)
        return not self._is_modified(path) and physical_path not in self.open_files.list_open_paths()

    def _is_enabled(self) -> bool:
        """Cells write in place, and neither a sandbox nor a replay may apply its changes."""
        is_private = self._recorder.policy.has_sandbox or self._recorder.keeps_changes_staged
        return bool(self._overlay.directory) and not is_private

    def _must_stay_staged(self) -> bool:
        """A service account cannot apply changes, and an attempt with updates cannot move to another."""
        return bool(self._updates) and is_foreign(self._recorder.policy.account)

    def _find_updated_path(self, trees: tuple[str, ...]) -> str:
        """Return a file in `trees` that was opened for update."""
        resolve_parents = self._recorder.outputs.resolve_parents
        prefixes = tuple(resolve_parents(tree) + "/" for tree in trees) if self._updates else ()
        return next((path for path in self._updates if f"{resolve_parents(path)}/".startswith(prefixes)), "")

    def _find_active_update(self) -> str:
        """Return a real file that the attempt has modified, holds open for writing alone, or has locked."""
        if self._must_stay_staged():
            return ""
        if path := next(filter(self._is_modified, self._updates), ""):
            return path
        paths = {self._recorder.outputs.resolve_parents(path): path for path in self._updates}
        active_paths = self.open_files.list_locked_paths(tuple(paths), includes_shared=False)
        if self._write_only_paths:
            open_paths = self.open_files.list_open_paths().intersection(paths)
            active_paths.update(path for path in open_paths if paths[path] in self._write_only_paths)
        return min(active_paths.intersection(paths), default="")

    def _is_modified(self, path: str) -> bool:
        return _read_signature(path) != self._updates[path]

    def _get_prefixes(self) -> tuple[str, ...]:
        """Return the prefixes of the physical locations of staged entries."""
        directory = os.path.realpath(self._overlay.directory)
        return directory + "/", directory + "-"

    def _has_locked_staged_file(self) -> bool:
        return self._overlay.has_changes() and bool(
            self.open_files.list_locked_paths(self._get_prefixes(), includes_shared=True)
        )

    def _holds_staged_lock(self) -> bool:
        """Return whether the attempt may rely on a lock that no other process can see."""
        return bool(self._list_exclusive_entries()) or self._has_locked_staged_file()

    def _list_exclusive_entries(self) -> list[str]:
        paths = (path for path in self._exclusive_paths if path in self._overlay)
        return [path for path in paths if os.path.lexists(self._overlay.locate(path))]


def _read_signature(path: str) -> bytes:
    status = get_status(path)
    return get_signature(status) if status else ABSENT


def _read_tail(path: str, offset: int | None = None) -> tuple[int, bytes]:
    """Return `offset`, which defaults to that of the last TAIL_SIZE bytes, and that many bytes there."""
    if (status := get_status(path)) and stat.S_ISREG(status.st_mode):
        offset = max(status.st_size - TAIL_SIZE, 0) if offset is None else offset
        with contextlib.suppress(OSError), open(path, "rb", buffering=0) as file:
            return offset, os.pread(file.fileno(), TAIL_SIZE, offset)
    return 0, b""


def _create_exclusively(path: str, mode: int) -> bool:
    """Create an empty entry with the type and permissions of `mode`. Return False if `path` exists."""
    try:
        if stat.S_ISDIR(mode):
            os.mkdir(path, stat.S_IMODE(mode))
        else:
            os.close(os.open(path, os.O_CREAT | os.O_EXCL, stat.S_IMODE(mode)))
    except FileExistsError:
        return False
    return True


def _remove_empty_entry(path: str) -> None:
    remove_directory(path) if os.path.isdir(path) else os.unlink(path)
