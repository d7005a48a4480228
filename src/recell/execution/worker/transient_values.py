"""Keeps the values that only connect two tasks on this worker's disk, and fetches those of other workers.

A transient value is no task result: it has one copy, and the client executes its producer again if that is
lost (client/lineage.py). It is deleted after its last expected use. Until then it is not evicted, because
values are used in the order of their creation. A task that finds no room puts its values in the store.
See journal/dask-transient-values.md.
"""

import asyncio
import contextlib
import os
import re
import time
from collections import Counter, defaultdict
from collections.abc import Iterable
from dataclasses import dataclass
from typing import Any

from recell.cluster.concurrency import run_concurrently
from recell.cluster.store_client import StoreClient
from recell.execution import protocol
from recell.execution.child.channel import TransientCopy, TransientValue
from recell.execution.protocol import TransientLocation, TransientRange
from recell.execution.worker.disk_cache import CacheFile, DiskCache
from recell.formats.arguments import Argument, Composite
from recell.formats.batches import split_by_size
from recell.formats.digest import Digest
from recell.formats.errors import RecellError
from recell.rpc.handlers import HandlerTable
from recell.rpc.method import Method
from recell.rpc.pool import ConnectionPool

MAX_CACHE_FRACTION = 3 / 4
# Consumers with saved results never use a value. It is deleted after this many seconds without a use...
MAX_UNUSED_TIME = 6 * 3600.0
# ...or once no value of this worker has been added or used for this many.
MAX_IDLE_TIME = 600.0
MESSAGE_SIZE = 4 * 2**20
PEER_TIMEOUT = 10.0
# A worker that did not answer is not asked again for this many seconds.
PEER_RETRY_DELAY = 30.0

# The inline content of the BlockDigest that stands for a transient value (client/dask/transient_blocks.py).
_REFERENCE = re.compile(rb"\0.{,64}BlockDigest.{,16}digestC (.{32})ub\.", re.DOTALL)


@dataclass(slots=True)
class _Entry:
    file: CacheFile
    offset: int
    size: int
    remaining_use_count: int
    last_use_time: float


def list_transient_digests(arguments: Iterable[Argument]) -> list[Digest]:
    """Return the values that a call with `arguments` is expected to ask for."""
    contents = (item for argument in arguments if isinstance(argument, Composite) for item in argument.inputs)
    return [match[1] for match in map(_REFERENCE.fullmatch, contents) if match]


