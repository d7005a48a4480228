"""Pauses one slow store node among many connected workers, and records how the cluster recovers.

Target: only that node is declared down, once for each pause, and no lookup waits longer than a failover.
"""

import argparse
import asyncio
import contextlib
import os
import threading
import time
from collections import Counter

import psutil
import uvloop

from benchmarks.harness import print_record, start_cluster, summarize_samples
from benchmarks.routed_edits.__main__ import fetch_statuses, start_workers
from recell.cluster.config import load_config
from recell.cluster.store_client import StoreClient

THROTTLE_PERIOD = 0.02
PAUSE_DURATION = 3.0
PAUSE_INTERVAL = 6.0


def throttle_store(store: psutil.Process, options: argparse.Namespace, is_finished: threading.Event) -> None:
    pause_times = [time.monotonic() + index * PAUSE_INTERVAL for index in range(options.pauses)]
    while not is_finished.wait(THROTTLE_PERIOD * options.cpu_share):
        store.suspend()
        if pause_times and time.monotonic() >= pause_times[0]:
            del pause_times[0]
            time.sleep(PAUSE_DURATION)
        time.sleep(THROTTLE_PERIOD * (1 - options.cpu_share))
        store.resume()


async def observe_cluster(options: argparse.Namespace, slow_id: str) -> dict[str, object]:
    client = await StoreClient.connect(load_config(options.cluster_file))
    start_time, up_ids, changes, waits = time.monotonic(), set(client.routes.addresses), [], []

    def record_changes() -> None:
        for node_id in sorted(up_ids ^ client.routes.addresses.keys()):
            changes.append((round(time.monotonic() - start_time, 1), node_id, node_id not in up_ids))
        up_ids.symmetric_difference_update(up_ids ^ client.routes.addresses.keys())

    async def look_up_blobs() -> None:
        request_time = time.monotonic()
        try:
            await client.get_children([os.urandom(32) for _ in range(40)])
        finally:
            waits.append(time.monotonic() - request_time)

    client.add_placement_callback(record_changes)
    with contextlib.closing(client), contextlib.suppress(TimeoutError):
        async with asyncio.timeout(options.seconds):
            while True:
                await look_up_blobs()
                await asyncio.sleep(0.1)
    down_counts = Counter(node_id for _, node_id, is_up in changes if not is_up)
    return {
        "slow_node_downs": down_counts.pop(slow_id, 0),
        "other_node_downs": down_counts.total(),
        "lookup_s": summarize_samples(waits),
        "stalled_s": round(sum(wait for wait in waits if wait > 1), 1),
        "changes": " ".join(f"{offset}:{'+' if is_up else '-'}{node}" for offset, node, is_up in changes),
    }


def main(options: argparse.Namespace, stack: contextlib.ExitStack) -> None:
    root = stack.enter_context(start_cluster(options.stores, 0))
    options.cluster_file = str(root / "cluster" / "cluster.toml")
    start_workers(options, range(options.workers), stack)
    time.sleep(5)
    statuses = fetch_statuses(options.cluster_file)
    slow = min(statuses, key=lambda item: (item.metrics["store_is_controller"], item.id))
    store, is_finished = psutil.Process(slow.pid), threading.Event()
    initial_cpu_time = sum(store.cpu_times()[:2])
    thread = threading.Thread(target=throttle_store, args=(store, options, is_finished))
    thread.start()
    stack.callback(thread.join)
    stack.callback(is_finished.set)
    fields = uvloop.run(observe_cluster(options, slow.id))
    cpu_time = round(sum(store.cpu_times()[:2]) - initial_cpu_time, 2)
    print_record("connection_storm", slow_node=slow.id, slow_node_cpu_s=cpu_time, **fields)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--stores", type=int, default=6)
    parser.add_argument("--workers", type=int, default=500)
    parser.add_argument("--hosts", type=int, default=4, help="processes that run the workers")
    parser.add_argument("--cpu-share", type=float, default=0.2, help="of the time, the slow node runs")
    parser.add_argument("--pauses", type=int, default=2, help=f"of {PAUSE_DURATION:g} s each")
    parser.add_argument("--seconds", type=float, default=35, help="observed time")
    with contextlib.ExitStack() as exit_stack:
        main(parser.parse_args(), exit_stack)
