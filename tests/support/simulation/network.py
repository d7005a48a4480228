"""In-memory stand-ins for RPC servers, pools and connections, with TCP's behaviour under faults.

Messages are encoded and dispatched by the real methods and handler tables. A connection delivers in order.
A blocked link holds messages until it is healed, even if the sender has closed the connection or died.
"""

import asyncio
import collections
import contextlib
import inspect
import itertools
import random
from collections.abc import Callable

import msgspec

from recell.formats.errors import RecellError
from recell.rpc.connection import DEFAULT_TIMEOUT
from recell.rpc.credential import Identity
from recell.rpc.errors import ConnectionLostError, RpcTimeoutError, decode_error, encode_error
from recell.rpc.handlers import HandlerTable
from tests.support.simulation.loop import Process, get_time, schedule_event

RETRANSMISSION_INTERVAL = 0.2


class Network:
    def __init__(self, rng: random.Random) -> None:
        self.servers: dict[str, Endpoint] = {}
        self.connections: dict[SimulatedConnection, None] = {}
        self.blocked_links: set[tuple[str, str]] = set()
        """Pairs of (sending host, receiving host)."""
        self.link_delays: dict[tuple[str, str], float] = {}
        """Seconds that are added to each message, by (sending host, receiving host)."""
        self.is_held: Callable[[SimulatedConnection, bytes, bytes], bool] = lambda sender, method, body: False
        """Holds a message, and those behind it on its connection, for as long as it returns True."""
        self.handler_failures: list[Exception] = []
        self._random = rng

    def draw_latency(self) -> float:
        return self._random.uniform(0.0002, 0.002 if self._random.random() < 0.99 else 0.05)

    def is_reachable(self, host: str, other_host: str) -> bool:
        return self.blocked_links.isdisjoint([(host, other_host), (other_host, host)])

    def partition_hosts(self, hosts, other_hosts, *, one_way: bool = False) -> None:
        links = {link for link in itertools.product(hosts, other_hosts) if link[0] != link[1]}
        self.blocked_links |= links if one_way else links | {link[::-1] for link in links}

    def delay_links(self, hosts, other_hosts, delay: float) -> None:
        """Add `delay` seconds in both directions."""
        for link in itertools.product(hosts, other_hosts):
            self.link_delays[link] = self.link_delays[link[::-1]] = delay

    def heal_links(self) -> None:
        self.link_delays.clear()
        self.blocked_links.clear()

    def reset_connections(self, host: str) -> None:
        """Close both ends of every connection of `host` now. Messages in flight are lost."""
        for connection in [connection for connection in self.connections if connection.host == host]:
            connection.close()
            connection.remote.close()


class Endpoint(HandlerTable):
    """A Server (once it is in `network.servers`) or a ConnectionPool."""

    def __init__(self, network: Network, process: Process, identity: Identity) -> None:
        super().__init__()
        self.network = network
        self.process = process
        self.identity = identity
        self._connections: dict[str, SimulatedConnection] = {}

    async def get(self, address: str, timeout: float | None = None) -> "SimulatedConnection":
        if not self._is_connected(address):
            await asyncio.sleep(self.network.draw_latency())
        if not self._is_connected(address):
            if not self.network.is_reachable(self.process.host, address.partition(":")[0]):
                await asyncio.sleep(timeout or 3.0)
                raise RpcTimeoutError(f"{address}: no connection")
            server = self.network.servers.get(address)
            if server is None or not server.process.is_alive:
                raise ConnectionLostError(f"{address}: connection refused")
            local, remote = SimulatedConnection(self, server), SimulatedConnection(server, self)
            local.remote, remote.remote, local.address = remote, local, address
            self._connections[address] = local
        return self._connections[address]

    async def call(self, address: str, method, request, timeout: float | None = DEFAULT_TIMEOUT):
        return await (await self.get(address, timeout)).call(method, request, timeout)

    def close(self) -> None:
        for connection in self._connections.values():
            connection.close()

    def _is_connected(self, address: str) -> bool:
        return address in self._connections and not self._connections[address].is_closed


