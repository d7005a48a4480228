"""Saying why the tasks of a cell executed."""

from collections.abc import Callable, Iterable

from recell.client.task_log import GroupSummary
from recell.formats.trace import Observation
from recell.notebook.dependencies import MAX_LISTED_CHANGES, join_phrases
from recell.notebook.records import CellRecord
from recell.notebook.report import TaskGroupReport


def explain_task_groups(
    groups: Iterable[GroupSummary],
    earlier_records: list[CellRecord],
    describe_change: Callable[[Observation], str],
) -> list[TaskGroupReport]:
    """Compare each of `groups` with the most similar group of its name in `earlier_records`."""
    reports = []
    for group in groups:
        differences = [
            [name for name, digest in group.components.items() if components.get(name) != digest]
            for record in earlier_records
            if (components := record.task_components.get(group.name)) is not None
        ]
        counts, inputs = group.counts, group.changed_observations
        if not counts.executed:
            reason = ""
        elif inputs:
            reason = join_phrases(
                [describe_change(item) for item in inputs[:MAX_LISTED_CHANGES]], len(inputs)
            )
        elif group.had_discarded_result:
            reason = "saved results were invalidated or lost"
        elif differences:
            reason = (
                join_phrases([f"{name} changed" for name in min(differences, key=len)]) or "new arguments"
            )
        else:
            reason = "no saved results"
        reports.append(TaskGroupReport(counts.submitted, counts.executed, counts.reused, group.name, reason))
    return reports
