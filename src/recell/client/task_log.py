"""The tasks that one cell, or one task with nested submits, used."""

from collections.abc import Callable, Iterator
from concurrent.futures import CancelledError, Future
from typing import TYPE_CHECKING, cast

import msgspec

from recell.client.failures import DeferredFailure, describe_unread_failures
from recell.client.file_view import FileView
from recell.client.lost_results import was_result_discarded
from recell.client.polls import UNFINISHED_POLL_REASON
from recell.client.results import Segment, wait_for_segments
from recell.client.written_files import WrittenFiles
from recell.execution.pickled_values import MISSING_VALUE_REASON, publish_pickled_values
from recell.formats.content import NO_CONTENT, Content, get_roots
from recell.formats.digest import Digest, hash_parts
from recell.formats.errors import ContentMissingError, RecellError
from recell.formats.merkle import ContentTree, build_tree
from recell.formats.task_tree import TaskTable, encode_task_tree
from recell.formats.trace import FileEffect, Observation, UpdatedFile, observe_versions
from recell.formats.volatility import VolatileKind, VolatileReason, sort_reasons

if TYPE_CHECKING:
    from recell.client.batch import Batch, ResultDiscarder
    from recell.client.evaluator import Evaluator


class TaskCounts(msgspec.Struct):
    submitted: int = 0
    executed: int = 0
    reused: int = 0
    running: int = 0
    failed: int = 0


class GroupSummary(msgspec.Struct):
    """The tasks of one function. The fields besides `counts` explain why they executed."""

    name: str
    components: dict[str, Digest]
    counts: TaskCounts
    changed_observations: list[Observation]
    had_discarded_result: bool


class TaskSummary(msgspec.Struct):
    """`tree` is the stored task tree. `observations` include the versions of the tasks' distributions."""

    tree: Content
    observations: list[Observation]
    effects: list[FileEffect]
    volatile_reasons: list[VolatileReason]
    groups: list[GroupSummary]


