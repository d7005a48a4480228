"""Resolves ready tasks: look them up, check their observed inputs, and enqueue the misses."""

import asyncio
import functools
import os
import time
from collections.abc import Iterable
from concurrent.futures import ThreadPoolExecutor
from typing import TYPE_CHECKING

import msgspec

from recell.client.abandoned_tasks import AbandonedTasks
from recell.client.background import ResultProducers
from recell.client.batch import Batch
from recell.client.batch_workers import BatchWorkers
from recell.client.definitions import DefinitionCache
from recell.client.failures import DeferredFailure, InputMismatchError, TaskError
from recell.client.file_view import FileView
from recell.client.legacy_results import find_legacy_candidates
from recell.client.lineage import Lineage
from recell.client.lost_results import flag_entries
from recell.client.matching import Candidate, match_candidates
from recell.client.private_worker import PrivateWorker
from recell.client.programs import HANDOVER_VARIABLE
from recell.client.random_notices import RandomNotices
from recell.client.sick_workers import SickWorkers, take_doubtful_outcomes
from recell.client.task_output import TaskOutput
from recell.cluster.embedded import restart_embedded_worker
from recell.cluster.imports import wait_for_task_entries
from recell.execution.messages import Call, Failed, Failure, Outcomes, TaskGroup, Volatile
from recell.execution.queue_client import QueueClient
from recell.execution.submission import Submission
from recell.execution.task_context import list_ancestors
from recell.formats.cached_property import cached_property
from recell.formats.content import get_size
from recell.formats.digest import hash_parts
from recell.formats.entry import DIGEST_ONLY, NONDETERMINISTIC, SELECTOR, Entry, EntryKind, Key, make_key
from recell.formats.errors import ContentMissingError
from recell.tracing.environment.library_inputs import find_required_versions
from recell.tracing.locations.paths import format_subject
from recell.tracing.observations.assumptions import AbsentInputError
from recell.tracing.outputs.accounts import ACCOUNT_REMEDY, find_account_mismatch
from recell.tracing.scope import suspend_thread

if TYPE_CHECKING:
    from recell.client.call_handover import CallHandover
    from recell.client.failure_context import FailureContext

# Times that one task is enqueued again because its inputs were missing, or differed from this client's.
MAX_RETRY_COUNT = 3
# Each loss of a worker can take a transient input with it.
MAX_TRANSIENT_RETRY_COUNT = 16
MAX_EXPLAINED_CHANGES = 5
MAX_EARLY_UPLOAD_SIZE = 64 * 1024
MAX_EARLY_TREE_COUNT = 16
# A round of matching costs several milliseconds whatever its length, and so do the lookups and submissions
# that it releases. While a map has many unfinished tasks, short rounds start at most this often, in seconds.
MATCHING_INTERVAL = 0.1
MIN_DELAYING_TASK_COUNT = 256
MAX_DELAYED_CANDIDATE_COUNT = 1024

_TASK_PREFIX = make_key(EntryKind.TASK, b"")

# The rejected variants of each task to enqueue, by batch and index.
Misses = dict[Batch, dict[int, tuple[bytes, ...]]]


