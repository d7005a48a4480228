"""The Merkle tree of a payload.

A payload of at most CHUNK_SIZE bytes with few links is one blob: its body holds the frames and its
children are the links. A larger one has a root whose children are its chunks followed by its links.
A child list longer than MAX_CHILD_COUNT is replaced by branch blobs with empty bodies, `depth` times.

The chunks encode a sequence of segments, each starting a new chunk: the frame size table followed
by the small frames, then each large frame. An array therefore has the same chunks in every value.
"""

import itertools
import os
import struct
from collections.abc import Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from typing import BinaryIO

import msgspec

from recell.formats.batches import split_by_length
from recell.formats.blob import Node, create_node
from recell.formats.content import INLINE_TAG, MAX_INLINE_SIZE, Content, Payload, make_stored_content
from recell.formats.digest import DIGEST_SIZE, Buffer, Digest
from recell.formats.errors import FormatVersionError
from recell.formats.memory import allocate_buffer

CHUNK_SIZE = 1024 * 1024
MIN_LARGE_FRAME_SIZE = 64 * 1024
MAX_CHILD_COUNT = 32 * 1024
MIN_CHUNKS_PER_THREAD = 4
MAX_HASH_THREADS = 8

_SINGLE_BLOB_LAYOUT = 2
_CHUNKED_LAYOUT = 3
_SINGLE_BLOB_HEADER = struct.Struct("<B3xI")  # layout, frame count
_CHUNKED_HEADER = struct.Struct("<BBQQ")  # layout, depth, frame count, chunk count
ONE_FRAME_HEADER = _SINGLE_BLOB_HEADER.pack(_SINGLE_BLOB_LAYOUT, 1)
ONE_FRAME_OFFSET = len(ONE_FRAME_HEADER) + 8


class ContentTree(msgspec.Struct):
    """A content and its nodes, children before parents. The nodes alias the payload's buffers."""

    content: Content
    nodes: list[Node]


class ChunkedLayout(msgspec.Struct, frozen=True):
    """After `depth` levels of branches, the first `chunk_count` descendants are the chunks."""

    depth: int
    frame_count: int
    chunk_count: int


def build_tree(payload: Payload) -> ContentTree:
    """Hash `payload` without copying its large frames."""
    frames = [memoryview(frame).cast("B") if memoryview(frame).nbytes else b"" for frame in payload.frames]
    sizes = [len(frame) for frame in frames]
    size = sum(sizes)
    if len(frames) == 1 and size <= MAX_INLINE_SIZE and not payload.links:
        return ContentTree(INLINE_TAG + frames[0], [])
    size_table = _pack_sizes(sizes)
    if len(size_table) + size <= CHUNK_SIZE and len(payload.links) <= MAX_CHILD_COUNT * DIGEST_SIZE:
        header = _SINGLE_BLOB_HEADER.pack(_SINGLE_BLOB_LAYOUT, len(frames))
        root = create_node(b"".join([header, size_table, *frames]), payload.links)
        return ContentTree(make_stored_content(root.digest, size), [root])

    first_segment = b"".join([size_table, *(frame for frame in frames if len(frame) < MIN_LARGE_FRAME_SIZE)])
    segments = [memoryview(first_segment), *(frame for frame in frames if len(frame) >= MIN_LARGE_FRAME_SIZE)]
    bodies = [body for segment in segments for body in split_by_length(memoryview(segment), CHUNK_SIZE)]
    chunks = _hash_chunks(bodies)
    tree = _build_root([chunk.digest for chunk in chunks], len(frames), size, payload.links)
    return ContentTree(tree.content, chunks + tree.nodes)


class StreamTree:
    """Yields the nodes of a one-frame payload read from a buffered stream, in bounded memory.

    `content` is set when iteration ends, and equals what `build_tree` gives for the same bytes.
    """

    content: Content

    def __init__(self, stream: BinaryIO) -> None:
        self._stream = stream

    def __iter__(self) -> Iterator[Node]:
        body = self._stream.read(CHUNK_SIZE)
        if len(body) < CHUNK_SIZE:
            tree = build_tree(Payload([body]))
        else:
            digests, size = [], 0
            while body:
                chunk = create_node(body)
                yield chunk
                digests.append(chunk.digest)
                size += len(body)
                body = self._stream.read(CHUNK_SIZE) if len(body) == CHUNK_SIZE else b""
            tree = build_stream_root(b"".join(digests), size)
        self.content = tree.content
        yield from tree.nodes


def build_stream_root(chunk_digests: bytes, size: int) -> ContentTree:
    """Return the nodes above the data chunks of a one-frame payload of `size` >= CHUNK_SIZE bytes."""
    size_table = create_node(_pack_sizes([size]))
    tree = _build_root([size_table.digest, *split_by_length(chunk_digests, DIGEST_SIZE)], 1, size, b"")
    return ContentTree(tree.content, [size_table, *tree.nodes])


