"""Outgoing connections, one per address."""

import asyncio
import contextlib
import logging
import random
from collections.abc import Callable

from recell.formats.errors import AuthenticationError, RecellError
from recell.rpc.background import BackgroundTasks, wait_for_tick
from recell.rpc.connection import DEFAULT_TIMEOUT, Connection
from recell.rpc.credential import Credential, Role, create_tls_context
from recell.rpc.errors import ConnectionLostError, RpcTimeoutError
from recell.rpc.handlers import HandlerTable
from recell.rpc.method import Method, Request, Response
from recell.rpc.relay import OPEN_RELAY
from recell.rpc.tcp import connect_socket

HANDSHAKE_TIMEOUT = 20.0
"""Long enough for a server to work through 1,000 simultaneous handshakes."""
RELAY_DELAY = 2.9
"""A link must have failed for this long before a relay replaces it. A failover takes less."""
RESET_TIMEOUT = 3.0
"""A server that has not acknowledged a reset within this time of its next use gets a new connection."""
STALL_POLL_INTERVAL = 1.0
STALL_POLL_COUNT = 3
DIRECT_RETRY_INTERVAL = 60.0

_logger = logging.getLogger(__name__)


class ConnectionPool(HandlerTable):
    """Opens connections on demand. `register` serves the methods that servers push to this side."""

    def __init__(self, credential: Credential, server_roles: tuple[Role, ...] | None = ("store",)) -> None:
        """Accept only servers in `server_roles`. None accepts any member of the cluster, such as a worker."""
        super().__init__()
        self.credential = credential
        self.list_relays: Callable[[str], list[str]] = lambda address: []
        """Returns the servers that may relay to an address that this process cannot reach."""
        self.is_expecting_push: Callable[[], bool] = lambda: True
        """Returns whether the failure of a connection with no pending call must be noticed promptly."""
        self._server_roles = server_roles
        self._failure_times: dict[str, float] = {}
        self._monitors = BackgroundTasks()
        self._stall_monitor: asyncio.Task[None] | None = None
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
            attempt = self._attempts[address] = asyncio.create_task(self._connect(address))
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
        self._monitors.cancel_tasks()
        self._stall_monitor = None
        for connection in self._connections.values():
            (connection.successor or connection).close()
        self._connections.clear()

    def _finish_attempt(self, address: str) -> None:
        attempt = self._attempts.pop(address)
        if not attempt.cancelled():
            attempt.exception()  # Every caller may have timed out.

    async def _reuse_socket(self, address: str) -> Connection | None:
        """Return the successor of a connection that was reset, which needs no handshake."""
        previous = self._connections.get(address)
        if previous is None or (connection := previous.successor) is None:
            return None
        if connection.measure_stall():  # TCP's next retransmission may be many seconds away.
            connection.close()
        try:
            async with asyncio.timeout(RESET_TIMEOUT):
                await connection.wait_for_reset()
        except TimeoutError:
            connection.close()
        if connection.is_closed:
            return None
        self._add_connection(address, connection, None)
        return connection

    async def _connect(self, address: str) -> Connection:
        if connection := await self._reuse_socket(address):
            return connection
        get_time = asyncio.get_running_loop().time
        failure_time = self._failure_times.setdefault(address, get_time())
        relay_address = None
        try:
            connection = await self._open_connection(address, None)
        except ConnectionLostError as error:
            if get_time() - failure_time < RELAY_DELAY or not (relay_address := self._choose_relay(address)):
                raise
            self._failure_times[address] = get_time()
            try:
                connection = await self._open_connection(address, relay_address)
            except RecellError:
                raise error from None
        del self._failure_times[address]
        self._add_connection(address, connection, relay_address)
        return connection

    def _add_connection(self, address: str, connection: Connection, relay_address: str | None) -> None:
        self._connections[address] = connection
        if self._stall_monitor is None:
            self._stall_monitor = self._monitors.start_task(self._monitor_stalls())
        if relay_address:
            _logger.info("%s is unreachable from this process; relaying through %s", address, relay_address)
            task = self._monitors.start_task(self._reconnect_when_reachable(address, connection))
            connection.add_close_callback(task.cancel)

    def _choose_relay(self, address: str) -> str | None:
        relays = self.list_relays(address)
        connected = [
            relay
            for relay in relays
            if (connection := self._connections.get(relay))
            and not (connection.is_closed or connection.measure_stall())
        ]
        return random.SystemRandom().choice(connected or relays) if relays else None

    async def _monitor_stalls(self) -> None:
        poll_counts: dict[tuple[str, Connection], int] = {}
        while True:
            await wait_for_tick(STALL_POLL_INTERVAL)
            is_expecting_push = self.is_expecting_push()
            poll_counts = {
                item: poll_counts.get(item, 0) + 1
                for item in self._connections.items()
                if item[1].poll_link(is_expecting_push)
            }
            for (address, connection), poll_count in poll_counts.items():
                if poll_count % STALL_POLL_COUNT == 0:
                    task = self._monitors.start_task(self._replace_stalled(address, connection))
                    connection.add_close_callback(task.cancel)

    async def _replace_stalled(self, address: str, connection: Connection) -> None:
        """Replace `connection` if a relay reaches its server while its own packets stay unanswered."""
        if relay_address := self._choose_relay(address):
            with contextlib.suppress(RecellError):
                relayed = await self._open_connection(address, relay_address)
                if connection.measure_stall() >= STALL_POLL_INTERVAL:
                    self._add_connection(address, relayed, relay_address)
                    connection.close()
                else:
                    relayed.close()

    async def _reconnect_when_reachable(self, address: str, relayed: Connection) -> None:
        while True:
            await asyncio.sleep(DIRECT_RETRY_INTERVAL)
            with contextlib.suppress(RecellError):
                self._add_connection(address, await self._open_connection(address, None), None)
                relayed.close()

    async def _connect_through_relay(self, address: str, connection: Connection, relay_address: str) -> None:
        relay = await self._open_connection(relay_address, None)
        connection.add_close_callback(relay.close)
        await relay.call(OPEN_RELAY, address, HANDSHAKE_TIMEOUT)
        relay.raise_if_closed()
        relay.transport.set_protocol(connection)
        connection.connection_made(relay.transport)
        connection.address = address

    async def _open_connection(self, address: str, relay_address: str | None) -> Connection:
        create_tls_context(self.credential, False)  # Report an invalid credential to the caller.
        handshake_finished = asyncio.Event()

        def verify_server(server: Connection) -> None:
            if self._server_roles is not None and server.identity.role not in self._server_roles:
                raise AuthenticationError(f"the server's credential has the role {server.identity.role}")
            handshake_finished.set()

        connection = Connection(self.credential, self, verify_server)
        connection.add_close_callback(handshake_finished.set)
        try:
            if relay_address:
                await self._connect_through_relay(address, connection, relay_address)
            else:
                await connect_socket(address, connection)
            async with asyncio.timeout(HANDSHAKE_TIMEOUT):
                await handshake_finished.wait()
        except TimeoutError:
            connection.close()
            raise ConnectionLostError(f"{address}: cannot connect (timeout)") from None
        except BaseException:
            connection.close()
            raise
        connection.raise_if_closed()
        return connection
