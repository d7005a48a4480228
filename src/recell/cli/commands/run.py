"""`recell run`"""

import os
import signal
from collections.abc import Collection
from pathlib import Path
from typing import Any, NoReturn

import click
from click.core import ParameterSource

from recell.cli.options import cluster_option, missing_inputs_option, name_option, parameters_option
from recell.cli.units import DURATION, SIZE
from recell.formats.errors import InvalidInputError
from recell.notebook.controller.controller import RunController
from recell.notebook.controller.launcher import CellProcess
from recell.notebook.controller.protocol import RunRequest
from recell.notebook.controller.servers import MODE_VARIABLE, MODES, get_mode
from recell.notebook.controller.terminal import Terminal
from recell.notebook.document import Document, read_document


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
    "--checkpoint",
    metavar="NAME",
    help="For --from-cell or --missing-inputs=assume. Default: the last one with the cells.",
)
@missing_inputs_option
@click.option(
    "--max-rerun",
    type=DURATION,
    help="Fail instead of executing cells above the first edited one that took longer than this in all.",
)
@click.option("--detach", is_flag=True, help="Run in the background, beyond this terminal's end.")
@click.option("--submit", type=click.Choice(["slurm", "pbs"]), help="Run the cells in a batch job.")
@click.option("--job-cpus", "cpu_count", type=click.IntRange(1), default=2, help="Of that job. Default: 2.")
@click.option("--job-memory", "memory_bytes", type=SIZE, default="8G", help="Of that job. Default: 8G.")
@click.option("--job-time", "time_limit", type=DURATION, default="12h", help="Its limit. Default: 12h.")
@click.option("--queue", help="Its SLURM partition or PBS queue.")
@click.option("--account", help="The account to charge for it.")
@click.option("--directive", "directives", multiple=True, help="Additional #SBATCH or #PBS line. Repeatable.")
@click.option("--run-directory", type=Path, hidden=True)
@click.option("--document", "document_path", hidden=True)  # For `recell debug`, which must commit nothing.
@cluster_option
@click.pass_obj
def command(
    process: CellProcess | None,
    /,
    notebook: str,
    output: str | None,
    name: str | None,
    parameters: tuple[tuple[str, str], ...],
    report: str | None,
    quiet: bool,
    from_cell: int | None,
    checkpoint: str | None,
    missing_inputs: str,
    max_rerun: float | None,
    detach: bool,
    submit: str | None,
    run_directory: Path | None,
    document_path: str | None,
    **job_options: Any,
) -> None:
    """Bring every cell of NOTEBOOK up to date and commit a checkpoint."""
    if process is None:
        raise InvalidInputError("`recell run` takes over its process and signals. Start it as a subprocess")
    if run_directory:
        _control_detached_run(process, run_directory)
    if (mode := get_mode()) not in MODES:
        raise InvalidInputError(f"{MODE_VARIABLE} is {mode!r}; expected one of {', '.join(MODES)}")
    if not submit:
        _reject_options(job_options.keys(), "--submit")
    if report and any(_is_same_file(report, path) for path in (notebook, output) if path):
        raise InvalidInputError(f"--report {report} would overwrite a notebook; choose another file")
    if checkpoint is not None and from_cell is None and missing_inputs != "assume":
        raise InvalidInputError("--checkpoint needs --from-cell or --missing-inputs=assume")
    document = read_document(document_path or notebook)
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
        assumes_missing_inputs=missing_inputs == "assume",
        commits=document_path is None,
    )
    if detach or submit:
        from recell.cli.detached_runs import detach_run, submit_run
        from recell.notebook.controller.run_directory import Launch

        request.has_terminal = True  # `recell attach` may have one.
        launch = Launch(request, output, report, shows_outputs=not quiet)
        job_options["time_limit"] = int(job_options["time_limit"])
        _exit_with_status(submit_run(launch, submit, **job_options) if submit else detach_run(launch))
    terminal = Terminal(len(document.code_cells), shows_outputs=not quiet)
    _exit_with_status(RunController(document, output, report, terminal).run_notebook(process, request))


def _reject_options(names: Collection[str], required_flag: str) -> None:
    context = click.get_current_context()
    for option in context.command.params:
        if option.name in names and context.get_parameter_source(option.name) is not ParameterSource.DEFAULT:
            raise InvalidInputError(f"{option.opts[0]} needs {required_flag}")


def _control_detached_run(process: CellProcess, path: Path) -> NoReturn:
    from recell.notebook.controller.event_log import EventLog
    from recell.notebook.controller.run_directory import RunDirectory

    directory = RunDirectory(path)
    launch = directory.read_launch()
    controller = RunController(
        Document(launch.request.notebook), launch.output_path, launch.report_path, EventLog(directory)
    )
    status = controller.run_notebook(process, launch.request)
    directory.record_exit_status(status if status >= 0 else 1)
    _exit_with_status(status)


def _exit_with_status(status: int) -> NoReturn:
    """A negative `status` is a signal to die of."""
    if status < 0:
        signal.signal(-status, signal.SIG_DFL)
        signal.raise_signal(-status)
    os._exit(status)  # Everything is flushed, and finalizing the interpreter would add to the wait.