def hash_stream(stream: BinaryIO) -> Content:
    """Return the content that storing the rest of `stream` would give."""
    tree = StreamTree(stream)
    for _ in tree:
        pass
    return tree.content


def read_root(root: Node) -> list[Buffer] | ChunkedLayout:
    """Return the frames of a single-blob payload, or the layout of a chunked one."""
    body = memoryview(root.body)
    layout, _ = _SINGLE_BLOB_HEADER.unpack_from(body)
    if layout == _CHUNKED_LAYOUT:
        return ChunkedLayout(*_CHUNKED_HEADER.unpack(body)[1:])
    if layout != _SINGLE_BLOB_LAYOUT:
        raise FormatVersionError(f"Content {root.digest.hex()} has layout {layout}; upgrade recell")
    return read_single_blob(body)


def read_single_blob(body: memoryview) -> list[Buffer]:
    _, frame_count = _SINGLE_BLOB_HEADER.unpack_from(body)
    start = _SINGLE_BLOB_HEADER.size + 8 * frame_count
    if frame_count == 1:
        return [body[start:]]
    sizes = struct.unpack_from(f"<{frame_count}Q", body, _SINGLE_BLOB_HEADER.size)
    offsets = itertools.accumulate(sizes, initial=start)
    return [bytearray(body[begin:end]) for begin, end in itertools.pairwise(offsets)]


def split_chunked_frames(data: memoryview, frame_count: int) -> list[Buffer]:
    """Return the frames in `data`, which has chunk `index` at `index * CHUNK_SIZE`. Large ones are views."""
    sizes = struct.unpack_from(f"<{frame_count}Q", data)
    small_offset = 8 * frame_count
    offset = small_offset + sum(size for size in sizes if size < MIN_LARGE_FRAME_SIZE)
    frames: list[Buffer] = []
    for size in sizes:
        if size < MIN_LARGE_FRAME_SIZE:
            frames.append(bytearray(data[small_offset : small_offset + size]))
            small_offset += size
        else:
            offset += -offset % CHUNK_SIZE + size
            frames.append(data[offset - size : offset])
    return frames


class FrameAssembler:
    """Rebuilds the frames of a chunked payload from its chunk bodies, given in order."""

    def __init__(self, layout: ChunkedLayout) -> None:
        self._frame_count = layout.frame_count
        self._first_segment = bytearray()
        self._destinations: Iterator[memoryview] | None = None
        self.frames: list[Buffer] = []

    def add_chunk(self, body: Buffer) -> None:
        if self._destinations is not None:
            next(self._destinations)[:] = body
            return
        self._first_segment += body
        offset = 8 * self._frame_count
        if len(self._first_segment) < offset:
            return
        sizes = struct.unpack_from(f"<{self._frame_count}Q", self._first_segment)
        if len(self._first_segment) < offset + sum(size for size in sizes if size < MIN_LARGE_FRAME_SIZE):
            return
        destinations = []
        for size in sizes:
            if size < MIN_LARGE_FRAME_SIZE:
                self.frames.append(self._first_segment[offset : offset + size])
                offset += size
            else:
                self.frames.append(allocate_buffer(size))
                destinations += split_by_length(memoryview(self.frames[-1]), CHUNK_SIZE)
        self._destinations = iter(destinations)


def _pack_sizes(sizes: Sequence[int]) -> bytes:
    return struct.pack(f"<{len(sizes)}Q", *sizes)


def _hash_chunks(bodies: list[memoryview]) -> list[Node]:
    thread_count = min(len(bodies) // MIN_CHUNKS_PER_THREAD, MAX_HASH_THREADS, os.cpu_count() or 1)
    if thread_count < 2:
        return list(map(create_node, bodies))
    parts = split_by_length(bodies, -(-len(bodies) // thread_count))
    # The pool is per call because a shared one would not survive fork.
    with ThreadPoolExecutor(thread_count, "recell-hash") as pool:
        return list(itertools.chain.from_iterable(pool.map(lambda part: list(map(create_node, part)), parts)))


def _build_root(chunk_digests: list[Digest], frame_count: int, size: int, links: bytes) -> ContentTree:
    children = b"".join(chunk_digests) + links
    nodes: list[Node] = []
    depth = 0
    max_children_size = MAX_CHILD_COUNT * DIGEST_SIZE
    while len(children) > max_children_size:
        branches = [create_node(b"", part) for part in split_by_length(children, max_children_size)]
        nodes += branches
        children = b"".join(branch.digest for branch in branches)
        depth += 1
    root = create_node(
        _CHUNKED_HEADER.pack(_CHUNKED_LAYOUT, depth, frame_count, len(chunk_digests)), children
    )
    return ContentTree(make_stored_content(root.digest, size), [*nodes, root])
