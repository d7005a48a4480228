"""`recell fsck`."""

import click
from rich.filesize import decimal as format_size

from recell.cli.options import cluster_option, json_option
from recell.cli.output import print_json, print_table
from recell.cli.store_access import run_with_store
from recell.cluster.gc.client import call_collector
from recell.cluster.gc.messages import CHECK, FsckReport


@click.command("fsck")
@json_option
@cluster_option
def command(as_json: bool) -> None:
    """Verify every hash, reference and replica. Exits with status 1 if it finds damage.

    A damaged copy is replaced from an intact replica, so a second run reports only what is lost.
    """
    report = run_with_store(lambda store: call_collector(store, CHECK, None))
    if as_json:
        print_json(report)
    else:
        _print_report(report)
    if report.problem_count:
        raise click.exceptions.Exit(1)


def _print_report(report: FsckReport) -> None:
    if report.problems:
        print_table(
            ["PROBLEM", "NODE", "OBJECT"], ((item.kind, item.node, item.name) for item in report.problems)
        )
    click.echo(
        f"Verified {report.verified_entries:,} entries and {report.verified_blobs:,} blobs "
        f"({format_size(report.verified_bytes)}) across all replicas. Problems: {report.problem_count:,}."
    )
    if report.recovering_partitions:
        click.echo(f"{report.recovering_partitions} partitions have not copied all blobs to a new replica.")
    if report.problem_count:
        click.echo(
            "Objects with an intact replica were repaired. Run `recell fsck` again to list what is lost."
        )
