"""Subcommand dispatch and exit statuses."""

import importlib
import os
from typing import Any

import click

from recell.cli import commands
from recell.cli.options import cluster_option
from recell.formats.cyclic_gc import pause_cyclic_gc
from recell.formats.errors import InvalidInputError, RecellError


class LazyGroup(click.Group):
    """Imports only the subcommand that runs, because start-up is part of every wait."""

    def list_commands(self, ctx: click.Context) -> list[str]:
        return sorted(_find_command_modules())

    def get_command(self, ctx: click.Context, cmd_name: str) -> click.Command | None:
        module_name = _find_command_modules().get(cmd_name)
        if module_name is None:
            return None
        with pause_cyclic_gc(freezes_objects=True):  # The interpreter's exit would also scan them.
            command: click.Command = importlib.import_module(f"{commands.__name__}.{module_name}").command
        return command

    def invoke(self, ctx: click.Context) -> Any:
        try:
            return super().invoke(ctx)
        except RecellError as error:
            click.echo(f"Error: {error}", err=True)
            ctx.exit(2 if isinstance(error, InvalidInputError) else 1)


def _find_command_modules() -> dict[str, str]:
    stems = [name[:-3] for name in os.listdir(commands.__path__[0]) if name.endswith(".py")]
    return {stem.rstrip("_").replace("_", "-"): stem for stem in stems if not stem.startswith("_")}


@click.group(cls=LazyGroup, name="recell")
@cluster_option
@click.version_option(package_name="recell")
def main() -> None:
    """Run notebooks, rerunning only the cells and tasks that an edit affects."""
