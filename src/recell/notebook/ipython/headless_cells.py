"""Running one cell in the headless shell, under the observation of a CellRecorder."""

from collections.abc import Callable, Iterable, Sequence

from recell.formats.errors import RecellError
from recell.notebook.cell_execution import CellExecution
from recell.notebook.cell_recorder import CellRecorder, RunningCell
from recell.notebook.cell_source import CellSource
from recell.notebook.ipython.headless_shell import HeadlessShell
from recell.notebook.outputs import OutputRecorder
from recell.notebook.widget_state import attach_widget_states


def run_cell(
    shell: HeadlessShell,
    recorder: CellRecorder,
    sources: Sequence[CellSource],
    index: int,
    on_start: Callable[[RunningCell], None] = lambda cell: None,
    early_names: Iterable[str] = (),
) -> tuple[RunningCell | None, BaseException | None]:
    """Run the cell at `index` of `sources`, counting from 1, and return it with its exception.

    There is no RunningCell if it failed before its first statement. `early_names` are variables to load
    before it, for later cells.
    """
    source, cell = sources[index - 1], None

    preparation_error: RecellError | None = None

    def begin_cell() -> CellExecution:
        nonlocal cell
        if preparation_error is not None:
            raise preparation_error
        cell = recorder.begin_cell(index, source, lambda: (sources, index - 1), sources[index:])
        on_start(cell)
        return cell.execution

    shell.set_input_history([item.text for item in sources[: index - 1]])
    shell.output_recorder = OutputRecorder()
    with shell.capture_streams():
        try:  # The shell uses its settings and transformers before it calls `begin_cell`.
            recorder.prepare_process()
            recorder.interpreter.variables.load_variables(early_names)
        except RecellError as error:
            preparation_error = error
        shell.begin_cell = begin_cell
        try:
            result = shell.run_cell(source.text, store_history=True)  # type: ignore[no-untyped-call]
        finally:
            if cell is not None:
                recorder.stop_cell(cell)
    attach_widget_states(shell.output_recorder.get_messages())
    return cell, result.error_before_exec or result.error_in_exec or shell.cell_error
