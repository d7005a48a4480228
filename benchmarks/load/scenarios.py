"""What one user does. Each scenario checks its answers, and returns samples by metric name."""

import argparse
import hashlib
import itertools
import os
import random
import shutil
import tempfile
import time
from pathlib import Path

import recell
from benchmarks.harness import RECELL_COMMAND, check_equal, run_timed, write_notebook
from benchmarks.load.overhead import OverheadRecorder, Samples
from benchmarks.load.tasks import (
    derive_bytes,
    draw_token,
    increment_key,
    produce_bytes,
    sample_bytes,
    time_production,
)
from recell.client.session import get_session

NOTEBOOK_COUNT = 200
NOTEBOOK_CELLS = (
    "from tasks import time_production",
    "duration, size = {options.task_seconds}, {options.size}",
    "task_count, salt = {task_count}, {salt!r}",
    "refs = time_production.map(range(task_count), duration=duration, size=size, salt=salt)",
)


def submit_uniform_tasks(options: argparse.Namespace, salt: str) -> recell.RefList:
    return time_production.map(
        range(options.tasks), duration=options.task_seconds, size=options.size, salt=salt
    )


def run_fan_out(options: argparse.Namespace, user: str) -> Samples:
    """Edits that each rerun `tasks` equal tasks, timed from `map` until every result is saved."""
    recorder = OverheadRecorder(options.task_seconds, options.size)
    for edit in range(options.edits):
        salt = f"{options.salt}/{user}/{edit}"
        start_time = time.time()
        refs = submit_uniform_tasks(options, salt)
        refs.wait()
        recorder.record_edit(refs, salt, start_time, time.time() - start_time)
    return recorder.samples


def run_notebook(options: argparse.Namespace, user: str) -> Samples:
    """The same edits in a notebook, each timed as a whole `recell run` with an empty client cache."""
    recorder = OverheadRecorder(options.task_seconds, options.size)
    name = f"{get_session().store.client.config.credential.user}/load-{os.urandom(4).hex()}"

    def time_command(task_count: int, salt: str) -> tuple[float, float]:
        with tempfile.TemporaryDirectory() as directory, tempfile.TemporaryDirectory() as home:
            shutil.copy(Path(__file__).with_name("tasks.py"), directory)
            path = Path(directory, "load.ipynb")
            write_notebook(
                path,
                [cell.format(options=options, task_count=task_count, salt=salt) for cell in NOTEBOOK_CELLS],
            )
            environment = {"RECELL_CLUSTER": options.cluster_file, "RECELL_HOME": home}
            return time.time(), run_timed([*RECELL_COMMAND, "run", path, "--name", name], environment)[0]

    time_command(1, options.salt)
    for edit in range(options.edits):
        salt = f"{options.salt}/{user}/{edit}"
        start_time, wait = time_command(options.tasks, salt)
        refs = recell.load_checkpoint(name)["refs"]
        assert isinstance(refs, recell.RefList)
        check_equal("task count", len(refs), options.tasks)
        recorder.record_edit(refs, salt, start_time, wait)
    return recorder.samples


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
    with get_session().submitter.record_tasks() as log:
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
    "notebook": run_notebook,
    "throughput": run_throughput,
    "storm": run_storm,
    "same-edit": run_same_edit,
    "broadcast": run_broadcast,
    "mixed": run_mixed,
}
