"""The disk mark at which a node stopped gracefully. A disk that has reached it needs no partner to join."""

import asyncio
import logging

import msgspec

from recell.cluster.coordinator import Coordinator
from recell.cluster.replication.disk_marks import DiskMarks
from recell.cluster.replication.messages import StopMark
from recell.cluster.replication.tracker import PlacementTracker
from recell.formats.errors import ClusterUnavailableError

SAVE_TIMEOUT = 1.0

_KEY_PREFIX = "replication/stop-marks/"
_RETRY_DELAY = 0.5

_logger = logging.getLogger(__name__)


class StopMarks:
    """The coordinator keeps the mark, because an old copy of the disk would have an old one."""

    def __init__(self, tracker: PlacementTracker, coordinator: Coordinator, marks: DiskMarks) -> None:
        self.last_mark: StopMark | None = None
        self._tracker = tracker
        self._coordinator = coordinator
        self._marks = marks
        self._key = _KEY_PREFIX + tracker.node_id

    async def load_mark(self) -> None:
        while len(self._tracker.placement.members) > 1 and not self._tracker.has_joined:
            try:
                encoded = (await self._coordinator.read(self._key)).get_value(self._key)
            except ClusterUnavailableError:
                await asyncio.sleep(_RETRY_DELAY)
            else:
                self.last_mark = msgspec.msgpack.decode(encoded, type=StopMark) if encoded else None
                return

    async def save_mark(self) -> None:
        """Afterwards this process takes part in no commit, and must exit."""
        if not self._tracker.is_member or self._tracker.placement.replica_count == 1:
            return
        encoded = msgspec.msgpack.encode(StopMark(self._tracker.member.boot_id, self._marks.freeze_mark()))
        try:
            async with asyncio.timeout(SAVE_TIMEOUT):
                await self._coordinator.transact({}, {self._key: encoded})
        except (ClusterUnavailableError, TimeoutError):
            _logger.warning("the coordinator is unavailable, so the next start of this node needs a partner")
