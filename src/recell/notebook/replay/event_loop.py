"""Replaying a cell with a top-level `await`, while the shell's event loop may be running."""

import asyncio
import gc
import weakref
from collections.abc import Coroutine
from typing import Any


def run_in_private_loop(coroutine: Coroutine[Any, Any, Any]) -> Any:
    """Return the result of `coroutine`. Raise RuntimeError if an object keeps the loop, which is closed."""
    outer_loop = asyncio._get_running_loop()
    # Since Python 3.14, a thread has one current task for all loops.
    if outer_task := asyncio.current_task() if outer_loop else None:
        asyncio._leave_task(outer_task.get_loop(), outer_task)
    asyncio._set_running_loop(None)
    try:
        with asyncio.Runner(loop_factory=asyncio.new_event_loop) as runner:
            loop_reference = weakref.ref(runner.get_loop())
            result = runner.run(coroutine)
    finally:
        asyncio._set_running_loop(outer_loop)
        if outer_task:
            asyncio._enter_task(outer_task.get_loop(), outer_task)
    if loop_reference() is not None:
        gc.collect()
    if loop_reference() is not None:
        raise RuntimeError("an object of the cell is bound to the event loop")
    return result
