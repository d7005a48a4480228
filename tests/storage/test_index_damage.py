"""A damaged index raises an error instead of reporting a stored row as absent."""

import contextlib
import random
import resource

import lmdb
import pytest

from recell.formats.blob import create_node, encode_blob
from recell.formats.errors import ClusterUnavailableError, CorruptDataError
from recell.storage.index import LmdbIndex
from recell.storage.node_storage import NodeStorage
from tests.storage.test_disk_faults import PAGE_SIZE
from tests.storage.test_node_storage import run_with_storage


@pytest.mark.parametrize(("byte_index", "mask"), [(0, 1), (0, 128), (1, 64), (32, 1)])
def test_flipped_key_bit_never_hides_a_row(tmp_path, byte_index, mask):
    generator = random.Random(0)
    keys = sorted(b"\1" + generator.randbytes(32) for _ in range(300))
    with contextlib.closing(LmdbIndex(tmp_path)) as index:
        index.stage([(key, b"value") for key in keys])
        index.commit()
        data = (tmp_path / "data.mdb").read_bytes()
        # The first key of each leaf page is also in the branch page.
        offsets = {find(key) for key in keys for find in (data.find, data.rfind) if data.count(key) > 1}
        assert offsets
        with open(tmp_path / "data.mdb", "r+b", buffering=0) as file:
            for offset in sorted(offsets | set(map(data.find, keys[::10]))):
                file.seek(offset + byte_index)
                file.write(bytes([data[offset + byte_index] ^ mask]))
                for key in keys:
                    with contextlib.suppress(CorruptDataError):
                        assert index.get([key]) == [b"value"]
                with contextlib.suppress(CorruptDataError):
                    assert [key for key, _ in index.scan(b"\1", b"\2", 1000)] == keys
                file.seek(0)
                file.write(data)
        assert index.get([b"\0", keys[0], keys[0] + b"0", b"\2"]) == [None, b"value", None, None]


@pytest.mark.parametrize(
    "read_blob_row",
    [
        lambda engine, digest: engine.get_blobs([digest]),
        lambda engine, digest: engine.find_missing([digest]),
        lambda engine, digest: engine.scan_digests(),
    ],
    ids=["read", "confirmation", "backfill"],
)
def test_blob_that_an_outdated_page_hides_is_unavailable_and_returns(tmp_path, read_blob_row):
    *old_blobs, blob = [encode_blob(create_node(b"%d" % number)) for number in range(10)]
    index_file = tmp_path / "index" / "data.mdb"

    async def hide_blob(storage):
        pages = []
        for blobs in (old_blobs, [blob]):
            storage.engine.put_blobs(blobs)
            await storage.sync()
            await storage.flush_index()
            data = index_file.read_bytes()
            offset = data.index(blobs[0].digest) // PAGE_SIZE * PAGE_SIZE
            pages.append(data[offset : offset + PAGE_SIZE])
        with open(index_file, "r+b") as file:
            file.seek(offset)
            file.write(pages[0])
        with pytest.raises(ClusterUnavailableError, match="outdated page"):
            read_blob_row(storage.engine, blob.digest)

    run_with_storage(tmp_path, hide_blob)
    with contextlib.closing(NodeStorage(tmp_path)) as storage:
        assert storage.engine.get_blobs([blob.digest]) == [blob]


@pytest.mark.parametrize("seed", range(3))
def test_intact_index_matches_its_range_checksums(tmp_path, seed):
    """Reads overlap open transactions, and follow failed commits and shrinking."""
    generator, committed = random.Random(seed), {}
    suffixes = [generator.choices([0, 1, 15, 16, 255], k=generator.randint(0, 5)) for _ in range(600)]
    keys = [bytes([generator.randrange(3), *suffix]) for suffix in suffixes]
    limits = resource.getrlimit(resource.RLIMIT_FSIZE)

    def check_reads():
        assert index.get(keys) == list(map(committed.get, keys))
        start, stop = sorted(generator.sample(keys, 2))
        limit = generator.choice([1, 20, 1000])
        expected = sorted(row for row in committed.items() if start <= row[0] < stop)
        assert index.scan(start, stop, limit) == expected[:limit]

    with contextlib.closing(LmdbIndex(tmp_path)) as index:
        index.verify_keys()
        for _ in range(30):
            staged = {}
            for _ in range(2):
                rows = {key: generator.choice([None, generator.randbytes(300)]) for key in keys[::-3]}
                generator.shuffle(keys)
                index.stage(list(rows.items()))
                staged |= rows
                check_reads()
            if generator.random() < 0.3:
                with pytest.raises((OSError, lmdb.Error)), contextlib.ExitStack() as stack:
                    stack.callback(resource.setrlimit, resource.RLIMIT_FSIZE, limits)
                    resource.setrlimit(resource.RLIMIT_FSIZE, (2 * PAGE_SIZE, limits[1]))
                    index.commit()
            else:
                index.commit()
                committed = {key: value for key, value in (committed | staged).items() if value is not None}
            for step in filter(None, index.shrink(1 << 40, 0)) if generator.random() < 0.3 else ():
                step()
                check_reads()
