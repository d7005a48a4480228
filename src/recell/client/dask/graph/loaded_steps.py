"""Marks the tasks from `load_checkpoint` that may open any file, so that none gives an unchecked result.

A mark survives whatever is done to a graph. recell's translation removes it, and other schedulers raise.
"""

import contextvars
from collections.abc import Mapping
from typing import Any, NoReturn

from dask._task_spec import DataNode, GraphNode, Task
from dask.core import istask

from recell.client.observed_reads import create_unchecked_error

# Is set while recell's scheduler translates a graph whose reads nothing will check.
refuses_marks = contextvars.ContextVar("refuses_marks", default=False)


def refuse_unchecked_step(value: object = None) -> NoReturn:
    """The mark. Pickles refer to this function by name."""
    raise create_unchecked_error("was taken out of its collection; call `compute` on a derived collection")


def remove_marks(task: Any) -> Any:
    while _is_marked(task):
        if refuses_marks.get():
            refuse_unchecked_step()
        task = task.args[0]
    return task


def _is_marked(task: Any) -> bool:
    return type(task) is Task and task.func is refuse_unchecked_step


def mark_tasks(tasks: Mapping[Any, Any]) -> dict[Any, Any]:
    return {key: _mark_task(key, task) for key, task in tasks.items()}


def _mark_task(key: Any, task: Any) -> Any:
    if isinstance(task, GraphNode):
        return task if _is_marked(task) else Task(key, refuse_unchecked_step, task)
    if type(task) in (list, str, tuple):  # A legacy task, which may name other keys.
        return (refuse_unchecked_step, task) if istask(task) or type(task) is list else task
    return Task(key, refuse_unchecked_step, DataNode(key, task))
