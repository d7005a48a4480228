"""Resolves the tasks of a verification: a sample executes, and the others take the checkpoint's results.

A sampled task is compared with its saved entry, and its dependants then continue with the saved result. They
thus keep their fingerprints, and one random task does not make the rest of the graph execute. A task also
executes if its recorded inputs have changed, or if the checkpoint has no result for it.

Tasks run on the ordinary workers, each in a sandbox of its own. That starts with those of the notebook's
private files that the saved execution used, because sending all of them to every task would take quadratic
time. A task that then differs or fails may have needed others, and is repeated with all.
"""

import asyncio
import itertools
import math
import random
from collections.abc import Callable, Iterable
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field
from typing import Any, TypeVar

from msgspec.structs import replace

from recell.client.background import ResultProducers
from recell.client.batch import Batch
from recell.client.dask.summaries.records import SUMMARY_TABLE_NAME
from recell.client.failures import InputMismatchError
from recell.client.resolver import MAX_RETRY_COUNT, Resolver
from recell.client.session import Session
from recell.client.task_entries import look_up_tasks
from recell.execution.messages import Call, Outcomes, TaskGroup, Volatile
from recell.fingerprint.environment import get_version
from recell.formats.content import NO_CONTENT, Content, get_digest
from recell.formats.digest import Digest
from recell.formats.entry import NONDETERMINISTIC, Entry
from recell.formats.records import load_record, load_records
from recell.formats.task_tree import TaskTable
from recell.formats.trace import EffectKind, Effects, Observation, ObservationKind
from recell.formats.volatility import VolatileKind, VolatileReason
from recell.notebook.cell_index import SavedCell
from recell.notebook.records import Message
from recell.notebook.verification.comparison import compare_files, compare_outputs
from recell.notebook.verification.files import DELETED, NotebookFiles, describe_effects, shorten_paths
from recell.notebook.verification.report import CellVerification, Difference, Request
from recell.tracing.environment.library_inputs import unpack_observations
from recell.tracing.locations.paths import PathMapper
from recell.tracing.scope import suspend_thread

# Without --sample: this fraction of each function's tasks in each cell, but at least this many.
DEFAULT_SAMPLE_FRACTION = 0.01
MIN_DEFAULT_SAMPLE_SIZE = 20

T = TypeVar("T")


@dataclass(eq=False)
class _Task:
    """The task `index` of a batch, with its `saved` entry and that entry's `effects`.

    `subjects` are the paths that it is expected to use, or None for any. `installation_count` is the number
    of tasks whose files the notebook had when `initial_files` were taken.
    """

    index: int
    saved: Entry | None
    effects: Effects = field(default_factory=Effects)
    subjects: list[str] | None = None
    has_changed_inputs: bool = False
    initial_files: Content = NO_CONTENT
    installation_count: int = 0
    finished: asyncio.Event | None = None


