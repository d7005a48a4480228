"""Times saving and reading large task results on one machine, with the CPU time per GB of each role.

`save` creates new fields. `edit` counts their values above a new threshold. `hot` does that for a Zipf
sample of the fields, `new` after all workers were replaced, and `half` after half of them were. `chain` saves
two dependent maps, `reduce` sums all fields in one task, and `fetch` loads them in the client. `designed`
reads files of three times the results' size, and `joblib` does the same under joblib.Memory. `compute`
creates fields and discards them, which is the part of `save` that the tasks cost under any system.

A virtual machine that returns free memory to its host pays up to several seconds per GB to touch it again,
as a growing page cache does. `--touch-memory` pays that before each scenario, as if on a physical machine.
"""

import argparse
import contextlib
import functools
import json
import os
import random
import subprocess
import time
from collections import Counter
from pathlib import Path

import numpy as np
import psutil

import recell
from benchmarks.harness import RECELL_COMMAND, check_equal, print_record, run_timed, start_cluster
from recell.client.session import get_session
from recell.execution.protocol import GET_QUEUE_STATUS

SCENARIOS = (
    "save",
    "edit",
    "hot",
    "half",
    "new",
    "chain",
    "reduce",
    "fetch",
    "designed",
    "compute",
    "joblib",
)


def create_field(seed, element_count):
    field = np.random.default_rng(seed).random(element_count, dtype="f4")
    field *= 30
    field += 270
    return field


def discard_field(seed, element_count):
    return len(create_field(seed, element_count))


def count_above(field, threshold):
    return int(np.count_nonzero(field > np.float32(threshold)))


def shift_field(field, offset):
    return field - np.float32(offset)


def sum_fields(fields, salt=None):
    return sum(float(field.sum(dtype="f8")) for field in fields)


def reduce_file(path, offset):
    return np.load(path).max(axis=0) - np.float32(offset)


def wait_briefly(salt):
    time.sleep(0.5)
    return np.float32(salt)


