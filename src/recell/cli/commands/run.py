"""`recell run`"""

import os
import signal

import click

from recell.cli.options import cluster_option, name_option, parameters_option
from recell.cli.units import DURATION
from recell.formats.errors import InvalidInputError
from recell.notebook.controller.controller import RunController
from recell.notebook.controller.launcher import CellProcess
from recell.notebook.controller.protocol import RunRequest
from recell.notebook.document import read_document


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
@click.pass_obj
def command(
    process: CellProcess,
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
    if report and any(_is_same_file(report, path) for path in (notebook, output) if path):
        raise InvalidInputError(f"--report {report} would overwrite a notebook; choose another file")
    if checkpoint is not None and from_cell is None:
        raise InvalidInputError("--checkpoint needs --from-cell")
    document = read_document(notebook)
    document.inject_parameters(parameters)
    document.clear_outputs()
    request = RunRequest(
        path=notebook,
        notebook=document.data,
        name=name,
        cluster_file=os.environ.get("RECELL_CLUSTER"),
        first_index=from_cell or 1,
        checkpoint=checkpoint,
        max_rerun=max_rerun,
        has_terminal=os.isatty(2),
    )
    status = RunController(document, output, report, shows_outputs=not quiet).run_notebook(process, request)
    if status < 0:
        signal.signal(-status, signal.SIG_DFL)
        signal.raise_signal(-status)
    os._exit(status)  # Everything is flushed, and finalizing the interpreter would add to the wait.
