"""Turns the records of finished tasks into stored contents and reported attempts."""

import asyncio
import contextlib
import os
from concurrent.futures import ThreadPoolExecutor

import msgspec

from recell.execution.child.channel import TaskDetails, TaskRecord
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
from recell.execution.worker.claims import Claims
from recell.execution.worker.store_access import StoreAccess
from recell.formats.blob import Blob, decode_blob, encode_blob
from recell.formats.content import NO_CONTENT, Content, Payload, is_stored
from recell.formats.digest import Buffer
from recell.formats.entry import Entry
from recell.formats.errors import ContentMissingError
from recell.formats.merkle import StreamTree, build_tree
from recell.formats.records import encode_record, load_records
from recell.formats.trace import (
    Effects,
    FileEffect,
    Observation,
    compute_variant,
    encode_effects,
)
from recell.tracing.access_log import Write
from recell.tracing.effects import discard_staged, install_staged, save_effects
from recell.tracing.file_digests import FileDigests
from recell.tracing.resolution import resolve_trace
from recell.tracing.validation import Validator

MAX_ATTACHED_FILES_SIZE = 8 * 1024 * 1024
UNCACHED_REASON = "has cache=False"


class _StagedResult(msgspec.Struct):
    result: TaskResult
    writes: list[Write]
    effects: list[FileEffect]


class _ReportFiles:
    """Stores written files. Small ones go into `blobs`, to share the round trip and fsync of the results."""

    def __init__(self, store: StoreAccess) -> None:
        self.blobs: list[Blob] = []
        self._store = store
        self._size = 0

    def put_file(self, path: str) -> Content:
        size = os.path.getsize(path)
        if self._size + size > MAX_ATTACHED_FILES_SIZE:
            return self._store.put_file(path)
        self._size += size
        with open(path, "rb") as file:
            tree = StreamTree(file)
            self.blobs += list(map(encode_blob, tree))
        return tree.content


class ResultWriter:
    def __init__(self, store: StoreAccess, claims: Claims, slot_count: int) -> None:
        self._claims = claims
        self._store = store
        self._digests = FileDigests(store)
        # These threads wait for store calls that use the default executor, so they cannot be part of it.
        # More threads only contend for the GIL, which every file operation releases.
        self._executor = ThreadPoolExecutor(slot_count + 1, "result-writer")

    async def store_results(self, group: TaskGroup, records: dict[TaskId, TaskRecord]) -> list[Attempt]:
        """Return the attempts to report, once the blobs of `records` and their written files are durable."""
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
        staged: list[_StagedResult] = []
        files = _ReportFiles(self._store)

        def resolve_attempts() -> None:
            for task_id, details in detailed.items():
                attempts.append(
                    self._resolve_attempt(group, task_id, records[task_id], details, staged, files)
                )

        loop = asyncio.get_running_loop()
        try:
            if detailed:
                await loop.run_in_executor(self._executor, resolve_attempts)
            if blobs := [blob for record in records.values() for blob in record.blobs] + files.blobs:
                await (await self._store.uploader.start_upload(blobs))
            if staged:
                await loop.run_in_executor(self._executor, self._install_winners, group, staged)
        finally:
            if logs := [item.log for item in detailed.values() if item.log and item.log.staging_directory]:
                await loop.run_in_executor(self._executor, list, map(discard_staged, logs))
        return attempts

    def _resolve_attempt(
        self,
        group: TaskGroup,
        task_id: TaskId,
        record: TaskRecord,
        details: TaskDetails,
        staged: list[_StagedResult],
        files: _ReportFiles,
    ) -> Attempt:
        has_modified_in_place = bool(details.log and details.log.modified_in_place)
        if details.missing_digests:
            return MissingInput(task_id, details.missing_digests)
        if details.failure is not None:
            failure = msgspec.structs.replace(
                details.failure,
                stdout=details.stdout,
                stderr=details.stderr,
                has_modified_in_place=has_modified_in_place,
                may_have_external_effect=bool(
                    details.volatile_reasons
                    or (details.log and (details.log.connections or details.log.volatile_reasons))
                ),
            )
            return TaskFailure(task_id, failure, can_retry=not has_modified_in_place)
        trace = resolve_trace(details.log, group.view, self._digests, _get_outputs(record))
        try:
            written = save_effects(trace.writes, files)
        except OSError as error:
            return TaskFailure(task_id, Failure(f"Cannot save a file that task {group.name} wrote: {error}"))
        observations = sorted({*trace.observations, *details.observations})
        effects = Effects([*details.effects, *written], details.stdout, details.stderr)
        entry = Entry(
            compute_variant(observations),
            record.result,
            _attach_payload(record, encode_record(observations)) if observations else NO_CONTENT,
            _attach_payload(record, encode_effects(effects)) if effects != Effects() else NO_CONTENT,
            record.duration,
            record.flags,
        )
        reasons = [
            *trace.volatile_reasons,
            *details.volatile_reasons,
            *([] if group.cache else [UNCACHED_REASON]),
        ]
        if reasons:
            return VolatileResult(task_id, entry, reasons, has_modified_in_place)
        result = TaskResult(task_id, entry)
        if written and trace.can_install_early and not details.effects:
            staged.append(_StagedResult(result, trace.writes, written))
        return result

    def _install_winners(self, group: TaskGroup, staged: list[_StagedResult]) -> None:
        """Move written files into position before any waiter hears of them, so that none downloads them."""
        entry_lists = self._store.publish(
            [(get_task_key(item.result.task_id), item.result.entry) for item in staged]
        )
        # Once its submitter has left, a task's files could overwrite those of a later run.
        awaited = self._store.run(self._claims.select_awaited([item.result.task_id for item in staged]))
        for item, entries in zip(staged, entry_lists, strict=True):
            if item.result.task_id in awaited and self._is_oldest_match(item.result.entry, entries, group):
                # The waiter installs whatever is still missing, and reports its own errors.
                with contextlib.suppress(OSError):
                    install_staged(item.writes, item.effects, group.view, self._store, self._digests)

    def _is_oldest_match(self, entry: Entry, entries: list[Entry], group: TaskGroup) -> bool:
        if entry not in entries:
            return False
        older = [item.observations for item in entries[: entries.index(entry)]]
        validator = Validator(group.view, self._digests)
        with contextlib.suppress(ContentMissingError):
            return all(older) and all(
                map(validator.find_changes, load_records(self._store, older, list[Observation]))
            )
        return False


def _get_outputs(record: TaskRecord) -> list[Buffer] | None:
    """Return the serialized result, or None if it was streamed."""
    if is_stored(record.result):
        return [decode_blob(blob).body for blob in record.blobs] or None
    return [record.result]


def _attach_payload(record: TaskRecord, payload: Payload) -> Content:
    tree = build_tree(payload)
    record.blobs += map(encode_blob, tree.nodes)
    return tree.content
