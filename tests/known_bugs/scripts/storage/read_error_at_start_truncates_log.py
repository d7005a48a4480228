"""A transient read error while a store node starts makes it truncate acknowledged groups from its log.

Trigger: the embedded cluster stops cleanly just after a run, so its index does not cover the end of the log. At the
next start, reads of the last pack fail with EIO. No byte on the disk changes. The node truncates the pack and starts
without an error. After the fault has ended, the committed checkpoint is unreadable for good.
Cause: `PackDirectory._read_extents` (storage/files.py) turns EIO into a short read, `read_groups` (storage/log.py)
skips such blocks, and `recover_table` (storage/recovery.py) removes any amount of unread log as a torn write.
Control: the same restart without the fault.
Needs strace, which injects the error into the store node that this script starts.
"""

import contextlib
import subprocess
import sys
import time

from harness import IS_CONTROL, get_last_line, run_case

SOURCE = "import random\nsamples = [random.random() for _ in range(100_000)]\nprint(sum(samples))"
READER = "import recell; print(sum(recell.load_checkpoint('analysis')['samples']))"
READ_CALLS = "pread64,preadv,preadv2"


def compare_outcomes(workspace):
    expected = get_last_line(workspace.require_notebook("analysis", [SOURCE]))
    workspace.require_command("cluster", "down")
    directory = workspace.cluster_directory
    pack = max(directory.glob("data/store-0/packs/*.pack"))
    print(f"pack size before the start: {pack.stat().st_size}")
    options = [
        f"--trace={READ_CALLS}",
        f"-P{pack}",
        *([] if IS_CONTROL else [f"--inject={READ_CALLS}:error=EIO"]),
    ]
    node = [
        "-m",
        "recell",
        "node",
        directory / "nodes/store-0.toml",
        "--pid-file",
        directory / "run/store-0.pid",
    ]
    tracer = workspace.start_process("strace", "-fqq", *options, sys.executable, *node, stderr=subprocess.DEVNULL)
    time.sleep(15)
    workspace.require_command("cluster", "down")
    tracer.wait(60)
    with contextlib.suppress(FileNotFoundError):
        print(f"pack size after the start: {pack.stat().st_size}")
    return expected, get_last_line(workspace.run_script(READER))


run_case(compare_outcomes)
