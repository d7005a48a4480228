"""The asynchronous client of the replicated index and blob store."""

import asyncio
import functools
from collections.abc import Awaitable, Callable, Coroutine, Sequence
from typing import Any, Self, TypeVar

from recell.cluster import store_messages as messages
from recell.cluster.change_logs import LogPosition, make_log_keys
from recell.cluster.concurrency import run_concurrently
from recell.cluster.config import ClusterConfig
from recell.cluster.gc.guard import NO_SESSION_EPOCH
from recell.cluster.hedging import ReadHedger
from recell.cluster.placement import NodeId, ObjectName, Placement, get_partition_indexes
from recell.cluster.store_router import StoreRouter
from recell.formats.batches import split_by_length, split_by_size
from recell.formats.blob import Blob
from recell.formats.cached_property import cached_property
from recell.formats.digest import Digest
from recell.formats.entry import Entry, Key
from recell.formats.errors import ClusterUnavailableError, SessionExpiredError
from recell.formats.history import Archival
from recell.rpc.method import Method, Request

# Bounds the time for which one request occupies a store node's event loop.
MAX_BATCH_SIZE = 4096
# The requests of one operation that may be in flight to one node.
PIPELINE_DEPTH = 4
# Chunks are read a few at a time, from the least busy replica (journal/bulk-transfers.md).
MAX_BALANCED_BLOB_COUNT = 16

Item = TypeVar("Item")
Result = TypeVar("Result")


