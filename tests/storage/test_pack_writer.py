"""Buffered and direct writes give the same file."""

import contextlib
import random

import pytest

from recell.storage.pack_writer import MIN_DIRECT_WRITE_SIZE, STAGING_SIZE, PackWriter


@pytest.mark.parametrize(
    "sizes",
    [[5, 4091], [5, MIN_DIRECT_WRITE_SIZE - 5], [MIN_DIRECT_WRITE_SIZE + 1], [7, 2 * STAGING_SIZE - 7, 0]],
    ids=["buffered", "direct", "misaligned", "several-parts"],
)
def test_file_holds_the_concatenated_buffers(tmp_path, sizes):
    path, rng, expected = tmp_path / "pack", random.Random(0), b""
    with contextlib.closing(PackWriter()) as writer:
        for buffer_sizes in ([4096], sizes, [4096]):
            buffers = list(map(rng.randbytes, buffer_sizes))
            writer.write(str(path), len(expected), buffers)
            expected += b"".join(buffers)
            assert path.read_bytes() == expected