class SamplingResolver(Resolver):
    """Must be created by a thread that sees the sandbox."""

    def __init__(self, session: Session, files: NotebookFiles, request: Request) -> None:
        submitter = session.submitter
        super().__init__(
            session.file_view,
            submitter.definitions,
            submitter.task_output,
            submitter.random_notices,
            submitter.evaluator.lineage,
            ResultProducers(),
        )
        self._files, self._request = files, request
        self._result = CellVerification(0)
        self._variants: dict[Digest, bytes] = {}
        self._sample: set[Digest] = set()
        self._ambiguous_fingerprints: set[Digest] = set()
        self._running_tasks: dict[tuple[Batch, int], _Task] = {}
        self._installation_count = 0
        self._installation_numbers: dict[str, int] = {}
        self._update_lock = asyncio.Lock()
        self._file_thread = ThreadPoolExecutor(1, "recell-sandbox", suspend_thread)
        self._file_thread.submit(int).result()  # The thread inherits the filter of its creator.

    def begin_cell(self, saved: SavedCell, result: CellVerification) -> None:
        """Draw the sample from the tasks of `saved`. Their differences will be added to `result`."""
        self._result, self._sample, self._ambiguous_fingerprints = result, set(), set()
        variants: dict[Digest, bytes] = {}
        for table in load_record(self._store, saved.entry.tasks, list[TaskTable]):
            if table.name != SUMMARY_TABLE_NAME:
                self._sample.update(self._draw_sample(list(set(table.fingerprints))))
                for fingerprint, variant, _ in table.iterate_rows():
                    if variants.setdefault(fingerprint, variant) != variant:  # The cell changed its input.
                        self._ambiguous_fingerprints.add(fingerprint)
        self._variants |= variants

    async def resolve_tasks(self, parts: list[tuple[Batch, list[int]]]) -> None:
        await asyncio.gather(*(self._resolve_batch(*part) for part in parts))

    def _draw_sample(self, fingerprints: list[Digest]) -> Iterable[Digest]:
        repeated, fraction = self._request.repeated_tasks, self._request.sample_fraction
        if repeated is not None:
            return (item for item in fingerprints if item.hex() in repeated)
        if fraction is None:
            size = max(DEFAULT_SAMPLE_FRACTION * len(fingerprints), MIN_DEFAULT_SAMPLE_SIZE)
        else:
            size = fraction * len(fingerprints)
        return random.Random().sample(fingerprints, min(math.ceil(size), len(fingerprints)))

    async def _resolve_batch(self, batch: Batch, indices: list[int]) -> None:
        fingerprints = dict(zip(indices, batch.compute_fingerprints(indices), strict=True))
        names = {
            index: (item, self._variants[item])
            for index, item in fingerprints.items()
            if item in self._variants and item not in self._ambiguous_fingerprints
        }
        found = await look_up_tasks(self._store.client, list(names.values()), batch.namespace)
        entries = dict(zip(names, found, strict=True))
        contents = list({entry.effects for entry in found if entry and batch.samples} - {NO_CONTENT})
        records = await asyncio.to_thread(load_records, self._store, contents, Effects) if contents else []
        effects = dict(zip(contents, records, strict=True))
        tasks, shared_indices = [], []
        for index in indices:
            entry = entries.get(index)
            if (
                entry
                and batch.samples
                and not batch.samples.accept_result(
                    index, bool(entry.flags & NONDETERMINISTIC), effects.get(entry.effects)
                )
            ):
                shared_indices.append(index)
            else:
                tasks.append(_Task(index, entry))
        if shared_indices:
            part = batch, shared_indices
            self._background.start_producer(self._separate_samples(*part), [part])
        await self._call_in_sandbox(self._load_records, batch, tasks)
        reused = {
            task: task.saved.result
            for task in tasks
            if task.saved
            and not (task.has_changed_inputs or batch.is_repetition)
            and fingerprints[task.index] not in self._sample
        }
        await self._start_tasks(batch, [task for task in tasks if task not in reused])
        await self._call_in_sandbox(self._install_files, batch, list(reused))
        self._set_results(batch, reused)

    def _load_records(self, batch: Batch, tasks: list[_Task]) -> None:
        entries = {task: task.saved for task in tasks if task.saved}
        contents = {entry.observations for entry in entries.values()} - {NO_CONTENT}
        inputs = dict(
            zip(contents, load_records(self._store, list(contents), list[Observation]), strict=True)
        )
        contents = {entry.effects for entry in entries.values()} - {NO_CONTENT}
        effects = dict(zip(contents, load_records(self._store, list(contents), Effects), strict=True))
        view = batch.definition.group.view
        changes = self._files.find_changed_inputs({item for items in inputs.values() for item in items}, view)
        for task, entry in entries.items():
            observations, record = inputs.get(entry.observations, []), effects.get(entry.effects, Effects())
            task.effects, task.has_changed_inputs = record, not changes.isdisjoint(observations)
            task.subjects = [item.subject for item in observations] + [item.path for item in record.files]

    async def _start_tasks(self, batch: Batch, tasks: list[_Task]) -> None:
        def select_files() -> None:
            view, subject_lists = batch.definition.group.view, [task.subjects for task in tasks]
            selections = self._files.save_initial_files(view, subject_lists)
            for task, (content, is_complete) in zip(tasks, selections, strict=True):
                task.subjects = None if is_complete else task.subjects
                task.initial_files, task.installation_count = content, self._installation_count

        if tasks:
            await self._call_in_sandbox(select_files)
            self._running_tasks.update(((batch, task.index), task) for task in tasks)
            await self._enqueue_misses({batch: {task.index: () for task in tasks}})

    def _submit_calls(self, batch: Batch, group: TaskGroup, indices: list[int], calls: list[Call]) -> None:
        assert group.view.sandbox and not group.cache
        routes: dict[Content, dict[int, Call]] = {}
        for index, call in zip(indices, calls, strict=True):
            routes.setdefault(self._running_tasks[batch, index].initial_files, {})[index] = call
        for content, selected in routes.items():
            view = replace(group.view, sandbox=replace(group.view.sandbox, initial_files=content))
            super()._submit_calls(batch, replace(group, view=view), list(selected), list(selected.values()))

    def _apply_outcomes(
        self, batch: Batch, indices: list[int], calls: list[Call], outcomes: Outcomes, submission_time: float
    ) -> None:
        finished: dict[_Task, Volatile | None] = {
            self._running_tasks[batch, indices[item.index]]: item for item in outcomes.volatile
        }
        failures = []
        for failed in outcomes.failed:
            task = self._running_tasks[batch, indices[failed.index]]
            if task.subjects is not None:
                finished[task] = None
                continue
            failures.append(failed)
            if task.finished:
                task.finished.set()
        super()._apply_outcomes(
            batch, indices, calls, replace(outcomes, volatile=[], failed=failures), submission_time
        )
        for failed in failures:
            task = self._running_tasks[batch, indices[failed.index]]
            if task.saved and task.index in batch.errors:
                self._add_differences(
                    batch, task, [Difference("task", batch.name, "a result", failed.failure.message)]
                )
        affected = [(batch, [task.index for task in finished])]
        self._background.start_producer(self._finish_tasks(batch, finished), affected)

    async def _finish_tasks(self, batch: Batch, outcomes: dict[_Task, Volatile | None]) -> None:
        def accept_outcomes() -> dict[_Task, Content]:
            results = {
                task: item and self._accept_outcome(batch, task, item) for task, item in outcomes.items()
            }
            return {task: result for task, result in results.items() if result}

        try:
            results = await self._call_in_sandbox(accept_outcomes)
        finally:
            for event in filter(None, (task.finished for task in outcomes)):
                event.set()
        batch.executed_count += len(results)
        self._set_results(batch, results)
        repeated = [task for task in outcomes if task not in results]
        for task in repeated:
            task.subjects = None
        await self._start_tasks(batch, [task for task in repeated if task.saved])
        for task in (task for task in repeated if not task.saved):
            async with self._update_lock:
                if batch.results[task.index] is None:
                    task.finished = asyncio.Event()
                    await self._start_tasks(batch, [task])
                    await task.finished.wait()

    def _accept_outcome(self, batch: Batch, task: _Task, outcome: Volatile) -> Content | None:
        """Return the result with which to continue, or None if `task` must be repeated."""
        fresh, effects = outcome.entry, load_record(self._store, outcome.entry.effects, Effects)
        if versions := self._find_other_versions(fresh):
            batch.require_versions(versions)
            batch.retry_counts[task.index] += 1
            if batch.retry_counts[task.index] < MAX_RETRY_COUNT:
                return None
            raise InputMismatchError(f"No worker ran {batch.name} with this client's versions: {versions}")
        self._result.has_unseeded_draws |= bool(fresh.flags & NONDETERMINISTIC)
        if task.saved:
            differences = _compare_task(batch, (task.saved.result, fresh.result), (task.effects, effects))
            if differences and task.subjects is not None:
                return None
            self._add_differences(batch, task, differences)
        else:
            # Tasks that append to one file each got a copy of it. All but the first must continue from the
            # last.
            numbers = (self._installation_numbers.get(item.path, 0) for item in effects.files)
            if (
                VolatileReason(kind=VolatileKind.SANDBOX_UPDATE) in outcome.reasons
                and max(numbers, default=0) > task.installation_count
            ):
                return None
            task.effects = effects
        self._install_files(batch, [task])
        return (task.saved or fresh).result

    def _find_other_versions(self, entry: Entry) -> dict[str, str]:
        """Return the installed version, or "", of each distribution of which `entry` has used another one."""
        observations = load_record(self._store, entry.observations, list[Observation])
        packed = (item for item in observations if item.kind is ObservationKind.LIBRARIES)
        return {
            item.subject: version
            for item in itertools.chain(observations, *map(unpack_observations, packed))
            if item.kind is ObservationKind.DISTRIBUTION
            and (version := get_version(item.subject) or "").encode() != item.state
        }

    def _install_files(self, batch: Batch, tasks: list[_Task]) -> None:
        if files := [file for task in tasks for file in task.effects.files]:
            self._file_view.install_effects(files, batch.definition.group.view)
            self._installation_count += 1
            paths = (item.path for item in files if item.kind is EffectKind.WRITE)
            self._installation_numbers.update(dict.fromkeys(paths, self._installation_count))

    def _set_results(self, batch: Batch, results: dict[_Task, Content]) -> None:
        for task in results:
            if task.effects != Effects():
                batch.effects[task.index] = task.effects
                self._task_output.add_output(batch, task.index)
        batch.set_results([task.index for task in results], list(results.values()))

    def _add_differences(self, batch: Batch, task: _Task, differences: list[Difference]) -> None:
        self._result.differences += [
            replace(item, task=batch.fingerprints[task.index].hex()) for item in differences
        ]

    async def _call_in_sandbox(self, function: Callable[..., T], *arguments: Any) -> T:
        return await asyncio.wrap_future(self._file_thread.submit(function, *arguments))


def _compare_task(
    batch: Batch, results: tuple[Content, Content], effects: tuple[Effects, Effects]
) -> list[Difference]:
    """Each pair has the saved item and then the fresh one."""
    mapper = PathMapper(batch.definition.group.view)
    saved, fresh = (get_digest(item).hex() for item in results)
    saved_files, fresh_files = (
        shorten_paths(describe_effects(item.files, mapper), mapper) for item in effects
    )
    # Whether there is anything to delete depends on earlier runs.
    for path in saved_files.keys() ^ fresh_files.keys():
        if (saved_files.get(path) or fresh_files[path]) == DELETED:
            saved_files[path] = fresh_files[path] = DELETED
    saved_text, fresh_text = (
        [Message("stream", {"name": "stdout", "text": item.stdout})] for item in effects
    )
    others = compare_files(saved_files, fresh_files) + compare_outputs(
        saved_text, fresh_text, is_ordered=True
    )
    differences = [Difference("task", batch.name, saved[:12], fresh[:12], fresh)] if saved != fresh else []
    return differences + [replace(item, name=f"{item.name} of task {batch.name}") for item in others]
