"""`recell attach`"""

import sys

import click

from recell.cli.detached_runs import find_run, follow_run


@click.command()
@click.argument("name")
def command(name: str) -> None:
    """Print the last detached run of NAME from its start, follow it, and exit with its status.

    Ctrl-C leaves the run running.
    """
    sys.exit(follow_run(find_run(name)))
