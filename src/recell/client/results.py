"""Columns of task results, which the I/O thread fills and other threads wait for."""

import contextlib
import contextvars
import os
import threading
import time
from collections.abc import Callable, Iterable, Sequence
from typing import TypeAlias

from recell.client.live_references import add_holder
from recell.execution.task_context import TaskContext, get_task_context
from recell.fingerprint.input_binding import InputBinding
from recell.formats.content import NO_CONTENT, Content
from recell.formats.context_variables import use_value
from recell.formats.digest import Buffer
from recell.formats.errors import RecellError, SerializationError
from recell.formats.idle_work import run_idle_work

_is_waiting_forbidden = contextvars.ContextVar("is_waiting_forbidden", default=False)


def forbid_waiting() -> contextlib.AbstractContextManager[None]:
    """Make the serialization of a pending Ref raise SerializationError instead of blocking."""
    return use_value(_is_waiting_forbidden, True)


class ResultColumn:
    """`results[index]` is None while pending and NO_CONTENT after `errors[index]`. It is set once.

    `listeners` receive each group of newly finished indices, and `index_listeners` the end of one
    index. Only the I/O thread changes a column or its listeners. `parent` is the column and index of the
    task that produced all the results of a column made by `Ref.split`. `prefetched_frames` and
    `next_read_index` belong to the threads that read results (read_ahead.py).
    """

    def __init__(
        self, name: str, results: Sequence[Content | None], parent: "tuple[ResultColumn, int] | None" = None
    ) -> None:
        self.name = name
        self.parent = parent
        # The checkpoint to whose files the lazy values among the results are bound, if any.
        self.binding: InputBinding | None = None
        self.results = list(results)
        self.errors: dict[int, BaseException] = {}
        self.pending_count = self.results.count(None)
        self.poll_count = 0  # How often `wait` has reported a pending task.
        self.listeners: list[Callable[[list[int]], None]] = []
        self.index_listeners: dict[int, list[Callable[[], None]]] = {}
        self.prefetched_frames: dict[int, list[Buffer]] = {}
        self.next_read_index: int | None = None
        self._changed = threading.Condition(threading.Lock()) if self.pending_count else None
        self._process_id = os.getpid()
        self._polling_task: TaskContext | None = None
        add_holder(self)

    def list_references(self) -> Iterable[Content]:
        return filter(None, self.results)

    def set_results(self, indices: Sequence[int], results: Sequence[Content]) -> None:
        finished = []
        column = self.results
        for index, result in zip(indices, results, strict=True):
            if column[index] is None:
                column[index] = result
                finished.append(index)
        if not finished or self._changed is None:
            return
        self.pending_count -= len(finished)
        for listener in self.listeners:
            listener(finished)
        if self.index_listeners:
            for index in finished:
                for index_listener in self.index_listeners.pop(index, ()):
                    index_listener()
        if not self.pending_count:
            self.listeners = []
        with self._changed:
            self._changed.notify_all()
            if self._polling_task and not self.pending_count:
                context, self._polling_task = self._polling_task, None
                with contextlib.suppress(ConnectionError):  # The task may have failed meanwhile.
                    context.count_waits(-1)

    def set_error(self, indices: Sequence[int], error: BaseException) -> None:
        pending = [index for index in indices if self.results[index] is None]
        self.errors.update(dict.fromkeys(pending, error))
        self.set_results(pending, [NO_CONTENT] * len(pending))

    def has_pending(self, indices: range) -> bool:
        """Unlike `wait`, this does not count as a poll, so user code must not learn the answer."""
        return bool(self.pending_count) and None in map(self.results.__getitem__, indices)

    def wait(self, indices: range, timeout: float | None = None) -> bool:
        """Block until every one of `indices` has a result or an error. Return False on timeout."""
        results, position = self.results, 0

        def is_finished() -> bool:
            nonlocal position
            if len(indices) == len(results):
                return not self.pending_count
            while position < len(indices) and results[indices[position]] is not None:
                position += 1
            return position == len(indices)

        if self._changed is None or not self.pending_count or is_finished():
            return True
        if timeout == 0:
            self.poll_count += 1
            self._release_slot_until_done()
            return False
        if _is_waiting_forbidden.get():
            raise SerializationError(f"Tasks of {self.name} are still running")
        if os.getpid() != self._process_id:
            raise RecellError(
                f"Tasks of {self.name} were still running when this process was forked, and only its parent "
                "receives their results; wait for them before the fork"
            )
        if timeout is None:
            run_idle_work(is_finished)
        context = get_task_context()
        with context.release_slot() if context else contextlib.nullcontext(), self._changed:
            is_done = self._changed.wait_for(is_finished, timeout)
        return is_done or self.wait(indices, 0)

    def _release_slot_until_done(self) -> None:
        """A task that has polled may wait by any means, so its slot is free until all results are set."""
        if self._changed and (context := get_task_context()) and os.getpid() == self._process_id:
            with self._changed:
                if self.pending_count and not self._polling_task:
                    self._polling_task = context
                    context.count_waits(1)


Segment: TypeAlias = tuple[ResultColumn, range]


def wait_for_segments(segments: Iterable[Segment], timeout: float | None) -> bool:
    """Block until all `segments` are finished. Return False after `timeout` seconds."""
    deadline = None if timeout is None else time.monotonic() + timeout
    return all(
        column.wait(indices, None if deadline is None else max(deadline - time.monotonic(), 0))
        for column, indices in segments
    )
