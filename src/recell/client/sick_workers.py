"""Finds the outcomes that are due to a worker which lacks files, as when one of its mounts is missing.

A saved result lists its inputs, which the client validates. A failure or a volatile result lists only the
inputs that it found absent, its listings, and the locations of the files that it opened for an update. If a
file that it lacked exists here, and on most other workers, the outcome does not stand
(journal/sick-workers.md).
"""

import asyncio
import contextlib
import math
import os

from msgspec.structs import replace

from recell.client.batch import Batch
from recell.client.matching import Candidate
from recell.cluster.store_client import StoreClient
from recell.execution.child.origins import convert_to_absent
from recell.execution.files.messages import COMPARE_WORKER_PATHS, PathComparison
from recell.execution.files.presence import find_other_file
from recell.execution.messages import Call, Failed, Failure, Origin, Outcomes, Volatile
from recell.execution.task_context import get_task_context
from recell.formats.content import NO_CONTENT
from recell.formats.trace import Observation, ObservationKind
from recell.formats.volatility import VolatileKind, VolatileReason
from recell.tracing.files.states import ABSENT, hash_listing, list_directory, select_listed_names
from recell.tracing.locations.paths import PathMapper, split_listing_subject

MAX_AVOIDED_WORKER_COUNT = 3


def take_doubtful_outcomes(outcomes: Outcomes) -> dict[int, Failed | Volatile]:
    """Remove the unsaved `outcomes` that a sick worker could explain, and return them by call index."""
    unsaved: list[Failed | Volatile] = [*outcomes.failed, *outcomes.volatile]
    if doubtful := {
        item.index: item for item in unsaved if _get_origin(item).absent_inputs or _find_device_error(item)
    }:
        outcomes.failed = [item for item in outcomes.failed if item.index not in doubtful]
        outcomes.volatile = [item for item in outcomes.volatile if item.index not in doubtful]
    return doubtful


class SickWorkers:
    def __init__(self, client: StoreClient) -> None:
        self._client = client
        self._avoided_workers: dict[tuple[int, int], tuple[str, ...]] = {}
        self._lacking_workers: dict[int, set[str]] = {}  # Those that have lacked a path, by batch.
        self._local_paths: set[str] = set()  # Those that this machine has, and no worker that was asked.

    def apply_avoidance(self, batch: Batch, indices: list[int], calls: list[Call]) -> None:
        """Set `avoided_workers` and `excluded_workers` in the `calls` of the tasks at `indices`."""
        lacking_workers = self._lacking_workers.get(batch.sequence_number, set())
        for index, call in zip(indices, calls, strict=True) if self._avoided_workers else ():
            call.avoided_workers = self._avoided_workers.get((batch.sequence_number, index), ())
            call.excluded_workers = tuple(filter(lacking_workers.__contains__, call.avoided_workers))

    async def review_outcomes(
        self, batch: Batch, indices: list[int], doubtful: dict[int, Failed | Volatile], submission_time: float
    ) -> tuple[Outcomes, list[int]]:
        """Return the final outcomes, and the keys of `doubtful` whose tasks should run on another worker."""
        origins = {key: _get_origin(outcome) for key, outcome in doubtful.items()}
        missing_paths = await self._find_missing_paths(batch, origins, submission_time)
        outcomes, repeated = Outcomes(), []
        for key, outcome in doubtful.items():
            if path := missing_paths.get(key):
                if origins[key].is_repeatable and self._avoid_worker(
                    batch, indices[key], origins[key].worker
                ):
                    repeated.append(key)
                    continue
                outcome = Failed(key, _describe_missing_path(batch.name, path, outcome))
            elif isinstance(outcome, Volatile) and (reason := _find_device_error(outcome)):
                worker = origins[key].worker
                if not origins[key].is_repeatable:
                    message = f"Task {batch.name} {reason} on worker {worker}. Check that worker's mounts"
                    outcome = Failed(key, _convert_to_failure(message, outcome))
                elif self._avoid_worker(batch, indices[key], worker):
                    self._lacking_workers.setdefault(batch.sequence_number, set()).add(worker)
                    repeated.append(key)
                    continue
            if isinstance(outcome, Failed):
                outcomes.failed.append(outcome)
            else:
                outcomes.volatile.append(outcome)
        return outcomes, repeated

    async def record_mismatches(self, candidates: list[Candidate]) -> None:
        """The saved results of `candidates` saw other inputs than this client. Avoid their workers."""
        origins: dict[Batch, dict[int, Origin]] = {}
        for key, candidate in enumerate(candidates):
            if candidate.worker and candidate.changes:
                batch = candidate.batch
                self._avoid_worker(batch, candidate.index, candidate.worker)
                mapper = PathMapper(batch.definition.group.view)
                if context := get_task_context():  # This process may be the one that lacks them.
                    context.absent_inputs.update(convert_to_absent(candidate.changes, mapper))
                changes = [item for item in candidate.changes if item.state == ABSENT]
                absent_inputs = convert_to_absent(changes, mapper)
                origins.setdefault(batch, {})[key] = Origin(candidate.worker, absent_inputs, True)
        for batch, batch_origins in origins.items():
            await self._find_missing_paths(batch, batch_origins, math.inf)

    def _avoid_worker(self, batch: Batch, index: int, node_id: str) -> bool:
        """Keep task `index` away from `node_id`. Return False if that has been tried often enough."""
        node_ids = self._avoided_workers.get((batch.sequence_number, index), ())
        if node_id in node_ids or len(node_ids) >= MAX_AVOIDED_WORKER_COUNT:
            return False
        self._avoided_workers[batch.sequence_number, index] = (*node_ids, node_id)
        return True

    async def _find_missing_paths(
        self, batch: Batch, origins: dict[int, Origin], submission_time: float
    ) -> dict[int, str]:
        """For each of `origins`, return a path that only its worker lacks, or "". That is a fault of it."""
        if context := get_task_context():  # This process may be on that worker, so its own client checks too.
            context.absent_inputs.update(item for origin in origins.values() for item in origin.absent_inputs)
        path_lists = await asyncio.to_thread(self._list_present_paths, origins, submission_time)
        missing_paths: dict[int, str] = {}
        for node_id in {origins[key].worker for key in path_lists}:
            keys = [key for key in path_lists if origins[key].worker == node_id]
            request = PathComparison(node_id, batch.name, [path_lists[key] for key in keys])
            paths, local_paths = await self._client.call_any(COMPARE_WORKER_PATHS, request)
            self._local_paths.update(local_paths)
            if any(paths):
                self._lacking_workers.setdefault(batch.sequence_number, set()).add(node_id)
            missing_paths.update(zip(keys, paths, strict=True))
        return missing_paths

    def _list_present_paths(self, origins: dict[int, Origin], submission_time: float) -> dict[int, list[str]]:
        """A file that is newer than its call counts only for an absent input of a task that can repeat."""
        inputs = {item for origin in origins.values() for item in origin.absent_inputs}
        files = {item: _find_contradictions(item) for item in inputs}
        path_lists = {
            key: [
                path
                for item in origin.absent_inputs
                for path, change_time in files[item]
                if path not in self._local_paths
                and (change_time < submission_time or (origin.is_repeatable and item.state == ABSENT))
            ]
            for key, origin in origins.items()
        }
        return {key: paths for key, paths in path_lists.items() if paths}


