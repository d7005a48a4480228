"""Resizing the file that holds disk space."""

import subprocess
import sys

import pytest

from recell.storage.space_reserve import RESERVE_NAME, adjust_space_reserve

INITIAL_SIZE = 64 << 10
# Each write fails with EFBIG, as it would with ENOSPC if the disk filled after the check of its free space.
RESIZE_WITH_FAILING_WRITES = """
import pathlib, resource, sys
from recell.storage.space_reserve import adjust_space_reserve

resource.setrlimit(resource.RLIMIT_FSIZE, (0, 0))
adjust_space_reserve(pathlib.Path(sys.argv[1]), size=int(sys.argv[2]))
"""


@pytest.mark.parametrize("size", [INITIAL_SIZE // 4, 4 * INITIAL_SIZE])
def test_failed_write_during_a_resize_keeps_the_reserve(tmp_path, size):
    adjust_space_reserve(tmp_path, size=INITIAL_SIZE)
    subprocess.run([sys.executable, "-c", RESIZE_WITH_FAILING_WRITES, tmp_path, str(size)], check=True)
    assert (tmp_path / RESERVE_NAME).stat().st_size == min(size, INITIAL_SIZE)

    adjust_space_reserve(tmp_path, size=size)
    assert (tmp_path / RESERVE_NAME).stat().st_size == size
