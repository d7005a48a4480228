"""The epoch stamps that order a primary's confirmations against GC's deletions."""

import array
import collections
from collections.abc import Callable, Collection

import msgspec

from recell.formats.entry import Entry
from recell.formats.errors import SessionExpiredError

GC_STATE_KEY = "gc/state"
# The epoch of a request outside any session. It is never refused, and protects nothing from later cycles.
NO_SESSION_EPOCH = 0
MAX_STAMP_COUNT = 250_000
_SLOT_BYTES = 3


class GcState(msgspec.Struct, frozen=True):
    """`epoch` counts GC cycles and placements. `horizon` is the last cycle's lowest session epoch.

    `is_placement_epoch` is set if the transaction that began `epoch` also published the placement. A node
    that knows `epoch` then knows that placement, so the stamps of all former primaries are below `epoch`.
    `cycle_epoch` is the epoch that the last cycle or fsck began. Nodes refuse the steps of any other.
    """

    epoch: int = 1
    horizon: int = 1
    is_placement_epoch: bool = False
    cycle_epoch: int = 0


def decode_gc_state(value: bytes | None) -> GcState:
    """Decode the coordinator's value at GC_STATE_KEY, which is absent before the first cycle."""
    return GcState() if value is None else msgspec.msgpack.decode(value, type=GcState)


class GcGuard:
    """Remembers, in memory only, the highest epoch at which each index key or blob digest was used.

    Every object counts as stamped with at least the floor epoch of its partition. That covers the stamps lost
    in a restart or held by a former primary. Beyond MAX_STAMP_COUNT, stamps move to a fixed array of slots
    that names share. Both can only overestimate a stamp, which is safe.
    """

    def __init__(self) -> None:
        self.state = GcState(epoch=0, horizon=0)
        self.deletion_barriers: list[Callable[[list[Entry]], None]] = []
        """One for each running GC cycle. They receive every entry that a client removes from a key."""
        self.promotion_counts: collections.Counter[int] = collections.Counter()
        """By partition index. It rises whenever another node may have been the primary in between."""
        self._floor = 0
        self._partition_floors: dict[int, int] = {}
        self._stamps: dict[int, set[bytes]] = {}
        self._slots = array.array("I")

    def observe(self, state: GcState, *, promoted: Collection[int] = ()) -> None:
        """Adopt `state` from the snapshot that also made this node the primary of the `promoted` indexes."""
        self.promotion_counts.update(promoted)
        if not self._floor:
            self._floor = state.epoch
        for index in promoted:
            floor = state.epoch - 1 if state.is_placement_epoch else state.epoch
            self._partition_floors[index] = max(self._partition_floors.get(index, 0), floor)
        if (state.epoch, state.horizon) > (self.state.epoch, self.state.horizon):
            self.state = state
            self._stamps = {epoch: names for epoch, names in self._stamps.items() if epoch >= state.horizon}

    def check_epoch(self, epoch: int) -> None:
        """Raise SessionExpiredError if GC may have deleted what a session of `epoch` confirmed."""
        if NO_SESSION_EPOCH < epoch < self.state.horizon:
            raise SessionExpiredError(f"Session epoch {epoch} is below the GC horizon {self.state.horizon}")

    def stamp(self, names: Collection[bytes], epoch: int) -> None:
        """Protect the keys or digests in `names` while a session of `epoch` or lower is registered.

        `epoch` must not exceed `state.epoch`.
        """
        self.check_epoch(epoch)
        if self._slots:
            self._stamp_slots(names)
            return
        self._stamps.setdefault(epoch or self.state.epoch, set()).update(names)
        if sum(map(len, self._stamps.values())) > MAX_STAMP_COUNT:
            self._slots = array.array("I", [0]) * 256**_SLOT_BYTES
            while self._stamps:
                self._stamp_slots(self._stamps.popitem()[1])

    def get_floor(self, index: int) -> int:
        return max(self._floor, self._partition_floors.get(index, 0))

    def select_unstamped(self, index: int, names: Collection[bytes], horizon: int) -> set[bytes]:
        """Return the `names` of partition `index` that are stamped below `horizon`.

        The caller deletes them before it yields. Nothing is returned for an outdated `horizon`, whose stamps
        are forgotten.
        """
        if horizon <= self.get_floor(index) or horizon < self.state.horizon:
            return set()
        unstamped = set(names)
        for epoch, stamped in self._stamps.items():
            if epoch >= horizon:
                unstamped = unstamped - stamped
        if self._slots:
            pairs = zip(unstamped, _get_slot_indexes(unstamped), strict=True)
            return {name for name, index in pairs if self._slots[index] < horizon}
        return unstamped

    def _stamp_slots(self, names: Collection[bytes]) -> None:
        slots, epoch = self._slots, self.state.epoch
        for index in _get_slot_indexes(names):
            slots[index] = epoch


def _get_slot_indexes(names: Collection[bytes]) -> list[int]:
    return list(map(int.from_bytes, [name[-_SLOT_BYTES:] for name in names]))
