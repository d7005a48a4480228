"""Calls, notifications, errors and backpressure, with and without encryption."""

import asyncio
import contextlib
import gc
import os
import weakref

import pytest

from recell.formats.errors import ContentMissingError, LimitExceededError
from recell.rpc import connection as connection_module
from recell.rpc import frames
from recell.rpc.errors import ConnectionLostError, ProtocolError, RemoteError, RpcTimeoutError
from recell.rpc.method import Method
from tests.support.rpc import run_async, start_server

ECHO = Method("echo", bytes, bytes)
PUSH = Method("push", int, None)


@pytest.fixture(autouse=True, params=[False, True], ids=["local", "encrypted"])
def is_encrypted(request, monkeypatch):
    if request.param:
        monkeypatch.setattr(connection_module, "compute_binding", lambda *endpoints: None)
    return request.param


async def wait_forever(request, peer):
    await asyncio.Event().wait()


@run_async
async def test_concurrent_calls_get_their_own_responses(is_encrypted):
    async with start_server() as (server, address, pool):
        server.register(ECHO, lambda request, peer: request)
        payloads = [os.urandom(size) for size in (0, 1, 16_370, 16_384, 65_536, 5 << 20, 3) * 3]
        assert await asyncio.gather(*(pool.call(address, ECHO, payload) for payload in payloads)) == payloads
        assert [peer.is_encrypted for peer in server.peers] == [is_encrypted]


@run_async
async def test_notifications_arrive_in_order_before_the_response():
    async def push_numbers(request, peer):
        for number in range(1000):
            peer.notify(PUSH, number)
        return peer.identity.user.encode()

    async with start_server() as (server, address, pool):
        received = []
        server.register(ECHO, push_numbers)
        pool.register(PUSH, lambda number, peer: received.append(number))
        assert await pool.call(address, ECHO, b"") == b"alice"
        assert received == list(range(1000))


@run_async
async def test_errors_keep_their_type_and_leave_the_connection_open():
    def raise_error(request, peer):
        raise ContentMissingError("absent", (request,)) if request else KeyError("defect")

    async with start_server() as (server, address, pool):
        server.register(ECHO, raise_error)
        connection = await pool.get(address)
        with pytest.raises(ContentMissingError, match=r"^absent$") as error:
            await connection.call(ECHO, b"digest")
        assert error.value.digests == (b"digest",)
        with pytest.raises(RemoteError, match="KeyError"):
            await connection.call(ECHO, b"")
        with pytest.raises(ProtocolError, match="unknown method 'push'"):
            await connection.call(PUSH, 1)
        with pytest.raises(ProtocolError, match="malformed echo"):
            await connection.call(Method("echo", int, bytes), 1)
        assert not connection.is_closed


@run_async
async def test_oversized_messages_fail_only_their_call(monkeypatch):
    monkeypatch.setattr(frames, "MAX_BODY_BYTES", 1000)
    async with start_server() as (server, address, pool):
        server.register(ECHO, lambda request, peer: request * 2)
        connection = await pool.get(address)
        for size in (2000, 600):
            with pytest.raises(LimitExceededError):
                await connection.call(ECHO, bytes(size))
        assert await connection.call(ECHO, b"a") == b"aa"


@run_async
async def test_timeout_disconnect_and_reconnect():
    async with start_server() as (server, address, pool):
        server.register(ECHO, wait_forever)
        server.register(PUSH, lambda request, peer: peer.close())
        connection = await pool.get(address)
        with pytest.raises(RpcTimeoutError, match="echo"):
            await connection.call(ECHO, b"", timeout=0.01)
        closed = asyncio.Event()
        connection.add_close_callback(closed.set)
        connection.notify(PUSH, 0)
        with pytest.raises(ConnectionLostError, match=address):
            await connection.call(ECHO, b"")
        await closed.wait()
        assert not (await pool.get(address)).is_closed
        server.close()
        pool.close()
        with pytest.raises(ConnectionLostError, match="cannot connect"):
            await pool.get(address)


@run_async
async def test_server_bounds_the_unanswered_requests_of_a_peer(monkeypatch):
    monkeypatch.setattr(connection_module, "MAX_ACTIVE_REQUEST_BYTES", 4 << 20)
    active_count = peak_count = 0

    async def respond_slowly(request, peer):
        nonlocal active_count, peak_count
        active_count += 1
        peak_count = max(peak_count, active_count)
        await asyncio.sleep(0.05)
        active_count -= 1
        return b""

    async with start_server() as (server, address, pool):
        server.register(ECHO, respond_slowly)
        await asyncio.gather(*(pool.call(address, ECHO, bytes(1 << 20)) for _ in range(32)))
    assert peak_count <= 5


@run_async
async def test_failed_call_releases_its_request_without_the_cycle_collector():
    def raise_error(request, peer):
        raise ContentMissingError("absent")

    async with start_server() as (server, address, pool):
        server.register(ECHO, raise_error)
        request = memoryview(b"request")
        reference = weakref.ref(request)
        gc.disable()
        try:
            with contextlib.suppress(ContentMissingError):
                await pool.call(address, ECHO, request)
            del request
            await asyncio.sleep(0)
            assert reference() is None
        finally:
            gc.enable()
