"""Executing cells under observation and saving them."""

import contextlib
import operator
import os
import sys
import time
import weakref
from collections.abc import Callable, Iterable, Iterator, Sequence
from dataclasses import dataclass, field

from msgspec.structs import replace

from recell.client.dask import integration
from recell.client.failed_searches import iterate_failed_searches
from recell.client.task_log import TaskLog
from recell.execution.force_ids import export_force_id_path, share_force_id
from recell.execution.subprocess_tasks import export_parent_work, take_reports
from recell.fingerprint.modules import is_local_module
from recell.formats.content import NO_CONTENT, Content, Payload
from recell.formats.cyclic_gc import pause_cyclic_gc
from recell.formats.entry import Entry
from recell.formats.errors import ContentMissingError, SerializationError
from recell.formats.idle_work import use_idle_work
from recell.formats.merkle import ContentTree, build_tree
from recell.formats.records import encode_record
from recell.formats.trace import (
    Effects,
    Observation,
    ObservationKind,
    View,
    compute_variant,
    encode_effects,
)
from recell.formats.volatility import IN_PLACE_KINDS, VolatileKind, VolatileReason
from recell.libraries.configuration_files import MATPLOTLIB_FILE_NAME
from recell.notebook.cell_execution import CellCapture, CellExecution
from recell.notebook.cell_index import Miss, SavedCell, build_reads_tree, create_unindexed_cell
from recell.notebook.cell_sequence import CellSequence, Step
from recell.notebook.cell_source import CellSource
from recell.notebook.dataset_versions import find_version_error, mark_replaced_inputs, record_closed_datasets
from recell.notebook.dependencies import join_phrases, widen_part_reads
from recell.notebook.interpreter_state import InterpreterState
from recell.notebook.invalid_files import CellFileChanges
from recell.notebook.ipython.directory_history import DirectoryHistory
from recell.notebook.ipython.output_history import find_history_holders, provide_output_history
from recell.notebook.ipython.tracked_shell import TrackedShell
from recell.notebook.libraries.early_imports import EarlyImports
from recell.notebook.libraries.local_modules import adopt_edited_sources, list_executed_sources
from recell.notebook.omitted_outputs import select_unwritten_reads
from recell.notebook.outputs import has_live_widgets, has_timings, hash_printed_text
from recell.notebook.process.library_options import add_task_options
from recell.notebook.process.settings import ProcessSettings, list_unsaved_variables
from recell.notebook.read_handles import observe_handles
from recell.notebook.records import EXCEPTION_REASON, compute_cell_fingerprint
from recell.notebook.replay.decision import is_reproduction
from recell.notebook.replay.errors import DatasetVersionError, RepeatedImportError, ReplayError
from recell.notebook.replay.file_changes import (
    collect_accesses,
    collect_logged_texts,
    list_unrepeatable_changes,
)
from recell.notebook.replay.files import isolate_files, isolate_imports, restore_import_records
from recell.notebook.replay.input_guard import InputGuard
from recell.notebook.replay.lineage import extend_lineages
from recell.notebook.replay.unused_settings import find_unused_settings
from recell.notebook.report import CellReport, TaskGroupReport, TaskReport
from recell.notebook.reporting.task_explanations import explain_task_groups
from recell.notebook.restored_datasets import opened_versions, reset_dataset_accesses
from recell.notebook.saving.edited_cells import CellLocator, find_inherited_markers
from recell.notebook.saving.forced_execution import ForcedExecution, select_invalidation_markers
from recell.notebook.state import Binding, Origin, State
from recell.notebook.temporary_directories import record_exclusive_directories
from recell.notebook.updated_inputs import record_existing_files, record_updates
from recell.notebook.variables.capture import retry_serialization
from recell.notebook.variables.rebasing import rebase_record, should_rebase
from recell.notebook.variables.value_description import is_widget
from recell.tracing.environment.variables import withheld_variables
from recell.tracing.hooks.faults import INTERRUPTED
from recell.tracing.hooks.patching import call_untraced, wrap_function
from recell.tracing.locations.paths import NOTEBOOK_ROOT, PathMapper, strip_selector
from recell.tracing.observations.assumptions import PATH_KINDS, AbsentInputError
from recell.tracing.observations.failed_requests import list_failed_requests
from recell.tracing.observations.identity import observe_outer_paths
from recell.tracing.observations.nested_work import merge_effects, merge_observations
from recell.tracing.observations.resolution import name_path
from recell.tracing.observations.sealed_urls import seal_urls
from recell.tracing.observations.url_sources import update_url_context
from recell.tracing.observations.withheld import list_variable_searches
from recell.tracing.options import monitor
from recell.tracing.outputs.backups import Backups
from recell.tracing.outputs.effects import BatchedFiles, save_effects
from recell.tracing.outputs.errors import OutputConflictError
from recell.tracing.outputs.invalid_outputs import list_implicit_creations, remove_files
from recell.tracing.outputs.log_files import remove_log_suffix
from recell.tracing.outputs.updates import convert_updates
from recell.tracing.recording.access_log import AccessLog
from recell.tracing.scope import mark_volatile, suspend_tracing
from recell.tracing.scope import state as tracing_state
from recell.tracing.seccomp.launcher import Supervisor
from recell.tracing.tracer import install_hooks, start_tracer
from recell.tracing.unfiltered_thread import start_unfiltered_thread
from recell.tracing.view import capture_view

