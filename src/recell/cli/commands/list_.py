"""`recell list`"""

import click

from recell.cli.cluster_options import print_table
from recell.cli.notebook_options import describe_run
from recell.cli.options import cluster_option, json_option, print_json
from recell.client.session import get_session


@click.command()
@json_option
@cluster_option
def command(as_json: bool) -> None:
    """List the notebooks of the cluster with their latest checkpoints."""
    session = get_session()
    references = session.store.run(session.catalog.list_notebooks())
    notebooks = [{**describe_run(reference.head), "owner": reference.owner} for reference in references]
    if as_json:
        print_json({"notebooks": notebooks})
    else:
        rows = [
            (item["name"], item["owner"], item["checkpoint"][:12], item["committed_at"]) for item in notebooks
        ]
        print_table(["NAME", "OWNER", "CHECKPOINT", "COMMITTED"], rows)
