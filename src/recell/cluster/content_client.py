"""Stores and fetches whole contents as pipelined batches of blobs."""

import asyncio
import contextlib
import itertools
from collections.abc import AsyncGenerator, Awaitable, Callable, Iterable, Iterator, Mapping, Sequence
from typing import NamedTuple, Protocol, TypeVar

from recell.cluster.concurrency import run_concurrently
from recell.cluster.pipeline import map_concurrently
from recell.formats.batches import split_by_length, split_by_size
from recell.formats.blob import Blob, Node, decode_blob, encode_blob, hash_node
from recell.formats.content import Content, Payload, get_digest, get_roots, get_size, is_stored
from recell.formats.digest import Buffer, Digest, split_digests
from recell.formats.errors import ContentMissingError, CorruptDataError
from recell.formats.file_locks import open_preserving_locks
from recell.formats.merkle import (
    CHUNK_SIZE,
    ONE_FRAME_HEADER,
    ONE_FRAME_OFFSET,
    ChunkedLayout,
    ContentTree,
    FrameAssembler,
    StreamTree,
    build_tree,
    read_root,
)
from recell.formats.records import decode_record

BATCH_SIZE = 4 * CHUNK_SIZE
BATCH_CHUNK_COUNT = BATCH_SIZE // CHUNK_SIZE
# A download's batch is divided among the store nodes, whose cost is largely per message.
STREAM_CHUNK_COUNT = 16
STREAM_CONCURRENCY = 4
# A smaller batch is cheaper to send than to ask about, and cheaper to hash here than in a thread.
MIN_LARGE_BATCH_SIZE = 256 * 1024
# Threads slow down the hashing of smaller blobs, because each one releases and reacquires the GIL.
MIN_THREADED_BLOB_SIZE = 32 * 1024
# Workers check a larger record of observations, and the client reads a smaller one several times.
MAX_KEPT_BLOB_SIZE = 512 * 1024
MAX_KEPT_SIZE = 32 * 2**20
MAX_KEPT_BLOB_COUNT = 256

T = TypeVar("T")
BlobSource = Callable[[list[Digest]], Awaitable[list[Blob | None]]]
# Receives the index of the first chunk, and consecutive nodes whose bodies are not verified.
NodeWriter = Callable[[int, Iterable[Node]], None]


class _Chunk(NamedTuple):
    content: Content
    chunk_index: int
    digest: Digest


class BlobStore(Protocol):
    async def put_blobs(self, blobs: list[Blob], /) -> object: ...

    async def get_blobs(self, digests: list[Digest], /) -> list[Blob | None]: ...

    async def confirm_blobs(self, digests: list[Digest], /) -> list[Digest]:
        """Protect the blobs from GC and return the digests of those that are absent."""


