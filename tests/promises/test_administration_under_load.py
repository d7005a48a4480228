"""The short promise check of nested tasks, `invalidate`, etcd's disks, restore, and changes of nodes."""

import contextlib
import functools
from concurrent.futures import ThreadPoolExecutor

from tests.promises.administration import Administrator
from tests.promises.checker import Checker
from tests.promises.test_faults_under_load import USERS, list_successes, wait_for_successes
from tests.server.test_cluster_operations import requires_etcd
from tests.support.cluster import wait_until

RECOVERY_TIMEOUT = 120


def is_nested_workload_covered(successes):
    has_nested_run = any("is_nested" in item.invocation.fields for item in successes)
    return has_nested_run and {item["action"] for item in successes} >= {
        "invalidate",
        "compute",
        "load",
        "gc",
    }


@contextlib.contextmanager
def run_nested_users(run):
    """Yield a function that calls its arguments, each after three more operations have succeeded."""
    workload = run.workload
    workload.reclaim_duration, workload.topic_interval = float("inf"), 4
    workload.history.path.touch()
    for user in USERS:
        run.cluster.issue_credential(user)

    def run_steps(*steps):
        for step in steps:
            wait_for_successes(workload, users, 3)
            step()
        wait_until(lambda: is_nested_workload_covered(list_successes(workload, users)), timeout=300)

    with ThreadPoolExecutor(1) as executor:
        users = executor.submit(workload.run_users, (), maintenance_interval=4, nested_user_names=USERS)
        try:
            yield run_steps
        finally:
            workload.stop_event.set()
        users.result()


def test_promises_hold_while_nodes_are_added_and_drained(start_run):
    run = start_run("lose_write_batches", workers=2)
    admin = Administrator(run.cluster, run.workload.create_user("admin"), run.injector)
    inject_fault = functools.partial(run.injector.inject_fault, recovery_timeout=RECOVERY_TIMEOUT)
    with run_nested_users(run) as run_steps:
        run_steps(
            lambda: inject_fault("copy-disk", "store-1", 0),
            lambda: admin.add_node("store"),
            lambda: inject_fault("kill", "controller", 0.5),
            lambda: admin.add_node("worker"),
            lambda: admin.drain_node("worker-0"),
            lambda: admin.drain_node("store-0"),
            lambda: inject_fault("revert-disk", "store-1", 0),
            lambda: run.workload.probe_reclamation(lambda: run.injector.wait_for_replicas(RECOVERY_TIMEOUT)),
        )
    checker = run.verify_history()
    assert checker.find_violations(requires_probe=True) == []
    assert checker.select_events("skipped-fault") == []


@requires_etcd
def test_promises_hold_with_empty_and_old_etcd_disks_and_a_restore(start_run):
    run = start_run("lose_write_batches", workers=2, cluster_options=["--etcd"])
    workload, injector = run.workload, run.injector
    with run_nested_users(run) as run_steps:
        for fault in (
            ("copy-disk", "etcd-0", 0),
            ("revert-disk", "etcd-0", 3),
            ("replace-disk", "etcd-1", 0),
        ):
            run_steps(functools.partial(injector.inject_fault, *fault))
            injector.wait_for_etcd_members()
        # A restore ends all sessions, so `gc --keep-unused 0s` could reclaim what running clients have used.
        workload.reclaim_duration = 0
        run_steps(
            workload.wait_for_running_operations,
            Administrator(run.cluster, workload.create_user("admin"), injector).restore_coordinator,
        )
    run.verify_history()
    workload.probe_reclamation(lambda: injector.wait_for_replicas(RECOVERY_TIMEOUT))
    assert Checker([workload.history.path]).find_violations(requires_probe=True) == []
