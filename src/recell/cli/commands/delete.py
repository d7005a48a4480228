"""`recell delete`."""

import click

from recell.cli.options import cluster_option
from recell.cli.store_access import run_with_store
from recell.cluster.catalog_client import CatalogClient


@click.command("delete")
@click.argument("name")
@cluster_option
def command(name: str) -> None:
    """Drop every checkpoint of NAME."""
    dropped_count = run_with_store(lambda store: CatalogClient(store).prune(name, 0))
    click.echo(f"Deleted {name}. Runs dropped: {dropped_count}. `recell gc` reclaims their data.")
