"""Times a store node's catch-up after a pause, a crash and an eviction, at several store sizes, beside edits.

    python -m benchmarks.store_catch_up --entries 300000 3000000

Target: the time and the copied amounts do not grow with the store.
"""

import argparse
import contextlib
import multiprocessing
import os
import time
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

import uvloop
from msgspec.structs import replace

from benchmarks.harness import print_record
from benchmarks.store_probes import get_store_statuses, start_patched_cluster, start_probes
from recell.cluster.config import load_config
from recell.cluster.store_client import StoreClient
from recell.cluster.store_messages import GET_PLACEMENT
from recell.formats.blob import create_node, encode_blob
from recell.formats.entry import Entry, EntryKind, make_key
from recell.server.administration import call_all_stores
from tests.promises.slowness import slow_down_node
from tests.support.cluster import LocalCluster, wait_until

OUTAGE_DURATION = 5.0
FILL_PROCESS_COUNT = 3
FILL_BATCH_SIZE = 10_000
BLOB_SIZE = 600
METRICS = {
    "written_entries": "store_publishes_total",
    "examined_names": "store_recovery_examined_names_total",
    "copied_entries": "store_recovered_records_total",
    "copied_blobs": "store_recovered_blobs_total",
}


def fill_store(cluster_file: Path, entry_count: int, blob_fraction: float) -> None:
    async def write_batches() -> None:
        with contextlib.closing(await StoreClient.connect(load_config(cluster_file))) as client:
            for start in range(0, entry_count, FILL_BATCH_SIZE):
                count = min(FILL_BATCH_SIZE, entry_count - start)
                values = [os.urandom(BLOB_SIZE) for _ in range(round(count * blob_fraction))]
                await client.put_blobs([encode_blob(create_node(value)) for value in values])
                keys = [make_key(EntryKind.TASK, os.urandom(32)) for _ in range(count)]
                await client.publish([(key, Entry(b"", key)) for key in keys])

    uvloop.run(write_batches())


def measure_outage(cluster: LocalCluster, outage: str) -> dict[str, float]:
    """The time runs from the node's return, which for an evicted one is its readmission."""
    before = get_store_statuses(cluster)
    node_id = next(key for key, item in before.items() if not item["metrics"]["store_is_controller"])
    config = cluster.config
    observer = replace(config, nodes=(next(node for node in config.store_nodes if node.id != node_id),))

    def get_placement():
        return call_all_stores(observer, GET_PLACEMENT, None)[0]

    if outage == "eviction":
        with slow_down_node(cluster, node_id, "disk", 0.5):
            wait_until(lambda: not get_placement().members[node_id].is_up, 60)
        wait_until(lambda: get_placement().members[node_id].is_up, 300)
    else:
        (cluster.pause_node if outage == "pause" else cluster.kill_nodes)(node_id)
        time.sleep(OUTAGE_DURATION)
    start_time = time.monotonic()
    if outage != "eviction":
        (cluster.resume_node if outage == "pause" else cluster.start_nodes)(node_id)
    wait_until(lambda: get_placement().members[node_id].is_up, 600)
    join_time = time.monotonic()
    wait_until(lambda: get_placement().is_clean, 1200)
    end_time = time.monotonic()
    after = get_store_statuses(cluster)
    if outage == "crash":
        before[node_id]["metrics"] = {}
    return {
        "joined_s": round(join_time - start_time, 2),
        "clean_s": round(end_time - start_time, 2),
        **{
            label: round(
                sum(after[key]["metrics"].get(name, 0) - before[key]["metrics"].get(name, 0) for key in after)
            )
            for label, name in METRICS.items()
        },
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--entries", type=int, nargs="+", default=[300_000, 3_000_000])
    parser.add_argument("--blob-fraction", type=float, default=0.25, help="blobs per entry")
    outages = ["pause", "crash", "eviction"]
    parser.add_argument("--outages", nargs="+", choices=outages, default=outages)
    options = parser.parse_args()
    stored_count = 0
    with (
        start_patched_cluster(4, 2) as cluster,
        start_probes(cluster) as probes,
        ProcessPoolExecutor(FILL_PROCESS_COUNT, multiprocessing.get_context("spawn")) as executor,
    ):
        for entry_count in options.entries:
            arguments = (
                cluster.cluster_file,
                (entry_count - stored_count) // FILL_PROCESS_COUNT,
                options.blob_fraction,
            )
            for future in [executor.submit(fill_store, *arguments) for _ in range(FILL_PROCESS_COUNT)]:
                future.result()
            stored_count = entry_count
            time.sleep(10)
            for outage in options.outages:
                start_time = time.monotonic()
                result = measure_outage(cluster, outage)
                interval = start_time, time.monotonic()
                latencies = {name: probe.summarize_interval(*interval) for name, probe in probes.items()}
                print_record("store_catch_up", entries=entry_count, outage=outage, **result, **latencies)


if __name__ == "__main__":
    main()
