"""Bringing every cell of a notebook up to date, top to bottom, in this process."""

import atexit
import contextlib
import functools
import itertools
import os
import re
import sys
import time
from collections.abc import Callable
from typing import TYPE_CHECKING, Any, NoReturn

from recell.client.cell_reporter import CellReporter
from recell.client.programs import Program, describe_notebook
from recell.client.session import Session, close_session
from recell.formats.cached_property import cached_property
from recell.formats.content import Content, get_digest
from recell.formats.cyclic_gc import pause_cyclic_gc
from recell.formats.errors import ContentMissingError, InvalidInputError
from recell.formats.idle_work import use_idle_work
from recell.notebook import events
from recell.notebook.cell_index import LOST_RESULTS, Miss, create_unindexed_cell
from recell.notebook.cell_sequence import Step
from recell.notebook.cell_source import CellSource
from recell.notebook.checkpoints import check_plain_name
from recell.notebook.continuation import Continuation, select_checkpoint
from recell.notebook.controller.protocol import RunRequest
from recell.notebook.date_readings import follow_notebook
from recell.notebook.dependencies import join_phrases
from recell.notebook.document import INJECTED_TAG, Document, has_tag
from recell.notebook.pipeline import CellPipeline, report_execution, report_restoration
from recell.notebook.prediction import can_affect_imports, predict_state, select_until_first_library
from recell.notebook.preloading.libraries import PreloadedLibraries, list_preloadable_modules
from recell.notebook.progress import ProgressPoller
from recell.notebook.records import EXCEPTION_REASON, CellRecord, Message, get_owner_module
from recell.notebook.replay.completed_work import may_execute_again
from recell.notebook.replay.early_replays import select_early_variables
from recell.notebook.replay.errors import ReplayError
from recell.notebook.replay.restart import RunProgress
from recell.notebook.report import CellReport
from recell.notebook.reporting.reruns import UneditedReruns
from recell.notebook.rewritten_inputs import RewrittenInputs
from recell.notebook.saving.checkpoint_writer import CheckpointWriter
from recell.notebook.saving.commit_pacing import is_commit_due
from recell.notebook.spools import Spool
from recell.notebook.state import State
from recell.tracing.hooks.faults import INTERRUPTED, fault_reasons
from recell.tracing.locations.paths import format_subject
from recell.tracing.observations.withheld import get_assumed_subject

if TYPE_CHECKING:
    from concurrent.futures import Future

    from recell.client.task_log import TaskLog
    from recell.notebook.cell_recorder import CellRecorder, RunningCell
    from recell.notebook.ipython.headless_shell import HeadlessShell
    from recell.tracing.seccomp.launcher import Supervisor

# How often the run may roll back to one cell because a value is lost or cannot be replayed.
MAX_RESTARTS = 3
MAX_PREFETCHED_CELL_COUNT = 32
# In seconds. An import cannot be interrupted, so one that is not needed next would delay a shorter check.
# That applies once imports have taken MIN_SLOW_IMPORT_DURATION (journal/first-edits.md).
LATER_IMPORT_DELAY = 1.0
MIN_SLOW_IMPORT_DURATION = 0.6
_POLL_INTERVAL = 0.002


