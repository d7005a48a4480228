"""`recell audit`."""

import time

import click

from recell.cli.options import cluster_option, json_option
from recell.cli.output import print_json, print_table
from recell.cli.store_access import run_with_store
from recell.cluster.catalog_client import CatalogClient


@click.command("audit")
@json_option
@cluster_option
def command(as_json: bool) -> None:
    """Show who deleted, pruned, exported, imported or collected what, oldest first."""
    events = run_with_store(lambda store: CatalogClient(store).list_audit_events())
    if as_json:
        print_json({"events": events})
        return
    rows = (
        (
            time.strftime("%Y-%m-%d %H:%M:%S", time.localtime(event.time)),
            event.user,
            event.action,
            event.name,
            event.detail,
        )
        for event in events
    )
    print_table(["TIME", "USER", "ACTION", "NOTEBOOK", "DETAIL"], rows)