class TaskLog:
    def __init__(self, file_view: FileView, get_evaluator: Callable[[], "Evaluator"]) -> None:
        self.batches: list[Batch] = []
        # Index entries that the work used, other than those of its tasks.
        self.tables: list[TaskTable] = []
        self.subprocess_tables: list[TaskTable] = []
        self.pickled_contents: set[Content] = set()
        self._pickled_table: TaskTable | None = None
        self.written_files = WrittenFiles()
        # Is set for a forced cell, whose tasks must not be reused.
        self.discard_results: ResultDiscarder | None = None
        self.force_id = b""
        self.unfinished_polls: dict[object, set[int]] = {}
        self.awaited_segments: set[tuple[object, range]] = set()  # Only those after an unfinished poll.
        self._discard_checks: dict[str, tuple[Digest, Future[bool]]] = {}
        self._file_view, self._get_evaluator = file_view, get_evaluator

    def has_results(self) -> bool:
        return bool(self.batches or self.pickled_contents or self.subprocess_tables)

    def get_counts(self) -> TaskCounts:
        return self._count_tasks(self.batches)

    def list_updated_files(self) -> list[UpdatedFile]:
        return [item for batch in self.batches for item in batch.updated_files]

    def list_volatile_inputs(self) -> list[Observation]:
        """Return the files that volatile tasks read. They are no part of `TaskSummary.observations`."""
        return sorted({item for batch in self.batches for item in batch.volatile_inputs})

    def describe_first_failure(self) -> str:
        """Return the call and the traceback of a task that has failed, or "" if none has."""
        failure = next((item for batch in self.batches for item in _iterate_failures(batch)), None)
        return f"The first failure was {failure.describe_call()}" if failure else ""

    def describe_unread_failures(self, has_raised: bool) -> list[str]:
        """Return a notice for each function with failed tasks whose exceptions no code has received.

        Errors of recell's own do not record that, so they are included unless the cell `has_raised`.
        """
        batches = [batch for batch in self.batches if batch.errors]
        # A task that depends on a failed one has the same failure.
        first_batches = {item: batch for batch in reversed(batches) for item in _iterate_failures(batch)}
        by_batch: dict[Batch, list[DeferredFailure]] = {}
        for failure, batch in first_batches.items():
            by_batch.setdefault(batch, []).append(failure)
        own_errors = {
            batch.name: error
            for batch in batches
            for index, error in batch.errors.copy().items()
            if isinstance(error, RecellError) and not has_raised and index not in batch.withdrawn_indices
        }
        return describe_unread_failures(reversed(by_batch.values())) + [
            f"a call of {name} failed with {type(error).__name__}: {error}"
            for name, error in own_errors.items()
        ]

    def wait(self, timeout: float | None = None) -> bool:
        """Block until every task is saved or has failed. Return False on timeout."""
        return wait_for_segments(self._get_segments(), timeout)

    def cancel(self) -> None:
        if self.batches:
            self._get_evaluator().cancel_segments(self._get_segments())

    def summarize(self, unsaved_trees: list[ContentTree] | None = None) -> TaskSummary:
        """Wait for the tasks, merge what they read and wrote, and call `store_tree`."""
        from recell.client.awaited_inputs import has_unawaited_poll

        self.wait()
        observations: set[Observation] = set()
        versions: set[tuple[str, str]] = set()
        effects: list[FileEffect] = []
        reasons = self.written_files.describe_task_conflicts()
        if has_unawaited_poll(self.unfinished_polls, self.awaited_segments):
            reasons.append(VolatileReason(UNFINISHED_POLL_REASON))
        batches_by_name: dict[str, list[Batch]] = {}
        for batch in self.batches:
            batches_by_name.setdefault(batch.name, []).append(batch)
            observations |= batch.observations
            versions.update(batch.definition.group.environment.items())
            indices = sorted(batch.effects.keys() - batch.withdrawn_indices)
            effects += [file for index in indices for file in batch.effects[index].files]
        reasons += self.list_task_reasons()
        observations.update(observe_versions(versions))
        tree = self.store_tree(unsaved_trees)
        if self._pickled_table and len(self._pickled_table.results) < len(self.pickled_contents):
            reasons.append(MISSING_VALUE_REASON)
        return TaskSummary(
            tree,
            list(observations),
            effects,
            list(dict.fromkeys(reasons)),
            [self._summarize_group(name, batches) for name, batches in batches_by_name.items()],
        )

    def list_task_reasons(self) -> list[VolatileReason]:
        """Return the volatile reasons that stem from the outcomes of the finished tasks."""
        reasons = []
        for batch in self.batches:
            task_reasons = {reason for items in batch.volatile_reasons.values() for reason in items}
            task_reasons.update(
                _create_failure_reason(error)
                for index, error in batch.errors.items()
                if index not in batch.withdrawn_indices
            )
            samples = batch.samples
            if samples and samples.is_uncounted and (samples.random_indices or batch.has_run_program()):
                task_reasons.add(VolatileReason("may have drawn random numbers after the cell ended"))
            reasons += [reason.attribute_to_task(batch.name) for reason in sort_reasons(task_reasons)]
        return reasons

    def store_tree(self, unsaved_trees: list[ContentTree] | None = None) -> Content:
        """Return the tree of the tasks that have finished. Store it, or else add it to `unsaved_trees`."""
        batches_by_name: dict[str, list[Batch]] = {}
        for batch in self.batches:
            batches_by_name.setdefault(batch.name, []).append(batch)
        tables = [_build_table(name, batches) for name, batches in batches_by_name.items()]
        tables += [*self.tables, *self.subprocess_tables]
        if self.pickled_contents:
            self._pickled_table = self._publish_pickled_values()
            tables.append(self._pickled_table)
        if not tables:
            return NO_CONTENT
        tree = build_tree(encode_task_tree(tables))
        (self._file_view.store.put_trees if unsaved_trees is None else unsaved_trees.extend)([tree])
        return tree.content

    def _publish_pickled_values(self) -> TaskTable:
        """Recompute the lost or omitted results among them first."""
        store, contents = self._file_view.store, self.pickled_contents.copy()
        table = publish_pickled_values(store, contents)
        if not (digests := get_roots(contents.difference(table.results))):
            return table
        error = ContentMissingError("The store lacks a result that the cell has pickled", tuple(digests))
        store.run(self._get_evaluator().lineage.recover_results(error, requires_all=False))
        return publish_pickled_values(store, contents)

    def start_discard_check(self, name: str, fingerprint: Digest) -> None:
        """Ask, while the tasks run, what the summary of the function `name` will need to explain them."""
        if name not in self._discard_checks:
            self._discard_checks[name] = fingerprint, self._request_discard_check(fingerprint)

    def _request_discard_check(self, fingerprint: Digest) -> Future[bool]:
        store = self._file_view.store
        return store.start(was_result_discarded(store.client, fingerprint, self._file_view.namespace))

    def _was_discarded(self, name: str, fingerprint: Digest) -> bool:
        """Return whether an earlier result of the task `fingerprint` was invalidated."""
        check = self._discard_checks.get(name)
        is_answered = check and check[0] == fingerprint and not check[1].exception()
        return (check[1] if check and is_answered else self._request_discard_check(fingerprint)).result()

    def _get_segments(self) -> list[Segment]:
        return [(batch, range(len(batch.results))) for batch in self.batches if batch.pending_count]

    def _count_tasks(self, batches: "list[Batch]") -> TaskCounts:
        counts = TaskCounts()
        for batch in batches:
            saved_count = len(batch.results) - batch.pending_count - len(batch.errors)
            withdrawn_count = len(batch.withdrawn_indices.intersection(batch.errors))
            counts.submitted += len(batch.results) - withdrawn_count
            counts.executed += batch.executed_count
            counts.reused += max(saved_count - batch.executed_count, 0)
            counts.failed += len(batch.errors) - withdrawn_count
        if pending_batches := [batch for batch in batches if batch.pending_count]:
            counts.running = self._get_evaluator().resolver.count_running_tasks(pending_batches)
        return counts

    def _summarize_group(self, name: str, batches: "list[Batch]") -> GroupSummary:
        first = batches[0]
        components = dict(first.definition.components)
        if any(first.results):
            for keyword, argument in first.get_keywords().items():
                components[f"argument {keyword}"] = hash_parts(msgspec.msgpack.encode(argument))
        changes = next((batch.changed_observations for batch in batches if batch.changed_observations), [])
        missed = next(filter(None, (batch.first_missed_fingerprint for batch in batches)), None)
        was_discarded = missed is not None and not changes and self._was_discarded(name, missed)
        return GroupSummary(
            name, components, self._count_tasks(batches), list(dict.fromkeys(changes)), was_discarded
        )


