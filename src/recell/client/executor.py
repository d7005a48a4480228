"""`recell.Executor`, the `concurrent.futures` interface to the cluster."""

import concurrent.futures
import contextlib
import time
import weakref
from collections.abc import Callable, Iterable, Iterator
from concurrent.futures import Future
from concurrent.futures._base import _AsCompletedWaiter
from typing import Any, TypeVar

from recell.client.callbacks import call_when_done
from recell.client.polls import record_poll
from recell.client.read_ahead import READ_AHEAD_LENGTH, prefetch_results
from recell.client.refs import TIMEOUT_REASON, Ref, RefList, is_finished
from recell.client.task import Task
from recell.execution.task_context import get_task_context
from recell.formats.errors import RecellError
from recell.tracing.scope import mark_volatile

R = TypeVar("R")


class _Waiters(list[Any]):
    """`concurrent.futures.wait` and `as_completed` remove their waiter from this list when they end."""

    def __init__(self, future: "_TaskFuture[Any]") -> None:
        self._get_future = weakref.ref(future)

    def remove(self, waiter: Any) -> None:
        super().remove(waiter)
        # `wait` never clears its event, so a set one means that `return_when` held before any timeout.
        is_satisfied = waiter.event.is_set() and not isinstance(waiter, _AsCompletedWaiter)
        if (future := self._get_future()) and (Future.done(future) or not is_satisfied):
            future.done()  # This records the poll.


class _TaskFuture(Future[R]):
    def __init__(self) -> None:
        super().__init__()
        self._waiters = _Waiters(self)
        self._poll_segments = [(object(), range(1))]

    def done(self) -> bool:
        return record_poll(self._poll_segments, super().done())

    def result(self, timeout: float | None = None) -> R:
        self.exception(timeout)
        return super().result()

    def exception(self, timeout: float | None = None) -> BaseException | None:
        try:
            record_poll(self._poll_segments, is_done=True)
            return super().exception(timeout)
        except TimeoutError:  # A task's own TimeoutError is returned instead.
            mark_volatile(TIMEOUT_REASON)
            raise


class Executor(concurrent.futures.Executor):
    """Runs each call as a memoized task. `task_options` are those of `recell.task`.

    `max_workers` is accepted for compatibility and ignored. Shutting down never stops the cluster.
    """

    def __init__(self, max_workers: int | None = None, **task_options: Any) -> None:
        Task(print, **task_options)  # Rejects invalid options now instead of at the first submit.
        self._task_options = task_options
        self._pending: set[Future[Any]] = set()
        self._finished: list[tuple[Ref, Future[Any]]] = []
        self._is_shut_down = False

    def submit(self, fn: Callable[..., R], /, *args: Any, **kwargs: Any) -> Future[R]:
        ref = self._create_task(fn).submit(*args, **kwargs)
        future: Future[R] = _TaskFuture()

        def release_task(future: Future[R]) -> None:
            self._pending.discard(future)
            ref.cancel()

        def add_finished() -> None:
            self._finished.append((ref, future))
            call_when_done(ref, self._complete_futures)  # Runs after the callbacks that are already due.

        self._pending.add(future)
        future.add_done_callback(release_task)
        _release_slot_until_done(future)
        call_when_done(ref, add_finished)
        return future

    def map(
        self,
        fn: Callable[..., R],
        *iterables: Iterable[Any],
        timeout: float | None = None,
        chunksize: int = 1,
    ) -> Iterator[R]:
        """Submit all calls as one batch, and yield their results in order. `chunksize` is ignored."""
        deadline = None if timeout is None else time.monotonic() + timeout
        task = self._create_task(fn)
        refs = task.map(*iterables) if iterables else RefList()
        self._track_batch(refs)
        return _iterate_results(refs, deadline)

    def shutdown(self, wait: bool = True, *, cancel_futures: bool = False) -> None:
        self._is_shut_down = True
        if cancel_futures:
            for future in self._pending.copy():
                future.cancel()
        if wait:
            for future in self._pending.copy():  # The work has already acted on its polls, so they stand.
                with contextlib.suppress(concurrent.futures.CancelledError):
                    Future.exception(future)

    def __getstate__(self) -> dict[str, Any]:
        return {**vars(self), "_pending": set(), "_finished": []}

    def _track_batch(self, refs: RefList) -> None:
        """Add one pending future for all `refs`, through which `shutdown` awaits or cancels them."""
        future: Future[None] = Future()
        unfinished = (ref for ref in refs if not is_finished(ref))

        def release_batch(future: Future[None]) -> None:
            self._pending.discard(future)
            refs.cancel()

        def wait_for_next() -> None:
            if (ref := next(unfinished, None)) is not None:
                call_when_done(ref, wait_for_next)
            elif future.set_running_or_notify_cancel():
                future.set_result(None)

        self._pending.add(future)
        future.add_done_callback(release_batch)
        _release_slot_until_done(future)
        wait_for_next()

    def _complete_futures(self) -> None:
        """Complete the futures whose tasks have finished, fetching their results together."""
        finished = self._finished[:READ_AHEAD_LENGTH]
        del self._finished[: len(finished)]
        with contextlib.suppress(RecellError):  # Each future then receives the error of its own fetch.
            prefetch_results((ref.column, ref.index) for ref, _ in finished)
        for ref, future in finished:
            _copy_outcome(ref, future)

    def _create_task(self, function: Callable[..., R]) -> Task[..., R]:
        if self._is_shut_down:
            raise RuntimeError("cannot schedule new futures after shutdown")
        if not isinstance(function, Task):
            return Task(function, **self._task_options)
        return (
            Task(function.function, **function.get_options() | self._task_options)
            if self._task_options
            else function
        )


def _release_slot_until_done(future: Future[Any]) -> None:
    """Waiting for a future cannot be observed, so a task counts as waiting while it has a pending one."""
    if context := get_task_context():
        context.count_waits(1)
        future.add_done_callback(lambda _: context.count_waits(-1))


def _copy_outcome(ref: Ref, future: Future[Any]) -> None:
    if future.set_running_or_notify_cancel():
        try:
            value = ref.result()
        except BaseException as error:
            future.set_exception(error)
        else:
            future.set_result(value)


def _iterate_results(refs: RefList, deadline: float | None) -> Iterator[Any]:
    try:
        for ref in refs:
            yield ref.result(None if deadline is None else max(deadline - time.monotonic(), 0))
    finally:
        refs.cancel()
