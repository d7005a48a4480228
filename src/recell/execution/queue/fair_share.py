"""The order in which lanes receive workers."""

from collections import OrderedDict
from collections.abc import Iterator, Sequence

from recell.execution.protocol import EncodedGroup, GroupId
from recell.execution.queue.records import Lane, WorkerRecord

# After this many seconds without a lease by their holder, calls no longer yield to the user's other lanes.
MAX_HOLDER_WAIT = 2.0


class _UserShare:
    def __init__(self) -> None:
        self.lanes: OrderedDict[tuple[GroupId, int, bool, bool], Lane] = OrderedDict()
        self.lease_count = 0.0

    def iterate_lanes(self, worker: WorkerRecord) -> Iterator[Lane]:
        """Yield the lanes with calls for `worker` in rotation, and last those with only other holders' calls.

        The later stages of a pipeline have short lanes, whose reservations end at once. If those had their
        turn regardless, busy workers would take each other's calls and transfer the inputs for no gain.
        """
        foreign_lanes = []
        for lane in self.lanes.values():
            if (backlog := lane.find_backlog(worker)) is None:
                continue
            if backlog.holder and backlog.holder is not worker and backlog.wait_time < MAX_HOLDER_WAIT:
                foreign_lanes.append(lane)
            else:
                yield lane
        yield from foreign_lanes


class FairShare:
    """Serves the user with the fewest recent leases, and that user's lanes in rotation.

    Lease counts decay exponentially. A user who has just arrived therefore precedes those with long
    backlogs until the counts are level, and afterwards all users receive leases at the same rate.
    Nested tasks precede all others, the deepest first, because each blocked parent holds a process.
    """

    HALF_LIFE = 10.0
    # A lane's backlog counts as leases, up to this many, so that short lanes go first.
    MAX_CREDIT = 32
    DEFERRAL_PENALTY = 1e9

    def __init__(self) -> None:
        self._shares: dict[str, _UserShare] = {}
        self._nested_lanes: dict[Lane, None] = {}

    def __iter__(self) -> Iterator[Lane]:
        return (lane for share in self._shares.values() for lane in share.lanes.values())

    def open_lane(
        self, user: str, group: EncodedGroup, depth: int, is_proxied: bool, can_read_keys: bool
    ) -> Lane:
        """Return the lane with these attributes, creating it if necessary."""
        lanes, key = (
            self._shares.setdefault(user, _UserShare()).lanes,
            (group.id, depth, is_proxied, can_read_keys),
        )
        if key not in lanes:
            lanes[key] = Lane(user, group, depth, is_proxied, can_read_keys)
            lanes.move_to_end(key, last=False)
        if depth:
            self._nested_lanes[lanes[key]] = None
        return lanes[key]

    def close_lane(self, lane: Lane) -> None:
        self._nested_lanes.pop(lane, None)
        del self._shares[lane.user].lanes[lane.group.id, lane.depth, lane.is_proxied, lane.can_read_keys]

    def find_lane(self, worker: WorkerRecord, preferred_groups: Sequence[GroupId] = ()) -> Lane | None:
        """Return the lane from which `worker` should receive its next lease."""
        if nested_lanes := [lane for lane in reversed(self._nested_lanes) if lane.find_backlog(worker)]:
            return max(nested_lanes, key=lambda lane: lane.depth)
        best_lane, best_count = None, float("inf")
        for share in self._shares.values():
            if share.lease_count < best_count:
                for lane in share.iterate_lanes(worker):
                    count = share.lease_count + min(lane.queued_count, self.MAX_CREDIT)
                    is_deferred = (
                        bool(preferred_groups)
                        and lane.queued_count > self.MAX_CREDIT
                        and lane.group.id not in preferred_groups
                    )
                    if (count := count + is_deferred * self.DEFERRAL_PENALTY) < best_count:
                        best_lane, best_count = lane, count
                    if not is_deferred:
                        break
        return best_lane

    def record_lease(self, lane: Lane) -> None:
        share = self._shares[lane.user]
        share.lease_count += 1
        share.lanes.move_to_end((lane.group.id, lane.depth, lane.is_proxied, lane.can_read_keys))

    def advance_time(self, elapsed: float) -> None:
        for user, share in list(self._shares.items()):
            share.lease_count *= 0.5 ** (elapsed / self.HALF_LIFE)
            if not share.lanes and share.lease_count < 0.01:
                del self._shares[user]
