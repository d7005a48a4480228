"""`recell diff`"""

import click

from recell.cli.options import cluster_option, json_option
from recell.cli.output import print_json
from recell.client.session import get_session
from recell.notebook.checkpoints import find_checkpoint
from recell.notebook.reporting.array_differences import compare_variable, is_array_type
from recell.notebook.reporting.comparison import CellDifference, compare_checkpoints

MAX_LISTED_ITEMS = 40


@click.command()
@click.argument("old")
@click.argument("new")
@click.option("--values", is_flag=True, help="Load the changed arrays, and say how far they differ.")
@json_option
@cluster_option
def command(old: str, new: str, values: bool, as_json: bool) -> None:
    """Show the cells, variables, inputs and written files that differ between two checkpoints.

    OLD and NEW are notebook names, optionally followed by ~N or @DIGEST as in `recell log`.
    Loading a value for --values runs code of the checkpoint's author.
    """
    session = get_session()
    checkpoints = find_checkpoint(session, old), find_checkpoint(session, new)
    for checkpoint in checkpoints:
        checkpoint.report_early_release()
    differences = compare_checkpoints(session.store, *checkpoints)
    old_variables, new_variables = (item.build_state().get_variables() for item in checkpoints)
    array_names = [
        name
        for name in differences.variables
        if all(
            name in item and is_array_type(item[name].type_name) for item in (old_variables, new_variables)
        )
    ]
    if values:
        from recell.notebook.checkpoint_mapping import open_checkpoint

        mappings = [open_checkpoint(item, None, session) for item in checkpoints]
        for name in array_names:
            differences.arrays |= compare_variable(name, *mappings)
    if as_json:
        print_json(differences)
        return
    lines = [line for cell in differences.cells for line in _describe_cell(cell)]
    for kind, changes in (
        ("variable", differences.variables),
        ("array", {label: item.describe() for label, item in differences.arrays.items()}),
        ("input", differences.inputs),
        ("file", differences.files),
    ):
        lines += [f"{kind} {name}: {change}" for name, change in list(changes.items())[:MAX_LISTED_ITEMS]]
        if len(changes) > MAX_LISTED_ITEMS:
            lines.append(f"... and {len(changes) - MAX_LISTED_ITEMS:,} more {kind}s; --json lists all")
    click.echo("\n".join(lines) or "No differences")
    if array_names and not values:
        click.echo("recell: --values says how far the arrays differ", err=True)


def _describe_cell(cell: CellDifference) -> list[str]:
    if cell.old_index is None or cell.new_index is None:
        change = "added" if cell.new_index else "removed"
    else:
        change = " and ".join(["source"] * bool(cell.source) + ["outputs"] * cell.outputs_differ) + " changed"
    return [f"cell {cell.new_index or cell.old_index}: {change}", *(f"    {line}" for line in cell.source)]
