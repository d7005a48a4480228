"""`recell list`"""

import click

from recell.cli.notebook_options import describe_runs, format_checkpoint
from recell.cli.options import cluster_option, json_option
from recell.cli.output import print_json, print_table
from recell.client.session import get_session


@click.command()
@json_option
@cluster_option
def command(as_json: bool) -> None:
    """List the notebooks of the cluster with their latest checkpoints."""
    session = get_session()
    references = session.store.run(session.catalog.list_notebooks())
    heads = describe_runs(session, [reference.head for reference in references])
    notebooks = [head | {"owner": item.owner} for head, item in zip(heads, references, strict=True)]
    if as_json:
        print_json({"notebooks": notebooks})
    else:
        rows = [
            (item["name"], item["owner"], format_checkpoint(item), item["committed_at"]) for item in notebooks
        ]
        print_table(["NAME", "OWNER", "CHECKPOINT", "COMMITTED"], rows)
        if rows and session.store.client.config.replicas == 1:
            click.echo("This cluster keeps one copy of each result. `recell export` makes another.", err=True)
