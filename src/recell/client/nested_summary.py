"""What a task takes over from the tasks that it submitted."""

from recell.client.file_view import FileView
from recell.client.task_log import TaskLog, TaskSummary
from recell.execution.task_context import TaskContext
from recell.formats.trace import View
from recell.formats.volatility import VolatileReason
from recell.tracing.environment.library_inputs import LibraryInputs


def merge_nested_tasks(log: TaskLog, context: TaskContext, file_view: FileView) -> None:
    """Wait for the tasks in `log`, and add their inputs, effects and volatile reasons to `context`."""
    summary = log.summarize()
    observations = list(map(LibraryInputs(context.view).rebase_options, summary.observations))
    context.observations += observations
    context.observations += log.list_volatile_inputs()  # With any, this task is volatile too.
    context.effects += summary.effects
    context.task_tree = summary.tree
    context.updated_files += log.list_updated_files()
    context.volatile_reasons += summary.volatile_reasons
    if summary.effects:
        context.volatile_reasons += _describe_parent_conflicts(log, summary, context.view, file_view)
    # No waiter could validate what the nested tasks observed of the task's own variables.
    is_changed = any(item.definition.group.view.environ != context.view.environ for item in log.batches)
    if is_changed and file_view.create_validator(context.view).find_changes(observations):
        context.volatile_reasons.append(
            VolatileReason("set an environment variable that its nested tasks read")
        )


def _describe_parent_conflicts(
    log: TaskLog, summary: TaskSummary, view: View, file_view: FileView
) -> list[VolatileReason]:
    """Check what the finished task itself saw of the files that its nested tasks in `log` wrote."""
    from recell.tracing.observations.resolution import resolve_trace
    from recell.tracing.outputs.destinations import select_preconditions
    from recell.tracing.tracer import start_tracer

    observations = resolve_trace(start_tracer().log, view, file_view.digests).observations
    reasons = log.written_files.describe_cell_conflicts(start_tracer().log, observations, view)
    # A waiter would take such a change for another process's, and execute the task again.
    preconditions = select_preconditions([*observations, *summary.observations], summary.effects)
    if not view.sandbox and file_view.create_validator(view).find_changes(preconditions):
        reasons.append(VolatileReason("examined a path that its nested tasks then changed"))
    return reasons
