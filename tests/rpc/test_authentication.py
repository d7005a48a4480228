"""Which peers a server and a client accept."""

import asyncio
import contextlib
import datetime
import ssl

import pytest
from msgspec.structs import replace

from recell.cluster.credentials import create_authority, get_serial
from recell.formats.errors import AuthenticationError, FormatVersionError, PermissionDeniedError
from recell.rpc import channel
from recell.rpc.address import split_address
from recell.rpc.method import Method
from recell.rpc.pool import ConnectionPool
from recell.rpc.server import Server
from tests.support.rpc import get_authority, get_credential, run_async, start_server

ECHO = Method("echo", bytes, bytes)


@run_async
async def test_foreign_and_expired_credentials_are_refused():
    foreign = create_authority("other").issue_credential("alice", "admin")
    expired = get_authority().issue_credential("alice", "user", lifetime=-datetime.timedelta(hours=1))
    cases = {
        "different clusters": foreign,
        "UNKNOWN_CA": replace(foreign, authority=get_authority().certificate),
        "has expired": expired,
        "not valid PEM": replace(foreign, private_key=""),
    }
    async with start_server() as (server, address, _):
        for message, credential in cases.items():
            with pytest.raises(AuthenticationError, match=message):
                await ConnectionPool(credential).get(address)
        assert not server.peers


@run_async
async def test_client_without_a_certificate_is_refused():
    context = ssl.create_default_context(cadata=get_authority().certificate)
    context.check_hostname = False
    async with start_server() as (server, address, _):
        with pytest.raises(ssl.SSLError, match="CERTIFICATE_REQUIRED"):
            reader, _writer = await asyncio.open_connection(*split_address(address), ssl=context)
            await reader.read()
        assert not server.peers


@run_async
async def test_revocation_closes_open_connections_and_refuses_new_ones():
    async with start_server() as (server, address, pool):
        requests = []
        server.register(ECHO, lambda request, peer: requests.append(request) or request)
        await pool.call(address, ECHO, b"before")
        server.revoke_serials([get_serial(pool.credential)])
        for _ in range(20):
            with pytest.raises(AuthenticationError, match="alice has been revoked"):
                await pool.call(address, ECHO, b"after")
        assert requests == [b"before"]


@run_async
async def test_method_roles_are_enforced():
    async with start_server() as (server, address, pool):
        server.register(ECHO, lambda request, peer: request, roles=["store"])
        with pytest.raises(PermissionDeniedError, match="alice has the role user"):
            await pool.call(address, ECHO, b"")


@run_async
async def test_server_with_a_user_credential_is_not_accepted_as_a_store():
    with contextlib.closing(Server(get_credential("bob"))) as server:
        address = await server.start("127.0.0.1:0")
        with pytest.raises(AuthenticationError, match="role user"):
            await ConnectionPool(get_credential()).get(address)


@run_async
async def test_loopback_traffic_through_a_relay_stays_encrypted():
    relayed = bytearray()

    async def copy_stream(reader, writer):
        with contextlib.closing(writer):
            while data := await reader.read(1 << 16):
                relayed.extend(data)
                writer.write(data)

    async def relay_connection(client_reader, client_writer):
        server_reader, server_writer = await asyncio.open_connection(*split_address(address))
        await asyncio.gather(
            copy_stream(client_reader, server_writer), copy_stream(server_reader, client_writer)
        )

    async with start_server() as (server, address, pool):
        server.register(ECHO, lambda request, peer: request)
        with contextlib.closing(await asyncio.start_server(relay_connection, "127.0.0.1", 0)) as relay:
            relay_address = f"127.0.0.1:{relay.sockets[0].getsockname()[1]}"
            assert await pool.call(relay_address, ECHO, b"confidential") == b"confidential"
    assert relayed and b"confidential" not in relayed


@pytest.mark.parametrize(
    ("server_versions", "message"), [((2, 3), "on this machine"), ((0, 0), "on the peer"), ((1, 2), None)]
)
def test_protocol_version_ranges_must_overlap(monkeypatch, server_versions, message):
    client = channel.SecureChannel(get_credential(), False, None)
    server = channel.SecureChannel(get_credential("store-0", "store"), True, None)
    with pytest.raises(FormatVersionError, match=message) if message else contextlib.nullcontext():
        while client.identity is None:
            monkeypatch.setattr(channel, "PROTOCOL_VERSIONS", (1, 1))
            client.decrypt_data(server.take_output())
            monkeypatch.setattr(channel, "PROTOCOL_VERSIONS", server_versions)
            with contextlib.suppress(FormatVersionError):
                server.decrypt_data(client.take_output())
