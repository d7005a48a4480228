"""Options of the administrative subcommands."""

import os

import click

from recell.cluster.deployment.directory import ClusterDirectory
from recell.cluster.embedded import find_cluster_directory


def _select_directory(
    context: click.Context, parameter: click.Parameter, path: str | None
) -> ClusterDirectory:
    directory = find_cluster_directory(path)
    if not os.path.exists(directory.cluster_file):
        raise click.BadParameter(f"{directory.path} has no cluster.toml; create one with `recell cluster up`")
    return directory


directory_option = click.option(
    "--dir",
    "directory",
    metavar="DIRECTORY",
    callback=_select_directory,
    help="Cluster directory. Default: that of $RECELL_CLUSTER, or of the embedded cluster.",
)