def _get_origin(outcome: Failed | Volatile) -> Origin:
    return outcome.failure.origin if isinstance(outcome, Failed) else outcome.origin


def _find_device_error(outcome: Failed | Volatile) -> VolatileReason | None:
    """A nested task's error has been reviewed by its parent."""
    reasons = outcome.reasons if isinstance(outcome, Volatile) else []
    return next(
        (item for item in reasons if item.kind is VolatileKind.DEVICE_ERROR and not item.task_names), None
    )


def _find_contradictions(absent_input: Observation) -> list[tuple[str, float]]:
    """Return the existing paths that `absent_input` may lack, with their change times."""
    if absent_input.kind is ObservationKind.METADATA:  # Another file counts, however new it is.
        return [(subject, -math.inf)] if (subject := find_other_file(absent_input)) else []
    paths, files = [absent_input.subject], []
    if absent_input.kind is ObservationKind.LISTING:
        directory, pattern, excluded_names = split_listing_subject(absent_input.subject)
        try:
            entries = list_directory(directory)
        except OSError:
            return []
        if hash_listing(entries, pattern, excluded_names) == absent_input.state:
            return []
        names = sorted(select_listed_names(entries, pattern, excluded_names))
        paths = [os.path.join(directory, name) for name in (names if absent_input.state else names[:1])]
    for path in paths:
        with contextlib.suppress(OSError):  # It may be a new link to an old file.
            files.append((path, max(os.stat(path).st_ctime, os.lstat(path).st_ctime)))
    return files


def _describe_missing_path(task_name: str, path: str, outcome: Failed | Volatile) -> Failure:
    origin = _get_origin(outcome)
    message = (
        f"Task {task_name} did not find {path} on worker {origin.worker}, although this machine and most "
        "other workers have it. Check that worker's mounts"
    )
    return _convert_to_failure(message, outcome)


def _convert_to_failure(message: str, outcome: Failed | Volatile) -> Failure:
    origin = _get_origin(outcome)
    if not origin.is_repeatable:
        message += ". The task was not repeated, because it had changed a file in place or used the network"
    if isinstance(outcome, Volatile):
        return Failure(
            message,
            has_modified_in_place=outcome.has_modified_in_place,
            may_have_external_effect=True,
            task_tree=outcome.entry.tasks,
            origin=origin,
        )
    return replace(outcome.failure, message=message, exception=NO_CONTENT)
