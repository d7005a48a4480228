"""The short form of the promise check."""

from concurrent.futures import ThreadPoolExecutor

import pytest

from tests.promises.file_user import EDIT_MODES, INPUT_MODES
from tests.promises.history import read_events
from tests.promises.operations import group_operations
from tests.promises.workload import MAIN_SITE, PARTNER_SITE
from tests.support.cluster import wait_until

USERS = ("ada", "ben", "cyd")
FAULTS = (
    ("kill", "store", 0.5),
    ("pause", "controller", 3),
    ("kill", "worker", 0),
    ("replace-disk", "store", 0),
    ("pause", "worker", 3),
    ("kill", "controller", 0.5),
    ("replace-disk", "store", 0),
)
REQUIRED_OPERATIONS = {
    *((MAIN_SITE, action) for action in ("compute", "run", "load", "delete", "gc", "export")),
    *((PARTNER_SITE, action) for action in ("import", "load", "run", "wait")),
}
FILE_FAULTS = (
    ("pause", "worker", 3),
    ("corrupt-disk", "store-0", 0),
    ("kill", "store-1", 2),
    ("corrupt-disk", "worker", 0),
    ("kill", "worker", 0),
    ("fill-disk", "store", 3),
    ("corrupt-index", "store-0", 0),
    ("kill", "store-0", 0),
)


def list_successes(workload, users):
    assert not users.done(), users.exception()
    workload.stop_event.wait(0.3)
    operations = group_operations(read_events(workload.history.path)).values()
    return [operation for operation in operations if operation.success]


def wait_for_successes(workload, users, count):
    expected_count = len(list_successes(workload, users)) + count
    wait_until(lambda: len(list_successes(workload, users)) >= expected_count, timeout=300)


def is_file_workload_covered(successes):
    names = ("dataset", "output_directory", "shared_path")
    kinds = {
        (item["action"], *(name for name in names if name in item.invocation.fields)) for item in successes
    }
    modes = {item.invocation.fields.get("mode") for item in successes}
    return modes >= {*INPUT_MODES, *EDIT_MODES} and kinds >= {
        *((action, "dataset", *zarr) for action in ("run", "kernel") for zarr in ((), ("output_directory",))),
        ("run", "output_directory"),
        ("run", "shared_path"),
        ("kernel",),
        ("gc",),
    }


def is_workload_covered(successes):
    has_reclaimed = any(operation.success.fields.get("reclaimed_entries") for operation in successes)
    attach_modes = {item.success["is_attached"] for item in successes if item["action"] == "import"}
    operations = {(item["site"], item["action"]) for item in successes}
    return has_reclaimed and attach_modes == {False, True} and operations >= REQUIRED_OPERATIONS


@pytest.mark.parametrize("uses_proxies", [False, True])
def test_promises_hold_under_faults(start_run, create_cluster, uses_proxies):
    run = start_run("lose_write_batches", workers=2, uses_proxies=uses_proxies)
    partner = create_cluster(stores=2, workers=1)
    workload = run.workload
    workload.cluster_directories[PARTNER_SITE] = partner.path
    workload.reclaim_duration, workload.topic_interval = float("inf"), 4
    workload.attach_probability = 0.5
    for user in USERS:
        run.cluster.issue_credential(user)
        partner.issue_credential(user)

    with ThreadPoolExecutor(1) as executor:
        users = executor.submit(workload.run_users, USERS, maintenance_interval=4)
        try:
            for fault in FAULTS:
                wait_for_successes(workload, users, 3)
                run.injector.inject_fault(*fault)
            wait_until(lambda: is_workload_covered(list_successes(workload, users)), timeout=300)
            workload.probe_reclamation(lambda: run.injector.wait_for_replicas(120))
            workload.reclaim_duration = 0
            wait_for_successes(workload, users, 6)
            run.cut_power()
        finally:
            workload.stop_event.set()
        users.result()

    assert run.verify_history().find_violations() == []


@pytest.mark.parametrize("uses_proxies", [False, True])
def test_file_promises_hold_under_faults(start_run, uses_proxies):
    run = start_run("lose_write_batches", workers=2, uses_proxies=uses_proxies)
    workload = run.workload
    workload.reclaim_duration, workload.topic_interval = float("inf"), 4
    workload.history.path.touch()
    for user in USERS:
        run.cluster.issue_credential(user)

    with ThreadPoolExecutor(1) as executor:
        users = executor.submit(workload.run_users, (), maintenance_interval=4, file_user_names=USERS)
        try:
            for fault in FILE_FAULTS:
                wait_for_successes(workload, users, 3)
                run.injector.inject_fault(*fault)
                run.injector.start_nodes()
            wait_until(lambda: is_file_workload_covered(list_successes(workload, users)), timeout=300)
            run.cut_power()
        finally:
            workload.stop_event.set()
        users.result()

    workload.create_user("admin").check_store()
    assert run.verify_history().find_violations() == []
