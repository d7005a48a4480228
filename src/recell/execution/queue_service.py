"""Connects a store node's task queue to the network, the index and the clock."""

import asyncio
import contextlib
import itertools
import random
import time
from collections import Counter
from collections.abc import Awaitable, Callable
from typing import cast

from recell.cluster.key_access import is_valid_proof
from recell.cluster.replication.entry_lists import make_retired_key
from recell.cluster.replication.messages import PEER_ROLES
from recell.execution import protocol
from recell.execution.attachments import AttachmentCache
from recell.execution.blob_tracker import BlobTracker
from recell.execution.cache_updates import CacheUpdateQueue
from recell.execution.files.router import FileRequestRouter
from recell.execution.held_results import HeldResult, HeldResults
from recell.execution.holders import FIND_HOLDERS
from recell.execution.messages import Call
from recell.execution.profiling.service import ProfileService
from recell.execution.proxy import LocalIndex, Proxy, publish_results
from recell.execution.queue.records import Lookup
from recell.execution.queue.shared_modules import SharedModules
from recell.execution.queue.task_queue import MAX_CALL_COUNT, TaskQueue
from recell.execution.transient_directory import TransientDirectory
from recell.execution.worker_queries import WorkerQueries
from recell.formats.batches import split_by_size
from recell.formats.digest import hash_parts
from recell.formats.entry import KEY_SIZE, Entry
from recell.formats.errors import ClusterUnavailableError, RecellError, SessionExpiredError
from recell.rpc.background import BackgroundTasks
from recell.rpc.connection import Connection
from recell.rpc.errors import ProtocolError, encode_error
from recell.rpc.handlers import HandlerTable
from recell.rpc.input_queue import InputQueue

TICK_INTERVAL = 0.1
# A client receives the outcomes of an unfinished batch at most once in this many seconds.
UPDATE_INTERVAL = 0.02
# Seconds by which a client may resubmit its call later than the tasks resubmit their nested calls.
ROOT_CALL_TIMEOUT = 2.0
_TICKS_PER_REPORT = 10


