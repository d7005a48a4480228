"""Finds the sessions whose clients have stopped renewing them, without comparing clocks."""

import asyncio
import contextlib

import msgspec

from recell.cluster.catalog_messages import SESSION_TIMEOUT
from recell.cluster.catalog_tables import SESSIONS
from recell.cluster.coordinator import Coordinator
from recell.cluster.gc.client import COLLECTOR_NAME
from recell.cluster.store_service import StoreService
from recell.formats.errors import ClusterUnavailableError

POLL_INTERVAL = 5.0


class SessionMonitor:
    """Flags a session whose revision stays the same for SESSION_TIMEOUT. The next GC cycle removes it.

    It counts successful polls, so neither a pause of this node nor a coordinator outage adds to the time.
    """

    def __init__(self, store: StoreService, coordinator: Coordinator) -> None:
        self._store = store
        self._coordinator = coordinator
        self._poll_counts: dict[tuple[str, int], int] = {}

    async def run(self) -> None:
        while True:
            await asyncio.sleep(POLL_INTERVAL)
            if self._store.is_primary(COLLECTOR_NAME):
                with contextlib.suppress(ClusterUnavailableError):
                    await self._flag_expired_sessions()

    async def _flag_expired_sessions(self) -> None:
        snapshot = await self._coordinator.read(SESSIONS.prefix)
        sessions = SESSIONS.get_records(snapshot)
        versions = [(key, snapshot.get_revision(key)) for key in sessions if not sessions[key].is_expired]
        self._poll_counts = {version: self._poll_counts.get(version, 0) + 1 for version in versions}
        for (key, revision), poll_count in self._poll_counts.items():
            if poll_count > SESSION_TIMEOUT / POLL_INTERVAL:
                expired = msgspec.structs.replace(sessions[key], is_expired=True)
                await self._coordinator.transact({key: revision}, {key: msgspec.msgpack.encode(expired)})