class ContentClient:
    """Verifies what it reads, except in `stream_nodes`. `fallbacks` serve the blobs that `store` lacks.

    `on_fetch` receives the blobs that each read gets from `store`.
    """

    def __init__(
        self, store: BlobStore, on_fetch: Callable[[Iterable[Blob]], None] = lambda blobs: None
    ) -> None:
        self._on_fetch = on_fetch
        self.fallbacks: list[BlobSource] = []
        self._store = store
        self._kept_blobs: dict[Digest, Blob] = {}
        self._prefetches: dict[Digest, asyncio.Event] = {}

    async def prefetch(self, contents: Iterable[Content]) -> None:
        """Keep the small records among `contents` in memory, so that reading them takes no round trip.

        A read that begins meanwhile waits for this.
        """
        roots = get_roots(item for item in contents if get_size(item) <= MAX_KEPT_BLOB_SIZE)
        digests = [item for item in roots if item not in self._kept_blobs and item not in self._prefetches]
        if prefetches := dict.fromkeys(digests[:MAX_KEPT_BLOB_COUNT], is_finished := asyncio.Event()):
            self._prefetches |= prefetches
            try:
                self.keep_blobs(filter(None, await self._store.get_blobs(list(prefetches))))
            finally:
                is_finished.set()
                for digest in prefetches:
                    del self._prefetches[digest]

    async def prefetch_chunks(self, content: Content) -> None:
        """As `prefetch`, for every blob that a read of the stored `content` needs, whatever its size."""
        if (digest := get_digest(content)) in self._kept_blobs or digest in self._prefetches:
            return
        is_finished = self._prefetches[digest] = asyncio.Event()
        try:
            await ContentClient(self._store, self.keep_blobs).get([content])
        finally:
            is_finished.set()
            del self._prefetches[digest]

    def keep_trees(self, trees: Iterable[ContentTree]) -> None:
        """As `prefetch`, for records that this process has built and stored."""
        roots = (node for tree in trees for node in tree.nodes[-1:])
        self.keep_blobs(encode_blob(node) for node in roots if len(node.body) <= MAX_KEPT_BLOB_SIZE)

    def discard_kept_blobs(self) -> None:
        self._kept_blobs = {}

    def keep_blobs(self, blobs: Iterable[Blob]) -> None:
        """As `prefetch`, for `blobs` that came with another response."""
        small_blobs = {blob.digest: blob for blob in blobs if len(blob.children) <= MAX_KEPT_BLOB_SIZE}
        newest_first = list((self._kept_blobs | small_blobs).values())[: -MAX_KEPT_BLOB_COUNT - 1 : -1]
        batches = split_by_size(newest_first, lambda blob: len(blob.data) + len(blob.children), MAX_KEPT_SIZE)
        self._kept_blobs = {blob.digest: blob for blob in reversed(next(batches, []))}

    def read_kept(self, contents: Sequence[Content]) -> list[list[Buffer]] | None:
        """As `get`, on any thread. Return None unless each of `contents` is inline or one kept blob."""
        kept_blobs, results = self._kept_blobs, []
        for content in contents:
            if not is_stored(content):
                frames: list[Buffer] | ChunkedLayout = [content[1:]]
            elif blob := kept_blobs.get(get_digest(content)):
                frames = read_root(decode_blob(blob))
            else:
                return None
            if isinstance(frames, ChunkedLayout):
                return None
            results.append(frames)
        return results

    async def put(self, payloads: Sequence[Payload]) -> list[Content]:
        trees = await asyncio.to_thread(lambda: [build_tree(payload) for payload in payloads])
        await self.put_trees(trees)
        return [tree.content for tree in trees]

    async def put_trees(self, trees: Iterable[ContentTree]) -> None:
        """Return once every node is durable. Linked contents are not confirmed."""
        nodes = {node.digest: node for tree in trees for node in tree.nodes}
        batches = split_by_size(nodes.values(), lambda node: len(node.body) + len(node.children), BATCH_SIZE)
        async for _ in map_concurrently(self._put_nodes, batches):
            pass

    async def put_file(self, path: str) -> Content:
        with open_preserving_locks(path) as file:
            tree = StreamTree(file)
            nodes = iter(tree)
            while batch := await asyncio.to_thread(list, itertools.islice(nodes, 8 * BATCH_CHUNK_COUNT)):
                await self.put_trees([ContentTree(b"", batch)])
        return tree.content

    async def get(self, contents: Sequence[Content]) -> list[list[Buffer]]:
        """Return each content's frames. Raises one ContentMissingError that names all missing contents."""
        missing: list[Digest] = []

        async def get_batch(batch: list[Content]) -> Iterable[list[Buffer]]:
            try:
                return await self.fetch_batch(batch)
            except ContentMissingError as error:
                missing.extend(error.digests)
                return ()

        batches = map_concurrently(get_batch, split_by_size(contents, get_size, BATCH_SIZE))
        results = [frames async for batch in batches for frames in batch]
        if missing:
            raise _create_missing_error(missing)
        return results

    async def fetch_batch(self, contents: Sequence[Content]) -> Iterator[list[Buffer]]:
        """As `get`, for a few MiB or one large content.

        The iterator verifies and copies small contents, so that the consuming thread reads each from memory
        once. It may raise CorruptDataError.
        """
        digests = get_roots(contents)
        blobs = await self._get_blobs(digests)
        leaves = [blob for blob in blobs if blob and not blob.children and blob.size < MIN_THREADED_BLOB_SIZE]
        if len(leaves) == len(blobs):
            stored: Iterator[list[Buffer]] = _read_leaves(leaves)
        else:
            stored = await self._read_roots(digests, await _decode_blobs(blobs))
        if len(contents) == len(digests):
            return stored
        return (next(stored) if is_stored(content) else [content[1:]] for content in contents)

    async def load_records(self, contents: Sequence[Content], record_type: type[T]) -> list[T]:
        return [decode_record(frames, record_type) for frames in await self.get(contents)]

    async def stream_nodes(self, writers: Mapping[Content, NodeWriter]) -> dict[Content, int]:
        """Pass the only blob of each content, or its chunks, to its writer. Writers run on threads.

        Each node has the right digest, and the caller compares what its writer has stored with that.
        Returns the frame count of each chunked content. Raises one ContentMissingError as `get` does.
        """
        frame_counts: dict[Content, int] = {}
        chunks: list[_Chunk] = []
        missing: list[Digest] = []

        async def add_content(content: Content, root: Node | None) -> None:
            try:
                root = _require_node(root, get_digest(content))
                if root.children and isinstance(layout := read_root(root), ChunkedLayout):
                    frame_counts[content] = layout.frame_count
                    digests = await self._list_chunks(root, layout)
                    chunks.extend(_Chunk(content, *item) for item in enumerate(digests))
                else:
                    await asyncio.to_thread(writers[content], 0, [root])
            except ContentMissingError as error:
                missing.extend(error.digests)

        def write_chunks(batch: list[_Chunk], blobs: list[Blob | None]) -> None:
            pairs = zip(batch, blobs, strict=True)
            for content, group in itertools.groupby(pairs, lambda pair: pair[0].content):
                run = {chunk.chunk_index: blob for chunk, blob in group}
                if not all(run.values()):
                    missing.append(get_digest(content))
                    continue
                # One at a time, so that a chunk is written while it is in the processor's cache.
                nodes = (decode_blob(blob, checks_digest=False) for blob in filter(None, run.values()))
                writers[content](min(run), nodes)

        async def stream_batch(batch: list[_Chunk]) -> None:
            blobs = await self._get_blobs([chunk.digest for chunk in batch])
            await asyncio.to_thread(write_chunks, batch, blobs)

        await run_concurrently(map(add_content, writers, await self._get_nodes(get_roots(writers))))
        batches = split_by_length(chunks, STREAM_CHUNK_COUNT)
        async for _ in map_concurrently(stream_batch, batches, STREAM_CONCURRENCY):
            pass
        if missing:
            raise _create_missing_error(missing)
        return frame_counts

    async def get_file(self, content: Content, path: str) -> None:
        with open(path, "wb") as file:
            if get_size(content) <= CHUNK_SIZE:
                file.write((await self.get([content]))[0][0])
                return
            root, layout = await self._get_chunked_root(content)
            # The first chunk is the frame size table.
            async with contextlib.aclosing(self._iterate_chunks(root, layout, start=1)) as batches:
                async for bodies in batches:
                    await asyncio.to_thread(file.writelines, bodies)

    async def get_range(self, content: Content, start: int, end: int) -> bytes:
        """Return bytes `start` to `end` of a one-frame `content`, fetching only their chunks."""
        if get_size(content) <= CHUNK_SIZE:
            return bytes((await self.get([content]))[0][0][start:end])
        root, layout = await self._get_chunked_root(content)
        # The first chunk is the frame size table.
        digests = (await self._list_chunks(root, layout))[1:][start // CHUNK_SIZE : -(-end // CHUNK_SIZE)]
        bodies = [node.body async for nodes in self._iterate_nodes(root, digests) for node in nodes]
        return b"".join(bodies)[start % CHUNK_SIZE :][: end - start]

    async def iterate_available_bytes(self, content: Content) -> AsyncGenerator[bytes]:
        """Yield the frames of the stored `content` in bounded parts, after any frame size table.

        Missing blobs are skipped. The chunks below a missing branch are unreachable.
        """
        (root,) = await self._get_nodes([get_digest(content)])
        if root is None:
            return
        if not isinstance(layout := read_root(root), ChunkedLayout):
            yield b"".join(layout)
            return
        digests = split_digests(root.children)
        for _ in range(layout.depth):
            branches = await self._get_nodes(digests)
            digests = split_digests(b"".join(node.children for node in branches if node))
        # After a missing branch, the list ends with links, whose bytes are also reachable from `content`.
        batches = map_concurrently(
            self._get_nodes, split_by_length(digests[: layout.chunk_count], BATCH_CHUNK_COUNT)
        )
        async with contextlib.aclosing(batches):
            async for nodes in batches:
                yield b"".join(node.body for node in nodes if node)

    async def _get_chunked_root(self, content: Content) -> tuple[Node, ChunkedLayout]:
        digest = get_digest(content)
        root = _require_node((await self._get_nodes([digest]))[0], digest)
        layout = read_root(root)
        assert isinstance(layout, ChunkedLayout)
        return root, layout

    async def _read_roots(self, digests: list[Digest], roots: list[Node | None]) -> Iterator[list[Buffer]]:
        missing = [digest for digest, root in zip(digests, roots, strict=True) if root is None]
        assembled: dict[int, list[Buffer]] = {}
        for index, root in [item for item in enumerate(filter(None, roots)) if item[1].children]:
            try:
                assembled[index] = await self._assemble_frames(root)
            except ContentMissingError:
                missing.append(root.digest)
        if missing:
            raise _create_missing_error(missing)
        return (
            assembled.pop(index) if root.children else _read_leaf(root)
            for index, root in enumerate(filter(None, roots))
        )

    async def _get_nodes(self, digests: list[Digest]) -> list[Node | None]:
        """Fetch and verify one batch of blobs."""
        return await _decode_blobs(await self._get_blobs(digests))

    async def _get_blobs(self, digests: list[Digest]) -> list[Blob | None]:
        """Return the blobs that claim to have `digests`. They are not verified."""
        for is_finished in set(map(self._prefetches.get, digests)) if self._prefetches else ():
            if is_finished:
                await is_finished.wait()
        if all(kept_blobs := list(map(self._kept_blobs.get, digests))):
            return kept_blobs
        blobs = await self._store.get_blobs(digests)
        self._on_fetch(filter(None, blobs))
        for fallback in () if all(blobs) else self.fallbacks:
            if absent := [index for index, blob in enumerate(blobs) if blob is None]:
                fetched = await fallback([digests[index] for index in absent])
                for index, blob in zip(absent, fetched, strict=True):
                    blobs[index] = blob
        return [
            blob if blob and blob.digest == digest else None
            for digest, blob in zip(digests, blobs, strict=True)
        ]

    async def _put_nodes(self, nodes: list[Node]) -> None:
        if not _needs_thread(sum(len(node.body) for node in nodes), len(nodes)):
            await self._store.put_blobs([encode_blob(node) for node in nodes])
            return
        missing = set(await self._store.confirm_blobs([node.digest for node in nodes]))
        if new_nodes := [node for node in nodes if node.digest in missing]:
            await self._store.put_blobs(await asyncio.to_thread(list, map(encode_blob, new_nodes)))

    async def _assemble_frames(self, root: Node) -> list[Buffer]:
        layout = read_root(root)
        if not isinstance(layout, ChunkedLayout):
            return layout
        assembler = FrameAssembler(layout)
        async for bodies in self._iterate_chunks(root, layout):
            for body in bodies:
                assembler.add_chunk(body)
        return assembler.frames

    async def _list_chunks(self, root: Node, layout: ChunkedLayout) -> list[Digest]:
        digests = split_digests(root.children)
        for _ in range(layout.depth):
            children = [node.children async for nodes in self._iterate_nodes(root, digests) for node in nodes]
            digests = split_digests(b"".join(children))
        return digests[: layout.chunk_count]

    async def _iterate_chunks(
        self, root: Node, layout: ChunkedLayout, start: int = 0
    ) -> AsyncGenerator[list[Buffer]]:
        async for nodes in self._iterate_nodes(root, (await self._list_chunks(root, layout))[start:]):
            yield [node.body for node in nodes]

    def _iterate_nodes(self, root: Node, digests: list[Digest]) -> AsyncGenerator[list[Node]]:
        async def fetch_nodes(batch: list[Digest]) -> list[Node]:
            return [_require_node(node, root.digest) for node in await self._get_nodes(batch)]

        return map_concurrently(fetch_nodes, split_by_length(digests, BATCH_CHUNK_COUNT))


async def _decode_blobs(blobs: list[Blob | None]) -> list[Node | None]:
    nodes = (decode_blob(blob) if blob else None for blob in blobs)
    size = sum([blob.size for blob in blobs if blob])
    return await asyncio.to_thread(list, nodes) if _needs_thread(size, len(blobs)) else list(nodes)


def _require_node(node: Node | None, root_digest: Digest) -> Node:
    if node is None:
        raise _create_missing_error([root_digest])
    return node


def _read_leaves(blobs: list[Blob]) -> Iterator[list[Buffer]]:
    """Verify each blob and yield its frames. The commonest layout takes a shorter path."""
    for blob in blobs:
        data = blob.data
        if data[: len(ONE_FRAME_HEADER)] == ONE_FRAME_HEADER and hash_node(b"", data) == blob.digest:
            yield [data[ONE_FRAME_OFFSET:]]
        else:
            yield _read_leaf(decode_blob(blob))


def _read_leaf(root: Node) -> list[Buffer]:
    frames = read_root(root)
    if isinstance(frames, ChunkedLayout):
        raise CorruptDataError(f"Content {root.digest.hex()} is chunked but lists no chunks")
    return frames


def _needs_thread(size: int, blob_count: int) -> bool:
    return size >= max(MIN_LARGE_BATCH_SIZE, blob_count * MIN_THREADED_BLOB_SIZE)


def _create_missing_error(digests: list[Digest]) -> ContentMissingError:
    digests = list(dict.fromkeys(digests))
    others = f" and {len(digests) - 1} more" if len(digests) > 1 else ""
    message = (
        f"The store lacks content {digests[0].hex()[:16]}{others}. All copies were lost, or no checkpoint "
        "referenced it: `recell gc` deletes such data once it is unused for --keep-unused"
    )
    return ContentMissingError(message, tuple(digests))
