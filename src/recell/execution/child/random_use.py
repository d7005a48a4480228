"""Detects tasks that draw unseeded random numbers, and keeps one task's seed from reaching the next.

A false positive makes Dask repeat a call whose result it could reuse, so draws after the task's own seed do
not count. Compiled code is the exception, because its seeding cannot be observed.
"""

import posix
import random
import sys
from collections.abc import Callable
from typing import Any

from recell.libraries.generators import NUMBA_GENERATORS, read_numba_states, seed_numba_generators
from recell.libraries.import_hooks import call_after_import
from recell.libraries.patching import Function, patch_function
from recell.tracing.library_state.entropy import install_entropy_hooks, take_entropy_use

_PREDICTION_LENGTH = 128


class RandomUseDetector:
    def __init__(self) -> None:
        install_entropy_hooks()
        self._detectors = [take_entropy_use, _GlobalGenerator(random, int.from_bytes).detect_use]
        call_after_import("numpy.random", self._observe_numpy)
        call_after_import("numba", lambda _: self._detectors.append(_NumbaGenerators().detect_use))
        call_after_import("dask.array.random", lambda _: self._detectors.append(_discard_dask_generators))

    def detect_use(self) -> bool:
        """Return whether unseeded numbers were drawn since the last call, and undo any seeding."""
        is_used = False
        for detect_use in self._detectors:
            is_used |= detect_use()
        return is_used

    def _observe_numpy(self, module: Any) -> None:
        self._detectors.append(
            _GlobalGenerator(module, lambda data: list(memoryview(data).cast("I"))).detect_use
        )


def _discard_dask_generators() -> bool:
    """Dask creates its global generators again from entropy, whose use is detected."""
    sys.modules["dask.array.random"]._cached_states.clear()
    return False


class _GlobalGenerator:
    """Predicts the next numbers of the generator behind `module`. A draw makes the prediction fail.

    Drawing a number is far cheaper than comparing a generator's state (journal/task-processes.md).
    """

    _is_used: bool
    _is_seeded: bool

    def __init__(self, module: Any, convert_seed: Callable[[bytes], object]) -> None:
        self._set_seed, self._draw_number, self._convert_seed = module.seed, module.random, convert_seed
        self._reseed_generator()
        patch_function(module.__name__, "seed", self._record_seed)

    def detect_use(self) -> bool:
        self._check_prediction()
        is_used = self._is_used
        if is_used or self._is_seeded or not self._expected_numbers:
            self._reseed_generator()
        return is_used

    def _record_seed(self, original: Function, *arguments: object, **keywords: object) -> None:
        self._check_prediction()
        self._is_used |= (*arguments, *keywords.values(), None)[0] is None
        self._is_seeded = True
        original(*arguments, **keywords)

    def _check_prediction(self) -> None:
        if not self._is_seeded:
            self._is_used = self._draw_number() != self._expected_numbers.pop()

    def _reseed_generator(self) -> None:
        """Make the generator independent of the fork server's and of earlier tasks' seeds."""
        self._set_seed(seed := self._convert_seed(posix.urandom(16)))
        self._expected_numbers = [self._draw_number() for _ in range(_PREDICTION_LENGTH)][::-1]
        self._set_seed(seed)
        self._is_used = self._is_seeded = False


class _NumbaGenerators:
    def __init__(self) -> None:
        self._helpers = sys.modules[NUMBA_GENERATORS]
        self._reseed_generators()

    def detect_use(self) -> bool:
        if is_used := read_numba_states(self._helpers) != self._states:
            self._reseed_generators()
        return is_used

    def _reseed_generators(self) -> None:
        seed_numba_generators(self._helpers, posix.urandom(16))
        self._states = read_numba_states(self._helpers)
