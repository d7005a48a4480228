"""What the client library needs when it runs inside a task, for nested submits."""

from __future__ import annotations

import contextlib
import os
import threading
from collections.abc import Callable, Iterator, Sequence

import msgspec

from recell.execution.messages import Ancestor, CallSource, Outcomes
from recell.formats.content import NO_CONTENT, Content
from recell.formats.task_tree import TaskTable
from recell.formats.trace import FileEffect, Observation, UpdatedFile, View
from recell.formats.volatility import VolatileReason


class TaskContext(msgspec.Struct):
    """The running task.

    `finalizers` run after its result is serialized. They add what its nested tasks read and wrote to
    `observations`, `effects` and `volatile_reasons`, which become part of the task's entry, as does their
    `task_tree`. `cleanups` run last, also after a failure.
    """

    view: View
    set_blocked: Callable[[bool], None]
    acquire_lock: Callable[[], None]
    report_nested_tasks: Callable[[bytes, list[TaskTable]], None]
    finalizers: list[Callable[[], None]] = []
    observations: list[Observation] = []
    effects: list[FileEffect] = []
    volatile_reasons: list[VolatileReason] = []
    updated_files: list[UpdatedFile] = []
    task_tree: Content = NO_CONTENT
    cleanups: list[Callable[[], None]] = []
    attempt_id: bytes = b""  # Set by the first nested submission.
    force_id: bytes = b""  # That of the TaskGroup.
    has_nested_changes: bool = False  # As in TaskDetails.
    replaced_digests: dict[str, bytes] = {}  # By path, before a nested task first replaced that input.
    absent_inputs: set[Observation] = set()  # As in TaskDetails.
    pickled_contents: set[Content] = set()  # Those that it gave to another pickler.
    has_lock: bool = False
    wait_count: int = 0
    wait_lock: threading.Lock = msgspec.field(default_factory=threading.Lock)

    @contextlib.contextmanager
    def release_slot(self) -> Iterator[None]:
        """Let the worker run another task while this one waits, so that nested tasks cannot deadlock."""
        self.count_waits(1)
        try:
            yield
        finally:
            self.count_waits(-1)

    def authorize_submission(self) -> None:
        """Return once no other attempt of this call can submit tasks, which may modify files in place."""
        if not self.has_lock:
            self.acquire_lock()
            self.has_lock = True

    def report_tables(self, tables: list[TaskTable]) -> None:
        """Give the worker what it needs to cancel and to list the nested tasks if this process dies."""
        if not self.attempt_id:
            with self.wait_lock:
                self.attempt_id = self.attempt_id or os.urandom(16)
        self.report_nested_tasks(self.attempt_id, tables)

    def count_waits(self, change: int) -> None:
        """The slot is free for as long as any thread or future of the task waits."""
        with self.wait_lock:
            was_blocked = self.wait_count > 0
            self.wait_count += change
            if was_blocked != (self.wait_count > 0):
                self.set_blocked(not was_blocked)


_context: TaskContext | None = None
_task_depth = 0
_task_source: CallSource | None = None
_running_call: tuple[int, Sequence[Ancestor], str] = 0, (), ""


def get_task_context() -> TaskContext | None:
    """Return the context of the task that this process is running, if any."""
    return _context


def get_call_depth() -> int:
    """Return the nesting depth of the calls that this process submits."""
    return _task_depth + 1 if _context else 0


def get_task_source() -> CallSource | None:
    """Return the source of the running task, which its nested calls inherit."""
    return _task_source


def set_task_depth(depth: int, source: CallSource | None = None) -> None:
    global _task_depth, _task_source
    _task_depth, _task_source = depth, source


def set_running_call(call_id: int, ancestors: Sequence[Ancestor], charged_user: str) -> None:
    global _running_call
    _running_call = call_id, ancestors, charged_user


def list_ancestors() -> Sequence[Ancestor]:
    """Return the `Call.ancestors` of the calls that this process submits."""
    if _context is None:
        return ()
    call_id, ancestors, charged_user = _running_call
    _context.attempt_id = _context.attempt_id or os.urandom(16)
    return [*ancestors, Ancestor(call_id, _context.attempt_id, charged_user)]


def record_nested_outcomes(outcomes: Outcomes) -> None:
    """Count the updates in place among `outcomes` as those of the running task, if there is one."""
    if _context and (
        any(item.has_modified_in_place for item in outcomes.volatile)
        or any(item.failure.has_modified_in_place for item in outcomes.failed)
    ):
        _context.has_nested_changes = True


def set_task_context(context: TaskContext | None) -> None:
    global _context
    _context = context
