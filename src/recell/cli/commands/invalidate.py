"""`recell invalidate`"""

import click

from recell.cli.options import cluster_option
from recell.client.session import get_session
from recell.notebook.checkpoints import find_checkpoint
from recell.notebook.saving.edited_cells import publish_position
from recell.notebook.saving.forced_execution import publish_invalidation_marker
from recell.notebook.saving.invalidation import invalidate_cell, invalidate_file_writers


@click.command()
@click.argument("name")
@click.option("--cell", "index", type=int, required=True, help="Index of the code cell, counting from 1.")
@cluster_option
def command(name: str, index: int) -> None:
    """Discard the saved results of one cell of NAME and of its tasks.

    The next run recomputes them, and every result that depends on a value that then differs.
    """
    session = get_session()
    checkpoint = find_checkpoint(session, name)
    _, cell = checkpoint.list_cells(index)[-1]
    session.store.run(session.catalog.check_writable(checkpoint.run.name))
    session.use_namespace(checkpoint.run.namespace)
    tasks = invalidate_cell(session, cell)
    task_count = len(tasks | invalidate_file_writers(session, checkpoint, index))
    fingerprints = {fingerprint for fingerprint, _ in tasks}
    marker = publish_invalidation_marker(session, checkpoint.run.name, cell, fingerprints)
    publish_position(session, checkpoint, index, marker)
    click.echo(f"Discarded cell {index} of {checkpoint.run.name} and {task_count:,} task results")
