"""A worker's use of disk, descriptors, processes and memory, on real clusters."""

import contextlib
import os
import resource
import shutil
import subprocess
import sys
import textwrap

import pytest

from recell.execution.worker.slots import BLOCKED_LEASES_PER_SLOT
from tests.execution.test_input_cache import flip_last_byte
from tests.support.cluster import RECELL_COMMAND, wait_until

PREAMBLE = """
import glob, os, subprocess, sys, time
import numpy as np
import recell

@recell.task
def create_block(index):
    return np.full(300_000 if index % 4 else 30_000, index)

@recell.task
def read_block(block, salt):
    return int(block.max())

def check_blocks(salt, count=12):
    assert read_block.map(create_block.map(range(count)), salt=salt).result() == list(range(count))
"""


class WorkerHarness:
    """One worker, whose TMPDIR is `scratch`. Files in `signals` are not tracked."""

    def __init__(self, cluster, directory, stack):
        self.directory, self.scratch = directory, directory / "scratch"
        self.scratch.mkdir()
        (directory / "signals").mkdir()
        self.environment = {
            **os.environ,
            "RECELL_CLUSTER": str(cluster.cluster_file),
            "RECELL_IGNORE_PATHS": f"{directory / 'signals'}:{self.scratch}",
        }
        self.stack = stack

    def start_worker(self, *options, limits=None):
        process = subprocess.Popen(
            [*RECELL_COMMAND, "node", "--slots", "1", *options],
            env={**self.environment, "TMPDIR": str(self.scratch)},
        )
        self.stack.callback(process.wait)
        self.stack.callback(process.kill)
        for kind, limit in (limits or {}).items():
            resource.prlimit(process.pid, kind, (limit, limit))

    def run_script(self, source):
        (self.directory / "script.py").write_text(PREAMBLE + textwrap.dedent(source))
        options = {"cwd": self.directory, "env": self.environment, "text": True, "timeout": 200}
        return subprocess.check_output([sys.executable, "script.py"], **options).strip()

    def list_cache_files(self):
        return sorted(self.scratch.glob("*/*.recell-content"))

    def measure_cache_size(self):
        size = 0
        for path in self.list_cache_files():
            with contextlib.suppress(FileNotFoundError):  # The worker evicts files concurrently.
                size += path.stat().st_blocks * 512
        return size


@pytest.fixture
def harness(create_cluster, tmp_path):
    with contextlib.ExitStack() as stack:
        yield WorkerHarness(create_cluster(stores=1, workers=0), tmp_path, stack)


def test_lost_or_corrupt_cache_costs_only_time(harness):
    harness.start_worker()
    harness.run_script("check_blocks('first')")
    paths = harness.list_cache_files()
    harness.run_script("check_blocks('cached')")
    assert harness.list_cache_files() == paths and len(paths) == 12

    for index, path in enumerate(paths):
        (flip_last_byte, os.unlink, lambda path: os.truncate(path, 9))[index % 3](path)
    harness.run_script("check_blocks('damaged')")
    shutil.rmtree(paths[0].parent)
    harness.run_script("check_blocks('lost', 16)")
    assert len(harness.list_cache_files()) == 16


def test_result_is_discarded_if_a_mapped_input_changes_during_the_task(harness):
    harness.start_worker()
    source = """
        @recell.task
        def read_after_damage(block):
            if not os.path.exists("signals/damaged"):
                os.mkdir("signals/damaged")
                with open(*glob.glob("scratch/*/*.recell-content"), "r+b") as file:
                    file.seek(-8, os.SEEK_END)
                    file.write(b"x")
            return int(block.max())

        print(read_after_damage.submit(create_block.submit(1)).result(), os.listdir("signals"))
    """
    assert harness.run_script(source) == "1 ['damaged']"


