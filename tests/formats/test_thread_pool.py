"""A node's thread pools survive the system's limit on processes."""

import threading
from unittest import mock

from recell.formats.thread_pool import BestEffortThreadPool


def test_work_waits_for_an_existing_thread_if_no_other_can_start():
    event, error = threading.Event(), RuntimeError("can't start new thread")
    with BestEffortThreadPool(4, "test") as pool:
        try:
            with mock.patch.object(threading.Thread, "start", side_effect=error) as start:
                futures = [pool.submit(event.wait) for _ in range(4)]
        finally:
            event.set()
        assert [future.result() for future in futures] == [True] * 4
    assert start.called