class Workload:
    """Each `run_*` method measures one scenario. Those that read fields follow a `save`."""

    def __init__(self, directory: Path, options: argparse.Namespace) -> None:
        self.directory, self.options = directory, options
        self.element_count = int(options.megabytes * 250_000)
        self.workers: list[subprocess.Popen] = []
        self.store_ids = [node["pid"] for node in self.list_nodes() if "store" in node["roles"]]

    def list_nodes(self) -> list[dict]:
        return json.loads(run_timed([*RECELL_COMMAND, "cluster", "status", "--json"], {})[1])["nodes"]

    def stop_workers(self, count: int) -> None:
        stopped, self.workers = self.workers[:count], self.workers[count:]
        for worker in stopped:
            worker.kill()
            worker.wait()

    def replace_workers(self, count: int) -> None:
        self.stop_workers(count)
        command = [*RECELL_COMMAND, "node", "--slots", str(self.options.slots)]
        command += ["--cache-size", self.options.cache_size] if self.options.cache_size else []
        self.workers += [subprocess.Popen(command, stderr=subprocess.DEVNULL) for _ in range(count)]
        while {worker.pid for worker in self.workers} - {node["pid"] for node in self.list_nodes()}:
            time.sleep(0.2)
        salts = [random.random() for _ in range(3 * len(self.workers) * self.options.slots)]
        recell.task(wait_briefly).map(salts).result()

    def read_cpu_times(self) -> Counter:
        workers = [psutil.Process(worker.pid) for worker in self.workers]
        roles = {
            "store": map(psutil.Process, self.store_ids),
            "worker": workers,
            "task": [child for worker in workers for child in worker.children(recursive=True)],
        }
        return Counter({role: sum(sum(item.cpu_times()[:4]) for item in roles[role]) for role in roles})

    def read_counters(self) -> Counter:
        store, counters = get_session().store, Counter()
        for address in store.client.routes.addresses.values():
            counters.update(
                store.run(store.client.connections.call(address, GET_QUEUE_STATUS, None)).counters
            )
        return Counter({name: counters[f"{name}_total"] for name in ("leases", "claims", "local_claims")})

    @contextlib.contextmanager
    def measure_scenario(self, scenario: str):
        if self.options.touch_memory:
            np.ones(4 * self.options.count * self.element_count, "f4")
        counters, times = self.read_counters(), self.read_cpu_times()
        start_time, client_time = time.perf_counter(), time.process_time()
        yield
        seconds, client_time = time.perf_counter() - start_time, time.process_time() - client_time
        times = self.read_cpu_times() - times + Counter(client=client_time)
        gigabytes = self.options.count * self.options.megabytes / 1000
        per_gigabyte = {role: round(value / gigabytes, 2) for role, value in times.items()}
        total = round(times.total() / gigabytes, 2)
        print_record(
            scenario,
            wall_s=round(seconds, 2),
            cpu_s_per_gb=total,
            **per_gigabyte,
            **self.read_counters() - counters,
        )

    def run_save(self) -> None:
        seeds = [random.getrandbits(60) for _ in range(self.options.count)]
        with self.measure_scenario("save"):
            self.refs = recell.task(create_field).map(seeds, element_count=self.element_count)
            self.refs.wait()
        self.fields = [create_field(seed, self.element_count) for seed in seeds]

    def run_compute(self) -> None:
        seeds = [random.getrandbits(60) for _ in range(self.options.count)]
        with self.measure_scenario("compute"):
            lengths = recell.task(discard_field).map(seeds, element_count=self.element_count).result()
        check_equal("lengths", set(lengths), {self.element_count})

    def run_edit(self, scenario: str = "edit", indexes: list[int] | None = None) -> None:
        indexes = indexes or range(self.options.count)
        refs = [self.refs[index] for index in indexes]
        thresholds = [random.uniform(280, 290) for _ in indexes]
        with self.measure_scenario(scenario):
            counts = recell.task(count_above).map(refs, thresholds).result()
        check_equal(
            "counts", counts, list(map(count_above, map(self.fields.__getitem__, indexes), thresholds))
        )

    def run_hot(self) -> None:
        indexes = range(self.options.count)
        self.run_edit(
            "hot", random.choices(indexes, [(index + 1) ** -1.5 for index in indexes], k=len(indexes))
        )

    def run_half(self) -> None:
        self.replace_workers(len(self.workers) // 2)
        self.run_edit("half")

    def run_new(self) -> None:
        self.replace_workers(len(self.workers))
        self.run_edit("new")

    def run_chain(self) -> None:
        task, offset = recell.task(shift_field), random.random()
        with self.measure_scenario("chain"):
            (refs := task.map(task.map(self.refs, offset=offset), offset=offset)).wait()
        expected = [count_above(shift_field(shift_field(item, offset), offset), 285) for item in self.fields]
        check_equal("counts", recell.task(count_above).map(refs, threshold=285).result(), expected)

    def run_reduce(self) -> None:
        with self.measure_scenario("reduce"):
            total = recell.task(sum_fields).submit(self.refs, random.random()).result()
        check_equal("total", total, sum_fields(self.fields))

    def run_fetch(self) -> None:
        with self.measure_scenario("fetch"):
            fields = self.refs.result()
        check_equal("total", sum_fields(fields), sum_fields(self.fields))

    @functools.cached_property
    def paths(self) -> list[str]:
        paths = [str(self.directory / f"{index}.npy") for index in range(self.options.count)]
        for index, path in enumerate(paths):
            np.save(path, create_field(index, (3, self.element_count)))
        return paths

    def refresh_files(self) -> None:
        """Give every file a new version, which must be hashed."""
        for path in self.paths:
            os.utime(path)
        os.sync()
        time.sleep(3)

    def run_designed(self) -> None:
        self.refresh_files()
        offset = random.random()
        with self.measure_scenario("designed"):
            (refs := recell.task(reduce_file).map(self.paths, offset=offset)).wait()
        expected = [count_above(reduce_file(path, offset), 285) for path in self.paths]
        check_equal("counts", recell.task(count_above).map(refs, threshold=285).result(), expected)

    def run_joblib(self) -> None:
        import joblib

        self.refresh_files()
        function = joblib.Memory(self.directory / "joblib", verbose=0).cache(reduce_file)
        parallel, offset = joblib.Parallel(len(self.workers) * self.options.slots), random.random()
        parallel(map(joblib.delayed(wait_briefly), range(3 * parallel.n_jobs)))
        start_time = time.perf_counter()
        parallel(joblib.delayed(function.call_and_shelve)(path, offset) for path in self.paths)
        print_record("joblib", wall_s=round(time.perf_counter() - start_time, 2))
        function.clear(warn=False)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenarios", nargs="+", choices=SCENARIOS)
    parser.add_argument("--count", type=int, default=24)
    parser.add_argument("--megabytes", type=float, default=50)
    parser.add_argument("--stores", type=int, default=3)
    parser.add_argument("--workers", type=int, default=6)
    parser.add_argument("--slots", type=int, default=1)
    parser.add_argument("--cache-size")
    parser.add_argument("--touch-memory", action="store_true")
    options = parser.parse_args()
    with start_cluster(options.stores, 0) as directory:
        (directory / "tmp").mkdir()
        os.environ.update(RECELL_CLUSTER=f"{directory}/cluster/cluster.toml", TMPDIR=f"{directory}/tmp")
        workload = Workload(directory, options)
        try:
            workload.replace_workers(options.workers)
            for scenario in options.scenarios:
                getattr(workload, f"run_{scenario}")()
        finally:
            workload.stop_workers(options.workers)
            time.sleep(2)  # Their fork servers delete the caches.


if __name__ == "__main__":
    main()
