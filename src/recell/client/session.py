"""This process's connection to a cluster."""

import collections
import contextlib
import os
import sys
import threading
from collections.abc import Callable, Iterator, Sequence
from typing import TYPE_CHECKING

from msgspec.structs import replace

from recell.client.abandoned_writers import AbandonedWriters
from recell.client.current_session import current
from recell.client.current_session import find_session as find_session
from recell.client.exit_callback import register_exit_callback
from recell.client.failed_searches import iterate_failed_searches
from recell.client.failures import describe_unread_failures
from recell.client.library_notices import LibraryNotices
from recell.client.lost_results import was_result_discarded
from recell.client.registration import Registration
from recell.client.task_log import TaskLog, TaskSummary
from recell.client.task_output import TaskOutput
from recell.cluster.blocking_store import BlockingStore
from recell.cluster.catalog_client import CatalogClient
from recell.cluster.catalog_messages import Run
from recell.cluster.config import ClusterConfig
from recell.cluster.embedded import resolve_cluster
from recell.cluster.imports import load_import_details
from recell.execution.files.client import ClusterFileWorkers
from recell.execution.force_ids import get_shared_force_id
from recell.execution.task_context import TaskContext, get_task_context
from recell.fingerprint.files import set_file_resolver
from recell.fingerprint.input_binding import set_process_binding
from recell.fingerprint.preimport_variables import read_entries
from recell.formats.cached_property import cached_property
from recell.formats.content import Content
from recell.formats.digest import Digest
from recell.formats.entry import SHARED_NAMESPACE, Entry
from recell.formats.errors import ContentMissingError, InvalidInputError, RecellError
from recell.formats.task_tree import TaskTable
from recell.formats.trace import FileEffect, Observation, View
from recell.formats.volatility import VolatileReason
from recell.tracing.environment.job_variables import apply_job_assignments
from recell.tracing.environment.library_inputs import LibraryInputs
from recell.tracing.files.digests import FileDigests
from recell.tracing.files.resolver import ViewFileResolver
from recell.tracing.files.snapshot import FileSnapshot
from recell.tracing.locations.paths import PathMapper
from recell.tracing.observations.assumptions import Assumptions
from recell.tracing.observations.validation import Validator
from recell.tracing.options.configuration import latest_configuration
from recell.tracing.options.error_modes import capture_error_modes
from recell.tracing.options.tasks import capture_options
from recell.tracing.outputs.accounts import capture_account
from recell.tracing.scope import mark_volatile, share_staged_writes, state, suspend_tracing
from recell.tracing.view import capture_view

if TYPE_CHECKING:
    from recell.client.batch import Batch
    from recell.client.definitions import CapturedDefinition
    from recell.client.evaluator import Evaluator


