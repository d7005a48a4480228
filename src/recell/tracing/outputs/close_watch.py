"""Notices that another process changed a file after a cell had written it.

A cell writes in place, and its files are saved when it ends, which can be hours after it closed them. If a
colleague's notebook writes the same path meanwhile, the cell reads the colleague's bytes, and they would be
saved as its own. Detecting that needs the file's version at the moment when the cell closed it. Intercepting
`close` would slow down every read, so inotify reports that moment instead. A later change from any machine
then shows as another version.

inotify merges equal consecutive events that are still unread, so another process's `close` could pass for the
cell's own. Opens are therefore counted too: if fewer closes are reported, and no process has the file open,
two were merged. Events of writes, and a second watch on each open file, only separate the counted events.

Both events can merge, so cells do not rely on them alone: each holds a lock (writer_locks.py) from before its
`open` until its `close` is handled. The later of two cells sees the lock of the earlier one, and causes one
more close event before it releases its own. The earlier one sees that lock or that event.

A cell whose files cannot be watched, or whose events are lost, is volatile. Another program can be missed if
both its `open` and its `close` merge with the cell's, and so can one on another machine until the
`close` is handled.
"""

import contextlib
import errno
import fcntl
import functools
import os
import posix
import select
import signal
import stat
import struct
import threading
from collections.abc import Iterable, Mapping
from dataclasses import dataclass, field

from recell.formats.digest import hash_parts
from recell.formats.file_locks import open_preserving_locks
from recell.formats.isolated_threads import call_isolated
from recell.formats.system_calls import check_result, libc
from recell.tracing.files.signatures import get_signature
from recell.tracing.files.status import fetch_status
from recell.tracing.files.timestamps import is_settled
from recell.tracing.locations.paths import is_covered
from recell.tracing.outputs.writer_locks import WriterLocks
from recell.tracing.recording.access_log import AccessLog
from recell.tracing.scope import suspend_thread, suspend_tracing

# Of directories without an open file. A user's processes share a limit, which was 8,192 before Linux 5.11.
MAX_WATCH_COUNT = 1024
# The bytes at each end of a file that tell apart two versions of one size from the same second.
SAMPLE_SIZE = 2**20

_EVENT_HEADER = struct.Struct("iIII")  # watch descriptor, mask, cookie, size of the name
_IN_ATTRIB, _IN_CLOSE_WRITE, _IN_MOVED_FROM, _IN_MOVED_TO = 0x4, 0x8, 0x40, 0x80
_IN_MODIFY, _IN_CREATE, _IN_DELETE, _IN_Q_OVERFLOW = 0x2, 0x100, 0x200, 0x4000
_IN_CLOSE_NOWRITE, _IN_OPEN = 0x10, 0x20
_COUNTED_EVENTS = _IN_OPEN | _IN_CLOSE_WRITE | _IN_CLOSE_NOWRITE
_HANDLED_EVENTS = _IN_ATTRIB | _COUNTED_EVENTS | _IN_MOVED_FROM | _IN_MOVED_TO | _IN_CREATE | _IN_DELETE
_LIMITS = {
    errno.EMFILE: "fs.inotify.max_user_instances or the limit on open files is reached",
    errno.ENOSPC: "fs.inotify.max_user_watches is reached",
    errno.EOVERFLOW: "fs.inotify.max_queued_events was reached",
}

# Inode, size, a digest if times are whole seconds, and modification time. The change time would also differ
# after the cell's own rename or chmod.
_Version = tuple[int, int, bytes, int] | None


@dataclass
class _File:
    """`versions` are those that the cell's own operations explain, once its `open_count` is zero.

    They include `replaced_versions` until the rename or link that gives the file its name has succeeded.
    `unclosed_count` counts the opens by any process while the cell had the file open, less the closes.
    """

    open_count: int = 0
    inode: int | None = None
    versions: set[_Version] = field(default_factory=set)
    replaced_versions: set[_Version] = field(default_factory=set)
    unclosed_count: int = 0


