"""Simulates the reads of an xarray first run on the real queues, and counts the files that are read again.

Every file is in the page cache of the machine that opened it. One task hashes its block, and then another
calls a function on it. A machine without the file reads it from a file system of limited bandwidth.
"""

import argparse
import asyncio
import random

from benchmarks.harness import print_record
from recell.client.dask.planning.affinity import SHARED_FILE_SIZE
from recell.execution.messages import Call, TaskGroup
from recell.execution.queue_client import QueueClient
from recell.formats.digest import hash_parts
from recell.formats.entry import EntryKind, make_key
from recell.formats.trace import View
from tests.execution.test_simulated_fair_shares import SharedWorkload
from tests.support.simulation.loop import get_time, simulated

FILE_SIZE = 1_500_000
WORKERS_PER_MACHINE = 10
# These rates are per worker, as measured on 400: bytes a second from the file system, and files a second
# that the client plans.
READ_RATE = 4e6
PLANNING_RATE = 6
FILES_PER_WINDOW = 3.4
# Seconds, on the faster half of the machines. The first task of a function also imports its libraries.
OPEN_DURATION = 0.06
FUNCTION_DURATION = 0.04
IMPORT_DURATION = 0.5
SLOWDOWN = 1.6
STOLEN_OPEN_FRACTION = 0.15


class FileWorkload(SharedWorkload):
    def __init__(self, options: argparse.Namespace) -> None:
        super().__init__(options.seed, options.stores)
        self.options, self.generator = options, random.Random(options.seed)
        self.miss_count = self.finished_count = 0
        self.tasks: dict[bytes, tuple[str, int]] = {}
        self.hashes = [self.generator.getrandbits(32) for _ in range(options.files)]
        names = sorted(f"worker-{index}" for index in range(options.workers))
        self.cached_files = {
            (get_machine(self.choose_opener(names, value)), file) for file, value in enumerate(self.hashes)
        }
        self.block_holders: dict[int, str] = {}
        self.imports: set[tuple[str, str]] = set()
        self.read_end_time = 0.0

    def choose_opener(self, names: list[str], affinity_hash: int) -> str:
        is_stolen = self.generator.random() < STOLEN_OPEN_FRACTION
        return self.generator.choice(names) if is_stolen else names[affinity_hash % len(names)]

    async def execute_tasks(self, name: str, task_ids: list[bytes]) -> list[float]:
        if task_ids[0] not in self.tasks:
            return await super().execute_tasks(name, task_ids)
        durations, machine = [], get_machine(name)
        for function, file in map(self.tasks.__getitem__, task_ids):
            start_time, duration = get_time(), FUNCTION_DURATION * (function == "call")
            duration += IMPORT_DURATION * ((name, function) not in self.imports)
            self.imports.add((name, function))
            if self.block_holders.get(file) != name:
                duration += OPEN_DURATION
                if (machine, file) not in self.cached_files:
                    self.miss_count += 1
                    self.cached_files.add((machine, file))
                    read_duration = FILE_SIZE / (READ_RATE * self.options.workers)
                    self.read_end_time = max(self.read_end_time, get_time()) + read_duration
                    await asyncio.sleep(self.read_end_time - get_time())
            self.block_holders[file] = name
            await asyncio.sleep(duration * (SLOWDOWN if machine % 2 else 1))
            durations.append(get_time() - start_time)
        return durations

    async def run_first(self) -> float:
        """Return the seconds until every function has been called."""
        options, client = self.options, await self.connect_client("alice")
        submit = QueueClient(client, generator=self.cluster.random).submit
        hashed_files: list[int] = []

        def submit_tasks(function: str, files: list[int]) -> None:
            def receive_outcomes(outcomes) -> None:
                if function == "hash":
                    hashed_files.extend(files[item.index] for item in outcomes.saved)
                else:
                    self.finished_count += len(outcomes.saved)

            keys = [make_key(EntryKind.TASK, hash_parts(f"{function}{file}".encode())) for file in files]
            self.tasks.update((key, (function, file)) for key, file in zip(keys, files, strict=True))
            calls = [Call(key, []) for key in keys]
            for call, file in zip(calls, files, strict=True):
                call.affinity = self.hashes[file], FILE_SIZE + options.extra_size
            group = TaskGroup(function, function.encode(), View("/", "/"))
            client.pool.process.call(submit, group, calls, receive_outcomes, self.errors.append)

        start_time, planned_count, length = get_time(), 0, round(FILES_PER_WINDOW * options.workers)
        while self.finished_count < options.files:
            if planned_count < min((get_time() - start_time) * options.rate * options.workers, options.files):
                submit_tasks("hash", list(range(planned_count, min(planned_count + length, options.files))))
                planned_count += length
            if hashed_files:
                submit_tasks("call", hashed_files.copy())
                hashed_files.clear()
            await asyncio.sleep(0.1)
        return get_time() - start_time


def get_machine(worker_name: str) -> int:
    return int(worker_name.rpartition("-")[2]) // WORKERS_PER_MACHINE


@simulated
async def measure_run(options: argparse.Namespace) -> None:
    workload = FileWorkload(options)
    async with workload.run_workers(options.workers):
        if options.long_tasks:
            await workload.submit_map("bob", options.long_tasks, 3600.0)
            await asyncio.sleep(3)
        seconds = await workload.run_first()
    rereads = round(workload.miss_count / options.files, 2)
    print_record("file_affinity", **vars(options), seconds=round(seconds, 1), rereads_per_file=rereads)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--workers", type=int, default=100)
    parser.add_argument("--stores", type=int, default=8)
    parser.add_argument("--files", type=int, default=5000)
    parser.add_argument("--rate", type=float, default=PLANNING_RATE, help="files a second for each worker")
    parser.add_argument("--extra-size", type=int, default=SHARED_FILE_SIZE, help="of each call's affinity")
    parser.add_argument("--long-tasks", type=int, default=0, help="of another user, which keep their slots")
    parser.add_argument("--seed", type=int, default=0)
    measure_run(parser.parse_args())


if __name__ == "__main__":
    main()
