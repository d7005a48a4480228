"""The task by which a client learns what a job's prologue exports (journal/job-prologue.md)."""

from recell.execution.task_context import get_task_context
from recell.tracing.environment.job_exports import select_changed_names


def list_prologue_exports(commands_id: str) -> list[str]:
    """Return the variables that this job changes for its tasks. `commands_id` only identifies the call."""
    context = get_task_context()
    assert context is not None
    return sorted(select_changed_names(context.view))