class Resolver:
    def __init__(
        self,
        file_view: FileView,
        definitions: DefinitionCache,
        task_output: TaskOutput,
        random_notices: RandomNotices,
        lineage: Lineage,
        background: ResultProducers,
    ) -> None:
        self.unlogged_failures: dict[int, list[DeferredFailure]] = {}
        self.private_worker = PrivateWorker(file_view.store.client.config, file_view.notify)
        self._abandoned = AbandonedTasks(self.private_worker)
        self._sick_workers = SickWorkers(file_view.store.client)
        self._batch_workers = BatchWorkers(file_view.notify)
        self._file_view, self._definitions = file_view, definitions
        self._task_output, self._random_notices = task_output, random_notices
        self._store = file_view.store
        self._lineage = lineage
        self._background = background
        self._submissions: dict[Batch, set[Submission]] = {}
        self._candidates: list[Candidate] = []
        # If GC reclaims one of these, the worker reports it missing and it is uploaded again.
        self._uploaded_functions: set[bytes] = set()
        self._scheduled_uploads: list[Batch] = []
        self._is_matching = False
        self._matching_timer: asyncio.TimerHandle | None = None
        self._publication_count = 0
        # For each task with a conflict: how many it has had, and the `_publication_count` at the last.
        self._conflicts: dict[tuple[int, int], tuple[int, int]] = {}
        self._conflict_lock = asyncio.Lock()
        self._matching_thread = ThreadPoolExecutor(1, "recell-matching", suspend_thread)

    @cached_property
    def _queue(self) -> QueueClient:
        return QueueClient(self._store.client, provide_worker=self._provide_worker)

    @cached_property
    def _failure_context(self) -> "FailureContext":
        from recell.client.failure_context import FailureContext

        return FailureContext(self._store)

    @cached_property
    def _handover(self) -> "CallHandover | None":
        if HANDOVER_VARIABLE not in os.environ:
            return None
        from recell.client.call_handover import CallHandover

        return CallHandover()

    def count_running_tasks(self, batches: list[Batch]) -> int:
        """Return how many tasks of `batches` are claimed, but at most one per slot: a lease runs serially."""
        submissions = (item for batch in batches for item in tuple(self._submissions.get(batch, ())))
        claim_count = sum(submission.running_count for submission in submissions)
        return min(claim_count, self._queue.slot_count or claim_count) if claim_count else 0

    def cancel_submissions(self, batch: Batch) -> None:
        for submission in self._submissions.pop(batch, ()):
            if submission.pending_count:
                submission.cancel()

    def _provide_worker(self) -> None:
        self._batch_workers.raise_failure()
        restart_embedded_worker(self._store.client.config)

    async def wait_for_cancellations(self) -> None:
        if "_queue" in vars(self):
            await self._queue.wait_for_cancellations()

    async def resolve_tasks(self, parts: list[tuple[Batch, list[int]]]) -> None:
        misses: Misses = {}
        keys, imported_keys = [], []
        checked_entries: dict[Key, list[Entry]] = {}
        for batch, indices in parts:
            fingerprints = batch.compute_fingerprints(indices)
            if self._handover:
                await self._handover.intercept_calls(batch, indices, self._wait_for_upload, are_misses=False)
            if batch.definition.group.cache:
                batch_keys = [_TASK_PREFIX + fingerprint for fingerprint in fingerprints]
                if batch.discard_results:
                    entry_lists = await self._store.client.lookup(batch_keys)
                    checked_entries.update(zip(batch_keys, entry_lists, strict=True))
                    await batch.discard_results(fingerprints, batch.definition.group.view)
                keys += batch_keys
                if batch.namespace:
                    await wait_for_task_entries(self._store.client, batch.namespace)
                    imported_keys += [
                        make_key(EntryKind.TASK, item, batch.namespace) for item in fingerprints
                    ]
            elif batch.discard_results:  # The tasks' nested calls need the marker that this publishes.
                await batch.discard_results([], batch.definition.group.view)
        self._start_upload([batch for batch, _ in parts if _is_worth_early_upload(batch)])
        found = await self._store.client.lookup(keys + imported_keys, is_provisional=not imported_keys)
        for index, key in enumerate(keys) if checked_entries else ():
            if key in checked_entries:  # `discard_results` may have missed an entry that is newer.
                found[index] = [
                    item for item in found[index] if item.flags & SELECTOR or item in checked_entries[key]
                ]
        shared_entries, imported_entries = iter(found), iter(found[len(keys) :])
        for batch, indices in parts:
            if not batch.definition.group.cache:
                misses.setdefault(batch, {}).update(dict.fromkeys(indices, ()))
                continue
            hit_indices, results, missed_indices = [], [], []
            for index, entries in zip(indices, shared_entries, strict=False):
                if batch.namespace and (imported := next(imported_entries)):
                    # A thin bundle's entry answers by digest. Its producer runs only if the value is read.
                    imported = [
                        msgspec.structs.replace(item, flags=item.flags & ~DIGEST_ONLY) for item in imported
                    ]
                    entries = imported + entries
                if not entries:
                    missed_indices.append(index)
                elif (entry := entries[0]).variant or entry.effects or entry.flags or entry.tasks:
                    self._candidates.append(Candidate(batch, index, entries))
                else:
                    hit_indices.append(index)
                    results.append(entry.result)
            batch.set_results(hit_indices, results)
            if missed_indices:
                misses.setdefault(batch, {}).update(dict.fromkeys(missed_indices, ()))
        self._start_matching()
        await self._enqueue_misses(misses)

    async def _offer_legacy_results(
        self, batch: Batch, indices: list[int], lacks_arguments: bool = False
    ) -> list[int]:
        """Match imported results of 0.3.0 with the calls that cannot execute. Return the other `indices`."""
        batch.compute_fingerprints([index for index in indices if index in batch.legacy_indices])
        new_indices = [index for index in indices if index not in batch.legacy_indices]
        if not new_indices or batch.discard_results:
            return indices
        candidates = await asyncio.wrap_future(
            self._matching_thread.submit(
                find_legacy_candidates, batch, new_indices, self._file_view, lacks_arguments
            )
        )
        self._candidates += candidates
        self._start_matching()
        offered_indices = {candidate.index for candidate in candidates}
        return [index for index in indices if index not in offered_indices]

    async def _enqueue_misses(self, misses: Misses) -> None:
        for batch in [batch for batch in misses if batch.has_legacy_fingerprints]:
            indices = await self._offer_legacy_results(batch, list(misses[batch]))
            misses[batch] = {index: misses[batch][index] for index in indices}
        self._start_upload(misses)
        await asyncio.gather(*{batch.upload for batch in misses if batch.upload})
        for batch, rejected_variants in misses.items():
            if indices := [index for index in rejected_variants if batch.results[index] is None]:
                if self._handover:
                    await self._handover.intercept_calls(
                        batch, indices, self._wait_for_upload, are_misses=True
                    )
                calls = [
                    Call(_TASK_PREFIX + batch.fingerprints[index], arguments, rejected_variants[index])
                    for index, arguments in zip(indices, batch.get_arguments(indices), strict=True)
                ]
                for index, call in zip(indices, calls, strict=True) if batch.affinities else ():
                    call.affinity = batch.affinities[index]
                for index, call in zip(indices, calls, strict=True) if batch.block_keys else ():
                    call.label = batch.get_label(index)
                for call in calls if (ancestors := list_ancestors()) else ():
                    call.ancestors = ancestors
                self._sick_workers.apply_avoidance(batch, indices, calls)
                if not batch.first_missed_fingerprint:
                    batch.first_missed_fingerprint = batch.fingerprints[indices[0]]
                    if batch.on_first_miss:
                        batch.on_first_miss(batch.name, batch.first_missed_fingerprint)
                for part in self._abandoned.split_calls(batch, indices, calls):
                    self._submit_calls(batch, *part)

    def schedule_upload(self, batch: Batch) -> None:
        """Upload the small function of `batch` while it waits for its inputs, with those of this step."""

        def start_uploads() -> None:
            batches, self._scheduled_uploads = self._scheduled_uploads, []
            self._start_upload(
                [item for item in batches if item.pending_count and _is_worth_early_upload(item)]
            )

        if not self._scheduled_uploads:
            asyncio.get_running_loop().call_soon(start_uploads)
        self._scheduled_uploads.append(batch)

    def _start_upload(self, batches: Iterable[Batch]) -> None:
        if new_batches := [batch for batch in batches if batch.upload is None]:
            upload = asyncio.create_task(self._upload_arguments(new_batches))
            upload.add_done_callback(lambda _: upload.cancelled() or upload.exception())  # All may be hits.
            for batch in new_batches:
                batch.upload = upload

    async def _wait_for_upload(self, batch: Batch) -> None:
        self._start_upload([batch])
        assert batch.upload
        await batch.upload

    async def _upload_arguments(self, batches: list[Batch]) -> None:
        uploaded = self._uploaded_functions
        trees = [tree for batch in batches for tree in batch.trees if tree.content not in uploaded]
        await self._store.contents.put_trees(trees)
        uploaded.update(batch.definition.group.function for batch in batches)

    def _repeat_abandoned(
        self, batch: Batch, failures: dict[int, Failure], rejected_variants: dict[int, tuple[bytes, ...]]
    ) -> None:
        """Submit again the tasks whose `failures` add a requirement, and remove those failures."""
        indices = [index for index in failures if self._abandoned.add_failure(batch, index, failures[index])]
        repeated = {index: failures.pop(index) for index in indices}

        async def submit_tasks() -> None:
            await self._abandoned.start_worker(batch, repeated)
            await self._enqueue_misses({batch: {index: rejected_variants[index] for index in indices}})

        if indices:
            self._background.start_producer(submit_tasks(), [(batch, indices)])

    def _submit_calls(self, batch: Batch, group: TaskGroup, indices: list[int], calls: list[Call]) -> None:
        submission_time = time.time()

        def receive_outcomes(outcomes: Outcomes) -> None:
            if doubtful := take_doubtful_outcomes(outcomes):
                review = self._review_outcomes(batch, indices, calls, doubtful, submission_time)
                self._background.start_producer(review, [(batch, [indices[item] for item in doubtful])])
            self._apply_outcomes(batch, indices, calls, outcomes, submission_time)
            if not submission.pending_count:
                submissions.discard(submission)

        self._batch_workers.follow_request(group.view)
        fail_tasks = functools.partial(batch.set_error, indices)
        submissions = self._submissions.setdefault(batch, set())
        submission = self._queue.submit(
            group, calls, receive_outcomes, fail_tasks, self._file_view.notify, batch.source
        )
        submissions.add(submission)

    async def _review_outcomes(
        self,
        batch: Batch,
        indices: list[int],
        calls: list[Call],
        doubtful: dict[int, Failed | Volatile],
        submission_time: float,
    ) -> None:
        """Apply the `doubtful` outcomes that stand, and execute the other tasks on other workers."""
        outcomes, repeated = await self._sick_workers.review_outcomes(
            batch, indices, doubtful, submission_time
        )
        self._apply_outcomes(batch, indices, calls, outcomes, submission_time)
        if repeated:
            await self._enqueue_misses(
                {batch: {indices[item]: tuple(calls[item].rejected_variants) for item in repeated}}
            )

    def _apply_outcomes(
        self, batch: Batch, indices: list[int], calls: list[Call], outcomes: Outcomes, submission_time: float
    ) -> None:
        if outcomes.volatile or outcomes.failed:  # They may have written in place.
            self._file_view.files.invalidate_all()
        finished_indices, results, forced_indices = [], [], []
        for saved in outcomes.saved:
            entry = saved.entries[0]
            own_time = submission_time if saved.executed and not saved.is_merged else 0.0
            if batch.discard_results and not own_time:  # The attempt may have begun before the forced cell.
                forced_indices.append(indices[saved.index])
            elif entry.variant or entry.effects or entry.flags or entry.tasks:
                # A flagged entry stays, and may still match, if the new execution has another variant.
                entries = [item for item in saved.entries if not item.flags & DIGEST_ONLY] or saved.entries
                self._candidates.append(
                    Candidate(
                        batch, indices[saved.index], entries, saved.executed, own_time, worker=saved.worker
                    )
                )
            else:
                batch.executed_count += saved.executed
                finished_indices.append(indices[saved.index])
                results.append(entry.result)
        if forced_indices:
            parts = [(batch, forced_indices)]
            self._background.start_producer(self.resolve_tasks(parts), parts)
        for volatile in outcomes.volatile:
            index = indices[volatile.index]
            batch.volatile_reasons[index] = volatile.reasons
            batch.updated_files += volatile.updated_files
            batch.volatile_observations += volatile.read_files
            batch.subtrees.add(volatile.entry.tasks)
            if volatile.entry.effects or volatile.searches:
                entry = msgspec.structs.replace(volatile.entry, flags=0)
                if batch.definition.group.view.sandbox:  # Its observations are not of the real files.
                    entry = msgspec.structs.replace(entry, observations=b"")
                self._candidates.append(
                    Candidate(
                        batch,
                        index,
                        [entry],
                        True,
                        submission_time,
                        volatile.has_modified_in_place,
                        searches=volatile.searches,
                    )
                )
            else:
                batch.executed_count += 1
                finished_indices.append(index)
                results.append(volatile.entry.result)
        batch.set_results(finished_indices, results)
        if failures := {indices[item.index]: item.failure for item in outcomes.failed}:
            misses = {
                indices[item.index]: tuple(calls[item.index].rejected_variants) for item in outcomes.failed
            }
            self._repeat_abandoned(batch, failures, misses)
        for index, failure in failures.items():
            if batch.results[index] is not None:
                continue
            if self._handover:
                self._handover.report_failure(batch, index)
            deferred = self._failure_context.defer_failure(batch, index, failure)
            if not batch.is_logged:
                self.unlogged_failures.setdefault(batch.sequence_number, []).append(deferred)
            batch.set_error([index], deferred)
        if outcomes.input_missing:
            blocked = [indices[item.index] for item in outcomes.input_missing]
            digests = {digest for item in outcomes.input_missing for digest in item.digests}
            error = ContentMissingError(f"The store lacks an input of a {batch.name} task", tuple(digests))
            recovery = self._recover_inputs(batch, blocked, error, submission_time)
            self._background.start_producer(recovery, [(batch, blocked)])
        self._start_matching()

    async def _recover_inputs(
        self, batch: Batch, indices: list[int], error: ContentMissingError, submission_time: float
    ) -> None:
        if batch.has_legacy_fingerprints and not (
            indices := await self._offer_legacy_results(batch, indices, lacks_arguments=True)
        ):
            return
        self._definitions.clear()  # The next submit uploads its function again.
        if not all([_count_retry(batch, index) for index in indices]):  # noqa: C419
            raise error
        await self._store.contents.put_trees(batch.trees)
        uploaded = {tree.nodes[-1].digest for tree in batch.trees}
        if lost := tuple(digest for digest in error.digests if digest not in uploaded):
            await self._lineage.recover_inputs(ContentMissingError(str(error), lost), submission_time)
        await self._enqueue_misses({batch: dict.fromkeys(indices, ())})

    def _start_matching(self) -> None:
        if not self._candidates or self._is_matching:
            return
        if self._matching_timer:
            if _can_delay_matching(self._candidates):
                return
            self._matching_timer.cancel()
        self._matching_timer = self._store.loop.call_later(MATCHING_INTERVAL, self._end_matching_interval)
        self._is_matching = True
        candidates, self._candidates = self._candidates, []
        affected = ((candidate.batch, [candidate.index]) for candidate in candidates)
        self._background.start_producer(self._match_candidates(candidates), affected)

    def _end_matching_interval(self) -> None:
        self._matching_timer = None
        self._start_matching()

    async def _match_candidates(self, candidates: list[Candidate]) -> None:
        try:
            await asyncio.wrap_future(
                self._matching_thread.submit(match_candidates, candidates, self._file_view)
            )
        finally:
            self._is_matching = False
            self._start_matching()
        self._publication_count += sum(bool(item.effects and item.effects.files) for item in candidates)
        misses: Misses = {}
        hits: dict[Batch, dict[int, bytes]] = {}
        lost_entries = []
        shared_samples: dict[Batch, list[int]] = {}
        mismatches: list[Candidate] = []
        for candidate in candidates:
            batch, index, match = candidate.batch, candidate.index, candidate.match
            if match and (missed := candidate.missed_inputs):
                batch.set_error(
                    [index], AbsentInputError(min(missed.values()), min(missed, key=missed.__getitem__))
                )
            elif match and not match.flags & DIGEST_ONLY:
                batch.variants[index] = match.variant
                batch.subtrees.add(match.tasks)
                batch.executed_count += candidate.is_executed
                batch.observations.update(candidate.observations)
                is_random = bool(match.flags & NONDETERMINISTIC)
                if batch.samples and not batch.samples.accept_result(index, is_random, candidate.effects):
                    shared_samples.setdefault(batch, []).append(index)
                    continue
                if is_random:
                    self._random_notices.add_task(batch.name, batch.fingerprints[index])
                if candidate.effects:
                    batch.effects[index] = candidate.effects
                    batch.file_effects[index] = hash_parts(match.effects)
                    self._task_output.add_output(batch, index)
                hits.setdefault(batch, {})[index] = match.result
            elif candidate.is_executed and await self._repeat_unreadable(candidate):
                continue
            elif candidate.conflicting_path:
                self._background.start_producer(self._repeat_conflicting(candidate), [(batch, [index])])
            elif (candidate.is_executed or candidate.lost_entry) and not _count_retry(batch, index):
                batch.set_error([index], await asyncio.to_thread(self._describe_mismatch, candidate))
            else:
                if candidate.lost_entry:
                    lost_entries.append((_TASK_PREFIX + batch.fingerprints[index], candidate.lost_entry))
                elif candidate.is_executed:
                    batch.require_versions(find_required_versions(candidate.changes))
                    mismatches.append(candidate)
                if len(batch.changed_observations) < MAX_EXPLAINED_CHANGES:
                    batch.changed_observations += candidate.changes[:1]
                misses.setdefault(batch, {})[index] = tuple(candidate.rejected_variants)
        _record_written_files(candidates)
        for batch, results in hits.items():
            batch.set_results(list(results), list(results.values()))
        for part in shared_samples.items():
            self._background.start_producer(self._separate_samples(*part), [part])
        await flag_entries(self._store.client, lost_entries)
        await self._sick_workers.record_mismatches(mismatches)
        await self._enqueue_misses(misses)

    async def _repeat_conflicting(self, candidate: Candidate) -> None:
        """Execute again a task whose files cannot be published, because `conflicting_path` has changed.

        Of the tasks that rewrite one file at the same time, one succeeds. After its second conflict, a task
        therefore waits for the others that have had two. An attempt counts as a retry only if no other task
        was published meanwhile.
        """
        batch, index = candidate.batch, candidate.index
        conflict_count, publication_count = self._conflicts.get((batch.sequence_number, index), (0, -1))
        self._conflicts[batch.sequence_number, index] = conflict_count + 1, self._publication_count
        is_exhausted = publication_count == self._publication_count and not _count_retry(batch, index)
        if is_exhausted and candidate.changes and index not in batch.volatile_reasons:
            raise await asyncio.to_thread(self._describe_mismatch, candidate)
        if is_exhausted or candidate.has_modified_in_place:
            raise TaskError(
                f"The files of task {batch.name} were not published, because another process changed "
                f"{format_subject(candidate.conflicting_path)} while it ran"
            )
        batch.volatile_reasons.pop(index, None)
        if candidate.has_type_conflict:
            self._abandoned.require_execution(batch, index)
        misses: Misses = {batch: {index: tuple(candidate.rejected_variants)}}
        if conflict_count != 1:
            await self._enqueue_misses(misses)
            return
        async with self._conflict_lock:
            if batch.results[index] is None:
                finished = asyncio.Event()
                batch.index_listeners.setdefault(index, []).append(finished.set)
                await self._enqueue_misses(misses)
                await finished.wait()

    async def _separate_samples(self, batch: Batch, indices: list[int]) -> None:
        assert batch.samples is not None
        await batch.samples.rank_calls(indices)
        await self.resolve_tasks([(batch, indices)])

    async def _repeat_unreadable(self, candidate: Candidate) -> bool:
        """If the worker's account explains the `changes`, submit the task under the user's own account."""
        batch, view = candidate.batch, candidate.batch.definition.group.view
        is_last = batch.retry_counts[candidate.index] + 1 >= MAX_RETRY_COUNT
        if not (path := await asyncio.to_thread(find_account_mismatch, candidate.changes, view, is_last)):
            return False
        message = (
            f"Task {batch.name} used {path}, to which the workers' account has other access than yours. "
            + ACCOUNT_REMEDY
        )
        failures = {candidate.index: Failure(message, needs_own_account=True)}
        self._repeat_abandoned(batch, failures, {candidate.index: tuple(candidate.rejected_variants)})
        return not failures

    def _describe_mismatch(self, candidate: Candidate) -> Exception:
        name = candidate.batch.name
        if not candidate.changes:
            return ContentMissingError(
                f"The store keeps losing the files or inputs that a {name} task recorded"
            )
        change = candidate.changes[0]
        description = self._file_view.create_validator(candidate.batch.definition.group.view).describe_change(
            change
        )
        return InputMismatchError(
            f"The worker that ran {name} and this client see different inputs ({description}; "
            f"{candidate.worker or 'the worker'} saw state {change.state.hex()[:12]}). "
            "Mount the same data on both, or pass it as recell.File(path)"
        )


