"""The longest request while a store node is killed or paused under load, and while it returns."""

import argparse
import asyncio
import contextlib
import itertools
import json
import os
import random
import signal
import time

import uvloop

from benchmarks.harness import RECELL_COMMAND, check_equal, print_record, run_timed, start_cluster
from recell.cluster.config import load_config
from recell.cluster.store_client import StoreClient
from recell.formats.blob import create_node, encode_blob
from recell.formats.entry import Entry, EntryKind, make_key

STREAM_COUNT = 8


def list_store_nodes(cluster_file):
    _, output = run_timed([*RECELL_COMMAND, "cluster", "status", "--json"], {"RECELL_CLUSTER": cluster_file})
    return [node for node in json.loads(output)["nodes"] if "store" in node["roles"]]


class CheckedLoad:
    """Closed-loop writes of new data and reads of old data. Every entry's result is its key."""

    def __init__(self, client):
        self._client = client
        self._keys, self._digests, self._latencies = [], [], []

    async def publish_entries(self, count):
        keys = [make_key(EntryKind.TASK, random.randbytes(32)) for _ in range(count)]
        await self._client.publish([(key, Entry(b"", key)) for key in keys])
        self._keys += keys

    async def run_stream(self):
        while True:
            start_time = time.perf_counter()
            blobs = [encode_blob(create_node(random.randbytes(16 << 10))) for _ in range(8)]
            await self._client.put_blobs(blobs)
            self._digests += [blob.digest for blob in blobs]
            await self.publish_entries(100)
            await self._verify_entries(random.sample(self._keys, 100))
            self._latencies.append(time.perf_counter() - start_time)

    async def verify_all(self):
        await self._verify_entries(self._keys)
        check_equal("missing blobs", await self._client.confirm_blobs(self._digests), [])

    async def measure_transition(self, node_id, is_up):
        """Wait until the placement shows the node's new state and every partition is clean again."""
        start_time = time.perf_counter()
        while True:
            await asyncio.sleep(0.25)
            placement = await self._client.fetch_placement()
            if placement.members[node_id].is_up == is_up and placement.is_clean:
                break
        recovery_time = time.perf_counter() - start_time
        await asyncio.sleep(1)
        latencies, self._latencies = self._latencies, []
        return {
            "slowest_round_s": round(max(latencies), 2),
            "rounds_per_s": round(len(latencies) / (recovery_time + 1)),
            "recovery_s": round(recovery_time, 1),
            "entries": len(self._keys),
            "placement_version": placement.version,
        }

    async def _verify_entries(self, keys):
        check_equal("entries", await self._client.lookup(keys) == [[Entry(b"", key)] for key in keys], True)


async def measure_fault(directory, fault, is_controller, entry_count):
    cluster_file = directory / "cluster.toml"
    node = next(
        n for n in list_store_nodes(cluster_file) if n["metrics"]["store_is_controller"] == is_controller
    )
    with contextlib.closing(await StoreClient.connect(load_config(cluster_file))) as client:
        load = CheckedLoad(client)
        await load.publish_entries(entry_count)
        async with asyncio.TaskGroup() as tasks:
            streams = [tasks.create_task(load.run_stream()) for _ in range(STREAM_COUNT)]
            steady = await load.measure_transition(node["id"], is_up=True)
            os.kill(node["pid"], fault)
            try:
                failure = await load.measure_transition(node["id"], is_up=False)
            finally:
                if fault == signal.SIGSTOP:
                    os.kill(node["pid"], signal.SIGCONT)
            await asyncio.to_thread(run_timed, [*RECELL_COMMAND, "cluster", "up", "--dir", directory], {})
            rejoin = await load.measure_transition(node["id"], is_up=True)
            for stream in streams:
                stream.cancel()
        await load.verify_all()
    print_record(
        "store_failover",
        fault=fault.name,
        controller=is_controller,
        steady=steady,
        failure=failure,
        rejoin=rejoin,
    )


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--stores", type=int, default=3)
    parser.add_argument("--entries", type=int, default=200_000, help="entries stored before the fault")
    parser.add_argument(
        "--signals", nargs="+", default=["SIGKILL", "SIGSTOP"], choices=["SIGKILL", "SIGSTOP"]
    )
    parser.add_argument(
        "--roles", nargs="+", default=["member", "controller"], choices=["member", "controller"]
    )
    options = parser.parse_args()
    for signal_name, role in itertools.product(options.signals, options.roles):
        fault, is_controller = signal.Signals[signal_name], role == "controller"
        with start_cluster(options.stores, 0) as scratch_directory:
            uvloop.run(measure_fault(scratch_directory / "cluster", fault, is_controller, options.entries))


if __name__ == "__main__":
    main()
