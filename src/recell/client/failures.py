"""Turns a task's failure into the exception that its waiter raises."""

import contextlib
import sys
from collections.abc import Iterable

from recell.client.task_records import replay_stderr
from recell.execution.messages import Failure
from recell.formats.content import ContentStore
from recell.formats.errors import ClusterError, ContentMissingError, RecellError


class TaskError(RecellError):
    """A task crashed, could not be scheduled, or raised an exception that cannot be transferred."""


class InputMismatchError(ClusterError):
    """A worker and this client see different content at one path."""


class ResultDivergedError(ContentMissingError):
    """A lost result was recomputed with different bytes, so its Ref has no value."""


class RemoteTraceback(Exception):
    """The worker's traceback, shown as the cause of a task's exception."""


class DeferredFailure(Exception):
    """A task's failure before deserialization, which runs user code and so stays off the I/O thread."""

    def __init__(self, task_name: str, failure: Failure) -> None:
        super().__init__(failure.message)
        self.task_name = task_name
        self.failure = failure
        self.is_read = False

    def describe_call(self) -> str:
        """Return the task's name and arguments, followed by its traceback."""
        failure = self.failure
        details = failure.traceback.rstrip() or failure.message
        return f"{self.task_name}({', '.join(failure.argument_reprs)}):\n{details}"

    def create_exception(self, store: ContentStore) -> BaseException:
        from recell.fingerprint.values import deserialize

        self.is_read = True
        failure = self.failure
        sys.stdout.write(failure.stdout)
        replay_stderr(failure.stderr)
        exception: BaseException = TaskError(failure.message)
        if failure.exception:
            with contextlib.suppress(Exception):
                exception = deserialize(store.get([failure.exception])[0])
        if failure.traceback:
            exception.__cause__ = RemoteTraceback("\n" + failure.traceback.rstrip())
            exception.add_note(f"In task {self.task_name}({', '.join(failure.argument_reprs)})")
        if type(exception).__name__ == "UndefinedVariableError":
            exception.add_note(
                "A task has only the globals that its code names. Use local_dict for this one."
            )
        return exception


def describe_unread_failures(failure_lists: Iterable[list[DeferredFailure]]) -> list[str]:
    """Return a notice per task name for the batches none of whose failures was raised."""
    by_name: dict[str, list[DeferredFailure]] = {}
    for failures in failure_lists:
        if not any(item.is_read for item in failures):
            by_name.setdefault(failures[0].task_name, []).extend(failures)
    return [
        f"{len(others) + 1:,} call(s) of {name} failed, and the failure was never read. The first was "
        f"{first.describe_call()}"
        for name, (first, *others) in by_name.items()
    ]
