"""One fresh execution of a notebook in a sandbox. verifier.py runs this module as a program.

Nothing is indexed or committed. After a difference, the execution continues with the saved values and files,
so that each later cell is compared on the inputs that it had in the checkpoint.
"""

import os
import sys

import msgspec

from recell.client.session import start_session
from recell.formats.acceptance import EnvironmentAcceptance
from recell.formats.errors import RecellError
from recell.formats.records import load_record
from recell.formats.trace import Sandbox
from recell.notebook.cell_index import SavedCell
from recell.notebook.cell_source import CellSource
from recell.notebook.checkpoints import find_checkpoint
from recell.notebook.dependencies import join_phrases
from recell.notebook.events import Event, Notice
from recell.notebook.ipython.headless_cells import run_cell
from recell.notebook.ipython.headless_shell import HeadlessShell
from recell.notebook.pipeline import CellPipeline
from recell.notebook.records import CellRecord, Message, get_owner_module
from recell.notebook.state import Origin, State
from recell.notebook.verification.alignment import list_code_cells, list_saved_cells
from recell.notebook.verification.comparison import compare_outputs, compare_variables
from recell.notebook.verification.files import NotebookFiles
from recell.notebook.verification.report import CellVerification, Difference, Request
from recell.notebook.verification.tasks import SamplingResolver
from recell.tracing.locations.path_literals import source_paths
from recell.tracing.sandbox.clock import shift_clock
from recell.tracing.sandbox.files import describe_sandbox
from recell.tracing.scope import state as tracing_state
from recell.tracing.tracer import start_tracer


class FreshExecution:
    """Construction puts this process into a sandbox for the rest of its life."""

    def __init__(self, request: Request) -> None:
        self._request, self._sources = request, list(map(CellSource, request.sources))
        tracing_state.sandbox = Sandbox(shifts_clock=request.repeated_tasks is not None)
        if tracing_state.sandbox.shifts_clock:
            shift_clock()
        self._session = session = start_session(request.directory)
        self._checkpoint = find_checkpoint(session, request.revision)
        run = self._checkpoint.run
        pipeline = CellPipeline(session, run.name, run.namespace, _print_notice, self._start_shell)
        if request.accepted_changes:
            session.file_view.acceptance = EnvironmentAcceptance(session.user, 0.0, request.accepted_changes)
        self._sequence, self._recorder = pipeline.sequence, pipeline.recorder
        start_tracer().observe(session.file_view.get_view())
        self._files = NotebookFiles(session)
        self._resolver = session.submitter.evaluator.resolver = SamplingResolver(
            session, self._files, request
        )
        self._saved_state = State()

    def _start_shell(self) -> tuple[HeadlessShell, None]:
        self._shell = HeadlessShell.create(lambda message_type, content: None)
        return self._shell, None

    def verify_cells(self) -> list[CellVerification]:
        """Execute and compare the cells, up to the first that fails."""
        results = []
        saved_cells = [saved for _, saved in list_saved_cells(self._checkpoint)]
        for (index, source), saved in zip(list_code_cells(self._request.sources), saved_cells, strict=False):
            results.append(result := CellVerification(index))
            self._verify_cell(source, saved, saved_cells[len(results) :], result)
            for difference in result.differences:
                difference.cell = index
            if self._request.repeated_tasks is None and not self._request.hides_guarded_files:
                tasks = f", {result.executed_task_count} of {result.task_count} tasks executed"
                outcome = ("differs" if result.differences else "equal") + (
                    tasks if result.task_count else ""
                )
                _print_progress(f"[{index}/{len(self._request.sources)}] {outcome}")
            if result.has_failed:
                break
        return results

    def _verify_cell(
        self, source: CellSource, saved: SavedCell, later_cells: list[SavedCell], result: CellVerification
    ) -> None:
        recorder = self._recorder
        source_paths.add_source(source.text)
        hides_files = self._request.hides_guarded_files
        guarded_files = self._checkpoint.notebook.guarded_files if hides_files else []
        self._files.begin_cell(
            saved,
            [item for item in guarded_files if item.code == saved.record.code],
            {
                item.path
                for item in guarded_files
                if any(item.code == cell.record.code for cell in later_cells)
            },
        )
        self._resolver.begin_cell(saved, result)
        cell, error = run_cell(self._shell, recorder, self._sources, result.index)
        description = f"{type(error).__name__}: {error}" if error and not saved.record.has_failed() else ""
        if cell and not saved.record.volatile_reasons and (failed_count := cell.tasks.get_counts().failed):
            description = description or f"{failed_count} failed tasks"
        if description:
            if refusals := describe_sandbox().refusals:
                description += f" (a sandbox cannot hold work that {join_phrases(refusals)})"
            result.differences.append(Difference("outcome", "", "success", description))
            result.has_failed = True
            return
        saved_messages = load_record(self._session.store, saved.record.outputs, list[Message])
        if cell is None:  # It has a syntax error, as it had in the checkpoint.
            return
        capture, counts = recorder.capture_cell(cell, error), cell.tasks.get_counts()
        result.task_count, result.executed_task_count = counts.submitted, counts.executed
        result.has_unseeded_draws |= capture.record.has_unseeded_draws
        fresh_groups = capture.record.groups
        self._compare_variables(saved.record, capture.record, result)
        self._files.finish_cell(saved, result)
        if self._files.has_deferred_files():  # The saved variables say that those files exist.
            capture.record.groups = fresh_groups
        result.differences += compare_outputs(saved_messages, capture.messages, not counts.submitted)
        if hides_files:  # The cell took another branch than `saved`.
            result.differences = list(filter(self._files.is_guarded, result.differences))
        recorder.append_cell(result.index, source.text, capture, recorder.save_values(capture))

    def _compare_variables(self, saved: CellRecord, fresh: CellRecord, result: CellVerification) -> None:
        """Add the differences to `result`, and give `fresh` the saved groups of those that can be loaded."""
        self._saved_state, fresh_state = (
            state.apply_record(record, Origin(result.index, "", state))
            for state, record in ((self._saved_state, saved), (self._sequence.state, fresh))
        )
        differing_names = set()
        for name in dict.fromkeys(saved.list_written_names() + fresh.list_written_names()):
            if get_owner_module(name):
                continue
            variables = self._saved_state.get_variable(name), fresh_state.get_variable(name)
            if all(item and not item.get_content_digest() for item in variables):
                result.uncompared.append(f"variable {name}")
            elif differences := compare_variables(name, *variables):
                result.differences += differences
                differing_names.add(name)
        saved_groups = {frozenset(group.variables): group for group in saved.groups if not group.has_errors()}
        fresh.groups = [
            group
            if differing_names.isdisjoint(group.variables)
            else saved_groups.get(frozenset(group.variables), group)
            for group in fresh.groups
        ]


def _print_notice(event: Event) -> None:
    if isinstance(event, Notice):
        _print_progress(event.text)


def _print_progress(text: str) -> None:
    print(text, file=_progress_stream, flush=True)


if __name__ == "__main__":
    # The shell captures the descriptor of standard error while a cell runs.
    with open(os.dup(2), "w") as _progress_stream, open(int(sys.argv.pop()), "wb") as result_file:
        try:
            execution = FreshExecution(msgspec.msgpack.decode(sys.stdin.buffer.read(), type=Request))
            result_file.write(msgspec.msgpack.encode(execution.verify_cells()))
        except RecellError as failure:
            sys.exit(f"Error: {failure}")
