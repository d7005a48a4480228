"""`recell sweep`"""

import os
import sys

import click

from recell.cli.notebook_options import get_previews, open_notebook, show_option
from recell.cli.options import cluster_option, json_option, name_option
from recell.cli.output import print_json, print_table
from recell.formats.errors import InvalidInputError
from recell.notebook.sweep import Sweep, list_variants

MAX_DEFAULT_VARIABLE_COUNT = 8


@click.command()
@click.argument("notebook")
@click.option(
    "-p",
    "--parameter",
    "parameters",
    nargs=2,
    multiple=True,
    required=True,
    metavar="KEY VALUES",
    help="A variable and its comma-separated values. Several give every combination.",
)
@show_option
@click.option("-j", "--jobs", type=click.IntRange(1), default=8, help="Concurrent variants. Default: 8.")
@name_option
@json_option
@cluster_option
def command(
    notebook: str,
    parameters: tuple[tuple[str, str], ...],
    shown_names: list[str],
    jobs: int,
    name: str | None,
    as_json: bool,
) -> None:
    """Run NOTEBOOK for each value of its parameters, and print a table of variables.

    The variants share the work that no parameter affects. Without --show, the table has the small variables
    that differ between them.
    """
    variants, path = list_variants(parameters), os.path.abspath(notebook)
    session, _, name = open_notebook(path, name, list(variants[0].parameters.items()))
    Sweep(session, path, name, jobs, lambda text: click.echo(f"recell: {text}", err=True)).run_variants(
        variants
    )
    previews = [
        get_previews(item.checkpoint) if item.checkpoint and item.status == "complete" else {}
        for item in variants
    ]
    complete = [values for item, values in zip(variants, previews, strict=True) if item.status == "complete"]
    known_names = list(dict.fromkeys(key for values in complete for key in values))
    differing_names = [
        key
        for key in known_names
        if key not in variants[0].parameters and len({values.get(key) for values in complete}) > 1
    ]
    names = shown_names or differing_names[-MAX_DEFAULT_VARIABLE_COUNT:]
    items = [
        {
            "parameters": variant.parameters,
            "status": variant.status,
            "error": variant.error,
            "wall_s": variant.wall_s,
            "checkpoint": variant.checkpoint and variant.checkpoint.hex_digest,
            "variables": {key: values.get(key) for key in names},
        }
        for variant, values in zip(variants, previews, strict=True)
    ]
    if as_json:
        print_json({"name": name, "variants": items})
    else:
        rows = [
            [
                *variant.parameters.values(),
                *(values.get(key, "") for key in names),
                variant.status,
                variant.checkpoint.hex_digest[:12] if variant.checkpoint else "",
            ]
            for variant, values in zip(variants, previews, strict=True)
        ]
        print_table([*variants[0].parameters, *names, "STATUS", "CHECKPOINT"], rows)
    if complete and (unknown_names := [key for key in names if key not in known_names]):
        raise InvalidInputError(f"--show names {', '.join(unknown_names)}, which no variant has")
    if len(complete) < len(variants):
        sys.exit(1)
