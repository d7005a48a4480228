"""The reference page lists every command, option, environment variable and public name."""

import re
from collections.abc import Iterator
from pathlib import Path

import click

import recell
from recell.cli.main import main

REPOSITORY = Path(__file__).parents[2]
REFERENCE = (REPOSITORY / "docs/reference.md").read_text(encoding="utf-8")


def iterate_commands(name: str, command: click.Command) -> Iterator[tuple[str, click.Command]]:
    if isinstance(command, click.Group):
        context = click.Context(command)
        for child_name in command.list_commands(context):
            yield from iterate_commands(f"{name} {child_name}", command.get_command(context, child_name))
    else:
        yield name, command


def test_every_command_has_a_row_with_its_options() -> None:
    for name, command in iterate_commands("recell", main):
        rows = re.findall(rf"^\|[^|\n]*`{name}[ `].*", REFERENCE, re.MULTILINE)
        assert rows, f"docs/reference.md has no row for `{name}`"
        options = [item for item in command.params if isinstance(item, click.Option) and not item.hidden]
        flags = {flag for option in options for flag in option.opts}
        missing = flags - {"--cluster", *re.findall(r"`(-[\w-]+)", " ".join(rows))}
        assert not missing, f"docs/reference.md lacks the options {sorted(missing)} of `{name}`"


def test_environment_variables_are_those_of_the_source() -> None:
    source = "".join(path.read_text(encoding="utf-8") for path in (REPOSITORY / "src").rglob("*.py"))
    assert set(re.findall(r"`(RECELL_\w+)`", REFERENCE)) == set(re.findall(r'"(RECELL_\w+)"', source))


def test_every_public_name_is_listed() -> None:
    assert set(recell.__all__) <= set(re.findall(r"`(\w+)", REFERENCE))