class CloseWatch:
    """Watches the files of one cell. It is told of each operation before that happens, by physical path.

    `failure` says why another process's change may have gone unnoticed.
    """

    def __init__(self) -> None:
        self.failure = ""
        self._files: dict[str, _File] = {}
        self._overwritten_paths: set[str] = set()
        self._links: dict[int | None, set[str]] = {}
        self._watches: dict[str, int] = {}
        self._directories: dict[int, str] = {}
        self._file_watches: dict[str, int] = {}
        self._locks = WriterLocks()
        self._contended_paths: set[str] = set()
        # From before the cell's first open of each path.
        self._initial_signatures: dict[str, bytes] = {}
        self._events = _start_event_reader(os.getpid())
        self._events.open_instance()
        self._events.watch = self

    def add_open(self, path: str) -> None:
        """Record an open of `path` for writing."""
        self._check_merged_closes([path])
        with self._events:
            if not self._watch_directory(os.path.dirname(path)):
                self._files.pop(path, None)
                return
            version = self._check_file(path)
            if path not in self._initial_signatures:
                self._initial_signatures[path] = _read_settled_signature(path) if version else b""
            file = self._files.setdefault(path, _File())
            file.open_count += 1
            try:
                self._locks.acquire_lock(path)
            except OSError as error:
                self._record_failure(path, error.errno)
            if self._locks.has_other_writer(path):
                self._contended_paths.add(path)
                self._overwritten_paths.add(path)
            if version:
                self._watch_file(path)
            file.inode, file.versions = version and version[0], set()
            for alias in self._links.pop(file.inode, set()) - {path}:
                self._forget_file(alias)

    def add_read(self, path: str) -> None:
        with self._events:
            if (file := self._files.get(path)) and file.versions:
                self._check_file(path)

    def add_removal(self, path: str) -> None:
        """Record that `path` is removed, or changed in a way that cannot be followed."""
        self.add_read(path)
        self._check_merged_closes([path])
        with self._events:
            self._forget_file(path)
            self._unwatch_file(path)

    def add_tree_removal(self, root: str) -> None:
        with self._events:
            paths = [path for path in (*self._files, *self._watches) if path.startswith(root + "/")]
        for path in paths:
            self.forget_directory(path) if path in self._watches else self.add_removal(path)

    def add_link(self, source: str, destination: str) -> None:
        """Record that `destination` becomes another name of the file `source`, unless that fails."""
        with self._events:
            replaced_version = self._check_file(destination)
            self._forget_file(destination)
            file = self._files.get(source)
            if file and file.versions and self._watch_directory(os.path.dirname(destination)):
                replaced = {replaced_version} - file.versions
                self._files[destination] = _File(0, file.inode, file.versions | replaced, replaced)
                self._links.setdefault(file.inode, set()).add(destination)
        self.add_removal(source)

    def add_rename(self, source: str, destination: str, tree: Mapping[str, bool]) -> None:
        """`tree` maps the suffix of each path at or below `source` to whether it is a directory."""
        for suffix, is_directory in tree.items():
            if is_directory:
                self.forget_directory(source + suffix)
                self.forget_directory(destination + suffix)
            else:
                self.add_link(source + suffix, destination + suffix)

    def close(self) -> tuple[set[str], dict[str, list[_Version]]]:
        """Return the paths that were overwritten, and the versions that each closed file may have."""
        self._check_merged_closes(self._files)
        with self._events:
            self._events.watch = None
            for path in list(self._contended_paths):
                self._release_lock(path)
            self._locks.close()
            for watch_descriptor in (*self._directories, *self._file_watches.values()):
                libc.inotify_rm_watch(self._events.descriptor, watch_descriptor)
        self._overwritten_paths |= self._locks.remote_conflicts
        versions = {path: list(file.versions) for path, file in self._files.items() if file.versions}
        return set(filter(self._may_have_changed, self._overwritten_paths)), versions

    def handle_event(self, watch_descriptor: int, mask: int, name: str) -> None:
        if mask == _IN_MODIFY:
            return
        if mask & _IN_Q_OVERFLOW:
            for path in [
                path for path, file in self._files.items() if file.open_count or file.unclosed_count
            ]:
                self._record_failure(path, errno.EOVERFLOW)
                self._forget_file(path)
        path = os.path.join(self._directories.get(watch_descriptor, ""), name)
        if (file := self._files.get(path)) is None:
            return
        if mask & _IN_CREATE and file.open_count:
            self._watch_file(path)
        elif mask & _IN_OPEN and (file.open_count or file.unclosed_count):
            file.unclosed_count += 1
        elif mask & (_IN_CLOSE_WRITE | _IN_CLOSE_NOWRITE) and file.unclosed_count:
            file.unclosed_count -= 1
        if not mask & (_IN_OPEN | _IN_CLOSE_NOWRITE):
            self._handle_change(path, file, mask)
        if mask & _IN_CLOSE_WRITE and not file.open_count:
            self._release_lock(path)
        if not file.open_count and not file.unclosed_count:
            self._unwatch_file(path)

    def _handle_change(self, path: str, file: _File, mask: int) -> None:
        is_last_close = file.open_count == 1 and mask & _IN_CLOSE_WRITE
        version = read_version(path, is_open=bool(file.open_count and not is_last_close))
        inode = version and version[0]
        # `version` may already be another process's. The order of events does not depend on that delay.
        if mask & (_IN_DELETE | _IN_MOVED_FROM) or (mask & _IN_MOVED_TO and not file.replaced_versions):
            self._overwritten_paths.add(path)
        elif mask & (_IN_CREATE | _IN_MOVED_TO):
            file.versions -= file.replaced_versions
            file.inode = file.inode or inode
        elif mask & _IN_ATTRIB:  # `utime` gives the same bytes another version.
            if version and any(known and known[:3] == version[:3] for known in file.versions):
                file.versions.add(version)
        elif not file.open_count or file.inode not in (None, inode):
            self._overwritten_paths.add(path)
        else:
            if self._locks.has_other_writer(path):
                self._overwritten_paths.add(path)
            file.open_count -= 1
            file.versions = set() if file.open_count else {version}

    def _may_have_changed(self, path: str) -> bool:
        """Opens for writing do not conflict if nobody wrote, as when two cells query one SQLite database."""
        signature = self._initial_signatures.get(path)
        return not signature or signature != _read_settled_signature(path)

    def _forget_file(self, path: str) -> None:
        if (file := self._files.pop(path, None)) and file.open_count:
            self._release_lock(path)

    def _release_lock(self, path: str) -> None:
        if path in self._contended_paths:
            self._contended_paths.remove(path)
            with contextlib.suppress(OSError):  # The open event keeps this close event from merging.
                call_isolated(_cause_close_event, path)
        self._locks.release_lock(path)

    def _check_file(self, path: str) -> _Version:
        file = self._files.get(path)
        version = read_version(path, is_open=bool(file and file.open_count))
        if file and file.versions and version not in file.versions:
            self._overwritten_paths.add(path)
        return version

    def _check_merged_closes(self, paths: Iterable[str]) -> None:
        """Count a file as overwritten if an open has no close event, although no process has it open."""

        def lacks_close_event(path: str) -> bool:
            file = self._files.get(path)
            return bool(file and file.unclosed_count and not file.open_count)

        with self._events:
            closed_paths = [path for path in paths if lacks_close_event(path) and not is_file_open(path)]
        if closed_paths:
            with self._events:  # Handles the closes that preceded `is_file_open`.
                self._overwritten_paths.update(filter(lacks_close_event, closed_paths))

    def _watch_file(self, path: str) -> None:
        if path not in self._file_watches and (watch_descriptor := self._add_watch(path, _COUNTED_EVENTS)):
            self._file_watches[path] = watch_descriptor

    def _add_watch(self, path: str, mask: int) -> int | None:
        if self._events.descriptor < 0:
            self._record_failure(path, self._events.error_number)
            return None
        try:
            return check_result(libc.inotify_add_watch(self._events.descriptor, os.fsencode(path), mask))
        except OSError as error:
            self._record_failure(path, error.errno)
            return None

    def _record_failure(self, path: str, error_number: int | None) -> None:
        if error_number not in (errno.ENOENT, errno.ENOTDIR):  # The cell's own call then fails too.
            cause = _LIMITS.get(error_number or 0) or os.strerror(error_number or errno.EIO)
            self.failure = self.failure or f"wrote to {path!a}, where other writers cannot be seen ({cause})"

    def _unwatch_file(self, path: str) -> None:
        if (watch_descriptor := self._file_watches.pop(path, None)) is not None:
            libc.inotify_rm_watch(self._events.descriptor, watch_descriptor)

    def _watch_directory(self, directory: str) -> bool:
        descriptor = self._events.descriptor
        if directory not in self._watches:
            # The versions of closed files are compared at the end, also without a watch.
            unused = (item for item in self._watches if not self._locks.has_locks(item))
            if len(self._watches) >= MAX_WATCH_COUNT and (oldest := next(unused, "")):
                self._directories.pop(self._watches[oldest], None)
                libc.inotify_rm_watch(descriptor, self._watches.pop(oldest))
            if watch_descriptor := self._add_watch(directory, _HANDLED_EVENTS | _IN_MODIFY):
                self._watches[directory], self._directories[watch_descriptor] = watch_descriptor, directory
        return directory in self._watches

    def forget_directory(self, directory: str) -> None:
        """Record that `directory` is removed or renamed. A watch follows its inode, not its path."""
        with self._events:
            self._locks.close_directory(directory)
            if (watch_descriptor := self._watches.pop(directory, None)) is not None:
                self._directories.pop(watch_descriptor, None)
                libc.inotify_rm_watch(self._events.descriptor, watch_descriptor)


