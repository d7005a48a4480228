"""Times a small map and a `recell run` edit while one store node is slow, and with that node dead.

    python -m benchmarks.slow_store --faults disk:0.2 disk:2 cpu:0.9 link:0.2

Target: from 5 s after a fault, each median is at most twice that with the node dead.
"""

import argparse
import asyncio
import time

from benchmarks.harness import print_record
from benchmarks.store_probes import get_store_statuses, start_patched_cluster, start_probes
from recell.server.administration import wait_for_recovery
from tests.promises.slowness import slow_down_node

DETECTION_DURATION = 5.0


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--stores", type=int, default=8)
    parser.add_argument("--seconds", type=float, default=10, help="measured time, after the first 5 s")
    parser.add_argument("--faults", nargs="*", default=["disk:0.2", "disk:2", "cpu:0.9", "link:0.2"])
    parser.add_argument("--controller", action="store_true", help="slow the node that is the controller")
    options = parser.parse_args()
    with start_patched_cluster(options.stores, 4) as cluster, start_probes(cluster) as probes:

        def choose_node() -> str:
            asyncio.run(wait_for_recovery(cluster.config, print))
            statuses = get_store_statuses(cluster).values()
            return max(
                item["id"]
                for item in statuses
                if item["metrics"]["store_is_controller"] == options.controller
            )

        def measure_phase(fault: str, detection_duration: float = DETECTION_DURATION) -> None:
            fault_time = time.monotonic()
            start_time = fault_time + detection_duration
            time.sleep(detection_duration + options.seconds)
            end_time = time.monotonic()
            fields = {name: probe.summarize_interval(start_time, end_time) for name, probe in probes.items()}
            worst_ms = probes["map_ms"].summarize_interval(fault_time, end_time)["max"]
            reasons = {
                key: item["reason"] for key, item in get_store_statuses(cluster).items() if item.get("reason")
            }
            print_record("slow_store", fault=fault, **fields, worst_map_ms=worst_ms, reasons=reasons)

        measure_phase("none", 0)
        for fault in options.faults:
            node_id, (resource, delay) = choose_node(), fault.split(":")
            with slow_down_node(cluster, node_id, resource, float(delay)):
                measure_phase(fault)
            cluster.kill_nodes(node_id)  # A restart ends the probation.
            cluster.start()
        cluster.kill_nodes(choose_node())
        measure_phase("dead")


if __name__ == "__main__":
    main()
