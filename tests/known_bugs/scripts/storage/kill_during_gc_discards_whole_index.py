"""One SIGKILL during `recell gc` makes the embedded cluster discard every saved task and cell entry.

Trigger: an earlier cycle has compacted the log. The user deletes a notebook and runs `recell gc`. The store node
gets SIGKILL just after its index flush has committed. No file is damaged. At the next start the node logs "Index
... is truncated" and deletes the intact index. All tasks of another, unchanged notebook then execute again, and
give other values. With --replicated, two store nodes that flush in the same phase of the cycle are both killed so.
Cause: LMDB does not write free pages at the end of its file, which is common after deletions.
`LmdbIndex.commit` (storage/index.py) extends the file only after the commit, and `_open_environment` treats the
short file as corrupt. `recover_table` (storage/recovery.py) cannot rebuild entries from a compacted log.
The script only reads the index file, to time the signal. It repeats up to MAX_ATTEMPT_COUNT times.
Control: the store node gets SIGKILL after `gc` has finished.
"""

import contextlib
import os
import signal
import struct
import sys
import time

from harness import IS_CONTROL, get_last_line, run_case

IS_REPLICATED = "--replicated" in sys.argv
MAX_ATTEMPT_COUNT = 12
SCRATCH_TASK_COUNTS = (1500, 200, 400, 100)
ANALYSIS = """
import random
import recell

@recell.task
def simulate_member(member):
    return random.random()

print(sum(simulate_member.map(range(3)).result()))
"""
SCRATCH = """
import os
import recell

@recell.task
def generate_noise(index):
    return os.urandom(600)

noise = generate_noise.map(range(%d))
"""


def has_unwritten_pages(descriptor):
    """Return whether the newest LMDB meta page counts pages beyond the end of the file."""
    (page_size,) = struct.unpack("<I", os.pread(descriptor, 4, 40))
    metas = [struct.unpack("<QQ", os.pread(descriptor, 16, offset + 136)) for offset in (0, page_size)]
    last_page, _ = max(metas, key=lambda meta: meta[1])
    return os.fstat(descriptor).st_size < (last_page + 1) * page_size


def kill_stores_during_gc(workspace):
    deadline = time.monotonic() + 60
    with contextlib.ExitStack() as stack:
        index_files = {
            workspace.get_node_pid(path.parent.parent.name): stack.enter_context(open(path, "rb"))
            for path in workspace.cluster_directory.glob("data/store-*/index/data.mdb")
        }
        command = workspace.start_process("recell", "gc", "--keep-unused", "0s")
        while index_files:
            has_ended = command.poll() is not None or time.monotonic() > deadline
            for pid, index_file in list(index_files.items()):
                if has_ended or (not IS_CONTROL and has_unwritten_pages(index_file.fileno())):
                    os.kill(pid, signal.SIGKILL)
                    del index_files[pid]
                    deadline = time.monotonic() + 2
    command.kill()
    time.sleep(3)


def compare_outcomes(workspace):
    if IS_REPLICATED:
        workspace.start_cluster(store_count=2)
    expected = {
        "total": get_last_line(workspace.require_notebook("analysis", [ANALYSIS])),
        "executed_tasks": 0,
    }
    for attempt in range(1, MAX_ATTEMPT_COUNT + 1):
        workspace.collect_garbage()
        workspace.require_notebook("scratch", [SCRATCH % SCRATCH_TASK_COUNTS[attempt % 4]])
        time.sleep(5)  # The index is flushed after 3 idle seconds.
        workspace.require_command("delete", "scratch")
        kill_stores_during_gc(workspace)
        if IS_REPLICATED:
            workspace.start_cluster(store_count=2)
        run = workspace.require_notebook("analysis")
        actual = {"total": get_last_line(run), "executed_tasks": run.cells[0]["tasks"]["executed"]}
        if actual != expected:
            break
    log_lines = (workspace.cluster_directory / "logs/store-0.log").read_text().splitlines()
    print(f"attempts: {attempt}", *(line for line in log_lines if '"ERROR"' in line), sep="\n")
    return expected, actual


run_case(compare_outcomes)
