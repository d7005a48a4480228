"""`recell gc`."""

import click
from rich.filesize import decimal as format_size

from recell.cli.options import cluster_option, json_option
from recell.cli.output import print_json
from recell.cli.store_access import run_with_store
from recell.cli.units import RETENTION
from recell.cluster.gc.client import call_collector
from recell.cluster.gc.messages import COLLECT, DEFAULT_KEEP_UNUSED, GcMode, GcRequest


@click.command("gc")
@click.option(
    "--keep-unused",
    type=RETENTION,
    default=f"{DEFAULT_KEEP_UNUSED / 86400:g}d",
    show_default=True,
    help="Keep unreferenced data that was used within this time.",
)
@click.option("--dry-run", "is_dry_run", is_flag=True, help="Report without deleting.")
@click.option(
    "--mode",
    type=click.Choice([mode.value for mode in GcMode]),
    default=GcMode.AUTOMATIC.value,
    show_default=True,
    help="`routine` follows only what changed, and leaves dropped runs for up to a week. `full` traces and "
    "scans everything. `automatic` is full if a run was dropped since the last full cycle.",
)
@json_option
@cluster_option
def command(keep_unused: float, is_dry_run: bool, mode: str, as_json: bool) -> None:
    """Reclaim data that no checkpoint, export or running session references.

    It is safe for those at any time, with any duration. The results of a finished script stay only for
    --keep-unused.
    """
    if is_dry_run and GcMode(mode) is GcMode.ROUTINE:
        raise click.UsageError("--dry-run simulates a full cycle, so it cannot be used with --mode routine")
    request = GcRequest(keep_unused, is_dry_run, GcMode(mode))
    report = run_with_store(lambda store: call_collector(store, COLLECT, request))
    if report.keep_unused > keep_unused:
        click.echo(
            f"Data used within the cluster's minimum retention of {report.keep_unused / 86400:g} days "
            "is kept. A shorter --keep-unused needs an admin credential or `recell limits --min-retention`.",
            err=True,
        )
    if as_json:
        print_json(report)
        return
    click.echo(
        f"{'Would reclaim' if is_dry_run else 'Reclaimed'} {format_size(report.reclaimed_bytes)} "
        f"({report.reclaimed_entries:,} entries, {report.reclaimed_blobs:,} blobs). "
        f"{format_size(report.live_bytes)} is live "
        f"({report.live_entries:,} entries, {report.live_blobs:,} blobs)."
    )
    if not is_dry_run:
        click.echo(f"Compaction freed {format_size(report.freed_disk_bytes)} across all replicas.")
    if report.open_sessions:
        click.echo(f"Open sessions: {report.open_sessions}. Data used since the oldest one began is kept.")
