"""A worker's side of record_checks.py."""

import contextlib
import itertools
import sys
import threading
import weakref
from subprocess import DEVNULL, PIPE, Popen
from typing import IO, cast

import msgspec

from recell.formats.content import Content, ContentStore
from recell.formats.digest import Buffer
from recell.formats.errors import RecellError
from recell.tracing.files import record_process
from recell.tracing.files.checks import UNAVAILABLE
from recell.tracing.files.delegation import CheckRequest, HashRequest
from recell.tracing.files.record_shards import (
    DecodedRecord,
    ShardCache,
    ShardRequest,
    ShardResponse,
    SummaryRequest,
    hash_process_context,
    select_unproven,
)
from recell.tracing.files.serving import check_shared_paths, hash_requested_ranges

MAX_PROCESS_COUNT = 8
MAX_ASSIGNMENT_COUNT = 4096
# A process that hangs, as on a link to a dead mount, is killed, because it would delay all later checks.
# The timeout is in seconds, and the rate in bytes of a record per second.
SHARD_TIMEOUT = 10.0
MIN_DECODING_RATE = 2**21


class _SharedRecord:
    """Concurrent requests for one record fetch and decode it once."""

    def __init__(self, store: ContentStore, record: Content) -> None:
        self._store, self._record, self._lock = store, record, threading.RLock()
        self._frame: Buffer | None = None
        self._decoded: DecodedRecord | None = None

    def load_frame(self) -> Buffer:
        with self._lock:
            if self._frame is None:
                self._frame = self._store.get([self._record])[0][0]
            return self._frame

    def load_decoded(self) -> DecodedRecord:
        with self._lock:
            self._decoded = self._decoded or DecodedRecord([self.load_frame()])
            return self._decoded


class _RecordProcess:
    """It starts with its first request, and exits when the worker's end of its standard input closes."""

    def __init__(self) -> None:
        self._lock = threading.Lock()
        self._process: Popen[bytes] | None = None

    def check_shard(self, request: bytes, record: _SharedRecord) -> bytes:
        """Raises OSError or EOFError if the process dies or times out. The next request starts another."""
        with self._lock:
            try:
                return self._call_process(request, b"") or self._call_process(request, record.load_frame())
            except (OSError, EOFError):
                process, self._process = self._process, None
                if process:
                    with process:
                        process.kill()
                raise

    def _call_process(self, request: bytes, frame: Buffer) -> bytes:
        command = [sys.executable, "-P", f"-Xutf8={sys.flags.utf8_mode}", "-m", record_process.__name__]
        process = self._process = self._process or Popen(command, stdin=PIPE, stdout=PIPE, stderr=DEVNULL)
        timer = threading.Timer(SHARD_TIMEOUT + len(frame) / MIN_DECODING_RATE, process.kill)
        timer.start()
        try:
            record_process.write_messages(cast(IO[bytes], process.stdin), request, frame)
            return record_process.read_message(cast(IO[bytes], process.stdout))
        finally:
            timer.cancel()


class FileServer:
    """Serves the requests of delegation.py and record_checks.py. Any thread may use it."""

    def __init__(self, store: ContentStore, slot_count: int) -> None:
        self._store = store
        self._lock = threading.Lock()
        self._records = weakref.WeakValueDictionary[Content, _SharedRecord]()
        self._shards = ShardCache()
        processes = [_RecordProcess() for _ in range(max(min(slot_count, MAX_PROCESS_COUNT), 1))]
        self._processes = itertools.cycle(processes)
        self._assignments: dict[tuple[Content, int], _RecordProcess] = {}

    def serve_request(self, data: bytes) -> bytes | None:
        """Return the encoded response, or None if this machine does not have the files. This blocks."""
        request = msgspec.msgpack.decode(
            data, type=CheckRequest | HashRequest | SummaryRequest | ShardRequest
        )
        response: object = None
        if isinstance(request, HashRequest):
            response = hash_requested_ranges(request)
        elif isinstance(request, CheckRequest):
            response = check_shared_paths(request)
        else:
            with self._lock:
                record = self._records.setdefault(request.record, _SharedRecord(self._store, request.record))
            with contextlib.suppress(OSError, EOFError, RecellError):
                if isinstance(request, SummaryRequest):
                    response = record.load_decoded().summarize()
                elif request.mount:
                    response = self._check_shared_shard(request, record)
                elif request.context == hash_process_context():
                    return self._assign_process(request).check_shard(data, record)
        return None if response is None else msgspec.msgpack.encode(response)

    def _assign_process(self, request: ShardRequest) -> _RecordProcess:
        """A shard always goes to the process that has decoded it."""
        with self._lock:
            if len(self._assignments) > MAX_ASSIGNMENT_COUNT:
                self._assignments.clear()
            if (key := (request.record, request.index)) not in self._assignments:
                self._assignments[key] = next(self._processes)
            return self._assignments[key]

    def _check_shared_shard(self, request: ShardRequest, record: _SharedRecord) -> ShardResponse | None:
        assert request.mount
        shard = self._shards.get_shard(request, record.load_decoded)
        groups = [
            (request.locations[group.anchor] + group.suffix, group)
            for group in shard
            if group.anchor in request.locations
        ]
        unproven = [
            (item, UNAVAILABLE)
            for group in shard
            if group.anchor not in request.locations
            for item in group.observations
        ]
        if not groups:
            return ShardResponse(unproven)
        names_by_directory: dict[str, list[str]] = {}
        for directory, group in groups:
            names_by_directory.setdefault(directory, []).extend(group.names)
        response = check_shared_paths(CheckRequest(request.mount, request.nested_paths, names_by_directory))
        if response is None:
            return None
        order = {directory: index for index, directory in enumerate(names_by_directory)}
        groups.sort(key=lambda pair: order[pair[0]])
        observations = [item for _, group in groups for item in group.observations]
        unproven += select_unproven(observations, response.stamps)
        return ShardResponse(unproven, response.examples, response.link_components)
