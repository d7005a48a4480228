"""Turns the records of finished tasks into stored contents and reported attempts."""

import asyncio
import contextlib
import itertools
import time
from collections.abc import Awaitable, Callable

import msgspec

from recell.execution.child.channel import TaskDetails, TaskRecord
from recell.execution.child.device_errors import find_device_errors
from recell.execution.force_markers import make_force_marker
from recell.execution.messages import Failure, TaskGroup
from recell.execution.protocol import (
    Attempt,
    MissingInput,
    TaskFailure,
    TaskId,
    TaskResult,
    VolatileResult,
    get_task_key,
)
from recell.execution.worker.abandonment import find_abandonment
from recell.execution.worker.claims import Claims
from recell.execution.worker.ignored_paths import compare_ignored_paths
from recell.execution.worker.store_access import StoreAccess
from recell.formats.blob import Blob, decode_blob, encode_blob
from recell.formats.content import NO_CONTENT, Content, Payload, get_digest, is_stored
from recell.formats.digest import Buffer
from recell.formats.entry import USES_IMPORT, Entry, make_alternate_variant
from recell.formats.merkle import build_tree
from recell.formats.records import encode_record
from recell.formats.thread_pool import BestEffortThreadPool
from recell.formats.trace import (
    DATA_KINDS,
    EffectKind,
    Effects,
    Observation,
    ObservationKind,
    UpdatedFile,
    compute_variant,
    encode_effects,
)
from recell.formats.volatility import VolatileReason
from recell.tracing.environment.job_exports import observe_job_exports
from recell.tracing.files.states import get_probe_state, get_status
from recell.tracing.locations.paths import PathMapper
from recell.tracing.observations.assumptions import select_searches
from recell.tracing.observations.failed_requests import list_failed_requests
from recell.tracing.observations.resolution import resolve_trace
from recell.tracing.observations.sealed_urls import seal_urls
from recell.tracing.outputs.accounts import is_foreign
from recell.tracing.outputs.destinations import select_preconditions
from recell.tracing.outputs.effects import BatchedFiles, discard_staged, save_effects
from recell.tracing.outputs.handoff import offer_file, remove_entries
from recell.tracing.outputs.private_files import find_credential_file
from recell.tracing.recording.access_log import AccessLog, Write

OFFER_LIFETIME = 300.0
MAX_READ_PATH_COUNT = 4
UNCACHED_REASON = VolatileReason("has cache=False")
# The state of an input whose version is unknown. No file has it.
_CHANGED_STATE = b"changed"


class _Offer(msgspec.Struct):
    """A saved file, staged at `source`, that the client can take over instead of downloading it."""

    task_id: TaskId
    source: str
    destination: str
    content: Content


