"""Keeps a file that a run has read, before that run replaces or removes it (journal/going-back.md).

Each `recell run` that executes a cell has a directory with a log of the files that it has read. The client,
the supervisor of its cells and those of its unstaged tasks all consult that log, and use kept_files.py.
"""

import contextlib
import os
import posix
import stat
import struct
import threading
from collections import defaultdict
from collections.abc import Iterable
from typing import ClassVar

import msgspec

from recell.formats.digest import Buffer, hash_parts
from recell.formats.errors import RecellError
from recell.formats.records import decode_record, encode_record
from recell.formats.trace import Observation, ObservationKind, View
from recell.tracing.files.signatures import STATUS_SIGNATURE_SIZE, get_file_size, get_signature
from recell.tracing.files.states import get_status
from recell.tracing.locations.paths import PathMapper, is_utf8
from recell.tracing.outputs.kept_files import Change, KeptFiles

LOG_NAME, VIEW_NAME = "log", "view"
# Up to this many lookups search the encoded log, which is faster than decoding it.
MAX_SEARCH_COUNT = 16
_RECORD_SIZE = struct.Struct("<Q")


def get_runs_directory(home: str, notebook_directory: str) -> str:
    """Return the parent of the directories of the unfinished runs in `notebook_directory`."""
    digest = hash_parts(os.fsencode(notebook_directory.rstrip("/")))
    return os.path.join(home, "unfinished-runs", digest[:8].hex())


def open_input_backups(directories: Iterable[str]) -> list["InputBackups"]:
    """Omit the `directories` of runs that have ended."""
    backups = []
    for directory in directories:
        with contextlib.suppress(OSError):
            backups.append(InputBackups(directory))
    return backups


class UnloggedBackups:
    """Keeps every replaced file in `directory`, for a task on a worker that cannot read the run's log.

    Most such files are earlier outputs, so a large one is kept only if the task itself has read it.
    """

    def __init__(self, directory: str) -> None:
        self.directory = directory

    def add_inputs(self, observations: Iterable[Observation]) -> None:
        pass

    def close_log(self) -> None:
        pass

    def save_file(
        self, path: str, status: os.stat_result | None, change: Change, is_read: bool = False
    ) -> None:
        if status and stat.S_ISREG(status.st_mode):
            with contextlib.suppress(OSError, ValueError):
                with contextlib.suppress(FileExistsError):
                    os.mkdir(self.directory, 0o700)
                if os.lstat(self.directory).st_uid == os.geteuid():
                    KeptFiles(self.directory).keep_file(path, "", status, change, is_required=is_read)

    def save_tree(self, path: str) -> None:
        from recell.tracing.outputs.trees import list_removals

        for item in list_removals([path], ()):
            self.save_file(item, get_status(item, follow_symlinks=False), Change.UNLINK)


class InputBackups:
    """One process's access to the run's `directory`. `current` is that of this process's own run.

    Its `shared_directory` is that of the UnloggedBackups of its tasks.
    """

    current: ClassVar["InputBackups | None"] = None

    def __init__(self, directory: str) -> None:
        self.directory, self.shared_directory = directory, ""
        with open(f"{directory}/{VIEW_NAME}", "rb") as file:
            self._mapper = PathMapper(msgspec.msgpack.decode(file.read(), type=View))
            self._start_time_ns = os.fstat(file.fileno()).st_mtime_ns
        self.log = open(f"{directory}/{LOG_NAME}", "ab+", buffering=0)  # noqa: SIM115
        self._kept_files = KeptFiles(directory)
        self._lock = threading.Lock()
        self._encoded = b""  # The part of the log that is read, but not yet indexed.
        self._read_size = self._search_count = 0
        self._logged_inputs: set[Observation] = set()
        self._signatures: set[bytes] = set()
        self._inputs_by_name: defaultdict[str, set[Observation]] = defaultdict(set)

    def add_inputs(self, observations: Iterable[Observation]) -> None:
        files = [item for item in observations if item.kind is ObservationKind.FILE]
        if files := [item for item in files if item not in self._logged_inputs]:
            self._logged_inputs.update(files)
            with contextlib.suppress(UnicodeEncodeError):
                self.add_record(encode_record(files).frames[0])

    def close_log(self) -> None:
        self.log.close()

    def add_record(self, frame: Buffer) -> None:
        """`frame` is an encoded list of observations."""
        with contextlib.suppress(OSError, ValueError):  # The disk is full, or the run has ended.
            self.log.write(_RECORD_SIZE.pack(len(frame)) + frame)

    def save_file(
        self, path: str, status: os.stat_result | None, change: Change, is_read: bool = False
    ) -> None:
        """Keep the file `path` if it `is_read` or is in the log, unless it is newer than the run."""
        if status and stat.S_ISREG(status.st_mode) and status.st_mtime_ns <= self._start_time_ns:
            with contextlib.suppress(OSError, ValueError):
                if is_read or self._is_input(path, status):
                    self._kept_files.keep_file(path, self._mapper.to_subject(path), status, change)

    def save_paths(self, paths: Iterable[str]) -> None:
        """As `save_file` before a removal, but examine only those `paths` that have the name of an input."""
        for path in paths:
            with contextlib.suppress(OSError, ValueError):
                if self._find_inputs(os.path.basename(path)):
                    self.save_file(path, get_status(path, follow_symlinks=False), Change.UNLINK)

    def save_tree(self, path: str) -> None:
        from recell.tracing.outputs.trees import list_removals

        if self.log.seek(0, os.SEEK_END) > _RECORD_SIZE.size:
            self.save_paths(list_removals([path], ()))

    def _is_input(self, path: str, status: os.stat_result) -> bool:
        """The signature finds a file under any name. It is outdated if the file was copied or touched."""
        signature = get_signature(status)
        inputs = self._find_inputs(os.path.basename(path), signature)
        if signature in self._signatures:
            return True
        paths = (
            self._mapper.to_path(item.subject)
            for item in inputs
            if len(item.signature) < STATUS_SIGNATURE_SIZE or get_file_size(item.signature) == status.st_size
        )
        statuses = filter(None, map(get_status, filter(None, paths)))
        return any(os.path.samestat(item, status) for item in statuses)

    def _find_inputs(self, name: str, signature: bytes = b"") -> list[Observation]:
        """Return the inputs called `name`. Afterwards, `_signatures` has `signature` if the log does."""
        with self._lock:
            if (size := os.fstat(self.log.fileno()).st_size - self._read_size) > 0:
                data = posix.pread(self.log.fileno(), size, self._read_size)
                self._encoded, self._read_size = self._encoded + data, self._read_size + len(data)
            self._search_count += 1
            keys = filter(None, [b"/" + name.encode() if is_utf8(name) else b"", signature])
            if self._search_count > MAX_SEARCH_COUNT or any(key in self._encoded for key in keys):
                self._index_records()
            return list(self._inputs_by_name.get(name, ()))

    def _index_records(self) -> None:
        data = memoryview(self._encoded)
        while len(data) >= _RECORD_SIZE.size:
            if (end := _RECORD_SIZE.size + _RECORD_SIZE.unpack_from(data)[0]) > len(data):
                break
            frame, data = data[_RECORD_SIZE.size : end], data[end:]
            with contextlib.suppress(RecellError):  # The first is empty, and a full disk truncates one.
                for item in decode_record([frame], list[Observation]):
                    if item.kind is ObservationKind.FILE:
                        self._signatures.add(item.signature[:STATUS_SIGNATURE_SIZE])
                        self._inputs_by_name[item.subject.rpartition("/")[2]].add(item)
        self._encoded = bytes(data)
