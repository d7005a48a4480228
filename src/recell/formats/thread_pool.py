"""A thread pool that keeps working at the system's limit on processes."""

import contextlib
from concurrent.futures import ThreadPoolExecutor


class BestEffortThreadPool(ThreadPoolExecutor):
    """Starts one thread at once. If the system refuses a further one, the work waits for an existing one."""

    def __init__(self, max_workers: int | None, thread_name_prefix: str) -> None:
        super().__init__(max_workers, thread_name_prefix)
        self.submit(int)

    def _adjust_thread_count(self) -> None:
        with contextlib.suppress(RuntimeError) if self._threads else contextlib.nullcontext():
            super()._adjust_thread_count()
