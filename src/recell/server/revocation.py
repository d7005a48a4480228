"""The list of revoked certificates. The coordinator holds it, and every store node polls it."""

import asyncio
import contextlib
from collections.abc import Awaitable, Callable

from recell.cluster.coordinator import Coordinator
from recell.cluster.credentials import get_serial
from recell.cluster.placement import decode_placement
from recell.cluster.replication.tracker import PLACEMENT_KEY
from recell.cluster.store_messages import CHANGE_MEMBER, GET_PLACEMENT, WATCH_ROUTES
from recell.formats.errors import ClusterUnavailableError
from recell.rpc.connection import Connection
from recell.rpc.credential import Credential
from recell.rpc.method import Method
from recell.rpc.server import Server
from recell.server.coordinator_guard import REVOCATION_PREFIX
from recell.server.status import LIST_STATUSES

REVOKE_SERIALS = Method("credentials.revoke", list[str], None)
LIST_REVOKED_SERIALS = Method("credentials.list_revoked", None, list[str])

POLL_INTERVAL = 2.0
_RECOVERY_POLL_INTERVAL = 0.25
# The serial number of the credential that last ran `recell cluster restore`.
_RECOVERY_SERIAL_KEY = "cluster/recovery_serial"
# What an administrator needs in order to find and remove the store nodes that a restored cluster awaits.
_RECOVERY_METHOD_NAMES = {
    CHANGE_MEMBER.name,
    GET_PLACEMENT.name,
    LIST_REVOKED_SERIALS.name,
    LIST_STATUSES.name,
    REVOKE_SERIALS.name,
}


async def authorize_recovery(coordinator: Coordinator, credential: Credential) -> None:
    """Make `credential` the only one that can administer a restored cluster while it awaits store nodes."""
    await coordinator.transact({}, {_RECOVERY_SERIAL_KEY: get_serial(credential).encode()})


class RevocationService:
    """After a restore, the list is incomplete until every store node has added its own, so clients wait."""

    def __init__(self, coordinator: Coordinator, update_backup: Callable[[], Awaitable[None]]) -> None:
        self._update_backup = update_backup
        self._coordinator = coordinator
        self._is_complete = False
        self._recovery_serial: bytes | None = None

    def register(self, server: Server) -> None:
        self._server = server
        server.check_request = self._check_recovery_request
        server.register(REVOKE_SERIALS, self._revoke_serials, roles=["admin"])
        server.register(LIST_REVOKED_SERIALS, lambda request, peer: self.load_serials(), roles=["admin"])

    def get_revoked_serials(self) -> frozenset[str]:
        return self._server.revoked_serials

    def get_metrics(self) -> dict[str, float]:
        return {"ready": self._is_complete}

    async def run(self) -> None:
        while True:
            await asyncio.sleep(POLL_INTERVAL if self._is_complete else _RECOVERY_POLL_INTERVAL)
            with contextlib.suppress(ClusterUnavailableError):
                await self.load_serials()

    async def load_serials(self) -> list[str]:
        """Read the list, enforce it and return it. A store node does this before it listens."""
        snapshot = await self._coordinator.read(
            REVOCATION_PREFIX, *([] if self._is_complete else [PLACEMENT_KEY, _RECOVERY_SERIAL_KEY])
        )
        self._recovery_serial = snapshot.get_value(_RECOVERY_SERIAL_KEY)
        serials = list(snapshot.select_prefix(REVOCATION_PREFIX))
        self._server.revoke_serials(serials)
        encoded = snapshot.get_value(PLACEMENT_KEY)
        if not (encoded and decode_placement(encoded).is_restored):
            self._is_complete, self._server.check_request = True, None
        return serials

    async def _revoke_serials(self, serials: list[str], peer: Connection) -> None:
        # A serial that is already revoked is written again, because its change may have no copy.
        for serial in sorted(set(serials)):
            await self._coordinator.transact({}, {REVOCATION_PREFIX + serial: peer.identity.user.encode()})
        await self.load_serials()
        await self._update_backup()

    def _check_recovery_request(self, method_name: str, peer: Connection) -> None:
        identity = peer.identity
        if identity.role == "store" or method_name == WATCH_ROUTES.name:
            return
        message = "the restored cluster serves once all its store nodes have started"
        if identity.role != "admin" or method_name not in _RECOVERY_METHOD_NAMES:
            message += "; see `recell cluster status`"
        elif self._recovery_serial in (None, identity.serial.encode()):
            return
        else:  # This credential may have been revoked since the backup.
            message += ", and until then accepts only the credential that last ran `recell cluster restore`"
        error = ClusterUnavailableError(message)
        peer.refuse_peer(error)  # A peer repeats its notifications only on a new connection.
        raise error