class Session:
    """Tasks resolve relative paths in `directory`. `namespace` is that of the import in use, if any."""

    def __init__(self, config: ClusterConfig, directory: str) -> None:
        self.config = config
        self.user = config.credential.user
        self.directory = os.path.realpath(directory)
        self.namespace = SHARED_NAMESPACE
        self.assumed_inputs: list[Observation] = []
        self.assumptions = Assumptions()
        self.site_inputs: list[Observation] = []
        self.on_notice: Callable[[str], None] = lambda text: print(f"recell: {text}", file=sys.stderr)
        # One attribute, because any thread may replace the view and what it was computed from.
        self._cached_view: tuple[View, tuple[object, ...]] = (capture_view(self.directory), ())
        self.store = BlockingStore(config)
        self.catalog = CatalogClient(self.store.client)
        self.digests = FileDigests(self.store, ClusterFileWorkers(self.store))
        self.files = FileSnapshot(self.digests)
        self._registration = Registration(self.store, self.catalog)
        self.confirmer = self._registration.confirmer
        self._log: TaskLog | None = None
        self.definitions: dict[str, CapturedDefinition] = {}
        self.library_notices = LibraryNotices(self.notify)
        self._random_fingerprints: collections.Counter[Digest | str] = collections.Counter()
        self.task_output = TaskOutput()
        self._abandoned_writers = AbandonedWriters(self.store, self.directory, self.notify)
        self._install_file_resolver()
        set_process_binding(None)
        self.resume()

    @cached_property
    def evaluator(self) -> "Evaluator":
        from recell.client.evaluator import Evaluator

        return Evaluator(self)

    def get_view(self) -> View:
        """Return the present view. It is the same object for as long as nothing changes."""
        with suspend_tracing():
            context = get_task_context()
            options, modes = capture_options(context.view if context else None), capture_error_modes()
            sources = (
                os.getcwd(),
                capture_account(),
                sys.argv[1:],
                dict(vars(os.environ)["_data"]),
                context,
                self.namespace,
                options,
                modes,
                dict(latest_configuration),
            )
        cached_view, cached_sources = self._cached_view
        if sources == cached_sources:
            return cached_view
        view = replace(
            capture_view(self.directory), options=options, error_modes=modes, namespace=self.namespace
        )
        if context:
            view = replace(
                context.view,
                working_directory=view.working_directory,
                environ=view.environ,
                options=options,
                error_modes=modes,
            )
        view = cached_view if view == cached_view else view
        self._cached_view = (view, sources)
        return view

    def get_task_view(self) -> View:
        """Return the view of the tasks that are submitted now. Nested ones inherit their variables."""
        view = self.get_view() if get_task_context() else apply_job_assignments(self.get_view())
        return replace(view, environ=view.environ | read_entries) if read_entries else view

    def create_validator(self, view: View | None = None) -> Validator:
        return Validator(view or self.get_view(), self.files, self.assumptions)

    def install_effects(
        self, effects: Sequence[FileEffect], view: View | None = None, submission_time: float = 0.0
    ) -> None:
        """Publish the files of work that was reused, or that has just executed after `submission_time`."""
        from recell.client.private_worker import authorize_nested_publication
        from recell.client.replaced_inputs import guard_replaced_inputs
        from recell.tracing.outputs.effects import install_effects

        view = view or self.get_view()
        if get_task_context():
            authorize_nested_publication(view, effects[0].path)
        try:
            with guard_replaced_inputs(effects, view, self.digests):
                backup_paths = install_effects(
                    effects, view, self.store, self.digests, submission_time, self.files
                )
        finally:
            self.files.invalidate(
                filter(None, map(PathMapper(view).to_path, (item.path for item in effects)))
            )
        for path in backup_paths:
            self.notify(f"replaced or deleted {os.path.basename(path)}; its previous content is in {path}")

    def use_namespace(self, namespace: str) -> None:
        """Consult the entries and assumed inputs of an import before the shared index."""
        self.namespace = namespace
        self.store.run(self._registration.use_import(namespace))
        details = self.store.run(load_import_details(self.catalog, self.store.contents, namespace))
        self.assumed_inputs, self.site_inputs = details.assumed_inputs, details.site_inputs
        self.assumptions = Assumptions(
            details.assumed_inputs, details.layout, [item.path for item in details.input_files]
        )
        state.assumed_entries = self.assumptions.find_assumed_entries(PathMapper(self._cached_view[0]))
        from recell.client.recorded_inputs import AssumedInputs

        set_process_binding(AssumedInputs(self._cached_view[0], self.assumed_inputs))
        self._install_file_resolver()

    def confirm_cell(self, cell: Entry) -> bool:
        """Return whether every blob and task result that `cell` references is saved, and protect them."""
        return self.store.run(self.confirmer.confirm_cell(cell, self.namespace))

    def require_contents(self, cell: Entry) -> None:
        """Recompute the missing results that the executed `cell` links, or raise ContentMissingError."""
        if digests := self.store.run(self.confirmer.find_incomplete_blobs([cell])):
            error = ContentMissingError("The store lacks a result that the cell references", tuple(digests))
            self.confirm_cell(cell)  # Flags the tasks that produced them.
            self.store.run(self.evaluator.lineage.recover_results(error, requires_all=False))
            if self.store.run(self.confirmer.find_incomplete_blobs([cell])):
                raise error

    def protect_checkpoint(self, run: Run) -> None:
        """Keep the checkpoint of `run` readable until `release`, even if it is pruned."""
        self.resume()
        self.store.run(self.confirmer.protect_checkpoint(run.checkpoint, run.namespace))

    def was_result_discarded(self, fingerprint: Digest) -> bool:
        """Return whether an earlier result of the task `fingerprint` was invalidated."""
        return self.store.run(was_result_discarded(self.store.client, fingerprint, self.namespace))

    async def commit(
        self, name: str, checkpoint: Content, run_id: str, cell_outcomes: tuple[tuple[str, str], ...] = ()
    ) -> None:
        await self._registration.commit_checkpoint(name, checkpoint, run_id, self.namespace, cell_outcomes)

    def resume(self) -> None:
        """Protect what this client writes or looks up from GC, until `release`."""
        if self.catalog.session is None:
            self.store.run(self._registration.register())
            if context := get_task_context():
                context.cleanups.append(self.release)
                if context.view.namespace != self.namespace:
                    self.use_namespace(context.view.namespace)

    def release(self) -> None:
        """Stop holding back GC. The caller has pinned the checkpoint that it will build on."""
        self.store.run(self.catalog.close_session())

    def notify(self, text: str) -> None:
        self.on_notice(text)

    @contextlib.contextmanager
    def record_tasks(self) -> Iterator[TaskLog]:
        """Collect the tasks that any thread submits in this context."""
        self._wait_for_abandoned_writers()
        outer_log, self._log = self._log, TaskLog(self)
        self._random_fingerprints.clear()
        self.library_notices.begin_cell()
        try:
            yield self._log
        finally:
            self._log = outer_log
            self.definitions.clear()  # Each holds a copy of its function's globals.

    def add_batch(self, batch: "Batch") -> None:
        self.resume()
        if context := get_task_context():
            from recell.client.nested_reports import report_batch

            context.authorize_submission()
            if self._log is None:
                self._record_nested_tasks(context)
            report_batch(batch, context)
        elif self._log is None:
            self._wait_for_abandoned_writers()
        if self._log:
            share_staged_writes()
            self._log.batches.append(batch)
            batch.is_logged, batch.written_files = True, self._log.written_files
            batch.discard_results, batch.force_id = self._log.discard_results, self._log.force_id
        elif force_id := get_shared_force_id():
            from recell.client.forced_tasks import ForcedTasks

            batch.discard_results, batch.force_id = ForcedTasks(self, force_id).discard_results, force_id
        self.evaluator.add_batch(batch)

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
            if context := get_task_context():
                context.report_tables([table])

    def add_random_task(self, batch: "Batch", index: int) -> None:
        counts = self._random_fingerprints
        counts[batch.fingerprints[index]] += 1
        if counts[batch.fingerprints[index]] > 1 and not counts[batch.name]:
            counts[batch.name] += 1
            self.notify(
                f"{batch.name} draws unseeded random numbers, and identical calls share one result. "
                "Pass a seed or a member id to get independent samples"
            )

    def add_task_output(self, batch: "Batch", index: int) -> None:
        self.task_output.add_output(batch, index)

    def print_task_output(self, can_raise: bool = False) -> None:
        """Print, in submission order, what finished tasks wrote to their standard streams.

        If `can_raise`, a warning of a Dask task that a filter turns into an exception is raised.
        """
        self.task_output.print_output(can_raise)

    def close(self, should_wait: bool = False) -> None:
        """Disconnect. Unless `should_wait` is set, unfinished tasks are cancelled."""
        try:
            if "evaluator" in vars(self):
                pending = TaskLog(self)
                pending.batches = list(self.evaluator.pending_batches)
                pending.wait() if should_wait else pending.cancel()
                self.store.run(self.evaluator.resolver.wait_for_cancellations())
                self.evaluator.resolver.private_worker.stop()
                self.print_task_output()
                failure_lists = list(self.evaluator.resolver.unlogged_failures.values())
                for notice in describe_unread_failures(failure_lists) if should_wait else ():
                    self.notify(notice)
        finally:
            self.release()
            self.store.close()

    def _wait_for_abandoned_writers(self) -> None:
        if get_task_context() is None and self._abandoned_writers.wait_until_finished():
            self.files.invalidate_all()

    def _install_file_resolver(self) -> None:
        if get_task_context() is None:
            set_file_resolver(ViewFileResolver(self._cached_view[0], self.files, self.assumed_inputs))

    def _record_nested_tasks(self, context: TaskContext) -> None:
        log = self._log = TaskLog(self)
        with suspend_tracing():
            context.report_tables([])
        if context.force_id:
            from recell.client.forced_tasks import ForcedTasks

            log.force_id = context.force_id
            log.discard_results = ForcedTasks(self, context.force_id).discard_results

        def merge_summary() -> None:
            self._log = None
            summary = log.summarize()
            observations = list(map(LibraryInputs(context.view).rebase_options, summary.observations))
            context.observations += observations
            context.effects += summary.effects
            context.task_tree = summary.tree
            context.updated_files += log.list_updated_files()
            context.volatile_reasons += summary.volatile_reasons
            if summary.effects:
                context.volatile_reasons += self._describe_parent_conflicts(log, summary, context.view)
            # No waiter could validate what the nested tasks observed of the task's own variables.
            is_changed = any(
                item.definition.group.view.environ != context.view.environ for item in log.batches
            )
            if is_changed and self.create_validator(context.view).find_changes(observations):
                context.volatile_reasons.append(
                    VolatileReason("set an environment variable that its nested tasks read")
                )

        def record_finished_tasks() -> None:
            """`invalidate` must also reach the tasks of a parent that has failed."""
            context.observations += iterate_failed_searches(log.batches)
            if self._log is log:
                self._log = None
                with contextlib.suppress(RecellError):
                    context.task_tree = log.store_tree()

        context.finalizers.append(merge_summary)
        context.cleanups.insert(0, record_finished_tasks)

    def _describe_parent_conflicts(
        self, log: TaskLog, summary: TaskSummary, view: View
    ) -> list[VolatileReason]:
        """Check what the finished task itself saw of the files that its nested tasks in `log` wrote."""
        from recell.tracing.observations.resolution import resolve_trace
        from recell.tracing.outputs.destinations import select_preconditions
        from recell.tracing.tracer import start_tracer

        observations = resolve_trace(start_tracer().log, view, self.digests).observations
        reasons = log.written_files.describe_cell_conflicts(start_tracer().log, observations, view)
        # A waiter would take such a change for another process's, and execute the task again.
        preconditions = select_preconditions([*observations, *summary.observations], summary.effects)
        if not view.sandbox and self.create_validator(view).find_changes(preconditions):
            reasons.append(VolatileReason("examined a path that its nested tasks then changed"))
        return reasons


