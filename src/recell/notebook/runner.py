"""Bringing every cell of a notebook up to date, top to bottom, in this process."""

import atexit
import contextlib
import functools
import itertools
import os
import re
import time
from collections.abc import Callable
from typing import TYPE_CHECKING, Any, NamedTuple, Protocol

from recell.client.cell_reporter import CellReporter
from recell.client.session import Session, close_session
from recell.formats.content import get_digest
from recell.formats.cyclic_gc import pause_cyclic_gc
from recell.formats.errors import ContentMissingError, InvalidInputError, RecellError
from recell.formats.idle_work import use_idle_work
from recell.formats.volatility import IN_PLACE_KINDS
from recell.notebook.cell_index import LOST_RESULTS, Miss, create_unindexed_cell
from recell.notebook.cell_source import CellSource
from recell.notebook.checkpoints import check_plain_name
from recell.notebook.continuation import Continuation, select_checkpoint
from recell.notebook.dependencies import join_phrases
from recell.notebook.document import INJECTED_TAG, Document, has_tag
from recell.notebook.engine import Engine, Step, explain_execution
from recell.notebook.outputs import OutputConverter
from recell.notebook.prediction import predict_state
from recell.notebook.records import EXCEPTION_REASON, CellRecord, Message, get_owner_module
from recell.notebook.replay.errors import ReplayError
from recell.notebook.replay.file_journal import FileJournal
from recell.notebook.replay.restart import ProcessRestarter, RunProgress
from recell.notebook.report import CellReport, RunReport
from recell.notebook.reporting.guarded_files import GuardedFiles
from recell.notebook.reporting.reruns import UneditedReruns
from recell.notebook.saving.checkpoint_writer import CheckpointWriter
from recell.notebook.saving.commit_pacing import is_commit_due
from recell.notebook.state import State
from recell.notebook.widget_state import build_widget_metadata
from recell.tracing.hooks.faults import INTERRUPTED, fault_reasons
from recell.tracing.locations.paths import format_subject
from recell.tracing.observations.withheld import get_assumed_subject

if TYPE_CHECKING:
    from recell.client.task_log import TaskLog
    from recell.notebook.executor import Executor, RunningCell
    from recell.notebook.ipython.headless_shell import HeadlessShell
    from recell.notebook.replay.replayer import Replay

# How often the run may go back to one cell because a value is lost or cannot be replayed.
MAX_RESTARTS = 3


class RunObserver(Protocol):
    def handle_start(self, index: int, tasks: "TaskLog") -> None:
        """The cell at `index` starts executing, and `tasks` will count its tasks."""

    def handle_message(self, message: Message) -> None: ...

    def handle_notice(self, text: str) -> None: ...

    def handle_finish(self, cell: CellReport) -> None: ...


class RunOptions(NamedTuple):
    """The options `--from-cell`, `--checkpoint` and `--max-rerun`, the last in seconds."""

    first_index: int = 1
    checkpoint: str | None = None
    max_rerun: float | None = None


