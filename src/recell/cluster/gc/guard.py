"""The epoch stamps that order a primary's confirmations against GC's deletions."""

import collections
import dataclasses
from collections.abc import Callable, Collection

import msgspec

from recell.cluster.gc.stamp_slots import StampSlots
from recell.cluster.placement import NodeId, Placement
from recell.formats.entry import Entry
from recell.formats.errors import SessionExpiredError

GC_STATE_KEY = "gc/state"
# The epoch of a request outside any session. It is never refused, and protects nothing from later cycles.
NO_SESSION_EPOCH = 0
MAX_STAMP_COUNT = 250_000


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


@dataclasses.dataclass
class StampCoverage:
    """This process was a replica of a partition in all placements from `first_version` to `last_version`.

    It has every stamp above the epoch `floor` that the partition's primaries made up to `last_version`.
    """

    first_version: int
    last_version: int
    floor: int
    is_transferred: bool = False
    """Whether the other holders have been asked for the stamps from before `first_version`."""


class StampPage(msgspec.Struct):
    """The stamps above `floor` of the digest prefixes up to `end_prefix`, as `names` by epoch or `slots`."""

    floor: int
    end_prefix: int
    names: dict[int, list[bytes]] = {}
    slots: bytes = b""


class GcGuard:
    """Remembers, in memory only, the highest epoch at which each index key or blob digest was used.

    Every replica has a stamp before its request is answered. An object also counts as stamped with the floor
    of its partition, which covers the stamps that this node has missed. Beyond MAX_STAMP_COUNT, stamps move
    to slots that names share. Both can only overestimate a stamp, which is safe.
    """

    def __init__(self) -> None:
        self.state = GcState(epoch=0, horizon=0)
        self.deletion_barriers: list[Callable[[list[Entry]], None]] = []
        """One for each running GC cycle. They receive every entry that a client removes from a key."""
        self.promotion_counts: collections.Counter[int] = collections.Counter()
        """By partition index. It rises whenever another node may have been the primary in between."""
        self.coverages: dict[int, StampCoverage] = {}
        self._previous_epoch = 0
        self._held_fraction = 1.0
        self._stamps: dict[int, set[bytes]] = {}
        self._slots: StampSlots | None = None

    def observe(self, state: GcState, *, promoted: Collection[int] = ()) -> None:
        """Adopt `state` from the snapshot that also made this node the primary of the `promoted` indexes."""
        self._previous_epoch = state.epoch - 1 if state.is_placement_epoch else state.epoch
        self.promotion_counts.update(promoted)
        if (state.epoch, state.horizon) > (self.state.epoch, self.state.horizon):
            self.state = state
            self._stamps = {epoch: names for epoch, names in self._stamps.items() if epoch >= state.horizon}

    def update_coverages(self, placement: Placement, node_id: NodeId) -> None:
        """Call this after `observe`, if the snapshot's `placement` lists this process as `node_id`."""
        held_count = 0
        for index, partition in enumerate(placement.partitions):
            if node_id not in partition.replica_epochs and node_id not in partition.replicas:
                continue
            held_count += 1
            coverage = self.coverages.get(index)
            if coverage and partition.replica_epochs.get(node_id, partition.epoch) <= coverage.last_version:
                coverage.last_version = placement.version
            else:
                floor = max(self._previous_epoch, coverage.floor if coverage else 0)
                self.coverages[index] = StampCoverage(partition.epoch, placement.version, floor)
        self._held_fraction = held_count / len(placement.partitions) or self._held_fraction

    def check_epoch(self, epoch: int) -> None:
        """Raise SessionExpiredError if GC may have deleted what a session of `epoch` confirmed."""
        if NO_SESSION_EPOCH < epoch < self.state.horizon:
            raise SessionExpiredError(f"Session epoch {epoch} is below the GC horizon {self.state.horizon}")

    def stamp(self, names: Collection[bytes], epoch: int) -> None:
        """Protect the keys or digests in `names` while a session of `epoch` or lower is registered."""
        self.check_epoch(epoch)
        self.add_stamps(names, epoch or self.state.epoch)

    def add_stamps(self, names: Collection[bytes], epoch: int) -> None:
        """As `stamp`, for stamps that a primary has accepted. This node may not know `epoch` yet."""
        if self._slots:
            self._slots.raise_stamps(names, epoch)
            return
        self._stamps.setdefault(epoch, set()).update(names)
        if sum(map(len, self._stamps.values())) > MAX_STAMP_COUNT:
            self._move_to_slots()

    def get_floor(self, index: int) -> int:
        return self.coverages[index].floor

    def select_unstamped(self, index: int, names: Collection[bytes], horizon: int) -> set[bytes]:
        """Return the `names` of partition `index` that are stamped below `horizon`.

        The caller deletes them before it yields. Nothing is returned for an outdated `horizon`, whose stamps
        are forgotten.
        """
        if horizon <= self.get_floor(index) or horizon < self.state.horizon:
            return set()
        if self._slots:
            return self._slots.select_below(names, horizon)
        unstamped = set(names)
        for epoch, stamped in self._stamps.items():
            if epoch >= horizon:
                unstamped = unstamped - stamped
        return unstamped

    def read_stamps(self, index: int, prefixes: range, first_version: int) -> StampPage | None:
        """Return a page of `prefixes`, or None if stamps from just before `first_version` may be missing."""
        coverage = self.coverages.get(index)
        if coverage is None or coverage.last_version < first_version - 1:
            return None
        floor = max(coverage.floor, self.state.horizon - 1)
        if self._slots:
            page_prefixes, slots = self._slots.read_page(prefixes)
            return StampPage(floor, page_prefixes.stop, slots=slots)
        first, last = prefixes[0].to_bytes(2), prefixes[-1].to_bytes(2)
        names = {
            epoch: [name for name in stamped if first <= name[-32:-30] <= last]
            for epoch, stamped in self._stamps.items()
        }
        return StampPage(floor, prefixes.stop, names)

    def merge_stamps(self, prefixes: range, page: StampPage) -> None:
        for epoch, names in page.names.items():
            self.add_stamps(names, epoch)
        if page.slots:
            (self._slots or self._move_to_slots()).merge_page(prefixes, page.slots)

    def _move_to_slots(self) -> StampSlots:
        self._slots = StampSlots(self._held_fraction)
        while self._stamps:
            epoch, names = self._stamps.popitem()
            self._slots.raise_stamps(names, epoch)
        return self._slots
