"""The `%recell` magic. `%%recell force` is part of a cell's source; see cell_source.py."""

import inspect
import time
from typing import TYPE_CHECKING

from IPython.core.error import UsageError

from recell.cluster.catalog_messages import EARLY_ENDS
from recell.execution.running_work import fetch_running_tasks
from recell.formats.errors import InvalidInputError
from recell.notebook.cell_source import CellSource
from recell.notebook.checkpoints import StoredCheckpoint, find_checkpoint
from recell.notebook.continuation import Continuation
from recell.notebook.dependencies import join_phrases
from recell.notebook.document import read_document
from recell.notebook.interrupts import defer_first_interrupt
from recell.notebook.jupyter.interactive_engine import InteractiveEngine
from recell.notebook.jupyter.magic_cells import find_restore_arguments, is_magic_cell, split_arguments
from recell.notebook.jupyter.status_line import StatusLine
from recell.notebook.report import format_duration
from recell.notebook.reporting.cell_description import describe_cell
from recell.notebook.reporting.running_work import describe_running_work

if TYPE_CHECKING:
    from recell.notebook.jupyter.kernel import RecellKernel


class RecellMagic:
    """The shell only collects `pending_lines`, because it cannot await cells in a magic.

    That list is None unless the running cell has only `%recell` lines.
    """

    def __init__(self, kernel: "RecellKernel") -> None:
        self.pending_lines: list[str] | None = None
        self._kernel = kernel

    def run_command(self, line: str) -> None:
        """Control recell, in a cell of its own.

        %recell restore NAME [N]  Replace the kernel's state with a checkpoint, up to its code cell N.
        %recell update            Bring the kernel up to date with the saved notebook, top to bottom.
        %recell outdated          List the cells that have not run or are out of date.
        %recell undo              Return to the state before the last cell.
        %recell explain [N]       Say what cell [N], by default the last one, read and wrote, and why it ran.
        %recell cancel            Cancel the tasks of the cells that have already returned.
        %recell status            Say which cells and tasks are running, and what is saved.
        %recell profile           Show where the time of this kernel's tasks went.
        %recell status on|off     Show or hide the line under each cell.
        %%recell force            As a cell's first line: discard its saved results and execute it.
        """
        if self.pending_lines is None:
            raise UsageError("%recell must be in a cell of its own")
        self.pending_lines.append(line)

    async def execute_line(self, line: str, allows_input: bool) -> None:
        interactive = self._kernel.get_interactive_engine()
        status_line = StatusLine(self._kernel.shell, is_enabled=False)
        status_line.start_progress(interactive.sequence.session.store.loop)
        try:
            interactive.leave_idle_state()
            if (words := split_arguments(line)) == ["update"]:
                await self._run_saved_notebook(interactive, allows_input)
            else:
                self._dispatch_command(interactive, words)
        except InvalidInputError as error:
            raise UsageError(str(error)) from None
        finally:
            status_line.finish()
            interactive.enter_idle_state()

    def _dispatch_command(self, interactive: InteractiveEngine, words: list[str]) -> None:
        match words:
            case ["restore", name]:
                _restore_checkpoint(interactive, name, None, words)
            case ["restore", name, index] | ["restore", name, "--cell", index] if index.isdecimal():
                _restore_checkpoint(interactive, name, int(index), words)
            case ["outdated"]:
                _print_outdated_cells(interactive)
            case ["undo"]:
                _undo_cell(interactive)
            case ["explain"]:
                _explain_cell(interactive, None)
            case ["explain", index] if index.isdecimal():
                _explain_cell(interactive, int(index))
            case ["cancel"]:
                for cell in list(interactive.background_cells):
                    cell.tasks.cancel()
            case ["profile"]:
                _print_profile(interactive)
            case ["status"]:
                _print_status(interactive)
            case ["status", "on" | "off" as choice]:
                self._kernel.shows_status = choice == "on"
            case _:
                raise UsageError(inspect.getdoc(self.run_command))

    async def _run_saved_notebook(self, interactive: InteractiveEngine, allows_input: bool) -> None:
        shell, notebook = self._kernel.shell, interactive.notebook
        cells = (notebook.load_document() or read_document(notebook.path)).code_cells
        ordered_cells = interactive.order.list_cells(interactive.sequence.steps)
        if {cell.is_saved for cell in ordered_cells if cell.step and cell.step.cell_id} == {False}:
            raise UsageError(
                f"{notebook.path} has no cell that this kernel has run. Save the notebook first."
            )
        previous_names = interactive.sequence.state.list_names()
        restorations = [find_restore_arguments(cell["source"]) for cell in cells]
        interactive.clear_steps()
        interactive.bind_startup_variables()
        for index, cell in enumerate(cells, 1):
            if arguments := restorations[index - 1]:
                self._dispatch_command(interactive, arguments)
            source = CellSource(cell["source"])
            if source.is_empty or is_magic_cell(source.text):
                continue
            with shell.hide_outputs(source.text):
                reply, report = await self._kernel.execute_cell(
                    source, index, cell.get("id", ""), False, store_history=False, allow_stdin=allows_input
                )
            if reply["status"] != "ok":
                names = [name for name in previous_names if name not in interactive.sequence.state.bindings]
                loss = f", so the kernel no longer has {join_phrases(names, limit=20)}"
                raise UsageError(f"Code cell {index} of the saved notebook failed{loss if names else ''}")
            print(f"[{index}/{len(cells)}] {report.describe()}", flush=True)


