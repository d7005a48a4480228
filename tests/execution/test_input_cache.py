"""A worker's cache of task inputs: its bounds, and its verification."""

import asyncio
import contextlib
import os
import random
import shutil
from collections import Counter
from unittest.mock import AsyncMock

import msgspec
import pytest

from recell.cluster.content_client import ContentClient
from recell.cluster.store_client import StoreClient
from recell.execution.child.channel import HEADER_SIZE, LocalContent
from recell.execution.child.content_files import get_signature, read_frames
from recell.execution.worker import input_cache
from recell.execution.worker.disk_cache import DiskCache
from recell.execution.worker.input_cache import InputCache, describe_input
from recell.execution.worker.reporter import convert_error
from recell.execution.worker.uploads import Uploader
from recell.formats.content import Payload, get_digest, get_size
from recell.formats.errors import ClusterUnavailableError, ContentMissingError, CorruptDataError
from recell.formats.merkle import CHUNK_SIZE
from tests.formats.test_content_round_trip import MemoryBlobStore
from tests.support.cluster import wait_until


class CacheDriver:
    def __init__(self, directory, sizes, capacity=2**30):
        self.store = MemoryBlobStore()
        client = ContentClient(self.store)
        create_frame = random.Random(0).randbytes
        payloads = [Payload([create_frame(7), create_frame(size - 7)]) for size in sizes]
        self.contents = asyncio.run(client.put(payloads))
        self.expected_frames = dict(zip(self.contents, [item.frames for item in payloads], strict=True))
        self.counters = Counter()
        self.disk = DiskCache(str(directory), capacity)
        self.cache = InputCache(client, client, AsyncMock(return_value=[]), self.disk, self.counters)

    def check_contents(self, contents):
        """Fetch and compare `contents`. The result keeps their files."""
        inputs = {}

        async def fetch_inputs():
            inputs.update(await self.cache.get_contents(contents))

        asyncio.run(fetch_inputs())
        for content in contents:
            assert load_input(inputs[content]) == self.expected_frames[content]
        return inputs


def load_input(item):
    local = describe_input(item)
    return local.frames or read_frames(local.path, local.signature, local.chunked_frame_count)


def flip_last_byte(path):
    with open(path, "r+b", buffering=0) as file:
        offset = file.seek(-1, os.SEEK_END)
        os.pwrite(file.fileno(), bytes([file.read(1)[0] ^ 1]), offset)


def test_one_error_names_every_missing_input(tmp_path):
    driver = CacheDriver(tmp_path, [999, 200_000, CHUNK_SIZE, 2 * CHUNK_SIZE + 1] * 2)
    lost_digests = set(map(get_digest, driver.contents[4:]))
    for digest in lost_digests:
        del driver.store[digest]
    with pytest.raises(ContentMissingError) as raised:
        driver.check_contents(driver.contents)
    assert set(raised.value.digests) == lost_digests
    driver.check_contents(driver.contents[:4])


def test_inputs_share_requests_and_a_lost_chunk_names_only_its_content(tmp_path, monkeypatch):
    driver = CacheDriver(tmp_path, [2 * CHUNK_SIZE + 9] * 6)
    lost_content = driver.contents[2]
    del driver.store[driver.store[get_digest(lost_content)].children[-32:]]
    monkeypatch.setattr(driver.store, "get_blobs", AsyncMock(wraps=driver.store.get_blobs))
    with pytest.raises(ContentMissingError) as raised:
        driver.check_contents(driver.contents)
    assert raised.value.digests == (get_digest(lost_content),)
    assert driver.store.get_blobs.call_count == 3
    driver.check_contents([content for content in driver.contents if content != lost_content])


def test_cached_inputs_need_no_store(tmp_path):
    driver = CacheDriver(tmp_path, [999, 200_000, 3 * CHUNK_SIZE])
    driver.check_contents(driver.contents)
    driver.store.clear()
    driver.check_contents(driver.contents)


@pytest.mark.parametrize("size", [200_000, 3 * CHUNK_SIZE])
@pytest.mark.parametrize("damage_file", [flip_last_byte, os.unlink, lambda path: os.truncate(path, 100)])
def test_damaged_file_is_never_loaded(tmp_path, size, damage_file):
    driver = CacheDriver(tmp_path, [size])
    [file] = driver.check_contents(driver.contents).values()
    damage_file(file.path)
    with pytest.raises(OSError, match="recell-content"):
        load_input(file)
    driver.check_contents(driver.contents)
    assert driver.counters["cache_damaged_files_total"] == 1


