"""Opening TCP connections, and detecting dead links. A peer's kernel answers even if its process is busy."""

import asyncio
import contextlib
import socket
import struct
import sys
from collections.abc import Iterator

from recell.rpc.address import split_address
from recell.rpc.errors import ConnectionLostError

TCP_CONNECT_TIMEOUT = 3.0

# A peer that lost power sends no reset. These options close its connections within 35 s.
_KEEPALIVE_OPTIONS = {"TCP_KEEPIDLE": 25, "TCP_KEEPINTVL": 1, "TCP_KEEPCNT": 16, "TCP_USER_TIMEOUT": 35_000}
# A client that waits for a message probes after this many seconds, because the link may have failed.
_WAITING_KEEPALIVE_DELAY = 4
# From Linux's struct tcp_info: unanswered retransmissions, unanswered probes, milliseconds since the last ACK
_TCP_INFO = struct.Struct("=2xBB52xI")


async def connect_socket(address: str, protocol: asyncio.BaseProtocol) -> asyncio.Transport:
    """Open a TCP connection for `protocol`, or raise ConnectionLostError."""
    loop = asyncio.get_running_loop()
    try:
        async with asyncio.timeout(TCP_CONNECT_TIMEOUT):
            return (await loop.create_connection(lambda: protocol, *split_address(address)))[0]
    except OSError as error:
        raise ConnectionLostError(f"{address}: cannot connect ({str(error) or 'timeout'})") from None


def configure_keepalive(connected_socket: socket.socket, *, is_waiting: bool) -> None:
    options = _KEEPALIVE_OPTIONS | ({"TCP_KEEPIDLE": _WAITING_KEEPALIVE_DELAY} if is_waiting else {})
    with _borrow_socket(connected_socket) as borrowed:
        borrowed.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)
        for name, value in options.items():
            if hasattr(socket, name):
                borrowed.setsockopt(socket.IPPROTO_TCP, getattr(socket, name), value)


def measure_stall(connected_socket: socket.socket) -> float:
    """Return the seconds since the last ACK if one is overdue, and 0 otherwise or outside Linux."""
    if sys.platform != "linux":
        return 0.0
    with _borrow_socket(connected_socket) as borrowed:
        info = borrowed.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, _TCP_INFO.size)
    retransmission_count, probe_count, milliseconds = _TCP_INFO.unpack(info)
    return milliseconds / 1000 if retransmission_count or probe_count else 0.0


@contextlib.contextmanager
def _borrow_socket(connected_socket: socket.socket) -> Iterator[socket.SocketType]:
    """The methods of uvloop's socket objects duplicate the descriptor for each call."""
    borrowed = socket.SocketType(connected_socket.family, socket.SOCK_STREAM, 0, connected_socket.fileno())
    try:
        yield borrowed
    finally:
        borrowed.detach()