class QueueService:
    """The queue ignores placement: `index` refuses foreign keys, and clients and workers reroute."""

    def __init__(
        self,
        index: LocalIndex,
        generator: random.Random | None = None,
        max_call_count: int = MAX_CALL_COUNT,
        authorities: tuple[str, ...] = (),
        get_revoked_serials: Callable[[], frozenset[str]] = frozenset,
        profiles: ProfileService | None = None,
    ) -> None:
        """`authorities` are the CA certificates against which a KeyProof is checked."""
        self._authorities = authorities
        self._get_revoked_serials = get_revoked_serials
        self._index = index
        self._profiles = profiles
        self._queue = TaskQueue(generator or random.Random(), self._is_home, max_call_count)
        self._proxy = Proxy(index, self._queue.is_scheduling, self._queue.counters)
        self._worker_input = InputQueue()
        self._held_results = HeldResults()
        self._uncommitted_counts: Counter[protocol.GroupId] = Counter()
        self._attachments = AttachmentCache(index.client)
        self._modules = SharedModules(self._queue.workers)
        self._tracker = BlobTracker()
        self._background = BackgroundTasks()
        self._is_flush_scheduled = self._defers_updates = False

    def register(self, server: HandlerTable) -> None:
        FileRequestRouter(self._queue.workers, self._queue.counters, self._worker_input).register(server)
        WorkerQueries(self._queue, self._edit_queue).register(server)
        server.register(protocol.SUBMIT, self._submit_batches)
        server.register(protocol.CANCEL, self._cancel_batches)
        server.register(protocol.CANCEL_CALLS, lambda ids, _: self._edit_queue().cancel_calls(ids))
        server.register(protocol.CANCEL_NESTED, lambda id_, _: self._edit_queue().cancel_nested_calls(id_))
        server.register(protocol.REGISTER_WORKER, self._register_worker)
        server.register(
            protocol.UPDATE_CONDITION, lambda item, peer: self._queue.workers.update_condition(peer, item)
        )
        server.register(protocol.REPORT_JOBS, lambda item, peer: self._edit_queue().record_jobs(peer, item))
        server.register(protocol.HEARTBEAT, lambda _, peer: self._queue.record_heartbeat(peer))
        server.register(protocol.UPDATE_CACHE, CacheUpdateQueue(self._queue.update_cache).add_update)
        server.register(protocol.REPORT_MODULES, lambda names, _: self._modules.add_modules(names))
        server.register(protocol.PULL, self._grant_leases)
        server.register(protocol.OFFER_EXTRA_SLOT, self._grant_extra_lease)
        short_work = self._queue.dispatcher.short_work
        server.register(protocol.REQUIRE_REGULAR_SLOTS, lambda id_, _: short_work.require_regular_slots(id_))
        server.register(protocol.GET_GROUP, self._get_group)
        server.register(protocol.COMPLETE, self._complete_tasks)
        server.register(protocol.RELEASE, lambda ids, peer: self._edit_queue().release_claims(peer, ids))
        server.register(protocol.RECLAIM, lambda ids, peer: self._edit_queue().reclaim_tasks(peer, ids))
        server.register(
            protocol.RESTORE_PARENTS, lambda ids, peer: self._edit_queue().restore_parent_attempts(peer, ids)
        )
        server.register(protocol.SELECT_AWAITED, lambda ids, peer: self._queue.select_awaited(peer, ids))
        server.register(protocol.HAS_WAITER, lambda task_id, _: self._queue.has_waiter(task_id))
        server.register(protocol.REPORT_STALL, lambda item, peer: self._edit_queue().record_stall(peer, item))
        server.register(protocol.REPORT_BLOCKED, lambda item, peer: self._queue.record_blocked(peer, item))
        server.register(protocol.END_RACE, lambda item, peer: self._edit_queue().end_race(peer, item))
        server.register(protocol.HAS_CALL, lambda unique_id, _: self._queue.has_call(unique_id))
        server.register(protocol.SELECT_RUNNING_CALLS, lambda ids, _: self._queue.select_running_calls(ids))
        server.register(FIND_HOLDERS, lambda contents, _: self._queue.caches.find_holders(contents))
        server.register(protocol.RESERVE, self._reserve_tasks, PEER_ROLES)
        server.register(protocol.FORWARD_COMPLETION, self._commit_completion, PEER_ROLES)
        server.register(
            protocol.END_RESERVATIONS, lambda ids, peer: self._edit_queue().end_reservations(peer, ids)
        )
        TransientDirectory().register(server)
        server.register(protocol.FIND_SOURCES, self._find_sources)
        server.register(protocol.GET_QUEUE_STATUS, lambda *_: self.get_status())

    async def run(self) -> None:
        self._background.start_task(self._proxy.renew_reservations())
        try:
            for tick in itertools.count(1):
                await asyncio.sleep(TICK_INTERVAL)
                # This node's own backlog must not make a worker late.
                await self._worker_input.wait_for_steps()
                for record in self._queue.workers:
                    # The heartbeats of a connection that awaits its budget are not being read.
                    if record.silent_time and cast(Connection, record.peer).is_awaiting_budget:
                        self._queue.record_heartbeat(record.peer)
                self._queue.dispatcher.commit_age = self._proxy.get_commit_age()
                # Counting ticks instead of reading the clock keeps a pause of this node from expiring claims.
                self._edit_queue().advance_time(TICK_INTERVAL)
                if tick % _TICKS_PER_REPORT == 0:
                    self._edit_queue().report_blockages()
                    for worker, names in self._modules.take_unsent_modules().items():
                        cast(Connection, worker).notify(protocol.PRELOAD, names)
        finally:
            self._background.cancel_tasks()

    def get_status(self) -> protocol.QueueStatus:
        groups = [
            protocol.GroupStatus(
                lane.user,
                lane.group.name,
                lane.group.environment,
                lane.queued_count,
                sum(batch.running_count for batch in lane.batches),
                lane.group.resources,
                lane.group.job_cluster_id,
            )
            for lane in self._queue.lanes.all_lanes
        ]
        workers = [
            protocol.WorkerStatus(
                worker.info.node_id, worker.info.slot_count, worker.count_claims(), worker.info.owner
            )
            for worker in self._queue.workers
        ]
        return protocol.QueueStatus(groups, workers, dict(self._queue.counters))

    def get_core_seconds(self) -> dict[str, float]:
        """Return what this queue has charged to each user since it started."""
        return self._queue.lanes.usage.core_seconds

    def get_metrics(self) -> dict[str, float]:
        queue = self._queue
        gauges = {
            "tasks": len(queue.table.sets),
            "claimed_tasks": sum(worker.count_claims() for worker in queue.workers),
            "worker_slots": queue.workers.slot_count,
            "quarantined_workers": len(queue.workers.quarantined),
        }
        return {f"queue_{name}": value for name, value in (gauges | queue.counters).items()}

    def _is_home(self, node_id: str) -> bool:
        return self._index.is_primary(hash_parts(node_id.encode()))

    def _submit_batches(self, request: protocol.SubmitRequest, peer: Connection) -> None:
        groups = {group.id: group for group in request.groups}
        queue = self._edit_queue()
        if queue.add_client(peer):
            peer.add_close_callback(lambda: self._edit_queue().remove_client(peer))
        user, proof = peer.identity.user, request.key_proof
        can_read_keys = peer.identity.is_admin or bool(
            proof and is_valid_proof(proof, user, self._authorities, self._get_revoked_serials())
        )
        for batch in request.batches:
            if batch.group_id not in groups:
                raise ProtocolError(f"batch {batch.id} names an unknown group")
            group = groups[batch.group_id]
            queue.submit_batch(
                peer, user, group, batch, request.gc_epoch, request.depth, can_read_keys, time.time()
            )
            if self._profiles and batch.source:
                self._profiles.add_client(peer, batch.source)

    def _cancel_batches(self, request: protocol.CancelRequest, peer: Connection) -> None:
        self._edit_queue().cancel_batches(peer, request.batch_ids, interrupt=request.interrupt)

    def _register_worker(self, info: protocol.WorkerInfo, peer: Connection) -> None:
        self._edit_queue().add_worker(peer, info)
        peer.defer_input(self._worker_input)
        peer.add_close_callback(lambda: self._edit_queue().remove_worker(peer))

    def _grant_leases(self, request: protocol.PullRequest, peer: Connection) -> None:
        if request.lease_count:
            grant = self._edit_queue().dispatcher.grant_leases(peer, request)
            self._attach_inputs(grant.leases)
            peer.notify(protocol.GRANT, grant)
        else:
            self._edit_queue().dispatcher.decline_wake(peer)

    def _grant_extra_lease(self, offer: protocol.ExtraSlotOffer, peer: Connection) -> None:
        leases = self._edit_queue().dispatcher.grant_extra_lease(peer, offer)
        self._attach_inputs(leases)
        peer.notify(protocol.GRANT_EXTRA, leases)

    def _attach_inputs(self, leases: list[protocol.Lease]) -> None:
        for lease in leases:
            if lease.is_proxied:
                self._attachments.attach_inputs(lease)

    def _get_group(self, group_id: protocol.GroupId, peer: Connection) -> bytes:
        for lane in self._queue.lanes.get_group_lanes(group_id):
            return lane.group.data
        raise ClusterUnavailableError(f"no call of task group {group_id.hex()} is waiting on this node")

    def _find_sources(self, request: protocol.FindSourcesRequest, peer: Connection) -> list[str]:
        return self._tracker.assign_sources(
            request.digests, request.address, asyncio.get_running_loop().time()
        )

    def _reserve_tasks(
        self, request: protocol.ReserveRequest, peer: Connection
    ) -> Awaitable[protocol.ReserveResponse]:
        """Reserve as the request arrives, so that the message that ends a reservation cannot overtake it."""
        conflicting_ids = self._queue.reserve_tasks(peer, request.task_ids)

        async def look_up_entries() -> protocol.ReserveResponse:
            keys = [task_id[:KEY_SIZE] for task_id in request.task_ids]
            return protocol.ReserveResponse(await self._index.lookup(keys, request.gc_epoch), conflicting_ids)

        return look_up_entries()

    async def _complete_tasks(self, completion: protocol.Completion, peer: Connection) -> None:
        # The cost sizes the leases that are granted during the commit.
        task_count = len(completion.results) + len(completion.volatile) + len(completion.failures)
        self._queue.dispatcher.costs.record_cost(completion.group_id, completion.task_cost, task_count)
        if self._profiles and completion.usages:
            self._profiles.record_completion(completion, peer, self._queue)
        worker, result_count = self._queue.workers.get(peer), len(completion.results) * completion.is_proxied
        if worker:
            worker.silent_time = 0.0
            worker.reported_count += result_count
        if result_count:
            self._queue.record_report(peer, [result.task_id for result in completion.results])
        try:
            await self._drop_invalidated_results(completion, peer)
            saved_count = len(await self._commit_completion(completion, peer))
        finally:
            if worker:
                worker.reported_count -= result_count
        self._queue.counters["saved_tasks_total"] += saved_count

    async def _drop_invalidated_results(self, completion: protocol.Completion, peer: Connection) -> None:
        """An attempt whose call no longer waits may have begun before its task was invalidated.

        So may one whose nested call was submitted again, if its outermost ancestor's call no longer waits.
        """
        task_ids = {result.task_id for result in completion.results}
        awaited_ids = self._queue.select_awaited(peer, task_ids, excludes_resubmitted_nested=True)
        if late_ids := list(task_ids.difference(awaited_ids)):
            keys = [make_retired_key(protocol.get_task_key(task_id)) for task_id in late_ids]
            dropped_ids = set(itertools.compress(late_ids, await self._index.client.lookup(keys)))
            resubmitted_calls = {
                task_id: owner.calls[task_id]
                for task_id in self._queue.select_awaited(peer, dropped_ids)
                if (owner := self._queue.table.sets[task_id].owner)
            }
            call_ids = await self._select_current_calls(list(resubmitted_calls.values()))
            dropped_ids -= {task_id for task_id, call in resubmitted_calls.items() if call.id in call_ids}
            for item in completion.results:
                tasks = self._queue.table.sets.get(item.task_id)
                # Only a claim that moved here names its call. A proxied result's blobs are not stored yet.
                if (
                    item.task_id in dropped_ids
                    and not completion.is_proxied
                    and tasks
                    and tasks.owner_call_ids
                    and tasks.claimant is self._queue.workers.get(peer)
                ):
                    call_id = tasks.owner_call_ids[item.task_id]
                    self._held_results.add_result(HeldResult(item, call_id, completion.gc_epoch))
            completion.results = [item for item in completion.results if item.task_id not in dropped_ids]
            self._edit_queue().release_claims(peer, dropped_ids)

    async def _select_current_calls(self, calls: list[Call]) -> set[int]:
        """Return the ids of `calls`, except nested ones whose outermost ancestor waits in no queue."""
        missing_ids = {call.ancestors[0].call_id for call in calls if call.ancestors}
        client = self._index.client

        async def query_queue(address: str) -> None:
            with contextlib.suppress(RecellError):
                found = await client.connections.call(address, protocol.SELECT_RUNNING_CALLS, missing_ids)
                missing_ids.difference_update(found)

        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(ROOT_CALL_TIMEOUT):
                while missing_ids:
                    await asyncio.gather(*map(query_queue, client.routes.addresses.values()))
                    await asyncio.sleep(TICK_INTERVAL if missing_ids else 0)
        return {
            call.id for call in calls if not (call.ancestors and call.ancestors[0].call_id in missing_ids)
        }

    async def _commit_completion(
        self, completion: protocol.Completion, peer: Connection
    ) -> list[list[Entry]]:
        task_ids, gc_epoch = [result.task_id for result in completion.results], completion.gc_epoch
        if completion.is_proxied:
            entry_lists = await self._commit_proxied(completion)
        else:
            entry_lists = await publish_results(self._index, completion.results, gc_epoch)
        # An entry must be stamped with the epoch of every session that receives it.
        while (waiter_epoch := self._queue.get_gc_epoch(task_ids)) > gc_epoch:
            gc_epoch = waiter_epoch
            entry_lists = (await self._fetch_entries(task_ids, gc_epoch, completion.is_proxied)).entry_lists
        self._edit_queue().complete_tasks(peer, completion, entry_lists)
        return entry_lists

    async def _commit_proxied(self, completion: protocol.Completion) -> list[list[Entry]]:
        """Wait for further reports only while other tasks of the group are queued or running."""
        group_id, counts = completion.group_id, self._uncommitted_counts
        unfinished_count = sum(
            lane.queued_count + sum(batch.running_count for batch in lane.batches)
            for lane in self._queue.lanes.get_group_lanes(group_id)
            if lane.is_proxied
        )
        self._attachments.add_blobs(completion.blobs)
        counts[group_id] += len(completion.results)
        try:
            is_urgent = counts[group_id] >= unfinished_count or not completion.results
            return await self._proxy.commit_completion(completion, is_urgent)
        finally:
            counts[group_id] -= len(completion.results)
            if not counts[group_id]:
                del counts[group_id]

    async def _fetch_entries(
        self, task_ids: list[protocol.TaskId], gc_epoch: int, is_proxied: bool
    ) -> protocol.ReserveResponse:
        if is_proxied:
            return await self._proxy.reserve_tasks(task_ids, gc_epoch)
        keys = [task_id[:KEY_SIZE] for task_id in task_ids]
        return protocol.ReserveResponse(await self._index.lookup(keys, gc_epoch), [])

    async def _publish_held_results(self, task_ids: list[protocol.TaskId]) -> None:
        """Commit the held results whose calls were submitted again, as if they were reported only now."""
        results_by_epoch: dict[int, list[protocol.TaskResult]] = {}
        if held_results := self._held_results.take_results(task_ids):
            held_ids = {held.call_id for held in held_results}
            calls = [call for call in self._queue.table.list_calls(task_ids) if call.id in held_ids]
            call_ids = await self._select_current_calls(calls)
            for held in held_results:
                if held.call_id in call_ids:
                    results_by_epoch.setdefault(held.gc_epoch, []).append(held.result)
        for gc_epoch, results in results_by_epoch.items():
            with contextlib.suppress(SessionExpiredError):
                await publish_results(self._index, results, gc_epoch)

    async def _look_up_tasks(self, lookup: Lookup, is_proxied: bool) -> None:
        try:
            if is_proxied:
                calls = self._queue.table.list_calls(lookup.task_ids)
                prefetch = self._background.start_task(self._attachments.prefetch_inputs(calls))
            else:
                await self._publish_held_results(lookup.task_ids)
            response = await self._fetch_entries(lookup.task_ids, lookup.gc_epoch, is_proxied)
            if is_proxied:
                await prefetch
        except RecellError as error:
            self._edit_queue().fail_lookup(lookup, encode_error(error))
        else:
            self._edit_queue().redirect_conflicts(lookup, response.conflicting_ids)
            self._edit_queue().finish_lookup(lookup, response.entry_lists)

    def _edit_queue(self) -> TaskQueue:
        """Return the queue, and carry out the instructions of the coming change in the next loop step."""
        if not self._is_flush_scheduled:
            self._is_flush_scheduled = True
            asyncio.get_running_loop().call_soon(self._flush_outbox)
        return self._queue

    def _resume_updates(self) -> None:
        self._defers_updates = False
        self._edit_queue()

    def _flush_outbox(self) -> None:
        self._is_flush_scheduled = False
        outbox = self._queue.take_outbox(defers_updates=self._defers_updates)
        if outbox.updates and not self._defers_updates:
            self._defers_updates = True
            asyncio.get_running_loop().call_later(UPDATE_INTERVAL, self._resume_updates)
        if outbox.lookup.task_ids:
            self._background.start_task(self._look_up_tasks(outbox.lookup, is_proxied=False))
        if outbox.proxied_lookup.task_ids and self._queue.table.find_sets(outbox.proxied_lookup.task_ids):
            self._background.start_task(self._look_up_tasks(outbox.proxied_lookup, is_proxied=True))
        if any(update.redirected_indexes for update in outbox.updates.values()):
            self._proxy.end_reservations()
        is_urgent = bool(outbox.wakes) and any(lane.is_proxied for lane in self._queue.lanes)
        for worker in outbox.wakes:
            cast(Connection, worker).notify(protocol.WAKE, is_urgent)
        for worker in outbox.preemptions:
            cast(Connection, worker).notify(protocol.PREEMPT, None)
        for worker in outbox.extra_slot_requests:
            cast(Connection, worker).notify(protocol.REQUEST_EXTRA_SLOT, None)
        updates: dict[Connection, list[protocol.BatchUpdate]] = {}
        for batch, update in outbox.updates.items():
            updates.setdefault(cast(Connection, batch.client), []).append(update)
        for client, client_updates in updates.items():
            parts = itertools.chain.from_iterable(map(protocol.split_update, client_updates))
            for message in split_by_size(parts, _measure_failures, protocol.MESSAGE_SIZE):
                client.notify(protocol.UPDATE_BATCHES, message)
        for worker, fault in outbox.faults:
            cast(Connection, worker).notify(protocol.RECORD_FAULT, fault)
        for worker, task_ids in outbox.revocations.items():
            cast(Connection, worker).notify(protocol.REVOKE, task_ids)
        for worker in outbox.expired_workers:
            cast(Connection, worker).close()


def _measure_failures(update: protocol.BatchUpdate) -> int:
    return sum(map(protocol.measure_message, update.outcomes.failed))
