"""Adds to a task's failure what only its client knows. It is imported at the first failure."""

import contextlib
import functools
import shlex
from collections import Counter
from typing import ClassVar

from msgspec.structs import replace

from recell.client.ancestry import list_ancestors
from recell.client.batch import Batch
from recell.client.failed_calls import FailedCall, save_failed_call
from recell.client.failures import DeferredFailure, add_argument_reprs
from recell.cluster.blocking_store import BlockingStore
from recell.execution.messages import CallSource, Failure
from recell.execution.task_context import get_task_context
from recell.formats.digest import Digest
from recell.formats.entry import EntryKind, make_key
from recell.formats.errors import RecellError
from recell.formats.records import load_records
from recell.formats.trace import Observation, ObservationKind, View
from recell.tracing.files.states import ABSENT
from recell.tracing.locations.paths import PathMapper, format_subject

MAX_SAVED_CALLS_PER_FUNCTION = 20
MAX_NAMED_FILE_COUNT = 3


class FailureContext:
    """`repeated_call` is the call that `recell debug` is executing in this process."""

    repeated_call: ClassVar[FailedCall | None] = None

    def __init__(self, store: BlockingStore) -> None:
        self._store = store
        self._counts: Counter[tuple[CallSource | None, str]] = Counter()

    def defer_failure(self, batch: Batch, index: int, failure: Failure) -> DeferredFailure:
        """Call this on the I/O thread, for a call that has no result."""
        if label := batch.get_label(index):
            failure = replace(failure, argument_reprs=[label])
        elif not failure.traceback:
            failure = add_argument_reprs(failure, next(batch.get_arguments([index])), batch.get_group())
        deferred, view = DeferredFailure(batch.name, failure), batch.definition.group.view
        self._counts[batch.source, batch.name] += 1
        if (
            self._counts[batch.source, batch.name] <= MAX_SAVED_CALLS_PER_FUNCTION
            and batch.source
            and batch.describe_program
            and not get_task_context()
            and (program := batch.describe_program(batch.source))
            and save_failed_call(batch, index, failure, program, self.repeated_call)
        ):
            name = (self.repeated_call.source if self.repeated_call else batch.source).name
            deferred.debug_command = shlex.join(["recell", "debug", name])
        if label:
            ancestors = [] if failure.read_paths else list_ancestors(batch, index)
            deferred.describe_inputs = functools.partial(
                _describe_input_files, self._store, view, failure.read_paths, ancestors
            )
        return deferred


def _describe_input_files(
    store: BlockingStore, view: View, paths: tuple[str, ...], ancestors: list[tuple[int, Digest, bytes]]
) -> str:
    """Name the `paths` that a task read, or else the files of the nearest `ancestors` that read any."""
    subjects = set(map(PathMapper(view).to_subject, paths))
    for distance in sorted({item[0] for item in ancestors}):
        with contextlib.suppress(RecellError):
            subjects = subjects or _fetch_read_files(
                store, [item[1:] for item in ancestors if item[0] == distance]
            )
    if not subjects:
        return ""
    mapper = PathMapper(view)
    names = sorted(
        format_subject(item) if format_subject(item) != item else mapper.to_path(item) or item
        for item in subjects
    )
    others = " and others" * (len(names) > MAX_NAMED_FILE_COUNT)
    return f"Its input {'files' if names[1:] else 'file'}: {', '.join(names[:MAX_NAMED_FILE_COUNT])}{others}"


def _fetch_read_files(store: BlockingStore, calls: list[tuple[Digest, bytes]]) -> set[str]:
    entry_lists = store.lookup([make_key(EntryKind.TASK, fingerprint) for fingerprint, _ in calls])
    contents = [
        entry.observations
        for (_, variant), entries in zip(calls, entry_lists, strict=True)
        for entry in entries
        if entry.variant == variant and entry.observations
    ]
    return {
        item.subject
        for observations in load_records(store, contents, list[Observation])
        for item in observations
        if item.kind is ObservationKind.FILE and item.state != ABSENT
    }
