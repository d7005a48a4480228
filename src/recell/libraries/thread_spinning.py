"""The CPU time that the thread pools of native libraries use while they are idle."""

import os


def limit_thread_spinning() -> None:
    """By default, each idle thread of OpenBLAS spins for 2**28 cycles (journal/edit-latency.md)."""
    os.environ.setdefault("OPENBLAS_THREAD_TIMEOUT", "22")
