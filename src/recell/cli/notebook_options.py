"""Options and output fields that the notebook subcommands share."""

import datetime
import os
from collections.abc import Sequence
from typing import Any

import click

from recell.client.session import Session, start_session
from recell.cluster.catalog_messages import Run
from recell.formats.content import get_digest
from recell.notebook.checkpoints import get_default_name
from recell.notebook.document import Document, read_document

name_option = click.option("--name", help="Name of the notebook's checkpoints. Default: <user>/<file stem>.")
parameters_option = click.option(
    "-p",
    "--parameter",
    "parameters",
    nargs=2,
    multiple=True,
    metavar="KEY VALUE",
    help="Assign a variable after the cell tagged `parameters`, as papermill does.",
)


def open_notebook(
    path: str, name: str | None, parameters: Sequence[tuple[str, str]]
) -> tuple[Session, Document, str]:
    """Read the notebook at `path`, start a session in its directory and resolve its name."""
    document = read_document(path)
    document.inject_parameters(parameters)
    session = start_session(os.path.realpath(os.path.dirname(os.path.abspath(path))))
    return session, document, get_default_name(session, path) if name is None else name


def describe_runs(session: Session, runs: Sequence[Run]) -> list[dict[str, Any]]:
    """Return the JSON fields of committed checkpoints. An attached one still reads from its bundle."""
    imports = session.store.run(session.catalog.list_imports()) if any(run.namespace for run in runs) else []
    attached_namespaces = {record.namespace for record in imports if record.is_attached}
    return [
        {
            "name": run.name,
            "checkpoint": get_digest(run.checkpoint).hex(),
            "user": run.user,
            "committed_at": datetime.datetime.fromtimestamp(int(run.committed_at)).astimezone().isoformat(),
            "is_attached": run.namespace in attached_namespaces,
        }
        for run in runs
    ]


def format_checkpoint(fields: dict[str, Any]) -> str:
    """Return the short form of one result of `describe_runs`."""
    return f"{fields['checkpoint'][:12]}{' (attached)' if fields['is_attached'] else ''}"
