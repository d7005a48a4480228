"""Restoring or executing the cells that a front end sends, in whatever order it sends them."""

import threading
import time
import warnings
import weakref
from collections.abc import Callable, Sequence
from dataclasses import dataclass, field
from typing import Any

from recell.client.cell_reporter import CellReporter
from recell.client.dask.persisted_blocks import persisted_blocks
from recell.client.dask.sample_counts import sample_counts
from recell.client.programs import Program, describe_notebook
from recell.client.results import forbid_waiting
from recell.client.session import Session
from recell.client.task_log import TaskLog
from recell.client.task_records import format_stderr
from recell.formats.errors import ContentMissingError, RecellError
from recell.formats.volatility import VolatileReason
from recell.notebook.cell_execution import CellCapture, CellExecution
from recell.notebook.cell_index import Miss
from recell.notebook.cell_recorder import RunningCell
from recell.notebook.cell_sequence import Step
from recell.notebook.cell_source import CellSource
from recell.notebook.continuation import Continuation
from recell.notebook.date_readings import follow_notebook
from recell.notebook.document import Document
from recell.notebook.events import CellReplayed, Event, Notice
from recell.notebook.interrupts import defer_first_interrupt, ignore_first_interrupt
from recell.notebook.jupyter.checkpoint_names import choose_name
from recell.notebook.jupyter.discarded_patches import DiscardedPatches
from recell.notebook.jupyter.early_reads import EarlyReads
from recell.notebook.jupyter.execution_order import describe_order_hazards, describe_outdated_inputs
from recell.notebook.jupyter.idle_code import IdleCode
from recell.notebook.jupyter.idle_imports import import_during_checks
from recell.notebook.jupyter.kernel_checkpoints import KernelCheckpoints
from recell.notebook.jupyter.lost_races import LostRaces
from recell.notebook.jupyter.notebook_order import NotebookOrder, list_equal_cells
from recell.notebook.jupyter.queued_cells import QueuedCells
from recell.notebook.jupyter.refused_replays import discard_edited_refusals, exclude_refused_replays
from recell.notebook.jupyter.request_queue import RequestQueue
from recell.notebook.jupyter.saved_notebook import SavedNotebook
from recell.notebook.jupyter.shell import KernelShell
from recell.notebook.jupyter.stale_modules import StaleModules
from recell.notebook.jupyter.startup_code import StartupCode
from recell.notebook.jupyter.status_line import StatusLine
from recell.notebook.libraries.imports import has_pending_local_imports
from recell.notebook.outputs import OutputRecorder, has_timings
from recell.notebook.pipeline import CellPipeline, report_execution, report_restoration
from recell.notebook.records import Group, Message, ReadKind
from recell.notebook.replay.errors import RepeatedImportError
from recell.notebook.replay.nested_reads import predict_nested_reads
from recell.notebook.report import CellReport
from recell.notebook.state import State
from recell.notebook.variables.capture import needs_retry
from recell.notebook.variables.live_classes import release_class_keys
from recell.tracing.scope import mark_volatile, suspend_thread
from recell.tracing.seccomp.launcher import Supervisor

# A cell waits this many seconds for its tasks, which is enough for saved ones, before it returns.
TASK_GRACE_PERIOD = 0.2


@dataclass
class CellRequest:
    """One cell on its way through the kernel. `step` is set if it was restored, `running` if it executes.

    `on_lookup` receives the steps, which include the cell if it is restored, before anything is executed.
    """

    source: CellSource
    cell_id: str
    report: CellReport
    status_line: StatusLine
    on_lookup: Callable[[Sequence[Step]], None]
    step: Step | None = None
    running: RunningCell | None = None
    early_reads: EarlyReads | None = None
    document: Document | None = None
    start_time: float = field(default_factory=time.monotonic)


def _replaces_results(source: CellSource, step: Step, state: State) -> bool:
    """Return whether `source` is an edit of the cell of `step` that rebinds each variable that it wrote."""
    record = step.cell.record
    read_names = state.find_global_closure(source.predict_reads()).union(*predict_nested_reads(source, state))
    rebound_names = source.predict_names()[1] - read_names - {*record.list_read_variables()}
    rebound_names -= source.predict_updates() - CellSource(step.origin.source).predict_updates()
    written_names = set(record.list_written_names()) - set(record.inherited_names)
    return source.syntax_digest != step.syntax_digest and written_names <= rebound_names


