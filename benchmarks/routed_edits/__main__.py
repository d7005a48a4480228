"""The store nodes' side of a group's day, on one machine: many small tasks routed to many workers' caches.

Edits arrive at random, and select members by Zipf's law as in `benchmarks.archive.group_day`. Every answer
is checked. The store nodes of CLUSTER_FILE must be running, with no workers.
"""

import argparse
import asyncio
import contextlib
import itertools
import multiprocessing
import os
import random
import signal
import statistics
import subprocess
import sys
import tempfile
import threading
import time
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

import psutil

from benchmarks.archive.group_day import draw_zipf_rank
from benchmarks.harness import (
    RECELL_COMMAND,
    check_equal,
    print_record,
    run_timed,
    run_with_empty_cache,
    summarize_samples,
    write_notebook,
)
from benchmarks.routed_edits import tasks
from benchmarks.routed_edits.users import load_seasons, occupy_slots, run_edit, start_user
from recell.cluster.config import load_config
from recell.cluster.store_client import StoreClient
from recell.server.status import LIST_STATUSES, NodeStatus

BACKGROUND_START_DURATION = 5.0


def fetch_statuses(cluster_file: str) -> list[NodeStatus]:
    async def query_nodes() -> list[NodeStatus]:
        with contextlib.closing(await StoreClient.connect(load_config(cluster_file))) as client:
            addresses = client.routes.addresses.values()
            return [(await client.pool.call(address, LIST_STATUSES, None))[0] for address in addresses]

    return asyncio.run(query_nodes())


def start_workers(
    options: argparse.Namespace, indexes: range, stack: contextlib.ExitStack
) -> list[psutil.Process]:
    node_ids = [f"worker-{index}" for index in indexes]
    command = [sys.executable, "-m", "benchmarks.routed_edits.workers", options.cluster_file]
    hosts = [
        subprocess.Popen(command + node_ids[index :: options.hosts])
        for index in range(options.hosts)
        if node_ids
    ]
    for host in hosts:
        stack.callback(host.kill)
    while any(
        status.metrics["queue_worker_slots"] < indexes.stop for status in fetch_statuses(options.cluster_file)
    ):
        check_equal("exit codes of the workers", {host.poll() for host in hosts}, {None})
        time.sleep(0.5)
    return [psutil.Process(host.pid) for host in hosts]


@contextlib.contextmanager
def measure_phase(name: str, cluster_file: str, hosts: list[psutil.Process], unit_count: float = 1):
    """Print the growth of the store nodes' counters, and the workers' CPU time, divided by `unit_count`."""

    def read_counters() -> dict[tuple[str, str], float]:
        statuses = fetch_statuses(cluster_file)
        counters = {(item.id, name): value for item in statuses for name, value in item.metrics.items()}
        return counters | {("", "worker_cpu_seconds_total"): sum(sum(item.cpu_times()[:2]) for item in hosts)}

    initial, start_time, fields = read_counters(), time.time(), {}
    yield fields
    growth = Counter()
    for key, value in read_counters().items():
        if key[1].endswith("_total"):
            counter, increase = key[1].removesuffix("_total"), (value - initial.get(key, 0)) / unit_count
            growth[counter] += increase
            if counter == "cpu_seconds":
                growth["max_store_cpu_seconds"] = max(growth["max_store_cpu_seconds"], increase)
    rounded = {name: float(f"{value:.3g}") for name, value in sorted(growth.items()) if value}
    print_record(name, wall_s=round(time.time() - start_time, 2), **fields, **rounded)


