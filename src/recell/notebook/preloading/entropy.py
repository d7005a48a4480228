"""The entropy that imports draw in a preload server. Its forks would otherwise share those random numbers."""

import contextlib
import functools
import gc
import importlib._bootstrap
import os
import random
import sys
import traceback
from collections.abc import Callable, Iterator
from importlib.machinery import ModuleSpec
from typing import Any

from recell.formats.module_names import get_package
from recell.tracing.environment.import_contexts import observe_imports
from recell.tracing.library_state.entropy import numpy_seed_listeners

# These draw only names, of locks, keys, links, files or connections, that forks may share or that they renew.
_NAMING_MODULES = frozenset(
    {
        *("dask.delayed", "dask.utils", "donfig._lock", "rich.style", "xarray.backends.locks"),
        *("multiprocessing.process", "tempfile"),
    }
)
_FORWARDING_PACKAGES = ("random", "recell", "secrets", "uuid")


class ImportEntropy:
    """`unknown_draws` has the modules that drew entropy or samples which `renew_generators` cannot renew."""

    def __init__(self) -> None:
        self.unknown_draws: set[str] = set()
        self._seeds: set[int] = set()
        self._random_states: dict[random.Random, object] = {}
        self._bit_generators: list[Any] = []
        self._is_recording = False

    @contextlib.contextmanager
    def record_draws(self) -> Iterator[None]:
        """The entropy hooks must be installed."""
        module: Any = random
        originals = os.urandom, module._urandom, random.Random.seed
        self._random_states[module._inst], self._is_recording = random.getstate(), True
        os.urandom, module._urandom = map(self._wrap_source, originals[:2])
        module.Random.seed = self._wrap_seed(originals[2])
        bootstrap: Any = importlib._bootstrap
        load_module = bootstrap._load_unlocked
        observe_imports(self._observe_import)
        numpy_seed_listeners.append(self._seeds.add)
        try:
            yield
        finally:
            numpy_seed_listeners.remove(self._seeds.add)
            os.urandom, module._urandom, module.Random.seed = originals
            bootstrap._load_unlocked, self._is_recording = load_module, False
        self._find_bit_generators()
        self._detect_samples()

    def renew_generators(self) -> None:
        """In a fork, seed each generator again that an import created without a seed."""
        for generator in self._random_states:
            random.Random.seed(generator)
        for bit_generator in self._bit_generators:
            type(bit_generator).__init__(bit_generator)

    @contextlib.contextmanager
    def _observe_import(self, spec: ModuleSpec) -> Iterator[None]:
        is_exempt = spec.name in _NAMING_MODULES
        if is_exempt:
            self._detect_samples()
        yield
        if is_exempt:
            self._random_states = {item: item.getstate() for item in self._random_states}

    def _detect_samples(self) -> None:
        if any(item.getstate() != state for item, state in self._random_states.items()):
            self.unknown_draws.add("random")

    def _find_bit_generators(self) -> None:
        if module := sys.modules.get("numpy.random.bit_generator"):
            gc.unfreeze()
            for item in gc.get_objects():
                is_generator = issubclass(type(item), module.BitGenerator)
                if is_generator and getattr(item._seed_seq, "entropy", None) in list(self._seeds):
                    self._bit_generators.append(item)
                    if list(type(item)(item._seed_seq).random_raw(4)) != list(item.random_raw(4)):
                        self.unknown_draws.add("numpy.random")

    def _wrap_source(self, original: Callable[[int], bytes]) -> Callable[[int], bytes]:
        @functools.wraps(original)
        def draw_bytes(size: int) -> bytes:
            if self._is_recording and (caller := _find_caller()) not in _NAMING_MODULES:
                self.unknown_draws.add(caller)
            return original(size)

        return draw_bytes

    def _wrap_seed(self, original: Callable[..., None]) -> Callable[..., None]:
        def seed_generator(generator: random.Random, a: object = None, version: int = 2) -> None:
            original(generator, a, version)
            if self._is_recording and a is None and _find_caller() not in _NAMING_MODULES:
                self._random_states[generator] = generator.getstate()

        return seed_generator


def _find_caller() -> str:
    names = (str(frame.f_globals.get("__name__")) for frame, _ in traceback.walk_stack(sys._getframe()))
    return next((name for name in names if get_package(name) not in _FORWARDING_PACKAGES), "")
