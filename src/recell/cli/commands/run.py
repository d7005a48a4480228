"""`recell run`"""

import atexit
import os
import threading
import time

import click
import msgspec

from recell.cli.notebook_options import describe_runs, name_option, open_notebook, parameters_option
from recell.cli.options import cluster_option
from recell.cli.process_exit import close_writable_files, exit_without_finalizing
from recell.cli.units import DURATION
from recell.formats.errors import InvalidInputError
from recell.notebook.document import write_file_atomically
from recell.notebook.events import Event, Notice
from recell.notebook.replay.restart import ProcessRestarter, RunProgress
from recell.notebook.report import RunReport, format_duration
from recell.notebook.run_record import RunRecord
from recell.notebook.runner import NotebookRunner, RunOptions
from recell.notebook.terminal import Terminal


def _resolve_output_path(context: click.Context, parameter: click.Parameter, path: str | None) -> str | None:
    """Make `path` absolute, and fail before the run if it cannot be written."""
    if path is None:
        return None
    path = os.path.abspath(path)
    try:
        os.makedirs(os.path.dirname(path), exist_ok=True)
    except OSError as error:
        raise InvalidInputError(f"Cannot create the directory of {path}: {error.strerror}") from error
    if os.path.isdir(path) or not os.access(path if os.path.exists(path) else os.path.dirname(path), os.W_OK):
        raise InvalidInputError(f"Cannot write {path}: it is a directory or is not writable")
    return path


def _is_same_file(first: str, second: str) -> bool:
    return os.path.realpath(first) == os.path.realpath(second)


@click.command()
@click.argument("notebook")
@click.option(
    "-o",
    "--output",
    metavar="FILE",
    callback=_resolve_output_path,
    help="Write the notebook with its outputs.",
)
@name_option
@parameters_option
@click.option(
    "--report", metavar="FILE", callback=_resolve_output_path, help="Write each cell's status as JSON."
)
@click.option("-q", "--quiet", is_flag=True, help="Do not print the outputs of cells.")
@click.option(
    "--from-cell",
    type=click.IntRange(1),
    metavar="N",
    help="Take the code cells before N from a checkpoint, whatever has changed in them or their inputs.",
)
@click.option(
    "--checkpoint", metavar="NAME", help="The checkpoint for --from-cell. Default: the notebook's last."
)
@click.option(
    "--max-rerun",
    type=DURATION,
    help="Fail instead of executing cells above the first edited one that took longer than this in all.",
)
@cluster_option
def command(
    notebook: str,
    output: str | None,
    name: str | None,
    parameters: tuple[tuple[str, str], ...],
    report: str | None,
    quiet: bool,
    from_cell: int | None,
    checkpoint: str | None,
    max_rerun: float | None,
) -> None:
    """Bring every cell of NOTEBOOK up to date and commit a checkpoint."""
    start_time = time.monotonic()
    if report and any(_is_same_file(report, path) for path in (notebook, output) if path):
        raise InvalidInputError(f"--report {report} would overwrite a notebook; choose another file")
    if checkpoint is not None and from_cell is None:
        raise InvalidInputError("--checkpoint needs --from-cell")
    atexit.register(close_writable_files)
    session, document, name = open_notebook(notebook, name, parameters)
    document.clear_outputs()
    terminal, record = Terminal(len(document.code_cells), shows_outputs=not quiet), RunRecord(document)
    restarter, lock = ProcessRestarter(), threading.RLock()
    progress = restarter.progress or RunProgress(record.report)
    record.report = progress.report

    def handle_event(event: Event) -> None:
        with lock:
            if not (isinstance(event, Notice) and event.text in record.report.notices):
                record.handle_event(event)
                terminal.handle_event(event)

    options = RunOptions(from_cell or 1, checkpoint, max_rerun, os.isatty(2))
    runner = NotebookRunner(
        session, document, notebook, name, options, progress, handle_event, restarter.replace_process
    )
    try:
        record.report.checkpoint = runner.run_cells()
    except KeyboardInterrupt:
        terminal.write_line(
            "Interrupted. Finished cells and tasks stay saved, and the next run continues from them."
        )
        raise click.exceptions.Exit(1) from None
    finally:
        record.report.wall_s = time.monotonic() - min(start_time, progress.start_time)
        record.report.import_s = runner.get_import_duration()
        if output:
            write_file_atomically(output, record.encode_notebook())
        if report:
            write_file_atomically(report, msgspec.json.format(msgspec.json.encode(record.report)) + b"\n")
    if session.store.client.uses_import and record.report.checkpoint:
        head = session.store.run(session.catalog.get_head(name))
        if head and describe_runs(session, [head])[0]["is_attached"]:
            terminal.write_line("The checkpoint is pending until `recell import --wait` returns.")
    terminal.write_line(_summarize_run(record.report))
    if record.report.count_cells("failed"):
        raise click.exceptions.Exit(1)
    if not runner.has_volatile_cells():  # Those may have left connections or subprocesses to finalizers.
        exit_without_finalizing()


def _summarize_run(report: RunReport) -> str:
    statuses = ["executed", "restored", *filter(report.count_cells, ("replayed", "failed", "skipped"))]
    counts = ", ".join(f"{report.count_cells(status)} {status}" for status in statuses)
    checkpoint = f"; checkpoint {report.checkpoint[:12]}" if report.checkpoint else ""
    return f"{report.name}: {counts} in {format_duration(report.wall_s)}{checkpoint}"