class NotebookRunner:
    """This process's part of the run `request` of the notebook `name`. `emit` receives its events.

    `restart_process` continues the run in a new process, from an encoded RunProgress. `libraries` are those
    that this process has inherited from a server.
    """

    def __init__(
        self,
        session: Session,
        name: str,
        request: RunRequest,
        spools: list[Spool],
        emit: events.EventSink,
        restart_process: Callable[[bytes], NoReturn],
        libraries: PreloadedLibraries | None,
    ) -> None:
        self._libraries, self._has_unchecked_libraries = libraries, libraries is not None
        self._poller = ProgressPoller(emit, request.has_terminal)
        check_plain_name(name)
        session.store.start_connections()
        self._spools, self._emit, self._restart_process = spools, emit, restart_process
        self.progress, document = RunProgress.decode(request.progress), Document(request.notebook)
        self._name, self._cells = name, document.code_cells
        self._sources = [
            CellSource("" if has_tag(cell, "skip-execution") else cell["source"]) for cell in self._cells
        ]
        self._file_name, self._notebook = os.path.basename(request.path), document.encode()
        self._has_parameters = any(has_tag(cell, INJECTED_TAG) for cell in self._cells)
        self._commit_time = 0.0
        self._error_name = ""  # Of the failed cell. Others can read it, and the message might hold a secret.
        self._last_index = len(self._sources)
        self._lost_indexes: set[int] = set()
        self._new_codes: set[bytes] = set()
        self._codes = [item.digest for item in self._sources if not item.is_empty]
        with session.store.run_meanwhile(session.catalog.check_writable(name)):
            self._pipeline = CellPipeline(
                session, name, document.namespace, emit, self._start_shell, codes=self._codes
            )
        session.store.start_connections()
        self._sequence = self._pipeline.sequence
        follow_notebook(lambda: [[source.text for source in self._sources]])
        self._sequence.required_executions = self.progress.required_executions
        self._sequence.completed_work = self.progress.completed_work
        self._writer = CheckpointWriter(session, name)
        self._rewritten_inputs = RewrittenInputs(self._sequence, self.progress.input_backup_directory)
        if request.assumes_missing_inputs:
            from recell.notebook.missing_inputs import assume_missing_inputs

            revision = self.progress.assumed_checkpoint or request.checkpoint
            self.progress.assumed_checkpoint = assume_missing_inputs(self._sequence, revision).revision
        self._first_index, self._continuation = request.first_index, self._continue_checkpoint(request)
        self._reruns = UneditedReruns(self._sequence, self._sources, request.path, request.max_rerun)
        self._running_cells: list[tuple[str, float, TaskLog]] = []
        CellReporter(session.store, lambda: name, lambda: self._running_cells)
        self._request = request
        session.submitter.describe_program = lambda source: self._describe_program(source.cell_index)

    def run_cells(self) -> str:
        """Run until the last cell or the first failure, and commit the cells before that.

        Return the digest of that checkpoint in hexadecimal, or "" if the first cell failed.
        """
        sequence = self._sequence
        self._emit(events.RunStarted(self._name))
        self._new_codes = sequence.index.prefetch_read_sets(self._codes)
        if self._new_codes:
            sequence.session.file_view.files.tables.is_prefetching = True
            sequence.index.on_wait = lambda: self._shell
            if "IPython" in sys.modules:  # No import would overlap the start of the supervisor.
                sequence.index.on_wait()
        if self._continuation is None:
            self._reruns.check_plan()
            sequence.prefetch_cells()
        sequence.files.postpones_deletions = True
        try:
            while len(sequence.steps) < self._last_index and self._run_next_cell():
                _raise_if_interrupted()
            sequence.files.apply_deletions()
        except SystemExit:
            _raise_if_interrupted()
            raise
        finally:
            self._writer.stop_delaying()
            self._rewritten_inputs.discard_copies()
        subjects = list(map(get_assumed_subject, sequence.index.used_assumptions))
        if subjects := sorted(
            {format_subject(re.sub("(?<!:)//", "/", item) if "//" in item else item) for item in subjects}
        ):
            origin = "recorded" if self.progress.assumed_checkpoint else "imported"
            sequence.emit_notice(
                f"Absent inputs were taken at their {origin} digests: {join_phrases(subjects)}"
            )
        elif (revision := self.progress.assumed_checkpoint) and not self._has_assumed_inputs():
            sequence.emit_notice(
                f"No cell lacked an input of {revision}. To assume those of an earlier run, pass "
                f"--checkpoint with one from `recell log {self._name}`"
            )
        checkpoint = (
            self._commit_checkpoint()
            if self._request.commits and (sequence.steps or not self._sources)
            else ""
        )
        if self._pipeline.has_recorder:
            self._recorder.interpreter.prepare_exit(sequence.state)
        return checkpoint

    def get_import_duration(self) -> float:
        return self._recorder.interpreter.imports.duration if self._pipeline.has_recorder else 0.0

    def list_preloadable_modules(self) -> tuple[str, ...]:
        """Prefer those above the first executed cell, because the next edit is probably there too."""
        steps = self._sequence.steps
        restored_steps = itertools.takewhile(lambda step: not step.reason, steps)
        return list_preloadable_modules(restored_steps) or list_preloadable_modules(steps)

    def can_skip_finalizers(self) -> bool:
        """A failed or volatile cell may have left connections or subprocesses to finalizers."""
        steps = self._sequence.steps
        return len(steps) == self._last_index and not any(step.cell.record.volatile_reasons for step in steps)

    def _describe_program(self, cell_index: int) -> Program:
        """Return this run, up to and including the cell at `cell_index`."""
        document = Document(self._request.notebook | {"cells": self._cells[:cell_index]})
        options = ["--name", self._name]
        if revision := self.progress.continued_checkpoint:
            options += ["--from-cell", str(self._first_index), "--checkpoint", revision]
        if assumed_revision := self.progress.assumed_checkpoint:
            options += ["--missing-inputs", "assume", "--checkpoint", revision or assumed_revision]
        return describe_notebook(
            self._sequence.session.directory, self._file_name, document.encode(), options
        )

    def _continue_checkpoint(self, request: RunRequest) -> Continuation | None:
        if request.first_index > len(self._sources) + 1:
            raise InvalidInputError(
                f"--from-cell is {request.first_index}, but the notebook has {len(self._sources)} code cells"
            )
        if request.first_index == 1:
            return None
        revision = self.progress.continued_checkpoint or request.checkpoint
        checkpoint = select_checkpoint(self._sequence, revision, request.first_index)
        continuation = Continuation(self._sequence, checkpoint, request.first_index - 1)
        self._writer.continuation, self.progress.continued_checkpoint = (
            continuation.record,
            checkpoint.revision,
        )
        return continuation

    def _run_next_cell(self) -> bool:
        """Return whether the run continues."""
        index, start_time = len(self._sequence.steps) + 1, time.monotonic()
        for last_step in self._sequence.steps[-1:]:
            self._sequence.files.locate_outputs(last_step.cell)
        self._emit(events.LookupStarted(index))
        self._poller.start_phase(index)
        source = self._sources[index - 1] = self._sequence.identify_source(self._sources[index - 1])
        report = CellReport(index)
        step: Step | Miss
        if self._continuation and index < self._first_index:
            step, differences = self._continuation.take_next_cell(source)
            report.reason = differences and f"taken from the checkpoint despite: {differences}"
        elif source.is_empty:
            self._sequence.append_step(
                index, source.text, create_unindexed_cell(CellRecord(source.digest)), []
            )
            self._emit(events.CellFinished(CellReport(index, "restored"), is_empty=True))
            return True
        else:
            if source.digest in self._new_codes:
                self._prepare_execution()
            step = self._pipeline.resolve_cell(index, source, use_idle_work(self._import_for_new_cells))
        if not isinstance(step, Miss):
            self._rewritten_inputs.add_restored_step(step)
        if isinstance(step, Miss):
            self._check_libraries()
            step.reason = LOST_RESULTS if index in self._lost_indexes else step.reason
            report.reason = self._pipeline.explain_miss(source, step)
            self._reruns.check_execution(index, report.reason, step.changed_inputs)
            self._emit(events.ExecutionStarted(index, report.reason))
            report.status = "failed"
            self._execute_cell(source, report)
        elif index <= self.progress.shown_count:
            self._emit(events.OutputsRecorded(index, step.messages))
            return True
        else:
            report_restoration(report, step)
            if step.cell.record.has_unseeded_draws and self._has_parameters:
                self._sequence.emit_notice(
                    f"Cell {index} keeps the unseeded random numbers of its first run, whatever the "
                    "parameters. For another sample, seed its generator from a parameter"
                )
            self._emit(events.OutputsRecorded(index, step.messages, are_new=True))
        report.wall_s = time.monotonic() - start_time
        self._emit(events.CellFinished(report))
        for last_step in self._sequence.steps[index - 1 :]:
            self._pipeline.check_files(last_step)
        return report.status != "failed"

    def _import_for_new_cells(self, is_finished: Callable[[], bool]) -> None:
        """The first cell that has never executed will execute, and probably those below it."""
        if self._libraries and not self._libraries.matches_steps(self._sequence.steps):
            return
        remaining = self._sources[len(self._sequence.steps) :]
        if sources := list(itertools.dropwhile(lambda item: item.digest not in self._new_codes, remaining)):
            state = predict_state(self._sequence, remaining[: -len(sources)], is_finished)
            recorder, first_sources = self._recorder, select_until_first_library(state, sources)
            with self._shell.capture_streams():
                recorder.import_libraries(first_sources, state, is_finished)
                is_slow = self.get_import_duration() >= MIN_SLOW_IMPORT_DURATION
                deadline = time.monotonic() + LATER_IMPORT_DELAY * is_slow
                while recorder.interpreter.imports.has_pending_modules() and not is_finished():
                    if time.monotonic() >= deadline:
                        recorder.import_libraries(sources, state, is_finished)
                        return
                    time.sleep(_POLL_INTERVAL)

    def _import_for_next_cell(self, cell: "RunningCell", record: CellRecord) -> None:
        """While the new `cell` is saved, import for the next one if that uses a variable of its `record`."""
        from recell.notebook.libraries.early_imports import EarlyImports

        sources = [item for item in self._sequence.later_sources if not item.is_empty][:1]
        is_used = any(not item.predict_reads().isdisjoint(record.list_written_names()) for item in sources)
        if is_used and cell.source.digest in self._new_codes and not can_affect_imports(record):
            imports = EarlyImports(self._recorder.interpreter, self._sequence.state, sources)
            with self._shell.capture_streams():
                imports.import_between_cells(lambda: False)

    def _prepare_execution(self) -> None:
        """Start the requests that the next cell will wait for. The first to execute adds later cells' too."""
        sequence = self._sequence
        sequence.session.submitter.request_abandoned_writers()
        if not (sequence.steps and sequence.steps[-1].reason):
            sequence.prefetch_variables(self._sources[len(sequence.steps) :][:MAX_PREFETCHED_CELL_COUNT])

    def _execute_cell(self, source: CellSource, report: CellReport) -> None:
        self._prepare_execution()
        recorder = self._recorder
        self._sequence.index.discard_prefetched_cells()
        self._sequence.completed_work.prepare_execution(report.index)
        self.progress.input_backup_directory = self._rewritten_inputs.prepare_execution()
        cell, error = self._run_source(report.index)
        messages = self._shell.output_recorder.get_messages()
        self._emit(events.OutputsRecorded(report.index, messages))
        _raise_if_interrupted()
        is_expected = isinstance(error, Exception) and has_tag(
            self._cells[report.index - 1], "raises-exception"
        )
        if isinstance(error, SystemExit) and error.code in (0, None):  # As in papermill, the run succeeds.
            is_expected, self._last_index = True, report.index
        if cell is not None:
            cell.report_tasks(report)
        if cell is None and is_expected and isinstance(error, SyntaxError):
            record = CellRecord(source.digest, volatile_reasons=[EXCEPTION_REASON])
            step = self._sequence.append_step(
                report.index, source.text, create_unindexed_cell(record), messages
            )
        else:
            capture = None
            if cell is not None and (
                error is None
                or is_expected
                or recorder.interpreter.replayer.failure
                or isinstance(error, ContentMissingError)
            ):
                # Capturing loads the holders of a mutated class, which may need a replay.
                with contextlib.suppress(ReplayError):
                    capture = recorder.capture_cell(cell, error)
            if failure := recorder.take_replay_failure():
                error, is_expected = failure, False
            if cell is None or capture is None or (error is not None and not is_expected):
                self._handle_failure(cell, error, report)
                return
            self._sequence.later_sources = self._sources[report.index : self._last_index]
            self._sequence.index.on_save = functools.partial(self._import_for_next_cell, cell, capture.record)
            try:
                step = self._pipeline.save_cell(cell.index, cell.source.text, capture, cell)
            except ContentMissingError as missing_error:
                self._handle_failure(cell, missing_error, report)
                return
            finally:
                self._sequence.later_sources, self._sequence.index.on_save = (), lambda: None
        if step.messages != messages:  # Another run saved the cell first.
            self._emit(events.OutputsRecorded(report.index, step.messages, are_new=True))
        report.status = "executed"
        report_execution(report, step, cell)
        if (
            self._request.commits
            and report.index < len(self._sources)
            and is_commit_due(report.index, self._commit_time)
        ):
            self._commit_steps()

    def _run_source(self, index: int) -> tuple["RunningCell | None", BaseException | None]:
        from recell.notebook.ipython.headless_cells import run_cell

        def report_start(cell: "RunningCell") -> None:
            self._running_cells = [(f"{index} of {len(self._sources)}", cell.start_time, cell.tasks)]
            self._poller.start_phase(index, cell.tasks)

        early_names = select_early_variables(self._sequence, self._sources[index - 1 :], self._new_codes)
        cell, error = run_cell(self._shell, self._recorder, self._sources, index, report_start, early_names)
        self._running_cells = []
        for notice in cell.tasks.describe_unread_failures(has_raised=error is not None) if cell else ():
            self._sequence.emit_notice(f"In cell {index}, {notice}")
        return cell, error

    def _handle_failure(
        self, cell: "RunningCell | None", error: BaseException | None, report: CellReport
    ) -> None:
        """Report `error`. If it is due to lost values, roll back to the cell that produces them instead."""
        if isinstance(error, KeyboardInterrupt):
            raise error
        if isinstance(error, ContentMissingError):
            if cell is not None:
                self._recorder.discard_cell(cell)
            index, counts = self._find_restart_index(error), self.progress.restart_counts
            counts[index] = counts.get(index, 0) + 1
            first_repeated_index = self._find_first_repeated_index(index)
            if index < self._first_index:
                self._sequence.emit_notice(
                    f"Cell {index} has to execute. To allow that, pass --from-cell {index}"
                )
            elif changes := self._recorder.list_unrepeatable_changes(first_repeated_index, cell):
                self._sequence.emit_notice(
                    f"Cell {index} has to execute, but this run cannot go back to it, because "
                    f"{join_phrases(changes)}. Check those files and run the notebook again. That run "
                    "executes the cell in its turn, and makes those changes a second time"
                )
                self._recorder.discard_required_cells()
            elif counts[index] <= MAX_RESTARTS:
                report.status = "skipped"
                self._sequence.emit_notice(f"{error}. The run continues from cell {index}")
                self._recorder.remove_logged_texts(first_repeated_index, cell)
                self._restart_from_cell(index)
                return
            self._preserve_temporary_files()
            self._rewritten_inputs.keep_copies()
        self._error_name = type(error).__name__
        report.error = f"{self._error_name}: {error}"
        for message in self._shell.output_recorder.get_messages():
            if message.type == "error":
                self._emit(events.OutputProduced(message))

    def _find_restart_index(self, error: ContentMissingError) -> int:
        step_count = len(self._sequence.steps)
        if isinstance(error, ReplayError):
            return min([step_count, *(origin.position for origin in error.origins)]) + 1
        position = self._sequence.discard_lost_steps()
        index = (step_count if position is None else position) + 1
        self._lost_indexes.add(index)
        return index

    def _needs_new_process(self, index: int) -> bool:
        """Return whether the cells from `index` on have changed this process irreversibly."""
        steps, interpreter = self._sequence.steps[index - 1 :], self._recorder.interpreter
        state = steps[0].origin.state if steps else self._sequence.state
        return bool(
            any(get_owner_module(name) for step in steps for name in step.cell.record.list_written_names())
            or interpreter.modules.list_unknown_modules(state)
            or interpreter.replayer.has_foreign_changes(state)
        )

    def _find_first_repeated_index(self, index: int) -> int:
        """Return the index of the first cell that may execute again if the run rolls back to `index`."""
        steps = self._sequence.steps[: index - 1] if self._needs_new_process(index) else []
        return next((step.origin.index for step in steps if may_execute_again(step.cell.record)), index)

    def _restart_from_cell(self, index: int) -> None:
        sequence, needs_new_process = self._sequence, self._needs_new_process(index)
        sequence.truncate_steps(index - 1)
        sequence.completed_work.discard_cells(index)
        self.progress.shown_count = index - 1
        if needs_new_process:
            for step in sequence.steps:
                sequence.session.store.put_trees(step.cell.unsaved_trees)
                sequence.completed_work.add_cell(step.origin.index, step.cell)
            self._writer.finish_commits()
            close_session()
            self._restart_process(self.progress.encode())
        sequence.files.reinstall_effects([step.cell for step in sequence.steps])

    def _check_libraries(self) -> None:
        """Before the first execution, leave a process whose libraries the restored cells do not import."""
        if self._libraries and self._has_unchecked_libraries:
            if not self._libraries.matches_steps(self._sequence.steps):
                self.progress.shown_count = len(self._sequence.steps)
                close_session()
                self._restart_process(self.progress.encode())
            self._libraries.apply_variables()
            self._has_unchecked_libraries = False

    def _preserve_temporary_files(self) -> None:
        """This process ends where a fresh run would continue, and might move a file's only copy back."""
        from recell.notebook.temporary_directories import preserve_directories

        for path in preserve_directories():
            self._sequence.emit_notice(f"The files of a temporary directory were kept in {path}")

    def _forward_message(self, message_type: str, content: dict[str, Any]) -> None:
        if message_type != "error":  # A traceback is shown once the failure is final.
            self._emit(events.OutputProduced(Message(message_type, content)))

    def _has_assumed_inputs(self) -> bool:
        """An executed cell counts too, because it may have reused the tasks of missing inputs."""
        index = self._sequence.index
        executed_steps = (step for step in self._sequence.steps if step.reason)
        return bool(index.used_assumptions) or any(
            index.has_absent_file(step.cell.entry) for step in executed_steps
        )

    def _commit_checkpoint(self) -> str:
        """The commit also ends the GC session, unless this process may still use results that it lacks."""
        is_last = self.can_skip_finalizers() and not self._sequence.session.submitter.has_pending_tasks()
        return get_digest(self._commit_steps(releases=is_last).result()).hex()

    def _commit_steps(self, releases: bool = False) -> "Future[Content]":
        self._commit_time = time.monotonic()
        steps = self._sequence.steps
        outcomes = [("skipped", "")] * (len(self._sources) - len(steps))
        if len(steps) < self._last_index:
            outcomes[0] = ("failed", self._error_name) if self._error_name else ("unfinished", "")
        if self.progress.assumed_checkpoint and self._has_assumed_inputs():
            self._writer.assumed_checkpoint = self.progress.assumed_checkpoint
        return self._writer.commit_steps(
            steps, self._file_name, self._notebook, later_outcomes=outcomes, releases=releases
        )

    @cached_property
    def _shell(self) -> "HeadlessShell":
        """Also starts `_supervisor`, which starts up while the modules for executing cells are imported."""
        from recell.tracing.seccomp.launcher import Supervisor

        self._supervisor = Supervisor.start_if_supported()
        if self._libraries:
            return self._libraries.attach_shell(self._forward_message, self._spools)
        with pause_cyclic_gc():
            import recell.notebook.cell_recorder  # noqa: F401
            from recell.notebook.ipython.headless_shell import HeadlessShell

            return HeadlessShell.create(self._forward_message, self._spools)

    def _start_shell(self) -> tuple["HeadlessShell", "Supervisor | None"]:
        self._check_libraries()
        shell = self._shell
        # The exit handlers of cells run before this one.
        atexit.register(self._release_values)
        return shell, self._supervisor

    def _release_values(self) -> None:
        """Flush the files that the notebook's variables hold."""
        if self._pipeline.has_recorder:
            self._recorder.interpreter.variables.activate_state(State())

    @property
    def _recorder(self) -> "CellRecorder":
        return self._pipeline.recorder


def _raise_if_interrupted() -> None:
    """End the run after a SIGINT, also if a cell or a library's handler raised no KeyboardInterrupt."""
    if INTERRUPTED in fault_reasons:
        raise KeyboardInterrupt
