"""Overlaps the client's writes of distinct Zarr chunks, each of which waits for a codec and for its store."""

from collections import deque
from collections.abc import Callable
from concurrent.futures import Future, ThreadPoolExecutor

# botocore has 10 connections by default. See journal/dask-kernel-writes.md.
MAX_PENDING_COUNT = 10
MAX_PENDING_SIZE = 256 * 2**20


class WritePool:
    """A context whose exit waits for the writes that have started, so that none outlives its `compute`."""

    def __init__(self) -> None:
        self._executor = ThreadPoolExecutor(MAX_PENDING_COUNT, thread_name_prefix="dask-write")
        self._pending: deque[tuple[Future[object], int]] = deque()

    def __enter__(self) -> "WritePool":
        return self

    def __exit__(self, error_type: type[BaseException] | None, *details: object) -> None:
        self._executor.shutdown(cancel_futures=error_type is not None)
        if error_type is None:
            self.wait_for_writes()

    def start_write(self, write: Callable[[], object], block_size: int) -> None:
        """Call `write` in a thread once the limits allow. Raises the error of an earlier write."""
        while self._pending and (
            len(self._pending) >= MAX_PENDING_COUNT
            or block_size + sum(size for _, size in self._pending) > MAX_PENDING_SIZE
        ):
            self._pending.popleft()[0].result()
        self._pending.append((self._executor.submit(write), block_size))

    def wait_for_writes(self) -> None:
        while self._pending:
            self._pending.popleft()[0].result()
