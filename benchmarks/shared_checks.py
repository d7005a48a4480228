"""Times a fresh check of every file below DIRECTORY, from this machine and from RECELL_CLUSTER's workers."""

import argparse
import contextlib
import os
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from benchmarks.harness import check_equal, drop_inode_cache, print_record, summarize_samples
from recell.cluster.blocking_store import BlockingStore
from recell.cluster.embedded import resolve_cluster
from recell.execution.files.client import ClusterFileWorkers
from recell.tracing.files.digests import FileDigests
from recell.tracing.files.signatures import STATUS_SIGNATURE_SIZE, get_signature
from recell.tracing.files.snapshot import FileSnapshot
from recell.tracing.files.threads import map_on_threads


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=lambda text: Path(text).absolute())
    parser.add_argument("--methods", nargs="+", default=["stat", "client", "workers"])
    parser.add_argument("--users", type=int, default=1, help="concurrent checks")
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--drop-caches", action="store_true", help="empty the inode cache before each check")
    options = parser.parse_args()
    paths = [f"{parent}/{name}" for parent, _, names in os.walk(options.directory) for name in names]
    with (
        contextlib.closing(BlockingStore(resolve_cluster())) as store,
        ThreadPoolExecutor(options.users) as pool,
    ):
        digests = FileDigests(store, ClusterFileWorkers(store))
        methods = {
            "stat": lambda paths: list(map(get_signature, map_on_threads(os.stat, paths))),
            "client": lambda paths: FileSnapshot(FileDigests(), awaits_timestamps=False).get_stamps(paths),
            "workers": lambda paths: FileSnapshot(digests, awaits_timestamps=False).get_stamps(paths),
        }
        samples, answers = {}, set()
        for method in options.methods * options.repeats:
            if options.drop_caches:
                drop_inode_cache()
            start_time, start_cpu_time = time.perf_counter(), time.process_time()
            results = list(pool.map(methods[method], [paths] * options.users))
            durations = (time.perf_counter() - start_time, time.process_time() - start_cpu_time)
            samples.setdefault(method, []).append(durations)
            answers.update(b"".join(item[:STATUS_SIGNATURE_SIZE] for item in stamps) for stamps in results)
    check_equal("distinct answers", len(answers), 1)
    for method, pairs in samples.items():
        wall_times, cpu_times = map(summarize_samples, zip(*pairs, strict=True))
        print_record(method, files=len(paths), wall_s=wall_times, client_cpu_s=cpu_times["median"])


if __name__ == "__main__":
    main()
