"""Submits tasks, and records them for the cell or the task that is running."""

import asyncio
import contextlib
import functools
import os
import sys
import weakref
from collections.abc import Callable, Iterator
from typing import TYPE_CHECKING, Protocol

from recell.client.abandoned_writers import AbandonedWriters
from recell.client.failed_searches import iterate_failed_searches
from recell.client.failures import describe_unread_failures
from recell.client.file_view import FileView
from recell.client.library_notices import LibraryNotices
from recell.client.nested_summary import merge_nested_tasks
from recell.client.pickled_refs import confirm_unpickled_values
from recell.client.programs import HANDOVER_VARIABLE, Program, create_debug_source, describe_script
from recell.client.random_notices import RandomNotices
from recell.client.task_log import TaskLog
from recell.client.task_output import TaskOutput
from recell.cluster.catalog_client import CatalogClient
from recell.execution.force_ids import get_shared_force_id
from recell.execution.messages import CallSource
from recell.execution.subprocess_tasks import ParentWork, append_tables
from recell.execution.task_context import TaskContext, get_task_context, get_task_source
from recell.formats.cached_property import cached_property
from recell.formats.errors import RecellError
from recell.formats.task_tree import TaskTable
from recell.tracing.scope import share_staged_writes, suspend_tracing

if TYPE_CHECKING:
    from recell.client.batch import Batch
    from recell.client.definitions import DefinitionCache
    from recell.client.evaluator import Evaluator


class BatchListener(Protocol):
    def add_batch(self, batch: "Batch") -> None: ...


