"""Message framing, without I/O: a 14-byte header, the method name, then a msgpack body."""

import struct
from typing import NamedTuple

from recell.formats.digest import Buffer
from recell.formats.errors import LimitExceededError
from recell.formats.memory import allocate_uninitialized
from recell.rpc.errors import ProtocolError

MAX_BODY_BYTES = 128 << 20
"""Limit on one message. Batch bulk data into messages of a few MiB: a connection sends one at a time."""

MAX_PREALLOCATED_BYTES = 12 << 20
"""Beyond this size, a frame's memory grows with the bytes received, not with its declared size."""

REQUEST, RESPONSE, ERROR, NOTIFICATION, RESET = range(5)

_HEADER = struct.Struct("<IBBQ")  # body size, kind, method name size, request id


class Frame(NamedTuple):
    kind: int
    request_id: int
    method_name: bytes
    body: memoryview


def encode_header(kind: int, request_id: int, method_name: bytes, body_size: int) -> bytes:
    """Return the bytes that precede a body. Raises `LimitExceededError` above `MAX_BODY_BYTES`."""
    if body_size > MAX_BODY_BYTES:
        raise LimitExceededError(
            f"{method_name.decode()} message of {body_size} bytes exceeds the limit of {MAX_BODY_BYTES}"
        )
    return _HEADER.pack(body_size, kind, len(method_name), request_id) + method_name


class FrameParser:
    """Splits a byte stream into frames. Both ways of adding bytes raise `ProtocolError` on a bad header."""

    def __init__(self) -> None:
        self._incomplete_frame = bytearray()
        self._received_size = 0
        self._required_size = 0

    @property
    def incomplete_size(self) -> int:
        """The declared size of the frame that has arrived in part, or 0. The next read allocates it."""
        return self._required_size if self._received_size else 0

    def parse_frames(self, data: Buffer) -> list[Frame]:
        """Copy `data` and return the frames that it completes."""
        if not self._received_size:
            return self._split_frames(bytes(data))
        if len(data) <= len(self.get_free_space()):
            self.get_free_space()[: len(data)] = data
        else:
            self._incomplete_frame[self._received_size :] = data
        return self.add_received_size(len(data))

    def get_free_space(self) -> memoryview:
        """Return the possibly empty buffer into which the next bytes can be received without a copy."""
        if len(self._incomplete_frame) < (capacity := min(self.incomplete_size, MAX_PREALLOCATED_BYTES)):
            received, self._incomplete_frame = self._incomplete_frame, allocate_uninitialized(capacity)
            self._incomplete_frame[: len(received)] = received
        return memoryview(self._incomplete_frame)[self._received_size :]

    def add_received_size(self, size: int) -> list[Frame]:
        """Return the frames completed by the `size` bytes that the caller wrote to `get_free_space()`."""
        self._received_size += size
        if self._received_size < self._required_size:
            return []
        return self._split_frames(self._incomplete_frame)

    def _split_frames(self, buffer: bytes | bytearray) -> list[Frame]:
        view = memoryview(buffer).toreadonly()
        frames = []
        offset = 0
        while (end := offset + _HEADER.size) <= len(buffer):
            body_size, kind, name_size, request_id = _HEADER.unpack_from(buffer, offset)
            if kind > RESET:
                raise ProtocolError(f"unknown frame kind {kind}")
            if body_size > MAX_BODY_BYTES:
                raise ProtocolError(f"frame of {body_size} bytes exceeds the limit of {MAX_BODY_BYTES}")
            name_start, body_start = end, end + name_size
            end = body_start + body_size
            if end > len(buffer):
                break
            frames.append(Frame(kind, request_id, bytes(buffer[name_start:body_start]), view[body_start:end]))
            offset = end
        self._received_size, self._required_size = len(buffer) - offset, end - offset
        self._incomplete_frame = bytearray(view[offset:])
        return frames
