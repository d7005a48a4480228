"""Observes, in a task, whether a call mutates its copies of the client's objects.

Dask's in-process schedulers would mutate the originals. Such a task fails, so that nothing of it is saved,
and the client makes the call itself. See journal/dask-local-semantics.md.
"""

import contextlib
import random
import sys
from collections.abc import Iterator
from typing import Any

from recell.fingerprint.context import EncodingContext
from recell.fingerprint.encoder import Encoder
from recell.fingerprint.objects import encode_value, reduce_object
from recell.fingerprint.registry import Reduction, Reference, make_call
from recell.formats.digest import Digest
from recell.formats.errors import SerializationError
from recell.tracing.scope import suspend_tracing


class MutationError(Exception):
    """A task mutated an object of which it has only a copy."""


@contextlib.contextmanager
def forbid_mutation(objects: list[Any], includes_generators: bool) -> Iterator[None]:
    """Raise MutationError if the body changes `objects` or what they reach, even if it raises.

    If `includes_generators`, so does using the global generator of `random` or `numpy.random`.
    """
    digest = _hash_objects(objects, includes_generators)
    try:
        yield
    finally:
        if _hash_objects(objects, includes_generators) != digest:
            raise MutationError(
                "a function mutates an argument, a variable or a seeded global generator "
                "(open a Client() if it may mutate a copy)"
            )


def _hash_objects(objects: list[Any], includes_generators: bool) -> Digest:
    if includes_generators:
        get_numpy_state = sys.modules["numpy"].random.get_state if "numpy" in sys.modules else tuple
        objects = [objects, random.getstate(), get_numpy_state()]
    context = EncodingContext(is_digest_only=True, omits_file_states=True)
    with suspend_tracing():
        return encode_value(objects, context, _create_encoder, _create_encoder).compute_digest()


def _create_encoder(context: EncodingContext) -> Encoder:
    return Encoder(_reduce_any_object, context)


def _reduce_any_object(value: Any, encoder: Encoder) -> Reduction | Reference:
    """An unserializable object, such as a lock in a local module, counts by its identity and attributes."""
    if (type(value).__module__, type(value).__name__) == ("numpy", "vectorize"):
        return make_call(tuple, value.pyfunc)  # Its other attributes include caches.
    try:
        return reduce_object(value, encoder)
    except SerializationError:
        return Reduction(int, (id(value),), getattr(value, "__dict__", None))
