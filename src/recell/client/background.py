"""Coroutines that work on behalf of tasks."""

import asyncio
from collections.abc import Coroutine, Iterable, Sequence
from typing import Any

from recell.client.results import ResultColumn
from recell.rpc.background import BackgroundTasks


class ResultProducers(BackgroundTasks):
    """Turns the exceptions of coroutines into task errors, so that no waiter hangs."""

    def start_producer(
        self, coroutine: Coroutine[Any, Any, None], affected: Iterable[tuple[ResultColumn, Sequence[int]]]
    ) -> asyncio.Task[None]:
        def fail_tasks(error: BaseException) -> None:
            for column, indices in affected:
                column.set_error(indices, error)

        return self.start_task(coroutine, fail_tasks)