def draw_edits(options: argparse.Namespace) -> list[tuple[float, range]]:
    """Return the start offset and the members of each edit."""
    random.seed(options.seed)
    edits = []
    for offset in itertools.accumulate(random.expovariate(options.rate) for _ in range(options.edits)):
        member_count = min(-(-draw_zipf_rank(1000) * options.members // 1000), options.members)
        member_count = max(member_count, options.min_members)
        first_member = draw_zipf_rank(options.members - member_count + 1) - 1
        edits.append((offset, range(first_member, first_member + member_count)))
    return edits


def inject_fault(
    options: argparse.Namespace, hosts: list[psutil.Process], stack: contextlib.ExitStack
) -> None:
    """Run GC and exports, slow the controller, or stop it and a tenth of the workers."""

    def throttle_store() -> None:
        while not is_finished.wait(0.025):
            store.suspend()
            time.sleep(0.075)
            store.resume()

    def run_maintenance(*arguments: str) -> None:
        while not is_finished.is_set():
            with tempfile.TemporaryDirectory() as directory:
                seconds, _ = run_timed([*RECELL_COMMAND, *arguments], {}, Path(directory))
            print_record(arguments[0], wall_s=round(seconds, 1))

    statuses, is_finished = fetch_statuses(options.cluster_file), threading.Event()
    store = psutil.Process(next(item.pid for item in statuses if item.metrics["store_is_controller"]))
    stack.callback(is_finished.set)
    if options.fault == "slow":
        threading.Thread(target=throttle_store).start()
        return
    if options.fault == "maintenance":
        for arguments in (["gc", "--keep-unused", "0s"], ["export", "seasons", "bundle"]):
            threading.Thread(target=run_maintenance, args=arguments).start()
        return
    for process in (store, *hosts[::10]):
        process.send_signal(signal.SIGSTOP if options.fault == "pause" else signal.SIGKILL)
    if options.fault == "pause":
        stack.callback(store.resume)


def commit_checkpoint(member_count: int) -> None:
    source = f"seasons = tasks.create_season.map(range({member_count * tasks.YEAR_COUNT}))"
    with tempfile.TemporaryDirectory() as directory:
        path = Path(directory, "seasons.ipynb")
        write_notebook(path, ["from benchmarks.routed_edits import tasks", source])
        run_with_empty_cache(path, sys.executable, {"PYTHONPATH": Path.cwd()})


def main(options: argparse.Namespace, stack: contextlib.ExitStack) -> None:
    os.environ["RECELL_CLUSTER"] = cluster_file = options.cluster_file
    context, hosts = multiprocessing.get_context("spawn"), []
    hosts += start_workers(options, range(options.holders), stack)
    load_seasons(options.members)
    run_edit(range(options.members))
    if options.fault == "maintenance":
        commit_checkpoint(options.members)
    with measure_phase("start", cluster_file, hosts):
        hosts += start_workers(options, range(options.holders, options.workers), stack)
    with measure_phase("idle_second", cluster_file, hosts, options.idle_seconds):
        time.sleep(options.idle_seconds)
    directory = stack.enter_context(tempfile.TemporaryDirectory())
    users = stack.enter_context(
        ProcessPoolExecutor(options.users, context, start_user, (directory, options.members))
    )
    list(users.map(run_edit, [range(1)] * 3 * options.users))
    load = (round(options.workers * options.load), options.load_seconds)
    background = context.Process(target=occupy_slots, args=load)
    background.start()
    stack.callback(background.kill)
    time.sleep(BACKGROUND_START_DURATION if options.load else 0)
    edits = draw_edits(options)
    task_count = sum(len(members) for _, members in edits) * tasks.YEAR_COUNT
    for round_index in range(options.rounds):
        with measure_phase("edit_task", cluster_file, hosts, task_count) as fields:
            start_time, futures = time.time(), []
            for index, (offset, members) in enumerate(edits):
                time.sleep(max(start_time + offset - time.time(), 0))
                futures.append(users.submit(run_edit, members))
                if options.fault and (round_index + 1, index) == (options.rounds, len(edits) // 2):
                    inject_fault(options, hosts, stack)
            waits = [future.result() for future in futures]
            fields |= {"tasks": task_count, "wait_s": summarize_samples(waits)}
            fields["wait_s"]["p90"] = round(statistics.quantiles(waits, n=10)[-1], 3)
            if options.fault:
                fields["waits_s"] = [round(wait, 1) for wait in waits]


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("cluster_file")
    parser.add_argument("--workers", type=int, default=300)
    parser.add_argument("--hosts", type=int, default=20, help="processes that run the workers")
    parser.add_argument("--users", type=int, default=12, help="each runs one edit at a time")
    parser.add_argument("--holders", type=int, default=100, help="the workers that compute the inputs")
    parser.add_argument("--members", type=int, default=200, help=f"of {tasks.YEAR_COUNT} inputs each")
    parser.add_argument("--min-members", type=int, default=1, help="that an edit selects")
    parser.add_argument("--edits", type=int, default=45, help="of each round")
    parser.add_argument("--rounds", type=int, default=2)
    parser.add_argument("--rate", type=float, default=3, help="edits per second")
    parser.add_argument("--load", type=float, default=0.3, help="another user's tasks per slot")
    parser.add_argument("--load-seconds", type=float, default=1, help="their mean duration")
    parser.add_argument("--idle-seconds", type=float, default=3)
    parser.add_argument(
        "--fault", choices=("kill", "pause", "slow", "maintenance"), help="in the middle of the last round"
    )
    parser.add_argument("--seed", type=int, default=1)
    with contextlib.ExitStack() as exit_stack:
        main(parser.parse_args(), exit_stack)
