"""Opening TCP connections, and detecting dead links. A peer's kernel answers even if its process is busy."""

import asyncio
import socket
import struct
import sys

from recell.rpc.address import split_address
from recell.rpc.errors import ConnectionLostError

TCP_CONNECT_TIMEOUT = 3.0

# A peer that lost power sends no reset. These options close its connections after about 20 s.
_SERVER_OPTIONS = {"TCP_KEEPIDLE": 10, "TCP_KEEPINTVL": 2, "TCP_KEEPCNT": 5, "TCP_USER_TIMEOUT": 20_000}
# A client probes earlier, because it may be waiting for a message over a link that has failed.
_CLIENT_OPTIONS = _SERVER_OPTIONS | {"TCP_KEEPIDLE": 4, "TCP_KEEPINTVL": 1, "TCP_KEEPCNT": 16}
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


def enable_keepalive(connected_socket: socket.socket, server_side: bool) -> None:
    connected_socket.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)
    for name, value in (_SERVER_OPTIONS if server_side else _CLIENT_OPTIONS).items():
        if hasattr(socket, name):
            connected_socket.setsockopt(socket.IPPROTO_TCP, getattr(socket, name), value)


def measure_stall(connected_socket: socket.socket) -> float:
    """Return the seconds since the last ACK if one is overdue, and 0 otherwise or outside Linux."""
    if sys.platform != "linux":
        return 0.0
    # The methods of uvloop's socket objects duplicate the descriptor for each call.
    borrowed = socket.SocketType(connected_socket.family, socket.SOCK_STREAM, 0, connected_socket.fileno())
    try:
        info = borrowed.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, _TCP_INFO.size)
    finally:
        borrowed.detach()
    retransmission_count, probe_count, milliseconds = _TCP_INFO.unpack(info)
    return milliseconds / 1000 if retransmission_count or probe_count else 0.0
