"""The order in which lanes receive workers (journal/fair-shares.md)."""

from collections import OrderedDict
from collections.abc import Hashable, Iterable, Iterator, Sequence

from recell.execution.protocol import LEASE_DURATION, GroupId
from recell.execution.queue.records import Lane, TaskSet, WorkerRecord
from recell.execution.queue.usage import Usage

# After this many seconds without a lease by their holder, calls no longer yield to the user's other lanes.
MAX_HOLDER_WAIT = 2.0


class _UserShare:
    def __init__(self) -> None:
        self.lanes: OrderedDict[Hashable, Lane] = OrderedDict()
        self.nested_lanes: dict[Lane, None] = {}

    def iterate_lanes(self, worker: WorkerRecord) -> Iterator[Lane]:
        """Yield the lanes with calls for `worker` in rotation, and last those with only other holders' calls.

        The later stages of a pipeline have short lanes, whose reservations end at once. If those had their
        turn regardless, busy workers would take each other's calls and transfer the inputs for no gain.
        """
        if nested_lanes := [lane for lane in reversed(self.nested_lanes) if lane.find_backlog(worker)]:
            yield max(nested_lanes, key=lambda lane: lane.depth)
            return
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
    """Serves the user with the lowest usage, and that user's lanes in rotation.

    Usage decays, so a user who has just arrived precedes those with long backlogs until they are level.
    A long lease cannot be taken back, so a user whose long leases fill an equal share of the slots goes last.
    A user's nested tasks precede the others, the deepest first, because each blocked parent holds a process.
    """

    # Up to this many calls of a lane's backlog count as LEASE_DURATION each, so that short lanes go first.
    MAX_CREDIT = 32
    # Hashing may put this many tasks of a small edit in one queue, however small its part of the slots.
    MIN_LONG_LEASE_COUNT = 2
    LONG_LEASE_PENALTY = 1e6
    DEFERRAL_PENALTY = 1e9

    def __init__(self) -> None:
        self.usage = Usage()
        self._shares: dict[str, _UserShare] = {}

    def __iter__(self) -> Iterator[Lane]:
        return (lane for share in self._shares.values() for lane in share.lanes.values())

    def open_lane(self, lane: Lane) -> Lane:
        """Return the open lane that has the attributes of the empty `lane`, or else open `lane`."""
        share, key = self._shares.setdefault(lane.charged_user, _UserShare()), _get_key(lane)
        if key not in share.lanes:
            share.lanes[key] = lane
            share.lanes.move_to_end(key, last=False)
            if lane.depth:
                share.nested_lanes[lane] = None
        return share.lanes[key]

    def close_lane(self, lane: Lane) -> None:
        share = self._shares[lane.charged_user]
        share.nested_lanes.pop(lane, None)
        del share.lanes[_get_key(lane)]
        if not share.lanes:
            del self._shares[lane.charged_user]

    def has_other_user(self, lane: Lane) -> bool:
        return any(user != lane.charged_user for user in self._shares)

    def get_equal_share(self, slot_count: float) -> float:
        """Return each user's part of `slot_count`. A sole user's rivals may be at other queues."""
        return slot_count / max(len(self._shares), 2)

    def find_lane(
        self, worker: WorkerRecord, slot_count: float, preferred_groups: Sequence[GroupId] = ()
    ) -> Lane | None:
        """Return the lane of the next lease of `worker`. `slot_count` is this queue's part of all slots."""
        best_lane, best_score, equal_share = None, float("inf"), self.get_equal_share(slot_count)
        for user, share in self._shares.items():
            has_full_share = self.usage.long_lease_counts[user] >= max(equal_share, self.MIN_LONG_LEASE_COUNT)
            user_score = self.usage.get_slot_seconds(user) + has_full_share * self.LONG_LEASE_PENALTY
            if user_score < best_score:
                for lane in share.iterate_lanes(worker):
                    score = user_score + min(lane.queued_count, self.MAX_CREDIT) * LEASE_DURATION
                    is_deferred = (
                        bool(preferred_groups)
                        and not lane.depth
                        and lane.queued_count > self.MAX_CREDIT
                        and lane.group.id not in preferred_groups
                    )
                    if (score := score + is_deferred * self.DEFERRAL_PENALTY) < best_score:
                        best_lane, best_score = lane, score
                    if not is_deferred:
                        break
        return best_lane

    def record_lease(self, lane: Lane, claims: Iterable[TaskSet], expected_duration: float | None) -> None:
        self.usage.start_lease(lane, claims, expected_duration)
        self._shares[lane.charged_user].lanes.move_to_end(_get_key(lane))

    def advance_time(self, elapsed: float, claims: Iterable[TaskSet], slot_count: float) -> None:
        for lane in self:
            lane.running_time = 0.0
        self.usage.advance_time(elapsed, claims, slot_count)


def _get_key(lane: Lane) -> Hashable:
    return lane.user, lane.group.id, lane.depth, lane.is_proxied, lane.can_read_keys
