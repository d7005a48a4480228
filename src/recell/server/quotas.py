"""Refuses the new work of users who are over their storage quota. A request waits for nothing here."""

import asyncio
import contextlib
import logging
import math
import time
from collections.abc import Awaitable, Callable, Iterable

import msgspec
from rich.filesize import decimal as format_size

from recell.bundle.transfer import ADMIT_IMPORT
from recell.cluster import limits as messages
from recell.cluster.catalog_messages import COMMIT, AuditEvent
from recell.cluster.catalog_tables import make_audit_write
from recell.cluster.coordinator import Coordinator
from recell.cluster.exchanges import RUN_EXCHANGE, Exchange
from recell.cluster.forwarding import FORWARD_REQUEST
from recell.cluster.gc.client import COLLECTOR_NAME, call_collector
from recell.cluster.gc.messages import MEASURE_USAGE
from recell.cluster.limits import (
    LIMITS_KEY,
    STORED_BYTES_KEY,
    Limits,
    LimitsRecord,
    LimitsUpdate,
)
from recell.cluster.replication.primary import SMALL_UPLOAD_SIZE
from recell.cluster.store_messages import PUT_BLOBS, PutBlobsRequest
from recell.cluster.store_service import StoreService
from recell.execution.protocol import SUBMIT, SubmitRequest
from recell.formats.blob import Blob
from recell.formats.errors import ClusterUnavailableError, InvalidInputError, QuotaExceededError, RecellError
from recell.rpc.connection import Connection
from recell.rpc.handlers import HandlerTable

POLL_INTERVAL = 2.0
MIN_MEASUREMENT_INTERVAL = 60.0
MAX_MEASUREMENT_TIME_FRACTION = 0.1

_logger = logging.getLogger(__name__)


