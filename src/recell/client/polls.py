"""Tracks the tasks that work has found unfinished.

Work that polls until its tasks finish is reusable. Work that gives up has an outcome that depends on timing.
"""

from collections.abc import Iterable

from recell.client.result_source import current

UNFINISHED_POLL_REASON = "found a task unfinished and did not wait for it"


def record_poll(segments: Iterable[tuple[object, range]], is_done: bool) -> bool:
    """Record that user code learns `is_done` of the indices of each column or future, and return it."""
    if current.source and (polls := current.source.get_unfinished_polls()) is not None:
        for owner, indices in segments if polls or not is_done else ():
            if not is_done:
                polls.setdefault(owner, set()).update(indices)
            else:
                polls.get(owner, set()).difference_update(indices)
                current.source.add_awaited_segment(owner, indices)
    return is_done