_CACHEABLE_KINDS = frozenset(
    {
        *(ObservationKind.FILE, ObservationKind.PROBE, ObservationKind.LISTING, ObservationKind.LINK),
        *(ObservationKind.METADATA, ObservationKind.URL, ObservationKind.URL_LISTING),
        ObservationKind.ENVIRONMENT_VARIABLE,
    }
)


@dataclass(eq=False)
class RunningCell:
    index: int
    source: CellSource
    execution: CellExecution
    view: View
    tasks: TaskLog
    scopes: contextlib.ExitStack
    early_imports: EarlyImports
    earlier_jobs: list[str]  # Those whose writes would count as this cell's.
    file_changes: CellFileChanges | None  # Only under an import with assumed inputs.
    forced_execution: ForcedExecution | None
    start_time: float = field(default_factory=time.monotonic)
    task_groups: list[TaskGroupReport] = field(default_factory=list)
    log: AccessLog = field(default_factory=AccessLog)  # Is set by `CellRecorder.capture_cell`.

    def report_tasks(self, report: CellReport) -> None:
        counts = self.tasks.get_counts()
        report.tasks = TaskReport(counts.submitted, counts.executed, counts.reused)
        report.task_groups = self.task_groups


_interpreters: dict[TrackedShell, InterpreterState] = {}


def prepare_interpreter(
    shell: TrackedShell, directory: str, settings: ProcessSettings, is_interactive: bool
) -> InterpreterState:
    """Install the hooks for executing cells in `shell`, unless a preload server has done so."""
    if shell not in _interpreters:
        integration.install()
        install_hooks()  # The source loader must be outermost: a staging tracer skips inner ones.
        # The extension examines the files of all new modules, whichever cell happens to be running.
        wrap_function("IPython.extensions.autoreload", "ModuleReloader.filename_and_mtime", call_untraced)
        _interpreters[shell] = InterpreterState(shell, directory, settings, is_interactive)
    return _interpreters[shell]


