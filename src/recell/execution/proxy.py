"""What a queue does at other store nodes when it schedules tasks whose keys they own.

A map is divided among the queues by fingerprint, and again by the worker that caches each input. With 32
queues and 1,000 workers that leaves one task per lease, and a dozen messages for a task that computes for
less time than one message takes. A client therefore sends thousands of such calls to a single queue, their
proxy. It gives each worker all its tasks in one lease, receives their small results with the report, and
forwards the reports of many workers together (journal/proxy-queues.md).

The primaries still decide every result. So that equal calls merge too, a proxy reserves each task at its
primary, where it then counts as claimed. Whatever does not suit a proxy goes to the primaries: a call whose
task is already there, a call that waits too long, and every call and claim of a proxy that is lost. A lost
reservation can only cause duplicate work.
"""

import asyncio
import contextlib
import itertools
from collections import Counter
from collections.abc import Callable, Iterator, Sequence
from typing import Protocol

import msgspec

from recell.cluster.store_client import StoreClient
from recell.cluster.store_messages import measure_blob
from recell.execution import protocol
from recell.execution.protocol import Completion, TaskId, TaskResult, get_task_key
from recell.formats.blob import Blob
from recell.formats.entry import Entry, Key
from recell.rpc.connection import Connection

# A commit costs each store node two requests, eight replica writes and as many fsyncs, whatever its size.
# A report therefore waits for others, until none has arrived for MIN_COMMIT_DELAY. A commit's age is at most
# MAX_COMMIT_DELAY, or MIN_COMMIT_DELAY once it has enough results or bytes for each node to outweigh that
# cost (journal/commit-rounds.md).
MIN_COMMIT_DELAY = 0.25
MAX_COMMIT_DELAY = 1.5
FULL_RESULT_COUNT_PER_NODE = 128
FULL_SIZE_PER_NODE = 2**20
# Seconds between the checks for reservations to end, and between two renewals at one primary.
RESERVATION_CHECK_INTERVAL = 0.4
RENEWAL_INTERVAL = 0.7


class LocalIndex(Protocol):
    """The partitions that this node leads. `client` reaches the others."""

    client: StoreClient

    def is_primary(self, name: bytes) -> bool: ...

    async def lookup(self, keys: Sequence[Key], gc_epoch: int) -> list[list[Entry]]: ...

    async def publish(self, items: Sequence[tuple[Key, Entry]], gc_epoch: int) -> list[list[Entry]]: ...


async def publish_results(index: LocalIndex, results: list[TaskResult], gc_epoch: int) -> list[list[Entry]]:
    items = [(get_task_key(result.task_id), result.entry) for result in results]
    return await index.publish(items, gc_epoch) if items else []


class _Commit(msgspec.Struct):
    """`timer` sets `is_due`, and is replaced with each report."""

    task: asyncio.Task[list[list[Entry]]]
    start_time: float
    is_due: asyncio.Event
    timer: asyncio.Handle
    blob_size: int = 0
    blobs: list[Blob] = []
    results: list[TaskResult] = []


class _Reservations(msgspec.Struct):
    """Those at one primary. Every RESERVE and END_RESERVATIONS renews them all."""

    task_ids: dict[TaskId, int] = {}
    """The number of the latest RESERVE of each task."""
    request_count: int = 0
    renewal_time: float = 0.0


