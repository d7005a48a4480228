"""Each scenario passes the checker on the product, and fails it once the store nodes have a defect."""

import contextlib
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from recell.cluster.deployment.processes import stop_nodes
from tests.promises.defects import ISOLATION_MARKER
from tests.promises.history import read_events
from tests.promises.tasks import BARRIER_SUFFIX, INLINE_TOPIC
from tests.support.cluster import wait_until

# Long enough for a process to send a message to a paused peer, or to handle one when it resumes.
DELIVERY_DELAY = 3


def check_rules(run, defect, expected_rules):
    violations = run.verify_history().find_violations()
    if defect:
        assert {violation.rule for violation in violations} >= expected_rules
    else:
        assert violations == []


def save_results(run):
    user = run.workload.create_user("admin")
    assert user.compute_topic(0, [0]) is not None
    assert user.run_notebook("admin/analysis", 2, 0)


@contextlib.contextmanager
def block_first_attempt(run):
    """Yield the barrier that blocks a task on worker-0, then pause that worker and let worker-1 finish."""
    history, user = run.workload.history, run.workload.create_user("admin")
    barrier = Path(f"{history.path}{BARRIER_SUFFIX}")
    barrier.touch()
    run.cluster.kill_nodes("worker-1")
    with ThreadPoolExecutor(1) as executor:
        computation = executor.submit(user.compute_topic, INLINE_TOPIC, [0])
        try:
            wait_until(history.path.exists)
            wait_until(lambda: any(event["kind"] == "execution" for event in read_events(history.path)))
            yield barrier
            run.cluster.pause_node("worker-0")
        finally:
            barrier.unlink(missing_ok=True)
        run.cluster.start_nodes("worker-1")
        assert computation.result() is not None


@pytest.mark.parametrize("defect", [None, "acknowledge_one_copy"])
def test_replaced_disk(start_run, defect):
    run = start_run(defect)
    save_results(run)
    run.injector.inject_fault("replace-disk", "store", 0)
    check_rules(run, defect, {"one-result", "no-rerun", "explained-failure"})


@pytest.mark.parametrize("defect", [None, "skip_fsync"])
def test_power_loss(start_run, defect):
    run = start_run(defect)
    save_results(run)
    run.cut_power()
    check_rules(run, defect, {"one-result", "no-rerun", "explained-failure"})


@pytest.mark.parametrize("defect", [None, "let_last_write_win"])
def test_worker_publishes_after_its_claim_expired(start_run, defect):
    run = start_run(defect, workers=2)
    with block_first_attempt(run):
        pass
    stop_nodes(run.cluster.directory, ["worker-0"])
    check_rules(run, defect, {"one-result"})


@pytest.mark.parametrize("defect", [None, "skip_fence"])
def test_former_primary_publishes_after_a_failover(start_run, defect):
    run = start_run(defect, workers=2)
    cluster = run.cluster
    store_ids = [node.id for node in cluster.config.store_nodes]
    with block_first_attempt(run) as barrier:
        statuses = cluster.get_statuses()
        primary = next(
            node_id for node_id in store_ids if statuses[node_id]["metrics"]["queue_claimed_tasks"]
        )
        marker = cluster.path / ISOLATION_MARKER.format(node_id=primary)
        marker.touch()
        for node_id in store_ids:
            cluster.pause_node(node_id)
        barrier.unlink()
        time.sleep(DELIVERY_DELAY)
        cluster.pause_node("worker-0")
        for node_id in set(store_ids) - {primary}:
            cluster.resume_node(node_id)
    cluster.resume_node(primary)
    time.sleep(DELIVERY_DELAY)
    assert run.workload.create_user("admin").compute_topic(INLINE_TOPIC, [0]) is not None
    marker.unlink()
    cluster.kill_nodes("worker-0")
    check_rules(run, defect, {"one-result"})
