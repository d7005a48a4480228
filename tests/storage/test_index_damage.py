"""A damaged index raises an error instead of reporting a stored row as absent."""

import contextlib
import random

import pytest

from recell.formats.errors import CorruptDataError
from recell.storage.index import LmdbIndex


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
