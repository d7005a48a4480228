"""`recell run`"""

import atexit
import os
import time

import click
import msgspec

from recell.cli.notebook_options import describe_runs, name_option, open_notebook, parameters_option
from recell.cli.options import cluster_option
from recell.cli.process_exit import close_writable_files, exit_without_finalizing
from recell.cli.units import DURATION
from recell.formats.errors import InvalidInputError
from recell.notebook.document import write_file_atomically
from recell.notebook.report import RunReport, format_duration
from recell.notebook.runner import NotebookRunner, RunOptions
from recell.notebook.terminal import TerminalObserver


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
    observer = TerminalObserver(len(document.code_cells), shows_outputs=not quiet)
    runner = NotebookRunner(
        session, document, notebook, name, observer, RunOptions(from_cell or 1, checkpoint, max_rerun)
    )
    try:
        runner.run_cells()
    except KeyboardInterrupt:
        observer.stop_progress()
        observer.write_line(
            "Interrupted. Finished cells and tasks stay saved, and the next run continues from them."
        )
        raise click.exceptions.Exit(1) from None
    finally:
        runner.report.wall_s = time.monotonic() - min(start_time, runner.progress.start_time)
        if output:
            write_file_atomically(output, document.encode())
        if report:
            write_file_atomically(report, msgspec.json.format(msgspec.json.encode(runner.report)) + b"\n")
    if session.store.client.uses_import and runner.report.checkpoint:
        head = session.store.run(session.catalog.get_head(name))
        if head and describe_runs(session, [head])[0]["is_attached"]:
            observer.write_line("The checkpoint is pending until `recell import --wait` returns.")
    observer.write_line(_summarize_run(runner.report))
    if runner.report.count_cells("failed"):
        raise click.exceptions.Exit(1)
    if not runner.has_volatile_cells():  # Those may have left connections or subprocesses to finalizers.
        exit_without_finalizing()


def _summarize_run(report: RunReport) -> str:
    statuses = ["executed", "restored", *filter(report.count_cells, ("replayed", "failed", "skipped"))]
    counts = ", ".join(f"{report.count_cells(status)} {status}" for status in statuses)
    checkpoint = f"; checkpoint {report.checkpoint[:12]}" if report.checkpoint else ""
    return f"{report.name}: {counts} in {format_duration(report.wall_s)}{checkpoint}"
