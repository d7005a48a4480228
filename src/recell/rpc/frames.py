"""Message framing, without I/O: a 14-byte header, the method name, then a msgpack body."""

import struct
from typing import NamedTuple

from recell.formats.errors import LimitExceededError
from recell.rpc.errors import ProtocolError

MAX_BODY_BYTES = 128 << 20
"""Limit on one message. Batch bulk data into messages of a few MiB: a connection sends one at a time."""

REQUEST, RESPONSE, ERROR, NOTIFICATION = range(4)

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
    """Splits a byte stream into frames. Memory grows with the bytes received, never with a declared size."""

    def __init__(self) -> None:
        self._parts: list[bytes] = []
        self._missing_bytes = _HEADER.size

    def parse_frames(self, data: bytes) -> list[Frame]:
        """Consume `data` and return the frames it completes. Raises `ProtocolError` on an invalid header."""
        self._parts.append(data)
        self._missing_bytes -= len(data)
        if self._missing_bytes > 0:
            return []
        buffer = b"".join(self._parts)
        view = memoryview(buffer)
        frames = []
        offset = 0
        while (end := offset + _HEADER.size) <= len(buffer):
            body_size, kind, name_size, request_id = _HEADER.unpack_from(buffer, offset)
            if kind > NOTIFICATION:
                raise ProtocolError(f"unknown frame kind {kind}")
            if body_size > MAX_BODY_BYTES:
                raise ProtocolError(f"frame of {body_size} bytes exceeds the limit of {MAX_BODY_BYTES}")
            name_start, body_start = end, end + name_size
            end = body_start + body_size
            if end > len(buffer):
                break
            frames.append(Frame(kind, request_id, buffer[name_start:body_start], view[body_start:end]))
            offset = end
        self._parts = [buffer[offset:]] if offset < len(buffer) else []
        self._missing_bytes = end - len(buffer)
        return frames
