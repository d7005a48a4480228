"""The tasks that a worker holds, from their lease until their outcome is reported."""

import asyncio
import contextlib
from collections.abc import Callable, Iterable, Mapping, Sequence

import msgspec
from msgspec.structs import replace

from recell.cluster.store_client import StoreClient
from recell.execution import protocol
from recell.execution.messages import Call, Failure
from recell.execution.protocol import Attempt, GroupId, Lease, TaskId
from recell.execution.worker.update_markers import UpdateMarker
from recell.formats.batches import split_by_size
from recell.formats.blob import Blob
from recell.formats.errors import ClusterUnavailableError, RecellError, StorageFullError
from recell.rpc.connection import Connection
from recell.tracing.outputs.update_gate import UpdatedFile, UpdateRequest

# After a claim moves to another queue, an outcome that is not saved waits this long for its call to follow.
RESUBMISSION_TIMEOUT = 5.0
_RESUBMISSION_POLL_INTERVAL = 0.05

_REPEATED_UPDATE_MESSAGE = (
    "Task {} modified a file in place, and was started again after a node failure, "
    "so the change may have been applied twice. Check the file before running it again. "
    "If the file is a log, put its directory in RECELL_IGNORE_PATHS"
)
_REFUSED_UPDATE_MESSAGE = (
    "Task {} was stopped before it modified a file in place. It or its parent task was started again after a "
    "failure, so the change may have been applied twice had it continued. Check the file before running it "
    "again. If the file is a log, put its directory in RECELL_IGNORE_PATHS"
)
_UNSTAGED_RESTART_MESSAGE = (
    "Task {} must start again to make its changes on the real files, but it or one of its nested tasks may "
    "already have modified a file in place, or it has created a file exclusively in an ignored directory. "
    "Check that file. In the task, take locks first, and close new files and directories before updating a "
    "file, submitting tasks, creating a symbolic link or executing a new file"
)


class _Claim(msgspec.Struct, frozen=True):
    """The tasks of a lease share one. `calls` are those of the whole lease."""

    connection: Connection
    group_name: str
    calls: dict[TaskId, Call]
    is_proxied: bool
    marker: UpdateMarker | None = None
    resubmission_deadline: float = 0.0


