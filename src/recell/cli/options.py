"""Options that several subcommands share."""

import os

import click


def _select_cluster(context: click.Context, parameter: click.Parameter, path: str | None) -> None:
    if path is not None:
        os.environ["RECELL_CLUSTER"] = os.path.abspath(os.path.expanduser(path))


cluster_option = click.option(
    "--cluster",
    metavar="FILE",
    envvar="RECELL_CLUSTER",
    expose_value=False,
    callback=_select_cluster,
    help="Cluster file. Default: $RECELL_CLUSTER, or the embedded cluster.",
)
json_option = click.option("--json", "as_json", is_flag=True, help="Print one JSON document.")
name_option = click.option("--name", help="Name of the notebook's checkpoints. Default: <user>/<file stem>.")
missing_inputs_option = click.option(
    "--missing-inputs",
    type=click.Choice(["rerun", "assume"]),
    default="rerun",
    help="With `assume`, a deleted input counts as unchanged, and work that needs it fails. Default: rerun.",
)
parameters_option = click.option(
    "-p",
    "--parameter",
    "parameters",
    nargs=2,
    multiple=True,
    metavar="KEY VALUE",
    help="Assign a variable after the cell tagged `parameters`, as papermill does.",
)