class QuotaService:
    """Each store node polls the limits and the last measurement, which partition 0's primary repeats."""

    def __init__(
        self, store: StoreService, coordinator: Coordinator, update_backup: Callable[[], Awaitable[None]]
    ) -> None:
        self._store = store
        self._coordinator = coordinator
        self._update_backup = update_backup
        self._limits = Limits()
        self._refusals: dict[str, str] = {}

    def register(self, server: HandlerTable) -> None:
        server.register(messages.GET_LIMITS, lambda request, peer: messages.read_limits(self._coordinator))
        server.register(messages.UPDATE_LIMITS, self._update_limits, ["admin"])
        server.set_precondition(SUBMIT, self._check_submission)
        server.set_precondition(ADMIT_IMPORT, lambda request, peer: self._check_quota(peer))
        server.set_precondition(PUT_BLOBS, self._check_blob_request)
        # The primaries receive the blobs of these under this node's identity.
        server.set_precondition(COMMIT, lambda request, peer: self._check_upload(request.blobs, peer))
        server.set_precondition(RUN_EXCHANGE, self._check_exchange)
        server.set_precondition(FORWARD_REQUEST, self._check_forwarded_request)

    def get_metrics(self) -> dict[str, float]:
        return {"users_over_quota": len(self._refusals)}

    async def run(self) -> None:
        await asyncio.gather(self._poll_limits(), self._measure_periodically())

    def _check_submission(self, request: SubmitRequest, peer: Connection) -> None:
        """Running work finishes, so its nested calls and its calls that move in a failover are accepted."""
        if self._refusals and not request.depth:
            calls = (call for batch in request.batches for call in batch.calls)
            if not all(call.is_resubmitted for call in calls):
                self._check_quota(peer)

    def _check_exchange(self, request: tuple[int, Exchange], peer: Connection) -> None:
        self._check_upload((blob for step in request[1].steps for blob in step.blobs), peer)

    def _check_forwarded_request(self, request: tuple[str, str, msgspec.Raw], peer: Connection) -> None:
        _, method_name, body = request
        if self._refusals and method_name == PUT_BLOBS.name:
            self._check_blob_request(PUT_BLOBS.decode_request(memoryview(body)), peer)

    def _check_blob_request(self, request: PutBlobsRequest, peer: Connection) -> None:
        """A task was checked against its submitter's quota, and uploads with its worker's credential."""
        if not request.is_for_task:
            self._check_upload(request.blobs, peer)

    def _check_upload(self, blobs: Iterable[Blob], peer: Connection) -> None:
        """A run whose results are all saved must be able to store its checkpoint."""
        if self._refusals and sum(blob.size for blob in blobs) >= SMALL_UPLOAD_SIZE:
            self._check_quota(peer)

    def _check_quota(self, peer: Connection) -> None:
        if peer.identity.role in ("user", "admin") and peer.identity.user in self._refusals:
            raise QuotaExceededError(self._refusals[peer.identity.user])

    async def _poll_limits(self) -> None:
        while True:
            with contextlib.suppress(ClusterUnavailableError):
                snapshot = await self._coordinator.read(LIMITS_KEY, STORED_BYTES_KEY)
                self._limits = limits = messages.decode_limits(snapshot)
                self._refusals = {
                    user: _describe_excess(user, int(size), quota)
                    for user, size in messages.decode_amounts(snapshot.get_value(STORED_BYTES_KEY)).items()
                    if (quota := limits.get_quota(user)) is not None and size > quota
                }
            await asyncio.sleep(POLL_INTERVAL)

    async def _measure_periodically(self) -> None:
        due_time, measured_limits = -math.inf, self._limits
        while True:
            await asyncio.sleep(POLL_INTERVAL)
            start_time, is_changed = time.monotonic(), self._limits != measured_limits
            if (
                self._limits.has_quotas
                and self._store.is_primary(COLLECTOR_NAME)
                and (is_changed or start_time > due_time)
            ):
                measured_limits = self._limits
                try:
                    await call_collector(self._store.client, MEASURE_USAGE, None)
                except RecellError as error:
                    _logger.warning("cannot measure the usage of storage quotas: %s", error)
                interval = (time.monotonic() - start_time) / MAX_MEASUREMENT_TIME_FRACTION
                due_time = start_time + max(interval, MIN_MEASUREMENT_INTERVAL)

    async def _update_limits(self, update: LimitsUpdate, peer: Connection) -> Limits:
        while True:
            snapshot = await self._coordinator.read(LIMITS_KEY)
            previous = messages.decode_limits(snapshot)
            limits = _apply_update(previous, update)
            # The clock orders this change after those that a restored coordinator has not received yet.
            version = messages.decode_limits_record(snapshot.get_value(LIMITS_KEY)).version
            record = LimitsRecord(**msgspec.structs.asdict(limits), version=max(version + 1, time.time_ns()))
            # Unchanged limits are written too, because the request that set them may have saved no copy.
            writes: dict[str, bytes | None] = {LIMITS_KEY: msgspec.msgpack.encode(record)}
            if limits != previous:
                detail = msgspec.json.encode(update).decode()
                writes |= make_audit_write(AuditEvent(time.time(), peer.identity.user, "limits", "", detail))
            if not previous.has_quotas:
                writes[STORED_BYTES_KEY] = None  # It has not been updated since quotas were last set.
            if await self._coordinator.transact({LIMITS_KEY: snapshot.get_revision(LIMITS_KEY)}, writes):
                await self._update_backup()
                return limits


def _apply_update(limits: Limits, update: LimitsUpdate) -> Limits:
    limits = Limits(
        limits.min_retention if update.min_retention is msgspec.UNSET else update.min_retention,
        limits.default_quota if update.default_quota is msgspec.UNSET else update.default_quota,
        {user: item for user, item in limits.quotas.items() if user not in update.reset_users}
        | update.quotas,
    )
    amounts = [limits.min_retention, limits.default_quota, *limits.quotas.values()]
    if invalid := [amount for amount in amounts if amount is not None and not 0 <= amount < math.inf]:
        raise InvalidInputError(f"A retention or quota must be finite and not negative, got {invalid[0]}")
    return limits


def _describe_excess(user: str, size: int, quota: int) -> str:
    return (
        f"The checkpoints of {user} reference {format_size(size)}, over the storage quota of "
        f"{format_size(quota)}. Saved results stay readable. Drop runs with `recell prune` or "
        "`recell delete` and then run `recell usage`, or ask an administrator for a larger quota"
    )
