"""Keeps a file that a run has read, before that run replaces or removes it (journal/going-back.md).

Each `recell run` that executes a cell has a directory with a log of the files that it has read, written and
moved. The client, the supervisor of its cells and those of its unstaged tasks all consult that log, and use
kept_files.py. No decision depends on a file's times.
"""

import contextlib
import os
import posix
import stat
import struct
import threading
from collections import defaultdict
from collections.abc import Callable, Collection, Iterable
from typing import ClassVar

import msgspec

from recell.formats.digest import Buffer, hash_parts
from recell.formats.errors import RecellError
from recell.formats.records import decode_record, encode_record
from recell.formats.trace import Observation, ObservationKind, View
from recell.tracing.files.signatures import (
    STATUS_SIGNATURE_SIZE,
    get_file_size,
    get_signature,
    read_entry_version,
)
from recell.tracing.files.states import get_status
from recell.tracing.locations.paths import PathMapper, is_utf8
from recell.tracing.outputs.kept_files import Change, KeptFiles, create_private_directory

# COMPLETE_NAME exists until a write to the log fails.
LOG_NAME, VIEW_NAME, COMPLETE_NAME = "log", "view", "complete"
# Up to this many lookups search the encoded log, which is faster than decoding it.
MAX_SEARCH_COUNT = 16
_RECORD_SIZE = struct.Struct("<Q")
# An observation with this signature describes a change of the physical path in its subject. The state of an
# _ORIGIN has the inode number of a moved file, or 0, and the result of `_get_origin`. That of an _UNKEPT is
# the previous signature, and 1 for an append.
_CHANGE_TAG, _ORIGIN, _UNKEPT = b"change", ObservationKind.LINK, ObservationKind.PROBE


def get_runs_directory(home: str, notebook_directory: str) -> str:
    """Return the parent of the directories of the unfinished runs in `notebook_directory`."""
    digest = hash_parts(os.fsencode(notebook_directory.rstrip("/")))
    return os.path.join(home, "unfinished-runs", digest[:8].hex())


def open_input_backups(directories: Iterable[str]) -> list["InputBackups"]:
    """Omit the `directories` of runs that have ended."""
    backups = []
    for directory in directories:
        with contextlib.suppress(OSError, msgspec.DecodeError):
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

    def add_outputs(self, paths: Iterable[str]) -> None:
        pass

    def add_move(self, source: str, destination: str, suffixes: Collection[str]) -> None:
        pass

    def close_log(self) -> None:
        pass

    def save_file(
        self, path: str, status: os.stat_result | None, change: Change, is_read: bool = False
    ) -> None:
        if status and _is_regular_file(path, status, change) and change is not Change.APPEND:
            path = os.path.realpath(path)
            _keep_linked_again([self.directory], path, status, change)
            _keep_in_shared_directory(self.directory, path, path, status, change, is_required=is_read)

    def save_tree(self, path: str) -> None:
        from recell.tracing.outputs.trees import list_removals

        for item in list_removals([path], ()):
            self.save_file(item, get_status(item, follow_symlinks=False), Change.UNLINK)