class Submitter:
    """`resume` makes the session protect from GC what this process then writes or looks up."""

    def __init__(self, file_view: FileView, catalog: CatalogClient, resume: Callable[[], None]) -> None:
        self.store = file_view.store
        self.library_notices = LibraryNotices(file_view.notify)
        self.random_notices = RandomNotices(file_view.notify)
        self.task_output = TaskOutput()
        self.batch_listeners: weakref.WeakSet[BatchListener] = weakref.WeakSet()
        self._file_view, self._catalog, self._resume = file_view, catalog, resume
        self._log: TaskLog | None = None
        self._parent_work: ParentWork | None = None
        script_path = getattr(sys.modules.get("__main__"), "__file__", None) or "python"
        name = (
            f"{self.store.client.config.credential.user}/{os.path.splitext(os.path.basename(script_path))[0]}"
        )
        self.source = CallSource(name.encode(errors="replace").decode(), os.urandom(8).hex())
        script = describe_script()
        # Returns what submitted the calls of a source. It is called on the I/O thread, at a failure.
        self.describe_program: Callable[[CallSource], Program | None] = lambda source: script
        self._is_repeated_run = HANDOVER_VARIABLE in os.environ
        self.cell_count = 0  # The number of calls of `record_tasks`.
        self._abandoned_writers = AbandonedWriters(self.store, file_view.directory, file_view.notify)

    @cached_property
    def definitions(self) -> "DefinitionCache":
        # It imports the serializer, which a run that restores every cell does not need.
        from recell.client.definitions import DefinitionCache

        return DefinitionCache(self._file_view, self._catalog, self._prepare_submission)

    @cached_property
    def evaluator(self) -> "Evaluator":
        from recell.client.evaluator import Evaluator

        return Evaluator(self._file_view, self.definitions, self.task_output, self.random_notices)

    def report_to_parent(self, work: ParentWork) -> None:
        """Add the later tasks of this process to `work`."""
        self._parent_work = work

    def set_cell(self, name: str, cell_index: int) -> None:
        """Attribute later tasks to that cell of the notebook `name`, in profiles, logs and failures."""
        self.source = CallSource(name, self.source.run_id, cell_index)

    @contextlib.contextmanager
    def record_tasks(self) -> Iterator[TaskLog]:
        """Collect the tasks that any thread submits in this context."""
        self.wait_for_abandoned_writers()
        outer_log, self._log = self._log, self._create_log()
        self.cell_count += 1
        self.random_notices.begin_cell()
        self.library_notices.begin_cell()
        try:
            yield self._log
        finally:
            self._log = outer_log
            self._file_view.files.discard_lookup_results()
            if "definitions" in vars(self):
                self.definitions.clear()  # Each holds a copy of its function's globals.

    def add_batch(self, batch: "Batch") -> None:
        self._resume()
        if asyncio._get_running_loop() is not self.store.loop:  # A callback on the I/O thread cannot wait.
            confirm_unpickled_values()
        batch.source, batch.describe_program = get_task_source() or self.source, self.describe_program
        if self._is_repeated_run and not get_task_source():  # It must not replace the run's own records.
            batch.source, batch.describe_program = create_debug_source(self.source), None
        if context := get_task_context():
            context.authorize_submission()
            if self._log is None:
                self._record_nested_tasks(context)
        else:
            self._prepare_submission()
        if context or self._parent_work:
            from recell.client.nested_reports import report_batch

            report_batch(batch, functools.partial(self._report_tables, context))
        if self._log:
            share_staged_writes()
            self._log.batches.append(batch)
            batch.is_logged, batch.written_files = True, self._log.written_files
            batch.discard_results, batch.force_id = self._log.discard_results, self._log.force_id
            batch.on_first_miss = self._log.start_discard_check
        elif force_id := get_shared_force_id():
            from recell.client.forced_tasks import ForcedTasks

            batch.discard_results, batch.force_id = (
                ForcedTasks(self._file_view, force_id).discard_results,
                force_id,
            )
        for listener in list(self.batch_listeners):
            listener.add_batch(batch)
        self.evaluator.add_batch(batch)

    def retain_values(self, contents: list[bytes]) -> None:
        """Add `contents` to the task results of the running cell."""
        if log := self._log:
            log.pickled_contents.update(contents)

    def has_pending_tasks(self) -> bool:
        return "evaluator" in vars(self) and bool(self.evaluator.pending_batches)

    def is_recording(self) -> bool:
        return self._log is not None

    def is_forced(self) -> bool:
        """Return whether the running cell must reuse no task."""
        context = get_task_context()
        if context:
            return bool(context.force_id)
        return bool(self._log.discard_results if self._log else get_shared_force_id())

    def get_unfinished_polls(self) -> dict[object, set[int]] | None:
        """Return those of the running cell or task (polls.py), if there is one."""
        return self._log.unfinished_polls if self._log else None

    def add_awaited_segment(self, owner: object, indices: range) -> None:
        if log := self._log:
            log.awaited_segments.add((owner, indices))

    def add_task_table(self, table: TaskTable) -> None:
        """Make the running cell reference the index entries in `table`, without counting them as tasks."""
        if self._log and table not in self._log.tables[-1:]:
            self._log.tables.append(table)
            self._report_tables(get_task_context(), [table])
        elif self._parent_work and not self._log:
            self._report_tables(None, [table])

    def print_task_output(self, can_raise: bool = False) -> None:
        """Print, in submission order, what finished tasks wrote to their standard streams.

        If `can_raise`, a warning of a Dask task that a filter turns into an exception is raised.
        """
        self.task_output.print_output(can_raise)

    def finish_tasks(self, should_wait: bool) -> None:
        """Wait for the unfinished tasks if `should_wait`, or else cancel them."""
        if "evaluator" in vars(self):
            pending = self._create_log()
            pending.batches = list(self.evaluator.pending_batches)
            pending.wait() if should_wait else pending.cancel()
            self.store.run(self.evaluator.resolver.wait_for_cancellations())
            self.evaluator.resolver.private_worker.stop()
            self.print_task_output()
            failure_lists = list(self.evaluator.resolver.unlogged_failures.values())
            for notice in describe_unread_failures(failure_lists) if should_wait else ():
                self._file_view.notify(notice)

    def _report_tables(self, context: TaskContext | None, tables: list[TaskTable]) -> None:
        if context:
            context.report_tables(tables)
        if self._parent_work:
            try:
                append_tables(self._parent_work, tables)
            except OSError as error:
                self._parent_work = None
                self._file_view.notify(
                    f"no checkpoint will keep the tasks of this subprocess from GC: {error}"
                )

    def _create_log(self) -> TaskLog:
        return TaskLog(self._file_view, lambda: self.evaluator)

    def _prepare_submission(self) -> None:
        if self._log is None:
            self.wait_for_abandoned_writers()

    def request_abandoned_writers(self) -> None:
        """Let the next `wait_for_abandoned_writers` share the round trip that follows."""
        self._abandoned_writers.start_request()

    def wait_for_abandoned_writers(self) -> None:
        """Call this before capturing a view, which has the files of those that are not waited for."""
        if get_task_context() is None and self._abandoned_writers.wait_until_finished():
            self._file_view.files.invalidate_all()

    def _record_nested_tasks(self, context: TaskContext) -> None:
        log = self._log = self._create_log()
        with suspend_tracing():
            context.report_tables([])
        if context.force_id:
            from recell.client.forced_tasks import ForcedTasks

            log.force_id = context.force_id
            log.discard_results = ForcedTasks(self._file_view, context.force_id).discard_results

        def merge_summary() -> None:
            self._log = None
            merge_nested_tasks(log, context, self._file_view)

        def record_finished_tasks() -> None:
            """`invalidate` must also reach the tasks of a parent that has failed."""
            context.observations += iterate_failed_searches(log.batches)
            if self._log is log:
                self._log = None
                with contextlib.suppress(RecellError):
                    context.task_tree = log.store_tree()

        context.finalizers.append(merge_summary)
        context.cleanups.insert(0, record_finished_tasks)
