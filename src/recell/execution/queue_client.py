"""Submits calls to the task queues, and resubmits them until each has an outcome."""

import asyncio
import contextlib
import itertools
import random
from collections.abc import Callable, Iterable, Sequence

from recell.cluster.embedded import is_embedded_cluster
from recell.cluster.key_access import create_key_proof
from recell.cluster.store_client import StoreClient
from recell.execution import protocol
from recell.execution.holders import FIND_HOLDERS, NO_HOLDER, list_main_inputs, split_by_holder
from recell.execution.messages import Call, CallSource, Outcomes, TaskGroup
from recell.execution.submission import (
    CALLS_PER_MESSAGE,
    CALLS_PER_PROXY,
    GroupBudget,
    RoutedBatch,
    Submission,
    Window,
    encode_group,
    estimate_call_weight,
    needs_proxy,
)
from recell.execution.task_context import get_call_depth, record_nested_outcomes
from recell.formats.batches import split_by_size
from recell.formats.errors import (
    ClusterError,
    ClusterUnavailableError,
    LimitExceededError,
    RecellError,
    SessionExpiredError,
)
from recell.rpc.background import BackgroundTasks
from recell.rpc.connection import Connection
from recell.rpc.errors import ConnectionLostError, decode_error
from recell.tracing.scope import suspend_tracing

# After a failover, workers get this long to reclaim their running tasks before the calls arrive again.
RESUBMIT_DELAY = 0.25
# An outage has ended once a queue has held a resubmitted batch for this long.
MIN_ACCEPTED_DURATION = 10.0
# Seconds without a suitable worker until the user is told, and until an environment mismatch is an error.
BLOCKAGE_NOTICE_DELAY = 1.5
ENVIRONMENT_TIMEOUT = 30.0
# Seconds for which an exiting client waits for a failover, to cancel its calls at the new primaries.
CANCELLATION_TIMEOUT = 15.0
# That wait ends if no store node answers within this many seconds, because no failover is possible.
PROBE_TIMEOUT = 1.0
# Without an answer, a map is divided among its proxies by index, which costs more leases.
FIND_HOLDERS_TIMEOUT = 2.0


class EnvironmentMismatchError(ClusterError):
    """Workers are connected, but none has the package versions that a task needs."""


class InsufficientResourcesError(ClusterError):
    """No connected worker, and no job that `recell workers` would submit, has what a task declares."""


