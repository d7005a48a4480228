"""`recell accept-environment`"""

import os

import click

from recell.cli.options import cluster_option, name_option
from recell.client.session import Session, start_session
from recell.cluster.catalog_messages import NotebookNotFoundError
from recell.fingerprint.environment import get_version, normalize_name
from recell.formats.errors import InvalidInputError, RecellError
from recell.notebook.acceptance import find_acceptance
from recell.notebook.checkpoints import (
    StoredCheckpoint,
    check_plain_name,
    find_checkpoint,
    find_complete_checkpoint,
    start_notebook_session,
)
from recell.notebook.dependencies import join_phrases
from recell.notebook.verification import acceptance
from recell.notebook.verification.report import Verification


@click.command("accept-environment")
@click.argument("notebook", metavar="NAME")
@name_option
@click.option(
    "--package",
    "package_names",
    multiple=True,
    metavar="DISTRIBUTION",
    help="Accept only this package. Can be repeated. Default: all that differ.",
)
@click.option(
    "--checkpoint",
    "revision",
    metavar="NAME",
    help="The checkpoint whose results to keep, such as a colleague's. Default: the last complete one.",
)
@click.option(
    "--sample",
    type=click.FloatRange(0, 1),
    metavar="FRACTION",
    help="The fraction of each function's tasks to execute. Default: 0.01, but at least 20 tasks.",
)
@click.option(
    "--accept",
    "varying_patterns",
    multiple=True,
    metavar="NAME",
    help="A variable, file, figure or task that is expected to vary, or a glob pattern. Can be repeated.",
)
@click.option(
    "--force", is_flag=True, help="Accept even if the results differ. The record says that they do."
)
@click.option("--no-verify", is_flag=True, help="Accept without executing anything, as without the inputs.")
@click.option(
    "--revoke", is_flag=True, help="Withdraw the decision, so that the changed packages count again."
)
@cluster_option
def command(
    notebook: str,
    name: str | None,
    package_names: tuple[str, ...],
    revision: str | None,
    sample: float | None,
    varying_patterns: tuple[str, ...],
    force: bool,
    no_verify: bool,
    revoke: bool,
) -> None:
    """Keep the results of NAME, a notebook's file or name, although packages that they used have changed.

    Executes every cell and a sample of the tasks again, and records the decision if the results are equal.
    It applies only to your own runs of NAME, and changed inputs and code still rerun work.
    """
    has_verification_options = force or sample is not None or bool(varying_patterns)
    if revoke and (package_names or revision or no_verify or has_verification_options):
        raise InvalidInputError("--revoke takes no other option than --name")
    if no_verify and has_verification_options:
        raise InvalidInputError(
            "--no-verify executes nothing, so it takes none of --sample, --accept and --force"
        )
    is_file = os.path.isfile(notebook) or notebook.endswith(".ipynb")
    session, name = _start_session(notebook, name, is_file, has_revision=revision is not None)
    session.store.run(session.catalog.check_writable(name))
    if revoke:
        if find_acceptance(session, name) is None:
            raise InvalidInputError(f"{session.user} has accepted none of the installed packages for {name}")
        decision = acceptance.commit_decision(session, find_checkpoint(session, name), name, (), "")
        click.echo(f"{name}: {decision.describe()}")
        return
    checkpoint = find_checkpoint(session, revision) if revision else find_complete_checkpoint(session, name)
    changes, evidence = acceptance.find_changes(session, checkpoint, name, package_names), "not verified"
    if not no_verify:
        if not is_file:
            _check_directory(checkpoint)
        _print_notice(
            f"Verifying {checkpoint.revision} with {', '.join(item.description for item in changes)}"
        )
        verification = acceptance.verify_changes(
            session, checkpoint, changes, sample, varying_patterns, _print_notice
        )
        _check_verification(verification, force)
        evidence = acceptance.describe_evidence(verification, varying_patterns)
    click.echo(
        f"{name}: {acceptance.commit_decision(session, checkpoint, name, changes, evidence).describe()}"
    )


def _start_session(notebook: str, name: str | None, is_file: bool, has_revision: bool) -> tuple[Session, str]:
    """Return the session and the full name under which to record the decision."""
    if is_file:
        if not os.path.isfile(notebook):
            raise InvalidInputError(f"There is no notebook file {notebook}")
        session, name = start_notebook_session(notebook, name)
        check_plain_name(name)
        return session, name
    if name is not None:
        raise InvalidInputError(f"--name needs the file of a notebook, but {notebook!r} is none")
    check_plain_name(notebook)
    session = start_session(os.path.realpath(os.getcwd()))
    try:
        return session, find_checkpoint(session, notebook).run.name
    except NotebookNotFoundError:
        if has_revision:
            raise InvalidInputError(f"{notebook!r} has never run; pass the notebook's file instead") from None
        if get_version(normalize_name(notebook)):
            raise InvalidInputError(
                f"{notebook!r} is a package, and NAME is a notebook: "
                f"recell accept-environment NOTEBOOK --package {notebook}"
            ) from None
        raise


def _check_directory(checkpoint: StoredCheckpoint) -> None:
    if not os.path.isfile(file_name := checkpoint.notebook.file_name):
        raise InvalidInputError(
            f"The cells execute in the notebook's directory, and {os.getcwd()} has no {file_name}; "
            "pass the path of that file"
        )


def _check_verification(verification: Verification, force: bool) -> None:
    if difference := verification.first_difference:
        problem = f"{difference.describe()}. The cause is a package, or a changed input or local module"
        remedy = "To keep the saved results anyway, pass --force"
    elif verification.inconclusive:
        names = list(dict.fromkeys(item.name for item in verification.inconclusive))
        problem = f"these vary between executions, and cannot be compared: {join_phrases(names)}"
        remedy = "Pass --accept NAME for each that is expected to vary, such as a timer"
    else:
        return
    if not force:
        raise RecellError(f"Nothing was accepted: {problem}. {remedy}")
    _print_notice(f"Accepting despite this: {problem}")


def _print_notice(text: str) -> None:
    click.echo(text, err=True)
