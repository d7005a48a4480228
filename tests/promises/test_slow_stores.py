"""The promises hold while store nodes are slow, evicted and needed again, and operators see why."""

from concurrent.futures import ThreadPoolExecutor

from tests.promises.faults import SLOW_DELAYS
from tests.promises.slowness import slow_down_node
from tests.promises.test_faults_under_load import USERS, wait_for_successes
from tests.promises.workload import PARTNER_SITE
from tests.support.cluster import wait_until


def test_promises_hold_while_store_nodes_are_slow(start_run, create_cluster):
    run = start_run("lose_write_batches", workers=2)
    cluster, workload = run.cluster, run.workload
    workload.reclaim_duration, workload.topic_interval = float("inf"), 4
    workload.history.path.touch()
    partner = create_cluster(stores=1, workers=1)
    workload.cluster_directories[PARTNER_SITE] = partner.path
    for user in USERS:
        cluster.issue_credential(user)
        partner.issue_credential(user)

    with ThreadPoolExecutor(1) as executor:
        users = executor.submit(workload.run_users, USERS, maintenance_interval=4)
        try:
            with slow_down_node(cluster, "store-2", "disk", SLOW_DELAYS["disk"]):
                wait_until(lambda: cluster.get_statuses()["store-2"]["state"] == "slow", background=users)
                assert "store-2: slow disk: a durable write" in cluster.run_recell("cluster", "status").stdout
                metrics = cluster.run_recell("cluster", "metrics").stdout
                assert 'recell_node_degraded{node="store-2",reason="slow disk: ' in metrics
                assert "store-2: slow disk: a durable write" in cluster.fetch_dashboard()
                cluster.start()
                run.injector.inject_fault("kill", "store-1", 3)
                wait_for_successes(workload, users, 3)
            for fault in (("slow-cpu", "controller", 6), ("slow-link", "store-0", 6)):
                run.injector.inject_fault(*fault)
                wait_for_successes(workload, users, 3)
            run.cut_power()
        finally:
            workload.stop_event.set()
        users.result()

    assert run.verify_history().find_violations() == []
