"""Tracks the attempts that change real files, to protect later runs from those of a killed run.

A run in the same directory waits for them. For all other runs, their open files are listed and marked.
"""

import asyncio
import itertools
from collections.abc import Callable

from recell.cluster.concurrency import run_concurrently
from recell.execution.protocol import TaskId
from recell.execution.worker.attempts import AttemptRecord, AttemptState
from recell.execution.worker.claims import Claims
from recell.execution.worker.orphan_marks import OrphanMarks, describe_written_files, list_written_files
from recell.formats.trace import AbandonedWriter

MARK_INTERVAL = 0.5


class Writers:
    """`directories` has the `View.directory` of each such attempt. `on_addition` tells the queues."""

    def __init__(self, claims: Claims, node_id: str, on_addition: Callable[[], None]) -> None:
        self.directories: frozenset[str] = frozenset()
        self._claims = claims
        self._node_id = node_id
        self._on_addition = on_addition
        self._writers: dict[AttemptRecord, tuple[TaskId, str, int]] = {}
        self._marked: dict[AttemptRecord, int] = {}  # With their process ids.
        self._superseded: set[AttemptRecord] = set()  # A run in another directory has not waited for them.
        self._has_writers = asyncio.Event()

    def add_writer(self, task_id: TaskId, directory: str, process_id: int) -> None:
        if record := self._claims.table.records.get(task_id):
            self._writers[record] = task_id, directory, process_id
            self.directories |= {directory}
            self._has_writers.set()
            self._on_addition()

    def remove_finished(self) -> None:
        """Call this periodically. An announcement per task would cost each queue a message."""
        self._writers = {record: item for record, item in self._writers.items() if self._is_running(record)}
        self._superseded &= self._writers.keys()
        self.directories = frozenset(directory for _, directory, _ in self._writers.values())

    async def list_abandoned(self, directory: str) -> list[AbandonedWriter]:
        """Describe the running writers whose run has ended, to a run in `directory`."""
        writers = []
        for record, (_, writer_directory, process_id) in await self._select_abandoned():
            description = f"{record.group_name} (process {process_id} on {self._node_id})"
            if writer_directory == directory:
                writers.append(AbandonedWriter(description))
            elif record in self._marked or not self._claims.is_failing_over(record):
                self._superseded.add(record)
                files = await asyncio.to_thread(describe_written_files, process_id, description)
                writers.append(AbandonedWriter(description, files))
        return writers

    async def authorize_append(self, task_id: TaskId) -> bool:
        """Revoke `task_id` if a later run may have rewritten a file that it has closed and now reopens.

        Only a superseded attempt asks its queue, so the tasks of living runs continue in a store outage.
        """
        if (record := self._claims.table.records.get(task_id)) in self._superseded:
            if await self._claims.has_run_ended(task_id):
                self._claims.revoke_attempt(task_id)
                return False
            self._superseded -= {record}
        return True

    async def mark_abandoned_files(self) -> None:
        """Until cancelled, mark the files that running writers whose run has ended have open for writing.

        During a failover, a living run looks ended, so only the writers that were marked before it are.
        """
        marks = OrphanMarks()
        try:
            while True:
                if not self._writers:
                    marks.set_marks([])
                    self._has_writers.clear()
                    await self._has_writers.wait()
                await asyncio.sleep(MARK_INTERVAL)
                self._marked = {
                    record: process_id
                    for record, (*_, process_id) in await self._select_abandoned()
                    if record in self._marked or not self._claims.is_failing_over(record)
                }
                process_ids = list(self._marked.values())
                marks.set_marks(
                    await asyncio.to_thread(list_written_files, process_ids) if process_ids else []
                )
        finally:
            marks.set_marks([])

    async def _select_abandoned(self) -> list[tuple[AttemptRecord, tuple[TaskId, str, int]]]:
        running = [(key, item) for key, item in self._writers.items() if self._is_running(key)]
        are_abandoned = await run_concurrently(self._claims.has_run_ended(item[0]) for _, item in running)
        return list(itertools.compress(running, are_abandoned))

    def _is_running(self, record: AttemptRecord) -> bool:
        is_held = self._claims.table.records.get(self._writers[record][0]) is record
        return is_held and record.state not in (AttemptState.FOLLOWING, AttemptState.REPORTING)
