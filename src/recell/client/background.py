"""Coroutines that work on behalf of tasks."""

import asyncio
from collections.abc import Coroutine, Iterable, Sequence
from typing import Any

from recell.client.results import ResultColumn


class BackgroundTasks:
    """Keeps coroutines alive, and turns their exceptions into task errors so that no waiter hangs."""

    def __init__(self) -> None:
        self._running: set[asyncio.Task[None]] = set()

    def start(
        self, coroutine: Coroutine[Any, Any, None], affected: Iterable[tuple[ResultColumn, Sequence[int]]]
    ) -> asyncio.Task[None]:
        def finish_task(task: asyncio.Task[None]) -> None:
            self._running.discard(task)
            if not task.cancelled() and (error := task.exception()):
                for column, indices in affected:
                    column.set_error(indices, error)

        task = asyncio.create_task(coroutine)
        self._running.add(task)
        task.add_done_callback(finish_task)
        return task
