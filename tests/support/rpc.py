"""Credentials and in-process servers for tests of RPC services."""

import contextlib
import functools
from collections.abc import AsyncIterator

from recell.cluster.credentials import Authority, create_authority
from recell.rpc.credential import Credential, Role
from recell.rpc.pool import ConnectionPool
from recell.rpc.server import Server


@functools.cache
def get_authority() -> Authority:
    return create_authority("test")


@functools.cache
def get_credential(user: str = "alice", role: Role = "user") -> Credential:
    return get_authority().issue_credential(user, role)


@contextlib.asynccontextmanager
async def start_server() -> AsyncIterator[tuple[Server, str, ConnectionPool]]:
    """Yield a listening store server, its address and a pool with the credential of user alice."""
    server = Server(get_credential("store-0", "store"))
    pool = ConnectionPool(get_credential())
    try:
        yield server, await server.start("127.0.0.1:0"), pool
    finally:
        pool.close()
        server.close()
