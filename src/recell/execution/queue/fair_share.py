"""The order in which lanes receive workers (journal/fair-shares.md)."""

import itertools
from collections import OrderedDict
from collections.abc import Collection, Hashable, Iterable, Iterator, Sequence

from recell.execution.protocol import LEASE_DURATION, GroupId
from recell.execution.queue.records import Lane, TaskSet, WorkerRecord
from recell.execution.queue.usage import Usage

# After this many seconds without a lease by their holder, calls no longer yield to the user's other lanes.
MAX_HOLDER_WAIT = 2.0
# An event examines this many lanes, divided equally among the users, but the minimum for each user.
MAX_ACTIVE_LANE_COUNT = 96
MIN_ACTIVE_LANES_PER_USER = 24


class _UserShare:
    """`lanes` and `queued_lanes` are in the order of the rotation."""

    def __init__(self) -> None:
        self.lanes: OrderedDict[Hashable, Lane] = OrderedDict()
        self.queued_lanes: OrderedDict[Lane, None] = OrderedDict()
        self.nested_lanes: dict[Lane, None] = {}
        self._sampled_lanes: list[Lane] = []
        self._unsampled_lanes: list[Lane] = []
        self._active_lanes: dict[Lane, None] = {}  # Emptied by each change of the rotation or the sample.

    def select_active_lanes(self, max_count: int) -> Collection[Lane]:
        """Return all lanes, or else the next and the latest of the rotation, and this tick's sample.

        The sample reaches a lane behind those that no worker can run. After a lease, it is among the latest.
        """
        if len(self.lanes) <= max_count:
            return self.lanes.values()
        if not self._active_lanes:
            next_lanes = itertools.islice(self.queued_lanes, max_count // 3)
            latest_lanes = itertools.islice(reversed(self.queued_lanes), max_count // 3)
            sampled_lanes = filter(self.queued_lanes.__contains__, self._sampled_lanes)
            self._active_lanes = dict.fromkeys(itertools.chain(next_lanes, sampled_lanes, latest_lanes))
        return self._active_lanes

    def move_lane(self, lane: Lane, *, is_last: bool) -> None:
        """Put `lane` at one end of `queued_lanes`, or remove it if it has no queued calls."""
        self.queued_lanes.pop(lane, None)
        self._active_lanes = {}
        if lane.queued_count:
            self.queued_lanes[lane] = None
            self.queued_lanes.move_to_end(lane, last=is_last)

    def advance_sample(self, max_count: int) -> None:
        """Sample each of `queued_lanes` in turn. Remove those that lost their calls without a lease."""
        if not self._unsampled_lanes:
            self._unsampled_lanes = list(self.queued_lanes)
        self._sampled_lanes = self._unsampled_lanes[-(max_count // 3) :]
        del self._unsampled_lanes[-(max_count // 3) :]
        self._active_lanes = {}
        for lane in self.select_active_lanes(max_count):
            if not lane.queued_count:
                self.move_lane(lane, is_last=True)

    def iterate_lanes(self, worker: WorkerRecord, max_count: int) -> Iterator[Lane]:
        """Yield the lanes with calls for `worker` in rotation, and last those with only other holders' calls.

        The later stages of a pipeline have short lanes, whose reservations end at once. If those had their
        turn regardless, busy workers would take each other's calls and transfer the inputs for no gain.
        """
        lanes = self.select_active_lanes(max_count)
        candidates = reversed(self.nested_lanes) if len(self.nested_lanes) <= max_count else lanes
        if nested_lanes := [lane for lane in candidates if lane.depth and lane.find_backlog(worker)]:
            yield max(nested_lanes, key=lambda lane: lane.depth)
            return
        foreign_lanes = []
        for lane in lanes:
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
    Iteration yields only the active lanes, so that the cost of an event does not grow with the number of maps
    (journal/limits.md). `all_lanes` has every lane.
    """

    # Up to this many calls of a lane's backlog count as LEASE_DURATION each, so that short lanes go first.
    MAX_CREDIT = 32
    # Hashing may put this many tasks of a small edit in one queue, however small its part of the slots.
    MIN_LONG_LEASE_COUNT = 2
    LONG_LEASE_PENALTY = 1e6
    DEFERRAL_PENALTY = 1e9

    def __init__(self) -> None:
        self.usage = Usage()
        self.all_lanes: dict[Lane, None] = {}
        self.timeout_lane_count = 0
        self._shares: dict[str, _UserShare] = {}
        self._lanes_by_group: dict[GroupId, dict[Lane, None]] = {}

    def __iter__(self) -> Iterator[Lane]:
        max_count = self._get_active_limit()
        return (lane for share in self._shares.values() for lane in share.select_active_lanes(max_count))

    def get_group_lanes(self, group_id: GroupId) -> Collection[Lane]:
        return self._lanes_by_group.get(group_id, ())

    def open_lane(self, lane: Lane) -> Lane:
        """Return the open lane that has the attributes of the empty `lane`, or else open `lane`."""
        share, key = self._shares.setdefault(lane.charged_user, _UserShare()), _get_key(lane)
        if key not in share.lanes:
            share.lanes[key] = lane
            share.lanes.move_to_end(key, last=False)
            self.all_lanes[lane] = self._lanes_by_group.setdefault(lane.group.id, {})[lane] = None
            self.timeout_lane_count += bool(lane.group.timeout)
            if lane.depth:
                share.nested_lanes[lane] = None
        return share.lanes[key]

    def record_queued_calls(self, lane: Lane) -> None:
        """Add `lane` to the rotation if it has queued calls. It goes first unless it has had a lease."""
        if lane not in (share := self._shares[lane.charged_user]).queued_lanes:
            share.move_lane(lane, is_last=bool(lane.worker_ids))

    def close_lane(self, lane: Lane) -> None:
        share = self._shares[lane.charged_user]
        share.nested_lanes.pop(lane, None)
        share.move_lane(lane, is_last=True)
        del share.lanes[_get_key(lane)], self.all_lanes[lane], self._lanes_by_group[lane.group.id][lane]
        self.timeout_lane_count -= bool(lane.group.timeout)
        if not self._lanes_by_group[lane.group.id]:
            del self._lanes_by_group[lane.group.id]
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
        max_count = self._get_active_limit()
        for user, share in self._shares.items():
            has_full_share = self.usage.long_lease_counts[user] >= max(equal_share, self.MIN_LONG_LEASE_COUNT)
            user_score = self.usage.get_slot_seconds(user) + has_full_share * self.LONG_LEASE_PENALTY
            if user_score < best_score:
                for lane in share.iterate_lanes(worker, max_count):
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
        share = self._shares[lane.charged_user]
        share.lanes.move_to_end(_get_key(lane))
        share.move_lane(lane, is_last=True)

    def advance_samples(self) -> None:
        """Call this at the start of a tick, so that the workers that it wakes find the same lanes."""
        for share in self._shares.values():
            share.advance_sample(self._get_active_limit())

    def advance_time(self, elapsed: float, claims: Iterable[TaskSet], slot_count: float) -> None:
        self.usage.advance_time(elapsed, claims, slot_count)

    def _get_active_limit(self) -> int:
        return max(MAX_ACTIVE_LANE_COUNT // (len(self._shares) or 1), MIN_ACTIVE_LANES_PER_USER)


def _get_key(lane: Lane) -> Hashable:
    return lane.user, lane.group.id, lane.depth, lane.is_proxied, lane.can_read_keys
