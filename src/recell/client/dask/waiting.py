"""`wait`, `as_completed` and `futures_of` of `distributed`, for recell's Futures."""

import queue
import time
from collections.abc import Iterable, Iterator
from concurrent.futures import ALL_COMPLETED, FIRST_COMPLETED
from typing import Any, NamedTuple

from dask.base import is_dask_collection

from recell.client.dask.futures import Future, parse_timeout
from recell.client.dask.graph.translation import list_constants
from recell.client.refs import TIMEOUT_REASON, RefList
from recell.tracing.scope import mark_volatile


class DoneAndNotDoneFutures(NamedTuple):
    done: set[Future]
    not_done: set[Future]


def find_futures(value: Any) -> list[Future]:
    """Return the distinct Futures in `value`, looking inside containers and Dask collections."""
    if isinstance(value, Future):
        return [value]
    if isinstance(value, dict | list | set | tuple):
        children = value.values() if isinstance(value, dict) else value
        return list(dict.fromkeys(future for child in children for future in find_futures(child)))
    if is_dask_collection(value):
        return [constant for constant in list_constants(value) if isinstance(constant, Future)]
    return []


def wait_for_futures(
    fs: Any, timeout: float | str | None = None, return_when: str = ALL_COMPLETED
) -> DoneAndNotDoneFutures:
    """Block until all, or the first, of the Futures in `fs` are done. Raises TimeoutError."""
    futures = find_futures(fs)
    if return_when == FIRST_COMPLETED:
        next(AsCompleted(futures, timeout=timeout), None)
    elif return_when != ALL_COMPLETED:
        raise ValueError(f"return_when must be {ALL_COMPLETED!r} or {FIRST_COMPLETED!r}, not {return_when!r}")
    elif not RefList(future.ref for future in futures).wait(parse_timeout(timeout)):
        raise TimeoutError(f"Tasks are still running after timeout={timeout!r}")
    done = {future for future in futures if future.done()}
    return DoneAndNotDoneFutures(done, set(futures) - done)


class AsCompleted:
    """Yields Futures, or (future, result) pairs, as they finish. More can be added while iterating."""

    def __init__(
        self,
        futures: Iterable[Future] | None = None,
        loop: object = None,
        with_results: bool = False,
        raise_errors: bool = True,
        *,
        timeout: float | str | None = None,
    ) -> None:
        self._with_results = with_results
        self._raise_errors = raise_errors
        seconds = parse_timeout(timeout)
        self._deadline = None if seconds is None else time.monotonic() + seconds
        self.clear()
        self.update(futures or ())

    def add(self, future: Future) -> None:
        if not isinstance(future, Future):
            raise TypeError(f"Input must be a future, got {future!r}")
        self._count += 1
        finished = self._finished
        future.ref.add_done_callback(lambda ref: finished.put(future))

    def update(self, futures: Iterable[Future]) -> None:
        for future in futures:
            self.add(future)

    def clear(self) -> None:
        self._finished: queue.SimpleQueue[Future] = queue.SimpleQueue()
        self._count = 0

    def count(self) -> int:
        return self._count

    def is_empty(self) -> bool:
        return not self._count

    def has_ready(self) -> bool:
        return not self._finished.empty()

    def next_batch(self, block: bool = True) -> list[Any]:
        batch = [next(self)] if block else []
        while self.has_ready():
            batch.append(next(self))
        return batch

    def batches(self) -> Iterator[list[Any]]:
        while self._count:
            yield self.next_batch()

    def __iter__(self) -> "AsCompleted":
        return self

    def __next__(self) -> Any:
        if not self._count:
            raise StopIteration
        timeout = None if self._deadline is None else max(self._deadline - time.monotonic(), 0)
        try:
            future = self._finished.get(timeout=timeout)
        except queue.Empty:
            mark_volatile(TIMEOUT_REASON)
            raise TimeoutError(f"{self._count} futures are unfinished after the timeout") from None
        self._count -= 1
        future.done()  # This supersedes earlier polls.
        if not self._with_results:
            return future
        if future.cancelled():
            return future, future.exception()
        if not self._raise_errors and (error := future.exception()):
            return future, (type(error), error, error.__traceback__)
        return future, future.result()