def _can_delay_matching(candidates: list[Candidate]) -> bool:
    """Return whether `candidates` are few, and none of them is among the last results of its batch."""
    min_pending_count = len(candidates) + MIN_DELAYING_TASK_COUNT
    return len(candidates) < MAX_DELAYED_CANDIDATE_COUNT and all(
        candidate.batch.pending_count >= min_pending_count for candidate in candidates
    )


def _record_written_files(candidates: list[Candidate]) -> None:
    """None of `candidates` waited for another, so all their reads may precede all their writes."""
    # The tasks of a map usually share one record of observations.
    for candidate in {
        (item.batch, id(item.observations)): item for item in candidates if item.match
    }.values():
        if files := candidate.batch.written_files:
            files.add_task_reads(candidate.observations, candidate.batch.definition.group.view)
    for candidate in candidates:
        if candidate.effects and (files := candidate.batch.written_files):
            files.add_task_writes(candidate.effects.files, candidate.batch.definition.group.view)


def _is_worth_early_upload(batch: Batch) -> bool:
    """An executing cell usually has new tasks, and a small upload then shares their lookup's round trip."""
    if batch.upload or not batch.is_logged or len(batch.trees) > MAX_EARLY_TREE_COUNT:
        return False
    return sum(get_size(tree.content) for tree in batch.trees) <= MAX_EARLY_UPLOAD_SIZE


def _count_retry(batch: Batch, index: int) -> bool:
    """Record a retry and return whether it is allowed."""
    batch.retry_counts[index] += 1
    return batch.retry_counts[index] < (
        MAX_TRANSIENT_RETRY_COUNT if batch.uses_transient_values else MAX_RETRY_COUNT
    )
