"""Follows the routing table, and retries requests through failovers."""

import asyncio
import itertools
import logging
import random
import time
from collections import Counter
from collections.abc import Awaitable, Callable, Sequence
from typing import Any, TypeVar

from recell.cluster.concurrency import Notifier, run_concurrently
from recell.cluster.config import ClusterConfig
from recell.cluster.node_connections import NodeConnections
from recell.cluster.placement import ObjectName, RoutingTable, get_partition_indexes
from recell.cluster.store_messages import WATCH_ROUTES, WatchRequest
from recell.formats.errors import ClusterError, ClusterUnavailableError, RecellError
from recell.rpc.connection import DEFAULT_TIMEOUT
from recell.rpc.errors import raise_if_all_foreign
from recell.rpc.method import Method, Request, Response
from recell.rpc.pool import ConnectionPool

RETRY_TIMEOUT = 120.0
MAX_RETRY_DELAY = 0.5
# A long poll for the routing table lasts this long, so that a failed node is replaced within a failover.
WATCH_DURATION = 1.0
REDUNDANT_WATCH_DURATION = 15.0
# Failures that last this long are an outage, which users are told about. A failover is shorter.
MIN_OUTAGE_DURATION = 3.0
# An outage is over once no attempt has failed for this long.
_OUTAGE_EXPIRY = 2.5

_DISCOVERY_CONCURRENCY = 4
_DISCOVERY_STAGGER = 0.25
# Nodes listed as down are tried occasionally, because the routing table may be outdated.
_SEED_PROBABILITY = 0.25
_MIN_RETRY_DELAY = 0.01

Item = TypeVar("Item")
Result = TypeVar("Result")

_logger = logging.getLogger(__name__)


