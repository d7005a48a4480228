"""Checks the inputs that tasks were observed to read against those that a checkpoint recorded."""

import threading
from collections.abc import Callable
from typing import TYPE_CHECKING, Any

from recell.client.recorded_files import SAVED_VERSION_REASON, Input, RecordedFiles, identify_input
from recell.client.refs import RefList
from recell.client.session import get_session
from recell.client.task import Task
from recell.formats.content import get_digest
from recell.formats.errors import InputChangedError, InvalidInputError, RecellError
from recell.formats.trace import EffectKind, ObservationKind
from recell.formats.volatility import IN_PLACE_KINDS, VolatileKind
from recell.tracing.locations.paths import PathMapper, format_subject

if TYPE_CHECKING:
    from recell.client.batch import Batch


class TaskReads:
    """Collects the tasks that the calling thread submits from now on, until it is garbage collected."""

    def __init__(self) -> None:
        self._thread_id = threading.get_ident()
        self._batches: list[Batch] = []
        self.all_batches: list[Batch] = []  # Also those that stand for blocks that the run saved.
        get_session().submitter.batch_listeners.add(self)

    def add_batch(self, batch: "Batch") -> None:
        if threading.get_ident() == self._thread_id:
            self.all_batches.append(batch)
            self._batches += [batch] * bool(batch.definition.group.function)

    def finish_tasks(self) -> None:
        """Stop collecting, and wait for the tasks so far."""
        self._thread_id = 0
        for batch in self._batches:
            RefList.from_column(batch).wait()

    def list_inputs(self) -> set[tuple[Input, bytes]]:
        """Return each input with the state that a task found, unless another of the tasks wrote that."""
        inputs, written = set(), dict[str, bytes]()
        for batch in self._batches:
            mapper = PathMapper(batch.definition.group.view)
            for item in (*batch.observations.copy(), *batch.volatile_observations):
                if found := identify_input(item, mapper):
                    inputs.add((found, item.state))
            for file in (file for item in batch.effects.copy().values() for file in item.files):
                if file.kind is EffectKind.WRITE:
                    written[mapper.require_path(file.path)] = get_digest(file.content)
        return {
            (item, state)
            for item, state in inputs
            if item.kind is not ObservationKind.FILE or written.get(item.name) != state
        }

    def find_unobserved_read(self) -> RecellError | None:
        """Return an error if a task was volatile for another reason than its writes."""
        reasons = (
            item for batch in self._batches for items in batch.volatile_reasons.values() for item in items
        )
        for reason in reasons:
            if reason.kind is VolatileKind.CHANGED_INPUT:
                return InputChangedError(reason.subject)
            if reason.kind not in IN_PLACE_KINDS and not reason.subject.startswith(SAVED_VERSION_REASON):
                return create_unchecked_error(str(reason))
        for file in (item for batch in self._batches for item in batch.updated_files):
            if file.is_read and file.signature:
                return create_unchecked_error(f"opened {format_subject(file.path)} to read and update it")
        return None

    def list_changed_inputs(self, files: RecordedFiles) -> list[Input]:
        return sorted({item for item, state in self.list_inputs() if not files.accepts_input(item, state)})

    def check_inputs(self, files: RecordedFiles) -> None:
        if changed := self.list_changed_inputs(files):
            raise InputChangedError(changed[0].name)
        if error := self.find_unobserved_read():
            raise error


def call_checked(files: RecordedFiles, function: Callable[..., Any], *arguments: Any) -> Any:
    """Call `function` in a task, and raise InputChangedError if it read an input that differs in `files`."""
    reads = TaskReads()
    result = Task(function, name="read a checkpoint's variable").submit(*arguments).result()
    reads.check_inputs(files)
    return result


def create_unchecked_error(reason: str) -> InvalidInputError:
    """`reason` completes the sentence "The step ..."."""
    return InvalidInputError(
        f"Cannot check the inputs of a value from load_checkpoint, because one of its steps {reason}"
    )
