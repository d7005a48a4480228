"""The stages that a cell passes through in `recell run`, `plan`, `verify` and the Jupyter kernel."""

import contextlib
from collections.abc import Callable, Sequence
from typing import TYPE_CHECKING

from recell.client.session import Session
from recell.formats.cached_property import cached_property
from recell.libraries.core import exclusion_notices
from recell.notebook.cell_index import Miss
from recell.notebook.cell_sequence import CellSequence, Step, explain_execution
from recell.notebook.cell_source import CellSource
from recell.notebook.events import EventSink
from recell.notebook.report import CellReport
from recell.notebook.reporting.guarded_files import GuardedFiles

if TYPE_CHECKING:
    from recell.notebook.cell_execution import CellCapture
    from recell.notebook.cell_recorder import CellRecorder, RunningCell
    from recell.notebook.ipython.tracked_shell import TrackedShell
    from recell.tracing.seccomp.launcher import Supervisor

ShellFactory = Callable[[], tuple["TrackedShell", "Supervisor | None"]]


class CellPipeline:
    """Resolves each cell of the notebook `name` to a step. There is one pipeline per process.

    After a miss of `resolve_cell`, the caller has its shell run the cell between `recorder.begin_cell` and
    `recorder.capture_cell`, and passes the capture to `save_cell`. `emit` receives every notice and replay.
    `start_shell` is called when `recorder` is first used, so that restoring imports neither IPython nor the
    serializer. An `is_interactive` pipeline cannot continue in a new process, and shows live widgets.
    `codes` are the digests of the sources that are known in advance.
    """

    def __init__(
        self,
        session: Session,
        name: str,
        namespace: str,
        emit: EventSink,
        start_shell: ShellFactory | None = None,
        is_interactive: bool = False,
        codes: Sequence[bytes] = (),
    ) -> None:
        self.sequence = CellSequence(session, name, namespace, emit, is_interactive, codes)
        self._start_shell = start_shell
        self._guarded_files = GuardedFiles(self.sequence)

    @cached_property
    def recorder(self) -> "CellRecorder":
        assert self._start_shell is not None, "a pipeline without `start_shell` only looks cells up"
        shell, supervisor = self._start_shell()
        from recell.notebook.cell_recorder import CellRecorder

        return CellRecorder(self.sequence, shell, supervisor)

    @property
    def has_recorder(self) -> bool:
        return "recorder" in vars(self)

    def resolve_cell(
        self,
        index: int,
        source: CellSource,
        lookup_context: contextlib.AbstractContextManager[object],
        cell_id: str = "",
        update_state: Callable[[], bool] = lambda: False,
    ) -> Step | Miss:
        """Append a saved execution of `source` that matches the state, or that can be rebased onto it.

        The lookup runs in `lookup_context`. After a miss, it is repeated if `update_state` returns True.
        """
        with lookup_context:
            outcome = self.sequence.restore_cell(index, source, cell_id)
        if isinstance(outcome, Miss) and update_state():
            outcome = self.sequence.restore_cell(index, source)
        if isinstance(outcome, Miss) and outcome.rebase_candidate:
            with self.recorder.interpreter.shell.capture_streams():
                outcome = self.recorder.rebase_cell(index, source, outcome)
        return outcome

    def explain_miss(self, source: CellSource, miss: Miss) -> str:
        """Return why `source` executes. Before the first execution, also suggest an import that has it."""
        if not any(step.reason for step in self.sequence.steps):
            self.sequence.suggest_import(source)
        return self.sequence.explain_miss(source, miss)

    def save_cell(self, index: int, source: str, capture: "CellCapture", cell: "RunningCell | None") -> Step:
        """Wait for the tasks of `cell`, store `capture`, and append the execution that was saved first.

        If this one has changes that cannot be undone, append it instead, as a volatile one.
        """
        for notice in list(exclusion_notices.values()):
            self.sequence.emit_notice(notice)
        saved_cell = self.sequence.store_cell(own := self.recorder.build_cell(capture, cell))
        if saved_cell.record is not own.record:
            from recell.notebook.saving.adoption import keep_execution, report_adoption, undo_execution

            if obstacle := undo_execution(self.sequence, own, saved_cell, capture.trace.new_paths):
                saved_cell = keep_execution(self.sequence, index, own, obstacle)
            else:
                report_adoption(self.sequence, index, own, saved_cell)
        return self.recorder.append_cell(index, source, capture, saved_cell)

    def check_files(self, step: Step) -> None:
        """Emit a notice for each intermediate file that `step` kept although its inputs have changed."""
        for notice in self._guarded_files.check_step(step):
            self.sequence.emit_notice(notice)


def report_restoration(report: CellReport, step: Step) -> None:
    report.status, report.saved_s = "restored", step.cell.entry.duration


def report_execution(report: CellReport, step: Step, cell: "RunningCell | None") -> None:
    """Give `report` and `step` the final reason and the task counts of the execution `cell`."""
    if cell is not None:
        cell.report_tasks(report)
    step.reason = report.reason = explain_execution(step.cell.record, report.reason)
    step.task_reuse = report.tasks.describe_reuse()
