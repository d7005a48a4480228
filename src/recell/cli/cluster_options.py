"""Options and output helpers of the administrative subcommands."""

from collections.abc import Iterable, Sequence

import click

from recell.cluster.embedded import find_cluster_directory

directory_option = click.option(
    "--dir",
    "directory",
    metavar="DIRECTORY",
    callback=lambda context, parameter, path: find_cluster_directory(path),
    help="Cluster directory. Default: that of $RECELL_CLUSTER, or of the embedded cluster.",
)


def print_table(header: Sequence[str], rows: Iterable[Sequence[object]]) -> None:
    lines = [header, *([str(value) for value in row] for row in rows)]
    widths = [max(map(len, column)) for column in zip(*lines, strict=True)]
    for line in lines:
        click.echo("  ".join(map(str.ljust, line, widths)).rstrip())
