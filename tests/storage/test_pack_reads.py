"""Direct and buffered reads give the same bytes."""

import contextlib
import random

from recell.storage.files import MIN_DIRECT_READ_SIZE, PackDirectory


def test_first_and_repeated_reads_of_misaligned_and_truncated_extents(tmp_path):
    size = MIN_DIRECT_READ_SIZE + 3
    data = random.Random(0).randbytes(3 * size)
    extents = [(offset, size) for offset in (0, 4095, 2 * size, 3 * size - 1, 3 * size + 1, 4 * size)]
    with contextlib.closing(PackDirectory(tmp_path)) as files:
        files.write(1, 0, [data])
        for _ in range(2):
            assert files.read(1, extents) == [data[offset : offset + size] for offset, _ in extents]
            assert files.read(2, extents) == [b""] * len(extents)
        assert files.read(1, []) == []