class TransientValues:
    """`address` is this worker's. The files count against the capacity of `disk`. Readers verify them."""

    def __init__(self, client: StoreClient, address: str, disk: DiskCache, counters: Counter[str]) -> None:
        self._client, self._address, self._disk, self._counters = client, address, disk, counters
        self._pool = ConnectionPool(client.config.credential, server_roles=None)
        self._entries: dict[Digest, _Entry] = {}
        self._retry_times: dict[str, float] = {}

    def __len__(self) -> int:
        return len(self._entries)

    async def create_file(self, size: int) -> CacheFile | None:
        """Return a file for a task to write, or None if `size` bytes do not fit."""
        if (
            not self._address
            or self._disk.get_unlisted_size() + size > self._disk.capacity * MAX_CACHE_FRACTION
        ):
            return None
        return await self._disk.create_file(size)

    def remove_idle_values(self) -> None:
        """The entries are in the order of their last use."""
        entries, now = self._entries, time.monotonic()
        if entries and next(reversed(entries.values())).last_use_time < now - MAX_IDLE_TIME:
            entries.clear()
        while entries and next(iter(entries.values())).last_use_time < now - MAX_UNUSED_TIME:
            del entries[next(iter(entries))]

    async def add_values(self, file: CacheFile | None, values: list[TransientValue]) -> bool:
        """Announce `values`, which are in `file` or else in the store.

        Return whether they must be put in the store too, because an earlier copy was unreachable.
        """
        locations, offset = [], 0
        for value in values:
            if file:
                earlier = self._entries.pop(value.digest, None)
                use_count = value.use_count + (earlier.remaining_use_count if earlier else 0)
                self._entries[value.digest] = _Entry(file, offset, value.size, use_count, time.monotonic())
                offset += value.size
            holders = {self._address: value.size} if file else {}
            locations.append((value.digest, TransientLocation(holders, value.content)))
            self._counters["transient_bytes_total" if file else "spilled_transient_bytes_total"] += value.size
        digests = [value.digest for value in values]
        return any(await self._call_directory(protocol.ADD_TRANSIENTS, digests, locations))

    async def get_values(self, digests: list[Digest]) -> tuple[list[TransientCopy | None], list[CacheFile]]:
        """Return a copy of each of `digests`, or None if it is lost, and the files of the copies."""
        entries = list(map(self._entries.get, digests))
        copies = [
            TransientCopy(self._address, item.file.path, item.offset, item.size) if item else None
            for item in entries
        ]
        files = [entry.file for entry in entries if entry]
        if not (indices := [index for index, entry in enumerate(entries) if entry is None]):
            return copies, files
        absent = [digests[index] for index in indices]
        found = await self._call_directory(protocol.FIND_TRANSIENTS, absent, absent)
        locations = {index: location for index, location in zip(indices, found, strict=True) if location}
        unreachable: set[int] = set()
        while pending := _pop_holders(locations, self._address):
            ranges, size = {}, 0
            for index, (address, value_size) in pending.items():
                ranges[index], size = (address, size, value_size), size + value_size
            file = await self._disk.create_file(size) or CacheFile.create_in_memory()
            files.append(file)
            failures = await self._download_values(file, {index: digests[index] for index in ranges}, ranges)
            unreachable.update(index for index in failures if ranges[index][0] in self._retry_times)
            for index in ranges.keys() - failures:
                copies[index] = TransientCopy(ranges[index][0], file.path, *ranges[index][1:])
                del locations[index]
        for index, location in locations.items():
            copies[index] = TransientCopy(content=location.content) if location.content else None
        if lost := [digests[index] for index in unreachable if copies[index] is None]:
            await self._call_directory(protocol.REPORT_UNREACHABLE, lost, lost)
        return copies, files

    async def release_uses(self, uses: list[tuple[str, Digest]]) -> None:
        """Tell the holders that a task has used their values. A task that lacks one input uses none."""
        digests: defaultdict[str, list[Digest]] = defaultdict(list)
        for address, digest in uses:
            digests[address].append(digest)
        self._count_uses(digests.pop(self._address, []))
        for address, items in digests.items():
            with contextlib.suppress(RecellError):
                (await self._pool.get(address, PEER_TIMEOUT)).notify(protocol.RELEASE_TRANSIENTS, items)

    def register(self, server: HandlerTable) -> None:
        server.register(protocol.READ_TRANSIENTS, lambda ranges, _: self._serve_ranges(ranges))
        server.register(protocol.RELEASE_TRANSIENTS, lambda digests, _: self._count_uses(digests))

    def close(self) -> None:
        self._pool.close()

    async def _serve_ranges(self, ranges: list[TransientRange]) -> list[bytes]:
        """A range of a lost value has no bytes."""
        entries = [self._entries.get(item.digest) for item in ranges]
        return await asyncio.to_thread(list, map(_read_range, entries, ranges))

    def _count_uses(self, digests: list[Digest]) -> None:
        for digest in digests:
            if entry := self._entries.pop(digest, None):
                entry.remaining_use_count -= 1
                entry.last_use_time = time.monotonic()
                if entry.remaining_use_count > 0:
                    self._entries[digest] = entry

    async def _download_values(
        self, file: CacheFile, digests: dict[int, Digest], sources: dict[int, tuple[str, int, int]]
    ) -> set[int]:
        """Write each value to `file`, given its holder, offset and size. Return the indices that failed."""
        requests: defaultdict[str, list[tuple[int, TransientRange]]] = defaultdict(list)
        for index, (address, _, size) in sources.items():
            requests[address] += [
                (index, TransientRange(digests[index], start, min(MESSAGE_SIZE, size - start)))
                for start in range(0, size, MESSAGE_SIZE)
            ]
        failures: set[int] = set()

        async def download_ranges(address: str) -> None:
            for batch in split_by_size(requests[address], lambda pair: pair[1].size, MESSAGE_SIZE):
                parts = await self._read_ranges(address, [item for _, item in batch])
                failures.update(
                    index for (index, item), part in zip(batch, parts, strict=True) if len(part) != item.size
                )
                offsets = [sources[index][1] + item.offset for index, item in batch]
                await asyncio.to_thread(_write_ranges, file.path, zip(offsets, parts, strict=True))
                self._counters["peer_transient_bytes_total"] += sum(map(len, parts))

        await run_concurrently(map(download_ranges, requests))
        return failures

    async def _read_ranges(self, address: str, ranges: list[TransientRange]) -> list[bytes]:
        if self._retry_times.get(address, 0) <= time.monotonic():
            self._retry_times.pop(address, None)
            try:
                return await self._pool.call(address, protocol.READ_TRANSIENTS, ranges, PEER_TIMEOUT)
            except RecellError:
                self._retry_times[address] = time.monotonic() + PEER_RETRY_DELAY
        return [b""] * len(ranges)

    async def _call_directory(
        self, method: Method[Any, Any], digests: list[Digest], items: list[Any]
    ) -> list[Any]:
        return await self._client.route_items(
            digests,
            items,
            lambda address, batch: self._client.connections.call(address, method, batch, PEER_TIMEOUT),
            allow_readers=True,
        )


def _pop_holders(locations: dict[int, TransientLocation], own_address: str) -> dict[int, tuple[str, int]]:
    """Remove the newest other holder from each of `locations`, and return it with the size of its copy."""
    holders = {}
    for index, location in locations.items():
        location.holders.pop(own_address, None)
        if address := next(iter(location.holders), ""):
            holders[index] = address, location.holders.pop(address)
    return holders


def _read_range(entry: _Entry | None, item: TransientRange) -> bytes:
    if entry:
        with contextlib.suppress(OSError), open(entry.file.path, "rb", buffering=0) as file:
            return os.pread(file.fileno(), item.size, entry.offset + item.offset)
    return b""


def _write_ranges(path: str, parts: Iterable[tuple[int, bytes]]) -> None:
    with open(os.open(path, os.O_WRONLY | os.O_CREAT, 0o600), "wb") as file:
        for offset, data in parts:
            file.seek(offset)
            file.write(data)