class ResultWriter:
    def __init__(self, store: StoreAccess, claims: Claims, slot_count: int, node_id: str) -> None:
        self._node_id = node_id
        self._claims = claims
        self._store = store
        self._digests = store.digests
        # These threads wait for store calls that use the default executor, so they cannot be part of it.
        # More threads only contend for the GIL, which every file operation releases.
        self._executor = BestEffortThreadPool(slot_count + 1, "result-writer")

    async def store_results(
        self,
        group: TaskGroup,
        records: dict[TaskId, TaskRecord],
        save_blobs: Callable[[list[Blob]], Awaitable[None]],
    ) -> list[Attempt]:
        """Return the attempts to report. The blobs that they need are durable, or passed to `save_blobs`."""
        attempts: list[Attempt] = []
        detailed: dict[TaskId, TaskDetails] = {}
        for task_id, record in records.items():
            if record.frames:
                record.result = _attach_payload(record, Payload(record.frames))
            if record.details is None and group.cache:
                entry = Entry(b"", record.result, NO_CONTENT, NO_CONTENT, record.duration, record.flags)
                attempts.append(TaskResult(task_id, entry))
            else:
                detailed[task_id] = record.details or TaskDetails()
        offers: list[_Offer] = []
        files = BatchedFiles(self._store, self._store.put_trees)
        file_blobs: list[Blob] = []

        def resolve_attempts() -> None:
            mapper = PathMapper(group.view)
            for task_id, details in detailed.items():
                attempts.append(
                    self._resolve_attempt(group, task_id, records[task_id], details, offers, files, mapper)
                )
            # The last small files share the round trip and the fsync of the results.
            file_blobs.extend(encode_blob(node) for tree in files.take_trees() for node in tree.nodes)

        loop = asyncio.get_running_loop()
        try:
            if detailed:
                lease_age = sum(record.duration for record in records.values())
                await compare_ignored_paths(
                    self._store.client, self._node_id, group.name, detailed.values(), lease_age
                )
                # `resolve_trace` would wait too, but would occupy a thread.
                recheck_time = max(item.log.recheck_time if item.log else 0.0 for item in detailed.values())
                if recheck_time:
                    await asyncio.sleep(recheck_time - time.monotonic())
                await loop.run_in_executor(self._executor, resolve_attempts)
            if blobs := [blob for record in records.values() for blob in record.blobs] + file_blobs:
                await save_blobs(blobs)
            if group.force_id:
                await self._store.client.publish(
                    [
                        make_force_marker(group.force_id, get_task_key(item.task_id), item.entry)
                        for item in attempts
                        if isinstance(item, TaskResult)
                    ]
                )
            if offers:
                await loop.run_in_executor(self._executor, self._offer_files, offers)
        finally:
            if logs := [item.log for item in detailed.values() if item.log and item.log.staged_paths]:
                await loop.run_in_executor(self._executor, list, map(discard_staged, logs))
        return attempts

    def _resolve_attempt(
        self,
        group: TaskGroup,
        task_id: TaskId,
        record: TaskRecord,
        details: TaskDetails,
        offers: list[_Offer],
        files: BatchedFiles,
        mapper: PathMapper,
    ) -> Attempt:
        has_modified_in_place = details.has_nested_changes or bool(
            details.log and details.log.modified_in_place
        )
        if details.missing_digests:
            return MissingInput(task_id, details.missing_digests)
        trace = resolve_trace(
            None if details.failure else details.log, group.view, self._digests, _get_outputs(record), mapper
        )
        prologue_inputs, prologue_reasons = observe_job_exports(
            details.log, itertools.chain(trace.observations, details.observations), group.view
        )
        reasons = [
            *trace.volatile_reasons,
            *prologue_reasons,
            *find_device_errors(list(filter(None, map(mapper.to_path, trace.changed_inputs)))),
            *details.volatile_reasons,
            *([] if group.cache else [UNCACHED_REASON]),
        ]
        is_saved = not (details.failure or reasons)
        if abandonment := find_abandonment(group, details.log, is_saved, has_modified_in_place):
            return TaskFailure(task_id, abandonment, can_retry=False)
        own_inputs = details.log.inputs if details.failure and details.log else trace.observations
        searches = []
        if group.view.namespace:
            failed_requests = list_failed_requests(details.log or AccessLog())
            searches = select_searches([*own_inputs, *details.observations, *failed_requests])
        if details.failure is not None:
            failure = msgspec.structs.replace(
                details.failure,
                stdout=details.stdout,
                stderr=details.stderr,
                task_tree=details.task_tree,
                searches=tuple(searches),
                read_paths=_list_read_paths(details.log),
                found_files=_probe_found_files(details.log, mapper),
                has_modified_in_place=has_modified_in_place,
                may_have_external_effect=bool(
                    details.volatile_reasons
                    or (details.log and (details.log.connections or details.log.volatile_reasons))
                ),
            )
            return TaskFailure(task_id, failure, can_retry=not has_modified_in_place)
        if reasons and details.log and not group.view.sandbox:
            trace.writes = _select_staged_writes(trace.writes, details.log)
        if path := find_credential_file(trace, details.observations, group.view, mapper):
            message = (
                f"Task {group.name} wrote {path}, a hidden file in the home directory, which may hold a "
                "credential and is not saved. Write it in a cell, add it to RECELL_IGNORE_PATHS so that "
                "the task writes it directly, or add its directory to RECELL_DATA_ROOTS if it is an output"
            )
            failure = Failure(message, has_modified_in_place=has_modified_in_place)
            return TaskFailure(task_id, failure, can_retry=False)
        try:
            written = save_effects(trace.writes, files)
        except OSError as error:
            return TaskFailure(task_id, Failure(f"Cannot save a file that task {group.name} wrote: {error}"))
        inputs = {*trace.observations, *details.observations, *prologue_inputs}
        observations = all_inputs = sorted(seal_urls(inputs, inputs, group.view, bool(trace.changed_inputs)))
        effects = Effects([*details.effects, *written], details.stdout, details.stderr)
        if details.log and not reasons:
            effects.shared_subjects = sorted(map(mapper.to_subject, details.log.transient_paths))
        if reasons and not group.view.sandbox:
            # The files of nested tasks are in place, and may have been updated since.
            effects.files = written
            changes = [
                Observation(ObservationKind.FILE, item, _CHANGED_STATE) for item in trace.changed_inputs
            ]
            observations = select_preconditions([*trace.observations, *changes], written)
        variant = compute_variant(observations)
        if details.task_tree and variant in self._claims.get_rejected_variants(task_id):
            # The rejected entry stays, because it may be right in another namespace.
            variant = make_alternate_variant(variant, details.task_tree)
        entry = Entry(
            variant,
            record.result,
            _attach_payload(record, encode_record(observations)) if observations else NO_CONTENT,
            _attach_payload(record, encode_effects(effects)) if effects != Effects() else NO_CONTENT,
            record.duration,
            record.flags | (USES_IMPORT if details.task_tree and group.view.namespace else 0),
            details.task_tree,
        )
        if written and not is_foreign(group.view.account) and not group.view.sandbox:
            offers += [
                _Offer(task_id, write.source, mapper.require_path(write.path), effect.content)
                for write, effect in zip(trace.writes, written, strict=True)
                if write.kind is EffectKind.WRITE
            ]
        if reasons:
            log = details.log or AccessLog()
            updated_files = details.updated_files + [
                UpdatedFile(
                    mapper.to_subject(path),
                    log.versions_before_update.get(path, (b"",))[0],
                    path in log.updatable_inputs,
                )
                for path in set(log.modified_in_place).intersection(log.opened_for_update)
            ]
            read_files = [item for item in all_inputs if item.kind in DATA_KINDS]
            return VolatileResult(
                task_id, entry, reasons, has_modified_in_place, updated_files, searches, read_files=read_files
            )
        return TaskResult(task_id, entry)

    def _offer_files(self, offers: list[_Offer]) -> None:
        paths_by_task: dict[TaskId, list[str]] = {}
        parents: dict[str, tuple[str, int]] = {}
        for offer in offers:
            with contextlib.suppress(OSError):  # The client downloads the file, and reports its own errors.
                if path := offer_file(offer.source, offer.destination, get_digest(offer.content), parents):
                    paths_by_task.setdefault(offer.task_id, []).append(path)
        # A client that no longer waits would neither take these files nor delete them.
        awaited = self._store.run(self._claims.select_awaited(list(paths_by_task)))
        remove_entries(path for task_id in paths_by_task.keys() - awaited for path in paths_by_task[task_id])
        # Neither would one that is killed from now on, or that sees another file system at these paths.
        if paths := [path for task_id in awaited for path in paths_by_task[task_id]]:
            loop = self._store.loop
            loop.call_soon_threadsafe(
                loop.call_later, OFFER_LIFETIME, self._executor.submit, remove_entries, paths
            )


