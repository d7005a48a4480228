"""Serves what a worker's tasks print to the readers that follow their runs (journal/profiles.md)."""

import time
from collections.abc import Iterable, Sequence
from typing import NamedTuple, Protocol

import msgspec

from recell.execution.child.channel import TaskRecord
from recell.execution.child.output import MAX_OUTPUT_SIZE
from recell.execution.messages import Call, Failure
from recell.execution.profiling.calls import describe_call
from recell.execution.profiling.messages import OutputRequest, OutputResponse, TaskText
from recell.execution.protocol import Lease

READER_TIMEOUT = 30.0
_DESCRIPTORS = (1, 2)
_MESSAGE_OVERHEAD = 256


class StreamTail(NamedTuple):
    """The last `data` of a stream that has `size` bytes."""

    data: bytes
    size: int


class RunningLease(Protocol):
    @property
    def lease(self) -> Lease: ...

    def read_running_output(self, max_size: int) -> tuple[Call, Sequence[StreamTail]] | None: ...


class _Reader(msgspec.Struct):
    """`offsets` has the bytes that it has received, by call id and descriptor."""

    request: OutputRequest
    request_time: float = 0.0
    offsets: dict[tuple[int, int], int] = {}
    response: OutputResponse = msgspec.field(default_factory=OutputResponse)
    response_size: int = 0


class LiveOutput:
    """Tasks cost nothing here while `readers` is empty."""

    def __init__(self, node_id: str) -> None:
        self.readers: dict[bytes, _Reader] = {}
        self._node_id = node_id

    def read_output(self, request: OutputRequest, runs: Iterable[RunningLease]) -> OutputResponse:
        self._remove_expired_readers()
        reader = self.readers.setdefault(request.reader_id, _Reader(request))
        reader.request, reader.request_time = request, time.monotonic()
        selected = [run for run in runs if run.lease.source and run.lease.source.name == request.name]
        max_size = request.max_size // (len(_DESCRIPTORS) * max(len(selected), 1))
        for run in selected:
            if output := run.read_running_output(max_size):
                reader.response.running_count += 1
                reader.response.texts += self._take_texts(reader, run.lease, *output, is_final=False)
        response, reader.response, reader.response_size = reader.response, OutputResponse(), 0
        return response

    def add_records(self, lease: Lease, records: Sequence[TaskRecord]) -> None:
        """`records` are those of the first calls of `lease`."""
        self._remove_expired_readers()
        for call, record in zip(lease.calls, records, strict=False):
            if details := record.details:
                tails = list(map(_create_tail, (details.stdout, details.stderr), details.output_sizes))
                self.add_outcome(lease, call, tails, details.failure)

    def add_outcome(self, lease: Lease, call: Call, tails: list[StreamTail], failure: Failure | None) -> None:
        """Keep the unread output of a finished attempt until each reader's next request."""
        if failure:
            stdout, stderr = tails
            ending = (
                b"\n" * (stderr.data[-1:] not in b"\n")
                + (failure.traceback or f"{failure.message}\n").encode()
            )
            tails = [stdout, StreamTail(stderr.data + ending, stderr.size + len(ending))]
        for reader in self.readers.values():
            if lease.source and lease.source.name == reader.request.name:
                for text in self._take_texts(reader, lease, call, tails, is_final=True):
                    if reader.response_size < reader.request.max_size:
                        reader.response.texts.append(text)
                        reader.response_size += len(text.data) + _MESSAGE_OVERHEAD
                    else:
                        reader.response.omitted_size += len(text.data)

    def _take_texts(
        self, reader: _Reader, lease: Lease, call: Call, tails: Sequence[StreamTail], is_final: bool
    ) -> list[TaskText]:
        texts, cell_index = [], lease.source.cell_index if lease.source else 0
        for descriptor, tail in zip(_DESCRIPTORS, tails, strict=True):
            offset = reader.offsets.pop((call.id, descriptor), 0)
            if tail.size > offset or (is_final and offset):
                new_size = max(tail.size - offset, 0)
                data = tail.data[len(tail.data) - min(new_size, len(tail.data), reader.request.max_size) :]
                description = describe_call(lease.group_name, call)
                origin = call.id, description, cell_index, self._node_id
                texts.append(TaskText(*origin, descriptor, data, new_size - len(data), is_final))
            if not is_final and (offset := max(offset, tail.size)):
                reader.offsets[call.id, descriptor] = offset
        return texts

    def _remove_expired_readers(self) -> None:
        min_time = time.monotonic() - READER_TIMEOUT
        self.readers = {key: item for key, item in self.readers.items() if item.request_time > min_time}


def _create_tail(text: str, size: int) -> StreamTail:
    """`text` is what `read_output` returned for a stream of `size` bytes."""
    data = text.encode()
    return (
        StreamTail(data, len(data))
        if size <= MAX_OUTPUT_SIZE
        else StreamTail(data[-MAX_OUTPUT_SIZE // 2 :], size)
    )
