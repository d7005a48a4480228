"""Detects tasks that draw unseeded random numbers, from the global generators or from system entropy.

A false positive makes Dask repeat a call whose result it could reuse, so draws after the task's own seed do
not count, and neither do the names that libraries generate.
"""

import functools
import os
import posix
import random
import sys
import types
from collections.abc import Callable
from typing import Any

from recell.fingerprint.modules import is_user_module
from recell.libraries.import_hooks import call_after_import

_PREDICTION_LENGTH = 128


class RandomUseDetector:
    def __init__(self) -> None:
        self._entropy_reads: set[object] = set()
        self._generators = [_GlobalGenerator(random, int.from_bytes)]
        # `secrets` and `SystemRandom` read entropy through this name.
        random._urandom = self._read_entropy  # type: ignore[attr-defined]
        _call_before(os, "urandom", self._record_urandom)
        _call_before(random.Random, "seed", self._record_seed)
        call_after_import("numpy.random", self._instrument_numpy)

    def detect_use(self) -> bool:
        """Return whether unseeded numbers were drawn since the last call, and undo any seeding."""
        is_used = bool(self._entropy_reads)
        self._entropy_reads.clear()
        for generator in self._generators:
            is_used |= generator.detect_use()
        return is_used

    def _record_read(self, token: object = None) -> None:
        if not _is_loading():
            self._entropy_reads.add(token)

    def _read_entropy(self, size: int) -> bytes:
        self._record_read()
        return posix.urandom(size)

    def _record_urandom(self, size: int) -> None:
        if is_user_module(_find_calling_module()):
            self._record_read()

    def _record_seed(self, generator: random.Random, a: object = None, version: int = 2) -> None:
        if a is None and _find_calling_module() != "tempfile":
            self._record_read()

    def _instrument_numpy(self, module: Any) -> None:
        self._generators.append(_GlobalGenerator(module, lambda data: list(memoryview(data).cast("I"))))
        module.bit_generator.randbits = self._create_numpy_entropy

    def _create_numpy_entropy(self, bit_count: int) -> int:
        """`RandomState(seed)` reads entropy too, but releases it before it returns."""
        reads, call_site = self._entropy_reads, _locate_caller()
        self._record_read(data := posix.urandom(bit_count // 8))

        class Entropy(int):
            def __reduce__(self) -> tuple[Any, ...]:
                return int, (int(self),)

            def __del__(self) -> None:
                if _locate_caller() == call_site:
                    reads.discard(data)

        return Entropy.from_bytes(data) if data in reads else int.from_bytes(data)


class _GlobalGenerator:
    """Predicts the next numbers of the generator behind `module`. A draw makes the prediction fail.

    Drawing a number is far cheaper than comparing a generator's state (journal/task-processes.md).
    """

    _is_used: bool
    _is_seeded: bool

    def __init__(self, module: Any, convert_seed: Callable[[bytes], object]) -> None:
        self._set_seed, self._draw_number, self._convert_seed = module.seed, module.random, convert_seed
        self._reseed_generator()
        _call_before(module, "seed", self._record_seed)

    def detect_use(self) -> bool:
        self._check_prediction()
        is_used = self._is_used
        if is_used or self._is_seeded or not self._expected_numbers:
            self._reseed_generator()
        return is_used

    def _record_seed(self, *arguments: object, **keywords: object) -> None:
        self._check_prediction()
        self._is_used |= (*arguments, *keywords.values(), None)[0] is None
        self._is_seeded = True

    def _check_prediction(self) -> None:
        if not self._is_seeded:
            self._is_used = self._draw_number() != self._expected_numbers.pop()

    def _reseed_generator(self) -> None:
        """Make the generator independent of the fork server's and of earlier tasks' seeds."""
        self._set_seed(seed := self._convert_seed(posix.urandom(16)))
        self._expected_numbers = [self._draw_number() for _ in range(_PREDICTION_LENGTH)][::-1]
        self._set_seed(seed)
        self._is_used = self._is_seeded = False


def _call_before(owner: Any, name: str, callback: Callable[..., None]) -> None:
    """Make the function `name` of `owner` pass its arguments to `callback` first."""
    original = getattr(owner, name)

    @functools.wraps(original, updated=())
    def wrapper(*arguments: Any, **keywords: Any) -> Any:
        callback(*arguments, **keywords)
        return original(*arguments, **keywords)

    if isinstance(owner, types.ModuleType):
        wrapper.__module__, wrapper.__qualname__ = owner.__name__, name
    setattr(owner, name, wrapper)


def _find_calling_module() -> object:
    frame: Any = sys._getframe()
    while frame.f_back and frame.f_globals.get("__name__") in (__name__, "random", "uuid"):
        frame = frame.f_back
    return frame.f_globals.get("__name__")


def _locate_caller() -> object:
    """Identify the instruction that is executing in the caller's caller."""
    frame = sys._getframe(1).f_back
    return frame and (frame.f_code, frame.f_lasti)


def _is_loading() -> bool:
    """Return whether a module or a saved value is being loaded."""
    frame: Any = sys._getframe()
    while frame and frame.f_code.co_name not in ("_find_and_load", "decode_frames"):
        frame = frame.f_back
    return frame is not None