class Claims:
    """`connections` is a live view, by address, of the queues with which the worker is registered."""

    def __init__(
        self,
        store: StoreClient,
        connections: Mapping[str | None, Connection],
        on_revocation: Callable[[set[TaskId]], None],
    ) -> None:
        self._store = store
        self._connections = connections
        self._on_revocation = on_revocation
        self._claims: dict[TaskId, _Claim] = {}
        self._regranted: set[TaskId] = set()
        self.task_ids = self._claims.keys()

    def add_lease(self, lease: Lease, connection: Connection) -> None:
        """Claim the tasks of `lease`, and remove from it those that this worker already holds."""
        if held := self._claims.keys() & lease.task_ids:
            self._claims |= {
                task_id: replace(self._claims[task_id], connection=connection, is_proxied=lease.is_proxied)
                for task_id in held
            }
            self._regranted |= held
            lease.remove_tasks(held)
        if calls := dict(zip(lease.task_ids, lease.calls, strict=True)):
            self._claims.update(
                dict.fromkeys(calls, _Claim(connection, lease.group_name, calls, lease.is_proxied))
            )

    def get_rejected_variants(self, task_id: TaskId) -> Sequence[bytes]:
        claim = self._claims.get(task_id)
        return claim.calls[task_id].rejected_variants if claim else ()

    def send_heartbeats(self) -> None:
        for connection in {claim.connection: None for claim in self._claims.values()}:
            connection.notify(protocol.HEARTBEAT, None)

    def release_claims(self, task_ids: Iterable[TaskId]) -> None:
        """Return tasks to their queues. Tasks that this worker no longer holds are ignored."""
        released: dict[Connection, list[TaskId]] = {}
        for task_id in task_ids:
            if claim := self._claims.pop(task_id, None):
                released.setdefault(claim.connection, []).append(task_id)
        for connection, ids in released.items():
            self._regranted.difference_update(ids)
            connection.notify(protocol.RELEASE, ids)

    def move_claims(self) -> None:
        """Claim each task at the present primary of its key, unless that or a live proxy has the claim."""
        deadline = asyncio.get_running_loop().time() + RESUBMISSION_TIMEOUT
        moves: dict[Connection, dict[TaskId, _Claim]] = {}
        addresses = self._store.get_primaries(list(map(protocol.get_task_key, self._claims)))
        for (task_id, claim), address in zip(self._claims.items(), addresses, strict=True):
            if claim.is_proxied and not claim.connection.is_closed:
                continue
            connection = self._connections.get(address)
            if connection is not None and connection is not claim.connection:
                moved_claim = replace(
                    claim, connection=connection, is_proxied=False, resubmission_deadline=deadline
                )
                moves.setdefault(connection, {})[task_id] = moved_claim
        for connection, claims in moves.items():
            self.release_claims(claims)
            self._claims |= claims
            connection.notify(
                protocol.RECLAIM, {task_id: claim.calls[task_id].id for task_id, claim in claims.items()}
            )

    async def select_awaited(self, task_ids: list[TaskId]) -> set[TaskId]:
        """Return the tasks whose claims are valid and whose submitters still wait."""
        awaited: set[TaskId] = set()
        for connection in {
            self._claims[task_id].connection for task_id in task_ids if task_id in self._claims
        }:
            with contextlib.suppress(ClusterUnavailableError):
                awaited.update(await connection.call(protocol.SELECT_AWAITED, task_ids))
        return awaited

    async def authorize_update(
        self, task_id: TaskId, request: UpdateRequest = UpdateRequest.CHANGE, file: UpdatedFile | None = None
    ) -> bool:
        """Durably record that the running `task_id` may modify a file in place, or else revoke it.

        An attempt for which nobody waits may not: a later run may have written that file since.
        """
        if claim := self._claims.get(task_id):
            marker = claim.marker or UpdateMarker(self._store, claim.calls[task_id])
            self._claims[task_id] = replace(claim, marker=marker)
            with contextlib.suppress(RecellError):
                failure = None
                try:
                    if request >= UpdateRequest.RESTART:
                        is_restart = request == UpdateRequest.RESTART
                        if is_restart and await marker.has_other_updates():
                            return True
                        message = _UNSTAGED_RESTART_MESSAGE.format(claim.group_name)
                        failure = Failure(
                            message, has_modified_in_place=not is_restart, needs_real_files=is_restart
                        )
                    else:
                        marker.has_replaced_input |= request == UpdateRequest.INPUT_REPLACEMENT
                        marker.is_verified_repeat &= request in (
                            UpdateRequest.INPUT_REPLACEMENT,
                            UpdateRequest.PUBLICATION,
                        )
                        attempt_count = await marker.publish_entry()
                        is_first_request = claim.marker is None
                        if (
                            is_first_request
                            and attempt_count > 1
                            and await self._report_earlier_result(task_id, marker)
                        ):
                            self._on_revocation({task_id})
                            return False
                        if await self._wait_for_call(task_id, may_have_updates=not is_first_request):
                            attempt_count = max(attempt_count, await marker.publish_ancestor_entries())
                            is_repeated = file is not None and await marker.publish_file_entries(file)
                            if not is_repeated and (
                                attempt_count <= 1 or request < UpdateRequest.IRREVERSIBLE_CHANGE
                            ):
                                return True
                            message = _REFUSED_UPDATE_MESSAGE.format(claim.group_name)
                            failure = Failure(message, has_modified_in_place=True)
                        elif claim.marker is None:
                            await marker.remove_entry()
                except StorageFullError as error:
                    failure = Failure(str(error))
                if failure:
                    attempt = protocol.TaskFailure(task_id, failure, can_retry=False)
                    await self.complete_attempts(b"", self._store.gc_epoch, [attempt])
        self._on_revocation({task_id})
        return False

    async def complete_attempts(
        self,
        group_id: GroupId,
        gc_epoch: int,
        attempts: list[Attempt],
        task_cost: float = 0.0,
        blobs: Sequence[Blob] = (),
    ) -> None:
        """Store `blobs`, and then have the present primaries of their keys commit `attempts`.

        The proxy that leased the tasks does both, unless it fails.
        """

        async def report_batch(connection: Connection, batch: list[Attempt], is_proxied: bool) -> None:
            batch = [
                attempt if isinstance(attempt, protocol.TaskResult) else await self._prepare_unsaved(attempt)
                for attempt in batch
            ]
            for part in split_by_size(batch, _measure_failure, protocol.MESSAGE_SIZE):
                completion = protocol.create_completion(group_id, gc_epoch, part, task_cost)
                if is_proxied:
                    completion.is_proxied, completion.blobs = True, blobs
                await connection.call(protocol.COMPLETE, completion)
                self._remove_reported(connection, part)

        async def send_batch(address: str, batch: list[Attempt]) -> list[None]:
            if (connection := self._connections.get(address)) is None:
                raise ClusterUnavailableError(f"{address}: this worker is not registered")
            await report_batch(connection, batch, is_proxied=False)
            return [None] * len(batch)

        direct: list[Attempt] = []
        proxied: dict[Connection, list[Attempt]] = {}
        for attempt in attempts:
            claim = self._claims.get(attempt.task_id)
            (proxied.setdefault(claim.connection, []) if claim and claim.is_proxied else direct).append(
                attempt
            )
        for connection, batch in proxied.items():
            try:
                await report_batch(connection, batch, is_proxied=True)
            except RecellError:
                direct += batch
                for task_id in self._claims.keys() & [attempt.task_id for attempt in batch]:
                    self._claims[task_id] = replace(self._claims[task_id], is_proxied=False)
                self.move_claims()
        if direct:
            if blobs:
                await self._store.put_blobs(blobs)
            keys = [protocol.get_task_key(attempt.task_id) for attempt in direct]
            await self._store.route_items(keys, direct, send_batch)

    async def _report_earlier_result(self, task_id: TaskId, marker: UpdateMarker) -> bool:
        """Answer the call with the result of an attempt that has finished. Return whether there is one."""
        if result := await marker.load_earlier_result():
            await marker.remove_entry()
            if claim := self._claims.get(task_id):
                self._claims[task_id] = replace(claim, marker=None)
            await self.complete_attempts(b"", self._store.gc_epoch, [replace(result, task_id=task_id)])
        return result is not None

    def _remove_reported(self, connection: Connection, attempts: list[Attempt]) -> None:
        # Meanwhile a claim may have moved to a new primary, or the queue may have leased an unsaved task
        # to this worker again, which `add_lease` skipped. Calls would wait behind those claims.
        renewed_ids = []
        for attempt in attempts:
            if claim := self._claims.get(attempt.task_id):
                if claim.connection is not connection or attempt.task_id in self._regranted:
                    renewed_ids.append(attempt.task_id)
                else:
                    del self._claims[attempt.task_id]
        self.release_claims(renewed_ids)

    async def _wait_for_call(self, task_id: TaskId, *, may_have_updates: bool = False) -> bool:
        """Return whether a call waits for `task_id`. If its claim moved, the call gets time to follow.

        So it does if the attempt `may_have_updates`: a client resubmits a whole batch when one key moves.
        """
        loop = asyncio.get_running_loop()
        reconnection_deadline = loop.time() + RESUBMISSION_TIMEOUT
        while not await self.select_awaited([task_id]):
            if (claim := self._claims.get(task_id)) is None:
                return False
            if loop.time() >= (
                reconnection_deadline
                if may_have_updates or claim.connection.is_closed
                else claim.resubmission_deadline
            ):
                return False
            await asyncio.sleep(_RESUBMISSION_POLL_INTERVAL)
        return True

    async def _prepare_unsaved(self, attempt: Attempt) -> Attempt:
        """Return what to report for `attempt`, once its queue has the call that it answers."""
        if (claim := self._claims.get(attempt.task_id)) is None:
            return attempt
        if asyncio.get_running_loop().time() < claim.resubmission_deadline:
            await self._wait_for_call(attempt.task_id)
        match attempt:
            case protocol.VolatileResult(has_modified_in_place=True) if claim.marker:
                is_repeatable = claim.marker.has_replaced_input and claim.marker.is_verified_repeat
                if not is_repeatable and await claim.marker.count_attempts() > 1:
                    failure = Failure(_REPEATED_UPDATE_MESSAGE.format(claim.group_name))
                    return protocol.TaskFailure(attempt.task_id, failure, can_retry=False)
                with contextlib.suppress(StorageFullError):
                    await claim.marker.publish_result(attempt)
            case protocol.TaskFailure(can_retry=True) if claim.marker:
                await claim.marker.remove_entry()
        return attempt


def _measure_failure(attempt: Attempt) -> int:
    """Only a failure carries its output inline."""
    return protocol.measure_message(attempt) if isinstance(attempt, protocol.TaskFailure) else 0
