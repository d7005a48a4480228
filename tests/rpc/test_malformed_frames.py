"""Fuzzes the frame parser, and a live server before and after authentication."""

import asyncio
import contextlib
import itertools
import random
import struct
import tracemalloc
from typing import Any

import msgspec
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from recell.formats.errors import RecellError
from recell.rpc import frames
from recell.rpc import server as server_module
from recell.rpc.address import split_address
from recell.rpc.channel import SecureChannel
from recell.rpc.errors import ProtocolError, decode_error
from recell.rpc.method import Method
from tests.support.rpc import get_credential, run_async, start_server

COUNT = Method("count", list[dict[str, Any]], int)

frame_fields = st.tuples(st.integers(0, 3), st.integers(0, 2**64 - 1), st.binary(max_size=255), st.binary())


def encode_frame(kind, request_id, method_name, body):
    return frames.encode_header(kind, request_id, method_name, len(body)) + body


async def send_stream(address, data):
    """Authenticate, send `data` and end the stream. Returns the frames that the server sent back."""
    reader, writer = await asyncio.open_connection(*split_address(address))
    with contextlib.closing(writer):
        channel = SecureChannel(get_credential(), False, None)
        channel.decrypt_data(b"")
        while channel.identity is None:
            writer.write(channel.take_output())
            channel.decrypt_data(await reader.read(1 << 16))
        writer.writelines(channel.encrypt_data(data))
        writer.write_eof()
        return frames.FrameParser().parse_frames(channel.decrypt_data(await reader.read()))


@given(st.lists(frame_fields), st.lists(st.integers(0, 2000)))
def test_frames_survive_any_segmentation(expected, boundaries):
    stream = b"".join(encode_frame(*fields) for fields in expected)
    parser = frames.FrameParser()
    segments = [stream[start:end] for start, end in itertools.pairwise(sorted([0, len(stream), *boundaries]))]
    assert [frame for segment in segments for frame in parser.parse_frames(segment)] == expected


@settings(max_examples=500)
@given(st.lists(st.binary()))
def test_arbitrary_bytes_raise_only_protocol_errors(segments):
    parser = frames.FrameParser()
    for segment in segments:
        assert isinstance(decode_error(segment), RecellError)
        with contextlib.suppress(ProtocolError):
            COUNT.decode_request(segment)
        with contextlib.suppress(ProtocolError):
            parser.parse_frames(segment)


def test_declared_sizes_allocate_no_memory():
    tracemalloc.start()
    try:
        assert (
            frames.FrameParser().parse_frames(frames.encode_header(0, 1, b"a", frames.MAX_BODY_BYTES)) == []
        )
        for body in (
            b"\xdd\x7f\xff\xff\xff",
            b"\x91\xdf\x7f\xff\xff\xff",
            b"\x91\x81\xa0\xc6\x7f\xff\xff\xff",
        ):
            with pytest.raises(ProtocolError):
                COUNT.decode_request(body)
        assert tracemalloc.get_traced_memory()[1] < 16 << 20
    finally:
        tracemalloc.stop()


@pytest.mark.parametrize(
    ("stream", "message"),
    [
        (struct.pack("<IBBQ", 2**32 - 1, 0, 0, 1), "exceeds the limit"),
        (struct.pack("<IBBQ", 0, 9, 0, 1), "unknown frame kind 9"),
        (encode_frame(0, 1, b"count", b"\x91\x81\xa0" + b"\x91" * 200_000), "malformed count"),
        (encode_frame(0, 1, b"\xff", b""), "unknown method"),
    ],
    ids=["oversized", "kind", "nesting", "method"],
)
@run_async
async def test_server_names_the_defect(stream, message):
    async with start_server() as (server, address, _):
        server.register(COUNT, lambda request, peer: len(request))
        (reply,) = await send_stream(address, stream)
        assert message in str(decode_error(reply.body))


@run_async
async def test_server_survives_mutated_and_truncated_streams(caplog):
    generator = random.Random(0)
    valid_stream = encode_frame(0, 1, b"count", msgspec.msgpack.encode([{"a": [1, "b", b"c"]}])) * 3
    async with start_server() as (server, address, pool):
        server.register(COUNT, lambda request, peer: len(request))
        for _ in range(200):
            stream = bytearray(valid_stream[: generator.randint(1, len(valid_stream))])
            for _ in range(generator.randint(0, 3)):
                stream[generator.randrange(len(stream))] = generator.choice(
                    [1, 2, 3, generator.randrange(256)]
                )
            await send_stream(address, bytes(stream))
        assert await pool.call(address, COUNT, [{}]) == 1
        assert len(server.peers) == 1
    assert not [record for record in caplog.records if record.levelname == "ERROR"]


@pytest.mark.parametrize(
    "data", [b"", b"GET / HTTP/1.1\r\n\r\n", b"\x16\x03\x01\x20\x00", encode_frame(0, 1, b"count", b"\x90")]
)
@run_async
async def test_unauthenticated_connections_are_closed(monkeypatch, data):
    monkeypatch.setattr(server_module, "HANDSHAKE_TIMEOUT", 0.2)
    async with start_server() as (server, address, _):
        server.register(COUNT, lambda request, peer: pytest.fail("the handler ran"))
        reader, writer = await asyncio.open_connection(*split_address(address))
        with contextlib.closing(writer):
            writer.write(data)
            assert len(await reader.read()) <= 7  # At most a TLS alert.
