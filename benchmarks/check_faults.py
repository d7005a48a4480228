"""Times the check of a record of the files below DIRECTORY while workers are paused, slow or replaced.

DIRECTORY may be on a shared file system, and gets --files empty files if it is absent. Each check must find
the one file that was just rewritten. MooseFS's wait of 1.1 s is included. `samples` are in order, so the
first is the check that meets the fault. Worker CPU time is per check.
"""

import argparse
import contextlib
import os
import random
import statistics
import tempfile
import threading
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import psutil

from benchmarks.harness import check_equal, print_record
from benchmarks.record_checks import create_files
from recell.cluster.blocking_store import BlockingStore
from recell.execution.files.client import ClusterFileWorkers
from recell.execution.protocol import GET_QUEUE_STATUS
from recell.formats.records import encode_record
from recell.formats.trace import Observation, ObservationKind
from recell.tracing.files.digests import FileDigests
from recell.tracing.files.signatures import get_signature
from recell.tracing.files.snapshot import FileSnapshot
from recell.tracing.files.threads import map_on_threads
from recell.tracing.locations.paths import PathMapper
from recell.tracing.view import capture_view
from tests.support.cluster import LocalCluster, run_cluster, wait_until

SCENARIOS = ("healthy", "burst", "paused", "slow", "replaced", "restarted")


class CheckedRecord:
    """The files below `directory`, which `root` reaches through a link, and the workers that check them."""

    def __init__(self, cluster: LocalCluster, store: BlockingStore, root: Path, directory: Path) -> None:
        self._cluster, self._store = cluster, store
        (root / "data").symlink_to(directory)
        self._mapper = PathMapper(capture_view(root))
        paths = sorted(f"{parent}/{name}" for parent, _, names in os.walk(directory) for name in names)
        observations = [
            Observation(
                ObservationKind.FILE, f"./data{path.removeprefix(str(directory))}", os.urandom(32), signature
            )
            for path, signature in zip(paths, map(get_signature, map_on_threads(os.stat, paths)), strict=True)
        ]
        (self._record,) = store.put([encode_record(observations)])
        self._changed_path, self._changed_subject = Path(paths[0]), observations[0].subject
        self.worker_ids = [node.id for node in cluster.config.nodes if node.id.startswith("worker")]

    def rewrite_file(self) -> None:
        with self._changed_path.open("a") as file:
            file.write("new")

    def time_check(self, delay: float = 0.0) -> float:
        time.sleep(delay)
        files = FileSnapshot(FileDigests(self._store, ClusterFileWorkers(self._store)))
        files.begin_period()
        start_time = time.perf_counter()
        unproven = files.find_unproven_observations(self._record, self._mapper, self._store)
        check_equal("changes", [item.subject for item in unproven], [self._changed_subject])
        return round(time.perf_counter() - start_time, 3)

    def get_worker_cpu_time(self) -> float:
        workers = [psutil.Process(self._cluster.get_pid(node_id)) for node_id in self.worker_ids]
        return sum(sum(item.cpu_times()[:2]) for worker in workers for item in [worker, *worker.children()])

    def replace_workers(self, old_ids: list[str], new_ids: list[str]) -> None:
        self._cluster.kill_nodes(*old_ids)
        self._cluster.start_nodes(*new_ids)
        self.worker_ids = [item for item in self.worker_ids if item not in {*old_ids, *new_ids}] + new_ids
        for address in self._store.client.routes.addresses.values():

            def list_ids(address: str = address) -> set[str]:
                status = self._store.run(self._store.client.connections.call(address, GET_QUEUE_STATUS, None))
                return {item.node_id for item in status.workers}

            wait_until(lambda list_ids=list_ids: list_ids() == set(self.worker_ids))
        time.sleep(2)  # The workers start their fork servers.


@contextlib.contextmanager
def throttle_worker(process_id: int, running_fraction: float) -> Iterator[None]:
    """Let a worker and its children run for only `running_fraction` of every 50 ms."""
    worker, has_ended = psutil.Process(process_id), threading.Event()
    processes = [worker, *worker.children()]

    def throttle() -> None:
        while not has_ended.is_set():
            for process in processes:
                process.suspend()
            has_ended.wait(0.05 * (1 - running_fraction) if running_fraction else None)
            for process in processes:
                process.resume()
            time.sleep(0.05 * running_fraction)

    with ThreadPoolExecutor(1) as pool:
        pool.submit(throttle)
        try:
            yield
        finally:
            has_ended.set()


def measure_scenario(
    scenario: str, cluster: LocalCluster, record: CheckedRecord, options: argparse.Namespace
) -> None:
    samples, cpu_times = [], []
    with contextlib.ExitStack() as stack:
        if scenario in ("paused", "slow"):
            node_id = record.worker_ids[SCENARIOS.index(scenario)]
            stack.enter_context(throttle_worker(cluster.get_pid(node_id), 0.05 * (scenario == "slow")))
        for _ in range(1 if scenario == "burst" else options.repeats):
            if scenario == "replaced":
                spare_ids = {f"worker-{index}" for index in range(options.workers + 1)}.difference(
                    record.worker_ids
                )
                record.replace_workers(record.worker_ids[:1], list(spare_ids))
            elif scenario == "restarted":
                record.replace_workers(record.worker_ids, record.worker_ids)
            record.rewrite_file()
            delays = [random.uniform(0, 10) for _ in range(options.users)] if scenario == "burst" else [0]
            start_cpu_time = record.get_worker_cpu_time()
            with ThreadPoolExecutor(len(delays)) as pool:
                samples += pool.map(record.time_check, delays)
            cpu_times.append((record.get_worker_cpu_time() - start_cpu_time) / len(delays))
    print_record(
        scenario,
        median_s=round(statistics.median(samples), 3),
        max_s=max(samples),
        worker_cpu_s=round(statistics.median(cpu_times), 2),
        samples=samples[: options.repeats],
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=lambda text: Path(text).absolute())
    parser.add_argument("--files", type=int, default=40_000)
    parser.add_argument("--workers", type=int, default=8)
    parser.add_argument("--users", type=int, default=150, help="of the burst, which lasts 10 s")
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--scenarios", nargs="+", choices=SCENARIOS, default=SCENARIOS)
    options = parser.parse_args()
    if not options.directory.exists():
        create_files(options.directory, options.files)
    with (
        tempfile.TemporaryDirectory(prefix="recell-benchmark-") as root,
        run_cluster(Path(root, "cluster"), "--stores", 2, "--workers", options.workers + 1) as cluster,
        contextlib.closing(BlockingStore(cluster.config)) as store,
    ):
        record = CheckedRecord(cluster, store, Path(root), options.directory)
        record.replace_workers(record.worker_ids[-1:], [])  # It is the spare one.
        record.rewrite_file()
        print_record("first", wall_s=record.time_check())
        for scenario in options.scenarios:
            measure_scenario(scenario, cluster, record, options)


if __name__ == "__main__":
    main()
