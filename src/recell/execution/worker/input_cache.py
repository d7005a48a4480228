"""Provides the contents that tasks need: small ones from memory, and large ones as verified files."""

import asyncio
import contextlib
import dataclasses
import functools
import weakref
from collections import Counter, OrderedDict
from collections.abc import Awaitable, Callable, Iterable, Iterator
from typing import TypeAlias

from recell.cluster.content_client import STREAM_CHUNK_COUNT, ContentClient
from recell.cluster.pipeline import map_concurrently
from recell.execution.child.channel import LocalContent, encode_message
from recell.execution.child.content_files import write_nodes
from recell.execution.protocol import MIN_CACHED_SIZE
from recell.execution.worker.disk_cache import CacheFile, DiskCache, Extent
from recell.formats.batches import split_by_size
from recell.formats.blob import Blob, Node, decode_blob
from recell.formats.content import Content, get_digest, get_size
from recell.formats.errors import ContentMissingError, CorruptDataError
from recell.formats.memory import retain_freed_buffers
from recell.formats.merkle import CHUNK_SIZE

MEMORY_CACHE_SIZE = 64 * 1024 * 1024
# One step of the event loop handles small contents of this total size, _ENTRY_OVERHEAD included.
PART_SIZE = 8 * 1024 * 1024
# The parts of the latest lease stay for this many seconds, because the next one may have the same.
PART_RETENTION = 10.0
_ENTRY_OVERHEAD = 512

# None stands for a content for which the disk has no room. A task process asks for it when it loads it.
Input: TypeAlias = LocalContent | CacheFile | None


@dataclasses.dataclass(eq=False)
class ContentPart:
    """A message for a task process with small contents. It costs the garbage collector one object."""

    message: bytearray


def describe_input(item: Input) -> LocalContent:
    """Return the message for a task process. The caller keeps `item` while that may open its file."""
    if isinstance(item, CacheFile):
        return LocalContent([], item.path, item.signature, item.chunked_frame_count)
    return item or LocalContent([])