class SimulatedConnection:
    remote: "SimulatedConnection"
    is_awaiting_budget = False

    def __init__(self, owner: Endpoint, peer: Endpoint) -> None:
        self.host = owner.process.host
        self.address = peer.process.host
        self.identity = peer.identity
        self.is_closed = False
        self._owner = owner
        self._network = owner.network
        self._request_ids = itertools.count(1)
        self._pending_calls: dict[int, asyncio.Future] = {}
        self._close_callbacks = []
        self._in_flight = collections.deque()
        self._network.connections[self] = None

    async def call(self, method, request, timeout: float | None = DEFAULT_TIMEOUT):
        self.raise_if_closed()
        request_id = next(self._request_ids)
        future = self._pending_calls[request_id] = asyncio.get_running_loop().create_future()
        self._send_message("request", request_id, method.encoded_name, msgspec.msgpack.encode(request))
        try:
            async with asyncio.timeout(timeout):
                kind, body = await future
        except TimeoutError:
            raise RpcTimeoutError(f"{self.address}: no response to {method.name}") from None
        finally:
            del self._pending_calls[request_id]
        if kind == "error":
            raise decode_error(body)
        return method.decode_response(body)

    def notify(self, method, request) -> None:
        self._send_message("request", 0, method.encoded_name, msgspec.msgpack.encode(request))

    def defer_input(self, queue) -> None:
        """Handling a message takes no virtual time."""

    def reserve_response(self, size: int):
        return contextlib.nullcontext()

    async def drain(self) -> None:
        pass

    def add_close_callback(self, callback) -> None:
        if self.is_closed:
            self._owner.process.call_soon(callback)
        else:
            self._close_callbacks.append(callback)

    def raise_if_closed(self) -> None:
        if self.is_closed:
            raise ConnectionLostError(f"{self.address}: connection closed")

    def close(self) -> None:
        if self.is_closed:
            return
        self._send_message("close")
        self.is_closed = True
        del self._network.connections[self]
        for request_id in self._pending_calls:
            self._finish_call(request_id, "error", encode_error(ConnectionLostError("connection closed")))
        if self._owner.process.is_alive:
            for callback in self._close_callbacks:
                self._owner.process.call_soon(callback)

    reset = close

    def _send_message(
        self, kind: str, request_id: int = 0, method_name: bytes = b"", body: bytes = b""
    ) -> None:
        if not self.is_closed and (self._owner.process.is_alive or kind == "close"):
            latency = self._network.draw_latency() + self._network.link_delays.get(
                (self.host, self.remote.host), 0
            )
            self._in_flight.append((get_time() + latency, kind, request_id, method_name, body))
            if len(self._in_flight) == 1:
                schedule_event(latency, self._transmit_message)

    def _transmit_message(self) -> None:
        _, *message = self._in_flight[0]
        network = self._network
        if (self.host, self.remote.host) in network.blocked_links or network.is_held(self, *message[2:]):
            schedule_event(RETRANSMISSION_INTERVAL, self._transmit_message)
            return
        self._in_flight.popleft()
        self.remote._owner.process.call_soon(self.remote._receive_message, *message)
        if self._in_flight:
            schedule_event(max(0.0, self._in_flight[0][0] - get_time()), self._transmit_message)

    def _receive_message(self, kind: str, request_id: int, method_name: bytes, body: bytes) -> None:
        if kind == "close" or self.is_closed or not self._owner.process.is_alive:
            self.close()
        elif kind != "request":
            self._finish_call(request_id, kind, body)
        else:
            asyncio.get_running_loop().create_task(self._serve_request(request_id, method_name, body))

    def _finish_call(self, request_id: int, kind: str, body: bytes) -> None:
        future = self._pending_calls.get(request_id)
        if future is not None and not future.done():
            future.set_result((kind, body))

    async def _serve_request(self, request_id: int, method_name: bytes, body: bytes) -> None:
        try:
            response = self._owner.invoke_handler(method_name, memoryview(body), self)
            if inspect.isawaitable(response):
                response = await response
            self._send_message("response", request_id, b"", msgspec.msgpack.encode(response))
        except RecellError as error:
            self._send_message("error", request_id, b"", encode_error(error))
        except Exception as error:
            self._network.handler_failures.append(error)
