"""Turns a task's failure into the exception that its waiter raises."""

import contextlib
import io
import pathlib
import pickle
import reprlib
import sys
from collections.abc import Callable, Iterable, Sequence
from typing import Any

from msgspec.structs import replace

from recell.client.task_records import replay_stderr
from recell.execution.messages import Failure, TaskGroup
from recell.formats.arguments import Argument
from recell.formats.content import ContentStore, is_stored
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
        self.describe_inputs: Callable[[], str] = str  # It may wait for the store.
        self.debug_command = ""

    def describe_call(self) -> str:
        """Return the task's name and arguments, followed by its traceback."""
        failure = self.failure
        details = failure.traceback.rstrip() or failure.message
        return f"{self.task_name}({', '.join(failure.argument_reprs)}):\n{details}"

    def add_call_notes(self, exception: BaseException) -> None:
        if self.failure.traceback or self.failure.argument_reprs:
            exception.add_note(f"In task {self.task_name}({', '.join(self.failure.argument_reprs)})")
        if inputs := self.describe_inputs():
            exception.add_note(inputs)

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
        self.add_call_notes(exception)
        if failure.origin.worker:
            exception.add_note(f"On worker {failure.origin.worker}")
        if self.debug_command:
            exception.add_note(f"To repeat it under pdb: {self.debug_command}")
        if type(exception).__name__ == "UndefinedVariableError":
            exception.add_note(
                "A task has only the globals that its code names. Use local_dict for this one."
            )
        return exception


class _PlainUnpickler(pickle.Unpickler):
    """Loads no class but paths, because loading an argument may be what crashed the task."""

    def find_class(self, module_name: str, name: str) -> Any:
        if module_name.startswith("pathlib") and name in ("PosixPath", "PurePosixPath"):
            return getattr(pathlib, name)
        raise pickle.UnpicklingError(f"{module_name}.{name} is not plain data")


def add_argument_reprs(failure: Failure, arguments: Sequence[Argument], group: TaskGroup) -> Failure:
    """Return `failure` with the `Call.arguments`, for a task whose process could not describe them."""
    prefixes = [""] * (len(arguments) - len(group.call_keywords))
    prefixes += [f"{name}=" for name in (*group.call_keywords, *group.shared_keywords)]
    texts = map(format_argument, (*arguments, *group.shared_keywords.values()))
    return replace(failure, argument_reprs=list(map(str.__add__, prefixes, texts)))


def format_argument(argument: Argument) -> str:
    if isinstance(argument, bytes) and not is_stored(argument):
        with contextlib.suppress(Exception):
            value = _PlainUnpickler(io.BytesIO(argument[1:])).load()
            return repr(value) if isinstance(value, str | pathlib.PurePath) else reprlib.repr(value)
    return "..."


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
