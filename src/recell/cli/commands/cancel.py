"""`recell cancel`"""

import click

from recell.cli.detached_runs import cancel_run, find_run


@click.command()
@click.argument("name")
def command(name: str) -> None:
    """Interrupt the detached run of NAME as Ctrl-C would, and wait for its end."""
    directory = find_run(name)
    if cancel_run(directory):
        click.echo(f"Cancelled {directory.name}. Finished cells and tasks stay saved.")
    else:
        click.echo(f"The run of {directory.name} has already ended.")
