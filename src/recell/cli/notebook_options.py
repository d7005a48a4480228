"""Opening a notebook, and the output fields that the notebook subcommands share."""

import datetime
import re
from collections.abc import Collection, Mapping, Sequence
from typing import Any

import click

from recell.client.session import Session
from recell.cluster.catalog_messages import Run, is_run_pending
from recell.formats.content import get_digest
from recell.notebook.checkpoints import StoredCheckpoint, start_notebook_session
from recell.notebook.dependencies import join_phrases
from recell.notebook.document import Document, read_document

_NUMPY_SCALAR = re.compile(r"^np\.(?:u?int|float)\d+\((.*)\)$")

show_option = click.option(
    "--show",
    "shown_names",
    metavar="NAMES",
    multiple=True,
    callback=lambda context, option, texts: [name.strip() for text in texts for name in text.split(",")],
    help="Comma-separated variables to print for each run.",
)


def open_notebook(
    path: str, name: str | None, parameters: Sequence[tuple[str, str]]
) -> tuple[Session, Document, str]:
    """Read the notebook at `path`, start a session in its directory and resolve its name."""
    document = read_document(path)
    document.inject_parameters(parameters)
    session, name = start_notebook_session(path, name)
    return session, document, name


def describe_runs(session: Session, runs: Sequence[Run]) -> list[dict[str, Any]]:
    """Return the JSON fields of checkpoints. An attached one is pending: it still reads from a bundle."""
    uses_import = any(run.namespace or run.required_imports for run in runs)
    imports = session.store.run(session.catalog.list_imports()) if uses_import else []
    return [
        {
            "name": run.name,
            "checkpoint": get_digest(run.checkpoint).hex(),
            "user": run.user,
            "committed_at": datetime.datetime.fromtimestamp(int(run.committed_at)).astimezone().isoformat(),
            "is_attached": is_run_pending(run, imports),
            "early_end": run.describe_early_end(),
            "remarks": list(run.remarks),
        }
        for run in runs
    ]


def format_checkpoint(fields: dict[str, Any]) -> str:
    """Return the short form of one result of `describe_runs`."""
    remarks = filter(
        None, ["attached, pending" * fields["is_attached"], fields["early_end"], *fields["remarks"]]
    )
    return " ".join([fields["checkpoint"][:12], *(f"({remark})" for remark in remarks)])


def format_parameters(parameters: Mapping[str, str]) -> str:
    return ", ".join(map("=".join, parameters.items()))


def get_previews(checkpoint: StoredCheckpoint) -> dict[str, str]:
    """Return the value of each small variable, and the type of every other."""
    variables = checkpoint.build_state().get_variables()
    return {
        name: _NUMPY_SCALAR.sub(r"\1", variable.preview) or f"<{variable.type_name}>"
        for name, variable in variables.items()
    }


def report_lost_runs(revisions: Collection[str]) -> None:
    if revisions:
        names = join_phrases(sorted(revisions))
        click.echo(f"recell: The store lacks records of {names}, which were not searched", err=True)


def list_search_gaps(name: str | None, task_gaps: list[str]) -> list[str]:
    """Return what `why` or `uses` could not search. `name` is their --name."""
    return [
        "the code of scripts, failed cells and pruned runs, their volatile or failed tasks, and the values "
        "that their tasks passed to each other",
        *(["tasks outside the notebook's checkpoints, because of --name"] if name else task_gaps),
    ]
