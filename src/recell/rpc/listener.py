"""Listening sockets whose backlog is emptied in batches.

uvloop accepts one connection per iteration. Behind a thousand clients, a store node's connection would wait
in the backlog for longer than failure detection allows (journal/connection-storms.md).
"""

import asyncio
import contextlib
import errno
import logging
import os
import resource
import socket
from collections.abc import Callable

from recell.rpc.background import BackgroundTasks

BACKLOG = 4096
ACCEPT_BATCH_SIZE = 128
ACCEPT_RETRY_DELAY = 0.5
# Accepted connections leave this fraction of the descriptor limit to files and outgoing connections.
RESERVED_DESCRIPTOR_FRACTION = 0.25
MAX_RESERVED_DESCRIPTORS = 512

_logger = logging.getLogger(__name__)


class Listener:
    def __init__(self, create_protocol: Callable[[], asyncio.BaseProtocol]) -> None:
        self._create_protocol = create_protocol
        self._sockets: list[socket.socket] = []
        self._background = BackgroundTasks()

    async def bind(self, host: str, port: int) -> int:
        """Return the bound port, or raise OSError. Connections are refused until `start_listening`."""
        self._loop = asyncio.get_running_loop()
        server = await self._loop.create_server(
            asyncio.Protocol, host, port, reuse_address=port != 0, start_serving=False
        )
        with contextlib.closing(server):
            self._sockets = [item.dup() for item in server.sockets]
        return int(self._sockets[0].getsockname()[1])

    def start_listening(self) -> None:
        for listening_socket in self._sockets:
            listening_socket.setblocking(False)
            listening_socket.listen(BACKLOG)
            self._add_reader(listening_socket)

    def close(self) -> None:
        """Also close the accepted connections that have no protocol yet."""
        while self._sockets:
            self._loop.remove_reader(self._sockets[-1].fileno())
            self._sockets.pop().close()

    def _add_reader(self, listening_socket: socket.socket) -> None:
        if listening_socket in self._sockets:
            self._loop.add_reader(listening_socket.fileno(), self._accept_batch, listening_socket)

    def _accept_batch(self, listening_socket: socket.socket) -> None:
        for _ in range(ACCEPT_BATCH_SIZE):
            try:
                _check_free_descriptors(listening_socket)
                accepted_socket, _ = listening_socket.accept()
            except (BlockingIOError, ConnectionAbortedError):
                return
            except OSError as error:
                _logger.warning("cannot accept a connection: %s", error)
                self._loop.remove_reader(listening_socket.fileno())
                self._loop.call_later(ACCEPT_RETRY_DELAY, self._add_reader, listening_socket)
                return
            self._background.start_task(self._attach_protocol(accepted_socket))

    async def _attach_protocol(self, accepted_socket: socket.socket) -> None:
        with contextlib.ExitStack() as stack, contextlib.suppress(OSError):
            stack.enter_context(accepted_socket)
            if self._sockets:
                accepted_socket.getpeername()  # Raises if the client has reset the connection.
                accepted_socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                stack.pop_all()
                await self._loop.connect_accepted_socket(self._create_protocol, accepted_socket)


def _check_free_descriptors(listening_socket: socket.socket) -> None:
    """Raise OSError if only reserved descriptors are free. A new descriptor gets the lowest free number."""
    limit, _ = resource.getrlimit(resource.RLIMIT_NOFILE)
    os.close(lowest_free := os.dup(listening_socket.fileno()))
    if 0 < limit <= lowest_free + min(MAX_RESERVED_DESCRIPTORS, RESERVED_DESCRIPTOR_FRACTION * limit):
        raise OSError(errno.EMFILE, f"{lowest_free} of {limit} descriptors are in use; raise `ulimit -Hn`")