class CellRecorder:
    """The stages of a cell's execution, around the shell's own: begin, stop, capture, build, append."""

    def __init__(self, sequence: CellSequence, shell: TrackedShell, supervisor: Supervisor | None) -> None:
        self._sequence = sequence
        self._session = session = sequence.session
        self._shell = shell
        export_force_id_path()  # A replay can start a process before any cell executes.
        export_parent_work(session.config.cluster_id, session.namespace)
        self._running_tasks: list[TaskLog] = []
        self._live_bindings = weakref.WeakSet[Binding]()
        shell.is_bound = lambda name: name in sequence.state.bindings
        settings = sequence.process_settings
        self.interpreter = prepare_interpreter(shell, session.directory, settings, sequence.is_interactive)
        self.interpreter.attach_run(
            session.store, settings, self._isolate_files, self._isolate_imports, sequence.emit
        )
        self.interpreter.find_unused_settings = lambda origin, names: find_unused_settings(
            sequence, origin, names
        )
        self.interpreter.restore_import_records = lambda origin: restore_import_records(
            sequence, self.interpreter.import_records, origin
        )
        self.interpreter.libraries.has_absent_inputs = lambda: bool(sequence.index.used_assumptions)
        self.interpreter.accumulated_states.append(DirectoryHistory(shell, session.directory))
        start_unfiltered_thread()
        self._tracer = start_tracer(supervisor)

    def import_libraries(
        self, sources: Sequence[CellSource], predicted_state: State, is_finished: Callable[[], bool]
    ) -> None:
        """Between cells, import what `sources` would need in `predicted_state`, until `is_finished()`."""
        state = self._sequence.state
        if not any(map(self.interpreter.replayer.needs_setup, state.library_origins)):
            with contextlib.suppress(ContentMissingError):  # The first cell that executes handles it.
                self.interpreter.synchronize_process(state)
                EarlyImports(self.interpreter, predicted_state, sources).import_between_cells(is_finished)

    def prepare_process(self) -> None:
        """Bring files, libraries and the shell to the sequence's state."""
        self._sequence.files.apply_deletions()
        self.interpreter.synchronize_process(self._sequence.state)
        self.interpreter.variables.load_variables(self._list_transformer_globals())

    def begin_cell(
        self,
        index: int,
        source: CellSource,
        locate_cell: CellLocator,
        later_sources: Sequence[CellSource] = (),
    ) -> RunningCell:
        """Prepare the process for `source`, and start observing it.

        Its waits for tasks are used for the deferred imports that the cells `later_sources` may need.
        """
        markers = select_invalidation_markers(self._sequence.index, self._sequence.name, source)
        lookup = self._sequence.index.lookups.get(source.digest)
        inherited = find_inherited_markers(self._session, self._sequence.name, locate_cell, lookup)
        assumptions = self._session.file_view.assumptions
        assumptions.omitted_outputs.reused_paths.clear()
        assumptions.omitted_outputs.select_unwritten_reads = lambda observations: select_unwritten_reads(
            assumptions, self._sequence.state, observations
        )
        self.prepare_process()
        export_parent_work(self._session.config.cluster_id, self._session.namespace)
        origins = [step.origin for step in self._sequence.steps]
        update_url_context(
            (subject for origin in origins for subject in origin.record.import_inputs),
            "\n".join([source.text, *(origin.source for origin in origins), *list_executed_sources()]),
        )
        reset_dataset_accesses()
        history_names = provide_output_history(self.interpreter, self._sequence.steps, source)
        earlier_jobs = self.interpreter.background_work.list_writers()
        execution = CellExecution(self.interpreter, self._sequence.state, source)
        self._session.submitter.wait_for_abandoned_writers()
        view = capture_view(self._session.directory)
        with contextlib.ExitStack() as scopes, contextlib.ExitStack() as file_scope:
            changes = (
                file_scope.enter_context(CellFileChanges()) if self._session.file_view.assumptions else None
            )
            scopes.callback(execution.stop_observing)
            execution.tracker.read_variables(find_history_holders(self.interpreter, history_names))
            execution.tracker.read_variables(self._list_transformer_globals())
            self._session.submitter.set_cell(self._sequence.name, index)
            tasks = scopes.enter_context(self._session.submitter.record_tasks())
            forced = None
            if (source.is_forced or markers or inherited.markers) and not view.sandbox:
                forced = ForcedExecution(self._session, source, markers, inherited, tasks)
                scopes.enter_context(share_force_id(tasks.force_id))
            self._running_tasks.append(tasks)
            scopes.callback(self._running_tasks.remove, tasks)
            scopes.enter_context(self._tracer.observe(view))
            guard = InputGuard(self._sequence, self.interpreter, source, execution.tracker)
            scopes.enter_context(guard.watch_writes())
            imports = EarlyImports(self.interpreter, self._sequence.state, later_sources)
            scopes.enter_context(use_idle_work(imports.import_in_cell))
            if history_names:
                mark_volatile(
                    f"read the history variable {', '.join(history_names)}", VolatileKind.EXTERNAL_ACCESS
                )
            file_scope.pop_all()
            return RunningCell(
                index,
                source,
                execution,
                view,
                tasks,
                scopes.pop_all(),
                imports,
                earlier_jobs,
                changes,
                forced,
            )

    def stop_cell(self, cell: RunningCell, timeout: float | None = None) -> bool:
        """Stop observing, and return whether the cell's tasks finished within `timeout`."""
        with cell.file_changes or contextlib.nullcontext():
            is_finished = self._stop_and_wait(cell, timeout)
        if self._tracer.log and self._tracer.log.refusal:
            self._session.notify(self._tracer.log.refusal)
        self._check_assumed_inputs(cell)
        self._check_dataset_versions(cell)
        return is_finished

    def _check_dataset_versions(self, cell: RunningCell) -> None:
        """Fail the stopped `cell` if a restored dataset gave it the data of a replacing file."""
        if self.interpreter.replayer.failure or isinstance(self._shell.cell_error, KeyboardInterrupt):
            return
        names = cell.execution.tracker.reads
        mark_replaced_inputs(self._sequence, names, self._tracer.log or AccessLog())
        if error := find_version_error(
            self._sequence, names, opened_versions, cell.tasks, self._live_bindings
        ):
            self.interpreter.replayer.failure = self._shell.cell_error = error
            self._shell.showtraceback((type(error), error, None), exception_only=True)

    def _stop_and_wait(self, cell: RunningCell, timeout: float | None) -> bool:
        with cell.scopes:
            self.interpreter.modules.import_reachable_modules()
            cell.execution.tracker.read_variables(self.interpreter.background_work.record_busy_jobs())
        if isinstance(self._shell.cell_error, KeyboardInterrupt) or INTERRUPTED in cell.execution.faults:
            cell.tasks.cancel()
        try:
            if not cell.tasks.wait(0):
                cell.early_imports.import_between_cells(lambda: cell.tasks.wait(0))
            is_finished = cell.tasks.wait(timeout)
        except KeyboardInterrupt:
            cell.tasks.cancel()
            self._shell.cell_error, is_finished = KeyboardInterrupt(), cell.tasks.wait()
        cell.execution.measure_cost(has_pending_tasks=not is_finished)
        self._session.submitter.print_task_output()
        self._shell.flush_outputs()
        return is_finished

    def _check_assumed_inputs(self, cell: RunningCell) -> None:
        """Fail the stopped `cell` if it succeeded without an input that the import in use assumes."""
        if not (assumptions := self._session.file_view.assumptions):
            return
        log, mapper = self._tracer.log or AccessLog(), PathMapper(cell.view)
        created_paths = list_implicit_creations(log)
        created_paths.update(
            mapper.require_path(item.path) for item in cell.tasks.list_updated_files() if not item.signature
        )
        recreated = assumptions.select_recreated_inputs(created_paths, cell.view)
        backups = Backups(cell.view, self._session.store, self._session.file_view.files, 0.0)
        if self._shell.cell_error is None:
            missed = assumptions.find_missed_inputs(self._list_searches(cell, log), cell.view)
            if missed or recreated:
                self._shell.cell_error = error = AbsentInputError(
                    min([*missed.values(), *map(assumptions.describe_absent_file, recreated)])
                )
                self._shell.showtraceback((type(error), error, None), exception_only=True)
        elif not isinstance(self._shell.cell_error, AbsentInputError | KeyboardInterrupt) and (
            missed := assumptions.find_missed_inputs(self._list_searches(cell, log), cell.view)
        ):
            self._session.notify(f"The cell may have failed because {min(missed.values())}")
        if recreated:  # Also if the cell raised, because the next run would take them for the inputs.
            remove_files(list(filter(os.path.isfile, recreated)), backups)
        if is_invalid := isinstance(self._shell.cell_error, AbsentInputError):
            cell.tasks.cancel()
            task_paths = cell.tasks.written_files.list_changed_paths()
            try:
                if directory := cell.file_changes and cell.file_changes.undo_changes(log, task_paths):
                    backups.paths.append(directory)
            except OSError as failure:
                self._session.notify(f"Cannot undo the invalid files of the failed cell: {failure}")
        elif cell.file_changes:
            cell.file_changes.accept_changes()
        if recreated or is_invalid:
            self._session.file_view.files.invalidate_all()
        if backups.paths:
            self._session.notify(
                f"Moved the files that the failed cell created to {join_phrases(backups.paths)}"
            )

    def _list_searches(self, cell: RunningCell, log: AccessLog) -> list[Observation]:
        """Return what the stopped `cell` looked for, also through its failed tasks and earlier imports."""
        # No bundle can provide the author's configuration directory of a library, such as ~/.astropy/config.
        ignored_paths = self._session.file_view.assumptions.select_unused_home_directories(
            (path for name, paths in log.import_paths.items() if not is_local_module(name) for path in paths),
            PathMapper(cell.view),
        )
        searches = [item for item in log.inputs if item.subject not in ignored_paths]
        searches += [*list_failed_requests(log), *iterate_failed_searches(cell.tasks.batches)]
        records = (
            step.cell.record for step in self._sequence.steps if step.cell.record.code == cell.source.digest
        )
        # A kernel repeats the cell that loads the withheld variables.
        if withheld_variables and not any(list_unsaved_variables(item.settings.items()) for item in records):
            subjects = call_untraced(cell.execution.list_library_subjects)
            searches += call_untraced(list_variable_searches, log, subjects)
        if any(package == "matplotlib" for package, _ in list(monitor.read_options)):
            searches.append(
                Observation(ObservationKind.PROBE, f"{NOTEBOOK_ROOT}/{MATPLOTLIB_FILE_NAME}", b"")
            )
        return searches

    @pause_cyclic_gc()
    def capture_cell(self, cell: RunningCell, error: BaseException | None = None) -> CellCapture:
        """Describe the stopped `cell`, which raised `error` if one is given, and save its written files."""
        messages = self._shell.output_recorder.get_messages()
        log, earlier_cells = self._tracer.log, (step.cell for step in self._sequence.steps)
        updates = convert_updates(
            log, lambda: self._sequence.files.get_outputs(earlier_cells), self._session.file_view.digests
        )
        capture = cell.execution.capture_cell(messages, log, cell.view, self._session.file_view.digests)
        record_updates(capture.record, capture.trace, log, updates)
        record_closed_datasets(self._sequence, capture.initial_state, capture.record)
        observe_handles(
            capture.record,
            capture.initial_state,
            capture.trace.observations,
            log,
            cell.view,
            self._session.file_view.digests,
        )
        capture.record.omitted_outputs = sorted(
            self._session.file_view.assumptions.omitted_outputs.reused_paths
        )
        if log:
            cell.log = log
        if log and log.import_inputs:
            subjects = {item for path in log.import_inputs for item in name_path(path, log, cell.view)}
            reads = (item for item in capture.trace.observations if item.kind is ObservationKind.FILE)
            capture.record.import_inputs = sorted(subjects.intersection(item.subject for item in reads))
        for path, text in log.logged_texts.items() if log else ():
            capture.record.logged_texts[PathMapper(cell.view).to_subject(path)] = text
        if log and log.writes and not capture.record.volatile_reasons:
            capture.record.volatile_reasons += [
                VolatileReason(f"overlapped with {job} and wrote a file") for job in cell.earlier_jobs
            ]
        capture.record.has_widgets = has_live_widgets(messages) or any(
            map(is_widget, capture.variables.values.values())
        )
        if error is not None or any(message.type == "error" for message in messages):
            capture.record.volatile_reasons.insert(0, EXCEPTION_REASON)
        capture.record.volatile_reasons += self.interpreter.replayer.list_volatile_reasons(capture.record)
        subprocess_tables, pickled_contents = take_reports()
        cell.tasks.pickled_contents.update(pickled_contents)
        if capture.record.volatile_reasons:  # Otherwise no process of this cell has connected to the cluster.
            cell.tasks.subprocess_tables += subprocess_tables
        reasons = [
            item for item in capture.record.volatile_reasons if item.kind is not VolatileKind.UNSAVED_VARIABLE
        ]
        if (reasons == [EXCEPTION_REASON] and isinstance(error, Exception) and not cell.tasks.batches) or (
            capture.record.volatile_reasons and not reasons and not cell.tasks.batches
        ):
            _identify_changes_by_inputs(capture)
        self.interpreter.replayer.add_execution(capture.initial_state, capture.record)
        if failure := self.interpreter.replayer.failure:
            capture.record.volatile_reasons.append(VolatileReason(failure.reason))
        files = BatchedFiles(self._session.store, self._session.store.put_trees)
        record_exclusive_directories(capture.record, capture.trace.writes, cell.view)
        capture.effects = save_effects(capture.trace.writes, files)
        capture.record.volatile_reasons += cell.tasks.written_files.describe_cell_conflicts(
            self._tracer.log, capture.trace.observations, cell.view
        )
        capture.trace.observations = cell.tasks.written_files.select_inputs(
            self._tracer.log, capture.trace.observations, cell.view
        )
        capture.variables.trees += files.take_trees()
        return capture

    def list_unrepeatable_changes(self, first_index: int, cell: RunningCell | None) -> list[str]:
        """Describe what keeps the cells from `first_index` to the failed `cell` from executing again."""
        log = self._tracer.log or AccessLog()
        accesses = collect_accesses(self._sequence, log, cell.tasks, cell.view) if cell else None
        texts = collect_logged_texts(self._sequence, first_index, log if cell else None)
        return list_unrepeatable_changes(self._sequence, first_index, accesses, texts)

    def remove_logged_texts(self, first_index: int, cell: RunningCell | None) -> None:
        """Remove from the log files what the cells from `first_index` to the failed `cell` logged."""
        texts = collect_logged_texts(self._sequence, first_index, self._tracer.log if cell else None)
        for path, text in texts.items():
            remove_log_suffix(path, text)
        self._session.file_view.files.invalidate(list(texts))

    def build_cell(self, capture: CellCapture, cell: RunningCell | None) -> SavedCell:
        """Wait for the tasks of `cell`, and return `capture` as `CellSequence.store_cell` takes it."""
        record, trees = capture.record, list(capture.variables.trees)
        observations, effects, task_tree = set(capture.trace.observations), capture.effects, NO_CONTENT
        if cell is not None:
            cell.tasks.wait()
            record_existing_files(record, cell.log, cell.tasks, cell.view)
            record.volatile_reasons += cell.tasks.written_files.describe_foreign_entries(
                cell.log.foreign_paths, cell.view
            )
            if cell.forced_execution:
                cell.forced_execution.finish_execution(record.has_volatile_kind(VolatileKind.EXCEPTION))
        if cell is not None and cell.tasks.has_results():
            summary = cell.tasks.summarize(trees)
            observations = merge_observations(capture.trace, summary.observations, summary.effects, cell.view)
            if recreated := cell.tasks.written_files.list_recreated_inputs():
                earlier_trace = replace(capture.trace, observations=[], new_paths=set())
                observations |= merge_observations(earlier_trace, recreated, (), cell.view)
            effects, task_tree = (
                merge_effects(capture.trace, effects, summary.effects, cell.view),
                summary.tree,
            )
            record.volatile_reasons += summary.volatile_reasons
            record.volatile_inputs = cell.tasks.list_volatile_inputs()
            add_task_options(record, capture.initial_state, observations)
            widen_part_reads(record, capture.initial_state, observations)
            record.task_count = cell.tasks.get_counts().submitted
            for batch in cell.tasks.batches:
                if (resources := batch.definition.group.resources) and resources.cpus > 1:
                    record.task_cpus[batch.name] = resources.cpus
            describe_change = self._session.file_view.create_validator().describe_change
            cell.task_groups = explain_task_groups(
                summary.groups, self._sequence.list_earlier_records(), describe_change
            )
            record.task_components = {group.name: group.components for group in summary.groups}
        if cell is not None:
            trace = capture.trace
            observations = seal_urls(observations, trace.observations, cell.view, bool(trace.changed_inputs))
        is_latest = cell is not None and self._sequence.state is capture.initial_state
        if is_latest and record.has_volatile_kind(*IN_PLACE_KINDS):
            paths = self._tracer.log.modified_in_place if self._tracer.log else []
            earlier_cells = (step.cell for step in self._sequence.steps)
            updates = self._sequence.files.save_updated_outputs(earlier_cells, effects, paths)
            effects, record.updated_files = [*effects, *updates], [item.path for item in updates]
        # Timings vary, and so does the order in which tasks print.
        if record.has_values_without_content() and not (record.task_count or has_timings(capture.messages)):
            record.text_digest = hash_printed_text(capture.messages)
        if capture.messages:
            record.outputs = _add_tree(trees, encode_record(capture.messages))
        if cell is not None and tracing_state.has_module_location:
            subjects = {
                strip_selector(item.subject)
                for item in observations
                if item.kind in (*PATH_KINDS, ObservationKind.LISTING)
            }
            observations.update(observe_outer_paths(subjects.union(item.path for item in effects), cell.view))
        # Strings compare much faster, and the second sort finds most observations in order.
        sorted_observations = sorted(sorted(observations, key=operator.attrgetter("subject")))
        entry = Entry(
            variant=compute_variant(sorted_observations),
            observations=_add_tree(trees, encode_record(sorted_observations)),
            effects=_add_tree(trees, encode_effects(Effects(effects))) if effects else NO_CONTENT,
            result=_add_tree(trees, record.encode()),
            duration=time.monotonic() - cell.start_time if cell else 0.0,
            tasks=task_tree,
        )
        return SavedCell(record, entry, unsaved_trees=[*trees, build_reads_tree(record)])

    def save_values(self, capture: CellCapture) -> SavedCell:
        """Store the values that are ready, and return a provisional cell for `complete_cell` to replace."""
        self._session.store.put_trees(capture.variables.trees)
        capture.variables.trees = []
        return create_unindexed_cell(capture.record)

    def complete_cell(self, capture: CellCapture, cell: RunningCell) -> SavedCell:
        """Wait for the tasks of `cell`, and return it with their results, as `build_cell` does."""
        cell.tasks.wait()
        retry_serialization(capture.variables, self._shell.namespace.globals)
        return self.build_cell(capture, cell)

    def abandon_cell(self, capture: CellCapture) -> SavedCell:
        """Return a cell for a `capture` that could not be stored. Its values count as unserializable."""
        for group in capture.record.groups:
            group.content = NO_CONTENT
            for variable in group.variables.values():
                variable.partial_digest = variable.get_content_digest()  # A replay must reproduce it.
                variable.error = "its cell could not be saved"
        capture.record.outputs = NO_CONTENT
        return create_unindexed_cell(capture.record)

    def begin_idle_period(self) -> CellExecution:
        """Start observing the code that runs between cells. Its file accesses are not traced."""
        try:
            self.interpreter.synchronize_process(self._sequence.state)
        except ReplayError:  # The next cell reports it, and the failed replay is not repeated.
            self.interpreter.synchronize_process(self._sequence.state)
        execution = CellExecution(self.interpreter, self._sequence.state, CellSource(""))
        execution.tracker.resume_observing(sys.maxsize)
        return execution

    def capture_idle_changes(self, execution: CellExecution, has_new_settings: bool) -> CellCapture | None:
        """End an idle period, and describe it if it changed a variable or `has_new_settings`."""
        execution.stop_observing()
        if "IPython.extensions.autoreload" in sys.modules:
            # The extension patches functions in place, without executing their module.
            self.interpreter.modules.reloaded_names += (edited_names := adopt_edited_sources())
            self.interpreter.modules.edited_names.update(edited_names)
        if not (has_new_settings or execution.has_accessed_state()):
            return None
        capture = execution.capture_cell(
            [], None, capture_view(self._session.directory), self._session.file_view.digests
        )
        self.interpreter.replayer.add_execution(capture.initial_state, capture.record)
        return capture if capture.record.list_written_names() or capture.record.settings else None

    def append_cell(self, index: int, source: str, capture: CellCapture, saved: SavedCell) -> Step:
        """Make `saved` the next step, keeping those live values of `capture` that equal its groups."""
        if saved.record is capture.record:
            step = self._sequence.append_step(index, source, saved, capture.messages)
        else:
            step = self._sequence.adopt_cell(index, source, saved)
            self.interpreter.replayer.substitute_execution(capture.record, saved.record)
        if capture.record.has_volatile_kind(VolatileKind.MODIFIED_FILE):
            self._sequence.completed_work.updating_indexes.add(index)
        self._live_bindings.update(self._keep_live_values(step, capture))
        return step

    def discard_cell(self, cell: RunningCell) -> None:
        """Drop the live values that `cell` accessed, because it will not become a step."""
        bindings, tracker = self._sequence.state.bindings, cell.execution.tracker
        names = bindings.keys() & (tracker.reads | tracker.writes)
        self.interpreter.variables.discard_values(bindings[name] for name in names)

    def take_replay_failure(self) -> ReplayError | None:
        """Return why a replay that the last cell needed was not possible. Its cells will then execute."""
        failure, self.interpreter.replayer.failure = self.interpreter.replayer.failure, None
        if failure is not None:
            self._sequence.require_execution(failure)
        if isinstance(failure, RepeatedImportError | DatasetVersionError):
            # The new execution must not lose a race to the saved one, whose objects cannot be rebuilt.
            self._discard_saved_cells(step for step in self._sequence.steps if step.origin in failure.origins)
        return failure

    def discard_required_cells(self) -> None:
        """Make the next run execute the cells that this one cannot replay."""
        codes = self._sequence.required_executions
        self._discard_saved_cells(step for step in self._sequence.steps if step.cell.record.code in codes)

    def _discard_saved_cells(self, steps: Iterable[Step]) -> None:
        """Keep those that lack their inputs, as imported cells may, because they cannot execute here."""
        index = self._sequence.index
        for step in steps:
            if not (step.is_unchecked or index.has_absent_file(step.cell.entry, includes_variables=True)):
                index.discard_cell(step.cell)

    def rebase_cell(self, index: int, source: CellSource, miss: Miss) -> Step | Miss:
        """Restore the `rebase_candidate` of `miss`. Return `miss` if that is not possible."""
        candidate = miss.rebase_candidate
        if (
            candidate is None
            or candidate.record.logged_texts
            or candidate.record.exclusive_directories
            or not should_rebase(candidate.record, candidate.entry.duration)
        ):
            return miss
        try:
            self.interpreter.synchronize_process(self._sequence.state)
            rebased = rebase_record(candidate.record, self.interpreter.variables, self._session.store)
            if rebased is None:
                return miss
            record, changes = rebased
            entry = replace(candidate.entry, result=_add_tree(changes.trees, record.encode()))
            unsaved = SavedCell(record, entry, unsaved_trees=[*changes.trees, build_reads_tree(record)])
            self._sequence.files.check_aliases(unsaved)
            step = self._sequence.adopt_cell(index, source.text, self._sequence.store_cell(unsaved))
        except (ContentMissingError, SerializationError, OutputConflictError):
            return miss
        return step

    def _list_transformer_globals(self) -> set[str]:
        """Return the variables that may be used to transform a cell, which precedes its observation."""
        state, shell = self._sequence.state, self._shell
        if not (shell.ast_transformers or shell.input_transformers_post):
            return set()
        return state.find_global_closure(filter(str.isidentifier, state.callback_names))

    def _keep_live_values(self, step: Step, capture: CellCapture) -> list[Binding]:
        changes, record = capture.variables, step.cell.record
        is_same_execution = record is capture.record or is_reproduction(record, capture.record)
        own_groups = {(group.content, *group.variables) for group in changes.groups}
        values = {
            binding: changes.values
            for binding in step.origin.bindings
            if (binding.group.content, *binding.group.variables) in own_groups
            and (is_same_execution or not binding.group.has_errors())
        }
        for binding in values:
            for name in binding.group.variables:
                self.interpreter.variables.indexes.add_variable(binding, name, changes.indexes[name])
        self.interpreter.variables.discard_values(changes.mutated_bindings)
        self.interpreter.adopt_values(step.origin, step.state, values)
        return list(values)

    @contextlib.contextmanager
    def _isolate_imports(self, origin: Origin) -> Iterator[None]:
        with isolate_imports(self._sequence, self._tracer, self.interpreter.background_work, origin):
            yield
        self._add_repeated_inputs(origin)

    @contextlib.contextmanager
    def _isolate_files(self, origin: Origin) -> Iterator[None]:
        has_tasks = any(tasks.batches for tasks in self._running_tasks)
        with isolate_files(self._sequence, self._tracer, self.interpreter.background_work, has_tasks, origin):
            yield
        self._add_repeated_inputs(origin)

    def _add_repeated_inputs(self, origin: Origin) -> None:
        """The repeated code of `origin` may have filled caches that hide its reads from later cells."""
        with suspend_tracing():
            saved = self._sequence.index.load_observations(self._sequence.steps[origin.position].cell.entry)
            observations = [item for item in saved if item.kind in _CACHEABLE_KINDS]
            self.interpreter.modules.add_repeated_inputs(observations)
            self.interpreter.library_caches.add_repeated_inputs(
                observations, self._session.file_view.get_view()
            )


def _identify_changes_by_inputs(capture: CellCapture) -> None:
    """Keep a cell that raises, or sets a secret, from invalidating the users of its libraries in each run."""
    record = capture.record
    # Which defaults and absent files a library looks at depends on whether the process has used it before.
    identity = compute_cell_fingerprint(record.code, (item for item in record.dependencies if item.state))
    identity += compute_variant(item for item in capture.trace.observations if item.state)
    identity += b"".join(record.settings[name] for name in list_unsaved_variables(record.settings.items()))
    record.settings |= extend_lineages(capture.initial_state.settings, record.library_changes, identity)


def _add_tree(trees: list[ContentTree], payload: Payload) -> Content:
    trees.append(build_tree(payload))
    return trees[-1].content
