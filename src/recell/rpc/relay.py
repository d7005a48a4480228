"""Forwards a client's bytes to a server that the client cannot reach.

The client then authenticates with that server as usual. The session is encrypted from end to end, so the
relay can neither read it nor lend it an identity.
"""

import asyncio
from collections.abc import Callable

from recell.rpc.connection import Connection
from recell.rpc.method import Method
from recell.rpc.tcp import configure_keepalive, connect_socket

# Takes the server's address. After the response, the socket carries that server's bytes.
OPEN_RELAY = Method("rpc.open_relay", str, None)


async def relay_connection(client: Connection, address: str) -> None:
    """Serve OPEN_RELAY. The caller has checked that `address` belongs to the cluster."""
    server_transport = await connect_socket(address, _Forwarder(client.transport, client.close))
    client.add_close_callback(server_transport.close)
    client.raise_if_closed()
    configure_keepalive(server_transport.get_extra_info("socket"), is_waiting=True)
    client.transport.set_protocol(_Forwarder(server_transport, client.close))


class _Forwarder(asyncio.Protocol):
    """One direction of a relay. It stops the other direction while its own socket cannot take more."""

    def __init__(self, other_transport: asyncio.Transport, on_close: Callable[[], None]) -> None:
        self._other_transport = other_transport
        self._on_close = on_close

    def data_received(self, data: bytes) -> None:
        if not self._other_transport.is_closing():
            self._other_transport.write(data)

    def pause_writing(self) -> None:
        if not self._other_transport.is_closing():
            self._other_transport.pause_reading()

    def resume_writing(self) -> None:
        if not self._other_transport.is_closing():
            self._other_transport.resume_reading()

    def connection_lost(self, exc: Exception | None) -> None:
        self._on_close()
