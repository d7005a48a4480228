"""Detects tasks that use the global random generators or system entropy."""

import posix
import random
import sys

_PREDICTION_LENGTH = 128


class RandomUseDetector:
    """Predicts the next numbers of each global generator. A task that uses one makes the prediction fail.

    Drawing a number is far cheaper than comparing a generator's state (journal/task-processes.md).
    """

    def __init__(self) -> None:
        # `secrets` and unseeded numpy generators read entropy through this name.
        random._urandom = self._read_entropy  # type: ignore[attr-defined]
        self._reseed_generators()

    def detect_use(self) -> bool:
        """Return whether a generator was seeded or drawn from since the last call. If so, reseed all."""
        is_used = self._has_read_entropy or self._has_numpy != ("numpy.random" in sys.modules)
        for draw_number, expected_numbers in self._predictions:
            is_used |= draw_number() != expected_numbers.pop()
        if is_used or not expected_numbers:
            self._reseed_generators()
        return is_used

    def _read_entropy(self, size: int) -> bytes:
        self._has_read_entropy = True
        return posix.urandom(size)

    def _reseed_generators(self) -> None:
        """Make the global generators independent of the fork server's and of earlier tasks' seeds."""
        seed = posix.urandom(32)
        random.seed(python_seed := int.from_bytes(seed[:16]))
        self._predictions = [(random.random, [random.random() for _ in range(_PREDICTION_LENGTH)][::-1])]
        random.seed(python_seed)
        if numpy_random := sys.modules.get("numpy.random"):
            numpy_random.seed(numpy_seed := list(memoryview(seed[16:]).cast("I")))
            self._predictions.append(
                (numpy_random.random, numpy_random.random(_PREDICTION_LENGTH).tolist()[::-1])
            )
            numpy_random.seed(numpy_seed)
        self._has_read_entropy, self._has_numpy = False, "numpy.random" in sys.modules