def test_chunk_that_arrives_corrupt_is_never_loaded(tmp_path):
    driver = CacheDriver(tmp_path, [3 * CHUNK_SIZE])
    [content] = driver.contents
    chunk = next(blob for blob in driver.store.values() if blob.size == CHUNK_SIZE)
    chunk.data = memoryview(bytes(CHUNK_SIZE))
    assert asyncio.run(driver.cache.get_contents([content])) == {content: None}
    assert not driver.cache.is_cached(content)
    with pytest.raises(CorruptDataError, match="does not match its digest"):
        asyncio.run(driver.cache.get_in_memory(content))


def test_later_lease_detects_damage_that_leaves_no_trace_in_the_file_status(tmp_path):
    driver = CacheDriver(tmp_path, [3 * CHUNK_SIZE])
    [file] = driver.check_contents(driver.contents).values()
    flip_last_byte(file.path)
    file.signature = get_signature(file.path)
    wait_until(lambda: not file.is_verified())
    driver.check_contents(driver.contents)
    assert driver.counters["cache_damaged_files_total"] == 1


def test_least_recently_used_file_is_evicted_but_outlives_its_lease(tmp_path):
    driver = CacheDriver(tmp_path, [200_000] * 3, capacity=400_000)
    first, second, third = driver.contents
    driver.check_contents([first])
    lease_inputs = driver.check_contents([second])
    driver.check_contents([first])
    driver.disk.take_update()
    driver.check_contents([third])
    update = driver.disk.take_update()
    assert (update.added, update.removed) == ([third], [second])
    assert load_input(lease_inputs.pop(second)) == driver.expected_frames[second]
    assert len(os.listdir(tmp_path)) == 2


def test_cache_takes_half_of_the_free_space_and_yields_it_to_others(tmp_path, monkeypatch):
    def get_disk_usage(path):
        return usage._replace(free=2_050_000 - sum(item.stat().st_size for item in tmp_path.iterdir()))

    usage = shutil.disk_usage(tmp_path)
    monkeypatch.setattr(shutil, "disk_usage", get_disk_usage)
    driver = CacheDriver(tmp_path, [200_000] * 20)
    for content in driver.contents:
        driver.check_contents([content])
    assert len(os.listdir(tmp_path)) == 5

    (tmp_path / "other").write_bytes(bytes(2_000_000))
    asyncio.run(driver.disk.evict_files())
    assert os.listdir(tmp_path) == ["other"]
    assert asyncio.run(driver.cache.get_contents([content])) == {content: None}
    assert load_input(asyncio.run(driver.cache.get_in_memory(content))) == driver.expected_frames[content]

    (tmp_path / "other").unlink()
    driver.check_contents([content])
    assert driver.disk.size == get_size(content)


def test_result_that_the_disk_damages_before_its_upload_is_not_saved(cluster, tmp_path):
    driver = CacheDriver(tmp_path, [3 * CHUNK_SIZE + 11])
    [file] = driver.check_contents(driver.contents).values()
    flip_last_byte(file.path)
    damaged_digests = [file.extents[max(file.extents)].digest]

    async def upload_file():
        with contextlib.closing(await StoreClient.connect(cluster.config)) as store:
            uploader = Uploader(store)
            with pytest.raises(ClusterUnavailableError, match="damaged") as raised:
                await (await uploader.start_file_upload(file, []))
            assert convert_error([b"task"], raised.value) == [] and not uploader.trusts_files
            assert await store.confirm_blobs(damaged_digests) == damaged_digests

    asyncio.run(upload_file())


def test_small_inputs_of_a_large_reduction_come_in_bounded_parts(tmp_path, monkeypatch):
    monkeypatch.setattr(input_cache, "PART_SIZE", 20_000)
    monkeypatch.setattr(input_cache, "MEMORY_CACHE_SIZE", 30_000)
    driver = CacheDriver(tmp_path, [200_000, *[999] * 100])

    async def fetch_twice():
        first = await driver.cache.get_lease_inputs(driver.contents)
        for content in driver.contents[1:50]:
            del driver.store[get_digest(content)]
        assert (await driver.cache.get_lease_inputs(driver.contents))[1] == first[1]
        return first

    inputs, parts = asyncio.run(fetch_twice())
    assert len(inputs) < 15 and max(len(part.message) for part in parts) < 20_000
    for part in parts:
        inputs |= msgspec.msgpack.decode(part.message[HEADER_SIZE:], type=dict[bytes, LocalContent])
    assert {content: load_input(item) for content, item in inputs.items()} == driver.expected_frames


def test_one_error_names_the_missing_inputs_of_all_parts(tmp_path, monkeypatch):
    monkeypatch.setattr(input_cache, "PART_SIZE", 20_000)
    driver = CacheDriver(tmp_path, [999] * 100)
    lost_digests = set(map(get_digest, driver.contents[::9]))
    for digest in lost_digests:
        del driver.store[digest]
    with pytest.raises(ContentMissingError) as raised:
        asyncio.run(driver.cache.get_lease_inputs(driver.contents))
    assert set(raised.value.digests) == lost_digests
