"""The workers that are registered with a task queue."""

import random
import zlib
from collections import OrderedDict
from collections.abc import Callable, Collection, Hashable, Iterable, Iterator

from msgspec.structs import replace

from recell.execution.protocol import WorkerCondition, WorkerInfo
from recell.execution.queue.records import Exclusion, Lane, WorkerRecord
from recell.formats.cached_property import cached_property

# A queue wakes workers of other homes only while it has fewer unanswered wake-ups than this.
MAX_PENDING_WAKE_COUNT = 8
# The limit for holders of inputs. Hundreds of simultaneous pulls would delay the node's other requests.
MAX_PENDING_HOLDER_COUNT = 16
_SAMPLE_SIZE = 4


class WorkerRegistry:
    """A worker is parked from when it finds this queue empty until the queue wakes it.

    `is_home(node_id)` is true at one queue for each worker. Queues wake their home workers first, so a map
    that reaches all queues at once starts every worker with one message.
    """

    def __init__(self, generator: random.Random, is_home: Callable[[str], bool]) -> None:
        self.slot_count = 0
        self.quarantined: set[WorkerRecord] = set()
        self.pending_wakes: set[WorkerRecord] = set()
        self.unwoken_holders: OrderedDict[WorkerRecord, bool] = OrderedDict()
        """Each with whether it was parked."""
        self._pending_holders: set[WorkerRecord] = set()
        self._generator = generator
        self.is_home = is_home
        self._workers: dict[Hashable, WorkerRecord] = {}
        self._parked_home: dict[WorkerRecord, None] = {}
        self._parked_others: dict[WorkerRecord, None] = {}
        self._environments: dict[frozenset[tuple[str, str]], frozenset[tuple[str, str]]] = {}

    def __iter__(self) -> Iterator[WorkerRecord]:
        return iter(self._workers.values())

    def __len__(self) -> int:
        return len(self._workers)

    @cached_property
    def _slots(self) -> list[WorkerRecord]:
        workers = sorted(self, key=lambda worker: worker.info.node_id)
        return [worker for worker in workers for _ in range(worker.info.slot_count)]

    @cached_property
    def _fractions(self) -> dict[WorkerRecord, float]:
        # Ordered by a hash, so that a slow machine's workers have fast neighbours.
        slots = sorted(self._slots, key=lambda worker: zlib.crc32(worker.info.node_id.encode()))
        return {
            worker: (index + 1 - worker.info.slot_count / 2) / len(slots)
            for index, worker in enumerate(slots)
        }

    def get_fraction(self, worker: WorkerRecord) -> float:
        """Return the middle of the slots of `worker`, from 0 to 1, in an order that all queues share."""
        return self._fractions.get(worker, 0.0)

    def choose_worker(self, affinity_hash: int) -> WorkerRecord | None:
        """Return the worker that every queue with the same workers chooses for `affinity_hash`."""
        return self._slots[affinity_hash % len(self._slots)] if self._slots else None

    def get(self, peer: Hashable) -> WorkerRecord | None:
        return self._workers.get(peer)

    def add(self, peer: Hashable, info: WorkerInfo) -> None:
        environment = frozenset(info.environment.items())
        environment = self._environments.setdefault(environment, environment)
        if peer in self._workers:
            self._workers[peer].environment = environment
            self._workers[peer].info = replace(info, environment={})
            return
        self._workers[peer] = WorkerRecord(peer, replace(info, environment={}), environment)
        self._workers[peer].remaining_time = info.remaining_time
        self._add_slots(info.slot_count)

    def update_condition(self, peer: Hashable, condition: WorkerCondition) -> None:
        if worker := self.get(peer):
            worker.condition = condition
            (self.quarantined.add if condition.is_quarantined else self.quarantined.discard)(worker)

    def find_hosts(self, node_ids: Collection[str]) -> frozenset[str]:
        return frozenset(worker.info.host for worker in self if worker.info.node_id in node_ids)

    def needs_quarantined_workers(self, lane: Lane) -> bool:
        return bool(self.quarantined) and not any(
            worker.can_run(lane) for worker in self if worker not in self.quarantined
        )

    def remove(self, worker: WorkerRecord) -> None:
        del self._workers[worker.peer]
        worker.is_lost = True
        self.quarantined.discard(worker)
        self.unpark_worker(worker)
        self._add_slots(-worker.info.slot_count)

    def park_worker(self, worker: WorkerRecord) -> None:
        parked = self._parked_home if self.is_home(worker.info.node_id) else self._parked_others
        parked[worker] = None

    def unpark_worker(self, worker: WorkerRecord) -> None:
        """Record that `worker` is neither parked nor expected to answer a wake-up."""
        self._parked_home.pop(worker, None)
        self._parked_others.pop(worker, None)
        self.unwoken_holders.pop(worker, None)
        self.record_answer(worker)

    def is_parked(self, worker: WorkerRecord) -> bool:
        return worker in self._parked_others or worker in self._parked_home

    def is_waking(self, worker: WorkerRecord) -> bool:
        return worker.has_unanswered_wake or worker in self.unwoken_holders

    def may_be_idle(self, worker: WorkerRecord) -> bool:
        """Return whether `worker` is parked, or has had no time to answer its wake-up as a holder."""
        return self.is_parked(worker) or self.unwoken_holders.get(worker) or worker in self._pending_holders

    def has_pending_substitute(self, worker: WorkerRecord) -> bool:
        """Return whether a worker with a much smaller cache has been woken for the open calls."""
        return any(other.cached_size < worker.cached_size // 4 for other in self.pending_wakes)

    def record_answer(self, worker: WorkerRecord) -> None:
        worker.has_unanswered_wake = False
        self.pending_wakes.discard(worker)
        self._pending_holders.discard(worker)

    def expire_wakes(self) -> None:
        self.pending_wakes.clear()
        self._pending_holders.clear()

    def wake_workers(self, lane: Lane, count: int, prefers_home: bool) -> list[Hashable]:
        """Unpark up to `count` workers that can run `lane`, and return the peers to send WAKE to.

        With `prefers_home`, another worker is woken only if no wake-up is pending.
        """
        peers = self._wake_random_workers(self._parked_home, lane, count)
        pending_limit = 1 if prefers_home else MAX_PENDING_WAKE_COUNT
        other_count = min(count - len(peers), pending_limit - len(self.pending_wakes))
        return peers + self._wake_random_workers(self._parked_others, lane, other_count)

    def wake_allowed_workers(self, lane: Lane, exclusion: Exclusion, count: int) -> list[Hashable]:
        """As `wake_workers`, but only those that `exclusion` allows."""
        parked = [*self._parked_home, *self._parked_others]
        allowed = {worker: None for worker in parked if exclusion.allows(worker, lane)}
        peers = self._wake_random_workers(allowed, lane, min(count, MAX_PENDING_WAKE_COUNT))
        for peer in peers:
            self._parked_home.pop(self._workers[peer], None)
            self._parked_others.pop(self._workers[peer], None)
        return peers

    def schedule_holder_wakes(self, lane: Lane) -> None:
        """Unpark the workers that cache the inputs of calls in `lane`, for `take_holder_wakes`."""
        for holder, backlog in lane.backlogs.items():
            if holder and self.is_parked(holder):
                self.unpark_worker(holder)
                self.unwoken_holders[holder] = True
            elif holder and lane.is_proxied and not backlog.is_announced:
                self.unwoken_holders.setdefault(holder, False)
            backlog.is_announced = True

    def take_holder_wakes(self) -> list[Hashable]:
        """Return the peers of as many `unwoken_holders` as MAX_PENDING_HOLDER_COUNT allows."""
        peers = []
        while self.unwoken_holders and len(self._pending_holders) < MAX_PENDING_HOLDER_COUNT:
            holder, _ = self.unwoken_holders.popitem(last=False)
            self._pending_holders.add(holder)
            holder.has_unanswered_wake = True
            peers.append(holder.peer)
        return peers

    def choose_peers(self, lane: Lane, count: int) -> list[Hashable]:
        """Return the peers of up to `count` random workers that can run `lane`."""
        return [worker.peer for worker in self._choose_workers(self, lane, count)]

    def sample_eligible_peers(self, lane: Lane, count: int) -> list[Hashable]:
        """As `choose_peers`, but regardless of caches and of `min_depth`."""
        peers = [worker.peer for worker in self if worker.is_eligible(lane)]
        return self._generator.sample(peers, min(count, len(peers)))

    def needs_own_account(self, lane: Lane) -> bool:
        """Return whether all workers for the queued calls of `lane` can read keys that its clients cannot."""
        if lane.can_read_keys or lane.group.worker_owner or not lane.queued_count:
            return False
        if lane.group.prologue_id or lane.group.job_cluster_id:  # Its jobs run under the user's account.
            return False
        return not any(worker.accepts_submitter(lane) for worker in self) and any(
            worker.info.owner in (None, lane.user) for worker in self
        )

    def explain_blockage(self, lane: Lane) -> tuple[str, bool] | None:
        """If no worker is compatible with `lane`, return the reason and whether it is their environment."""
        if any(worker.is_compatible(lane) for worker in self) or self.needs_own_account(lane):
            return None
        candidates = [worker for worker in self if worker.accepts_submitter(lane)]
        if not candidates:
            return f"{lane.group.name} is waiting: no connected worker accepts tasks of {lane.user}", False
        if not (candidates := [worker for worker in candidates if worker.has_run_prologue(lane)]):
            return f"{lane.group.name} is waiting for a batch job that has run its job_script_prologue", False
        distinct_workers = {worker.environment: worker for worker in reversed(candidates)}.values()
        closest = min(distinct_workers, key=lambda worker: len(worker.find_mismatches(lane)))
        differences = "; ".join(
            f"{name} is {version or 'not installed'}, expected {lane.group.environment[name] or 'none'}"
            for name, version in sorted(closest.find_mismatches(lane).items())
        )
        return (
            f"No worker has the environment of {lane.group.name}. On {closest.info.node_id}, {differences}",
            True,
        )

    def _add_slots(self, count: int) -> None:
        self.slot_count += count
        vars(self).pop("_slots", None)
        vars(self).pop("_fractions", None)

    def _wake_random_workers(
        self, parked: dict[WorkerRecord, None], lane: Lane, count: int
    ) -> list[Hashable]:
        workers = self._choose_workers(parked, lane, count)
        for worker in workers:
            del parked[worker]
            worker.has_unanswered_wake = True
        self.pending_wakes.update(workers)
        return [worker.peer for worker in workers]

    def _choose_workers(self, workers: Iterable[WorkerRecord], lane: Lane, count: int) -> list[WorkerRecord]:
        """Prefer small caches, so that the workers for which routed tasks would wait stay idle."""
        candidates = list(workers) if count > 0 else []
        chosen: list[WorkerRecord] = []
        while candidates and len(chosen) < count:
            indexes = self._generator.choices(range(len(candidates)), k=_SAMPLE_SIZE)
            worker = candidates.pop(min(indexes, key=lambda index: candidates[index].cached_size))
            if worker.accepts_lane(lane):
                chosen.append(worker)
        return chosen