class _EventReader:
    """An inotify instance, kept because closing it is slow. Entering it locks it and handles all events."""

    def __init__(self) -> None:
        self.watch: CloseWatch | None = None
        self.descriptor = -1
        self.error_number: int | None = None
        self._lock = threading.Lock()

    def open_instance(self) -> None:
        """Set `descriptor`, or else `error_number`. A limit may have been raised since the last attempt."""
        if self.descriptor < 0:
            try:
                self.descriptor = check_result(libc.inotify_init1(os.O_NONBLOCK | os.O_CLOEXEC))
            except OSError as error:
                self.error_number = error.errno
                return
            threading.Thread(target=self._read_forever, name="recell-inotify", daemon=True).start()

    def __enter__(self) -> None:
        self._lock.acquire()
        with contextlib.suppress(OSError):  # No more events, or no instance.
            while data := os.read(self.descriptor, 65536):
                offset = 0
                while self.watch and offset < len(data):
                    watch_descriptor, mask, _, name_size = _EVENT_HEADER.unpack_from(data, offset)
                    offset += _EVENT_HEADER.size + name_size
                    name = os.fsdecode(data[offset - name_size : offset].rstrip(b"\0"))
                    self.watch.handle_event(watch_descriptor, mask, name)

    def __exit__(self, *exception_info: object) -> None:
        self._lock.release()

    def _read_forever(self) -> None:
        suspend_thread()
        poller = select.poll()
        poller.register(self.descriptor, select.POLLIN)
        while poller.poll():
            with self:
                pass


