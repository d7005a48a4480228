"""`recell show`"""

import click

from recell.cli.notebook_options import describe_runs, format_checkpoint
from recell.cli.options import cluster_option, json_option
from recell.cli.output import print_json, print_table
from recell.client.session import get_session
from recell.notebook.checkpoints import find_checkpoint
from recell.notebook.reporting.cell_description import describe_cell


@click.command()
@click.argument("name")
@click.option(
    "--cell", type=int, help="Show the state after this code cell, and what the cell read and wrote."
)
@json_option
@cluster_option
def command(name: str, cell: int | None, as_json: bool) -> None:
    """Show the variables of the checkpoint NAME, without loading them."""
    session = get_session()
    checkpoint = find_checkpoint(session, name)
    checkpoint.report_early_release()
    state = checkpoint.build_state(cell)
    variables = {
        variable_name: {
            "digest": variable.digest.hex(),
            "type": variable.type_name,
            "size": variable.size,
            "cell": state.bindings[variable_name].origin.index,
            "preview": variable.preview,
            "error": variable.error,
        }
        for variable_name, variable in state.get_variables().items()
    }
    (fields,) = describe_runs(session, [checkpoint.run])
    if as_json:
        source = checkpoint.notebook
        accepted_changes = (
            [item.description for item in source.acceptance.changes] if source.acceptance else []
        )
        details = {"continuation": source.continuation, "accepted_changes": accepted_changes}
        print_json({**fields, "variables": variables, **details})
        return
    click.echo(f"{checkpoint.run.name}@{format_checkpoint(fields)}, cell {cell or len(checkpoint.cells)}")
    if origin := checkpoint.notebook.continuation:
        click.echo(f"The cells before {origin.first_index} were taken from {origin.checkpoint} unchecked")
        for index, differences in origin.differences.items():
            click.echo(f"  cell {index} differed: {differences}")
    if cell is not None:
        click.echo("\n".join(describe_cell(session.store, checkpoint.list_cells(cell)[-1][1])))
    rows = [
        (
            key,
            item["type"],
            f"{item['size']:,}",
            item["cell"],
            f"not saved: {item['error']}" if item["error"] else item["preview"],
        )
        for key, item in variables.items()
    ]
    print_table(["VARIABLE", "TYPE", "BYTES", "CELL", "VALUE"], rows)
