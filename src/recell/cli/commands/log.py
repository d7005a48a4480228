"""`recell log`"""

import contextlib

import click

from recell.cli.notebook_options import (
    describe_runs,
    format_checkpoint,
    format_parameters,
    get_previews,
    show_option,
)
from recell.cli.options import cluster_option, json_option
from recell.cli.output import print_json, print_table
from recell.client.session import get_session
from recell.cluster.catalog_messages import EARLY_ENDS, Run
from recell.formats.checkpoint import Checkpoint
from recell.formats.errors import ContentMissingError, InvalidInputError
from recell.formats.records import load_available_records
from recell.notebook.checkpoints import StoredCheckpoint, find_checkpoint
from recell.notebook.document import read_injected_parameters
from recell.notebook.records import NotebookSource


@click.command()
@click.argument("name")
@show_option
@json_option
@cluster_option
def command(name: str, shown_names: list[str], as_json: bool) -> None:
    """List the last checkpoint of each run of NAME, newest first, with its status and parameters.

    Other commands accept NAME~N for the Nth earlier one, and NAME@DIGEST.
    """
    session = get_session()
    name = find_checkpoint(session, name).run.name
    runs = session.store.run(session.catalog.get_log(name))
    manifests = load_available_records(session.store, [run.checkpoint for run in runs], Checkpoint)
    sources = load_available_records(
        session.store, filter(None, (item.source for item in manifests.values())), NotebookSource
    )
    parameters = {
        key: read_injected_parameters(sources[item.source].cells)
        for key, item in manifests.items()
        if item.source in sources
    }
    previews: dict[bytes, dict[str, str]] = {}
    for run in runs if shown_names else ():
        with contextlib.suppress(ContentMissingError):
            previews[run.checkpoint] = previews.get(run.checkpoint) or get_previews(
                StoredCheckpoint(session.store, run)
            )
    if unknown_names := [
        key for key in shown_names if not any(key in values for values in previews.values())
    ]:
        raise InvalidInputError(f"--show names {', '.join(unknown_names)}, which no run of {name} has")
    items = [
        {
            **fields,
            "revision": f"{name}~{age}" if age else name,
            "cell_count": len(manifest.cells) if (manifest := manifests.get(runs[age].checkpoint)) else None,
            "status": _get_status(runs[age]),
            "parameters": parameters.get(runs[age].checkpoint, {}),
            "variables": {key: previews.get(runs[age].checkpoint, {}).get(key) for key in shown_names},
        }
        for age, fields in enumerate(describe_runs(session, runs))
    ]
    if as_json:
        print_json({"name": name, "checkpoints": items})
    else:
        rows = [
            (
                item["revision"],
                format_checkpoint(item),
                "lost" if item["cell_count"] is None else item["cell_count"],
                item["user"],
                item["committed_at"],
                item["status"],
                format_parameters(item["parameters"]),
                *(item["variables"][key] or "" for key in shown_names),
            )
            for item in items
        ]
        print_table(
            ["REVISION", "CHECKPOINT", "CELLS", "USER", "COMMITTED", "STATUS", "PARAMETERS", *shown_names],
            rows,
        )


def _get_status(run: Run) -> str:
    return next((status for status, _ in run.cell_outcomes if status in EARLY_ENDS), "complete")
