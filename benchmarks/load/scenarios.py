"""What one user does. Each scenario checks its answers, and returns samples by metric name."""

import argparse
import hashlib
import itertools
import random
import time

import recell
from benchmarks.harness import check_equal
from benchmarks.load.tasks import (
    derive_bytes,
    draw_token,
    increment_key,
    produce_bytes,
    sample_bytes,
    time_production,
)
from recell.client.session import get_session
from recell.execution.protocol import GET_QUEUE_STATUS

Samples = dict[str, list[float]]

NOTEBOOK_COUNT = 200


def count_slots() -> int:
    store = get_session().store
    return sum(
        worker.slot_count for worker in store.run(store.client.call_any(GET_QUEUE_STATUS, None)).workers
    )


def submit_uniform_tasks(options: argparse.Namespace, salt: str) -> recell.RefList:
    return time_production.map(
        range(options.tasks), duration=options.task_seconds, size=options.size, salt=salt
    )


def run_fan_out(options: argparse.Namespace, user: str) -> Samples:
    """Edits that each rerun `tasks` equal tasks. The overhead assumes that the workers are idle.

    `overhead_s` is the wait above the tasks' CPU time per slot. `idle_s` is the wait above their elapsed time
    per slot, which leaves out the time that other processes, the worker included, took from their cores.
    """
    slot_count = count_slots()
    parallelism = min(slot_count, options.tasks)
    samples: Samples = {"wait_s": [], "overhead_s": [], "idle_s": [], "slots": [slot_count]}
    for edit in range(options.edits):
        salt = f"{options.salt}/{user}/{edit}"
        start_time = time.perf_counter()
        refs = submit_uniform_tasks(options, salt)
        refs.wait()
        wait, task_time = time.perf_counter() - start_time, 0.0
        for start in range(0, options.tasks, 10_000):
            for key, (data, elapsed) in enumerate(refs[start : start + 10_000].result(), start):
                check_equal("result", data, derive_bytes(salt, key, options.size))
                task_time += elapsed
        samples["wait_s"].append(wait)
        samples["overhead_s"].append(wait - options.tasks * options.task_seconds / parallelism)
        samples["idle_s"].append(wait - task_time / parallelism)
    return samples


def run_throughput(options: argparse.Namespace, user: str) -> Samples:
    """New no-op tasks, as fast as the cluster saves them."""
    expected = list(range(1, options.tasks + 1))
    for edit in range(options.edits):
        refs = increment_key.map(range(options.tasks), salt=f"{options.salt}/{user}/{edit}")
        check_equal("results are right", refs.result() == expected, True)
    return {"task_total": [options.tasks * options.edits]}


def run_storm(options: argparse.Namespace, user: str) -> Samples:
    """Change `tasks` fingerprints, time their lookup, and keep them queued for `hold_seconds`."""
    client = get_session().store.client
    look_up_keys, answered_counts = client.lookup, []

    async def count_lookups(keys):
        entries = await look_up_keys(keys)
        answered_counts.append(len(keys))
        return entries

    client.lookup = count_lookups
    start_time = time.perf_counter()
    with get_session().record_tasks() as log:
        refs = submit_uniform_tasks(options, f"{options.salt}/{user}")
    while sum(answered_counts) < len(refs):
        time.sleep(0.01)
    lookup_time = time.perf_counter() - start_time
    time.sleep(options.hold_seconds)
    log.cancel()
    return {"lookup_s": [lookup_time], "fingerprint_total": [len(refs)]}


def run_same_edit(options: argparse.Namespace, user: str) -> Samples:
    """Every user submits the same nondeterministic tasks, and must report the same checksum."""
    start_time = time.perf_counter()
    keywords = {
        "duration": options.task_seconds,
        "salt": options.salt,
        "log_directory": options.log_directory,
    }
    tokens = draw_token.map(range(options.tasks), **keywords).result()
    checksum = int.from_bytes(hashlib.shake_128(b"".join(tokens)).digest(6))
    return {"wait_s": [time.perf_counter() - start_time], "checksum": [checksum]}


def run_broadcast(options: argparse.Namespace, user: str) -> Samples:
    """Every task takes the same new argument of `size` bytes."""
    waits = []
    for edit in range(options.edits):
        data = derive_bytes(f"{options.salt}/{user}", edit, options.size)
        saved = recell.put(data)
        start_time = time.perf_counter()
        results = sample_bytes.map(range(options.tasks), data=saved).result()
        waits.append(time.perf_counter() - start_time)
        check_equal("results", set(results), {(len(data), data[:16])})
    return {"wait_s": waits}


def run_mixed(options: argparse.Namespace, user: str) -> Samples:
    """Two-stage cells from notebooks of Zipf popularity, with log-normal task times and result sizes."""
    generator = random.Random(f"{options.seed}/{user}")
    weights = list(itertools.accumulate(1 / rank for rank in range(1, NOTEBOOK_COUNT + 1)))
    samples: Samples = {"wait_s": [], "task_total": []}
    for edit in range(options.edits):
        [notebook] = generator.choices(range(NOTEBOOK_COUNT), cum_weights=weights)
        salt, keys = f"{options.salt}/{notebook}/{edit}", range(options.tasks)
        draw_factor = random.Random(f"{options.seed}/{notebook}/{edit}").lognormvariate
        durations = [options.task_seconds * min(draw_factor(-0.5, 1), 20) for _ in keys]
        sizes = [16 + int(options.size * min(draw_factor(-1.125, 1.5), 50)) for _ in keys]
        start_time = time.perf_counter()
        results = sample_bytes.map(keys, produce_bytes.map(keys, durations, sizes, salt=salt)).result()
        samples["wait_s"].append(time.perf_counter() - start_time)
        samples["task_total"].append(2 * len(keys))
        check_equal(
            "results", results, [(size, derive_bytes(salt, key, 16)) for key, size in enumerate(sizes)]
        )
    return samples


SCENARIOS = {
    "fan-out": run_fan_out,
    "throughput": run_throughput,
    "storm": run_storm,
    "same-edit": run_same_edit,
    "broadcast": run_broadcast,
    "mixed": run_mixed,
}
