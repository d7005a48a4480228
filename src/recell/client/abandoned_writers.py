"""Keeps a task that has outlived its run from writing into the output of a later run.

Such a task may hold any real file open, and killing it could leave a file half rewritten. The later run
therefore waits for it (journal/abandoned-writers.md).
"""

import time
from collections.abc import Callable
from concurrent.futures import Future

from recell.cluster.blocking_store import EventLoopStore
from recell.execution.files.messages import LIST_ABANDONED_WRITERS
from recell.formats.trace import AbandonedWriter
from recell.tracing.scope import state

# An answer without writers holds for this many seconds, so that short cells do not each pay a round trip.
RECHECK_INTERVAL = 1.0
POLL_INTERVAL = 0.1


class AbandonedWriters:
    """Those whose notebook or script was in `directory`."""

    def __init__(self, store: EventLoopStore, directory: str, notify: Callable[[str], None]) -> None:
        self._store = store
        self._directory = directory
        self._notify = notify
        self._next_check_time = 0.0
        self._early_request: tuple[float, Future[list[AbandonedWriter]]] | None = None

    def start_request(self) -> None:
        """Ask ahead of `wait_until_finished`, if the last answer is about to expire."""
        now = time.monotonic()
        if now > self._next_check_time - RECHECK_INTERVAL / 2 and not (
            self._early_request and now < self._early_request[0] + RECHECK_INTERVAL / 2
        ):
            request = self._store.client.call_any(LIST_ABANDONED_WRITERS, self._directory)
            self._early_request = now, self._store.start(request)

    def wait_until_finished(self) -> bool:
        """Return whether any was running."""
        early_request, self._early_request = self._early_request, None
        if early_request and time.monotonic() < early_request[0] + RECHECK_INTERVAL:
            has_none = not early_request[1].exception() and not self._adopt_answer(early_request[1].result())
            self._next_check_time = early_request[0] + RECHECK_INTERVAL if has_none else 0.0
        if time.monotonic() < self._next_check_time:
            return False
        if writers := self._list_writers():
            self._notify(
                f"waiting for {len(writers):,} task(s) of an interrupted run in this directory, which change "
                f"files without staging. The first is {writers[0]}"
            )
            while self._list_writers():
                time.sleep(POLL_INTERVAL)
        self._next_check_time = time.monotonic() + RECHECK_INTERVAL
        return bool(writers)

    def _list_writers(self) -> list[str]:
        return self._adopt_answer(
            self._store.run(self._store.client.call_any(LIST_ABANDONED_WRITERS, self._directory))
        )

    def _adopt_answer(self, writers: list[AbandonedWriter]) -> list[str]:
        """Also update the files of other directories' writers, which the next view takes from `state`."""
        state.abandoned_files = [file for writer in writers for file in writer.files or ()]
        return [writer.description for writer in writers if writer.files is None]