_session_lock = threading.RLock()


def get_session() -> Session:
    """Return this process's session, connecting to the default cluster on first use."""
    with _session_lock:
        try:
            if current.session and get_task_context():
                current.session.resume()  # An earlier task of this process may have released it.
            return current.session or start_session()
        except Exception:
            mark_volatile("could not connect to the cluster")
            raise


def start_session(directory: str | None = None, config: ClusterConfig | None = None) -> Session:
    """Replace this process's session. `directory` defaults to the working directory."""
    with _session_lock, suspend_tracing():
        close_session()
        current.session = Session(config or resolve_cluster(), directory or os.getcwd())
        return current.session


def close_session() -> None:
    """Wait for unfinished tasks, unless an exception is ending the program, and disconnect."""
    if current.session:
        try:
            current.session.close(should_wait=not hasattr(sys, "last_value"))
        finally:
            current.session = None


def connect(cluster_file: str | os.PathLike[str]) -> None:
    """Run this process's tasks on the cluster that `cluster_file` describes."""
    with suspend_tracing():
        config = resolve_cluster(cluster_file)
    if current.session and current.session.config == config:
        return
    if current.session and current.session._log:
        raise InvalidInputError(
            f"A notebook cannot switch to the cluster in {cluster_file}; use --cluster or RECELL_CLUSTER"
        )
    start_session(config=config)


def _forget_session() -> None:
    global _session_lock
    current.session, _session_lock = None, threading.RLock()


os.register_at_fork(after_in_child=_forget_session)
register_exit_callback(close_session)
