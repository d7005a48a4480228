"""Deferred peers' messages keep their order, and a burst of them delays no other peer."""

import asyncio
import contextlib
import os

import pytest

from recell.rpc import connection as connection_module
from recell.rpc import input_queue
from recell.rpc.input_queue import InputQueue
from recell.rpc.method import Method
from recell.rpc.pool import ConnectionPool
from tests.support.rpc import get_credential, run_async, start_server

DEFER = Method("defer", None, None)
PUSH = Method("push", bytes, None)
COUNT = Method("count", None, int)


@pytest.fixture(autouse=True, params=[False, True], ids=["local", "encrypted"])
def is_encrypted(request, monkeypatch):
    if request.param:
        monkeypatch.setattr(connection_module, "compute_binding", lambda *endpoints: None)


def register_methods(server, queue):
    def receive_payload(payload, peer):
        payloads.append(payload)

    payloads = []
    server.register(DEFER, lambda _, peer: peer.defer_input(queue))
    server.register(PUSH, receive_payload)
    server.register(COUNT, lambda *_: len(payloads))
    return payloads


@run_async
async def test_deferred_messages_of_any_size_keep_their_order():
    async with start_server() as (server, address, pool):
        received = register_methods(server, InputQueue())
        connection = await pool.get(address)
        await connection.call(DEFER, None)
        payloads = [os.urandom(size) for size in (0, 1, 20_000, 3, 32_768, 65_536, 2, 5 << 20, 3) * 3]
        for index, payload in enumerate(payloads):
            connection.notify(PUSH, payload)
            for _ in range(index % 4):
                await asyncio.sleep(0)
        assert await connection.call(COUNT, None) == len(payloads)
        assert received == payloads


@run_async
async def test_deferred_messages_precede_the_close(monkeypatch):
    async with start_server() as (server, address, pool):
        received = register_methods(server, queue := InputQueue())
        connection = await pool.get(address)
        await connection.call(DEFER, None)
        monkeypatch.setattr(queue, "add_step", lambda _: None)
        [peer], closed = server.peers, asyncio.Event()
        peer.add_close_callback(closed.set)
        connection.notify(PUSH, b"last")
        connection.close()
        await closed.wait()
        assert received == [b"last"]


@run_async
async def test_request_overtakes_a_burst_of_deferred_messages(monkeypatch):
    monkeypatch.setattr(input_queue, "MAX_SLICE_DURATION", 0.0)
    async with start_server() as (server, address, pool):
        received = register_methods(server, queue := InputQueue())
        with contextlib.ExitStack() as stack:
            connections = []
            for _ in range(100):
                worker_pool = ConnectionPool(get_credential("worker-0", "worker"))
                connections.append(await stack.enter_context(contextlib.closing(worker_pool)).get(address))
                await connections[-1].call(DEFER, None)
            await pool.call(address, COUNT, None)
            for connection in connections:
                connection.notify(PUSH, b"")
            while not received:
                await asyncio.sleep(0)
            assert await pool.call(address, COUNT, None) < len(connections)
            await queue.wait_for_steps()
            assert len(received) == len(connections)
