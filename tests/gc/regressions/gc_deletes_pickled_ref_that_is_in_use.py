"""`gc` deleted the value of a pickled Ref or File that a script had read a moment before.

A script pickles a task's Ref, a `put` value and a File. Another one reads them on days 7, 13 and 15 of the store nodes' clock,
and a plain `gc` follows. With --running, `gc --keep-unused 0s` runs between two reads of one script.
--control runs the producing script again on day 13; with --running, after the reader has begun.
"""

# cases: default --running

import sys

from tests.support.scenarios.deployment import Deployment
from tests.support.scenarios.script import IS_CONTROL, require_condition, require_equal, wait_until
from tests.support.scenarios.store_disks import DAY, ShiftedClock
from tests.support.scenarios.workspace import run_in

WRITE_PICKLE = """
import pathlib, pickle, random, recell
@recell.task
def compute_field(seed):
    return random.Random(seed).randbytes(100_000)
pathlib.Path("mask.bin").write_bytes(random.Random(3).randbytes(100_000))
values = [compute_field.submit(1), recell.put(random.Random(2).randbytes(100_000)), recell.File("mask.bin")]
pathlib.Path("results.pkl").write_bytes(pickle.dumps(values))
pathlib.Path("mask.bin").unlink()
"""
READ_PICKLE = """
import pathlib, pickle, sys, time, recell
result, value, file = pickle.loads(pathlib.Path("results.pkl").read_bytes())
def print_sizes():
    print(len(result.result()), len(value.result()), len(pathlib.Path(file).read_bytes()), flush=True)
print_sizes()
if sys.argv[1:]:
    pathlib.Path(sys.argv[1], "started").touch()
    while not pathlib.Path(sys.argv[1], "proceed").exists():
        time.sleep(0.1)
    print_sizes()
"""
EXPECTED_SIZES = "100000 100000 100000"


def check_retention(cluster):
    clock = ShiftedClock(cluster.root)
    cluster.require_command(
        "cluster", "up", "--dir", cluster.directory, "--stores", 2, "--workers", 0, **clock.variables
    )
    cluster.start_cluster("--workers", 1)
    cluster.get_python_output("-c", WRITE_PICKLE)
    if "--running" in sys.argv:
        cluster.require_command("gc")  # Begins a GC epoch after that of the writes.
        reader = cluster.start_process(sys.executable, "-c", READ_PICKLE, cluster.ignored_directory)
        require_condition(
            wait_until((cluster.ignored_directory / "started").exists, 60), "the first read failed"
        )
        if IS_CONTROL:
            cluster.get_python_output("-c", WRITE_PICKLE)
        cluster.require_command("gc", "--keep-unused", "0s")
        (cluster.ignored_directory / "proceed").touch()
        return EXPECTED_SIZES, cluster.wait_for_process(reader).get_summary()
    for day in (7, 13, 15):
        clock.set_offset(day * DAY)
        if IS_CONTROL and day == 13:
            cluster.get_python_output("-c", WRITE_PICKLE)
        result = cluster.run_python("-c", READ_PICKLE)
        if day < 15:
            require_equal(result.get_summary(), EXPECTED_SIZES, f"the output of day {day}")
    cluster.require_command("gc")
    return EXPECTED_SIZES, cluster.run_python("-c", READ_PICKLE).get_summary()


run_in(Deployment, check_retention)
