"""`recell import`."""

import contextlib
import os

import click
from rich.filesize import decimal as format_size

from recell.bundle.attachment import wait_until_durable
from recell.bundle.importer import Importer, ImportReport
from recell.bundle.reader import BundleReader
from recell.cli.bundle_output import print_differences, print_line, print_section, show_progress
from recell.cli.options import cluster_option, json_option
from recell.cli.output import print_json
from recell.cluster.blocking_store import BlockingStore
from recell.cluster.embedded import resolve_cluster
from recell.tracing.view import capture_view


@click.command("import")
@click.argument("bundle", required=False)
@click.option("--name", help="Name to commit under. Default: the name in the bundle.")
@click.option(
    "-o",
    "--output",
    "output_directory",
    type=click.Path(file_okay=False),
    help="Write the notebook, its local modules and included inputs here.",
)
@click.option(
    "--attach",
    "should_attach",
    is_flag=True,
    help="Make the notebook usable first, then wait while store nodes copy the results.",
)
@click.option(
    "--wait",
    "should_wait",
    is_flag=True,
    help="Show the progress of attached imports until they are durable.",
)
@click.option(
    "--expect-digest", "expected_digest", metavar="HEX", help="Refuse a bundle with another digest."
)
@json_option
@cluster_option
def command(
    bundle: str | None,
    name: str | None,
    output_directory: str | None,
    should_attach: bool,
    should_wait: bool,
    expected_digest: str | None,
    as_json: bool,
) -> None:
    """Verify BUNDLE, a directory or URL, and commit its checkpoint.

    Exit status 0 means that the bundle is no longer needed, except that only -o keeps its included inputs.
    Repeating the command resumes an interrupted import. Importing runs none of the bundle's code.
    """
    if bool(bundle) == should_wait:
        raise click.UsageError("Give either BUNDLE or --wait")
    if not bundle:
        with (
            contextlib.closing(BlockingStore(resolve_cluster())) as store,
            show_progress("Imported") as on_progress,
        ):
            store.run(wait_until_durable(store.client, on_progress))
        print_json({}) if as_json else print_line("Every import is durable.")
        return
    reader = BundleReader(bundle, expected_digest)
    view = capture_view(os.path.realpath(output_directory)) if output_directory else None
    with contextlib.closing(BlockingStore(resolve_cluster())) as store:
        with show_progress("Imported") as on_progress:
            importer = Importer(store.client, reader, name, on_progress)
            report = store.run(importer.import_bundle(should_attach, view))
        _print_report(report, bundle, as_json)
        if report.is_attached:
            print_line(
                "Copying the results. If this command is interrupted or fails, store nodes continue; "
                f"keep {bundle} until `recell import --wait` succeeds.",
                is_notice=True,
            )
            with show_progress("Imported") as on_progress:
                store.run(importer.wait_until_durable(on_progress))
            need = (
                "needed only for its included inputs" if report.has_unextracted_inputs else "no longer needed"
            )
            print_line(f"Committed {report.name}. The bundle is {need}.", is_notice=as_json)


def _print_report(report: ImportReport, bundle: str, as_json: bool) -> None:
    print_line("Running this notebook or loading its variables runs its author's code.", is_notice=True)
    if as_json:
        print_json(report)
        return
    if report.is_attached:
        print_line(
            f"Attached {report.name}: it is usable now, and its checkpoint is pending until it is copied"
        )
    else:
        print_line(f"Imported {report.name}: {format_size(report.added_bytes)} were new to the store")
    print_line(f"Digest: {report.digest}")
    print_section("Wrote", report.written_files)
    print_section("Absent inputs, taken at their recorded digests", report.absent_inputs)
    print_section("Warnings", report.warnings)
    print_differences(report.environment_differences, report.other_differences)
    if report.environment_differences or report.other_differences:
        print_line(f"`recell inspect --lock {bundle}` prints requirements for the author's environment.")
