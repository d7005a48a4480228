"""`recell status`."""

import asyncio

import click

from recell.cli.options import cluster_option, json_option
from recell.cli.output import print_json
from recell.cli.store_access import run_with_store
from recell.execution.running_work import fetch_running_cells, fetch_running_tasks
from recell.notebook.reporting.running_work import describe_running_work


@click.command("status")
@json_option
@cluster_option
def command(as_json: bool) -> None:
    """Show the running cells, how many of their tasks are saved, and the running and queued tasks."""
    cells, groups = run_with_store(
        lambda store: asyncio.gather(fetch_running_cells(store), fetch_running_tasks(store))
    )
    if as_json:
        print_json({"cells": cells, "task_groups": groups})
    else:
        click.echo(describe_running_work(cells, groups))
