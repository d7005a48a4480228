"""A transient read error makes a store node delete intact blobs of committed checkpoints for good.

Trigger: reads of the pack files fail with EIO for a moment, while `recell fsck` runs. No byte on the disk
changes. After the fault has ended, and after a restart, the checkpoint is unreadable. By default this uses the
embedded cluster. With --replicated it uses three store nodes on one disk, and both copies are dropped.
Cause: `PackDirectory._read_extents` (storage/files.py) turns EIO into a short read without a retry, and
`AsyncStorage._read_batch` passes that to `StorageEngine.drop_corrupt_blobs`, which durably deletes the blob's
only index row even if no other copy exists. Any read does the same to the blobs that it touches.
Control: `fsck` runs without the fault.
Needs strace, which injects the error into the store nodes that this script started.
"""

import subprocess
import sys
from pathlib import Path

from harness import IS_CONTROL, SetupError, get_last_line, run_case, wait_until

SOURCE = "import random\nsamples = [random.random() for _ in range(100_000)]\nprint(sum(samples))"
READER = "import recell; print(sum(recell.load_checkpoint('analysis')['samples']))"
READ_CALLS = "pread64,preadv,preadv2"


def inject_read_errors(workspace, node_id):
    """Return a process that makes the node's reads of its packs fail until it is terminated."""
    pid = workspace.get_node_pid(node_id)
    packs = (workspace.cluster_directory / "data" / node_id / "packs").glob("*.pack")
    options = [f"--trace={READ_CALLS}", f"--inject={READ_CALLS}:error=EIO", *(f"-P{path}" for path in packs)]
    tracer = workspace.start_process("strace", "-fqq", "-p", pid, *options, stderr=subprocess.DEVNULL)

    def is_attached():
        statuses = [path.read_text() for path in Path(f"/proc/{pid}/task").glob("*/status")]
        return all(f"TracerPid:\t{tracer.pid}\n" in status for status in statuses)

    if not wait_until(is_attached, 20):
        raise SetupError(f"strace did not attach to {node_id}")
    return tracer


def compare_outcomes(workspace):
    store_count = 3 if "--replicated" in sys.argv else 1
    if store_count > 1:
        workspace.start_cluster(store_count)
    expected = get_last_line(workspace.require_notebook("analysis", [SOURCE]))
    tracers = [] if IS_CONTROL else [inject_read_errors(workspace, f"store-{index}") for index in range(store_count)]
    print("fsck during the fault:", workspace.run_command("fsck", timeout=60).stdout)
    for tracer in tracers:
        tracer.terminate()
        tracer.wait()
    workspace.require_command("cluster", "down")
    if store_count > 1:
        workspace.start_cluster(store_count)
    print("fsck after the fault:", workspace.run_command("fsck").stdout)
    return expected, get_last_line(workspace.run_script(READER))


run_case(compare_outcomes)
