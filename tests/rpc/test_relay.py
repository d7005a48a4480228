"""A client that cannot reach one store node uses it through another."""

import asyncio
import contextlib
import ctypes
import os
import socket
import struct
import sys

import pytest

from recell.cluster.store_client import StoreClient
from recell.formats.blob import create_node, encode_blob
from recell.formats.errors import AuthenticationError, ClusterUnavailableError
from recell.rpc import pool as pool_module
from recell.rpc.errors import ConnectionLostError
from recell.rpc.method import Method
from recell.rpc.relay import OPEN_RELAY, relay_connection
from recell.rpc.tcp import connect_socket
from tests.support.rpc import run_async, start_server

GET_USER = Method("get_user", None, str)
SO_ATTACH_FILTER = 26


@pytest.fixture
def blocked_addresses(monkeypatch):
    """The addresses to which the pools of this process cannot connect."""
    addresses = set()

    async def connect_unless_blocked(address, protocol):
        if address in addresses:
            raise ConnectionLostError(f"{address}: blocked")
        return await connect_socket(address, protocol)

    monkeypatch.setattr(pool_module, "connect_socket", connect_unless_blocked)
    monkeypatch.setattr(pool_module, "RELAY_DELAY", 0.0)
    return addresses


@contextlib.asynccontextmanager
async def start_server_and_relay():
    async with start_server() as (server, address, pool), start_server() as (relay, relay_address, _):
        server.register(GET_USER, lambda request, peer: peer.identity.user)
        relay.register(OPEN_RELAY, lambda request, peer: relay_connection(peer, request))
        pool.list_relays = lambda address: [relay_address]
        yield server, address, pool, relay


def drop_incoming_packets(connection):
    return_zero = ctypes.create_string_buffer(struct.pack("HBBI", 0x06, 0, 0, 0))
    program = struct.pack("HP", 1, ctypes.addressof(return_zero))
    connection.transport.get_extra_info("socket").setsockopt(socket.SOL_SOCKET, SO_ATTACH_FILTER, program)


async def wait_until_closed(connection):
    closed = asyncio.Event()
    connection.add_close_callback(closed.set)
    await closed.wait()


@run_async
async def test_client_uses_a_store_node_that_it_cannot_reach(cluster, blocked_addresses):
    blocked_addresses.add(cluster.config.store_addresses[0])
    blobs = [encode_blob(create_node(os.urandom(1 << 20))) for _ in range(40)]
    with contextlib.closing(await StoreClient.connect(cluster.config)) as client:
        await client.put_blobs(blobs)
        assert await client.get_blobs([blob.digest for blob in blobs]) == blobs


@run_async
async def test_store_node_relays_only_to_store_nodes(cluster):
    async with start_server() as (_, address, _):
        with (
            contextlib.closing(await StoreClient.connect(cluster.config)) as client,
            pytest.raises(ClusterUnavailableError, match="not the address of a store node"),
        ):
            await client.pool.call(cluster.config.store_addresses[0], OPEN_RELAY, address)


@run_async
async def test_relayed_connection_is_encrypted_and_ends_with_its_relay(blocked_addresses):
    async with start_server_and_relay() as (server, address, pool, relay):
        blocked_addresses.add(address)
        assert await pool.call(address, GET_USER, None) == "alice"
        connections = [await pool.get(address), *server.peers]
        assert all(connection.is_encrypted for connection in connections)
        relay.close()
        await asyncio.gather(*map(wait_until_closed, connections))


@pytest.mark.skipif(sys.platform != "linux", reason="needs TCP_INFO and socket filters")
@pytest.mark.parametrize("is_expecting_push", [False, True])
@run_async
async def test_open_connection_is_relayed_when_its_packets_are_lost(monkeypatch, is_expecting_push):
    monkeypatch.setattr(pool_module, "STALL_POLL_INTERVAL", 0.03)
    async with start_server_and_relay() as (server, address, pool, relay):
        await pool.call(address, GET_USER, None)
        pool.is_expecting_push = lambda: is_expecting_push
        drop_incoming_packets(*server.peers)
        with pytest.raises(ConnectionLostError, match="connection closed"):
            await pool.call(address, GET_USER, None)
        assert await pool.call(address, GET_USER, None) == "alice"
        # A slow handshake overlaps a second attempt, whose cancellation reaches the relay a little later.
        async with asyncio.timeout(30):
            while len(relay.peers) > 1:
                await asyncio.sleep(0.01)
        assert len(relay.peers) == 1


@run_async
async def test_relay_is_released_when_the_link_works_again(blocked_addresses, monkeypatch):
    monkeypatch.setattr(pool_module, "DIRECT_RETRY_INTERVAL", 0.01)
    async with start_server_and_relay() as (_, address, pool, relay):
        blocked_addresses.add(address)
        await pool.call(address, GET_USER, None)
        blocked_addresses.clear()
        await wait_until_closed(*relay.peers)
        assert not (await pool.get(address)).is_encrypted


@run_async
async def test_relay_does_not_bypass_a_revocation_that_only_the_server_knows(blocked_addresses):
    async with start_server_and_relay() as (server, address, pool, _):
        blocked_addresses.add(address)
        await pool.call(address, GET_USER, None)
        connection = await pool.get(address)
        server.revoke_serials([peer.identity.serial for peer in server.peers])
        await wait_until_closed(connection)
        with pytest.raises((AuthenticationError, ConnectionLostError)):
            await pool.call(address, GET_USER, None)
        assert not server.peers
