"""Running many blocking file operations."""

import contextlib
import functools
import time
from collections import deque
from collections.abc import Callable, Sequence
from concurrent.futures import ThreadPoolExecutor
from typing import TypeVar

from recell.formats.isolated_threads import call_isolated
from recell.tracing.scope import suspend_tracing

MAX_IO_THREADS = 32

_MIN_PARALLEL_CALL_SECONDS = 200e-6
_MAX_BATCH_LENGTH = 32

T = TypeVar("T")
R = TypeVar("R")


def map_file_operation(function: Callable[[T], R], items: Sequence[T]) -> list[R]:
    """Return `function` of each item, untraced. Threads take over once calls prove slow enough to gain."""
    results: list[R] = []
    start = time.monotonic()
    with suspend_tracing():
        for item in items:
            if time.monotonic() - start > (len(results) + 100) * _MIN_PARALLEL_CALL_SECONDS:
                return results + map_on_threads(function, items[len(results) :])
            results.append(function(item))
    return results


def map_isolated_operation(function: Callable[[T], R], items: Sequence[T]) -> list[R]:
    """As `map_file_operation`, for a `function` that needs `call_isolated`.

    Switching to the isolated thread costs more than hashing a small file, so each switch serves a batch.
    """
    results: list[R] = []
    start = time.monotonic()
    with suspend_tracing():
        while (count := len(results)) < len(items):
            if time.monotonic() - start > (count + 100) * _MIN_PARALLEL_CALL_SECONDS:
                return results + map_on_threads(functools.partial(call_isolated, function), items[count:])
            batch = items[count : count + min(count + 1, _MAX_BATCH_LENGTH)]
            results += call_isolated(list, map(function, batch))
    return results


def map_on_threads(
    function: Callable[[T], R], items: Sequence[T], max_thread_count: int = MAX_IO_THREADS
) -> list[R]:
    """As `map_file_operation`, for calls that are known to be slow."""
    pending, results = deque(enumerate(items)), dict[int, R]()

    def call_pending() -> None:
        with suspend_tracing():
            while pair := _pop_first(pending):
                results[pair[0]] = function(pair[1])

    if (thread_count := min(len(items), max_thread_count)) < 2:
        call_pending()
    else:
        with ThreadPoolExecutor(thread_count, "recell-files") as pool:
            try:
                for future in [pool.submit(call_pending) for _ in range(thread_count)]:
                    future.result()
            finally:
                pending.clear()  # After an error or an interrupt, the threads start no further call.
    return [results[index] for index in range(len(items))]


def _pop_first(items: deque[T]) -> T | None:
    with contextlib.suppress(IndexError):
        return items.popleft()
    return None
