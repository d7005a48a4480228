"""One login machine's part of a check on a cluster that somebody else starts, and injects faults into."""

import contextlib
import re
import threading
from collections.abc import Iterator
from pathlib import Path

from recell.cluster.blocking_store import BlockingStore
from recell.cluster.config import load_config
from tests.promises.history import History
from tests.promises.tasks import FIRST_LONG_TOPIC
from tests.promises.workload import MAIN_SITE, Workload

FAILOVER_FAULT = "store failover"
# The results of an earlier check stay in the store, so each run number has its own topics.
TOPICS_PER_RUN = 10_000
MAX_RUN_NUMBER = FIRST_LONG_TOPIC // TOPICS_PER_RUN - 1
USER_KINDS = ("value", "file", "nested", "array", "value")
VERIFICATION_THREAD_COUNT = 8


def run_workload(
    workload: Workload,
    host: str,
    cluster_file: Path,
    shared_directory: Path,
    duration: float,
    run_number: int,
    user_count: int,
    maintenance_interval: float,
) -> None:
    """Run `user_count` users for `duration` seconds, then the reclamation probe and the final reading."""
    workload.cluster_directories, workload.cluster_file = {MAIN_SITE: cluster_file.parent}, cluster_file
    workload.first_topic, workload.reclaim_duration = run_number * TOPICS_PER_RUN, duration
    workload.fsck_probability = 0  # It would read all other data of the cluster, and delay the cycles.
    run_directory = shared_directory / f"promise-check-{run_number}"
    run_directory.mkdir(parents=True, exist_ok=True)
    workload.work_directory.mkdir(exist_ok=True)
    (workload.work_directory / "shared").unlink(missing_ok=True)
    (workload.work_directory / "shared").symlink_to(run_directory)
    names = {kind: [] for kind in USER_KINDS}
    for index in range(user_count):
        kind = USER_KINDS[index % len(USER_KINDS)]
        names[kind].append(f"{kind}{index}-{re.sub(r'[^a-z0-9]', '-', host.lower())}")
    workload.history.append("boot")
    with record_failovers(cluster_file, workload.history):
        timer = threading.Timer(duration, workload.stop_event.set)
        timer.daemon = True
        timer.start()
        workload.run_users(
            names["value"], maintenance_interval, names["file"], names["nested"], names["array"]
        )
        workload.history.append("load-end")
    workload.probe_reclamation(lambda: None)
    workload.verify_history(VERIFICATION_THREAD_COUNT)


@contextlib.contextmanager
def record_failovers(cluster_file: Path, history: History) -> Iterator[None]:
    """Record a fault for each routing table in which a store node has gone down or restarted."""

    def compare_routes() -> None:
        nonlocal previous
        routes = store.client.routes
        failed_ids = [
            node_id
            for node_id, address in previous.addresses.items()
            if node_id not in routes.addresses
            or routes.boot_ids.get(address) != previous.boot_ids.get(address)
        ]
        if failed_ids:
            history.append("fault", fault=FAILOVER_FAULT, nodes=failed_ids, version=routes.version)
        previous = routes

    with contextlib.closing(BlockingStore(load_config(cluster_file))) as store:
        previous = store.client.routes
        store.client.add_placement_callback(compare_routes)
        yield
