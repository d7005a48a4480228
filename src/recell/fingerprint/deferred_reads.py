"""A serializer looks a function's global up whole, although the function may observe only some entries."""

import contextlib
import contextvars
from collections.abc import Callable, Iterator

# By the name of a global, the callback that counts its lookup as a read of the whole value.
DeferredReads = dict[str, Callable[[], None]]

_deferred_reads = contextvars.ContextVar[DeferredReads | None]("deferred_reads", default=None)


def get_deferred_reads() -> DeferredReads | None:
    return _deferred_reads.get()


@contextlib.contextmanager
def defer_reads() -> Iterator[DeferredReads]:
    """Collect the lookups in a notebook's namespace. Those that the caller does not remove count at exit."""
    reads: DeferredReads = {}
    token = _deferred_reads.set(reads)
    try:
        yield reads
    finally:
        _deferred_reads.reset(token)
        for callback in reads.values():
            callback()


def discard_reads(reads: DeferredReads, names: frozenset[str]) -> None:
    for name in names & reads.keys():
        del reads[name]
