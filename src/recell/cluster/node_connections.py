"""Calls to store nodes that fail as soon as the node is declared down."""

from recell.cluster.forwarding import Forwarder
from recell.rpc.connection import DEFAULT_TIMEOUT, Connection
from recell.rpc.method import Method, Request, Response
from recell.rpc.pool import ConnectionPool

# The attempt to connect continues after this timeout, so a slow handshake costs only a retry.
CONNECT_TIMEOUT = 1.0


class NodeConnections:
    """A paused or partitioned node keeps its connections open, so calls to it would time out slowly.

    A `forwarder` takes the small requests to nodes without a connection.
    """

    def __init__(self, pool: ConnectionPool) -> None:
        self.forwarder: Forwarder | None = None
        self._pool = pool
        self._connections: dict[str, Connection] = {}

    async def get_connection(self, address: str) -> Connection:
        connection = self._connections[address] = await self._pool.get(address, CONNECT_TIMEOUT)
        return connection

    async def call(
        self,
        address: str,
        method: Method[Request, Response],
        request: Request,
        timeout: float | None = DEFAULT_TIMEOUT,
    ) -> Response:
        forwarder = None if address in self._connections else self.forwarder
        if response := forwarder and forwarder.forward_request(address, method, request):
            return await response
        connection = await self.get_connection(address)
        return await connection.call(method, request, timeout)

    def disconnect(self, address: str) -> None:
        """Fail the pending calls to `address`. If that node returns, it need not repeat every handshake."""
        if connection := self._connections.pop(address, None):
            connection.reset()

    def close(self) -> None:
        self._pool.close()
