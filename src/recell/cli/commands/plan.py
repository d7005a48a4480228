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
from recell.notebook.planner import PlannedCell, plan_cells
from recell.notebook.report import format_core_time, format_duration


def _print_notice(event: Event) -> None:
    if isinstance(event, Notice):
        click.echo(f"recell: {event.text}", err=True)


def _describe_tasks(cells: list[PlannedCell]) -> str:
    text = f"{sum(cell.task_count or 0 for cell in cells):,} task(s)"
    if not (known := [cell.core_hours for cell in cells if cell.core_hours is not None]):
        return text
    return f"{text}, {'at least ' * (len(known) < len(cells))}{format_core_time(3600 * sum(known))}"


def _print_totals(cells: list[PlannedCell]) -> None:
    parts = [
        f"the {label} used {_describe_tasks(selected)}"
        for status, label in (("execute", "cells that execute"), ("uncertain", "uncertain cells"))
        if (selected := [cell for cell in cells if cell.status == status and cell.task_count])
    ]
    if parts:
        click.echo(f"Last time, {', and '.join(parts)}. Tasks that the edit does not affect will be reused.")
        if indexes := [
            str(cell.index) for cell in cells if cell.status != "restore" and cell.task_count is None
        ]:
            click.echo(f"That excludes the cells that have never run: {join_phrases(indexes)}.")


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
    """Say which cells of NOTEBOOK would execute, why, and what they took last time. Executes nothing.

    An uncertain cell executes only if an earlier cell produces a different value.
    """
    session, document, name = open_notebook(notebook, name, parameters)
    follow_notebook(lambda: [document.sources])
    pipeline = CellPipeline(session, name, document.namespace, _print_notice)
    if missing_inputs == "assume":
        assume_missing_inputs(pipeline.sequence, None)
    cells = plan_cells(pipeline.sequence, document.sources, estimates_tasks=True)
    if as_json:
        print_json({"name": name, "cells": cells})
        return
    for cell in cells:
        details = [cell.reason] if cell.reason else []
        if cell.status != "restore" and cell.duration_s is not None:
            details.append(f"took {format_duration(cell.duration_s)}")
        if cell.task_count:
            details.append(_describe_tasks([cell]))
        if cell.missing_inputs:
            details.append(f"missing inputs: {join_phrases(cell.missing_inputs)}")
        click.echo(f"{cell.index:>3}  {cell.status:<9}  {'; '.join(details)}".rstrip())
    _print_totals(cells)
