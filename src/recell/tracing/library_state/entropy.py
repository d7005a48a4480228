"""Observes the work that seeds a generator from system entropy, as `default_rng()` does, or reads entropy.

Such a cell or task gives another result each time. A false positive costs a repeated execution, so the
entropy that libraries read to name things, to import or to unpickle does not count.
"""

import functools
import posix
import sys
from collections.abc import Callable
from typing import Any

from recell.fingerprint.context import is_decoding
from recell.fingerprint.modules import is_user_module
from recell.formats.module_names import get_package
from recell.libraries.patching import Function, patch_function, replace_function
from recell.tracing.scope import is_recording

_FORWARDING_MODULES = (__name__, patch_function.__module__, "random", "secrets", "uuid")
# Its calls are those that the user put in a Dask graph.
_GRAPH_EVALUATOR_MODULE = "recell.client.dask.graph.expressions"

# Each receives the entropy of every SeedSequence that has no seed.
numpy_seed_listeners: list[Callable[[int], None]] = []
_reads: set[object] = set()


@functools.cache
def install_entropy_hooks() -> None:
    # `secrets` and `SystemRandom` read entropy through this name.
    patch_function("random", "_urandom", _read_for_generator)
    patch_function("os", "urandom", _read_directly)
    patch_function("random", "Random.seed", _seed_generator)
    replace_function("numpy.random.bit_generator", "randbits", lambda original: _create_numpy_entropy)


def take_entropy_use() -> bool:
    """Return whether the observed work has read entropy since the last call."""
    is_used = bool(_reads)
    _reads.clear()
    return is_used


def _record_read(token: object = None) -> None:
    if is_recording() and not is_decoding() and not _is_importing():
        _reads.add(token)


def _read_for_generator(original: Function, size: int) -> Any:
    if get_package(_find_calling_module()) != "recell":
        _record_read()
    return original(size)


def _read_directly(original: Function, size: int) -> Any:
    if is_recording() and is_user_module(_find_calling_module()):
        _record_read()
    return original(size)


def _seed_generator(original: Function, generator: object, a: object = None, version: int = 2) -> None:
    if a is None and get_package(_find_calling_module()) not in ("recell", "tempfile"):
        _record_read()
    original(generator, a, version)


def _create_numpy_entropy(bit_count: int) -> int:
    """`RandomState(seed)` reads entropy too, but releases it before it returns."""
    call_site = _locate_caller()
    _record_read(data := posix.urandom(bit_count // 8))
    for listener in numpy_seed_listeners:
        listener(int.from_bytes(data))

    class Entropy(int):
        def __reduce__(self) -> tuple[Any, ...]:
            return int, (int(self),)

        def __del__(self) -> None:
            if _locate_caller() == call_site:
                _reads.discard(data)

    return Entropy.from_bytes(data) if data in _reads else int.from_bytes(data)


def _find_calling_module() -> object:
    frame: Any = sys._getframe()
    while frame.f_back and dict.get(frame.f_globals, "__name__") in _FORWARDING_MODULES:
        frame = frame.f_back
    name = dict.get(frame.f_globals, "__name__")
    return "__main__" if name == _GRAPH_EVALUATOR_MODULE else name


def _locate_caller() -> object:
    """Identify the instruction that is executing in the caller's caller."""
    frame = sys._getframe(1).f_back
    return frame and (frame.f_code, frame.f_lasti)


def _is_importing() -> bool:
    frame: Any = sys._getframe()
    while frame and frame.f_code.co_filename != "<frozen importlib._bootstrap>":
        frame = frame.f_back
    return frame is not None
