import asyncio
import functools
import io
import random

import msgspec
import numpy as np
import pytest

from recell.cluster.content_client import ContentClient
from recell.execution.child.content_files import get_signature, read_frames, write_nodes
from recell.formats import merkle
from recell.formats.blob import MAX_BLOB_SIZE, create_node, decode_blob, encode_blob
from recell.formats.compression import Codec
from recell.formats.content import Payload, get_digest, get_size, is_stored
from recell.formats.errors import ContentMissingError, CorruptDataError, FormatVersionError
from recell.formats.merkle import CHUNK_SIZE, build_tree, hash_stream
from recell.formats.records import decode_record

BOUNDARY_SIZES = [
    0,
    1,
    512,
    513,
    65_535,
    65_536,
    CHUNK_SIZE - 8,
    CHUNK_SIZE - 1,
    CHUNK_SIZE,
    2 * CHUNK_SIZE + 1,
]


class MemoryBlobStore(dict):
    async def put_blobs(self, blobs):
        self.update((blob.digest, blob) for blob in blobs)

    async def get_blobs(self, digests):
        return [self.get(digest) for digest in digests]

    async def confirm_blobs(self, digests):
        return [digest for digest in digests if digest not in self]


@pytest.mark.parametrize("seed", range(20))
def test_frames_round_trip_through_branch_blobs(seed, monkeypatch, tmp_path):
    monkeypatch.setattr(merkle, "MAX_CHILD_COUNT", 3)
    generator = random.Random(seed)
    frames = [generator.randbytes(generator.choice(BOUNDARY_SIZES)) for _ in range(generator.randint(1, 25))]
    client = ContentClient(MemoryBlobStore())

    contents = asyncio.run(client.put([Payload(frames, generator.randbytes(32 * generator.randrange(9)))]))

    assert list(map(bytes, asyncio.run(client.get(contents))[0])) == frames
    assert get_size(contents[0]) == sum(map(len, frames))
    path = str(tmp_path / "content")
    if is_stored(contents[0]):
        frame_counts = asyncio.run(client.stream_nodes({contents[0]: functools.partial(write_nodes, path)}))
        assert read_frames(path, get_signature(path), frame_counts.get(contents[0], 0)) == frames


def test_content_with_prefetched_chunks_is_read_without_the_store(monkeypatch):
    monkeypatch.setattr(merkle, "MAX_CHILD_COUNT", 3)
    generator, store = random.Random(0), MemoryBlobStore()
    client, frame = ContentClient(store), generator.randbytes(2 * CHUNK_SIZE + 1)
    (content,) = asyncio.run(client.put([Payload([frame], generator.randbytes(32 * 8))]))

    asyncio.run(client.prefetch_chunks(content))
    store.clear()

    assert bytes(asyncio.run(client.get([content]))[0][0]) == frame


@pytest.mark.parametrize("size", BOUNDARY_SIZES)
def test_file_has_the_content_of_its_bytes(size, tmp_path):
    data = random.Random(size).randbytes(size)
    (tmp_path / "source").write_bytes(data)
    client = ContentClient(MemoryBlobStore())

    content = asyncio.run(client.put_file(tmp_path / "source"))
    asyncio.run(client.get_file(content, tmp_path / "copy"))

    assert content == hash_stream(io.BytesIO(data)) == build_tree(Payload([data])).content
    assert (tmp_path / "copy").read_bytes() == data


def test_missing_chunk_is_reported_as_a_miss_of_its_content():
    store = MemoryBlobStore()
    tree = build_tree(Payload([random.Random(0).randbytes(3 * CHUNK_SIZE)]))
    asyncio.run(ContentClient(store).put_trees([tree]))
    del store[tree.nodes[2].digest]

    with pytest.raises(ContentMissingError) as raised:
        asyncio.run(ContentClient(store).get([tree.content]))
    assert raised.value.digests == (get_digest(tree.content),)


@pytest.mark.parametrize("frame_sizes", [[1000], [1000, 1000], [100_000]])
def test_corrupt_content_is_refused(frame_sizes):
    store = MemoryBlobStore()
    tree = build_tree(Payload(list(map(random.Random(0).randbytes, frame_sizes))))
    blob = store[tree.nodes[0].digest] = encode_blob(tree.nodes[0])
    blob.data = memoryview(bytes(blob.data[:-1]) + bytes([blob.data[-1] ^ 1]))

    with pytest.raises(CorruptDataError):
        asyncio.run(ContentClient(store).get([tree.content]))


@pytest.mark.parametrize("dtype", ["f4", "f8"])
def test_compressed_blob_is_verified(dtype):
    body = np.linspace(280, 300, 50_001, dtype=dtype).tobytes() + b"odd"
    blob = encode_blob(create_node(body))
    assert blob.codec != Codec.RAW
    assert bytes(decode_blob(blob).body) == body

    flipped = bytearray(blob.data)
    flipped[len(flipped) // 2] ^= 1
    for change in ({"data": memoryview(flipped)}, {"size": MAX_BLOB_SIZE + 1}, {"children": bytes(32)}):
        with pytest.raises(CorruptDataError):
            decode_blob(msgspec.structs.replace(blob, **change))


def test_record_of_a_newer_version_is_refused():
    with pytest.raises(FormatVersionError, match="version 9"):
        decode_record([b"\x09\x90"], list[int])
