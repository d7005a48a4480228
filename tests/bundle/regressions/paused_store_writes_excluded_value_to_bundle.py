"""A store node that resumes after an export writes an excluded variable into the finished bundle.

Trigger: a store node pauses during an export, which finishes through the others. The author removes the bundle and
exports to the same path with `--exclude-variable`. The node resumes, and the directory then holds the value.
Cause: `transfer.export_pack` checks the marker only before it fetches the blobs, and its handler is not cancelled
when the client disconnects. Nothing fences `write_pack`.
Control: the node resumes before the second export.
"""

# requires: faults

import random
import shutil
import signal
import subprocess
import time

from tests.support.scenarios.faults import Cluster, delay_requests, release_requests, run_with_faults
from tests.support.scenarios.script import require_condition, wait_until
from tests.support.scenarios.workspace import write_notebook

SIZE = 100_000_000


def check_exclusion(root, is_control):
    cluster = Cluster(root).start_cluster()
    sources = ["import random", f"secret = random.Random(1).randbytes({SIZE})", "public = 1"]
    cluster.require_command(
        "run", write_notebook(root / "project" / "n.ipynb", sources), "--name", "analysis"
    )
    bundle, node = root / "bundle", "store-1"

    def wait_for_request():
        command = ["nft", "list", "set", "ip", "timing", "targets"]
        require_condition(
            wait_until(lambda: b"127." in subprocess.check_output(command), 30, 0.01), "no request"
        )

    # The packet filters only time the signal: the node is then fetching the blobs of a pack.
    delay_requests("bundle.export_pack")
    client = cluster.start_client("recell", "export", "analysis", bundle)
    wait_for_request()
    release_requests()
    delay_requests("store.get_blobs")
    wait_for_request()
    time.sleep(0.3)
    cluster.signal_nodes(signal.SIGSTOP, node)
    release_requests()
    require_condition(cluster.finish_client(client).returncode == 0, "the first export failed")

    def resume_node():
        cluster.signal_nodes(signal.SIGCONT, node)
        time.sleep(4)

    if is_control:
        resume_node()
    shutil.rmtree(bundle)
    cluster.require_command("export", "analysis", bundle, "--exclude-variable", "secret")
    resume_node()
    secret = random.Random(1).randbytes(SIZE)
    samples = [secret[offset : offset + 32] for offset in range(500_000, SIZE, 1_000_000)]
    contents = {path.name: path.read_bytes() for path in bundle.rglob("*") if path.is_file()}
    actual = [name for name, data in contents.items() if any(sample in data for sample in samples)]
    return not actual, "no file has bytes of the excluded variable", actual


run_with_faults(check_exclusion)
