"""Gives each call of a function its own sample, if equal calls turn out to draw unseeded random numbers.

Equal calls have one fingerprint, and so one result. That is right unless the function is random, which is
known only once it has run. The first of the equal calls then keeps that result, and each other one is looked
up again with its rank in its fingerprint. Deterministic calls thus never depend on their position.
The draws of a subprocess cannot be observed, so a call that ran one is ranked too.
"""

import asyncio
import collections
import threading
from collections.abc import Callable, Sequence

from recell.client.task_records import list_records
from recell.formats.content import Content
from recell.formats.digest import Digest, hash_parts
from recell.formats.trace import Effects

POLL_INTERVAL = 0.02


class SampleSequence:
    """Ranks the calls of successive batches of one function. No call depends on one of a later batch.

    `count_earlier_calls` returns how many ranks of a fingerprint are already taken.
    """

    def __init__(self, count_earlier_calls: Callable[[Digest], int] = lambda fingerprint: 0) -> None:
        self._count_earlier_calls = count_earlier_calls
        self._batches: collections.deque[SampleRanks] = collections.deque()
        self._counts: collections.Counter[Digest] = collections.Counter()
        self._lock = threading.Lock()

    def add_batch(self, fingerprints: list[Digest], results: Sequence[Content | None]) -> "SampleRanks":
        with self._lock:
            while self._batches and self._batches[0].is_deterministic():
                self._batches.popleft()
            self._batches.append(batch := SampleRanks(self, fingerprints, results))
        return batch

    def extend_ranks(self) -> None:
        with self._lock:
            while self._batches and self._batches[0].extend_ranks(self._take_rank):
                self._batches.popleft()

    def _take_rank(self, fingerprint: Digest) -> int:
        self._counts[fingerprint] += 1
        return self._count_earlier_calls(fingerprint) + self._counts[fingerprint] - 1


class SampleRanks:
    """Ranks the calls of one batch of `sequence`, whose columns are `fingerprints` and `results`.

    `random_indices` are the calls that drew numbers, and `has_samples` says that any call may have.
    `is_uncounted` says that their cell ended too early to record a draw (dask/sample_counts.py).
    """

    def __init__(
        self, sequence: SampleSequence, fingerprints: list[Digest], results: Sequence[Content | None]
    ) -> None:
        self.random_indices: set[int] = set()
        self.has_samples = self.is_uncounted = False
        self._sequence, self._fingerprints, self._results = sequence, fingerprints, results
        self._ranks: list[int] = []
        self._unranked_fingerprints: dict[int, Digest] = {}
        self._ranked_indices: set[int] = set()

    def is_deterministic(self) -> bool:
        return None not in reversed(self._results) and not self.has_samples

    def accept_result(self, index: int, is_random: bool, effects: Effects | None) -> bool:
        """Return whether the call `index` is known to share no sample with the result that it found."""
        if not (is_random or (effects and has_run_subprocess(effects.stderr))):
            return True
        self.has_samples = True
        self.random_indices.update([index] * is_random)
        self._sequence.extend_ranks()
        return index in self._ranked_indices or (index < len(self._ranks) and not self._ranks[index])

    async def rank_calls(self, indices: Sequence[int]) -> None:
        """Wait until the calls before `indices` have fingerprints, so that timing decides no rank."""
        while len(self._ranks) <= max(indices):
            await asyncio.sleep(POLL_INTERVAL)
            self._sequence.extend_ranks()
        self._ranked_indices.update(indices)

    def add_rank(self, index: int, fingerprint: Digest) -> Digest:
        """Return the fingerprint of the call `index`, given that of its function and arguments."""
        rank = self._ranks[index] if index in self._ranked_indices else 0
        return hash_parts(fingerprint, b"%d" % rank) if rank else fingerprint

    def get_unranked_fingerprint(self, index: int) -> Digest:
        return self._unranked_fingerprints.get(index, self._fingerprints[index])

    def extend_ranks(self, take_rank: Callable[[Digest], int]) -> bool:
        """Rank the next calls. Return whether all are ranked."""
        for index in range(len(self._ranks), len(self._results)):
            fingerprint = self._fingerprints[index]
            if not fingerprint and self._results[index] is None:
                return False
            self._unranked_fingerprints[index] = fingerprint
            self._ranks.append(take_rank(fingerprint))
        return True


def has_run_subprocess(stderr: str) -> bool:
    """Return whether the task with this `stderr` waited for a child process."""
    return bool(list_records("subprocess", stderr))
