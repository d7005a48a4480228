"""The promises hold while a worker lacks the shared mount or holds up its tasks."""

from concurrent.futures import ThreadPoolExecutor

import pytest

from tests.promises.history import read_events
from tests.promises.operations import group_operations
from tests.promises.test_faults_under_load import USERS, wait_for_successes
from tests.support.cluster import wait_until
from tests.support.sick_workers import can_create_private_mounts, restart_with_mount


@pytest.mark.skipif(not can_create_private_mounts(), reason="needs a user namespace")
def test_promises_hold_while_workers_are_sick(start_run, tmp_path):
    run = start_run(workers=4)
    cluster, workload = run.cluster, run.workload
    workload.reclaim_duration, workload.topic_interval = float("inf"), 4
    workload.history.path.touch()
    for user in USERS:
        cluster.issue_credential(user)
    directories = tmp_path / "empty", workload.work_directory / "shared"
    for directory in directories:
        directory.mkdir(parents=True)
    restart_with_mount(cluster, "worker-3", *directories)

    with ThreadPoolExecutor(1) as executor:
        users = executor.submit(workload.run_users, (), maintenance_interval=4, file_user_names=USERS)
        try:
            wait_until(lambda: cluster.get_statuses()["worker-3"]["reason"], timeout=300, background=users)
            for fault in (("freeze-tasks", "worker-0", 8), ("throttle-tasks", "worker-1", 8)):
                run.injector.inject_fault(*fault)
                wait_for_successes(workload, users, 3)
        finally:
            workload.stop_event.set()
        users.result()

    assert run.verify_history().find_violations() == []
    assert cluster.get_statuses()["worker-3"]["metrics"]["worker_quarantines_total"]
    assert all(
        "worker-3" not in str(operation.failure.fields)
        for operation in group_operations(read_events(workload.history.path)).values()
        if operation.failure
    )


@pytest.mark.skipif(not can_create_private_mounts(), reason="needs a user namespace")
def test_nested_tasks_are_shared_if_workers_lack_the_working_directory(start_run, tmp_path):
    run = start_run()
    user = run.workload.create_user("admin")
    (tmp_path / "empty").mkdir()
    restart_with_mount(run.cluster, "worker-0", tmp_path / "empty", run.workload.work_directory)
    assert user.run_nested_notebook("admin/nested", 1, 0)
    assert user.compute_topic(1, [0]) is not None
    assert run.verify_history().find_violations() == []
