"""A worker's side of record_checks.py."""

import contextlib
import functools
import itertools
import sys
import threading
from collections.abc import Callable
from subprocess import DEVNULL, PIPE, Popen
from typing import IO, cast

import msgspec

from recell.formats.content import Content, get_size
from recell.formats.digest import Buffer
from recell.formats.errors import RecellError
from recell.tracing.files import record_process
from recell.tracing.files.checks import UNAVAILABLE
from recell.tracing.files.delegation import CheckRequest, HashRequest
from recell.tracing.files.record_shards import (
    DifferenceRequest,
    Shard,
    ShardCache,
    ShardRequest,
    ShardResponse,
    SummaryRequest,
    hash_process_context,
    select_unproven,
    subtract_record,
    summarize_record,
)
from recell.tracing.files.serving import check_shared_paths, hash_requested_ranges

MAX_PROCESS_COUNT = 8
MAX_ASSIGNMENT_COUNT = 4096
# A process that hangs, as on a link to a dead mount, is killed, because it would delay all later checks.
# The timeout is in seconds, and the rate in bytes of a record per second.
SHARD_TIMEOUT = 10.0
MIN_DECODING_RATE = 2**21


class _RecordProcess:
    """It starts with its first request, and exits when the worker's end of its standard input closes."""

    def __init__(self) -> None:
        self._lock = threading.Lock()
        self._process: Popen[bytes] | None = None

    def check_shard(self, request: bytes, load_data: Callable[[], bytes]) -> bytes:
        """Raises OSError or EOFError if the process dies or times out. The next request starts another."""
        with self._lock:
            try:
                return self._call_process(request, b"") or self._call_process(request, load_data())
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
    """Serves the requests of delegation.py and record_checks.py. Any thread may use it.

    `read_range` returns the bytes of a content between two offsets.
    """

    def __init__(self, read_range: Callable[[Content, int, int], bytes], slot_count: int) -> None:
        self._read_range = read_range
        self._lock = threading.Lock()
        self._shards = ShardCache()
        processes = [_RecordProcess() for _ in range(max(min(slot_count, MAX_PROCESS_COUNT), 1))]
        self._processes = itertools.cycle(processes)
        self._assignments: dict[Shard, _RecordProcess] = {}

    def serve_request(self, data: bytes) -> bytes | None:
        """Return the encoded response, or None if this machine does not have the files. This blocks."""
        request = msgspec.msgpack.decode(
            data, type=CheckRequest | HashRequest | SummaryRequest | ShardRequest | DifferenceRequest
        )
        response: object = None
        if isinstance(request, HashRequest):
            response = hash_requested_ranges(request)
        elif isinstance(request, CheckRequest):
            response = check_shared_paths(request)
        else:
            with contextlib.suppress(OSError, EOFError, RecellError):
                if isinstance(request, SummaryRequest):
                    response = summarize_record(self._read_record(request.record))
                elif isinstance(request, DifferenceRequest):
                    frames = map(self._read_record, (request.record, request.base))
                    return msgspec.msgpack.encode(subtract_record(request, *frames))
                elif request.mount:
                    response = self._check_shared_shard(request)
                elif request.context == hash_process_context():
                    return self._assign_process(request.shard).check_shard(
                        data, functools.partial(self._read_shard, request.shard)
                    )
        return None if response is None else msgspec.msgpack.encode(response)

    def _read_record(self, record: Content) -> bytes:
        return self._read_range(record, 0, get_size(record))

    def _read_shard(self, shard: Shard) -> bytes:
        return self._read_range(shard.record, shard.start, shard.end)

    def _assign_process(self, shard: Shard) -> _RecordProcess:
        """A shard always goes to the process that has decoded it."""
        with self._lock:
            if len(self._assignments) > MAX_ASSIGNMENT_COUNT:
                self._assignments.clear()
            if shard not in self._assignments:
                self._assignments[shard] = next(self._processes)
            return self._assignments[shard]

    def _check_shared_shard(self, request: ShardRequest) -> ShardResponse | None:
        assert request.mount
        shard = self._shards.get_groups(request.shard, functools.partial(self._read_shard, request.shard))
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
        response = check_shared_paths(
            CheckRequest(request.mount, request.nested_paths, names_by_directory), request.max_listing_count
        )
        if response is None:
            return None
        order = {directory: index for index, directory in enumerate(names_by_directory)}
        groups.sort(key=lambda pair: order[pair[0]])
        observations = [item for _, group in groups for item in group.observations]
        unproven += select_unproven(observations, response.stamps)
        return ShardResponse(unproven, response.examples, response.link_components)
