"""Finds the checkpoints whose lost records would make a GC cycle delete their intact results."""

from recell.cluster.content_client import ContentClient
from recell.cluster.gc.roots import Roots
from recell.cluster.reachability import load_task_tables
from recell.cluster.store_client import StoreClient
from recell.formats.checkpoint import Checkpoint
from recell.formats.errors import ClusterError, ContentMissingError, CorruptDataError


async def find_damaged_notebooks(client: StoreClient, roots: Roots) -> list[str]:
    """Return the notebooks with a checkpoint whose manifest or task tree is lost, hiding intact results.

    A restored run without a manifest counts as pruned once its notebook has a later run.
    """
    contents = ContentClient(client)
    heads = {run.name: run for run in sorted(roots.runs, key=lambda run: run.committed_at)}
    names = set()
    for run in roots.runs:
        if run.name not in names and not roots.needs_attached_import(run):
            checkpoint = None
            try:
                (checkpoint,) = await contents.load_records([run.checkpoint], Checkpoint)
                await load_task_tables(contents, [cell.tasks for cell in checkpoint.cells])
            except (ContentMissingError, CorruptDataError):
                if checkpoint or not run.is_restored or run == heads[run.name]:
                    names.add(run.name)
    return sorted(names)


def require_readable_checkpoints(names: list[str]) -> None:
    if names:
        raise ClusterError(
            f"Nothing was collected, because a checkpoint of {', '.join(names)} is unreadable; "
            "see `recell fsck`, then import it again or drop it with `recell prune` or `recell delete`"
        )
