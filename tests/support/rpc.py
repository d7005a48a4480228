"""Credentials and in-process servers for tests of RPC services."""

import contextlib
import functools
from collections.abc import AsyncIterator, Callable, Coroutine
from typing import Any

import uvloop

from recell.cluster.credentials import Authority, create_authority
from recell.rpc.budget import MemoryBudget
from recell.rpc.credential import Credential, Role
from recell.rpc.pool import ConnectionPool
from recell.rpc.server import Server


def run_async(test: Callable[..., Coroutine[Any, Any, None]]) -> Callable[..., None]:
    """Decorate an `async` test so that it runs on a new event loop."""

    @functools.wraps(test)
    def run_test(*arguments: Any, **fixtures: Any) -> None:
        uvloop.run(test(*arguments, **fixtures))

    return run_test


@functools.cache
def get_authority() -> Authority:
    return create_authority("test")


@functools.cache
def get_credential(user: str = "alice", role: Role = "user") -> Credential:
    return get_authority().issue_credential(user, role)


@contextlib.asynccontextmanager
async def start_server(
    budget: MemoryBudget | None = None,
) -> AsyncIterator[tuple[Server, str, ConnectionPool]]:
    """Yield a listening store server, its address and a pool with the credential of user alice."""
    server = Server(get_credential("store-0", "store"), budget)
    pool = ConnectionPool(get_credential())
    try:
        yield server, await server.start("127.0.0.1:0"), pool
    finally:
        pool.close()
        server.close()