class NotebookRunner:
    """One run of `document`. It fills in the document's outputs and `report`, also if it is interrupted."""

    def __init__(
        self,
        session: Session,
        document: Document,
        path: str,
        name: str,
        observer: RunObserver,
        options: RunOptions,
    ) -> None:
        check_plain_name(name)
        session.store.start_connections()
        session.store.run(session.catalog.check_writable(name))
        document.clear_outputs()
        self._restarter = ProcessRestarter()
        self.progress = self._restarter.progress or RunProgress(
            RunReport(name, cells=[CellReport(index + 1) for index in range(len(document.sources))])
        )
        self.report = self.progress.report
        self._cells, self._metadata = document.code_cells, document.data["metadata"]
        self._sources = [
            CellSource("" if has_tag(cell, "skip-execution") else cell["source"]) for cell in self._cells
        ]
        self._file_name, self._notebook = os.path.basename(path), document.encode()
        self._observer = observer
        self._has_parameters = any(has_tag(cell, INJECTED_TAG) for cell in self._cells)
        self._messages: dict[int, list[Message]] = {}
        self._commit_time = 0.0
        self._last_index = len(self._sources)
        self._lost_indexes: set[int] = set()
        self._new_codes: set[bytes] = set()
        session.on_notice = self._handle_notice
        self._engine = Engine(session, name, document.namespace, self._handle_notice)
        self._engine.required_executions = self.progress.required_executions
        self._engine.completed_work = self.progress.completed_work
        self._journal = FileJournal(self.progress.completed_work)
        self._writer = CheckpointWriter(session, name)
        self._first_index, self._continuation = options.first_index, self._continue_checkpoint(options)
        self._guarded_files = GuardedFiles(self._engine)
        self._reruns = UneditedReruns(self._engine, self._sources, path, options.max_rerun)
        self._running_cells: list[tuple[str, float, TaskLog]] = []
        CellReporter(session.store, lambda: name, lambda: self._running_cells)

    def run_cells(self) -> None:
        """Run until the last cell or the first failure, and commit the cells before that."""
        engine = self._engine
        codes = [item.digest for item in self._sources if not item.is_empty]
        self._new_codes = engine.index.prefetch_read_sets(codes)
        if self._new_codes:
            engine.index.on_wait = lambda: self._shell
        if self._continuation is None:
            self._reruns.check_plan()
        engine.files.postpones_deletions = True
        try:
            with self._journal.record_changes():
                while len(engine.steps) < self._last_index and self._run_next_cell():
                    self._journal.finish_cell(len(engine.steps))
                    _raise_if_interrupted()
            engine.files.apply_deletions()
        except SystemExit:
            _raise_if_interrupted()
            raise
        finally:
            self._writer.stop_delaying()
            self._messages |= {
                step.origin.index: step.messages
                for step in engine.steps
                if step.origin.index in self._messages
            }
            converter = OutputConverter()
            for index, messages in sorted(self._messages.items()):
                self._cells[index - 1].update(
                    outputs=converter.convert_messages(messages, index), execution_count=index
                )
            self._metadata |= build_widget_metadata(itertools.chain(*self._messages.values()))
        if subjects := sorted(
            {
                format_subject(re.sub("(?<!:)//", "/", get_assumed_subject(item)))
                for item in engine.index.used_assumptions
            }
        ):
            self._handle_notice(
                f"Absent inputs were taken at their imported digests: {join_phrases(subjects)}"
            )
        if engine.steps or not self._sources:
            self._commit_steps(is_final=True)
        if "_executor" in vars(self):
            self._executor.runtime.prepare_exit(engine.state)

    def has_volatile_cells(self) -> bool:
        return any(step.cell.record.volatile_reasons for step in self._engine.steps)

    def _continue_checkpoint(self, options: RunOptions) -> Continuation | None:
        if options.first_index > len(self._sources) + 1:
            raise InvalidInputError(
                f"--from-cell is {options.first_index}, but the notebook has {len(self._sources)} code cells"
            )
        if options.first_index == 1:
            return None
        revision = self.progress.continued_checkpoint or options.checkpoint
        checkpoint = select_checkpoint(self._engine, revision, options.first_index)
        continuation = Continuation(self._engine, checkpoint, options.first_index - 1)
        self._writer.continuation, self.progress.continued_checkpoint = (
            continuation.record,
            checkpoint.revision,
        )
        return continuation

    def _run_next_cell(self) -> bool:
        index, start_time = len(self._engine.steps) + 1, time.monotonic()
        source = self._sources[index - 1] = self._engine.identify_source(self._sources[index - 1])
        earlier_report = self.report.cells[index - 1]
        report = self.report.cells[index - 1] = CellReport(index)
        step: Step | Miss
        if self._continuation and index < self._first_index:
            step, differences = self._continuation.take_next_cell(source)
            report.reason = differences and f"taken from the checkpoint despite: {differences}"
        elif source.is_empty:
            self._engine.append_step(index, source.text, create_unindexed_cell(CellRecord(source.digest)), [])
            report.status = "restored"
            return True
        else:
            with use_idle_work(self._import_for_new_cells):
                step = self._engine.restore_cell(index, source)
        if isinstance(step, Miss) and step.rebase_candidate:
            executor = self._executor
            with self._shell.capture_streams():
                step = executor.rebase_cell(index, source, step)
        if isinstance(step, Miss):
            step.reason = LOST_RESULTS if index in self._lost_indexes else step.reason
            if not any(cell.status == "executed" for cell in self.report.cells):
                self._engine.suggest_import(source)
            report.reason = self._engine.explain_miss(source, step)
            self._reruns.check_execution(index, report.reason)
            report.status = "failed"
            self._execute_cell(source, report)
        elif index <= self.progress.shown_count:
            self._messages[index], self.report.cells[index - 1] = step.messages, earlier_report
            return True
        else:
            report.status, report.saved_s = "restored", step.cell.entry.duration
            if step.cell.record.has_unseeded_draws and self._has_parameters:
                self._handle_notice(
                    f"Cell {index} keeps the unseeded random numbers of its first run, whatever the "
                    "parameters. For another sample, seed its generator from a parameter"
                )
            self._messages[index] = step.messages
            for message in step.messages:
                self._observer.handle_message(message)
        report.wall_s = time.monotonic() - start_time
        self._observer.handle_finish(report)
        for last_step in self._engine.steps[index - 1 :]:
            for notice in self._guarded_files.check_step(last_step):
                self._handle_notice(notice)
        return report.status != "failed"

    def _import_for_new_cells(self, is_finished: Callable[[], bool]) -> None:
        """The first cell that has never executed will execute, and probably those below it."""
        remaining = self._sources[len(self._engine.steps) :]
        if sources := list(itertools.dropwhile(lambda item: item.digest not in self._new_codes, remaining)):
            state = predict_state(self._engine, remaining[: -len(sources)], is_finished)
            executor = self._executor
            with self._shell.capture_streams():
                executor.import_libraries(sources, state, is_finished)

    def _execute_cell(self, source: CellSource, report: CellReport) -> None:
        executor = self._executor
        self._undo_changes(self._engine.completed_work.prepare_execution, report.index)
        cell, error = self._run_source(report.index)
        self._messages[report.index] = self._shell.output_recorder.get_messages()
        _raise_if_interrupted()
        is_expected = isinstance(error, Exception) and has_tag(
            self._cells[report.index - 1], "raises-exception"
        )
        if isinstance(error, SystemExit) and error.code in (0, None):  # As in papermill, the run succeeds.
            is_expected, self._last_index = True, report.index
        if cell is not None:
            cell.report_tasks(report)
        self.report.import_s = executor.runtime.imports.duration
        if cell is None and is_expected and isinstance(error, SyntaxError):
            record = CellRecord(source.digest, volatile_reasons=[EXCEPTION_REASON])
            step = self._engine.append_step(
                report.index, source.text, create_unindexed_cell(record), self._messages[report.index]
            )
        else:
            capture = None
            if cell is not None and (
                error is None
                or is_expected
                or executor.runtime.replayer.failure
                or isinstance(error, ContentMissingError)
            ):
                # Capturing loads the holders of a mutated class, which may need a replay.
                with contextlib.suppress(ReplayError):
                    capture = executor.capture_cell(cell, error)
                self._journal.finish_cell(cell.index, executor.record_updates(cell))
            if failure := executor.take_replay_failure():
                error, is_expected = failure, False
            if cell is None or capture is None or (error is not None and not is_expected):
                self._handle_failure(cell, error, report)
                return
            try:
                saved_cell = self._engine.store_cell(executor.build_cell(capture, cell))
            except ContentMissingError as missing_error:
                self._handle_failure(cell, missing_error, report)
                return
            step = executor.append_cell(cell.index, cell.source.text, capture, saved_cell)
            cell.report_tasks(report)
        self._messages[report.index], report.status = step.messages, "executed"
        step.reason = report.reason = explain_execution(step.cell.record, report.reason)
        step.task_reuse = report.tasks.describe_reuse()
        if report.index < len(self._sources) and is_commit_due(report.index, self._commit_time):
            self._commit_steps()

    def _run_source(self, index: int) -> tuple["RunningCell | None", BaseException | None]:
        from recell.notebook.ipython.headless_cells import run_cell

        def report_start(cell: "RunningCell") -> None:
            self._running_cells = [(f"{index} of {len(self._sources)}", cell.start_time, cell.tasks)]
            self._observer.handle_start(index, cell.tasks)

        cell, error = run_cell(self._shell, self._executor, self._sources, index, report_start)
        self._running_cells = []
        for notice in cell.tasks.describe_unread_failures(has_raised=error is not None) if cell else ():
            self._handle_notice(f"In cell {index}, {notice}")
        return cell, error

    def _handle_failure(
        self, cell: "RunningCell | None", error: BaseException | None, report: CellReport
    ) -> None:
        """Report `error`. If it is due to lost values, go back to the cell that produces them instead."""
        if isinstance(error, KeyboardInterrupt):
            raise error
        if isinstance(error, ContentMissingError):
            if cell is not None:
                self._executor.discard_cell(cell)
            index, counts = self._find_restart_index(error), self.progress.restart_counts
            counts[index] = counts.get(index, 0) + 1
            if index < self._first_index:
                self._handle_notice(f"Cell {index} has to execute. To allow that, pass --from-cell {index}")
            elif path := self._executor.find_replaced_input(index, cell):
                self._handle_notice(
                    f"Cell {index} has to execute, but this run has already replaced or removed the input "
                    f"{path}. The next run executes that cell. Put the input back first if it needs that"
                )
                for step in self._engine.steps[index - 1 : index]:
                    self._engine.index.discard_cell(step.cell)
            elif counts[index] <= MAX_RESTARTS:
                report.status = "skipped"
                self._handle_notice(f"{error}. The run continues from cell {index}")
                self._return_to_cell(index)
                return
            self._preserve_temporary_files()
        report.error = f"{type(error).__name__}: {error}"
        for message in self._messages[report.index]:
            if message.type == "error":
                self._observer.handle_message(message)

    def _find_restart_index(self, error: ContentMissingError) -> int:
        step_count = len(self._engine.steps)
        if isinstance(error, ReplayError):
            return min([step_count, *(origin.position for origin in error.origins)]) + 1
        position = self._engine.discard_lost_steps()
        index = (step_count if position is None else position) + 1
        self._lost_indexes.add(index)
        return index

    def _return_to_cell(self, index: int) -> None:
        engine = self._engine
        has_module_data = any(
            get_owner_module(name)
            for step in engine.steps[index - 1 :]
            for name in step.cell.record.list_written_names()
        )
        for step in engine.steps[index - 1 :]:
            for reason in step.cell.record.volatile_reasons:
                is_task_update = reason.task_names and reason.kind in IN_PLACE_KINDS
                if is_task_update and not engine.completed_work.has_updated_files(step.origin.index):
                    self._handle_notice(f"Cell {step.origin.index} {reason}. That update is made again")
        engine.truncate_steps(index - 1)
        self.progress.shown_count = index - 1
        self._undo_changes(self._journal.truncate_logs, index)
        self._undo_changes(engine.completed_work.discard_cells, index)
        runtime = self._executor.runtime
        if (
            has_module_data
            or runtime.modules.list_unknown_modules(engine.state)
            or runtime.replayer.has_foreign_changes(engine.state)
        ):
            for step in engine.steps:
                engine.session.store.put_trees(step.cell.unsaved_trees)
                engine.completed_work.add_cell(step.origin.index, step.cell)
            self._undo_changes(self._journal.truncate_logs, 1)  # The new process writes every line again.
            if engine.completed_work.has_uncaptured_removals():
                self._preserve_temporary_files()
            self._writer.finish_commits()
            close_session()
            self._restarter.replace_process(self.progress)
        engine.files.reinstall_effects([step.cell for step in engine.steps])

    def _undo_changes(self, undo: Callable[[int], list[str]], index: int) -> None:
        """Call `undo` with `index`, and show the notices that it returns."""
        entry_changes = self._engine.completed_work.entry_changes
        try:
            notices = undo(index)
        except OSError as error:
            self._preserve_temporary_files()
            raise RecellError(
                f"Cannot put back the files as they were before cell {index}: {error}"
            ) from None
        if notices or self._engine.completed_work.entry_changes is not entry_changes:
            self._engine.session.files.invalidate_all()
        for notice in notices:
            self._handle_notice(notice)

    def _preserve_temporary_files(self) -> None:
        """This process ends where a fresh run would continue, and might move a file's only copy back."""
        from recell.notebook.temporary_directories import preserve_directories

        for path in preserve_directories():
            self._handle_notice(f"The files of a temporary directory were kept in {path}")

    def _report_replay(self, replay: "Replay") -> None:
        report = self.report.cells[replay.cell_index - 1]
        if report.status == "restored":
            report.status, report.reason, report.saved_s = "replayed", replay.reason, 0.0
        report.wall_s += replay.duration
        self._observer.handle_notice(f"Cell {replay.cell_index} {replay.describe()}")

    def _forward_message(self, message_type: str, content: dict[str, Any]) -> None:
        if message_type != "error":  # A traceback is shown once the failure is final.
            self._observer.handle_message(Message(message_type, content))

    def _commit_steps(self, is_final: bool = False) -> None:
        self._commit_time = time.monotonic()
        if (steps := self._engine.steps) or is_final:
            commit = self._writer.commit_steps(steps, self._file_name, self._notebook)
            if is_final:
                self.report.checkpoint = get_digest(commit.result()).hex()

    def _handle_notice(self, text: str) -> None:
        if text not in self.report.notices:
            self.report.notices.append(text)
            self._observer.handle_notice(text)

    @functools.cached_property
    def _shell(self) -> "HeadlessShell":
        """Also starts `_supervisor`, which starts up while the modules for executing cells are imported."""
        from recell.tracing.seccomp.launcher import Supervisor

        self._supervisor = Supervisor.start_if_supported()
        with pause_cyclic_gc():
            import recell.notebook.executor  # noqa: F401
            from recell.notebook.ipython.headless_shell import HeadlessShell

            return HeadlessShell.create(self._forward_message)

    @functools.cached_property
    def _executor(self) -> "Executor":
        shell = self._shell
        from recell.notebook.executor import Executor

        executor = Executor(self._engine, shell, self._supervisor)
        executor.runtime.replayer.on_notice = self._handle_notice
        executor.runtime.replayer.on_replay = self._report_replay
        # Releasing the notebook's values flushes their files. The exit handlers of cells run before this one.
        atexit.register(lambda: executor.runtime.variables.activate_state(State()))
        return executor


def _raise_if_interrupted() -> None:
    """End the run after a SIGINT, also if a cell or a library's handler raised no KeyboardInterrupt."""
    if INTERRUPTED in fault_reasons:
        raise KeyboardInterrupt
