"""Sums, at a store node, the measurements of the tasks that its queue has scheduled."""

import asyncio
import os
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import msgspec

from recell.execution.messages import CallSource
from recell.execution.profiling import messages
from recell.execution.profiling.calls import describe_call
from recell.execution.profiling.database import ProfileDatabase, StoredPart
from recell.execution.profiling.records import CellProfile, MeasuredTask, Timeline
from recell.execution.protocol import Completion
from recell.execution.queue.task_queue import TaskQueue
from recell.rpc.connection import Connection
from recell.rpc.handlers import HandlerTable

SAVE_INTERVAL = 5.0
# A part leaves the memory after this many seconds without a task. Later tasks start another part.
IDLE_TIMEOUT = 60.0


class _OpenPart(msgspec.Struct):
    user: str
    profile: CellProfile
    id: bytes = msgspec.field(default_factory=lambda: os.urandom(16))
    is_saved: bool = True


class ProfileService:
    """Keeps the profiles in the file `path`."""

    def __init__(self, path: Path) -> None:
        self._parts: dict[CallSource, _OpenPart] = {}
        self._client_names: dict[Connection, set[str]] = {}
        self._database = ProfileDatabase(path)
        self._thread = ThreadPoolExecutor(1, "profiles")

    def register(self, server: HandlerTable) -> None:
        server.register(messages.LIST_PROFILED_RUNS, self._list_runs)
        server.register(messages.GET_PROFILE, self._get_profile)
        server.register(messages.LIST_ACTIVE_NAMES, self._list_active_names)

    async def run(self) -> None:
        while True:
            await asyncio.sleep(SAVE_INTERVAL)
            await self._save_parts()
            min_time = time.time() - IDLE_TIMEOUT
            self._parts = {
                source: part
                for source, part in self._parts.items()
                if not part.is_saved or part.profile.timeline.end_time > min_time
            }

    def close(self) -> None:
        if parts := self._encode_unsaved_parts():
            self._thread.submit(self._database.save_parts, parts)
        self._thread.submit(self._database.close)
        self._thread.shutdown()

    def add_client(self, client: Connection, source: CallSource) -> None:
        if client not in self._client_names:
            self._client_names[client] = set()
            client.add_close_callback(lambda: self._client_names.pop(client))
        self._client_names.get(client, set()).add(source.name)

    def record_completion(self, completion: Completion, peer: Connection, queue: TaskQueue) -> None:
        """Call this while `queue` still has the calls. An attempt for which none waits belongs to no run."""
        if (worker := queue.workers.get(peer)) is None:
            return
        info, clock_offset = worker.info, time.time() - completion.report_time
        failed_ids = {item.task_id for item in completion.failures}
        for task_id, usage in completion.usages.items():
            tasks = queue.table.sets.get(task_id)
            waiter = tasks and (tasks.owner or next(iter(tasks.waiters), None))
            if not (waiter and (source := waiter.batch.source)):
                continue
            group, submission_time = waiter.batch.lane.group, waiter.batch.submission_time
            if (part := self._parts.get(source)) is None:
                profile = CellProfile(source.cell_index, Timeline(submission_time, submission_time))
                part = self._parts[source] = _OpenPart(waiter.batch.lane.charged_user, profile)
            task = MeasuredTask(
                describe_call(group.name, waiter.calls[task_id]),
                info.node_id,
                usage.end_time + clock_offset,
                usage.last_duration,
                usage.cpu_time * (usage.last_duration / usage.duration if usage.duration else 1.0),
                usage.peak_memory,
                task_id in failed_ids,
            )
            core_count = (group.resources and group.resources.cpus) or info.cpus_per_slot
            part.profile.timeline.start_time = min(part.profile.timeline.start_time, submission_time)
            part.profile.add_usage(usage, task, core_count, info.slot_count * info.cpus_per_slot)
            part.is_saved = False

    def _list_active_names(self, request: None, peer: Connection) -> list[str]:
        return sorted(set[str]().union(*self._client_names.values()))

    async def _list_runs(self, name: str, peer: Connection) -> list[messages.ProfiledRun]:
        await self._save_parts()
        return await asyncio.wrap_future(self._thread.submit(self._database.list_runs, name))

    async def _get_profile(self, request: tuple[str, str], peer: Connection) -> list[bytes]:
        await self._save_parts()
        return await asyncio.wrap_future(self._thread.submit(self._database.load_parts, *request))

    async def _save_parts(self) -> None:
        """A part that cannot be saved is lost, unless it gets further tasks."""
        if parts := self._encode_unsaved_parts():
            await asyncio.wrap_future(self._thread.submit(self._database.save_parts, parts))

    def _encode_unsaved_parts(self) -> list[StoredPart]:
        encoded = []
        for source, part in self._parts.items():
            if not part.is_saved:
                part.is_saved = True
                timeline, functions = part.profile.timeline, part.profile.functions.values()
                run = messages.ProfiledRun(
                    source.name,
                    source.run_id,
                    part.user,
                    timeline.start_time,
                    timeline.end_time,
                    sum(item.task_count for item in functions),
                    sum(item.core_time for item in functions),
                )
                encoded.append(StoredPart(run, part.id, msgspec.msgpack.encode(part.profile)))
        return encoded