def _list_read_paths(log: AccessLog | None) -> tuple[str, ...]:
    paths = (item.subject for item in (log.inputs if log else ()) if item.kind is ObservationKind.FILE)
    return tuple(sorted(paths)[:MAX_READ_PATH_COUNT])


def _probe_found_files(log: AccessLog | None, mapper: PathMapper) -> tuple[Observation, ...]:
    """Hashing them would delay the report of the failure."""
    kinds = (ObservationKind.FILE, ObservationKind.PROBE)
    paths = sorted({item.subject for item in (log.inputs if log else ()) if item.kind in kinds})
    states = ((path, get_probe_state(get_status(path))) for path in paths)
    return tuple(
        Observation(ObservationKind.PROBE, mapper.to_subject(path), state) for path, state in states if state
    )


def _select_staged_writes(writes: list[Write], log: AccessLog) -> list[Write]:
    """Omit the `writes` that have taken effect. Publishing them again would undo later changes."""
    return [
        write
        for write in ([] if log.is_unstaged else writes)
        if write.kind is not EffectKind.WRITE
        or (log.staging_directory and write.source.startswith(log.staging_directory))
    ]


def _get_outputs(record: TaskRecord) -> list[Buffer] | None:
    """Return the serialized result, or None if it was streamed."""
    if is_stored(record.result):
        return [decode_blob(blob).body for blob in record.blobs] or None
    return [record.result]


def _attach_payload(record: TaskRecord, payload: Payload) -> Content:
    tree = build_tree(payload)
    record.blobs += map(encode_blob, tree.nodes)
    return tree.content
