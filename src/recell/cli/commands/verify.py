"""`recell verify`"""

import shlex

import click

from recell.cli.notebook_options import open_notebook
from recell.cli.options import cluster_option, json_option, name_option, parameters_option
from recell.cli.output import print_json
from recell.formats.errors import InvalidInputError
from recell.notebook.checkpoints import find_checkpoint
from recell.notebook.dependencies import join_phrases
from recell.notebook.verification.alignment import list_executed_sources
from recell.notebook.verification.report import Request, Verification
from recell.notebook.verification.verifier import verify_checkpoint

INCONCLUSIVE_STATUS = 3


@click.command()
@click.argument("notebook")
@name_option
@parameters_option
@click.option(
    "--sample",
    type=float,
    metavar="FRACTION",
    help="The fraction of each function's tasks to execute. Default: 0.01, but at least 20 tasks.",
)
@click.option(
    "--accept",
    "accepted_patterns",
    multiple=True,
    metavar="NAME",
    help="A variable, file, figure or task that is expected to vary, or a glob pattern. Can be repeated.",
)
@json_option
@cluster_option
def command(
    notebook: str,
    name: str | None,
    parameters: tuple[tuple[str, str], ...],
    sample: float | None,
    accepted_patterns: tuple[str, ...],
    as_json: bool,
) -> None:
    """Execute every cell of NOTEBOOK and a sample of its tasks, and compare them with the last checkpoint.

    Exits with 1 if an item is stale, and with 3 if one varies between executions and so cannot be verified.
    Changes no saved result or output file.
    """
    if sample is not None and not 0 <= sample <= 1:
        raise InvalidInputError(f"--sample is {sample}; expected a fraction from 0 to 1")
    session, document, name = open_notebook(notebook, name, parameters)
    checkpoint = find_checkpoint(session, name)
    sources = list_executed_sources(document, checkpoint, session.store)
    request = Request(session.directory, checkpoint.revision, sources, sample)
    verification = verify_checkpoint(
        checkpoint, request, accepted_patterns, lambda text: click.echo(text, err=True)
    )
    varying_items = [item for cell in verification.cells for item in cell.differences if item.is_explained]
    for pattern in accepted_patterns:
        if not any(item.matches_pattern(pattern) for item in varying_items):
            click.echo(f"--accept {shlex.quote(pattern)} matches no item that varies", err=True)
    if as_json:
        print_json(verification)
    else:
        _print_summary(verification)
    if difference := verification.first_difference:
        click.echo(f"{checkpoint.revision} is not verified: {difference.describe()}", err=as_json)
        raise click.exceptions.Exit(1)
    if names := list(dict.fromkeys(item.name for item in verification.inconclusive)):
        click.echo(
            f"{checkpoint.revision} is inconclusive: an item that varies can hide a stale part. Seed the "
            f"random numbers and leave out timestamps, or pass --accept NAME for {join_phrases(names)}",
            err=as_json,
        )
        raise click.exceptions.Exit(INCONCLUSIVE_STATUS)


def _print_summary(verification: Verification) -> None:
    cells = verification.cells
    for cell in cells:
        explained = {f"{item.kind} {item.name}": None for item in cell.differences if item.is_explained}
        if explained:
            click.echo(
                f"Cell {cell.index} varies with randomness or the clock: {join_phrases(list(explained))}"
            )
        if cell.uncompared:
            click.echo(
                f"Cell {cell.index} has no saved content to compare for {join_phrases(cell.uncompared)}"
            )
    if verification.is_verified:
        executed_count = sum(cell.executed_task_count for cell in cells)
        click.echo(
            f"{verification.name}@{verification.checkpoint[:12]} is verified: executed {len(cells)} cells "
            f"and {executed_count} of {sum(cell.task_count for cell in cells)} tasks"
        )
