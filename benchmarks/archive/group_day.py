"""A group's day: users edit the archive's notebooks, each edit a whole `recell run` with its answer checked.

Run `python -m benchmarks.archive DIRECTORY --interfaces xarray tasks --edits 0` first. Then run `edit` on
each login machine with its users' cluster files, and pass all the output to `summarize`.
A second command for one user is refused, because the two would share that user's files.

An edit sets a new threshold and selects consecutive members. Their number and the first one both follow
Zipf's law with exponent 1. The affected tasks compute for about 0.1 ms each, so the wait is reported as the
overhead, with nothing subtracted.
"""

import argparse
import fcntl
import itertools
import json
import os
import random
import resource
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from benchmarks.archive.data import Archive
from benchmarks.archive.workloads import Workload
from benchmarks.harness import print_record, summarize_samples

INTERFACES = ("xarray", "tasks")

_output_lock = threading.Lock()


def draw_zipf_rank(rank_count: int) -> int:
    ranks = range(1, rank_count + 1)
    return random.choices(ranks, [1 / rank for rank in ranks])[0]


def run_user(archive: Archive, cluster_file: Path, duration: float, mean_pause: float) -> None:
    """Start edits for `duration` seconds. Every started edit finishes, so that no slow one is dropped."""
    deadline = time.monotonic() + duration
    for interface in itertools.cycle(random.sample(INTERFACES, len(INTERFACES))):
        pause = random.uniform(0, 2 * mean_pause)
        if time.monotonic() + pause > deadline:
            return
        time.sleep(pause)
        member_count = draw_zipf_rank(archive.member_count)
        first_member = draw_zipf_rank(archive.member_count - member_count + 1) - 1
        fields = {"interface": interface, "affected": member_count * archive.year_count, "start": time.time()}
        try:
            run = Workload(archive, interface, interface, str(cluster_file)).run_edit(
                cluster_file.stem, range(first_member, first_member + member_count)
            )
            fields |= {
                "wall_s": run.seconds,
                "cell_s": [round(cell["wall_s"], 2) for cell in run.report["cells"]],
            }
        except (AssertionError, RuntimeError) as error:
            fields["error"] = str(error)
        with _output_lock:
            print_record("edit", **fields)


def run_users(options: argparse.Namespace) -> None:
    archive = Archive.load(options.directory.absolute())
    archive.load_checksums()
    for path in options.cluster_files:  # The descriptors stay open, and so hold the locks until the exit.
        descriptor = os.open(archive.directory / f"{path.stem}.lock", os.O_WRONLY | os.O_CREAT)
        try:
            fcntl.flock(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except BlockingIOError:
            sys.exit(f"Another command is running the edits of the user {path.stem}")
    with ThreadPoolExecutor(len(options.cluster_files)) as pool:
        futures = [
            pool.submit(run_user, archive, path.absolute(), options.duration, options.pause)
            for path in options.cluster_files
        ]
    for future in futures:
        future.result()
    usage = resource.getrusage(resource.RUSAGE_CHILDREN)
    print_record("login_machine", cpu_s=usage.ru_utime + usage.ru_stime)


def summarize_outputs(options: argparse.Namespace) -> None:
    records = [json.loads(line) for path in options.outputs for line in path.read_text().splitlines()]
    edits = [record for record in records if "wall_s" in record]
    errors = [record["error"] for record in records if "error" in record]
    overheads = {
        interface: summarize_samples(
            [edit["wall_s"] for edit in edits if interface in ("all", edit["interface"])]
        )
        for interface in ("all", *INTERFACES)
    }
    cpu_seconds = sum(record.get("cpu_s", 0) for record in records) / len(edits)
    print_record("group_day", overhead_s=overheads, client_cpu_s=round(cpu_seconds, 2), errors=len(errors))
    if errors:
        sys.exit(errors[0])


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    commands = parser.add_subparsers(required=True)
    edit_parser = commands.add_parser("edit")
    edit_parser.add_argument("directory", type=Path)
    edit_parser.add_argument("cluster_files", type=Path, nargs="+", help="one for each user")
    edit_parser.add_argument("--duration", type=float, default=300, help="seconds during which edits start")
    edit_parser.add_argument("--pause", type=float, default=10, help="mean seconds before each edit")
    edit_parser.set_defaults(function=run_users)
    summary_parser = commands.add_parser("summarize")
    summary_parser.add_argument("outputs", type=Path, nargs="+")
    summary_parser.set_defaults(function=summarize_outputs)
    arguments = parser.parse_args()
    arguments.function(arguments)
