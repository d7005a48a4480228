"""Outgoing connections, one per address."""

import asyncio

from recell.formats.errors import AuthenticationError
from recell.rpc.address import split_address
from recell.rpc.connection import DEFAULT_TIMEOUT, Connection
from recell.rpc.credential import Credential, Role, create_tls_context
from recell.rpc.errors import ConnectionLostError, RpcTimeoutError
from recell.rpc.handlers import HandlerTable
from recell.rpc.method import Method, Request, Response

TCP_CONNECT_TIMEOUT = 3.0
HANDSHAKE_TIMEOUT = 20.0
"""Long enough for a server to work through 1,000 simultaneous handshakes."""


class ConnectionPool(HandlerTable):
    """Opens connections on demand. `register` serves the methods that servers push to this side."""

    def __init__(self, credential: Credential, server_roles: tuple[Role, ...] | None = ("store",)) -> None:
        """Accept only servers in `server_roles`. None accepts any member of the cluster, such as a worker."""
        super().__init__()
        self.credential = credential
        self._server_roles = server_roles
        self._connections: dict[str, Connection] = {}
        self._attempts: dict[str, asyncio.Task[Connection]] = {}

    async def get(self, address: str, timeout: float | None = None) -> Connection:
        """Return the open connection to `address`, connecting if there is none.

        Concurrent callers share one attempt, which continues after a caller's `timeout`. Raises
        `ClusterUnavailableError`, `AuthenticationError` or `FormatVersionError`, and never retries.
        """
        connection = self._connections.get(address)
        if connection is not None and not connection.is_closed:
            return connection
        attempt = self._attempts.get(address)
        if attempt is None:
            attempt = self._attempts[address] = asyncio.create_task(self._open_connection(address))
            attempt.add_done_callback(lambda _: self._finish_attempt(address))
        await asyncio.wait([attempt], timeout=timeout)
        if not attempt.done():
            raise RpcTimeoutError(f"{address}: no connection within {timeout:g} s")
        if attempt.cancelled():
            raise ConnectionLostError(f"{address}: connection pool closed")
        return attempt.result()

    async def call(
        self,
        address: str,
        method: Method[Request, Response],
        request: Request,
        timeout: float | None = DEFAULT_TIMEOUT,
    ) -> Response:
        """Connect if necessary and call `method`. `timeout` covers both steps."""
        loop = asyncio.get_running_loop()
        start_time = loop.time()
        connection = await self.get(address, timeout)
        remaining = None if timeout is None else max(0.0, round(timeout - (loop.time() - start_time), 3))
        return await connection.call(method, request, remaining)

    def close(self) -> None:
        """Close every connection and cancel the attempts in progress."""
        for attempt in self._attempts.values():
            attempt.cancel()
        for connection in self._connections.values():
            connection.close()
        self._connections.clear()

    def _finish_attempt(self, address: str) -> None:
        attempt = self._attempts.pop(address)
        if not attempt.cancelled() and attempt.exception() is None:
            self._connections[address] = attempt.result()

    async def _open_connection(self, address: str) -> Connection:
        host, port = split_address(address)
        create_tls_context(self.credential, False)  # Report an invalid credential to the caller.
        handshake_finished = asyncio.Event()

        def verify_server(server: Connection) -> None:
            if self._server_roles is not None and server.identity.role not in self._server_roles:
                raise AuthenticationError(f"the server's credential has the role {server.identity.role}")
            handshake_finished.set()

        connection = Connection(self.credential, self, verify_server, server_side=False)
        connection.add_close_callback(handshake_finished.set)
        try:
            async with asyncio.timeout(TCP_CONNECT_TIMEOUT):
                await asyncio.get_running_loop().create_connection(lambda: connection, host, port)
            async with asyncio.timeout(HANDSHAKE_TIMEOUT):
                await handshake_finished.wait()
        except OSError as error:
            connection.close()
            raise ConnectionLostError(f"{address}: cannot connect ({str(error) or 'timeout'})") from None
        except asyncio.CancelledError:
            connection.close()
            raise
        connection.raise_if_closed()
        return connection