class InteractiveEngine:
    """`begin_request` and `finish_request` surround the shell's execution of each cell.

    A cell whose tasks are unfinished returns at once and is saved in the background. Changes made
    between cells, by widget callbacks or threads, become steps of their own.
    """

    def __init__(
        self,
        shell: KernelShell,
        session: Session,
        notebook: SavedNotebook,
        supervisor: Supervisor | None,
        startup_code: StartupCode,
        requests: RequestQueue,
    ) -> None:
        self._notices: list[str] = []
        self.notebook = notebook
        document = notebook.load_document()
        self.name = choose_name(session, notebook.path)
        namespace = document.namespace if document else ""
        codes = [CellSource(text).digest for text in (document.sources if document else [])]
        self._pipeline = CellPipeline(
            session,
            self.name,
            namespace,
            self._handle_event,
            lambda: (shell, supervisor),
            is_interactive=True,
            codes=codes,
        )
        self.sequence = self._pipeline.sequence
        self.sequence.index.prefetch_read_sets(codes)
        self.queued_cells = QueuedCells(self.sequence, requests)
        self.sequence.initial_state = State(settings=startup_code.settings)
        self.recorder = self._pipeline.recorder
        self.checkpoints = KernelCheckpoints(session, self.name, self.notebook)
        self.order = NotebookOrder(session.store, notebook)
        self.continuation: Continuation | None = None
        self.background_cells: list[RunningCell] = []
        self.idle_code = IdleCode(self.recorder.interpreter)
        self._stopped_cells = weakref.WeakSet[RunningCell]()
        self._races = LostRaces(self.sequence)
        self._stale_modules = StaleModules(self.recorder.interpreter, startup_code.module_names)
        self._patches = DiscardedPatches(self.recorder.interpreter.libraries)
        self._startup_variables = startup_code.variables
        self._shell = shell
        self._request: CellRequest | None = None
        self._idle_execution: CellExecution | None = None
        self._unrecorded_index = 0
        self._commit_lock = threading.Lock()
        self.reporter = CellReporter(session.store, self.checkpoints.get_name, self._list_running_cells)
        follow_notebook(self._list_notebook_versions)
        session.submitter.describe_program = lambda source: self._describe_program(source.cell_index)
        self.bind_startup_variables()

    def begin_request(self, request: CellRequest) -> CellExecution | None:
        """Restore the cell and return None, or start observing its execution."""
        sequence, report, self._request = self.sequence, request.report, request
        request.document = self.notebook.load_document()
        request_id = self._shell.recorded_request_id
        request.status_line.start_progress(sequence.session.store.loop, lambda: self._notices)
        self.checkpoints.resume_session()
        self.queued_cells.begin_request(request_id, request.source, may_share=not self.background_cells)
        self._rekey_redefined_classes(request.source)
        self.leave_idle_state(has_new_settings=self._release_array_labels(request))
        request.source = self._identify_source(request)
        replayer = self.recorder.interpreter.replayer
        discard_edited_refusals(sequence, replayer, request.cell_id, request.source.digest)
        step = self._pipeline.resolve_cell(
            report.index,
            request.source,
            import_during_checks(sequence, self.recorder, request.source),
            request.cell_id,
            self._races.adopt_winners,  # The lookup may have waited for a cell that lost a race.
        )
        request.on_lookup(sequence.steps)
        if not isinstance(step, Miss):
            step = self._verify_local_imports(step)
        if not isinstance(step, Miss):
            request.step = step
            self._shell.replay_messages(step.messages, report.index)
            return None
        self.queued_cells.begin_execution(request_id, request.source)
        if not step.examples and not step.reason:
            request.early_reads = EarlyReads(sequence.state)
        report.reason = self._pipeline.explain_miss(request.source, step)
        sequence.restored_readings.check_stamps()
        executions = [
            item.origin for item in sequence.list_steps(request.source) if item.cell_id == request.cell_id
        ]
        exclude_refused_replays(sequence, replayer, executions)
        request.running = self.recorder.begin_cell(
            report.index, request.source, lambda: self._locate_cell(request)
        )
        if self._unrecorded_index:  # It may have changed libraries in ways that the state lacks.
            mark_volatile(f"cell [{self._unrecorded_index}] could not be recorded; restart the kernel")
        request.status_line.tasks = request.running.tasks
        return request.running.execution

    def _locate_cell(self, request: CellRequest) -> tuple[list[CellSource], int]:
        """A CellLocator for the saved notebook. A cell that is not in it counts as the last one."""
        cells = request.document.code_cells if request.document else []
        sources = [CellSource(cell["source"]) for cell in cells]
        ids, digests = [cell.get("id") for cell in cells], [source.syntax_digest for source in sources]
        if request.cell_id and request.cell_id in ids:
            index = ids.index(request.cell_id)
        elif request.source.syntax_digest in digests:
            index = digests.index(request.source.syntax_digest)
        elif request.cell_id and any(ids):
            index = len(cells)
        else:  # Without ids, an unsaved source may be an edit of any cell.
            return [request.source], 0
        return [*sources[:index], request.source, *sources[index + 1 :]], index

    def finish_request(self, request: CellRequest, error: BaseException | None) -> None:
        """Save the cell if it executed, also if it raised `error`, since the kernel keeps its changes."""
        try:
            if request.running is not None:
                self._save_execution(request, request.running, error)
            elif request.step is not None:
                report_restoration(request.report, request.step)
            self.sequence.required_executions.pop(request.source.digest, None)
            if failure := self.recorder.take_replay_failure():
                remedy = (
                    "Run that cell again, or use %recell update" if failure.origins else "Restart the kernel"
                )
                self._add_notice(f"{failure}. {remedy}.")
            elif (
                isinstance(error, ContentMissingError)
                and (position := self.sequence.discard_lost_steps()) is not None
            ):
                index = self.sequence.steps[position].origin.index
                self._add_notice(
                    f"Saved results of cell [{index}] were lost. Run it again, or use %recell update."
                )
            if request.step is not None:
                request.step.document, request.step.cell_id = request.document, request.cell_id
                self._pipeline.check_files(request.step)
                self._notices += describe_order_hazards(self.sequence.steps, self.notebook.get_cell_indices())
                self._notices += describe_outdated_inputs(self.sequence.steps, self.order)
        except BaseException:
            if request.running is not None and request.step is None:
                self._discard_execution(request.running)
            raise
        finally:
            self._request = None
            self.recorder.interpreter.replayer.resume_replays()
            if request.running not in self.background_cells or request.running in self._stopped_cells:
                self._show_status(request)
            self.enter_idle_state()
            if self.queued_cells.finish_request(self._shell.recorded_request_id):
                self.checkpoints.skip_delay()

    def clear_steps(self) -> None:
        """Return to the state before the first cell."""
        steps = list(self.sequence.steps)
        if self.continuation is not None:
            self.continuation.close()
            self.continuation = None
        self.sequence.truncate_steps(0)
        self._account_for_discarded(steps)

    def discard_last_step(self) -> None:
        steps = self.sequence.steps[-1:]
        self.sequence.truncate_steps(len(self.sequence.steps) - 1)
        self._account_for_discarded(steps)

    def bind_startup_variables(self) -> None:
        """Make the variables of the startup code the first step, whose index is 0."""
        if self._startup_variables:
            execution = self.recorder.begin_idle_period()
            self._shell.user_ns.update(self._startup_variables)
            if capture := self.recorder.capture_idle_changes(execution, has_new_settings=False):
                self._append_capture(0, "", capture, None)

    def leave_idle_state(self, has_new_settings: bool = False) -> None:
        """Turn what changed since the last cell into a step."""
        self.checkpoints.resume_session()
        with defer_first_interrupt():
            execution, self._idle_execution = self._idle_execution, None
            if execution is not None:
                self.idle_code.report_reads(execution.tracker)
            if execution is not None and (
                capture := self.recorder.capture_idle_changes(execution, has_new_settings)
            ):
                self._append_capture(self._shell.execution_count - 1, "", capture, None)
        self._races.adopt_winners()

    def enter_idle_state(self) -> None:
        self._commit_saved_steps()
        if self._idle_execution is None:
            self._idle_execution = self.recorder.begin_idle_period()

    def _list_notebook_versions(self) -> list[list[str]]:
        """Return the sources of the saved notebook, and those that this kernel has received."""
        document, request = self.notebook.load_document(), self._request
        received = [step.origin.source for step in self.sequence.steps]
        return [document.sources if document else [], received + ([request.source.text] if request else [])]

    def _describe_program(self, cell_index: int) -> Program:
        """Return the cells that this kernel has received, up to and including the one at `cell_index`."""
        request, origins = self._request, [step.origin for step in list(self.sequence.steps)]
        sources = {item.index: item.source for item in origins if item.source and item.index <= cell_index}
        if request and request.report.index == cell_index:
            sources[cell_index] = request.source.text
        document = Document.from_sources(sources.values())
        document.data["metadata"]["recell"] = {"namespace": self.sequence.session.namespace}
        for cell in document.code_cells:  # A kernel continues after an exception.
            cell["metadata"]["tags"] = ["raises-exception"]
        directory, options = self.sequence.session.directory, ["--name", self.name]
        return describe_notebook(directory, self.notebook.path, document.encode(), options)

    def _account_for_discarded(self, steps: list[Step]) -> None:
        self._patches.discard_steps(steps)
        self._stale_modules.discard_steps(steps, self.sequence.state)

    def _identify_source(self, request: CellRequest) -> CellSource:
        """An earlier execution belongs to another cell only if that cell may still have this source."""
        digest, steps = request.source.syntax_digest, self.sequence.steps
        saved_ids = list_equal_cells(request.document, digest) if request.document else []
        last_code = next((step.cell.record.code for step in reversed(steps) if step.origin.source), None)

        def is_same_cell(step: Step) -> bool:
            if step.is_unchecked or (request.cell_id and step.cell_id == request.cell_id):
                return True
            if len(saved_ids) == 1 and not (request.cell_id and step.cell_id == saved_ids[0]):
                return True
            if request.cell_id:
                latest = next(other for other in reversed(steps) if other.cell_id == step.cell_id)
                return latest.syntax_digest != digest
            # Without an id, a rerun cannot be distinguished from an equal cell, unless it is forced.
            return request.source.is_forced and step.cell.record.code == last_code

        return self.sequence.identify_source(request.source, is_same_cell)

    def _verify_local_imports(self, step: Step) -> Step | Miss:
        """Remove the restored `step`, so that its cell executes, if its imports cannot be repeated."""
        interpreter = self.recorder.interpreter
        try:
            if has_pending_local_imports(step.origin, interpreter.process_settings):
                interpreter.synchronize_process(step.state)
        except RepeatedImportError as error:
            if error.origins == [step.origin]:
                self.recorder.take_replay_failure()
                self.sequence.truncate_steps(step.origin.position)
                interpreter.modules.unload_modules(error.module_names)
                return Miss(reason=error.reason)
        except ContentMissingError:  # The first cell that executes handles it.
            pass
        return step

    def _list_running_cells(self) -> list[tuple[str, float, TaskLog]]:
        request = self._request
        waiting_cells = (cell for cell in list(self.background_cells) if cell not in self._stopped_cells)
        cells = dict.fromkeys([*waiting_cells, request.running if request else None])
        return [(f"[{cell.index}]", cell.start_time, cell.tasks) for cell in cells if cell]

    def _rekey_redefined_classes(self, source: CellSource) -> None:
        """Set apart the classes that `source` defined before, and is about to define again.

        As in ipykernel, existing instances keep their class. They are saved again with another key for it,
        so that the new class has the key of a top-to-bottom run, and later cells can be restored.
        """
        records = (step.cell.record for step in self.sequence.list_steps(source))
        keys = {key for record in records for key in record.list_reads(ReadKind.EQUAL_CLASS)}
        holders = {name for key in keys for name in self.sequence.state.list_holders(key)}
        if holders and self._idle_execution is not None:
            self._idle_execution.tracker.read_variables(holders)
            self._idle_execution.tracker.writes |= holders
            release_class_keys(keys)

    def _release_array_labels(self, request: CellRequest) -> bool:
        """Let a cell that runs again replace the arrays that it persisted, so later cells can be restored."""
        steps = (step for step in reversed(self.sequence.steps) if step.cell_id == request.cell_id)
        step = (
            next(steps, None)
            if request.cell_id
            and self._idle_execution
            and (persisted_blocks.has_labels() or sample_counts.has_marks())
            else None
        )
        settings = step.cell.record.settings if step else {}
        if step and settings and _replaces_results(request.source, step, self.sequence.state):
            sample_counts.release_call_counts(step.origin.state.settings, settings)
        return bool(settings) and persisted_blocks.release_labels(settings) | sample_counts.release_marks(
            settings
        )

    def _save_execution(self, request: CellRequest, cell: RunningCell, error: BaseException | None) -> None:
        is_finished = self.recorder.stop_cell(cell, TASK_GRACE_PERIOD)
        error = error or self._shell.cell_error
        early_reads = request.early_reads or EarlyReads(self.sequence.state)
        is_finished = is_finished and early_reads.wait_for_producers(TASK_GRACE_PERIOD)
        with ignore_first_interrupt():
            self._record_execution(request, cell, error, early_reads, is_finished)

    def _record_execution(
        self,
        request: CellRequest,
        cell: RunningCell,
        error: BaseException | None,
        early_reads: EarlyReads,
        is_finished: bool,
    ) -> None:
        with forbid_waiting():
            capture = self.recorder.capture_cell(cell, error)
        capture.record.volatile_reasons += self._stale_modules.list_volatile_reasons(
            capture.record, self.sequence.steps, capture.initial_state
        )
        self._patches.correct_record(capture.record, capture.initial_state)
        if early_reads.has_observed_progress():
            capture.record.volatile_reasons.append(VolatileReason("saw unfinished tasks of an earlier cell"))
        request.report.status = "executed" if error is None else "failed"
        if not is_finished:
            request.step = self._defer_saving(request, cell, capture, early_reads)
            return
        early_reads.complete_dependencies(capture.record)
        with self.queued_cells.search_next_cell(
            None if self.background_cells else self._shell.recorded_request_id
        ):
            request.step = step = self._append_capture(cell.index, cell.source.text, capture, cell)
        if step.messages != capture.messages:
            self._shell.replay_messages(
                [Message("clear_output", {"wait": False}), *step.messages], cell.index
            )

    def _discard_execution(self, cell: RunningCell) -> None:
        """Return the variables that `cell` accessed to their saved values, because its capture failed."""
        self.recorder.discard_cell(cell)
        self._unrecorded_index = cell.index
        self._add_notice("The cell could not be recorded, so its changes to variables were undone.")

    def _append_capture(
        self, index: int, source: str, capture: CellCapture, cell: RunningCell | None
    ) -> Step:
        try:
            return self._pipeline.save_cell(index, source, capture, cell)
        except (RecellError, KeyboardInterrupt) as error:
            return self._append_unsaved_cell(index, source, capture, error)

    def _append_unsaved_cell(
        self, index: int, source: str, capture: CellCapture, error: BaseException
    ) -> Step:
        self._add_notice(
            f"The cell was not saved: {str(error) or 'interrupted'}. Its values exist only in this kernel."
        )
        return self.recorder.append_cell(index, source, capture, self.recorder.abandon_cell(capture))

    def _defer_saving(
        self, request: CellRequest, cell: RunningCell, capture: CellCapture, early_reads: EarlyReads
    ) -> Step:
        try:
            provisional_cell = self.recorder.save_values(capture)
        except (RecellError, KeyboardInterrupt) as error:
            return self._append_unsaved_cell(cell.index, cell.source.text, capture, error)
        step = self.recorder.append_cell(cell.index, cell.source.text, capture, provisional_cell)
        self.sequence.session.submitter.task_output.withhold_output(cell.tasks.batches)
        warning_filters = list(warnings.filters)
        is_saved, lookup = threading.Event(), self.sequence.index.lookups[cell.source.digest]

        def wait_until_saved(group: Group) -> None:
            has_pending_tasks = any(batch.pending_count for batch in cell.tasks.batches)
            if not has_pending_tasks and early_reads.wait_for_producers(0):
                is_saved.wait()  # Only the save remains, and it may lose a race.
            if not needs_retry(group):  # Its digests are final.
                return
            reads = self._request.early_reads if self._request else None
            if reads and reads.add_values(
                [capture.variables.values[name] for name in group.variables], is_saved
            ):
                return
            try:
                is_saved.wait()
            except KeyboardInterrupt:
                cell.tasks.cancel()
                raise

        def save_when_finished() -> None:
            suspend_thread()
            try:
                cell.tasks.wait()
                request.status_line.publish_outputs(self._collect_task_output(cell, capture, warning_filters))
                early_reads.complete_dependencies(capture.record)
                saved_cell = self.recorder.complete_cell(capture, cell)
                self._races.save_step(step, saved_cell, lookup, capture.trace.new_paths)
            except RecellError as error:
                self._add_notice(f"Cell [{cell.index}] was not saved: {error}")
                step.cell = self.recorder.abandon_cell(capture)
            finally:
                step.origin.wait_until_saved = None
                is_saved.set()
                self.background_cells.remove(cell)
            if cell not in self._stopped_cells:
                self._show_status(request)
            self._commit_saved_steps()

        step.origin.wait_until_saved, request.step = wait_until_saved, step
        self.background_cells.append(cell)
        if request.report.status == "failed" and cell.tasks.wait(0):  # Only its record awaits other cells.
            self._stopped_cells.add(cell)
        else:
            request.status_line.show_progress(cell.tasks, time.monotonic() - cell.start_time)
        threading.Thread(target=save_when_finished, name="recell-save", daemon=True).start()
        return step

    def _collect_task_output(
        self, cell: RunningCell, capture: CellCapture, filters: Sequence[Any]
    ) -> list[Message]:
        """Add to `capture`, and return, what the tasks of `cell` printed after it had returned."""
        outputs, shown_lines = OutputRecorder(), set[str]()
        for effects in self.sequence.session.submitter.task_output.take_withheld_output(cell.tasks.batches):
            for name, text in (
                ("stdout", effects.stdout),
                ("stderr", format_stderr(effects.stderr, filters, shown_lines)),
            ):
                if text:
                    outputs.add_message("stream", {"name": name, "text": text})
        capture.messages += (messages := outputs.get_messages())
        return messages

    def _show_status(self, request: CellRequest) -> None:
        report, step = request.report, request.step
        report.wall_s = time.monotonic() - request.start_time
        if request.running is not None and step is not None:
            report_execution(report, step, request.running)
            request.status_line.notices += request.running.tasks.describe_unread_failures(
                has_raised=report.status == "failed"
            )
        if error := self.checkpoints.get_commit_error():
            self._add_notice(f"The last checkpoint was not committed: {error}")
        notices, self._notices = self._notices, []
        request.status_line.notices += notices
        text = report.describe() if report.status in ("restored", "executed") else ""
        if report.status == "restored" and step is not None and has_timings(step.messages):
            text += " (timings replayed from the saved run)"
        request.status_line.finish(text, report)

    def _commit_saved_steps(self) -> None:
        with self._commit_lock:
            if (
                steps := self.sequence.list_saved_steps()
                if self.background_cells
                else list(self.sequence.steps)
            ):
                self.checkpoints.commit_steps(
                    steps, is_idle=not self.background_cells and self._request is None
                )

    def _handle_event(self, event: Event) -> None:
        match event:
            case Notice():
                self._add_notice(event.text)
            case CellReplayed():
                self._add_notice(f"Cell [{event.index}] {event.describe()}")

    def _add_notice(self, text: str) -> None:
        if text not in self._notices:
            self._notices.append(text)
