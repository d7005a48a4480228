"""`recell plan`"""

import click

from recell.cli.notebook_options import open_notebook
from recell.cli.options import (
    cluster_option,
    json_option,
    missing_inputs_option,
    name_option,
    parameters_option,
)
from recell.cli.output import print_json
from recell.notebook.date_readings import follow_notebook
from recell.notebook.dependencies import join_phrases
from recell.notebook.events import Event, Notice
from recell.notebook.missing_inputs import assume_missing_inputs
from recell.notebook.pipeline import CellPipeline
from recell.notebook.planner import plan_cells
from recell.notebook.report import format_duration


def _print_notice(event: Event) -> None:
    if isinstance(event, Notice):
        click.echo(f"recell: {event.text}", err=True)


@click.command()
@click.argument("notebook")
@name_option
@parameters_option
@missing_inputs_option
@json_option
@cluster_option
def command(
    notebook: str,
    name: str | None,
    parameters: tuple[tuple[str, str], ...],
    missing_inputs: str,
    as_json: bool,
) -> None:
    """Say which cells of NOTEBOOK would execute, why, and how long they took. Executes nothing.

    An uncertain cell executes only if an earlier cell produces a different value.
    """
    session, document, name = open_notebook(notebook, name, parameters)
    follow_notebook(lambda: [document.sources])
    pipeline = CellPipeline(session, name, document.namespace, _print_notice)
    if missing_inputs == "assume":
        assume_missing_inputs(pipeline.sequence, None)
    cells = plan_cells(pipeline.sequence, document.sources)
    if as_json:
        print_json({"name": name, "cells": cells})
        return
    for cell in cells:
        details = [cell.reason] if cell.reason else []
        if cell.status != "restore" and cell.duration_s is not None:
            details.append(f"took {format_duration(cell.duration_s)}")
        if cell.missing_inputs:
            details.append(f"missing inputs: {join_phrases(cell.missing_inputs)}")
        click.echo(f"{cell.index:>3}  {cell.status:<9}  {'; '.join(details)}".rstrip())