class StoreRouter:
    """Use an instance on one event loop only."""

    def __init__(
        self, config: ClusterConfig, pool: ConnectionPool | None = None, rng: random.Random | None = None
    ) -> None:
        self.config = config
        self.pool = pool or ConnectionPool(config.credential)
        self.pool.list_relays = self.list_relays
        self.connections = NodeConnections(self.pool)
        """Connections obtained here close when their node is declared down."""
        self.routes = RoutingTable(primaries=[None])
        self.retry_timeout = RETRY_TIMEOUT
        """Seconds from the first failure of a request until it raises ClusterUnavailableError."""
        self._pending_blob_counts: Counter[str] = Counter()
        self._random = rng or random.Random()
        self._preferred_address = ""
        self._has_seed = asyncio.Event()  # Is clear while `discover_routes` has no connection.
        self._has_seed.set()
        self._callbacks: list[Callable[[], object]] = []
        self._routes_changed = Notifier()
        self._watcher: asyncio.Task[None] | None = None
        self._watch_duration = WATCH_DURATION
        self._is_closed = False
        self._outage_cause, self._outage_end_time = "", 0.0

    async def discover_routes(self) -> None:
        """Fetch the routing table from the first seed address that answers, then follow its changes.

        A restarting cluster looks like a stopped one, so this waits for `retry_timeout` and says so.
        `call_any` and `call_once` need only a connection, so their requests share that round trip.
        """
        self._has_seed.clear()
        loop = asyncio.get_running_loop()
        start_time, is_reported = loop.time(), False
        seeds = self._random.sample(self.config.store_addresses, len(self.config.store_addresses))
        errors: dict[str, ClusterUnavailableError] = {}
        connected_seeds: list[str] = []

        async def poll_seeds(index: int) -> None:
            await asyncio.sleep(index * _DISCOVERY_STAGGER)
            addresses = seeds[index::_DISCOVERY_CONCURRENCY]
            for address in itertools.cycle(addresses):
                try:
                    await self.connections.get_connection(address)
                    connected_seeds.append(address)
                    self._preferred_address = self._preferred_address or address
                    self._has_seed.set()
                    await self._fetch_routes(address)
                    if self.routes.version:
                        self._preferred_address = address
                        return
                    errors[address] = ClusterUnavailableError(f"{address}: the store nodes are starting")
                except ClusterUnavailableError as error:
                    errors[address] = error
                    await asyncio.sleep(_DISCOVERY_STAGGER / len(addresses))

        tasks = [
            asyncio.create_task(poll_seeds(index)) for index in range(min(len(seeds), _DISCOVERY_CONCURRENCY))
        ]
        try:
            while not self.routes.version:
                await asyncio.wait(tasks, timeout=_DISCOVERY_STAGGER, return_when=asyncio.FIRST_COMPLETED)
                for failure in [task.exception() for task in tasks if task.done()]:
                    if failure is not None:
                        raise failure
                raise_if_all_foreign([errors.get(seed) for seed in seeds])
                duration = loop.time() - start_time
                if self.routes.version or duration < min(MIN_OUTAGE_DURATION, self.retry_timeout):
                    continue
                cause = next(iter(errors.values()), f"{seeds[0]}: no response")
                if duration >= self.retry_timeout:
                    raise ClusterUnavailableError(
                        f"The cluster is unreachable ({cause}); check it with `recell cluster status`"
                    )
                if not is_reported:
                    is_reported = True
                    _logger.warning(
                        "recell: waiting up to %g s for a store node (%s)", self.retry_timeout, cause
                    )
        finally:
            for task in tasks:
                task.cancel()
            self._has_seed.set()
        for address in sorted(set(connected_seeds).difference(self.routes.addresses.values())):
            self.connections.disconnect(address)  # The node may be down, and have requests to answer.
        self.start_watching()

    def start_watching(self) -> None:
        """Follow the routing table in the background. Requests wait until there is one."""
        if self._watcher is None:
            self._watcher = asyncio.create_task(self._watch_routes())

    async def watch_second_node(self) -> None:
        """Poll another node too, until cancelled. No single failure hides a change, so polls can be rare."""
        self._watch_duration = REDUNDANT_WATCH_DURATION
        try:
            while True:
                addresses = self.list_relays(self._preferred_address)
                if not (addresses and await self._poll_routes(self._random.choice(addresses))):
                    await self._routes_changed.wait(WATCH_DURATION)
        finally:
            self._watch_duration = WATCH_DURATION

    def close(self) -> None:
        """Close every connection. Requests in progress raise ClusterError."""
        self._is_closed = True
        if self._watcher is not None:
            self._watcher.cancel()
        self.connections.close()
        self._routes_changed.notify_all()

    def record_failure(self, cause: str, duration: float) -> None:
        """Record a failed attempt of an operation that has been failing for `duration` seconds."""
        if duration >= MIN_OUTAGE_DURATION:
            self._outage_cause, self._outage_end_time = cause, time.monotonic() + _OUTAGE_EXPIRY

    def get_outage_cause(self) -> str:
        """Return why the cluster is unavailable, or "" if it is available. Any thread may call this."""
        return self._outage_cause if time.monotonic() < self._outage_end_time else ""

    def get_primary(self, name: ObjectName) -> str | None:
        """Return the address of the primary of a key or digest, or None while it has none."""
        return self.get_primaries([name])[0]

    def get_primaries(self, names: Sequence[ObjectName]) -> list[str | None]:
        primaries = self.routes.primaries
        return [primaries[index] for index in get_partition_indexes(names, len(primaries))]

    def list_relays(self, address: str) -> list[str]:
        """Return the other store nodes that are up, if the one at `address` is. They can reach it."""
        addresses = self.routes.addresses.values()
        return [other for other in addresses if other != address] if address in addresses else []

    def add_placement_callback(self, callback: Callable[[], object]) -> None:
        """Call `callback()` after each change of `routes`."""
        self._callbacks.append(callback)

    async def call_any(
        self, method: Method[Request, Response], request: Request, timeout: float | None = DEFAULT_TIMEOUT
    ) -> Response:
        """Call the idempotent `method` on any store node. `timeout` applies to each attempt."""
        failure_time = None
        while True:
            try:
                return await self.call_once(method, request, timeout)
            except ClusterUnavailableError as error:
                failure_time = await self._wait_for_retry(error, failure_time)

    async def call_once(
        self, method: Method[Request, Response], request: Request, timeout: float | None
    ) -> Response:
        """Make one attempt of `call_any`."""
        await self._has_seed.wait()
        address, live_addresses = self._preferred_address, list(self.routes.addresses.values())
        if address not in (live_addresses or self.config.store_addresses):
            address = self._random.choice(live_addresses or self.config.store_addresses)
        try:
            return await self.connections.call(address, method, request, timeout)
        except ClusterUnavailableError:
            self._replace_preferred_address(address)
            raise

    async def route_items(
        self,
        names: Sequence[ObjectName],
        items: Sequence[Item],
        send_batch: Callable[[str, list[Item]], Awaitable[list[Result]]],
        *,
        allow_readers: bool = False,
        first_addresses: Sequence[str | None] = (),
        take_progress_time: Callable[[], float] = float,
    ) -> list[Result]:
        """Send each item to the primary of its name, and return the results in the order of `items`.

        `send_batch(address, items)` must be idempotent. With `allow_readers`, the items of an unavailable
        partition go to one of its live holders. `first_addresses` override the primaries for one attempt.
        `take_progress_time()` returns the seconds of the last attempt that `retry_timeout` does not count.
        """
        results: list[Any] = [None] * len(items)
        failures: list[tuple[list[int], ClusterUnavailableError]] = []

        async def send_group(address: str | None, indexes: list[int]) -> None:
            try:
                if address is None:
                    raise ClusterUnavailableError("too few of the store nodes that hold the data are up")
                batch_results = await send_batch(address, [items[index] for index in indexes])
            except ClusterUnavailableError as error:
                failures.append((indexes, error))
            else:
                for index, result in zip(indexes, batch_results, strict=True):
                    results[index] = result

        remaining: Sequence[int] = range(len(items))
        failure_time = None
        addresses = first_addresses or self._choose_addresses(names, allow_readers)
        while True:
            groups: dict[str | None, list[int]] = {address: [] for address in dict.fromkeys(addresses)}
            for index, address in zip(remaining, addresses, strict=True):
                groups[address].append(index)
            await run_concurrently(send_group(*group) for group in groups.items())
            if not failures:
                return results
            progress_time = take_progress_time()
            if failure_time is not None:
                failure_time += progress_time
            failure_time = await self._wait_for_retry(failures[0][1], failure_time)
            remaining = [index for indexes, _ in failures for index in indexes]
            addresses = self._choose_addresses([names[index] for index in remaining], allow_readers)
            failures.clear()

    def _choose_addresses(self, names: Sequence[ObjectName], allow_readers: bool) -> list[str | None]:
        if not (allow_readers and self.routes.readers):
            return self.get_primaries(names)
        addresses = list(self.routes.primaries)
        for index, readers in self.routes.readers.items():
            addresses[index] = self._random.choice(readers) if readers else None
        return [addresses[index] for index in get_partition_indexes(names, len(addresses))]

    def _choose_replicas(self, digests: Sequence[ObjectName]) -> list[str | None]:
        """Return, for each digest, the replica from which this client awaits the fewest blobs."""
        indexes = get_partition_indexes(digests, len(self.routes.primaries))
        get_count = self._pending_blob_counts.__getitem__
        return [
            address and min([address, *self.routes.backups.get(index, ())], key=get_count)
            for index, address in zip(
                indexes, self._choose_addresses(digests, allow_readers=True), strict=True
            )
        ]

    async def _wait_for_retry(self, error: ClusterUnavailableError, failure_time: float | None) -> float:
        """Back off, and return the time of the request's first failure. Raises after `retry_timeout`."""
        now = asyncio.get_running_loop().time()
        failure_time = now if failure_time is None else failure_time
        self.record_failure(str(error), now - failure_time)
        if now - failure_time >= self.retry_timeout:
            failure = ClusterUnavailableError(
                f"The cluster was unavailable for {self.retry_timeout:g} s ({error}); "
                "check it with `recell cluster status`"
            )
            failure.has_exhausted_retries = True
            raise failure from None
        if not self._is_closed:
            delay = min(_MIN_RETRY_DELAY + (now - failure_time) / 2, MAX_RETRY_DELAY)
            await self._routes_changed.wait(delay * self._random.uniform(0.5, 1.0))
        if self._is_closed:
            raise ClusterError("The store client is closed") from None
        return failure_time

    def _replace_preferred_address(self, failed_address: str) -> str:
        """Choose another node for requests that any node can serve, unless that has already happened."""
        if self._preferred_address == failed_address:
            addresses = list(self.routes.addresses.values())
            if len(addresses) <= 1 or self._random.random() < _SEED_PROBABILITY:
                addresses += self.config.store_addresses
            others = [address for address in addresses if address != failed_address]
            self._preferred_address = self._random.choice(others) if others else failed_address
        return self._preferred_address

    async def _watch_routes(self) -> None:
        loop, failure_time = asyncio.get_running_loop(), None
        while True:
            address = self._preferred_address or self._replace_preferred_address("")
            if await self._poll_routes(address):
                failure_time = None
                if self.routes.addresses and address not in self.routes.addresses.values():
                    self._replace_preferred_address(address)  # A slow node would report changes late.
            else:
                failure_time = failure_time or loop.time()
                self.record_failure("no store node answers", loop.time() - failure_time)
                self._replace_preferred_address(address)
                await asyncio.sleep(self._random.uniform(0.02, 0.2))

    async def _poll_routes(self, address: str) -> bool:
        """Return whether the node at `address` answered."""
        try:
            await self._fetch_routes(address)
        except RecellError:
            return False
        return True

    async def _fetch_routes(self, address: str) -> None:
        duration = self._watch_duration if address in self.routes.addresses.values() else WATCH_DURATION
        request = WatchRequest(self.routes.version, duration)
        routes = await self.connections.call(address, WATCH_ROUTES, request, duration + WATCH_DURATION)
        if routes is None or routes.version <= self.routes.version:
            return
        for failed_address in sorted({*self.routes.addresses.values()} - {*routes.addresses.values()}):
            self.connections.disconnect(failed_address)
        self.routes = routes
        self._routes_changed.notify_all()
        for callback in self._callbacks:
            try:
                callback()
            except Exception:
                _logger.exception("a placement callback failed")
