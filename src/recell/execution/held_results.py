"""Results of once invalidated tasks that finished while their calls were not waiting."""

from typing import NamedTuple

from recell.execution.protocol import TaskId, TaskResult

MAX_RESULT_COUNT = 50_000


class HeldResult(NamedTuple):
    result: TaskResult
    call_id: int
    gc_epoch: int


class HeldResults:
    """Only the call that began an attempt may have its result: any other may follow an invalidation."""

    def __init__(self) -> None:
        self._results: dict[TaskId, HeldResult] = {}

    def add_result(self, held: HeldResult) -> None:
        self._results[held.result.task_id] = held
        if len(self._results) > MAX_RESULT_COUNT:
            del self._results[next(iter(self._results))]

    def take_results(self, task_ids: list[TaskId]) -> list[HeldResult]:
        return [self._results.pop(task_id) for task_id in task_ids if task_id in self._results]
