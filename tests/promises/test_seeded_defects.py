"""Each scenario passes the checker on the product, and fails it once the store nodes have a defect."""

import signal
import sys
import time

import pytest

from recell.cluster.deployment.processes import stop_nodes
from tests.promises.checker import Checker
from tests.promises.defects import CLOCK_STEP_MARKER, ISOLATION_MARKER
from tests.promises.scenarios import (
    block_first_attempt,
    check_rules,
    count_code_path,
    count_events,
    create_barrier,
    save_results,
)
from tests.promises.tasks import INLINE_TOPIC
from tests.promises.workload import pause_exporter
from tests.support.cluster import wait_until

# Long enough for a process to send a message to a paused peer, or to handle one when it resumes.
DELIVERY_DELAY = 3


@pytest.mark.parametrize("defect", [None, "acknowledge_one_copy"])
def test_replaced_disk(start_run, defect):
    run = start_run(defect)
    save_results(run)
    # Fingerprints differ between runs, so no single node is certain to hold a given entry.
    for node in run.cluster.config.store_nodes:
        run.injector.inject_fault("replace-disk", node.id, 0)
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


@pytest.mark.parametrize("defect", [None, "ignore_pins"])
def test_collection_during_an_export(start_run, tmp_path, defect):
    run = start_run(defect)
    user, name, bundle = run.workload.create_user("admin"), "admin/analysis", tmp_path / "bundle"

    def delete_and_collect(process):
        pause_exporter(process, bundle)
        user.delete_notebook(name)
        user.collect_garbage("0s")
        process.send_signal(signal.SIGCONT)

    user.export_bundle(name, user.run_notebook(name, 3, 0)["checkpoint"], bundle, delete_and_collect)
    check_rules(run, defect, {"explained-failure"})


@pytest.mark.parametrize(("defect", "steps_clock"), [(None, False), (None, True), ("ignore_sessions", False)])
def test_collection_during_a_script(start_run, defect, steps_clock):
    run = start_run(defect)
    user = run.workload.create_user("admin")
    user.compute_topic(0, [0])
    barrier, read_count = create_barrier(run), count_events(run, "read")

    def collect_and_compute(process):
        wait_until(lambda: count_events(run, "read") > read_count)
        process.send_signal(signal.SIGSTOP)
        barrier.unlink()
        if steps_clock:
            (run.cluster.path / CLOCK_STEP_MARKER).touch()
        user.collect_garbage("0s")
        user.compute_topic(0, [0])
        process.send_signal(signal.SIGCONT)

    user.compute_topic(0, [1], collect_and_compute)
    check_rules(run, defect, {"one-result", "no-rerun"})


@pytest.mark.parametrize("defect", [None, "ignore_task_trees"])
def test_collection_after_nested_tasks(start_run, defect):
    run = start_run(defect)
    user = run.workload.create_user("admin")
    assert user.run_nested_notebook("admin/analysis", 0, 0)
    assert user.collect_garbage("0s")
    check_rules(run, defect, {"one-result", "no-rerun"})


@pytest.mark.parametrize("defect", [None, "invalidate_only_cells"])
def test_invalidation_of_nested_tasks(start_run, defect):
    run = start_run(defect)
    user, name = run.workload.create_user("admin"), "admin/analysis"
    assert user.invalidate_samples(name, user.run_nested_notebook(name, 0, 0)) is not None
    assert user.run_nested_notebook(name, 0, 0)
    check_rules(run, defect, {"discarded-result"})


@pytest.mark.parametrize("defect", [None, "keep_epoch_after_failovers"])
def test_reclamation_after_a_restart(start_run, defect):
    run = start_run(defect)

    def restart_store():
        run.injector.inject_fault("kill", "store-1", 0)
        assert run.injector.wait_for_replicas(120)

    run.workload.probe_reclamation(restart_store, attempt_count=3, retry_delay=0)
    check_rules(run, defect, {"gc-reclamation"})


def test_collection_that_never_ends(start_run, monkeypatch):
    run = start_run("block_gc_forever")
    monkeypatch.setattr("tests.promises.user.OPERATION_TIMEOUT", 5)
    run.workload.create_user("admin").collect_garbage("0s")
    violations = Checker([run.workload.history.path]).find_violations()
    assert "finite-operation" in {violation.rule for violation in violations}


@pytest.mark.parametrize("defect", [None, "ignore_write_logs"])
def test_returning_node_holds_the_only_copy(start_run, defect):
    run = start_run(defect, counts_paths=True, extends_grace_period=True)
    user = run.workload.create_user("admin")
    # This gives a grace period of 30 s. Once a substitute has been filled, the write logs are not used.
    fill_store = "import os, recell; recell.put(os.urandom(90_000_000))"
    assert user.run_process("put", [sys.executable, "-c", fill_store]) is not None
    run.cluster.kill_nodes("store-0")
    user.compute_topic(INLINE_TOPIC, [0])
    run.injector.start_nodes()
    for node_id in ("store-1", "store-2"):
        run.injector.inject_fault("replace-disk", node_id, 0, recovery_timeout=120)
    check_rules(run, defect, {"one-result", "no-rerun"})
    assert count_code_path(run, "names from write logs") > 0


@pytest.mark.parametrize("defect", [None, "ignore_new_roots"])
def test_routine_cycle_after_a_commit(start_run, defect):
    run = start_run(defect)
    user = run.workload.create_user("admin")
    assert user.collect_garbage("0s")
    assert user.run_notebook("admin/analysis", 2, 0)
    assert not user.collect_garbage("0s", "routine")["is_full"]
    check_rules(run, defect, {"explained-failure"})


@pytest.mark.parametrize("defect", [None, "trust_proofs"])
def test_another_notebook_invalidates_the_tasks_of_a_cell(start_run, defect):
    run = start_run(defect)
    user = run.workload.create_user("admin")
    assert user.run_notebook("admin/plain", INLINE_TOPIC, 0)
    user.invalidate_samples("admin/nested", user.run_nested_notebook("admin/nested", INLINE_TOPIC, 0))
    assert user.run_notebook("admin/plain", INLINE_TOPIC, 0)
    check_rules(run, defect, {"discarded-result"})
