"""Discarding the saved results of a cell."""

from recell.client.lost_results import discard_tasks, load_task_results
from recell.client.session import Session
from recell.formats.entry import SHARED_NAMESPACE
from recell.notebook.cell_index import CellIndex, SavedCell


def invalidate_cell(session: Session, cell: SavedCell) -> int:
    """Remove `cell` and the tasks that it used from the index, and return the number of those tasks.

    Committed checkpoints keep their values. The tasks go first, so that a concurrent run cannot
    rebuild the cell from them.
    """
    store = session.store
    tasks = store.run(load_task_results(store.contents, [cell.entry.tasks]))
    store.run(discard_tasks(store.client, tasks, {session.namespace, SHARED_NAMESPACE}))
    CellIndex(session).discard_cell(cell)
    return len(tasks)
