"""`recell usage`."""

import click
from rich.filesize import decimal as format_size

from recell.cli.options import cluster_option, json_option
from recell.cli.output import print_json, print_table
from recell.cli.store_access import run_with_store
from recell.cluster.gc.client import call_collector
from recell.cluster.gc.messages import MEASURE_USAGE


@click.command("usage")
@json_option
@cluster_option
def command(as_json: bool) -> None:
    """Show how much stored data each user's and each notebook's checkpoints reference."""
    report = run_with_store(lambda store: call_collector(store, MEASURE_USAGE, None))
    if as_json:
        print_json(report)
        return
    for title, usages in (("USER", report.users), ("NOTEBOOK", report.notebooks)):
        usages.sort(key=lambda usage: -usage.stored_bytes)
        print_table(
            [title, "RUNS", "STORED"],
            ((item.name, item.run_count, format_size(item.stored_bytes)) for item in usages),
        )
        click.echo()
    click.echo("Sizes are of one copy. Shared data counts in every row that references it.")
