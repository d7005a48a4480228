"""`recell inspect`."""

import asyncio

import click

from recell.bundle.environment import format_lock_file
from recell.bundle.reader import BundleReader
from recell.bundle.summary import summarize_bundle
from recell.bundle.verification import verify_bundle
from recell.cli.bundle_output import print_summary
from recell.cli.options import json_option
from recell.cli.output import print_json
from recell.tracing.view import capture_view


@click.command("inspect")
@click.argument("bundle")
@click.option("--verify", "should_verify", is_flag=True, help="Also read and verify every byte.")
@click.option("--lock", "as_lock_file", is_flag=True, help="Print pip requirements for its environment.")
@json_option
def command(bundle: str, should_verify: bool, as_lock_file: bool, as_json: bool) -> None:
    """Show what BUNDLE holds. This needs no cluster and runs none of the bundle's code."""
    reader = BundleReader(bundle)
    if should_verify:
        asyncio.run(verify_bundle(reader))
    if as_lock_file:
        click.echo(format_lock_file(reader.manifest.environment), nl=False)
        return
    summary = asyncio.run(summarize_bundle(reader.contents, reader.manifest, capture_view(".")))
    summary.digest = reader.digest
    print_json(summary) if as_json else print_summary(summary)
