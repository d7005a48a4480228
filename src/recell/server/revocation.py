"""The list of revoked certificates. The coordinator holds it, and every store node polls it."""

import asyncio
import contextlib
from collections.abc import Awaitable, Callable

from recell.cluster.coordinator import Coordinator
from recell.formats.errors import ClusterUnavailableError
from recell.rpc.connection import Connection
from recell.rpc.method import Method
from recell.rpc.server import Server
from recell.server.coordinator_guard import REVOCATION_PREFIX

REVOKE_SERIALS = Method("credentials.revoke", list[str], None)
LIST_REVOKED_SERIALS = Method("credentials.list_revoked", None, list[str])

POLL_INTERVAL = 2.0


class RevocationService:
    def __init__(self, coordinator: Coordinator, update_backup: Callable[[], Awaitable[None]]) -> None:
        self._update_backup = update_backup
        self._coordinator = coordinator

    def register(self, server: Server) -> None:
        self._server = server
        server.register(REVOKE_SERIALS, self._revoke_serials, roles=["admin"])
        server.register(LIST_REVOKED_SERIALS, lambda request, peer: self.load_serials(), roles=["admin"])

    async def run(self) -> None:
        while True:
            await asyncio.sleep(POLL_INTERVAL)
            with contextlib.suppress(ClusterUnavailableError):
                await self.load_serials()

    async def load_serials(self) -> list[str]:
        """Read the list, enforce it and return it. A store node does this before it listens."""
        serials = list((await self._coordinator.read(REVOCATION_PREFIX)).select_prefix(REVOCATION_PREFIX))
        self._server.revoke_serials(serials)
        return serials

    async def _revoke_serials(self, serials: list[str], peer: Connection) -> None:
        for serial in sorted(set(serials) - set(await self.load_serials())):
            await self._coordinator.transact({}, {REVOCATION_PREFIX + serial: peer.identity.user.encode()})
        await self.load_serials()
        await self._update_backup()
