import pytest

from recell.execution.protocol import EncodedGroup, WorkerInfo
from recell.execution.queue.records import Lane, WorkerRecord


@pytest.mark.parametrize(
    ("worker_owner", "user", "requested_owner", "expected"),
    [
        ("alice/1", "alice", "alice/1", True),
        ("alice/1", "alice", "alice/2", False),
        ("alice/1", "alice", "", False),
        ("alice/1", "bob", "alice/1", False),
        ("alice", "alice", "alice/1", False),
        ("alice", "bob", "alice", False),
        (None, "alice", "alice/1", False),
    ],
)
def test_private_worker_runs_only_its_own_clients_tasks(worker_owner, user, requested_owner, expected):
    worker = WorkerRecord("peer", WorkerInfo("worker", 1, {}, worker_owner), frozenset())
    group = EncodedGroup(b"group", "f", {}, 0, True, b"", worker_owner=requested_owner)
    assert worker.can_run(Lane(user, group)) == expected
