"""The supervisor's side of a sandbox: staging from which no change reaches a tracked file.

Ordinary staging keeps only new content private. It lets an append or an update go to the real file, and it
applies everything for real as soon as it meets an operation that it cannot represent. Both are right for work
whose files are going to be published. A verification must publish nothing, so here a file is copied before it
is updated, and an operation that cannot be represented fails with EACCES.

Paths that are not tracked, such as those in RECELL_IGNORE_PATHS, are written for real.
"""

import atexit
import contextlib
import errno
import os
import shutil
import stat
from typing import NoReturn

import msgspec

from recell.formats.trace import EffectKind
from recell.formats.volatility import VolatileKind, VolatileReason
from recell.tracing.files.states import get_status
from recell.tracing.outputs.accounts import AccountError
from recell.tracing.outputs.overlay import Overlay
from recell.tracing.recording.access_log import AccessLog, Note, NoteKind, Write
from recell.tracing.recording.policy import PathPolicy
from recell.tracing.recording.recorder import Recorder
from recell.tracing.sandbox.protocol import Command, Description
from recell.tracing.seccomp.call import Call
from recell.tracing.seccomp.handler import SyscallHandler


class SandboxOverlay(Overlay):
    def copy_file(self, path: str) -> None:
        """Stage the real file `path` with its content, mode and times."""
        location = self._allocate_location(path, is_directory=False)
        shutil.copy2(path, location)
        self._add_entry(path, location, is_leaf=True)

    def reveal_file(self, path: str) -> None:
        if path in self._leaf_paths and (os.path.isfile(path) or os.path.islink(path)):
            with contextlib.suppress(FileNotFoundError):
                os.unlink(self._locations.pop(path))
            self._leaf_paths.remove(path)
            self._deleted_paths.discard(path)
            parent, name = os.path.split(path)
            self._changed_names[parent].remove(name)

    def list_entries(self) -> list[Write]:
        def get_kind(path: str) -> EffectKind:
            if path in self._deleted_paths:
                return EffectKind.DELETE
            return EffectKind.WRITE if path in self._leaf_paths else EffectKind.MAKE_DIRECTORY

        return [Write(get_kind(path), path, location) for path, location in sorted(self._locations.items())]

    def materialize_directory(self, directory: str) -> None:
        """The directory stays staged. A call that cannot be redirected needs only an empty real one."""
        if os.path.isdir(self.locate(directory)) and not os.path.isdir(directory):
            self._before_real_change(directory)
            os.makedirs(directory, 0o700)


