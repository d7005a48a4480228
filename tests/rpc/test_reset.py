"""A reset ends a connection on both sides, and the next one takes over its socket."""

import asyncio
import sys

import pytest

from recell.rpc import pool as pool_module
from recell.rpc.budget import MemoryBudget
from recell.rpc.errors import ConnectionLostError
from recell.rpc.method import Method
from tests.rpc.test_relay import drop_incoming_packets, wait_until_closed
from tests.support.rpc import run_async, start_server

ECHO = Method("echo", bytes, bytes)
WAIT = Method("wait", None, bytes)


@pytest.mark.parametrize("is_encrypted", [False, True])
@pytest.mark.parametrize("size", [1, 8 << 20])
@run_async
async def test_successor_receives_nothing_of_the_former_connection(monkeypatch, is_encrypted, size):
    async def wait_for_release(request, peer):
        await is_released.wait()
        return b"late"

    if is_encrypted:
        monkeypatch.setattr("recell.rpc.connection.compute_binding", lambda *_: None)
    is_released, pushes = asyncio.Event(), []
    async with start_server(MemoryBudget()) as (server, address, pool):
        server.register(ECHO, lambda request, peer: request)
        server.register(WAIT, wait_for_release)
        pool.register(ECHO, lambda request, peer: pushes.append(request))
        for _ in range(3):
            is_released.clear()
            former = await pool.get(address)
            [former_peer] = server.peers
            calls = asyncio.gather(
                former.call(WAIT, None), former.call(ECHO, bytes(size)), return_exceptions=True
            )
            await asyncio.sleep(0)
            former_peer.notify(ECHO, bytes(size))
            former.reset()
            assert [type(error) for error in await calls] == [ConnectionLostError] * 2
            connection = await pool.get(address)
            assert former_peer.is_closed and connection.transport is former.transport
            is_released.set()
            former_peer.notify(ECHO, b"late")
            former.close()
            former_peer.close()
            assert await connection.call(ECHO, b"a" * size) == b"a" * size
            assert not pushes
        [peer] = server.peers
        connection.reset()
        await wait_until_closed(peer)
        [peer] = [item for item in server.peers if not item.is_closed]
        pool.close()
        await wait_until_closed(peer)


@pytest.mark.skipif(sys.platform != "linux", reason="needs TCP_INFO and socket filters")
@pytest.mark.parametrize("fault", ["closed", "not reading", "lost packets"])
@run_async
async def test_unacknowledged_reset_leads_to_a_new_socket(monkeypatch, fault):
    monkeypatch.setattr(pool_module, "RESET_TIMEOUT", 0.05 if fault == "not reading" else 1000)
    async with start_server() as (server, address, pool):
        server.register(ECHO, lambda request, peer: request)
        former = await pool.get(address)
        [peer] = server.peers
        if fault == "lost packets":
            drop_incoming_packets(peer)
        else:
            peer.close() if fault == "closed" else peer.transport.pause_reading()
        former.reset()
        while fault == "lost packets" and not former.successor.measure_stall():
            await asyncio.sleep(0.02)
        assert await pool.call(address, ECHO, b"a") == b"a"
        assert former.successor.is_closed