class InputBackups:
    """One process's access to the run's `directory`. `current` is that of this process's own run.

    Its `shared_directory` is that of the UnloggedBackups of its tasks, and takes what `directory` cannot.
    """

    current: ClassVar["InputBackups | None"] = None

    def __init__(self, directory: str) -> None:
        with open(f"{directory}/{VIEW_NAME}", "rb") as file:
            view = msgspec.msgpack.decode(file.read(), type=View)
        self.directory, self.shared_directory = directory, view.kept_files_directory
        self._mapper = PathMapper(view)
        self.log = open(f"{directory}/{LOG_NAME}", "ab+", buffering=0)  # noqa: SIM115
        self._kept_files = KeptFiles(directory)
        self._lock = threading.Lock()
        self._encoded = b""  # The part of the log that is read, but not yet indexed.
        self._read_size = self._search_count = 0
        self._logged_inputs: set[Observation] = set()
        self._signatures: set[bytes] = set()
        self._inputs_by_name: defaultdict[str, set[Observation]] = defaultdict(set)
        self._origins: dict[str, tuple[int, str]] = {}
        self._unkept_versions: dict[str, bytes] = {}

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
        data = _RECORD_SIZE.pack(len(frame)) + frame
        with contextlib.suppress(OSError, ValueError):  # The disk is full, or the run has ended.
            if self.log.write(data) == len(data):
                return
        self.mark_incomplete()

    def mark_incomplete(self) -> None:
        """From now on, every file counts as an input. This needs no space."""
        with contextlib.suppress(FileNotFoundError):
            os.unlink(f"{self.directory}/{COMPLETE_NAME}")

    def is_complete(self) -> bool:
        """Return whether the log has all that the run has read."""
        return os.path.exists(f"{self.directory}/{COMPLETE_NAME}")

    def add_outputs(self, paths: Iterable[str]) -> None:
        """The run is about to write the physical `paths` anew, so their next content is not the user's."""
        self._add_origins(dict.fromkeys(paths, (0, "")))

    def add_move(self, source: str, destination: str, suffixes: Collection[str]) -> None:
        """The files at `suffixes` of the physical `source` are about to move to those of `destination`."""
        if not all(source + item in self._origins for item in suffixes):
            self._update_index(lambda: _contains_name(self._encoded, os.path.basename(source)))
        self._add_origins(
            {
                destination + item: (status.st_ino, self._get_origin(source + item, status))
                for item in suffixes
                if (status := get_status(source + item, follow_symlinks=False))
            }
        )

    def save_file(
        self, path: str, status: os.stat_result | None, change: Change, is_read: bool = False
    ) -> None:
        """Keep the file `path` if it `is_read` or is in the log, unless the run has written it."""
        if not (status and _is_regular_file(path, status, change)):
            return
        if not _keep_linked_again([self.directory, self.shared_directory], path, status, change):
            self._add_changes(_UNKEPT, [(os.path.realpath(path), get_signature(status) + b"\0")])
        with contextlib.suppress(OSError, ValueError):  # The run has ended.
            if change is Change.APPEND or is_read or self._is_input(path, status):
                physical_path = os.path.realpath(path)
                self._update_index(lambda: _contains_name(self._encoded, os.path.basename(physical_path)))
                origin = self._get_origin(physical_path, status)
                if origin and not self._keep_file(path, physical_path, origin, status, change):
                    version = get_signature(status) + bytes([change is Change.APPEND])
                    self._add_changes(_UNKEPT, [(physical_path, version)])

    def save_paths(self, paths: Iterable[str]) -> None:
        """As `save_file` before a removal, but examine only those `paths` that have the name of an input."""
        is_complete = self.is_complete()
        for path in paths:
            with contextlib.suppress(OSError, ValueError):
                if not is_complete or self._find_inputs(os.path.basename(path)):
                    self.save_file(path, get_status(path, follow_symlinks=False), Change.UNLINK)

    def list_unkept_files(self) -> dict[str, int | None]:
        """Return the changed files that have no copy, each with its previous size if it was appended to."""
        self._update_index(lambda: True)
        return {
            path: get_file_size(version) if version[-1] else None
            for path, version in sorted(self._unkept_versions.items())
            if read_entry_version(path) != version[:-1]
        }

    def save_tree(self, path: str) -> None:
        from recell.tracing.outputs.trees import list_removals

        if self.log.seek(0, os.SEEK_END) > _RECORD_SIZE.size or not self.is_complete():
            self.save_paths(list_removals([path], ()))

    def _keep_file(
        self, path: str, physical_path: str, origin: str, status: os.stat_result, change: Change
    ) -> bool:
        """Return whether the content can be recovered from a copy or from the store."""
        if change is Change.APPEND:
            return False
        is_saved = self._kept_files.is_restored_output(self._mapper.to_subject(path), status.st_size)
        is_required = self._kept_files.may_be_replayed() and not is_saved
        try:
            return self._kept_files.keep_file(physical_path, origin, status, change, is_required) or is_saved
        except OSError:
            return _keep_in_shared_directory(
                self.shared_directory, physical_path, origin, status, change, is_required
            )

    def _get_origin(self, path: str, status: os.stat_result) -> str:
        """Return where the file at the physical `path` was before the run, or "" if the run wrote it."""
        inode, origin = self._origins.get(path, (0, path))
        return origin if inode in (0, status.st_ino) and self.is_complete() else path  # A move may fail.

    def _add_origins(self, origins: dict[str, tuple[int, str]]) -> None:
        self._origins |= origins
        self._add_changes(
            _ORIGIN,
            ((path, b"%d %s" % (inode, os.fsencode(origin))) for path, (inode, origin) in origins.items()),
        )

    def _add_changes(self, kind: ObservationKind, states: Iterable[tuple[str, bytes]]) -> None:
        if changes := [
            Observation(kind, path, state, _CHANGE_TAG) for path, state in states if is_utf8(path)
        ]:
            self.add_record(encode_record(changes).frames[0])

    def _is_input(self, path: str, status: os.stat_result) -> bool:
        """The signature finds a file under any name. It is outdated if the file was copied or touched."""
        signature = get_signature(status)
        inputs = self._find_inputs(os.path.basename(path), signature)
        if signature in self._signatures or not self.is_complete():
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
        self._update_index(
            lambda: _contains_name(self._encoded, name) or bool(signature and signature in self._encoded)
        )
        with self._lock:
            return list(self._inputs_by_name.get(name, ()))

    def _update_index(self, may_have_match: Callable[[], bool]) -> None:
        """Read the end of the log, and decode it if it `may_have_match` or has often been searched."""
        with self._lock:
            if (size := os.fstat(self.log.fileno()).st_size - self._read_size) > 0:
                data = posix.pread(self.log.fileno(), size, self._read_size)
                self._encoded, self._read_size = self._encoded + data, self._read_size + len(data)
            self._search_count += 1
            if self._search_count > MAX_SEARCH_COUNT or may_have_match():
                self._index_records()

    def _index_records(self) -> None:
        data = memoryview(self._encoded)
        while len(data) >= _RECORD_SIZE.size:
            if (end := _RECORD_SIZE.size + _RECORD_SIZE.unpack_from(data)[0]) > len(data):
                break
            frame, data = data[_RECORD_SIZE.size : end], data[end:]
            with contextlib.suppress(RecellError):  # The first is empty, and a full disk truncates one.
                for item in decode_record([frame], list[Observation]):
                    if item.signature == _CHANGE_TAG:
                        self._index_change(item)
                    elif item.kind is ObservationKind.FILE:
                        self._signatures.add(item.signature[:STATUS_SIGNATURE_SIZE])
                        self._inputs_by_name[item.subject.rpartition("/")[2]].add(item)
        self._encoded = bytes(data)

    def _index_change(self, item: Observation) -> None:
        if item.kind is _UNKEPT:
            # An append does not make up for an earlier loss, nor does it change the original size.
            if item.subject not in self._unkept_versions or not item.state[-1]:
                self._unkept_versions[item.subject] = item.state
        else:
            inode, _, origin = item.state.partition(b" ")
            self._origins[item.subject] = int(inode), os.fsdecode(origin)
            if origin:  # Moving a file reads it.
                self._inputs_by_name[item.subject.rpartition("/")[2]].add(item)


def _is_regular_file(path: str, status: os.stat_result, change: Change) -> bool:
    return stat.S_ISREG(status.st_mode) and not (change is Change.UNLINK and os.path.islink(path))


def _contains_name(data: bytes, name: str) -> bool:
    return is_utf8(name) and b"/" + name.encode() in data


def _keep_linked_again(directories: list[str], path: str, status: os.stat_result, change: Change) -> bool:
    """Separate from `path` the links that `directories` have to it. Return False if one could not be kept."""
    if change is Change.UNLINK or status.st_nlink < 2:
        return True
    try:
        names = [(item, name) for item in map(KeptFiles, directories) for name in item.unlink_copies(status)]
        path = os.path.realpath(path)
        results = [item.keep_file(path, name, os.stat(path), change, True) for item, name in names]
        return all(results)
    except OSError:
        return False


def _keep_in_shared_directory(
    directory: str, path: str, name: str, status: os.stat_result, change: Change, is_required: bool
) -> bool:
    """As `KeptFiles.keep_file`, but create `directory` if necessary, and return False after an error."""
    with contextlib.suppress(OSError, ValueError):
        create_private_directory(directory)
        return KeptFiles(directory).keep_file(path, name, status, change, is_required)
    return False
