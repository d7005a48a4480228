"""Gives each call of a batch its own sample, if equal calls turn out to draw unseeded random numbers.

Equal calls have one fingerprint, and so one result. That is right unless the function is random, which is
known only once it has run. The first of the equal calls then keeps that result, and each other one is looked
up again with its rank in its fingerprint. Deterministic calls thus never depend on their position.
"""

import asyncio
import collections
from collections.abc import Sequence

from recell.formats.content import Content
from recell.formats.digest import Digest, hash_parts

POLL_INTERVAL = 0.02


class SampleRanks:
    """Ranks the calls of one batch, whose columns are `fingerprints` and `results`.

    `is_uncounted` says that their cell ended too early to record a draw (dask/sample_counts.py).
    """

    def __init__(self, fingerprints: list[Digest], results: Sequence[Content | None]) -> None:
        self.random_indices: set[int] = set()
        self.is_uncounted = False
        self._fingerprints, self._results = fingerprints, results
        self._ranks: list[int] = []
        self._counts: collections.Counter[Digest] = collections.Counter()
        self._ranked_indices: set[int] = set()

    def accept_sample(self, index: int) -> bool:
        """Return whether the call `index` is known to be the only one to get the random result it found."""
        self.random_indices.add(index)
        self._extend_ranks()
        return index in self._ranked_indices or (index < len(self._ranks) and not self._ranks[index])

    async def rank_calls(self, indices: Sequence[int]) -> None:
        """Wait until the calls before `indices` have fingerprints, so that timing decides no rank."""
        while len(self._ranks) <= max(indices):
            await asyncio.sleep(POLL_INTERVAL)
            self._extend_ranks()
        self._ranked_indices.update(indices)

    def add_rank(self, index: int, fingerprint: Digest) -> Digest:
        """Return the fingerprint of the call `index`, given that of its function and arguments."""
        rank = self._ranks[index] if index in self._ranked_indices else 0
        return hash_parts(fingerprint, b"%d" % rank) if rank else fingerprint

    def _extend_ranks(self) -> None:
        for index in range(len(self._ranks), len(self._results)):
            fingerprint = self._fingerprints[index]
            if not fingerprint and self._results[index] is None:
                break
            self._ranks.append(self._counts[fingerprint])
            self._counts[fingerprint] += 1