class SandboxRecorder(Recorder):
    overlay_class = SandboxOverlay
    overlay: SandboxOverlay

    def __init__(self, policy: PathPolicy, staging_directory: str) -> None:
        super().__init__(policy, staging_directory)
        self._refusals: list[str] = []
        # By location: the staged files that count as unchanged for as long as they have these versions.
        self._initial_versions: dict[str, tuple[int, ...]] = {}

    def record_note(self, note: Note) -> None:
        if note.kind != NoteKind.SANDBOX:
            super().record_note(note)
        elif note.detail == Command.REVEAL:
            self._initial_versions.pop(self.outputs.locate(note.subject), None)
            self.outputs.add_entry(note.subject)
            self.overlay.reveal_file(self.outputs.resolve_parents(note.subject))
        elif note.detail == Command.DESCRIBE:
            description = Description(self.overlay.list_entries(), self._list_changes(), self._refusals)
            with open(note.subject, "wb") as file:
                file.write(msgspec.msgpack.encode(description))
        elif note.detail == Command.BEGIN:
            files = (item.source for item in self.overlay.list_entries() if item.kind is EffectKind.WRITE)
            self._initial_versions = {location: _get_version(location) for location in files}
            self.outputs.change_times.clear()
            self._refusals.clear()

    def record_open(self, path: str, flags: int) -> str | None:
        is_exclusive = flags & os.O_CREAT and flags & os.O_EXCL
        if flags & (os.O_ACCMODE | os.O_CREAT) and not os.path.islink(self.outputs.locate(path)):
            if flags & os.O_TRUNC or is_exclusive:
                self._initial_versions.pop(self.outputs.locate(path), None)
            else:
                self.log.mark_volatile("", VolatileKind.SANDBOX_UPDATE)
                if self.inputs.get_status(path):
                    self.copy_file(path)
                elif flags & os.O_CREAT:
                    self.outputs.add_entry(path, is_new=True)
        return super().record_open(path, flags)

    def copy_file(self, path: str) -> None:
        """If `path` is a real regular file, replace it with a private copy."""
        physical_path, status = self.outputs.resolve_parents(path), self.inputs.get_status(path)
        if status and stat.S_ISREG(status.st_mode) and physical_path not in self.overlay:
            self.overlay.copy_file(physical_path)
            self.outputs.add_entry(path, is_new=False)
            location = self.overlay.locate(physical_path)
            self._initial_versions[location] = _get_version(location)

    def refuse_operation(self, reason: str) -> NoReturn:
        """`reason` completes the sentence "The work ..."."""
        self._refusals.append(reason)
        raise AccountError(errno.EACCES, os.strerror(errno.EACCES))

    def finish_log(self) -> AccessLog:
        changes = self._list_changes()
        return msgspec.structs.replace(super().finish_log(), writes=changes)

    def _list_changes(self) -> list[Write]:
        changed_paths = set(map(self.outputs.resolve_parents, self.outputs.change_times))

        def is_changed(write: Write) -> bool:
            if write.source in self._initial_versions:
                return self._initial_versions[write.source] != _get_version(write.source)
            return self.outputs.resolve_parents(write.path) in changed_paths

        return list(filter(is_changed, self.outputs.list_writes()))

    def _authorize_materialization(self, directory: str) -> None:
        if not (tree := self.outputs.find_temporary_tree(directory)):
            self.refuse_operation(f"entered {directory}, which does not exist outside the sandbox")
        if not os.path.lexists(tree):
            atexit.register(shutil.rmtree, tree, ignore_errors=True)


class SandboxHandler(SyscallHandler):
    recorder: SandboxRecorder

    def _handle_note(self, note: Note) -> None:
        if note.kind != NoteKind.SUBMISSION:
            self.recorder.record_note(note)

    def _handle_metadata(self, call: Call) -> int | None:
        if not (path := self._read_path(call)):
            return None
        self.recorder.copy_file(path)
        if self._is_staged(path):
            return self._redirect_call(call, path)
        return 0 if os.path.lexists(path) else -errno.ENOENT

    _handle_chmod = _handle_metadata

    def _handle_xattr(self, call: Call) -> int | None:
        return -errno.ENOTSUP if self._read_path(call) else None

    _handle_set_xattr = _handle_xattr

    def _handle_mknod(self, call: Call) -> None:
        if path := self._read_path(call):
            self.recorder.refuse_operation(f"created the special file {path}")
        super()._handle_mknod(call)

    def _stop_staging(self, subject: str, kind: VolatileKind = VolatileKind.OTHER) -> None:
        self.recorder.refuse_operation(str(VolatileReason(subject, kind)))

    def _read_path(self, call: Call, index: int = 0) -> str | None:
        """Follow a final link, through which the kernel would reach the real version of a staged file."""
        path, operation = super()._read_path(call, index), call.syscall.operation
        follows_link = operation in ("chmod", "metadata", "truncate") or (
            operation == "open" and not call.options[0] & os.O_NOFOLLOW
        )
        if path and follows_link and os.path.islink(self.recorder.outputs.locate(path)):
            return self._normalize_path(os.path.realpath(path), "")
        return path


def _get_version(location: str) -> tuple[int, ...]:
    status = get_status(location)
    return (status.st_ino, status.st_size, status.st_mtime_ns) if status else ()
