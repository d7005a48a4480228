"""`recell credential`: issue, list, revoke and renew credentials."""

import datetime

import click
import msgspec

from recell.cli.cluster_options import directory_option
from recell.cli.options import json_option
from recell.cli.output import print_json, print_table
from recell.cluster.config import load_config, save_config
from recell.cluster.credentials import CREDENTIAL_LIFETIME, get_serial
from recell.cluster.deployment import ledger, provision
from recell.cluster.deployment.directory import ClusterDirectory
from recell.cluster.deployment.locks import hold_lock
from recell.formats.errors import InvalidInputError
from recell.rpc.credential import Role
from recell.server.administration import call_all_stores
from recell.server.revocation import LIST_REVOKED_SERIALS, REVOKE_SERIALS


@click.group()
def command() -> None:
    """Issue, list, revoke and renew credentials."""


@command.command("issue")
@click.argument("user")
@directory_option
@click.option("-o", "--output", "output_path", metavar="FILE", help="Default: USER.toml.")
@click.option("--role", type=click.Choice(["user", "admin", "worker"]), default="user", show_default=True)
@click.option(
    "--days",
    type=click.IntRange(1, 3650),
    default=CREDENTIAL_LIFETIME.days,
    show_default=True,
    help="Lifetime.",
)
def issue_credential(
    user: str, directory: ClusterDirectory, output_path: str | None, role: Role, days: int
) -> None:
    """Write a cluster file with a new credential for USER."""
    output_path = output_path or f"{user}.toml"
    directory.check_output_path(output_path)
    with hold_lock(directory.lock_file):
        config = provision.issue_member_config(directory, user, role, datetime.timedelta(days=days))
    try:
        save_config(config, output_path)
    except OSError as error:
        raise InvalidInputError(f"cannot write {output_path}: {error.strerror}") from None
    click.echo(f"Wrote {output_path}. It contains a private key: give it only to {user}, as RECELL_CLUSTER.")
    if role == "user" and any("worker" in node.roles for node in load_config(directory.cluster_file).nodes):
        click.echo(
            f"Workers that can read the cluster's keys run no tasks of {user} from another account. Issue a "
            "credential with `--role worker`, and run `recell node FILE` under a service account.",
            err=True,
        )


@command.command("list")
@directory_option
@json_option
def list_credentials(directory: ClusterDirectory, as_json: bool) -> None:
    """List the issued credentials."""
    revoked_serials = call_all_stores(load_config(directory.cluster_file), LIST_REVOKED_SERIALS, None)[0]
    records = [(record, record.serial in revoked_serials) for record in ledger.list_credentials(directory)]
    if as_json:
        print_json(
            {
                "credentials": [
                    {**msgspec.structs.asdict(record), "revoked": is_revoked}
                    for record, is_revoked in records
                ]
            }
        )
        return
    print_table(
        ["USER", "ROLE", "EXPIRES", "SERIAL"],
        [
            (record.user, record.role, "revoked" if is_revoked else record.expires.date(), record.serial)
            for record, is_revoked in records
        ],
    )


@command.command("revoke")
@click.argument("subject", metavar="USER_OR_SERIAL")
@directory_option
def revoke_credentials(subject: str, directory: ClusterDirectory) -> None:
    """Revoke one credential, or all of a user's, and close their connections."""
    config = load_config(directory.cluster_file)
    serials = {
        record.serial
        for record in ledger.list_credentials(directory)
        if subject in (record.user, record.serial)
    }
    if not serials:
        raise InvalidInputError(f"no credential was issued to {subject!r}; see `recell credential list`")
    serials.discard(get_serial(config.credential))
    if not serials:
        raise InvalidInputError(
            f"{directory.cluster_file} uses this credential; run `recell credential renew` first"
        )
    call_all_stores(config, REVOKE_SERIALS, sorted(serials))
    click.echo(f"Revoked {', '.join(sorted(serials))}.")


@command.command("renew")
@directory_option
def renew_credentials(directory: ClusterDirectory) -> None:
    """Reissue the certificates of the admin and of every node."""
    with hold_lock(directory.lock_file):
        config = provision.renew_credentials(directory)
    click.echo(f"Renewed the admin and {len(config.nodes)} nodes. Run `recell cluster restart` to apply.")
