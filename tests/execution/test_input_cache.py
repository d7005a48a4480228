"""A worker's fetch of small and large task inputs."""

import asyncio
import random

import pytest

from recell.cluster.content_client import ContentClient
from recell.execution.child.worker_store import load_frames
from recell.execution.worker.input_cache import InputCache
from recell.formats.content import Payload, get_digest
from recell.formats.errors import ContentMissingError
from recell.formats.merkle import CHUNK_SIZE
from tests.formats.test_content_round_trip import MemoryBlobStore


def test_one_error_names_every_missing_input(tmp_path):
    client = ContentClient(store := MemoryBlobStore())
    create_frame = random.Random(0).randbytes
    payloads = [
        Payload([create_frame(7), create_frame(size)]) for size in [999, CHUNK_SIZE, 2 * CHUNK_SIZE + 1] * 2
    ]
    contents = asyncio.run(client.put(payloads))
    lost_digests = set(map(get_digest, contents[3:]))
    for digest in lost_digests:
        del store[digest]
    cache = InputCache(client, client, str(tmp_path))

    with pytest.raises(ContentMissingError) as raised:
        asyncio.run(cache.get_contents(contents))
    assert set(raised.value.digests) == lost_digests
    found = asyncio.run(cache.get_contents(contents[:3]))
    assert [load_frames(found[content]) for content in contents[:3]] == [item.frames for item in payloads[:3]]
