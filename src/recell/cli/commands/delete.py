"""`recell delete`."""

import click

from recell.cli.options import cluster_option
from recell.cli.pruning import prune_notebook


@click.command("delete")
@click.argument("name")
@cluster_option
def command(name: str) -> None:
    """Drop every checkpoint of NAME."""
    name, dropped_count = prune_notebook(name, 0)
    click.echo(f"Deleted {name}. Runs dropped: {dropped_count}. `recell gc` reclaims their data.")