class StoreClient(StoreRouter):
    """Every operation takes any number of items, returns results in order and retries through failovers.

    Index operations are linearizable per key, and return only entries that every replica has fsynced.
    ClusterUnavailableError never means absence, and a write that raises it may still take effect.
    A `gc_epoch` argument replaces this client's own, for a request that it makes on behalf of another.
    """

    gc_epoch = 0
    """The epoch of the GC session that protects what this client writes or confirms. 0: no session."""
    is_for_tasks = False
    """Whether this is the client of a worker or of a task, whose uploads no quota refuses."""
    uses_import = False
    """Whether this client has seen a run under an import, whose blobs may be in an attached bundle."""
    on_session_expired: Callable[[], Awaitable[object]] | None = None
    """Awaited when a node refuses `gc_epoch`. If it changes `gc_epoch`, the refused request is repeated."""

    @classmethod
    async def connect(cls, config: ClusterConfig) -> Self:
        """Raises ClusterUnavailableError, AuthenticationError or FormatVersionError."""
        client = cls(config)
        try:
            await client.discover_routes()
        except BaseException:
            client.close()
            raise
        return client

    async def lookup(
        self, keys: Sequence[Key], *, is_provisional: bool = False, gc_epoch: int | None = None
    ) -> list[list[Entry]]:
        """Return the entries of each key, oldest first.

        Misses are checked for damage on every replica unless the lookup `is_provisional`, which suits tasks:
        the queue looks each one up again before it runs.
        """
        method = messages.PROVISIONAL_LOOKUP if is_provisional else messages.LOOKUP
        return await self._call_primaries(method, messages.NamesRequest, keys, keys, gc_epoch)

    async def publish(
        self, items: Sequence[tuple[Key, Entry]], gc_epoch: int | None = None
    ) -> list[list[Entry]]:
        """Append each entry unless its key has one with that variant. Return the entries of each key.

        An entry without the DIGEST_ONLY flag replaces one of its variant that has the flag.
        """
        keys = [key for key, _ in items]
        return await self._call_primaries(messages.PUBLISH, messages.PublishRequest, keys, items, gc_epoch)

    async def replace(
        self, swaps: Sequence[messages.Swap], *, are_markers: bool = False
    ) -> list[list[Entry]]:
        """For each (key, expected, new), put `new` at the position of `expected` if the key still holds it.

        Both entries must have the same variant. Returns the entries of each key afterwards.
        Entries that `are_markers`, such as locks, are in no task tree, so the change logs omit them.
        """
        create_request = functools.partial(messages.SwapRequest, are_markers=are_markers)
        return await self._call_primaries(messages.SWAP, create_request, [swap[0] for swap in swaps], swaps)

    async def discard(
        self, items: Sequence[tuple[Key, Entry]], *, are_markers: bool = False
    ) -> list[list[Entry]]:
        """Remove each entry if its key still holds it. Return the remaining entries of each key."""
        return await self.replace([(key, entry, None) for key, entry in items], are_markers=are_markers)

    async def fetch_log_position(self, gc_epoch: int | None = None) -> LogPosition | None:
        """Return the end of the change logs, or None while a loss may be missing from them."""
        if not all(self.routes.primaries):
            return None
        partition_count = len(self.routes.primaries)
        keys = make_log_keys(range(partition_count), partition_count)
        statuses = await self._call_primaries(
            messages.GET_LOG_STATUSES, messages.NamesRequest, keys, keys, gc_epoch
        )
        return LogPosition.from_statuses(list(filter(None, statuses))) if all(statuses) else None

    async def archive(self, archivals: Sequence[Archival]) -> None:
        """Move entries to their variant keys. `publish`, `replace` and `discard` still find them there."""

        async def send_batch(address: str, batch: list[Archival]) -> list[None]:
            parts = list(split_by_size(batch, lambda item: 1 + len(item.link_keys), MAX_BATCH_SIZE))
            await self._call_pipelined(address, messages.ARCHIVE, messages.ArchiveRequest, parts)
            return [None] * len(batch)

        await self.route_items([item.key for item in archivals], archivals, send_batch)

    async def confirm_blobs(self, digests: Sequence[Digest]) -> list[Digest]:
        """Return the missing `digests`. The others are durable on every replica and stamped for GC."""
        is_saved = await self._call_primaries(messages.CONFIRM_BLOBS, messages.NamesRequest, digests, digests)
        return [digest for digest, is_present in zip(digests, is_saved, strict=True) if not is_present]

    async def get_children(
        self, digests: Sequence[Digest], gc_epoch: int | None = None
    ) -> list[bytes | None]:
        """Confirm each blob like `confirm_blobs`. Return its packed children, or None if it is missing."""
        return await self._call_primaries(
            messages.GET_CHILDREN, messages.NamesRequest, digests, digests, gc_epoch
        )

    async def put_blobs(self, blobs: Sequence[Blob], gc_epoch: int | None = None) -> None:
        """Return when every replica has verified and fsynced `blobs`. May raise StorageFullError."""
        digests = [blob.digest for blob in blobs]
        create_request = functools.partial(messages.PutBlobsRequest, is_for_task=self.is_for_tasks)

        async def send_batch(address: str, batch: list[Blob]) -> list[None]:
            parts = list(split_by_size(batch, messages.measure_blob, messages.BLOB_BATCH_BYTES))
            await self._call_pipelined(address, messages.PUT_BLOBS, create_request, parts, gc_epoch)
            return [None] * len(batch)

        await self.route_items(digests, blobs, send_batch)

    async def get_blobs(self, digests: Sequence[Digest]) -> list[Blob | None]:
        """Return each blob, or None if no replica has an intact copy. The caller verifies the digests."""

        async def fetch_batch(address: str, batch: list[Digest]) -> list[Blob | None]:
            blobs: list[Blob | None] = []
            request_size = MAX_BATCH_SIZE
            while len(blobs) < len(batch):
                request = batch[len(blobs) : len(blobs) + request_size]
                create_hedge = functools.partial(self._create_hedge, address, request)
                response = await self._hedger.run_read(self._request_blobs(address, request), create_hedge)
                request_size = min(2 * len(response), MAX_BATCH_SIZE)
                blobs += response
            return blobs

        unique = list(dict.fromkeys(digests))
        # A backup that lacks a blob raises NotPrimaryError, so only the primary reports absence.
        replicas = self._choose_replicas(unique) if len(unique) <= MAX_BALANCED_BLOB_COUNT else ()
        found = await self.route_items(
            unique, unique, fetch_batch, allow_readers=True, first_addresses=replicas
        )
        return list(map(dict(zip(unique, found, strict=True)).__getitem__, digests))

    async def fetch_placement(self) -> Placement:
        """Return the whole placement map, as one store node knows it."""
        return await self.call_any(messages.GET_PLACEMENT, None)

    async def change_member(self, node_id: NodeId, action: messages.MemberAction) -> None:
        """Change a store node's membership. This needs an admin credential.

        "drain" starts moving its partitions away; it is done when no partition lists the node in `holders`.
        "resume" cancels that. "remove" forgets a node that is drained, or down and whose data is given up.
        """
        member = (await self.fetch_placement()).members.get(node_id)
        request = messages.MemberRequest(node_id, action, member.disk_id if member else "")
        await self.call_any(messages.CHANGE_MEMBER, request)

    @cached_property
    def _hedger(self) -> ReadHedger:
        return ReadHedger()

    async def _request_blobs(self, address: str, digests: list[Digest]) -> list[Blob | None]:
        self._pending_blob_counts[address] += len(digests)
        try:
            return await self.connections.call(address, messages.GET_BLOBS, digests)
        finally:
            self._pending_blob_counts[address] -= len(digests)

    def _create_hedge(
        self, slow_address: str, digests: list[Digest]
    ) -> Coroutine[Any, Any, list[Blob | None]] | None:
        """Read from other replicas, if nothing is awaited from them. A hedge never reports absence."""

        async def fetch_blob(address: str, digest: Digest) -> Blob | None:
            if not any(response := await self._request_blobs(address, [digest])):
                raise ClusterUnavailableError(f"{address} lacks blob {digest.hex()}")
            return response[0]

        if len(digests) > MAX_BALANCED_BLOB_COUNT:
            return None
        addresses = []
        for index in get_partition_indexes(digests, len(self.routes.primaries)):
            replicas = filter(None, [self.routes.primaries[index], *self.routes.backups.get(index, ())])
            idle = [item for item in replicas if item != slow_address and not self._pending_blob_counts[item]]
            if not idle:
                return None
            addresses.append(idle[0])
        return run_concurrently(map(fetch_blob, addresses, digests))

    async def _call_primaries(
        self,
        method: Method[Request, list[Result]],
        create_request: Callable[[int, list[Item]], Request],
        names: Sequence[ObjectName],
        items: Sequence[Item],
        gc_epoch: int | None = None,
    ) -> list[Result]:
        async def send_batch(address: str, batch: list[Item]) -> list[Result]:
            parts = split_by_length(batch, MAX_BATCH_SIZE)
            responses = await self._call_pipelined(address, method, create_request, parts, gc_epoch)
            for part, response in zip(parts, responses, strict=True):
                while len(response) < len(part):
                    remainder = [part[len(response) :]]
                    response.extend(
                        *await self._call_pipelined(address, method, create_request, remainder, gc_epoch)
                    )
            return [result for response in responses for result in response]

        return await self.route_items(names, items, send_batch)

    async def _call_pipelined(
        self,
        address: str,
        method: Method[Request, Result],
        create_request: Callable[[int, list[Item]], Request],
        batches: list[list[Item]],
        foreign_epoch: int | None = None,
    ) -> list[Result]:
        slots = asyncio.Semaphore(PIPELINE_DEPTH)

        async def send_request(batch: list[Item]) -> Result:
            async with slots:
                if foreign_epoch is not None:
                    return await self.connections.call(address, method, create_request(foreign_epoch, batch))
                while True:
                    gc_epoch = self.gc_epoch
                    try:
                        return await self.connections.call(address, method, create_request(gc_epoch, batch))
                    except SessionExpiredError:
                        if self.gc_epoch == gc_epoch and self.on_session_expired is not None:
                            await self.on_session_expired()
                        # The new epoch is lower if the coordinator has been restored from a backup.
                        if self.gc_epoch in (gc_epoch, NO_SESSION_EPOCH):
                            raise

        return await run_concurrently(map(send_request, batches))
