"""Fetches the contents that tasks need, and keeps recent ones."""

import asyncio
import contextlib
import os
import tempfile
import weakref
from collections import OrderedDict
from collections.abc import Iterable

from recell.cluster.content_client import ContentClient
from recell.cluster.pipeline import map_concurrently
from recell.execution.child.channel import CONTENT_FILE_SUFFIX, LocalContent
from recell.formats.arguments import Argument, Composite
from recell.formats.content import STORED_TAG, Content, get_size
from recell.formats.digest import Buffer
from recell.formats.errors import ContentMissingError
from recell.formats.memory import retain_freed_buffers
from recell.formats.merkle import CHUNK_SIZE

CACHE_SIZE = 256 * 1024 * 1024
# A larger content reaches task processes as a file that each task maps, not through the socket.
MAX_MESSAGE_CONTENT_SIZE = CHUNK_SIZE
# A content of this size is worth a round trip to ask whether another worker can serve it.
MIN_SHARED_SIZE = 128 * 1024
_FRAME_ALIGNMENT = 64
_ENTRY_OVERHEAD = 512


def list_stored_contents(arguments: Iterable[Argument]) -> list[Content]:
    contents: list[Content] = []
    for argument in arguments:
        if isinstance(argument, Composite):
            contents += list_stored_contents([argument.template, *argument.inputs])
        elif argument[:1] == STORED_TAG:
            contents.append(argument)
    return contents


class InputCache:
    """A content stays available while it is referenced, and then until it is the least recently used."""

    def __init__(
        self, contents: ContentClient, shared_contents: ContentClient, scratch_directory: str
    ) -> None:
        self._contents = contents
        self._shared_contents = shared_contents
        self._scratch_directory = scratch_directory
        self._available: weakref.WeakValueDictionary[Content, LocalContent] = weakref.WeakValueDictionary()
        self._fetches: dict[Content, asyncio.Task[dict[Content, LocalContent]]] = {}
        self._recent: OrderedDict[Content, LocalContent] = OrderedDict()
        self._recent_size = 0
        retain_freed_buffers()

    async def get_contents(self, contents: Iterable[Content]) -> dict[Content, LocalContent]:
        """Raises ContentMissingError. Concurrent requests for a content share one download."""
        contents = list(dict.fromkeys(contents))
        if fetches := {self._fetches[content] for content in contents if content in self._fetches}:
            await asyncio.wait(fetches)
        found = {content: local for content in contents if (local := self._available.get(content))}
        if absent := [content for content in contents if content not in found]:
            fetch = asyncio.create_task(self._fetch_contents(absent))
            self._fetches.update(dict.fromkeys(absent, fetch))
            found |= await fetch
        self._record_use(found)
        return found

    async def _fetch_contents(self, contents: list[Content]) -> dict[Content, LocalContent]:
        fetched: dict[Content, LocalContent] = {}
        errors: list[ContentMissingError] = []
        source = self._shared_contents if max(map(get_size, contents)) >= MIN_SHARED_SIZE else self._contents

        async def fetch_batch(batch: list[Content]) -> None:
            try:
                fetched.update(zip(batch, await self._fetch_batch(source, batch), strict=True))
            except ContentMissingError as error:
                errors.append(error)

        small = [content for content in contents if get_size(content) <= MAX_MESSAGE_CONTENT_SIZE]
        large = [[content] for content in contents if get_size(content) > MAX_MESSAGE_CONTENT_SIZE]
        try:
            async for _ in map_concurrently(fetch_batch, filter(None, [small, *large])):
                pass
            if errors:
                digests = tuple(digest for error in errors for digest in error.digests)
                raise ContentMissingError(str(errors[0]), digests)
            self._available.update(fetched)
            return fetched
        finally:
            for content in contents:
                self._fetches.pop(content, None)

    async def _fetch_batch(self, source: ContentClient, batch: list[Content]) -> list[LocalContent]:
        """`batch` has one content larger than MAX_MESSAGE_CONTENT_SIZE, or only smaller ones."""
        if get_size(batch[0]) > MAX_MESSAGE_CONTENT_SIZE:
            return [await asyncio.to_thread(self._write_file, await source.get_frame_parts(batch[0]))]
        # Copied, because a frame would keep the whole response that it came in alive.
        return [
            LocalContent([memoryview(bytes(frame)) for frame in frames]) for frames in await source.get(batch)
        ]

    def _record_use(self, used: dict[Content, LocalContent]) -> None:
        for content, local in used.items():
            if self._recent.pop(content, None) is None:
                self._recent_size += get_size(content) + _ENTRY_OVERHEAD
            self._recent[content] = local
        # What the latest request used stays whatever its size: the next lease probably shares it.
        while self._recent_size > CACHE_SIZE and len(self._recent) > len(used):
            self._recent_size -= get_size(self._recent.popitem(last=False)[0]) + _ENTRY_OVERHEAD

    def _write_file(self, frames: list[list[Buffer]]) -> LocalContent:
        descriptor, path = tempfile.mkstemp(CONTENT_FILE_SUFFIX, dir=self._scratch_directory)
        local = LocalContent([], path, [])
        weakref.finalize(local, _remove_file, path)
        with open(descriptor, "wb") as file:
            for parts in frames:
                file.write(bytes(-file.tell() % _FRAME_ALIGNMENT))
                local.extents.append((file.tell(), sum(map(file.write, parts))))
        return local


def _remove_file(path: str) -> None:
    with contextlib.suppress(FileNotFoundError):
        os.unlink(path)