def _iterate_failures(batch: "Batch") -> Iterator[DeferredFailure]:
    for index, error in batch.errors.copy().items():  # The I/O thread may add errors.
        if isinstance(error, DeferredFailure) and index not in batch.withdrawn_indices:
            yield error


def _build_table(name: str, batches: "list[Batch]") -> TaskTable:
    subtrees = {tree for batch in batches for tree in batch.subtrees.copy()}
    subtrees.update(item.failure.task_tree for batch in batches for item in _iterate_failures(batch))
    table = TaskTable(name, [], [], [], sorted(filter(None, subtrees)))
    has_files = any(batch.file_effects for batch in batches)
    for batch in batches:
        unsaved = (
            {index for index, item in enumerate(batch.results) if not item} if batch.pending_count else set()
        )
        unsaved |= batch.errors.copy().keys() | batch.volatile_reasons.copy().keys()
        effect_indices = range(len(batch.results) if has_files else 0)
        for target, column in (
            (table.fingerprints, batch.fingerprints),
            (table.variants, batch.variants),
            (table.results, batch.results),
            (table.effects, [batch.file_effects.get(index, b"") for index in effect_indices]),
        ):
            saved = [item for index, item in enumerate(column) if index not in unsaved] if unsaved else column
            target += cast(list[bytes], saved)
    return table


def _create_failure_reason(error: BaseException) -> VolatileReason:
    if isinstance(error, DeferredFailure) and (
        error.failure.has_modified_in_place or error.failure.may_have_external_effect
    ):
        return VolatileReason("failed after a possible side effect", VolatileKind.UNTRACKED_CHANGE)
    return VolatileReason("was cancelled" if isinstance(error, CancelledError) else "failed")
