"""The progress line predicts the end of a cell's tasks."""

from unittest import mock

from recell.client.task_log import TaskCounts
from recell.notebook.progress import describe_progress


def test_estimate_follows_only_the_executed_tasks():
    tasks = mock.Mock()

    def describe(elapsed, **counts):
        tasks.get_counts.return_value = TaskCounts(submitted=1000, reused=900, **counts)
        return describe_progress(tasks, elapsed)

    assert "about" not in describe(50) + describe(100, running=4) + describe(101, running=4, executed=1)
    assert describe(120, running=4, executed=20).endswith(", about 1 min 20 s left")
    assert "about" not in describe(200, executed=100)
