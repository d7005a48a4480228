"""`recell export`."""

import time
from typing import Any

import click
from rich.filesize import decimal as format_size

from recell.bundle.exporter import Exporter, abort_export, list_exports, preview_export
from recell.bundle.selection import ExportOptions
from recell.cli.bundle_output import print_line, print_section, print_summary, show_progress
from recell.cli.options import cluster_option, json_option
from recell.cli.output import print_json, print_table
from recell.client.session import Session, start_session
from recell.cluster.catalog_messages import Pin
from recell.formats.content import get_digest
from recell.notebook.checkpoints import StoredCheckpoint, find_checkpoint


@click.command("export")
@click.argument("name", required=False)
@click.argument("bundle", required=False)
@click.option("--thin", "is_thin", is_flag=True, help="Leave out task results that no variable references.")
@click.option("--with-inputs", is_flag=True, help="Include the input files inside the roots.")
@click.option(
    "--editable-from",
    "first_editable_cell",
    type=click.IntRange(min=1),
    metavar="N",
    help="Include all that cell N and later cells read, so that they can be edited without the other inputs.",
)
@click.option(
    "--notebook-directory",
    type=click.Path(exists=True, file_okay=False),
    help="Where to find the notebook's own inputs. Default: the working directory.",
)
@click.option("--since", "base_urls", metavar="BUNDLE", multiple=True, help="Leave out what BUNDLE holds.")
@click.option(
    "--exclude-variable",
    "excluded_variables",
    metavar="PATTERN",
    multiple=True,
    help="Leave out matching variables.",
)
@click.option(
    "--exclude-file",
    "excluded_files",
    metavar="PATTERN",
    multiple=True,
    help="Leave out matching written files, inputs and local modules.",
)
@click.option(
    "--allow-env",
    "allowed_environment_variables",
    metavar="PATTERN",
    multiple=True,
    help="Allow the digests or computed values of matching environment variables in the bundle.",
)
@click.option("--dry-run", "is_dry_run", is_flag=True, help="Show what would leave the site; write nothing.")
@click.option("--list", "should_list", is_flag=True, help="List the unfinished exports.")
@click.option(
    "--abort", "aborted_id", metavar="ID", help="Abort the unfinished export with this id or location."
)
@json_option
@cluster_option
def command(
    name: str | None,
    bundle: str | None,
    notebook_directory: str | None,
    is_dry_run: bool,
    should_list: bool,
    aborted_id: str | None,
    as_json: bool,
    **options: Any,
) -> None:
    """Write the last checkpoint of NAME to BUNDLE, a directory or URL.

    Repeating the command resumes an interrupted export. NAME may end in ~N or @DIGEST.
    """
    if not (should_list or aborted_id or (name and (bundle or is_dry_run))):
        raise click.UsageError("Give NAME and BUNDLE, or --list or --abort")
    session = start_session(notebook_directory)
    # The pin protects the checkpoint, so a long export does not hold back other garbage.
    session.release()
    store = session.store
    if should_list:
        _print_exports(store.run(list_exports(store.client)), as_json)
    elif aborted_id:
        _print_exports([store.run(abort_export(store.client, aborted_id))], as_json)
    elif name and is_dry_run:
        run = find_checkpoint(session, name).run
        summary = store.run(
            preview_export(store.client, run, ExportOptions(**options), session.file_view.get_view())
        )
        print_json(summary) if as_json else print_summary(summary)
    elif name and bundle:
        _export_bundle(session, name, bundle, ExportOptions(**options), as_json)


def _export_bundle(session: Session, name: str, url: str, options: ExportOptions, as_json: bool) -> None:
    store = session.store
    exporter = Exporter(store.client, name, url, options, session.file_view.get_view())
    if run := store.run(exporter.find_pinned_run()):
        print_line(
            f"Resuming the export of checkpoint {get_digest(run.checkpoint).hex()[:12]}", is_notice=True
        )
    else:
        run = store.run(exporter.pin_run(find_checkpoint(session, name).run))
    StoredCheckpoint(store, run).report_early_release()
    with show_progress("Exported") as on_progress:
        report = store.run(exporter.export_run(run, on_progress))
    for warning in report.warnings:
        print_line(f"Warning: {warning}", is_notice=True)
    if as_json:
        print_json(report)
        return
    print_line(
        f"Exported {report.name} to {report.location}: {format_size(report.bytes)}, {report.task_count} tasks"
    )
    print_section("Excluded variables", report.excluded_variables, None)
    print_line(f"Digest: {report.digest}")


def _print_exports(pins: list[Pin], as_json: bool) -> None:
    columns = ("id", "name", "location", "user", "started")
    rows = [
        (
            pin.pin_id,
            pin.run.name,
            pin.location,
            pin.user,
            time.strftime("%Y-%m-%dT%H:%M:%S%z", time.localtime(pin.created_at)),
        )
        for pin in pins
    ]
    if as_json:
        print_json({"exports": [dict(zip(columns, row, strict=True)) for row in rows]})
    else:
        print_table([column.upper() for column in columns], rows)