def _restore_checkpoint(
    interactive: InteractiveEngine, name: str, last_index: int | None, arguments: list[str]
) -> None:
    sequence = interactive.sequence
    checkpoint = find_checkpoint(sequence.session, name)
    variable_count = len(checkpoint.build_state(last_index).list_names())
    with defer_first_interrupt():
        try:
            _replace_steps(interactive, checkpoint, last_index)
        except InterruptedError:  # The deferred signal ended a system call that waited for the supervisor.
            _replace_steps(interactive, checkpoint, last_index)
        interactive.order.restore_arguments = arguments
        print(f"Restored {len(sequence.steps)} cells and {variable_count} variables of {checkpoint.run.name}")


def _replace_steps(
    interactive: InteractiveEngine, checkpoint: StoredCheckpoint, last_index: int | None
) -> None:
    interactive.clear_steps()
    interactive.continuation = continuation = Continuation(interactive.sequence, checkpoint, last_index)
    for index, _ in enumerate(continuation.cells, 1):
        if differences := continuation.take_next_cell()[1]:
            print(f"Cell {index} is taken despite: {differences}")


def _print_outdated_cells(interactive: InteractiveEngine) -> None:
    problems = interactive.order.list_problems(interactive.sequence.steps)
    lines = [f"Cell {index}: {problem}" for index, problem in problems.items()]
    print("\n".join(lines) or "Every cell is up to date")


def _print_status(interactive: InteractiveEngine) -> None:
    session, name = interactive.sequence.session, interactive.checkpoints.get_name()
    groups = session.store.run(fetch_running_tasks(session.store.client))
    own_groups = [group for group in groups if group.user in (session.user, "")]
    print(describe_running_work(interactive.reporter.list_statuses(), own_groups))
    interactive.checkpoints.wait_for_commit()
    if runs := session.store.run(session.catalog.get_log(name)):
        age = format_duration(max(time.time() - runs[0].committed_at, 0))
        count = sum(status not in (*EARLY_ENDS, "skipped") for status, _ in runs[0].cell_outcomes)
        print(f"The last checkpoint of {name} has {count} cell(s), and is {age} old")
    else:
        print(f"{name} has no checkpoint")
    print("A cell that runs again reuses the tasks that were saved, also before a restart")


def _print_profile(interactive: InteractiveEngine) -> None:
    from recell.execution.profiling.client import fetch_profile, fetch_runs
    from recell.notebook.reporting.profile_summary import summarize_profile
    from recell.notebook.reporting.profile_tables import format_profile

    store, source = interactive.sequence.session.store, interactive.sequence.session.submitter.source
    runs = store.run(fetch_runs(store.client, interactive.sequence.name))
    if not (run := next((run for run in runs if run.run_id == source.run_id), None)):
        raise UsageError("No task of this kernel has been executed")
    print(format_profile(summarize_profile(store.run(fetch_profile(store.client, run)))))


def _undo_cell(interactive: InteractiveEngine) -> None:
    steps = interactive.sequence.steps
    if not steps:
        raise UsageError("There is no cell to undo")
    step = steps[-1]
    interactive.discard_last_step()
    names = ", ".join(step.cell.record.list_written_names()) or "no variable"
    print(f"Undid cell [{step.origin.index}], which changed {names}")


def _explain_cell(interactive: InteractiveEngine, index: int | None) -> None:
    steps = [
        step
        for step in interactive.sequence.steps
        if step.origin.source and index in (None, step.origin.index)
    ]
    if not steps:
        raise UsageError(
            "No cell has run yet" if index is None else f"Cell [{index}] is not part of the kernel's state"
        )
    step = steps[-1]
    print(f"Cell [{step.origin.index}] " + (f"executed: {step.reason}" if step.reason else "was restored"))
    print("\n".join(describe_cell(interactive.sequence.session.store, step.cell)))
