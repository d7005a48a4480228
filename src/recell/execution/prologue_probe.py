"""The task by which a client learns what a job's prologue exports (journal/job-prologue.md)."""

from recell.execution.task_context import get_task_context
from recell.tracing.environment.job_exports import select_changed_names
from recell.tracing.environment.variables import hash_library_variables, select_library_variables


def report_prologue_exports(commands_id: str) -> tuple[list[str], list[str], str]:
    """Return the variables that this job changes for its tasks, and the names and digest of its submitter's.

    `commands_id` only identifies the call.
    """
    context = get_task_context()
    assert context is not None
    view = context.view
    inherited_names = sorted(select_library_variables(view))
    return sorted(select_changed_names(view)), inherited_names, hash_library_variables(view)
