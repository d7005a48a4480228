"""`recell log`"""

import click

from recell.cli.notebook_options import describe_runs, format_checkpoint
from recell.cli.options import cluster_option, json_option
from recell.cli.output import print_json, print_table
from recell.client.session import get_session
from recell.formats.checkpoint import Checkpoint
from recell.formats.records import load_available_records
from recell.notebook.checkpoints import find_checkpoint


@click.command()
@click.argument("name")
@json_option
@cluster_option
def command(name: str, as_json: bool) -> None:
    """List the last checkpoint of each run of NAME, newest first.

    Other commands accept NAME~N for the Nth earlier one, and NAME@DIGEST.
    """
    session = get_session()
    name = find_checkpoint(session, name).run.name
    runs = session.store.run(session.catalog.get_log(name))
    manifests = load_available_records(session.store, [run.checkpoint for run in runs], Checkpoint)
    items = [
        {
            **fields,
            "revision": f"{name}~{age}" if age else name,
            "cell_count": len(manifest.cells) if (manifest := manifests.get(runs[age].checkpoint)) else None,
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
            )
            for item in items
        ]
        print_table(["REVISION", "CHECKPOINT", "CELLS", "USER", "COMMITTED"], rows)