class QueueClient:
    """Use it on the event loop of `store`, which can have only one QueueClient.

    While no worker can run some calls, `provide_worker` is called on a thread. Its error fails them.
    """

    def __init__(
        self,
        store: StoreClient,
        environment_timeout: float = ENVIRONMENT_TIMEOUT,
        generator: random.Random | None = None,
        provide_worker: Callable[[], None] | None = None,
    ) -> None:
        self.slot_count = 0
        """The number of all workers' slots, as a queue last reported it. 0: unknown."""
        self._generator = generator or random.Random()
        # A map and its reduction start at one proxy, which still has the small results between them.
        self._first_proxy_index = self._generator.getrandbits(32)
        self._store = store
        self._provide_worker = provide_worker
        self._is_providing_worker = False
        with suspend_tracing():
            self._key_proof = create_key_proof(store.config)
        self._environment_timeout = environment_timeout
        self._batch_ids = itertools.count()
        self._batches: dict[int, RoutedBatch] = {}
        self._windows: dict[protocol.GroupId, Window] = {}
        self._group_budget = GroupBudget()
        self._unsent: dict[str, list[RoutedBatch]] = {}
        self._connections: list[Connection] = []
        self._background = BackgroundTasks()
        self._cancellations: set[asyncio.Task[None]] = set()
        self._last_group: tuple[TaskGroup, protocol.EncodedGroup] | None = None
        self._primaries = store.routes.primaries
        store.pool.register(protocol.UPDATE_BATCHES, self._apply_updates)
        store.add_placement_callback(self._reroute_batches)

    def submit(
        self,
        group: TaskGroup,
        calls: Sequence[Call],
        on_outcomes: Callable[[Outcomes], object],
        on_error: Callable[[RecellError], object],
        on_notice: Callable[[str], object] | None = None,
        source: CallSource | None = None,
    ) -> Submission:
        """Deliver one outcome per call to `on_outcomes`, unless `on_error` ends the submission first."""
        if self._last_group is None or self._last_group[0] is not group:
            self._last_group = (group, encode_group(group))
        for call_id, call in enumerate(calls, self._generator.getrandbits(62)):
            call.id = call_id
        submission = Submission(
            self._last_group[1],
            calls,
            on_outcomes,
            on_error,
            on_notice,
            self._end_submission,
            len(calls),
            source,
        )
        if submission.group.id not in self._windows:
            self._group_budget.add_group(submission.group)
        window = self._windows.setdefault(submission.group.id, Window(len(self._store.routes.addresses)))
        window.backlog.append(submission)
        self._fill_window(submission.group.id)
        self._admit_groups()
        return submission

    async def close(self) -> None:
        """Withdraw every call. Running tasks finish and are saved."""
        self._background.cancel_tasks()
        for window in self._windows.values():
            window.backlog.clear()
        self._withdraw_batches(list(self._batches.values()), interrupt=False)

    async def wait_for_cancellations(self) -> None:
        """Return once the queues know of all cancelled calls, none answers, or after CANCELLATION_TIMEOUT."""

        async def probe_queue(address: str) -> bool:
            with contextlib.suppress(RecellError, TimeoutError):
                async with asyncio.timeout(PROBE_TIMEOUT):
                    await self._store.connections.call(address, protocol.CANCEL_CALLS, [])
                return True
            return False

        if self._cancellations:
            _, pending = await asyncio.wait(self._cancellations, timeout=PROBE_TIMEOUT)
            addresses = {*self._store.routes.addresses.values(), *self._store.config.store_addresses}
            if pending and any(await asyncio.gather(*map(probe_queue, addresses))):
                await asyncio.wait(pending, timeout=CANCELLATION_TIMEOUT - 2 * PROBE_TIMEOUT)

    # Sending

    def _fill_window(self, group_id: protocol.GroupId) -> None:
        if (window := self._windows.get(group_id)) is None or group_id in self._group_budget.waiting_sizes:
            return
        for submission, indexes in window.admit_calls():
            if self._should_use_proxy(window, submission, indexes):
                self._route_to_proxies(window, submission, indexes)
            else:
                self._route_calls(submission, indexes)
        if not window.unclaimed_count:
            self._release_group(group_id)
        if not window.call_count:
            del self._windows[group_id]

    def _admit_groups(self) -> None:
        for group_id in self._group_budget.admit_groups():
            self._fill_window(group_id)

    def _release_group(self, group_id: protocol.GroupId) -> None:
        if self._group_budget.release_group(group_id):
            asyncio.get_running_loop().call_soon(self._admit_groups)

    def _should_use_proxy(self, window: Window, submission: Submission, indexes: range) -> bool:
        node_count = len(self._store.routes.addresses)
        if not (window.may_use_proxy and submission.group.cache and node_count) or get_call_depth():
            return False
        return window.proxied_weight > 0 or needs_proxy(
            submission.calls[indexes.start : indexes.stop], node_count
        )

    def _route_to_proxies(self, window: Window, submission: Submission, indexes: range) -> None:
        addresses = list(self._store.routes.addresses.values())
        calls = submission.calls[indexes.start : indexes.stop]
        weight = estimate_call_weight(calls)
        part_count = min(-(-len(calls) * weight // CALLS_PER_PROXY), len(calls))
        first_index = self._first_proxy_index + window.proxied_weight // CALLS_PER_PROXY
        proxies = [addresses[(first_index + offset) % len(addresses)] for offset in range(part_count)]
        window.proxied_weight += len(calls) * weight

        def add_batches(holders: Sequence[int]) -> None:
            for address, part in zip(proxies, split_by_holder(indexes, holders, part_count), strict=False):
                self._add_batch(submission, address, set(part), is_proxied=True)

        async def add_batches_by_holder() -> None:
            holders = [NO_HOLDER] * len(calls)
            with contextlib.suppress(RecellError):
                holders = await self._store.connections.call(
                    proxies[0], FIND_HOLDERS, list_main_inputs(calls), FIND_HOLDERS_TIMEOUT
                )
            if submission.pending_count:
                add_batches(holders)

        if part_count > 1 and weight == 1:
            self._background.start_task(add_batches_by_holder())
        else:
            add_batches([NO_HOLDER] * len(calls))

    def _route_calls(self, submission: Submission, indexes: Sequence[int]) -> None:
        addresses = self._store.get_primaries([submission.calls[index].key for index in indexes])
        routes: dict[str | None, set[int]] = {address: set() for address in dict.fromkeys(addresses)}
        for index, address in zip(indexes, addresses, strict=True):
            routes[address].add(index)
        for address, routed_indexes in routes.items():
            if address is None:
                error = ClusterUnavailableError("too few store nodes are up")
                self._background.start_task(self._resubmit_calls(submission, routed_indexes, error))
            else:
                self._add_batch(submission, address, routed_indexes, is_proxied=False)

    def _add_batch(
        self, submission: Submission, address: str, indexes: set[int], *, is_proxied: bool
    ) -> None:
        batch = RoutedBatch(next(self._batch_ids), submission, address, indexes, is_proxied)
        self._batches[batch.id] = submission.batches[batch.id] = batch
        if address not in self._unsent:
            self._unsent[address] = []
            self._background.start_task(self._send_unsent(address))
        self._unsent[address].append(batch)

    async def _send_unsent(self, address: str) -> None:
        while unsent := self._unsent[address]:
            self._unsent[address] = []
            for batches in split_by_size(unsent, lambda batch: len(batch.indexes), CALLS_PER_MESSAGE):
                await self._send_batches(address, batches)
        del self._unsent[address]

    async def _send_batches(self, address: str, batches: list[RoutedBatch]) -> None:
        try:
            connection = await self._store.connections.get_connection(address)
            if connection not in self._connections:
                self._connections.append(connection)
                connection.add_close_callback(lambda: self._handle_disconnect(connection))
            request = protocol.SubmitRequest(self._store.gc_epoch, [], [], get_call_depth(), self._key_proof)
            groups = {}
            for batch in filter(self._is_active, batches):
                group, calls, indexes = batch.submission.group, batch.submission.calls, sorted(batch.indexes)
                batch.connection, groups[group.id] = connection, group
                selected = [calls[index] for index in indexes]
                request.batches.append(
                    protocol.CallBatch(
                        batch.id, group.id, calls[0].id, selected, batch.is_proxied, batch.submission.source
                    )
                )
            request.groups = list(groups.values())
            await connection.call(protocol.SUBMIT, request)
            for batch in batches:
                batch.accepted_time = asyncio.get_running_loop().time()
        except LimitExceededError as error:
            await self._send_halves(address, list(filter(self._is_active, batches)), error)
        except RecellError as error:
            self._retry_batches(batches, error)

    async def _send_halves(self, address: str, batches: list[RoutedBatch], error: RecellError) -> None:
        """Send `batches`, which exceed the message size limit, in two messages."""
        if len(batches) == 1 and len(batches[0].indexes) > 1:
            first = batches[0]
            second = RoutedBatch(
                next(self._batch_ids),
                first.submission,
                address,
                set(sorted(first.indexes)[1::2]),
                first.is_proxied,
            )
            first.indexes -= second.indexes
            self._batches[second.id] = first.submission.batches[second.id] = second
            batches = [first, second]
        if len(batches) <= 1:
            self._retry_batches(batches, error)
            return
        await self._send_batches(address, batches[: len(batches) // 2])
        await self._send_batches(address, batches[len(batches) // 2 :])

    # Receiving

    def _apply_updates(self, updates: list[protocol.BatchUpdate], peer: Connection) -> None:
        for update in updates:
            if (batch := self._batches.get(update.batch_id)) is None:
                continue
            if update.redirected_indexes:
                self._windows[batch.submission.group.id].may_use_proxy = False
                batch.indexes.difference_update(update.redirected_indexes)
                self._route_calls(batch.submission, sorted(update.redirected_indexes))
            self._deliver_outcomes(batch, update)
            if update.notice:
                batch.submission.notify_once(update.notice)
            if update.error:
                self._retry_batches([batch], decode_error(update.error))
            elif update.blocked_reason:
                self._record_blockage(batch.submission, update)
            else:
                batch.submission.failure_time = batch.submission.blockage_time = None

    def _deliver_outcomes(self, batch: RoutedBatch, update: protocol.BatchUpdate) -> None:
        submission, outcomes = batch.submission, update.outcomes
        columns = (outcomes.saved, outcomes.volatile, outcomes.failed, outcomes.input_missing)
        indexes = [outcome.index for column in columns for outcome in column]
        started_count = len(indexes) + update.running_count - batch.running_count
        batch.running_count = update.running_count
        self.slot_count = update.slot_count or self.slot_count
        self._windows[submission.group.id].record_progress(started_count, len(indexes))
        self._fill_window(submission.group.id)
        batch.indexes.difference_update(indexes)
        submission.pending_count -= len(indexes)
        if not batch.indexes:
            del self._batches[batch.id], submission.batches[batch.id]
        if indexes:
            record_nested_outcomes(outcomes)
            submission.on_outcomes(outcomes)

    def _record_blockage(self, submission: Submission, update: protocol.BatchUpdate) -> None:
        now = asyncio.get_running_loop().time()
        self._release_group(submission.group.id)
        if submission.blockage_time is None:
            submission.blockage_time = now
        if self._provide_worker and not self._is_providing_worker:
            self._is_providing_worker = True
            self._background.start_task(self._request_worker(self._provide_worker, submission))
        elapsed, reason = now - submission.blockage_time, update.blocked_reason
        if update.has_environment_mismatch and elapsed >= self._environment_timeout:
            self._fail_submission(submission, EnvironmentMismatchError(reason))
        elif update.lacks_resources and is_embedded_cluster(self._store.config):
            advice = "RECELL_WORKERS and RECELL_RESOURCES size the embedded cluster when it starts"
            self._fail_submission(submission, InsufficientResourcesError(f"{reason}. {advice}"))
        elif update.lacks_resources and elapsed >= self._environment_timeout:
            self._fail_submission(submission, InsufficientResourcesError(reason))
        elif update.lacks_resources or elapsed >= BLOCKAGE_NOTICE_DELAY:
            submission.notify_once(reason)

    async def _request_worker(self, provide_worker: Callable[[], None], submission: Submission) -> None:
        try:
            await asyncio.to_thread(provide_worker)
        except RecellError as error:
            self._fail_submission(submission, error)
        finally:
            self._is_providing_worker = False

    # Failures

    def _handle_disconnect(self, connection: Connection) -> None:
        self._connections.remove(connection)
        batches = [batch for batch in self._batches.values() if batch.connection is connection]
        self._retry_batches(batches, ConnectionLostError(f"{connection.address}: connection lost"))

    def _reroute_batches(self) -> None:
        # A node that lost power and restarted resets its old connections only when they carry a message.
        for connection in self._connections:
            connection.notify(protocol.HEARTBEAT, None)
        if self._primaries == self._store.routes.primaries:
            return
        self._primaries = self._store.routes.primaries
        for batch in [batch for batch in self._batches.values() if not batch.is_proxied]:
            keys = [batch.submission.calls[index].key for index in batch.indexes]
            if set(self._store.get_primaries(keys)) != {batch.address}:
                self._retry_batches([batch], ClusterUnavailableError(f"{batch.address} is no longer primary"))

    def _retry_batches(self, batches: Iterable[RoutedBatch], error: RecellError) -> None:
        batches = list(filter(self._is_active, batches))
        self._withdraw_batches(batches, interrupt=False)
        for batch in batches:
            if asyncio.get_running_loop().time() - batch.accepted_time >= MIN_ACCEPTED_DURATION:
                batch.submission.failure_time = None
            self._background.start_task(self._resubmit_calls(batch.submission, batch.indexes, error))

    async def _resubmit_calls(self, submission: Submission, indexes: set[int], error: RecellError) -> None:
        store, now = self._store, asyncio.get_running_loop().time()
        submission.unrouted_indexes |= indexes
        if submission.failure_time is None or isinstance(error, protocol.QueueFullError):
            submission.failure_time = now
        store.record_failure(str(error), now - submission.failure_time)
        try:
            if now - submission.failure_time >= store.retry_timeout:
                raise ClusterUnavailableError(
                    f"The task queues were unavailable for {store.retry_timeout:g} s ({error}); "
                    "check them with `recell cluster status`"
                )
            if isinstance(error, SessionExpiredError) and store.on_session_expired is not None:
                await store.on_session_expired()
            elif not isinstance(error, ClusterUnavailableError | protocol.QueueFullError):
                raise error
        except RecellError as final_error:
            self._fail_submission(submission, final_error)
            return
        await asyncio.sleep(RESUBMIT_DELAY)
        submission.unrouted_indexes -= indexes
        if submission.pending_count:
            for index in indexes:
                submission.calls[index].is_resubmitted = True
            self._route_calls(submission, sorted(indexes))

    def _fail_submission(self, submission: Submission, error: RecellError) -> None:
        if submission.pending_count:
            self._end_submission(submission, interrupt=False)
            submission.on_error(error)

    def _end_submission(self, submission: Submission, *, interrupt: bool = True) -> None:
        if not submission.pending_count:
            return
        unadmitted_count = len(submission.calls) - submission.next_index
        self._windows[submission.group.id].record_progress(0, submission.pending_count - unadmitted_count)
        submission.pending_count = 0
        # Deferred, because the group's other submissions are usually cancelled in the same step.
        asyncio.get_running_loop().call_soon(self._fill_window, submission.group.id)
        batches = list(submission.batches.values())
        self._withdraw_batches(batches, interrupt=interrupt)
        if interrupt:
            task = self._background.start_task(self._confirm_cancellation(submission, batches))
            self._cancellations.add(task)
            task.add_done_callback(self._cancellations.discard)

    async def _confirm_cancellation(self, submission: Submission, batches: list[RoutedBatch]) -> None:
        """Cancel at their new primaries the calls whose queues may not have received CANCEL."""

        async def send_request(address: str, unique_ids: list[protocol.TaskId]) -> list[None]:
            await asyncio.sleep(RESUBMIT_DELAY)
            await self._store.connections.call(address, protocol.CANCEL_CALLS, unique_ids)
            return [None] * len(unique_ids)

        indexes = set(submission.unrouted_indexes)
        for batch in batches:
            with contextlib.suppress(RecellError):
                if batch.connection:
                    await batch.connection.call(protocol.CANCEL, protocol.CancelRequest([batch.id], True))
                    continue
            indexes.update(
                index for index in batch.indexes if batch.connection or submission.calls[index].is_resubmitted
            )
        if calls := [submission.calls[index] for index in sorted(indexes)]:
            with contextlib.suppress(RecellError):
                await self._store.route_items(
                    [call.key for call in calls], list(map(protocol.get_unique_task_id, calls)), send_request
                )

    def _withdraw_batches(self, batches: list[RoutedBatch], *, interrupt: bool) -> None:
        batch_ids: dict[Connection, list[int]] = {}
        for batch in batches:
            del self._batches[batch.id], batch.submission.batches[batch.id]
            if batch.connection is not None:
                batch_ids.setdefault(batch.connection, []).append(batch.id)
        for connection, ids in batch_ids.items():
            connection.notify(protocol.CANCEL, protocol.CancelRequest(ids, interrupt))

    def _is_active(self, batch: RoutedBatch) -> bool:
        return batch.id in self._batches
