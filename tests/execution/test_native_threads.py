"""A task can use a library whose import starts a native thread, which a forked process would lack."""

import subprocess
import sys

import pytest

DETECTION = """
import ctypes
from recell.execution.child.thread_pools import detect_threads, threaded_packages
libc = ctypes.CDLL(None)
with detect_threads("library"):
    {statement}
print(sorted(threaded_packages))
"""


@pytest.mark.parametrize(
    ("statement", "expected"),
    [
        ("libc.pthread_create(ctypes.byref(ctypes.c_ulong()), None, libc.pause, None)", "['library']"),
        ("import numpy, scipy.linalg, pyarrow", "[]"),
    ],
)
def test_only_threads_that_a_fork_loses_keep_a_package_out_of_the_fork_server(statement, expected):
    output = subprocess.check_output([sys.executable, "-c", DETECTION.format(statement=statement)], text=True)
    assert output.strip() == expected