class InputCache:
    """`shared_contents` may read from other workers. It serves the contents that `select_popular` returns."""

    def __init__(
        self,
        contents: ContentClient,
        shared_contents: ContentClient,
        select_popular: Callable[[list[Content]], Awaitable[list[Content]]],
        disk: DiskCache,
        counters: Counter[str],
    ) -> None:
        self._contents = contents
        self._shared_contents = shared_contents
        self._select_popular = select_popular
        self._disk = disk
        self._counters = counters
        self._fetches: dict[Content, asyncio.Task[dict[Content, Input]]] = {}
        self._small: OrderedDict[Content, LocalContent] = OrderedDict()
        self._small_size = 0
        self._memory_files: weakref.WeakValueDictionary[Content, CacheFile] = weakref.WeakValueDictionary()
        self._parts: weakref.WeakValueDictionary[tuple[Content, ...], ContentPart]
        self._parts = weakref.WeakValueDictionary()
        self._retention: asyncio.TimerHandle | None = None
        retain_freed_buffers()

    def is_cached(self, content: Content) -> bool:
        return content in self._small or self._disk.find_file(content) is not None

    async def get_contents(self, contents: Iterable[Content]) -> dict[Content, Input]:
        """Raises ContentMissingError. Concurrent requests for a content share one download."""
        contents = list(dict.fromkeys(contents))
        if fetches := {self._fetches[content] for content in contents if content in self._fetches}:
            await asyncio.wait(fetches)
        found = {content: self._find_verified(content) for content in contents}
        if absent := [content for content in contents if not found[content]]:
            fetch = asyncio.create_task(self._fetch_contents(absent))
            self._fetches.update(dict.fromkeys(absent, fetch))
            found |= await fetch
        self._record_use({content: item for content, item in found.items() if isinstance(item, LocalContent)})
        return found

    async def get_lease_inputs(
        self, contents: Iterable[Content]
    ) -> tuple[dict[Content, Input], list[ContentPart]]:
        """As `get_contents` for distinct `contents`, but return each PART_SIZE of small ones as a part."""
        remaining: list[Content] = []
        errors: list[ContentMissingError] = []

        def iterate_batches() -> Iterator[tuple[Content, ...]]:
            batch, batch_size = [], 0
            for content in contents:
                if (size := get_size(content)) >= MIN_CACHED_SIZE:
                    remaining.append(content)
                    continue
                batch.append(content)
                if (batch_size := batch_size + size + _ENTRY_OVERHEAD) >= PART_SIZE:
                    yield tuple(batch)
                    batch, batch_size = [], 0
            remaining.extend(batch)

        async def get_batch(batch: Iterable[Content]) -> dict[Content, Input]:
            try:
                return await self.get_contents(batch)
            except ContentMissingError as error:
                errors.append(error)
                return {}

        async def get_part(batch: tuple[Content, ...]) -> ContentPart:
            if (part := self._parts.get(batch)) is None:
                part = ContentPart(encode_message(found := await get_batch(batch)))
                if found:
                    self._parts[batch] = part
            return part

        parts = [part async for part in map_concurrently(get_part, iterate_batches(), concurrency=4)]
        inputs = await get_batch(remaining)
        _raise_missing_contents(errors)
        if parts:
            if self._retention:
                self._retention.cancel()
            self._retention = asyncio.get_running_loop().call_later(PART_RETENTION, len, parts)
        return inputs, parts

    async def get_in_memory(self, content: Content) -> CacheFile:
        """Return a large `content` without using the disk."""
        if (file := self._memory_files.get(content)) is None:
            file = CacheFile.create_in_memory()
            await self._download_files({content: file})
            if not await _select_intact({content: file}):
                raise CorruptDataError(f"Content {get_digest(content).hex()} does not match its digest")
            self._memory_files[content] = file
        return file

    async def add_results(self, blobs: dict[Content, Blob]) -> None:
        """Cache new results that have one blob each."""
        files = await self._create_files(blobs)

        def write_files() -> None:
            for content, file in files.items():
                _write_nodes(file, 0, [decode_blob(blobs[content])])

        with contextlib.suppress(OSError):
            await asyncio.to_thread(write_files)
            for content, file in files.items():
                self._disk.add_file(content, file)

    def _find_verified(self, content: Content) -> Input:
        if get_size(content) < MIN_CACHED_SIZE:
            return self._small.get(content)
        file = self._disk.find_file(content)
        return file if file and file.is_verified() else None

    async def _fetch_contents(self, contents: list[Content]) -> dict[Content, Input]:
        fetched: dict[Content, Input] = {}
        errors: list[ContentMissingError] = []

        async def fetch_batch(batch: list[Content]) -> None:
            try:
                fetched.update(
                    await (self._fetch_small(batch) if batch is small else self._fetch_large(batch))
                )
            except ContentMissingError as error:
                errors.append(error)

        small = [content for content in contents if get_size(content) < MIN_CACHED_SIZE]
        large = [content for content in contents if get_size(content) >= MIN_CACHED_SIZE]
        try:
            batches = filter(None, [small, *split_by_size(large, _estimate_chunk_count, STREAM_CHUNK_COUNT)])
            async for _ in map_concurrently(fetch_batch, batches):
                pass
            _raise_missing_contents(errors)
            return fetched
        finally:
            for content in contents:
                self._fetches.pop(content, None)

    async def _fetch_small(self, contents: list[Content]) -> dict[Content, LocalContent]:
        # Copied, because a frame would keep the whole response that it came in alive.
        return {
            content: LocalContent([memoryview(bytes(frame)) for frame in frames])
            for content, frames in zip(contents, await self._contents.get(contents), strict=True)
        }

    async def _fetch_large(self, contents: list[Content]) -> dict[Content, CacheFile]:
        """The result lacks the contents that the disk cannot hold."""
        cached = {content: file for content in contents if (file := self._disk.find_file(content))}
        files = await _select_intact(cached)
        self._counters["cache_hit_bytes_total"] += sum(map(get_size, files))
        for content in cached.keys() - files.keys():
            self._counters["cache_damaged_files_total"] += 1
            self._disk.remove_file(content)
        if new_files := await self._create_files(item for item in contents if item not in files):
            with contextlib.suppress(OSError):
                await self._download_files(new_files)
                for content, file in (await _select_intact(new_files)).items():
                    files[content] = file
                    self._disk.add_file(content, file)
        return files

    async def _create_files(self, contents: Iterable[Content]) -> dict[Content, CacheFile]:
        return {item: file for item in contents if (file := await self._disk.create_file(get_size(item)))}

    async def _download_files(self, files: dict[Content, CacheFile]) -> None:
        writers = {content: functools.partial(_write_nodes, file) for content, file in files.items()}
        client = self._shared_contents if await self._select_popular(list(files)) else self._contents
        for content, frame_count in (await client.stream_nodes(writers)).items():
            files[content].chunked_frame_count = frame_count
        self._counters["cache_miss_bytes_total"] += sum(map(get_size, files))

    def _record_use(self, used: dict[Content, LocalContent]) -> None:
        for content, local in used.items():
            if self._small.pop(content, None) is None:
                self._small_size += get_size(content) + _ENTRY_OVERHEAD
            self._small[content] = local
        # What the latest request used stays whatever its size: the next lease probably shares it.
        while self._small_size > MEMORY_CACHE_SIZE and len(self._small) > len(used):
            self._small_size -= get_size(self._small.popitem(last=False)[0]) + _ENTRY_OVERHEAD


def _raise_missing_contents(errors: list[ContentMissingError]) -> None:
    if errors:
        digests = tuple(digest for error in errors for digest in error.digests)
        raise ContentMissingError(str(errors[0]), digests)


def _estimate_chunk_count(content: Content) -> int:
    return max(get_size(content) // CHUNK_SIZE, 1)


async def _select_intact(files: dict[Content, CacheFile]) -> dict[Content, CacheFile]:
    intact = ((content, file) for content, file in files.items() if file.verify_digests())
    return await asyncio.to_thread(lambda: dict(intact)) if files else {}


def _write_nodes(file: CacheFile, first_index: int, nodes: Iterable[Node]) -> None:
    def record_extents() -> Iterator[Node]:
        for index, node in enumerate(nodes, first_index):
            file.extents[index] = Extent(node.digest, node.children, len(node.body))
            yield node

    write_nodes(file.path, first_index, record_extents())