def test_tasks_succeed_when_cache_files_cannot_be_written(harness):
    if subprocess.run(["mount", "-t", "tmpfs", "-o", "size=16m", "tmpfs", harness.scratch]).returncode:
        pytest.skip("mounting a tmpfs needs privileges")
    harness.stack.callback(subprocess.run, ["umount", "--lazy", harness.scratch])
    harness.start_worker()
    reduction = (
        "print(recell.task(lambda blocks: sum(map(max, blocks)))"
        ".submit(create_block.map(range(20))).result())"
    )
    assert harness.run_script(f"check_blocks('larger than the disk', 20); {reduction}") == "190"
    assert shutil.disk_usage(harness.scratch).free > 2**21
    for path in harness.list_cache_files():
        path.unlink(missing_ok=True)
    with pytest.raises(OSError, match="No space"):
        (harness.scratch / "other").write_bytes(bytes(2**24 + 1))
    harness.run_script("check_blocks('full', 24)")


def test_cache_stays_within_its_capacity(harness):
    harness.start_worker("--cache-size", "8M")
    harness.run_script("check_blocks('first', 20)")
    wait_until(lambda: 0 < harness.measure_cache_size() <= 2**23)


def test_reduction_has_more_inputs_than_descriptors(harness):
    harness.start_worker(limits={resource.RLIMIT_NOFILE: 128})
    source = """
        blocks = recell.task(lambda index: np.full(140_000, index)).map(range(200))
        print(recell.task(lambda blocks: sum(int(block[-1]) for block in blocks)).submit(blocks).result())
    """
    assert harness.run_script(source) == str(sum(range(200)))


def test_memory_limit_covers_subprocesses_and_counts_shared_pages_once(harness):
    harness.start_worker("--memory", "500M")
    source = """
        @recell.task
        def start_grandchildren():
            source = "import time; data = b'x' * 300_000_000; time.sleep(100)"
            subprocess.run(f'for i in 1 2; do {sys.executable} -c "{source}" & done; wait', shell=True)

        @recell.task
        def share_pages():
            source = "import os, time; data = b'x' * 200_000_000; os.fork(); os.fork(); time.sleep(1)"
            return subprocess.run([sys.executable, "-c", source]).returncode

        print(share_pages.submit().result())
        try:
            start_grandchildren.submit().result()
        except recell.TaskError as error:
            print(error)
    """
    status, message = harness.run_script(source).split("\n", 1)
    assert status == "0" and "exceeded the worker's memory limit of 500 MiB" in message


def test_memory_limit_covers_an_orphaned_subprocess(harness):
    harness.start_worker("--memory", "300M")
    source = """
        @recell.task
        def start_orphan():
            source = "import time; data = b'x' * 400_000_000; time.sleep(30)"
            subprocess.run(f'{sys.executable} -c "{source}" &', shell=True, capture_output=True)

        try:
            start_orphan.submit().result()
        except recell.TaskError as error:
            print(error)
    """
    assert "exceeded the worker's memory limit of 300 MiB" in harness.run_script(source)


def test_waiting_tasks_hold_a_bounded_number_of_processes(harness):
    harness.start_worker("--slots", "2")
    source = """
        @recell.task
        def count_started_parents():
            time.sleep(5)
            return len(os.listdir("signals"))

        @recell.task
        def wait_for_child(index):
            os.mkdir(f"signals/{index}")
            return count_started_parents.submit().result()

        print(*set(wait_for_child.map(range(20)).result()))
    """
    assert int(harness.run_script(source)) <= 2 * (BLOCKED_LEASES_PER_SLOT + 1)


def test_nested_tasks_that_merge_across_depths_do_not_deadlock(harness):
    harness.start_worker()
    source = """
        @recell.task
        def compute_fibonacci(index):
            return index if index < 2 else sum(compute_fibonacci.map([index - 2, index - 1]).result())

        print(compute_fibonacci.map([6, 12, 9, 11]).result())
    """
    assert harness.run_script(source) == "[8, 144, 34, 89]"
