"""Measures the CPU time of a store node's index checks at its start, and of one checked miss.

    python -m benchmarks.index_start --rows 500000 --density 125000000

The index has --rows entries and as many blobs. With --density, the keys are as dense as in a key
space of that many rows, which gives the cost of a miss in a store of that size while its index is cached.
"""

import argparse
import contextlib
import os
import random
import tempfile
import time
from pathlib import Path

from recell.storage.files import PackDirectory
from recell.storage.index import LmdbIndex
from recell.storage.recovery import recover_table
from recell.storage.rows import BLOB_PREFIX, LOCATION

ENTRY_PREFIX = b"\1"
MISS_COUNT = 10_000
ROWS_PER_COMMIT = 50_000


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--rows", type=int, default=500_000)
    parser.add_argument("--density", type=int)
    arguments = parser.parse_args()
    row_count, key_step = arguments.rows, 2**64 // (arguments.density or arguments.rows)

    def create_key(prefix: bytes, number: int) -> bytes:
        return prefix + (number * key_step).to_bytes(8) + os.urandom(24)

    with tempfile.TemporaryDirectory() as directory:
        with contextlib.closing(LmdbIndex(Path(directory, "index"))) as index:
            for prefix, value in ((ENTRY_PREFIX, bytes(60)), (BLOB_PREFIX, LOCATION.pack(0, 0, 0, 0, 0))):
                for start in range(0, row_count, ROWS_PER_COMMIT):
                    numbers = range(start, min(start + ROWS_PER_COMMIT, row_count))
                    index.stage([(create_key(prefix, number), value) for number in numbers])
                    index.commit()
        keys = [create_key(ENTRY_PREFIX, random.randrange(row_count)) for _ in range(MISS_COUNT)]
        with (
            contextlib.closing(PackDirectory(Path(directory, "packs"))) as files,
            contextlib.closing(LmdbIndex(Path(directory, "index"))) as index,
        ):
            start_time = time.process_time()
            recover_table(files, index)
            ready_time = time.process_time()
            assert not any(index.get(keys))
            miss_duration = (time.process_time() - ready_time) / MISS_COUNT
    print(f"start: {ready_time - start_time:.2f} s; miss: {miss_duration * 1e6:.1f} us")


if __name__ == "__main__":
    main()