@functools.cache
def _start_event_reader(process_id: int) -> _EventReader:
    return _EventReader()


def _cause_close_event(path: str) -> None:
    """Call it through `call_isolated`. Otherwise it releases the cell's POSIX locks on `path`."""
    posix.close(posix.open(path, os.O_WRONLY | os.O_NONBLOCK | os.O_NOFOLLOW))


def _read_settled_signature(path: str) -> bytes:
    """Return the signature of `path`, or b"" if it is absent or a write might leave that as it is."""
    with contextlib.suppress(OSError):
        if is_settled(path, status := fetch_status(path, follow_symlinks=False)):
            return get_signature(status)
    return b""


def is_file_open(path: str) -> bool:
    return isinstance(call_isolated(_request_lease, path), BlockingIOError)


def _request_lease(path: str) -> OSError | None:
    """Return the error of a write lease on `path`, which Linux refuses while any process has it open."""
    try:
        with open(os.open(path, os.O_RDONLY | os.O_NONBLOCK), "rb", buffering=0) as file:
            # An open during the lease signals its holder. Unlike SIGIO, SIGURG is ignored by default.
            fcntl.fcntl(file, fcntl.F_SETSIG, signal.SIGURG)
            fcntl.fcntl(file, fcntl.F_SETLEASE, fcntl.F_WRLCK)
    except OSError as error:
        return error
    return None


def read_version(path: str, is_open: bool = False) -> _Version:
    """A file that `is_open` for writing is not sampled.

    On MooseFS, a read that races a write can leave zeros in this machine's page cache.
    """
    try:
        status = fetch_status(path, follow_symlinks=False)
    except OSError:
        return None
    sample_digest = b""
    if not is_open and status.st_ctime_ns % 10**9 == 0 and stat.S_ISREG(status.st_mode):
        with contextlib.suppress(OSError), open_preserving_locks(path) as file:
            head = file.read(SAMPLE_SIZE)
            file.seek(max(status.st_size - SAMPLE_SIZE, len(head)))
            sample_digest = hash_parts(head, file.read(SAMPLE_SIZE))
    return status.st_ino, status.st_size, sample_digest, status.st_mtime_ns


def find_overwritten_paths(log: AccessLog, task_paths: Iterable[str]) -> set[str]:
    """Return the files of a finished cell that were changed since, other than those of its own tasks."""
    from recell.tracing.files.threads import map_file_operation  # The supervisor does not need it.

    paths = list(log.closed_versions)
    versions = zip(paths, map_file_operation(read_version, paths), strict=True)
    changed = log.overwritten_paths | {
        path for path, item in versions if item not in log.closed_versions[path]
    }
    if not changed:
        return changed
    with suspend_tracing():
        resolve_directory = functools.cache(os.path.realpath)
        task_trees = {
            os.path.join(resolve_directory(os.path.dirname(path)), os.path.basename(path))
            for path in task_paths
        }
    return {path for path in changed if not is_covered(path, task_trees)}
