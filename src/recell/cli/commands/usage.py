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
    """Show the data that each user's and each notebook's checkpoints reference, and users' core-hours."""
    report = run_with_store(lambda store: call_collector(store, MEASURE_USAGE, None))
    if as_json:
        print_json(report)
        return
    print_table(
        ["USER", "RUNS", "STORED", "QUOTA", "CORE-HOURS"],
        (
            (
                item.name,
                item.run_count,
                format_size(item.stored_bytes),
                "none" if item.quota_bytes is None else format_size(item.quota_bytes),
                f"{item.core_hours:,.2f}",
            )
            for item in sorted(report.users, key=lambda usage: -usage.stored_bytes)
        ),
    )
    click.echo()
    print_table(
        ["NOTEBOOK", "RUNS", "STORED"],
        (
            (item.name, item.run_count, format_size(item.stored_bytes))
            for item in sorted(report.notebooks, key=lambda usage: -usage.stored_bytes)
        ),
    )
    click.echo("\nSizes are of one copy. Shared data counts in every row that references it.")
