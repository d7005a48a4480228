"""`recell prune`."""

import click

from recell.cli.options import cluster_option
from recell.cli.pruning import prune_notebook


@click.command("prune")
@click.argument("name")
@click.option(
    "--keep", "keep_count", type=click.IntRange(0, 2**31), required=True, metavar="N", help="Runs to keep."
)
@cluster_option
def command(name: str, keep_count: int) -> None:
    """Drop the checkpoints of NAME, except those of its last N runs."""
    name, dropped_count = prune_notebook(name, keep_count)
    click.echo(f"Pruned {name}. Runs dropped: {dropped_count}. `recell gc` reclaims their data.")
