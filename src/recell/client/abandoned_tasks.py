"""Remembers what the tasks of abandoned attempts need: another account, other staging or more memory."""

import functools
from typing import NamedTuple

from msgspec.structs import replace

from recell.client.batch import Batch
from recell.client.private_worker import PrivateWorker, request_own_account
from recell.execution.messages import Call, Failure, TaskGroup
from recell.execution.task_context import get_task_context
from recell.formats.resources import Resources, merge_resources


class _Requirements(NamedTuple):
    """The first fields are those of Failure. No saved entry answers a task that `needs_execution`."""

    needs_own_account: bool = False
    staging_directory: str = ""
    needs_real_files: bool = False
    retry_memory: int = 0
    needs_execution: bool = False


class AbandonedTasks:
    """A task's requirements only grow, so it starts again a bounded number of times."""

    def __init__(self, private_worker: PrivateWorker) -> None:
        self._private_worker = private_worker
        self._requirements: dict[tuple[int, int], _Requirements] = {}

    def add_failure(self, batch: Batch, index: int, failure: Failure) -> bool:
        """Return whether `failure` adds a requirement, so that task `index` should be submitted again."""
        if failure.needs_own_account and get_task_context() and request_own_account(batch.get_group().view):
            return False  # This process has the wrong account too.
        previous = self._get_requirements(batch, index)
        requirements = _Requirements(
            previous.needs_own_account or failure.needs_own_account,
            previous.staging_directory or failure.staging_directory,
            previous.needs_real_files or failure.needs_real_files,
            max(previous.retry_memory, failure.retry_memory),
            previous.needs_execution,
        )
        if requirements != previous:
            self._requirements[batch.sequence_number, index] = requirements
        return requirements != previous

    def require_execution(self, batch: Batch, index: int) -> None:
        """Submit task `index` without caching, because its saved files cannot be published."""
        requirements = self._get_requirements(batch, index)._replace(needs_execution=True)
        self._requirements[batch.sequence_number, index] = requirements

    async def start_worker(self, batch: Batch, failures: dict[int, Failure]) -> None:
        """Start the private worker if one of `failures` needs it. Those tasks fail if it exits."""
        if indices := [index for index, failure in failures.items() if failure.needs_own_account]:
            on_exit = functools.partial(batch.set_error, indices)
            await self._private_worker.start(batch.name, failures[indices[0]].message, on_exit)

    def split_calls(
        self, batch: Batch, indices: list[int], calls: list[Call]
    ) -> list[tuple[TaskGroup, list[int], list[Call]]]:
        """Divide the `calls` of the tasks at `indices` among groups that meet their requirements."""
        group = batch.get_group()
        if not self._requirements:
            return [(group, indices, calls)]
        parts: dict[_Requirements, dict[int, Call]] = {}
        for index, call in zip(indices, calls, strict=True):
            parts.setdefault(self._get_requirements(batch, index), {})[index] = call
        return [
            (self._adapt_group(group, key), list(part), list(part.values())) for key, part in parts.items()
        ]

    def _adapt_group(self, group: TaskGroup, requirements: _Requirements) -> TaskGroup:
        more_memory = Resources(memory=requirements.retry_memory) if requirements.retry_memory else None
        return replace(
            group,
            view=replace(group.view, staging_directory=requirements.staging_directory),
            worker_owner=self._private_worker.owner if requirements.needs_own_account else "",
            cache=group.cache and not requirements.needs_execution,
            is_unstaged=requirements.needs_real_files,
            resources=merge_resources(group.resources, more_memory),
        )

    def _get_requirements(self, batch: Batch, index: int) -> _Requirements:
        return self._requirements.get((batch.sequence_number, index), _Requirements())
