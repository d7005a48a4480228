"""Accepts authenticated connections and serves registered methods."""

import asyncio
from collections.abc import Collection

from recell.formats.errors import AuthenticationError, ClusterError
from recell.rpc.address import join_address, split_address
from recell.rpc.budget import MemoryBudget
from recell.rpc.connection import Connection
from recell.rpc.credential import Credential, create_tls_context
from recell.rpc.handlers import HandlerTable
from recell.rpc.handshake_queue import HandshakeQueue
from recell.rpc.listener import Listener

HANDSHAKE_TIMEOUT = 30.0


class Server(HandlerTable):
    """Call `register` for each method, then `await start(address)`."""

    def __init__(self, credential: Credential, budget: MemoryBudget | None = None) -> None:
        super().__init__()
        self._credential = credential
        self._budget = budget
        self.peers: set[Connection] = set()
        """The open, authenticated connections."""
        self._handshake_timers: dict[Connection, asyncio.TimerHandle] = {}
        self.revoked_serials: frozenset[str] = frozenset()
        self._handshakes = HandshakeQueue()
        self._listener = Listener(self._create_connection)

    async def start(self, address: str) -> str:
        """Listen on `address`, and return it with the bound port in place of port 0."""
        bound_address = await self.bind(address)
        await self.accept_connections()
        return bound_address

    async def bind(self, address: str) -> str:
        """The first half of `start`. Connections are refused until `accept_connections`."""
        host, port = split_address(address)
        create_tls_context(self._credential, True)  # Report an invalid credential now.
        try:
            return join_address(host, await self._listener.bind(host, port))
        except OSError as error:
            raise ClusterError(f"cannot listen on {address}: {error}") from None

    async def accept_connections(self) -> None:
        self._listener.start_listening()

    def close(self) -> None:
        """Stop listening and close every connection."""
        self._listener.close()
        for connection in [*self.peers, *self._handshake_timers]:
            connection.close()

    def revoke_serials(self, serials: Collection[str]) -> None:
        """Refuse the certificates with these serial numbers, on open connections too."""
        self.revoked_serials |= frozenset(serials)
        for peer in list(self.peers):
            try:
                self._check_revocation(peer)
            except AuthenticationError as error:
                peer.refuse_peer(error)

    def _create_connection(self) -> Connection:
        connection = Connection(self._credential, self, self._admit_peer, self._handshakes)
        loop = asyncio.get_running_loop()
        self._handshake_timers[connection] = loop.call_later(HANDSHAKE_TIMEOUT, connection.close)
        connection.add_close_callback(lambda: self._remove_connection(connection))
        return connection

    def _admit_peer(self, peer: Connection) -> None:
        if timer := self._handshake_timers.get(peer):
            self._check_revocation(peer)
            timer.cancel()
            del self._handshake_timers[peer]
        else:  # It succeeds an open connection, which a revocation would have closed.
            peer.add_close_callback(lambda: self._remove_connection(peer))
        self.peers.add(peer)
        if self._budget and peer.identity.role != "store":
            peer.limit_memory(self._budget)

    def _check_revocation(self, peer: Connection) -> None:
        if peer.identity.serial in self.revoked_serials:
            raise AuthenticationError(f"the credential of {peer.identity.user} has been revoked")

    def _remove_connection(self, connection: Connection) -> None:
        self.peers.discard(connection)
        if timer := self._handshake_timers.pop(connection, None):
            timer.cancel()
