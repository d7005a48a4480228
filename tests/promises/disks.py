"""Corrupt and full disks of store nodes and workers."""

import contextlib
import os
import random
import shutil
from collections.abc import Iterator
from pathlib import Path

from tests.promises.defects import FULL_DISK_MARKER, NEARLY_FULL_SIZE
from tests.support.cluster import LocalCluster

FLIPS_PER_FILE = 20
# A larger volume is not one that was set aside for this check.
MAX_FILLED_VOLUME_SIZE = 16 * 2**30


def flip_bits(path: Path, rng: random.Random) -> None:
    with path.open("r+b", buffering=0) as file:
        size = os.fstat(file.fileno()).st_size
        for offset in rng.sample(range(size), min(size, FLIPS_PER_FILE)):
            if byte := os.pread(file.fileno(), 1, offset):
                os.pwrite(file.fileno(), bytes([byte[0] ^ 1 << rng.randrange(8)]), offset)
        os.fsync(file.fileno())


def corrupt_packs(data_directory: Path, rng: random.Random) -> int:
    """Flip bits in each pack of a running store node, and return the number of packs."""
    paths = list(data_directory.glob("packs/*.pack"))
    for path in paths:
        with contextlib.suppress(FileNotFoundError):
            flip_bits(path, rng)
    return len(paths)


def corrupt_cache_files(scratch_directory: Path, rng: random.Random) -> int:
    """Replace workers' cached contents by corrupt copies. As with a bad disk, mapped pages stay intact."""
    paths = list(scratch_directory.glob("*/*.recell-content"))
    for path in paths:
        with contextlib.suppress(OSError):
            copy = shutil.copy(path, path.with_suffix(".corrupt"))
            flip_bits(copy, rng)
            shutil.copystat(path, copy)
            os.replace(copy, path)
    return len(paths)


@contextlib.contextmanager
def fill_volume(directory: Path, free_size: int = 0) -> Iterator[None]:
    """Leave `free_size` bytes on the volume that is mounted at `directory`."""
    if not _is_small_volume(directory):
        raise ValueError(f"{directory} is not a mount point of at most {MAX_FILLED_VOLUME_SIZE} bytes")
    path = directory / "filler"
    try:
        with path.open("wb", buffering=0) as file:
            while (size := shutil.disk_usage(directory).free - free_size) > 0:
                with contextlib.suppress(OSError):  # The node took some of the space meanwhile.
                    os.posix_fallocate(file.fileno(), 0, size)
                    break
        yield
    finally:
        path.unlink()


@contextlib.contextmanager
def fill_store(cluster: LocalCluster, node_id: str) -> Iterator[None]:
    """Make a store node nearly full. That is simulated unless the cluster's `data` is a volume of its own."""
    if _is_small_volume(cluster.path / "data"):
        with fill_volume(cluster.path / "data", NEARLY_FULL_SIZE):
            yield
        return
    marker = cluster.path / FULL_DISK_MARKER.format(node_id=node_id)
    marker.touch()
    try:
        yield
    finally:
        marker.unlink()


def _is_small_volume(directory: Path) -> bool:
    return directory.resolve().is_mount() and shutil.disk_usage(directory).total <= MAX_FILLED_VOLUME_SIZE
