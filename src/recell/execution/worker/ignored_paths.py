"""Keeps a result from being saved if only its worker lacks an ignored file (journal/sick-workers.md).

No client validates such a file, so the worker compares it with other workers before it reports.
"""

import asyncio
import os
from collections.abc import Iterable

from recell.cluster.store_client import StoreClient
from recell.execution.child.channel import TaskDetails
from recell.execution.child.origins import MAX_ABSENT_INPUT_COUNT
from recell.execution.files.messages import COMPARE_WORKER_PATHS, PathComparison
from recell.formats.trace import Observation, ObservationKind
from recell.formats.volatility import VolatileReason
from recell.tracing.files.states import ABSENT
from recell.tracing.recording.access_log import NoteKind


async def compare_ignored_paths(
    client: StoreClient, node_id: str, task_name: str, attempts: Iterable[TaskDetails], lease_age: float
) -> None:
    """Make those of `attempts` volatile that did not find an ignored path which most other workers have."""
    lookups = [
        (details, paths[:MAX_ABSENT_INPUT_COUNT])
        for details in attempts
        if details.log and not details.failure
        if (
            paths := [item.subject for item in details.log.notes if item.kind is NoteKind.ABSENT_IGNORED_PATH]
        )
    ]
    # A task that fills a cache has created its files by now.
    if lookups and any(
        path_lists := await asyncio.to_thread(
            lambda: [[path for path in paths if not os.path.lexists(path)] for _, paths in lookups]
        )
    ):
        missing_paths, _ = await client.call_any(
            COMPARE_WORKER_PATHS, PathComparison(node_id, task_name, path_lists, lease_age)
        )
        for (details, _), path in zip(lookups, missing_paths, strict=True):
            if path:
                details.absent_inputs.append(Observation(ObservationKind.PROBE, path, ABSENT))
                details.volatile_reasons.append(
                    VolatileReason(f"did not find {path}, which other workers have")
                )
