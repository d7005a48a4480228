"""`recell limits`."""

import click
import msgspec
from rich.filesize import decimal as format_size

from recell.cli.options import cluster_option, json_option
from recell.cli.output import print_json, print_table
from recell.cli.store_access import run_with_store
from recell.cli.units import RETENTION, SIZE
from recell.cluster.limits import GET_LIMITS, UPDATE_LIMITS, LimitsUpdate


@click.command("limits")
@click.option(
    "--min-retention", type=RETENTION, help="Only an administrator's `gc` deletes data used within this time."
)
@click.option("--default-quota", metavar="SIZE|none", help="The quota of users who have none of their own.")
@click.option("--quota", "assignments", metavar="USER=SIZE|none|default", multiple=True, help="Repeatable.")
@json_option
@cluster_option
def command(
    min_retention: float | None, default_quota: str | None, assignments: tuple[str, ...], as_json: bool
) -> None:
    """Show the storage quotas and the minimum retention. Changing them needs an admin credential."""
    update = LimitsUpdate(
        msgspec.UNSET if min_retention is None else min_retention,
        msgspec.UNSET if default_quota is None else _parse_quota(default_quota),
    )
    for user, _, quota in (assignment.rpartition("=") for assignment in assignments):
        if not user:
            raise click.BadParameter(f"expected USER=SIZE, got {quota!r}", param_hint="--quota")
        update.quotas.pop(user, None)
        if quota == "default":
            update.reset_users.append(user)
        else:
            update.quotas[user] = _parse_quota(quota)
    limits = run_with_store(
        lambda store: (
            store.call_any(GET_LIMITS, None)
            if update == LimitsUpdate()
            else store.call_any(UPDATE_LIMITS, update)
        )
    )
    if as_json:
        print_json(limits)
        return
    click.echo(f"Minimum retention: {limits.min_retention / 86400:g} days\n")
    rows = [("(default)", limits.default_quota), *sorted(limits.quotas.items())]
    print_table(
        ["USER", "QUOTA"], ((user, "none" if size is None else format_size(size)) for user, size in rows)
    )


def _parse_quota(text: str) -> int | None:
    return None if text == "none" else int(SIZE.convert(text, None, None))
