"""Background asyncio tasks: their owner, and the timer of periodic ones."""

import asyncio
import logging
from collections.abc import Callable, Coroutine
from typing import Any

_logger = logging.getLogger(__name__)


async def wait_for_tick(interval: float) -> None:
    """Sleep for 0.5 to 1.5 times `interval`, until a multiple of it on the event loop's clock.

    Waking a process costs more than most periodic checks, so they share their wake-ups.
    """
    now = asyncio.get_running_loop().time()
    await asyncio.sleep((round(now / interval) + 1) * interval - now)


class BackgroundTasks:
    """Keeps tasks alive until they finish, because the event loop references them only weakly."""

    def __init__(self) -> None:
        self._error_handlers: dict[asyncio.Task[None], Callable[[BaseException], None] | None] = {}

    def start_task(
        self, coroutine: Coroutine[Any, Any, None], on_error: Callable[[BaseException], None] | None = None
    ) -> asyncio.Task[None]:
        """An exception of `coroutine` is passed to `on_error`, or logged if that is None."""
        task = asyncio.create_task(coroutine)
        self._error_handlers[task] = on_error
        task.add_done_callback(self._remove_task)
        return task

    def cancel_tasks(self) -> None:
        for task in self._error_handlers:
            task.cancel()

    def _remove_task(self, task: asyncio.Task[None]) -> None:
        on_error = self._error_handlers.pop(task)
        if task.cancelled() or (error := task.exception()) is None:
            return
        if on_error is None:
            _logger.error("%r failed", task.get_coro(), exc_info=error)
        else:
            on_error(error)
