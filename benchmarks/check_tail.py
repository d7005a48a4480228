"""Simulates checks of 32 shards on 400 workers of 50 machines, with the real client, stores and placement.

A worker only sleeps: for 0.4 s, twice that if it has not checked the shard before, and six times that on a
slow machine. Times count from the start of a run, whose check must wait 1.1 s as on MooseFS. `first` is a
cluster's first check. Before each of the `later` ones, --churn of the workers are replaced. With --rate,
that many later checks start each second, at random times.
"""

import argparse
import asyncio
import itertools
import random
import statistics
import time
import types
from collections import Counter

from benchmarks.harness import print_record
from recell.execution.files.client import ClusterFileWorkers
from recell.execution.files.router import FileRequestRouter
from recell.tracing.files.record_checks import MAX_REHEARSAL_AGE

WORKER_COUNT, HOST_COUNT, STORE_COUNT, SHARD_COUNT = 400, 50, 16, 32
CLIENT = types.SimpleNamespace(identity=types.SimpleNamespace(user="user"))


class SimulatedWorker:
    def __init__(self, host_index: int, cluster: "SimulatedCluster") -> None:
        node_id = f"worker-{cluster.generator.getrandbits(64)}"
        self.info = types.SimpleNamespace(node_id=node_id, owner=None, host=f"host-{host_index}")
        self.condition, self.peer = types.SimpleNamespace(is_quarantined=False), self
        self.host_index, self._cluster, self._known_shards = host_index, cluster, set()

    async def call(self, method: object, body: bytes | None, timeout: float | None) -> bytes | None:
        if body:
            self._cluster.execution_count += 1
            factor = (1 if body in self._known_shards else 2) * self._cluster.generator.lognormvariate(0, 0.2)
            self._known_shards.add(body)
            await asyncio.sleep(0.4 * factor * (6 if self.host_index < self._cluster.slow_host_count else 1))
        return body


class SimulatedCluster:
    def __init__(self, seed: int, slow_host_count: int) -> None:
        self.generator, self.slow_host_count, self.execution_count = random.Random(seed), slow_host_count, 0
        self._workers = [SimulatedWorker(index % HOST_COUNT, self) for index in range(WORKER_COUNT)]
        stores = [self._create_store() for _ in range(STORE_COUNT)]
        client = types.SimpleNamespace(
            route_items=lambda keys, items, call_store: call_store(keys[0][0] % STORE_COUNT, items),
            connections=types.SimpleNamespace(
                call=lambda index, method, argument, timeout: stores[index][method](argument, CLIENT)
            ),
        )
        self._sender = ClusterFileWorkers(types.SimpleNamespace(run=asyncio.ensure_future, client=client))

    def replace_workers(self, fraction: float) -> None:
        for index in self.generator.sample(range(WORKER_COUNT), round(fraction * WORKER_COUNT)):
            self._workers[index] = SimulatedWorker(self._workers[index].host_index, self)

    async def time_check(self, has_rehearsal: bool) -> float:
        bodies, start_time = [b"shard %d" % index for index in range(SHARD_COUNT)], time.monotonic()
        await asyncio.sleep(0.1)
        if has_rehearsal:
            self._sender.send_checks(bodies, time.monotonic() - MAX_REHEARSAL_AGE)
        await asyncio.sleep(1)
        assert await self._sender.send_checks(bodies, start_time + 1.1) == bodies
        return time.monotonic() - start_time

    def _create_store(self) -> dict:
        handlers = {}
        server = types.SimpleNamespace(
            register=lambda method, handler, **_: handlers.update({method: handler})
        )
        FileRequestRouter(self._workers, Counter()).register(server)
        return handlers


async def run_trial(seed: int, options: argparse.Namespace) -> tuple[list[float], float]:
    await asyncio.sleep(seed / 8)
    cluster, samples = SimulatedCluster(seed, options.slow_machines), []
    for index in range(options.checks):
        samples.append(check := asyncio.create_task(cluster.time_check(options.rehearsal)))
        await (
            asyncio.sleep(cluster.generator.expovariate(options.rate)) if options.rate and index else check
        )
        cluster.replace_workers(options.churn)
    return await asyncio.gather(*samples), cluster.execution_count / options.checks


async def run_trials(options: argparse.Namespace) -> None:
    results = await asyncio.gather(*(run_trial(seed, options) for seed in range(options.trials)))
    groups = {
        "first": [samples[0] for samples, _ in results],
        "later": list(itertools.chain.from_iterable(samples[1:] for samples, _ in results)),
    }
    for name, samples in groups.items():
        print_record(name, median_s=round(statistics.median(samples), 2), max_s=round(max(samples), 2))
    print_record("executions_per_check", mean=round(statistics.mean(count for _, count in results), 1))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--slow-machines", type=int, default=6)
    parser.add_argument("--churn", type=float, default=0.0)
    parser.add_argument("--rate", type=float, default=0.0)
    parser.add_argument("--rehearsal", action=argparse.BooleanOptionalAction, default=True)
    parser.add_argument("--trials", type=int, default=24)
    parser.add_argument("--checks", type=int, default=7)
    asyncio.run(run_trials(parser.parse_args()))


if __name__ == "__main__":
    main()