class Proxy:
    """It keeps the reservation of each task that `is_scheduling`, and adds its metrics to `counters`."""

    def __init__(
        self, index: LocalIndex, is_scheduling: Callable[[TaskId], bool], counters: Counter[str]
    ) -> None:
        self._is_scheduling = is_scheduling
        self._counters = counters
        self._index = index
        self._client = index.client
        self._reservations: dict[Connection, _Reservations] = {}
        self._open_commits: dict[int, _Commit] = {}  # By GC epoch.
        self._write_start_times: list[float] = []  # Of the commits that wait for store nodes, oldest first.

    async def reserve_tasks(self, task_ids: list[TaskId], gc_epoch: int) -> protocol.ReserveResponse:
        conflicting_ids: list[TaskId] = []

        async def send_batch(address: str, batch: list[TaskId]) -> list[list[Entry]]:
            if self._index.is_primary(get_task_key(batch[0])):
                return await self._index.lookup(list(map(get_task_key, batch)), gc_epoch)
            connection = await self._client.connections.get_connection(address)
            reservations = self._reservations.setdefault(connection, _Reservations())
            reservations.request_count += 1
            reservations.task_ids.update(dict.fromkeys(batch, reservations.request_count))
            reservations.renewal_time = asyncio.get_running_loop().time()
            response = await connection.call(protocol.RESERVE, protocol.ReserveRequest(gc_epoch, batch))
            conflicting_ids.extend(response.conflicting_ids)
            return response.entry_lists

        keys = list(map(get_task_key, task_ids))
        with self._measure_round("reservation"):
            entry_lists = await self._client.route_items(keys, task_ids, send_batch)
        return protocol.ReserveResponse(entry_lists, conflicting_ids)

    async def renew_reservations(self) -> None:
        """Run until cancelled."""
        while True:
            await asyncio.sleep(RESERVATION_CHECK_INTERVAL)
            self.end_reservations()

    def end_reservations(self) -> None:
        """End the reservations that are no longer needed, and renew the others if that is due."""
        now = asyncio.get_running_loop().time()
        for connection, reservations in list(self._reservations.items()):
            task_ids = reservations.task_ids
            ended_ids = list(itertools.filterfalse(self._is_scheduling, task_ids))
            if ended_ids or (task_ids and now - reservations.renewal_time >= RENEWAL_INTERVAL):
                connection.notify(protocol.END_RESERVATIONS, ended_ids)
                reservations.renewal_time = now
            for task_id in ended_ids:
                del task_ids[task_id]
            if not task_ids:
                del self._reservations[connection]

    async def commit_completion(self, completion: Completion, is_urgent: bool) -> list[list[Entry]]:
        """Store the blobs of `completion`, then publish its results, and return their committed entries."""
        loop = asyncio.get_running_loop()
        if (gc_epoch := completion.gc_epoch) not in self._open_commits:
            task, is_due = asyncio.create_task(self._run_commit(gc_epoch)), asyncio.Event()
            timer = loop.call_later(MIN_COMMIT_DELAY, is_due.set)
            self._open_commits[gc_epoch] = _Commit(task, loop.time(), is_due, timer)
        commit = self._open_commits[gc_epoch]
        if is_urgent:
            commit.is_due.set()
        start = len(commit.results)
        commit.blobs.extend(completion.blobs)
        commit.results.extend(completion.results)
        commit.blob_size += sum(map(measure_blob, completion.blobs))
        deadline = commit.start_time + (MIN_COMMIT_DELAY if self._is_full(commit) else MAX_COMMIT_DELAY)
        commit.timer.cancel()
        commit.timer = loop.call_at(min(loop.time() + MIN_COMMIT_DELAY, deadline), commit.is_due.set)
        return (await commit.task)[start : start + len(completion.results)]

    def get_commit_age(self) -> float:
        """Return the seconds for which the oldest unfinished commit has waited for store nodes."""
        now = asyncio.get_running_loop().time()
        return now - min(self._write_start_times, default=now)

    def _is_full(self, commit: _Commit) -> bool:
        node_count = len(self._client.routes.addresses)
        return (
            len(commit.results) >= FULL_RESULT_COUNT_PER_NODE * node_count
            or commit.blob_size >= FULL_SIZE_PER_NODE * node_count
        )

    async def _run_commit(self, gc_epoch: int) -> list[list[Entry]]:
        async def send_batch(address: str, batch: list[TaskResult]) -> list[list[Entry]]:
            if self._index.is_primary(get_task_key(batch[0].task_id)):
                return await publish_results(self._index, batch, gc_epoch)
            completion = Completion(b"", gc_epoch, results=batch)
            connection = await self._client.connections.get_connection(address)
            reservations = self._reservations.get(connection) or _Reservations()
            request_count = reservations.request_count
            entry_lists = await connection.call(protocol.FORWARD_COMPLETION, completion)
            # The primary has ended these reservations, unless a later request has made them again.
            for result in itertools.compress(batch, entry_lists):
                if reservations.task_ids.get(result.task_id, 0) <= request_count:
                    reservations.task_ids.pop(result.task_id, None)
            return entry_lists

        commit = self._open_commits[gc_epoch]
        with self._measure_round("delay"):
            await commit.is_due.wait()
        commit.timer.cancel()
        del self._open_commits[gc_epoch]
        self._write_start_times.append(start_time := asyncio.get_running_loop().time())
        try:
            with self._measure_round("blob"):
                await self._client.put_blobs(commit.blobs, gc_epoch)
            keys = [get_task_key(item.task_id) for item in commit.results]
            with self._measure_round("entry"):
                return await self._client.route_items(keys, commit.results, send_batch)
        finally:
            self._write_start_times.remove(start_time)

    @contextlib.contextmanager
    def _measure_round(self, name: str) -> Iterator[None]:
        get_time = asyncio.get_running_loop().time
        start_time = get_time()
        yield
        self._counters[f"proxy_{name}_rounds_total"] += 1
        self._counters[f"proxy_{name}_milliseconds_total"] += round(1000 * (get_time() - start_time))
