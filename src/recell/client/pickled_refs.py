"""Keeps the values of the Refs and Files that pass through another pickler than recell's own.

No reference to such a value is visible in a file or in compressed bytes. A cell or task that pickles it, also
in a subprocess, therefore lists it as a task result, which GC keeps and an export includes or excludes with
that work. A process that unpickles it confirms it, which is a use (journal/bugs/ref-in-pickled-bytes.md).
"""

import sys
import weakref
from collections.abc import Iterable
from types import FrameType
from typing import Protocol

from recell.client.result_source import current
from recell.cluster.process_store import get_process_store
from recell.execution.subprocess_tasks import append_tables, find_parent_work
from recell.execution.task_context import get_task_context
from recell.formats.content import Content, is_stored, serialized_links
from recell.formats.task_tree import PICKLED_TABLE_NAME, TaskTable
from recell.tracing.scope import is_recording


class ContentHolder(Protocol):
    def list_references(self) -> Iterable[Content]: ...


_unconfirmed_holders: weakref.WeakValueDictionary[int, ContentHolder] = weakref.WeakValueDictionary()


def retain_pickled_values(contents: Iterable[Content], pickler_frame: FrameType) -> None:
    """Keep `contents` with the running work. `pickler_frame` is that of the caller of `__reduce__`.

    Raises OSError if a subprocess cannot report them.
    """
    if serialized_links.get() is not None:  # recell's own serializer links them.
        return
    if not (contents := list(filter(is_stored, contents))) or _is_process_message(pickler_frame):
        return
    if work := find_parent_work():
        append_tables(work, [TaskTable(PICKLED_TABLE_NAME, [], [], contents)])
    elif context := get_task_context():
        context.pickled_contents.update(contents)
    elif is_recording():
        current.get_or_start().retain_values(contents)


def _is_process_message(pickler_frame: FrameType) -> bool:
    """`multiprocessing` sends its pickles to a process that retains the values if it pickles them again."""
    reduction = sys.modules.get("multiprocessing.reduction")
    return reduction is not None and pickler_frame.f_code is reduction.ForkingPickler.dumps.__code__


def add_unpickled_holder(holder: ContentHolder) -> None:
    """Unpickling needs no cluster, so the confirmation waits for `confirm_unpickled_values`."""
    _unconfirmed_holders[id(holder)] = holder


def confirm_unpickled_values() -> None:
    """Record a use of all live values that were unpickled since the last call. A read reports a lost one."""
    if not _unconfirmed_holders:
        return
    holders = [item for reference in _unconfirmed_holders.valuerefs() if (item := reference()) is not None]
    contents = dict.fromkeys(content for holder in holders for content in holder.list_references())
    get_process_store().find_missing(list(contents))
    for holder in holders:
        _unconfirmed_holders.pop(id(holder), None)
