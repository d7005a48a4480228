"""The global generators of `random` and `numpy.random` as process settings.

A generator's state is saved only once a cell has seeded it. Until then every fresh run has another
state, so saving it would make cells depend on each other for no gain.
"""

import contextlib
import functools
import importlib
from collections.abc import Callable, Iterator
from importlib.machinery import ModuleSpec
from typing import Any

import msgspec

from recell.client.dask.persisted_blocks import PersistedBlocks, persisted_blocks
from recell.client.dask.sample_counts import SampleCounts, sample_counts
from recell.fingerprint.environment import is_library_path
from recell.libraries.import_hooks import call_after_import
from recell.libraries.patching import Function, patch_function
from recell.tracing.environment.import_contexts import observe_imports
from recell.tracing.library_state.entropy import install_entropy_hooks, take_entropy_use


class RandomState:
    """Tracks one generator, by wrapping the functions of its module that seed, get and set it."""

    def __init__(self, module_name: str, getter_name: str, setter_name: str) -> None:
        self.setting = f"{module_name} state"
        self._module_name = module_name
        self._getter_name, self._setter_name = getter_name, setter_name
        self._originals: dict[str, Callable[..., Any]] = {}
        self._applied = self._initial = b""
        self._was_seeded = False
        self._is_read = self._is_overwritten = self._is_reseeded_randomly = False
        call_after_import(module_name, self._instrument_module)

    def apply_settings(self, settings: dict[str, bytes]) -> None:
        expected = settings.get(self.setting, b"")
        if expected or self._applied:
            importlib.import_module(self._module_name)
            self._set_state(expected)
        self._was_seeded = bool(expected)
        self._applied, self._initial = expected, expected or self._encode_state()
        self._is_read = self._is_overwritten = False

    @contextlib.contextmanager
    def use_settings(self, settings: dict[str, bytes]) -> Iterator[None]:
        """Apply `settings` temporarily, leaving no trace in the generator or in what is captured."""
        state, tracked = (
            self._encode_state(),
            (self._applied, self._was_seeded, self._is_read, self._is_overwritten),
        )
        initial = self._initial
        try:
            self.apply_settings(settings)
            yield
        finally:
            if self._originals:
                self._set_state(state)
            self._applied, self._was_seeded, self._is_read, self._is_overwritten = tracked
            self._initial = initial or self._encode_state()

    def capture_changes(self) -> tuple[dict[str, bytes], set[str]]:
        """Return the changed setting, if any, and its name if the earlier state had an effect."""
        self._detect_draws()
        state, read_settings = self._encode_state(), {self.setting} if self._is_read else set()
        if self._is_overwritten or (self._applied and state != self._applied):
            self._applied = state
            return {self.setting: state}, read_settings
        return {}, read_settings

    def is_seeded(self) -> bool:
        return bool(self._applied) or self._is_overwritten

    def take_unseeded_use(self) -> bool:
        """Return whether the running cell has used the generator while no seed determined its state."""
        self._detect_draws()
        is_used = self._is_reseeded_randomly or (self._is_read and not self._was_seeded)
        self._is_reseeded_randomly = False
        return is_used

    @contextlib.contextmanager
    def ignore_unseeded_draws(self) -> Iterator[None]:
        self._detect_draws()
        was_read = self._is_read
        try:
            yield
        finally:
            if not self.is_seeded():
                self._initial, self._is_read = self._encode_state(), was_read

    def _detect_draws(self) -> None:
        if not self._is_overwritten and self._encode_state() != self._initial:
            self._is_read = True

    def _set_state(self, encoded: bytes) -> None:
        if encoded:
            state = tuple(
                tuple(part) if type(part) is list else part for part in msgspec.json.decode(encoded)
            )
            self._originals[self._setter_name](state)
        else:
            self._originals["seed"]()

    def _encode_state(self) -> bytes:
        if not self._originals:
            return b""
        return msgspec.json.encode(
            self._originals[self._getter_name](), enc_hook=lambda array: array.tolist()
        )

    def _instrument_module(self, module: Any) -> None:
        for name in ("seed", self._setter_name, self._getter_name):
            self._originals[name] = getattr(module, name)
            patch_function(self._module_name, name, functools.partial(self._observe_call, name))
        self._initial = self._encode_state()

    def _observe_call(self, name: str, original: Function, /, *arguments: Any, **keywords: Any) -> Any:
        if name == self._getter_name:
            self._is_read |= not self._is_overwritten
        else:
            self._detect_draws()
            self._is_overwritten = True
            self._is_reseeded_randomly |= (*arguments, *keywords.values(), None)[0] is None
        return original(*arguments, **keywords)


_states: list[RandomState] = []
_is_importing = False


@contextlib.contextmanager
def _observe_import(spec: ModuleSpec) -> Iterator[None]:
    """What an installed library draws while it is imported, such as a name or a port, is no sample."""
    global _is_importing
    if _is_importing or not is_library_path(spec.origin or ""):
        yield
        return
    _is_importing = True
    try:
        with contextlib.ExitStack() as stack:
            for state in _states:
                stack.enter_context(state.ignore_unseeded_draws())
            yield
    finally:
        _is_importing = False


def take_unseeded_draws() -> bool:
    """Return whether the cell that just ran drew numbers that no seed determines. Call it once per cell."""
    return any([take_entropy_use(), *(state.take_unseeded_use() for state in _states)])


def create_random_states() -> list[RandomState | SampleCounts | PersistedBlocks]:
    """Return the global generators, and the state that one Dask computation leaves for the next."""
    sample_counts.generators = generators = [
        RandomState("random", "getstate", "setstate"),
        RandomState("numpy.random", "get_state", "set_state"),
    ]
    # client.dask.integration adds these two functions.
    _states[:] = [*generators, RandomState("dask.array.random", "get_state", "set_state")]
    install_entropy_hooks()
    observe_imports(_observe_import)
    return [*_states, sample_counts, persisted_blocks]
