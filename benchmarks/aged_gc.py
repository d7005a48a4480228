"""GC, fsck and usage on a store of 100 notebooks whose tasks each have a blob, while a user runs maps."""

import argparse
import asyncio
import contextlib
import json
import os
import statistics
import subprocess
import sys
import threading
import time
from pathlib import Path

import psutil

from benchmarks.harness import RECELL_COMMAND, check_equal, print_record, run_timed, start_cluster
from recell.cluster.catalog_client import CatalogClient
from recell.cluster.config import load_config
from recell.cluster.content_client import ContentClient
from recell.cluster.store_client import StoreClient
from recell.formats.blob import encode_blob
from recell.formats.checkpoint import Checkpoint, encode_checkpoint
from recell.formats.content import Payload
from recell.formats.entry import Entry, EntryKind, make_key
from recell.formats.merkle import build_tree
from recell.formats.records import encode_record
from recell.formats.task_tree import TaskTable, encode_task_tree

NOTEBOOK_COUNT = 100
RESULT_SIZE = 600
STEP_ARGUMENTS = {"idle": [], "first": ["gc"], "routine": ["gc", "--mode", "routine"], "full": ["gc"]}
EDITOR_SOURCE = """
import sys, time, recell

@recell.task
def create_result(index, salt):
    return (b"%d %r" % (index, salt)).ljust(1200)

while True:
    start_time = time.time()
    results = create_result.map(range(40), salt=start_time).result()
    print(time.time() - start_time, flush=True)
    assert results == [create_result(index, start_time) for index in range(40)]
    time.sleep(float(sys.argv[1]))
"""


async def commit_notebooks(cluster_file: Path, names: list[str], task_count: int) -> None:
    with contextlib.closing(await StoreClient.connect(load_config(cluster_file))) as client:
        catalog, contents = CatalogClient(client), ContentClient(client)
        await catalog.open_session()
        for name in names:
            trees = [build_tree(Payload([os.urandom(RESULT_SIZE)])) for _ in range(task_count)]
            fingerprints, variants = ([os.urandom(32) for _ in trees] for _ in range(2))
            table = TaskTable("task", fingerprints, variants, [tree.content for tree in trees])
            await client.put_blobs([encode_blob(node) for tree in trees for node in tree.nodes])
            await client.publish(
                [(make_key(EntryKind.TASK, row[0]), Entry(*row[1:])) for row in table.iterate_rows()]
            )
            record, task_tree = await contents.put([encode_record(name), encode_task_tree([table])])
            checkpoint = Checkpoint([Entry(b"", record, tasks=task_tree)])
            await catalog.commit(name, (await contents.put([encode_checkpoint(checkpoint)]))[0], "run")
        await catalog.close_session()


class Measurement:
    def __init__(self, cluster_file: Path, editor: subprocess.Popen[str], task_count: int) -> None:
        self._environment = {"RECELL_CLUSTER": cluster_file}
        self._task_count = task_count
        self._latencies: list[float] = []
        _, output = run_timed([*RECELL_COMMAND, "cluster", "status", "--json"], self._environment)
        nodes = json.loads(output)["nodes"]
        self._stores = [psutil.Process(node["pid"]) for node in nodes if "store" in node["roles"]]
        threading.Thread(
            target=self._latencies.extend, args=[map(float, editor.stdout or ())], daemon=True
        ).start()

    def measure_command(self, name: str, *arguments: str) -> None:
        """Without `arguments`, measure the editor alone."""
        cpu_seconds, first_index, report = self._get_cpu_seconds(), len(self._latencies), {}
        if arguments:
            seconds, output = run_timed([*RECELL_COMMAND, *arguments, "--json"], self._environment)
            report = json.loads(output)
            check_equal(f"the problems of {name}", report.get("problems", []), [])
        else:
            time.sleep(seconds := 5)
        latencies = self._latencies[first_index:] or [0.0]
        print_record(
            name,
            tasks=self._task_count,
            wall_s=round(seconds, 2),
            store_cpu_s=round(self._get_cpu_seconds() - cpu_seconds, 1),
            map_median_ms=round(1e3 * statistics.median(latencies)),
            map_max_ms=round(1e3 * max(latencies)),
            **{
                key: report[key]
                for key in ("is_full", "examined_objects", "reclaimed_entries")
                if key in report
            },
        )

    def _get_cpu_seconds(self) -> float:
        return sum(sum(store.cpu_times()[:2]) for store in self._stores)


def measure_store(root: Path, task_count: int, steps: list[str], map_interval: float) -> None:
    cluster_file, names = root / "cluster/cluster.toml", [f"user/{index}" for index in range(NOTEBOOK_COUNT)]
    asyncio.run(commit_notebooks(cluster_file, names, task_count // NOTEBOOK_COUNT))
    (root / "editor.py").write_text(EDITOR_SOURCE)
    environment = os.environ | {"RECELL_CLUSTER": str(cluster_file), "RECELL_HOME": str(root / "home")}
    with subprocess.Popen(
        [sys.executable, root / "editor.py", str(map_interval)],
        env=environment,
        stdout=subprocess.PIPE,
        text=True,
    ) as editor:
        try:
            measurement = Measurement(cluster_file, editor, task_count)
            for step in steps:
                if step == "routine":
                    asyncio.run(commit_notebooks(cluster_file, ["user/" + os.urandom(4).hex()], 1000))
                elif step == "full":
                    # Dropping a run makes the next cycle a full one, in any release.
                    run_timed([*RECELL_COMMAND, "delete", names.pop()], environment)
                measurement.measure_command(step, *STEP_ARGUMENTS.get(step, [step]))
            check_equal("the editor's exit status", editor.poll(), None)
        finally:
            editor.kill()


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--tasks", type=int, nargs="+", default=[100_000, 1_000_000])
    all_steps = ["idle", "first", "routine", "full", "usage", "fsck"]
    parser.add_argument("--steps", nargs="+", choices=all_steps, default=[*all_steps, "usage"])
    parser.add_argument("--map-interval", type=float, default=0.2, help="seconds between the user's maps")
    options = parser.parse_args()
    for task_count in options.tasks:
        with start_cluster(store_count=4, worker_count=2) as root:
            measure_store(root, task_count, options.steps, options.map_interval)
