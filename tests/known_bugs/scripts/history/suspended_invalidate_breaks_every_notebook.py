"""An `invalidate` that outlives its session publishes a collected record, and no cell with tasks is reused again.

Trigger: the machine that runs `recell invalidate` is suspended for 75 s between two of its requests, and
`gc --keep-unused 0s` runs. The command resumes and exits with 0. No disk or node fails.
Cause: `_record_fingerprints` (client/lost_results.py) stores a blob, then publishes an entry for it. After
SessionExpiredError, `StoreClient._call_pipelined` repeats the publish under a new session without confirming the
blob. Every notebook reads that SUPERSEDED entry, and `gc` never removes it. The effect is that of
lost_invalidation_record_breaks_every_notebook.py, which needs the loss of every copy.
Control: `gc` has its default retention.
"""

import os
import signal
import subprocess
import time

from harness import (
    Cluster,
    delay_requests,
    release_requests,
    require_condition,
    run_scenario,
    wait_until,
    write_notebook,
)

SOURCE = "import recell\n@recell.task\ndef {name}_task(index):\n    return index\n"
SOURCE += "print(sum({name}_task.map(range(40)).result()))"


def check_other_notebook(root, is_control):
    cluster = Cluster(root).start_cluster()
    paths = {name: write_notebook(root / name / "n.ipynb", [SOURCE.format(name=name)]) for name in ("own", "other")}
    for name, path in paths.items():
        cluster.require_command("run", path, "--name", name)
    # A suspended machine neither runs the client nor retransmits its request.
    delay_requests("store.publish")
    client = cluster.start_client("recell", "invalidate", "own", "--cell", 1)
    command = ["nft", "list", "set", "ip", "timing", "targets"]
    require_condition(wait_until(lambda: b"127." in subprocess.check_output(command), 30), "no publish request")
    os.killpg(client.pid, signal.SIGSTOP)
    time.sleep(75)
    cluster.collect_garbage("14d" if is_control else "0s")
    release_requests()
    os.killpg(client.pid, signal.SIGCONT)
    print(cluster.finish_client(client))
    result = cluster.run_command("run", paths["other"], "--name", "other", timeout=30)
    actual = f"status {result.returncode}: {result.stderr.strip().splitlines()[-2:]}"
    return result.returncode == 0 and "0 executed, 1 restored" in result.stderr, "status 0, cell restored", actual


run_scenario(check_other_notebook)
