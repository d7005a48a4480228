"""A group's day: users edit the archive's notebooks, each edit a whole `recell run` with its answer checked.

Run `python -m benchmarks.archive DIRECTORY --interfaces xarray tasks --edits 0` first. Then run `edit` on
each login machine with its users' cluster files, and pass all the output to `summarize`.
`benchmarks.archive.background` adds long tasks and `gc`.
A second command for one user is refused, because the two would share that user's files.
Each user has a session. The reported CPU time is that of the whole login machine.
With BENCHMARK_SPANS=1, each edit's record has its timeline (`benchmarks/run_spans.py`).

An edit sets a new threshold and selects consecutive members. Their number and the first one both follow
Zipf's law with exponent 1. The affected tasks compute for about 0.1 ms each, so the wait is reported as the
overhead, with nothing subtracted.
"""

import argparse
import fcntl
import itertools
import json
import multiprocessing
import os
import random
import sys
import time
from collections.abc import Iterator
from pathlib import Path

import psutil

from benchmarks.archive.data import Archive
from benchmarks.archive.workloads import Workload
from benchmarks.harness import print_record, summarize_samples

INTERFACES = ("xarray", "tasks")

_context = multiprocessing.get_context("fork")
_output_lock = _context.Lock()


def draw_zipf_rank(rank_count: int) -> int:
    ranks = range(1, rank_count + 1)
    return random.choices(ranks, [1 / rank for rank in ranks])[0]


def generate_pauses(options: argparse.Namespace) -> Iterator[float]:
    """Yield the seconds before each edit of one user. Exponential pauses make the rate steady at once."""
    if options.burst:
        yield random.uniform(0, options.duration)
        return
    deadline = time.monotonic() + options.duration
    while (pause := random.expovariate(1 / options.pause)) < deadline - time.monotonic():
        yield pause


def run_user(archive: Archive, cluster_file: Path, pauses: Iterator[float], seed: int) -> None:
    """Start an edit after each of `pauses`. Every started edit finishes, so that no slow one is dropped."""
    os.setsid()  # As in a terminal, the user's preload servers belong to this session.
    random.seed(f"{seed} {cluster_file.stem}")
    interfaces = itertools.cycle(random.sample(INTERFACES, len(INTERFACES)))
    for interface, pause in zip(interfaces, pauses, strict=False):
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
                "spans": run.report.get("spans"),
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
    users = [
        _context.Process(
            target=run_user,
            args=(archive, path.absolute(), generate_pauses(options), options.seed),
            daemon=True,
        )
        for path in options.cluster_files
    ]
    initial_cpu_seconds = read_machine_cpu_seconds()
    for user in users:
        user.start()
    for user in users:
        user.join()
    print_record("login_machine", cpu_s=read_machine_cpu_seconds() - initial_cpu_seconds)
    if any(user.exitcode for user in users):
        sys.exit("The process of a user failed")


def read_machine_cpu_seconds() -> float:
    """The usage of child processes would omit preload servers and their forks."""
    times = psutil.cpu_times()
    return times.user + times.nice + times.system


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
    edit_parser.add_argument("--burst", action="store_true", help="each user edits once within --duration")
    edit_parser.add_argument(
        "--seed", type=int, default=random.randrange(2**32), help="of the pauses and the selected members"
    )
    edit_parser.set_defaults(function=run_users)
    summary_parser = commands.add_parser("summarize")
    summary_parser.add_argument("outputs", type=Path, nargs="+")
    summary_parser.set_defaults(function=summarize_outputs)
    arguments = parser.parse_args()
    arguments.function(arguments)
