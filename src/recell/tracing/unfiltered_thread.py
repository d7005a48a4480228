"""A thread without the seccomp filter, for the engine's own bulk file operations.

Suspending the tracer only stops the recording: each filtered call still waits for the supervisor.
"""

import os
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from typing import Any, TypeVar

from recell.formats.frame_stack import call_with_large_stack
from recell.tracing.scope import suspend_tracing

T = TypeVar("T")

_executors_by_process_id: dict[int, ThreadPoolExecutor] = {}


def start_unfiltered_thread() -> None:
    """Call this before the tracer starts, because a thread inherits the filter of its creator."""
    executor = _executors_by_process_id[os.getpid()] = ThreadPoolExecutor(1, "recell-unfiltered")
    executor.submit(lambda: None)


def call_unfiltered(function: Callable[..., T], *arguments: Any) -> T:
    """Call `function` untraced: on the unfiltered thread if there is an idle one, otherwise on this one."""

    def call_untraced() -> T:
        with suspend_tracing():
            return function(*arguments)

    process_id = os.getpid()
    if (executor := _executors_by_process_id.pop(process_id, None)) is None:
        return call_untraced()
    try:
        return executor.submit(call_with_large_stack, call_untraced).result()
    finally:
        _executors_by_process_id[process_id] = executor
