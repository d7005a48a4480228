"""Many simultaneous connections delay neither a store node's handshake nor established connections."""

import asyncio
import contextlib
import socket
import struct

from recell.rpc.address import split_address
from recell.rpc.channel import SecureChannel
from recell.rpc.pool import ConnectionPool
from tests.support.rpc import get_credential, run_async, start_server

CLIENT_COUNT = 200


def start_handshakes(address, stack, credential=None, count=CLIENT_COUNT):
    """Return sockets that have sent their first message before the server's event loop runs again."""
    sockets = [stack.enter_context(socket.create_connection(split_address(address))) for _ in range(count)]
    for client_socket in sockets:
        channel = SecureChannel(credential or get_credential("worker-0", "worker"), False, None)
        channel.decrypt_data(b"")
        client_socket.sendall(channel.take_output())
    return sockets


def count_server_steps(monkeypatch):
    def advance_handshake(self, received_bytes):
        if self._tls.server_side:
            channels.append(self)
        advance_original(self, received_bytes)

    channels, advance_original = [], SecureChannel._advance_handshake
    monkeypatch.setattr(SecureChannel, "_advance_handshake", advance_handshake)
    return channels


def is_answered(client_socket):
    with contextlib.suppress(BlockingIOError):
        return bool(client_socket.recv(1, socket.MSG_PEEK | socket.MSG_DONTWAIT))
    return False


@run_async
async def test_store_node_overtakes_the_handshakes_of_workers(monkeypatch):
    monkeypatch.setattr("recell.rpc.handshake_queue.MAX_SLICE_DURATION", 0.0)
    async with start_server() as (_, address, _):
        with contextlib.ExitStack() as stack:
            worker_sockets = start_handshakes(address, stack)
            [store_socket] = start_handshakes(address, stack, get_credential("store-1", "store"), 1)
            while not is_answered(store_socket):
                await asyncio.sleep(0)
            assert sum(map(is_answered, worker_sockets)) < 10
            while not all(map(is_answered, worker_sockets)):
                await asyncio.sleep(0.01)


@run_async
async def test_abandoned_handshakes_are_skipped(monkeypatch, caplog):
    monkeypatch.setattr("recell.rpc.handshake_queue.MAX_SLICE_DURATION", 0.0)
    channels = count_server_steps(monkeypatch)
    async with start_server() as (server, address, pool):
        with contextlib.ExitStack() as stack:
            for client_socket in start_handshakes(address, stack)[::2]:
                client_socket.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
        await pool.get(address)
        assert len(channels) < 10 and len(server.peers) == 1
    assert not [record for record in caplog.records if record.levelname == "ERROR"]


@run_async
async def test_simultaneous_connections_all_succeed():
    async with start_server() as (server, address, _):
        with contextlib.ExitStack() as stack:
            pools = [
                stack.enter_context(contextlib.closing(ConnectionPool(get_credential())))
                for _ in range(CLIENT_COUNT)
            ]
            await asyncio.gather(*(pool.get(address) for pool in pools))
            assert len(server.peers) == CLIENT_COUNT
