"""Times the check of a cell's record of many files: asked by its digest, and with the record in the client.

With --shared, the files are on the test suite's FUSE mount, whose one server process limits both methods.
The first check of each method is reported apart. One file is rewritten before each, and must be found.
"""

import argparse
import contextlib
import math
import os
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from unittest import mock

from benchmarks.harness import (
    RECELL_COMMAND,
    check_equal,
    print_record,
    run_timed,
    start_cluster,
    summarize_samples,
)
from recell.cluster.blocking_store import BlockingStore
from recell.cluster.embedded import resolve_cluster
from recell.execution.files.client import ClusterFileWorkers
from recell.formats.records import encode_record
from recell.formats.trace import Observation, ObservationKind
from recell.tracing.files.digests import FileDigests
from recell.tracing.files.signatures import get_signature
from recell.tracing.files.snapshot import FileSnapshot
from recell.tracing.observations import validation
from recell.tracing.view import capture_view

FILES_PER_DIRECTORY = 10_000


def create_files(directory: Path, file_count: int) -> list[Observation]:
    """Only the signatures matter, so the files are empty."""
    observations = []
    for index in range(file_count):
        name = f"{index // FILES_PER_DIRECTORY}/tasmax_{index:07}.nc"
        if index % FILES_PER_DIRECTORY == 0:
            (directory / name).parent.mkdir(parents=True)
        os.mknod(path := f"{directory}/{name}", 0o644)
        signature = get_signature(os.stat(path))
        observations.append(Observation(ObservationKind.FILE, f"./data/{name}", os.urandom(32), signature))
    return observations


def measure_checks(root: Path, observations: list[Observation], options: argparse.Namespace) -> None:
    view, samples = capture_view(root), {}
    with contextlib.closing(BlockingStore(resolve_cluster())) as store, ThreadPoolExecutor() as pool:
        (record,) = store.put([encode_record(observations)])

        def check_record(_: int) -> list[Observation]:
            files = FileSnapshot(FileDigests(store, ClusterFileWorkers(store)))
            files.digests.add_record = lambda *_: None  # Hashing the changed files is not timed here.
            return validation.Validator(view, files).find_record_changes(record, store, lambda: None)

        for index, method in enumerate(["client", "digest"] * (options.repeats + 1)):
            (root / "source" / observations[index].subject.removeprefix("./data/")).write_text("new")
            limit = math.inf if method == "client" else validation.MIN_DELEGATED_RECORD_SIZE
            with mock.patch.object(validation, "MIN_DELEGATED_RECORD_SIZE", limit):
                start_time, start_cpu_time = time.perf_counter(), sum(os.times()[:4])
                results = list(pool.map(check_record, range(options.users)))
                durations = (time.perf_counter() - start_time, sum(os.times()[:4]) - start_cpu_time)
            check_equal(
                "changes", [sorted(item) for item in results], [observations[: index + 1]] * len(results)
            )
            samples.setdefault(method, []).append(durations)
    for method, (first, *pairs) in samples.items():
        wall_times, cpu_times = map(summarize_samples, zip(*pairs, strict=True))
        print_record(
            method,
            files=len(observations),
            first_s=round(first[0], 3),
            wall_s=wall_times,
            client_cpu_s=cpu_times["median"],
        )


def measure_stat_loop(directory: Path, observations: list[Observation]) -> None:
    paths, start_time = [f"{directory}/{item.subject}" for item in observations], time.perf_counter()
    for path in paths:
        os.stat(path)
    print_record("stat_loop", files=len(paths), wall_s=round(time.perf_counter() - start_time, 3))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--files", type=int, default=40_000)
    parser.add_argument("--workers", type=int, default=8)
    parser.add_argument("--embedded", action="store_true", help="one worker with that many slots")
    parser.add_argument("--users", type=int, default=1, help="concurrent checks")
    parser.add_argument("--repeats", type=int, default=5)
    parser.add_argument("--shared", action="store_true")
    options = parser.parse_args()
    with contextlib.ExitStack() as stack:
        root = Path(stack.enter_context(tempfile.TemporaryDirectory(prefix="recell-benchmark-")))
        observations = create_files(root / "source", options.files)
        if options.shared:
            from tests.support.network_file_system import mount_network_file_system

            stack.enter_context(mount_network_file_system(root / "source", root / "mount", cache_timeout=600))
        (root / "data").symlink_to("mount" if options.shared else "source")
        if options.embedded:
            os.environ.pop("RECELL_CLUSTER", None)
            os.environ.update(RECELL_HOME=str(root / "home"), RECELL_WORKERS=str(options.workers))
            stack.callback(run_timed, [*RECELL_COMMAND, "cluster", "down"], {})
        else:
            cluster_root = stack.enter_context(start_cluster(2, options.workers))
            os.environ["RECELL_CLUSTER"] = str(cluster_root / "cluster" / "cluster.toml")
        measure_checks(root, observations, options)
        measure_stat_loop(root, observations)


if __name__ == "__main__":
    main()
